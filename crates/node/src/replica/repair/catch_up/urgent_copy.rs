//! A long copy that commits are waiting for.
//!
//! If a voter fails while another is copying the shard, nothing commits until that copy ends, which can
//! take minutes. So the leader tells the copier, which then accepts the snapshot at once and
//! [fetches its slices later](crate::replica::repair::wholeness), as a full replica does.
//!
//! No record has fewer copies for it. The new ones are on a majority. The old ones are on the same
//! disks as before, and the leader has checked that its own is one of those. A leader that is
//! [copying them itself](crate::replica::repair::backfill) asks too, since a copy from it may never end.
//! So does one that has proved slices lost, since giving them up takes a commit.
//! After a recovery it asks every survivor, since that may hold slices which it serves only once it has its snapshot.

use tagline_log::NodeId;

use super::ReplicaFetcher;
use crate::context::Context;
use crate::peer::message::Message;
use crate::replica::Replica;
use crate::replica::disk_full::follower_watch::FollowerWatch;
use crate::replica::links::PeerLinks;
use crate::replica::log::ReplicatedLog;
use crate::replica::write::leader::Leadership;

/// A copy that ends within this time is left to end. Fetching later is slower, and holds up readers.
const SHORT_COPY_TICKS: u64 = 300;

impl Leadership {
    /// Tells `follower`, which is copying a snapshot, if no majority can commit without such followers.
    pub(crate) fn tell_if_awaited(
        &self,
        follower: NodeId,
        fetcher: &ReplicaFetcher,
        log: &ReplicatedLog,
        links: &PeerLinks,
        follower_watch: &FollowerWatch,
        cx: &mut Context,
    ) {
        let members = &log.state.members;
        let answers = |node| node == cx.me || !follower_watch.is_out_of_reach(node, cx);
        let is_needed = members.voters.contains(&follower)
            && members.is_quorum(answers)
            && !members.is_quorum(|node| answers(node) && !self.copies.has_snapshot(node));
        if is_needed && (cx.store.is_whole(log.shard) || !fetcher.lost_slices(log, cx).is_empty())
            || log.is_backfilling() && (is_needed || log.may_salvage_from(follower, cx))
        {
            links.send(follower, Message::Awaited(self.term), cx);
        }
    }
}

impl Replica {
    pub(crate) fn handle_awaited(&mut self, term: u64, cx: &mut Context) {
        let Some(offer) = &self.fetcher.offer else { return };
        if offer.term == Some(term)
            && cx.ticks >= offer.since_tick + SHORT_COPY_TICKS
            && self.may_defer_copy()
        {
            self.fetcher.defer_copy(&mut self.log, &mut self.backfill, cx);
        }
    }
}
