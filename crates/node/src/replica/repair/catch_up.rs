//! Fetching slices from peers, by tag: to catch up with a snapshot, and to mend damage.
//!
//! A snapshot is only the shard's state. It is not shown to Raft, and so not acknowledged, until
//! every slice that it retains is on this disk, or is noted as lacking. Only a voter that is a little behind
//! copies the slices first, at full speed. Any other replica leaves them to its [backfill](super::backfill).
//!
//! A halted replica cannot follow its leader, and before format 22 a leader cannot tell which followers lack slices.
//! Those copies come first however long they are, and race the leader's log: if it has moved on meanwhile, another
//! round copies what is new. The node's [throttle](crate::catch_up_throttle) lets them gain on their shards.
//!
//! Each page costs a round trip and half a sync. So a request names enough tags to fill its pages,
//! and the [`window`] grows while the copy hardly gains on its shard. Requests that are out together
//! name different tags, so each tag is copied in order.

mod follow_first;
mod own_tail;
mod slow_links;
mod urgent_copy;
mod window;

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use raft::eraftpb::{self, MessageType};
use tagline_log::shard::{Members, ShardState};
use tagline_log::{LogEnd, NodeId, Slice, Stamp, StoredSnapshot, Tag};
use tagline_store::WriteSeq;

use self::follow_first::COPY_FIRST_PAUSE_TICKS;
use self::follow_first::is_catalog;
pub(super) use self::slow_links::PageRequests;
use self::window::CopyWindow;
pub(crate) use self::window::max_doublings;
use super::unrepairable::Search;
use crate::context::Context;
use crate::peer::message::{CopiedPage, Incarnation, Message};
use crate::replica::Replica;
use crate::replica::log::ReplicatedLog;
use crate::replica::write::raft_log;

/// How many tags one request names. Every page opens a block of each, so it names more than the
/// least only if they fit in a few pages together.
const TAGS_PER_WANT: RangeInclusive<usize> = 64..=65_536;
const PAGES_PER_WANT: usize = 1 << window::SIZE_DOUBLINGS;

#[derive(Default)]
pub(crate) struct ReplicaFetcher {
    pub(super) wants: VecDeque<MissingRange>,
    pub(super) requests: PageRequests,
    /// Set from a failure until the next tick.
    is_pausing: bool,
    /// Picks the peer to ask. Moves on at each failure.
    turn: usize,
    /// The peer that was last asked, until a request to it fails.
    source: Option<NodeId>,
    /// The pages that may not be on disk yet, oldest first, with their weights. They may fill two windows.
    imported: VecDeque<(WriteSeq, usize)>,
    window: CopyWindow,
    /// The shard's size as of the last page, or of the snapshot.
    shard_bytes: u64,
    /// What may still be copied without pacing. A voter that has fallen only a little behind must
    /// catch up at once, since the next commit may need it.
    unpaced_bytes: usize,
    /// A snapshot before this tick shows that the last copy was too slow for the leader's log.
    follows_first_until_tick: u64,
    /// The snapshot that the wants are for, or that Raft is about to install.
    offer: Option<PendingSnapshot>,
    /// Peers leave out what they have trimmed. Until this replica has applied as much as they had,
    /// its state may claim slices that it lacks.
    trusted_from: LogEnd,
    /// The trims that came with the offer's pages. They wait until it is installed, since a recovery before
    /// then goes on from the old state, and needs what that has.
    pub(crate) deferred_trims: BTreeMap<Tag, Stamp>,
}

pub(crate) struct MissingRange {
    /// In ascending order, each with the stamp that it has been copied through.
    pub(super) tags: Vec<(Tag, Stamp)>,
    pub(super) through: Stamp,
    /// Where the store's gap begins, if this is to mend a tag.
    pub(super) damaged_after: Option<Stamp>,
    /// The peers whose last answer was that they lack what comes next too, and how far.
    pub(super) lacked_by: BTreeMap<NodeId, Stamp>,
    pub(super) search: Search,
    /// The id of its last request, which may still be out.
    pub(super) request: Option<u64>,
}

impl MissingRange {
    fn new(tags: Vec<(Tag, Stamp)>, through: Stamp, damaged_after: Option<Stamp>) -> Self {
        Self {
            tags,
            through,
            damaged_after,
            lacked_by: BTreeMap::new(),
            search: Search::Needless,
            request: None,
        }
    }
}

struct PendingSnapshot {
    sender: NodeId,
    /// The term in which the sender leads. None if it has only answered a halted replica.
    term: Option<u64>,
    checkpoint: StoredSnapshot,
    state: ShardState,
    since_tick: u64,
    /// The last entry that it, or a page since, has shown to be committed.
    committed: LogEnd,
    /// Whether one page is sure to hold what is lacking.
    is_small: bool,
    /// If slices were deferred, the cut that makes the note of their absence durable.
    noting_cut: Option<u64>,
}

impl ReplicaFetcher {
    pub fn new(incarnation: Incarnation) -> Self {
        Self { requests: PageRequests::new(incarnation), ..Self::default() }
    }

    /// What the replica must have applied before its state and its slices agree.
    pub fn trusted_from(&self) -> LogEnd {
        self.trusted_from
    }

    pub fn distrust_until(&mut self, end: LogEnd) {
        self.trusted_from = self.trusted_from.max(end);
    }

    pub fn is_catching_up(&self) -> bool {
        self.offer.is_some()
    }

    /// The members of the state on offer.
    pub fn offered_members(&self) -> Option<&Members> {
        self.offer.as_ref().map(|offer| &offer.state.members)
    }

    /// The last entry behind the state on offer.
    pub fn offered(&self) -> Option<LogEnd> {
        self.offer.as_ref().map(|offer| offer.checkpoint.end)
    }

    /// The tags that are still to be copied for the snapshot on offer.
    pub fn wanted_tags(&self) -> impl Iterator<Item = Tag> {
        let wants = self.wants.iter().filter(|want| want.damaged_after.is_none());
        wants.flat_map(|want| want.tags.iter().map(|it| it.0))
    }

    pub fn damaged(&self) -> usize {
        self.wants.iter().filter(|want| want.damaged_after.is_some()).count()
    }

    pub fn handle_tick(&mut self) {
        self.is_pausing = false;
        self.requests.handle_tick().into_iter().for_each(|id| self.fail(id));
    }

    /// Ends a request, if it is out. Gives the place of its want, and the peer that was asked.
    pub fn finish(&mut self, id: u64) -> Option<(usize, NodeId)> {
        let peer = self.requests.end(Some(id))?;
        Some((self.wants.iter().position(|want| want.request == Some(id))?, peer))
    }

    fn fail(&mut self, id: u64) {
        if let Some((at, peer)) = self.finish(id) {
            self.wants[at].lacked_by.remove(&peer);
            self.move_on(peer);
        }
    }

    /// The place of the want to ask for next. A repair is asked for only while no other request is out.
    fn next_want(&self) -> Option<usize> {
        let is_free = |want: &MissingRange| {
            want.damaged_after.is_none() && !self.requests.is_out(want.request)
        };
        match self.requests.count() {
            0 => self.wants.front().map(|_| 0),
            out if out < self.window.pages() && self.offer.is_some() => {
                self.wants.iter().position(is_free)
            }
            _ => None,
        }
    }

    /// Shares a want's tags with further ones, if there are too few to fill the window.
    fn split_want(&mut self, at: usize) {
        let parts = 1 + self.window.pages().saturating_sub(self.wants.len());
        let MissingRange { tags, through, .. } = &mut self.wants[at];
        let (share, through) = (tags.len().div_ceil(parts), *through);
        let rest = tags.split_off(share);
        self.wants.extend(rest.chunks(share).map(|it| MissingRange::new(it.into(), through, None)));
    }

    /// Tries another peer, and another want first: this one may be beyond anyone's help.
    /// Requests that fail together count once, or the turn could come round to the same peer.
    pub fn move_on(&mut self, failed: NodeId) {
        if self.source.take_if(|source| *source == failed).is_none() {
            return;
        }
        self.is_pausing = true;
        self.turn += 1;
        if self.turn.is_multiple_of(5) {
            self.wants.rotate_left(1);
        }
    }

    pub fn drop_offer(&mut self) {
        (self.offer, self.is_pausing) = (None, false);
        self.requests.end_all();
        self.wants.retain(|want| want.damaged_after.is_some());
    }

    pub fn handle_damage(&mut self, tag: Tag, after: Stamp, through: Stamp, log: &ReplicatedLog) {
        tracing::warn!(shard = %log.shard, %tag, %after, %through, "slices are damaged; asking peers");
        self.wants.push_back(MissingRange::new(vec![(tag, after)], through, Some(after)));
    }

    /// Ends the repair of a range that the store can read after all. Trims may have raised its start.
    pub fn handle_readable(&mut self, tag: Tag, after: Stamp, through: Stamp) {
        let wants = self.wants.iter().enumerate();
        let repairs = wants.filter_map(|(at, it)| Some((it.damaged_after?, at, it)));
        let same =
            repairs.filter(|it| it.0 <= after && (it.2.tags[0].0, it.2.through) == (tag, through));
        if let Some((_, at)) = same.map(|(start, at, _)| (start, at)).max() {
            self.requests.end(self.wants.remove(at).and_then(|want| want.request));
        }
    }
}

pub(super) fn is_intact(page: &CopiedPage, log: &ReplicatedLog) -> bool {
    let is_intact = page.checksum.is_none_or(|it| it == page.content_checksum());
    if !is_intact {
        tracing::error!(shard = %log.shard, "a copied page has changed on its way; some node's memory may be bad");
    }
    is_intact
}

impl Replica {
    pub(crate) fn handle_snapshot(
        &mut self,
        sender: NodeId,
        term: Option<u64>,
        checkpoint: StoredSnapshot,
        cx: &mut Context,
    ) {
        if !(1..=term.unwrap_or(u64::MAX)).contains(&checkpoint.end.term) {
            return;
        }
        // After a power cut, nobody may have applied as much as the last leader offered.
        let is_out_of_reach =
            |it: &PendingSnapshot| it.term < term && it.checkpoint.end > checkpoint.end;
        if self.fetcher.offer.as_ref().is_some_and(is_out_of_reach) {
            self.fetcher.drop_offer();
        }
        if let Some(offer) = &mut self.fetcher.offer {
            // The state on offer is committed, so it is as good from a later leader.
            (offer.term, offer.sender) = (offer.term, offer.sender).max((term, sender));
            return;
        }
        let Some(state) = ShardState::decode(&checkpoint.state, self.log.shard) else {
            return tracing::error!(shard = %self.log.shard, %sender, "refusing a snapshot that cannot be decoded");
        };
        if state.disks.of(cx.me).is_some_and(|disk| disk != self.log.disk)
            && self.leave_if_superseded(checkpoint.end, cx)
        {
            return;
        }
        self.apply_entries_under(&state.lineage, checkpoint.end, cx);
        if !self.may_adopt(&state, checkpoint.end, cx)
            || !self.discard_dead_entries(&state.lineage, checkpoint.end, cx)
        {
            return;
        }
        tracing::info!(shard = %self.log.shard, index = checkpoint.end.index, "catching up from a snapshot");
        self.backfill.drop_unclaimed(&self.log, cx);
        let mut lacking: Vec<_> = (state.tags.extents())
            .map(|(tag, trimmed, last)| {
                (tag, trimmed.max(cx.store.accounted_through(self.log.shard, tag)), last)
            })
            .filter_map(|(tag, after, last)| (after < last).then_some((tag, after)))
            .collect();
        lacking.sort_unstable();
        self.fetcher.window.note_snapshot(cx.ticks);
        let want_bytes = PAGES_PER_WANT * cx.tuning.page_bytes;
        let lacking_bytes =
            |tag| state.tags.total_bytes(tag).saturating_sub(self.log.state.tags.total_bytes(tag));
        let most_bytes = lacking.iter().map(|it| lacking_bytes(it.0)).fold(0, u64::saturating_add);
        let others = lacking.split_off(lacking.partition_point(|it| is_catalog(it.0, &self.log)));
        let groups = [lacking, others].map(|tags| group(tags, lacking_bytes, want_bytes as u64));
        for tags in groups.into_iter().flatten() {
            self.fetcher.wants.push_back(MissingRange::new(tags, state.last_stamp, None));
        }
        self.fetcher.shard_bytes = state.counters.weight();
        let is_voter = state.members.voters.contains(&cx.me);
        self.fetcher.unpaced_bytes = if is_voter { 2 * cx.tuning.backlog_bytes } else { 0 };
        self.fetcher.offer = Some(PendingSnapshot {
            sender,
            term,
            committed: checkpoint.end,
            checkpoint,
            state,
            since_tick: cx.ticks,
            is_small: most_bytes <= cx.tuning.page_bytes as u64,
            noting_cut: None,
        });
        self.follow_first_if_due(cx);
    }

    pub(crate) fn handle_copied(&mut self, id: u64, page: Option<CopiedPage>, cx: &mut Context) {
        let Some(page) = page else { return self.fetcher.fail(id) };
        if !is_intact(&page, &self.log) {
            return self.fetcher.fail(id);
        }
        let Some((at, _)) = self.fetcher.finish(id) else { return };
        self.fetcher.requests.note_page();
        let is_repair = self.fetcher.wants[at].damaged_after.is_some();
        // Every shard of the node may have asked for a page while there was room for one.
        if self.must_wait_for_room(is_repair, cx) {
            return;
        }
        // That room is for a page of the usual size, which ends with the slice that fills it.
        let sizes = page.slices.iter().rev().skip(1).map(|slice| slice.data.len());
        let excess_bytes = sizes.sum::<usize>().saturating_sub(cx.tuning.page_bytes);
        if !is_repair
            && !self.disk_admission.has_room_to_catch_up(
                excess_bytes as u64,
                &self.log,
                &self.fetcher,
                &self.backfill,
                cx,
            )
        {
            self.fetcher.window = CopyWindow::default();
            return;
        }
        let is_backfilling = self.is_backfill_paced(cx);
        let fetcher = &mut self.fetcher;
        if let (Some(halted), Some(offer)) = (&mut self.log.halted, &fetcher.offer) {
            let is_later = |slice: &Slice| slice.mark.stamp > self.log.state.last_stamp;
            let has_skipped = offer.state.skipped.contains(&(self.log.applied.index + 1));
            halted.has_imported |= !has_skipped && page.slices.iter().any(is_later);
        }
        let bytes: usize = page.slices.iter().map(Slice::weight).sum();
        if !is_repair {
            let unpaced = bytes.min(fetcher.unpaced_bytes);
            fetcher.unpaced_bytes -= unpaced;
            let growth = page.shard_bytes.saturating_sub(fetcher.shard_bytes);
            fetcher.shard_bytes += growth;
            fetcher.window.note_page(cx.ticks, bytes, growth, &cx.tuning);
            cx.catch_up_throttle.note_page(cx.ticks, bytes - unpaced, growth, page.is_strained);
        } else if is_backfilling {
            cx.catch_up_throttle.note_page(cx.ticks, bytes, 0, page.is_strained);
        }
        fetcher.offer.iter_mut().for_each(|it| it.committed = it.committed.max(page.applied.end));
        let offered = fetcher.offer.as_ref().map(|it| it.state.lineage.name(it.checkpoint.end));
        self.history.remember_applied(&mut self.log, cx);
        offered.into_iter().for_each(|entry| self.log.remember(entry, cx));
        self.fetcher.expect_entry(page.applied, &mut self.log, cx);
        // If that entry never comes, only these trims show a recovery what was left out.
        let fetcher = &mut self.fetcher;
        for (tag, through) in page.trims {
            if is_repair {
                cx.store.trim(self.log.shard, tag, through);
            } else {
                let deferred = fetcher.deferred_trims.entry(tag).or_default();
                *deferred = through.max(*deferred);
            }
        }
        match is_repair {
            true => cx.store.import_lacking(self.log.shard, page.slices),
            false => cx.store.import(page.slices),
        }
        fetcher.imported.push_back((cx.store.written(), bytes));

        let want = &mut fetcher.wants[at];
        want.lacked_by.clear();
        want.tags.iter_mut().for_each(|(_, after)| *after = page.through.max(*after));
        if page.through >= want.through
            && let Some(done) = fetcher.wants.remove(at)
            && let Some(after) = done.damaged_after
        {
            cx.store.mended(self.log.shard, done.tags[0].0, after, done.through);
        }
        self.follow_first_if_due(cx);
    }

    /// Whether there are slices to copy for which the disk has no room.
    pub(crate) fn is_copy_out_of_room(&self, cx: &Context) -> bool {
        (self.fetcher.is_catching_up() || !self.backfill.is_empty())
            && !self.disk_admission.has_room_to_catch_up(
                0,
                &self.log,
                &self.fetcher,
                &self.backfill,
                cx,
            )
    }

    /// Asks for as many pages as are wanted, and as the window allows.
    pub(crate) fn copy(&mut self, cx: &mut Context) {
        self.defer_copy_if_needed(cx);
        while self.ask_for_page(cx).is_some() {}
    }

    fn ask_for_page(&mut self, cx: &mut Context) -> Option<()> {
        let at = self.fetcher.next_want().filter(|_| !self.fetcher.is_pausing)?;
        self.fetcher.imported.retain(|&(mark, _)| mark > cx.store.synced());
        let (fetcher, is_repair) = (&self.fetcher, self.fetcher.wants[at].damaged_after.is_some());
        // Damage is small, and readers may be waiting for it to be repaired.
        let is_paced = match is_repair {
            true => self.is_backfill_paced(cx),
            false => {
                fetcher.unpaced_bytes == 0 && !is_catalog(fetcher.wants[at].tags[0].0, &self.log)
            }
        };
        let is_throttled = is_paced && !cx.catch_up_throttle.may_ask();
        let is_disk_behind = fetcher.imported.len() >= 2 * fetcher.window.pages()
            || fetcher.imported.iter().skip(1).map(|it| it.1).sum::<usize>()
                >= fetcher.window.bytes(&cx.tuning);
        if is_throttled || is_disk_behind || self.must_wait_for_room(is_repair, cx) {
            return None;
        }
        // Followers first, to leave the leader to its writers.
        let mut peers = if is_repair { self.log.possible_holders(cx) } else { self.log.peers(cx) };
        peers.extend(fetcher.offer.as_ref().map(|offer| offer.sender));
        peers.sort_unstable_by_key(|&peer| (Some(peer) == self.log.leader(), peer));
        peers.dedup();
        let peer = peers[fetcher.turn.checked_rem(peers.len())?];

        self.fetcher.split_want(at);
        let ReplicaFetcher { window, wants, .. } = &self.fetcher;
        let doublings = if is_repair { 0 } else { window.page_doublings(wants.len()) };
        let (id, want) = (self.fetcher.requests.next_id(), &mut self.fetcher.wants[at]);
        want.request = Some(id);
        let (tags, through) = (want.tags.clone(), want.through);
        self.links.send(
            peer,
            Message::Copy {
                id,
                tags,
                through,
                past: self.history.past(),
                doublings,
                page_bytes: None,
            },
            cx,
        );
        self.fetcher.requests.begin(peer, cx);
        self.fetcher.source = Some(peer);
        Some(())
    }

    /// Shows Raft the snapshot on offer, once its slices are here or entries have overtaken it.
    /// The store keeps its writes in order, so they are durable before the snapshot is.
    pub(crate) fn accept_offer(&mut self, cx: &mut Context) {
        let Some(PendingSnapshot { sender, term, checkpoint, state, noting_cut, .. }) =
            &self.fetcher.offer
        else {
            return;
        };
        let (raft_log, end) = (&self.log.raft.raft.raft_log, checkpoint.end);
        let is_overtaken =
            end.index <= raft_log.committed || raft_log.match_term(end.index, end.term);
        let has_slices = self.fetcher.damaged() == self.fetcher.wants.len()
            && noting_cut.is_none_or(|cut| cx.store.has_saved_cut(cut));
        // Entries are of no use to a halted replica.
        if is_overtaken && self.log.halted.is_some() {
            self.log.note_commit(end);
            if has_slices && self.log.backlog_reaches(end) {
                let offer = self.fetcher.offer.take().expect("it was there just now");
                self.resume_from(offer.state, offer.checkpoint, cx);
            }
            return;
        }
        let Some(term) = term.filter(|_| is_overtaken || has_slices) else { return };
        let (msg_type, from, to) = (MessageType::MsgSnapshot, sender.0.into(), cx.me.0.into());
        let mut message = eraftpb::Message { msg_type, from, to, term, ..Default::default() };
        let metadata = message.mut_snapshot().mut_metadata();
        (metadata.index, metadata.term) = (end.index, end.term);
        metadata.set_conf_state(raft_log::conf_state(&state.members));
        self.step(message, cx);
        if self.log.raft.snap().is_none() {
            self.fetcher.drop_offer();
        }
    }

    /// Replaces the state with the offer that Raft has accepted.
    pub(crate) fn install_snapshot(&mut self, cx: &mut Context) {
        let offer = self.fetcher.offer.take().expect("Raft has only the snapshots that we show it");
        self.fetcher.follows_first_until_tick = cx.ticks + COPY_FIRST_PAUSE_TICKS;
        self.subscriptions.end_all(self.log.leader(), |_| true, cx);
        self.log.state.edit(|it| *it = offer.state);
        self.log.applied = offer.checkpoint.end;
        self.log.raft.mut_store().reset(self.log.applied);
        for (tag, through) in std::mem::take(&mut self.fetcher.deferred_trims) {
            cx.store.trim(self.log.shard, tag, through);
        }
        cx.store.reset(self.log.shard, offer.checkpoint);
        self.trim_store(cx);
        self.log.end_halt();
    }
}

/// Splits tags into those of one request each.
fn group(
    tags: Vec<(Tag, Stamp)>,
    bytes_of: impl Fn(Tag) -> u64,
    most_bytes: u64,
) -> Vec<Vec<(Tag, Stamp)>> {
    let (mut groups, mut bytes) = (Vec::<Vec<_>>::new(), 0_u64);
    for (tag, after) in tags {
        bytes = bytes.saturating_add(bytes_of(tag));
        let most = if bytes <= most_bytes { TAGS_PER_WANT.end() } else { TAGS_PER_WANT.start() };
        match groups.last_mut().filter(|last| last.len() < *most) {
            Some(last) => last.push((tag, after)),
            None => {
                groups.push(vec![(tag, after)]);
                bytes = bytes_of(tag);
            }
        }
    }
    groups
}
