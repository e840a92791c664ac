//! Fetching slices from peers, by tag: to catch up with a snapshot, and to mend damage.
//!
//! A snapshot is only the shard's state. It is not shown to Raft, and so not acknowledged, until
//! every slice that it retains is on this disk, or on a full disk is noted as damaged. What was copied
//! is never copied again, so if the leader has moved on meanwhile, the next round is shorter. The
//! node's `CopyPacer` sets the speed.
//!
//! Each page costs a round trip and half a sync. So a request names enough tags to fill its pages,
//! and pages are made larger while the copy hardly gains on its shard.

mod slow_links;

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use raft::eraftpb::{self, MessageType};
use tagline_log::shard::ShardState;
use tagline_log::{LogEnd, NodeId, Slice, Stamp, StoredSnapshot, Tag};
use tagline_store::WriteSeq;

use super::lost_slices::Search;
use crate::context::Context;
use crate::peer::message::{CopiedPage, Incarnation, Message};
use crate::replica::Replica;
use crate::replica::write::raft_log;

/// How many tags one request names. Every page opens a block of each, so it names more than the
/// least only if they fit in a few pages together.
const TAGS_PER_WANT: RangeInclusive<usize> = 64..=65_536;
const PAGES_PER_WANT: usize = 1 << MAX_DOUBLINGS;
/// How often the size of pages may be doubled.
pub(crate) const MAX_DOUBLINGS: u8 = 3;
/// Whether the copy gains on its shard is judged after so many pages.
const PAGES_PER_LAP: u32 = 8;
/// When a request is taken for lost. [Doubles](slow_links) while no page comes from peers that live.
const PATIENCE_TICKS: u32 = 50;

#[derive(Default)]
pub(crate) struct ReplicaFetcher {
    pub wants: VecDeque<MissingRange>,
    /// The request for the first want, if one is out.
    pub request: Option<u64>,
    /// The peer that the last request went to, and when each peer was last asked.
    asked: Option<NodeId>,
    asked_ticks: BTreeMap<NodeId, u64>,
    /// Whether that peer had said nothing at all since its previous request.
    is_asked_silent: bool,
    last_id: u64,
    /// Ticks until that request is given up, or until the next may be sent.
    wait_ticks: u32,
    timeouts: u32,
    /// Picks the peer to ask. Moves on at each failure.
    turn: usize,
    /// The next page is asked for when the last but one is on disk.
    imported: [WriteSeq; 2],
    page_size: PageSize,
    /// The shard's size as of the last page, or of the snapshot.
    shard_bytes: u64,
    /// What may still be copied without pacing. A voter that has fallen only a little behind must
    /// catch up at once, since the next commit may need it.
    unpaced_bytes: usize,
    /// The snapshot that the wants are for, or that Raft is about to install.
    offer: Option<PendingSnapshot>,
    /// Peers leave out what they have trimmed. Until this replica has applied as much as they had,
    /// its state may claim slices that it lacks.
    pub trusted_from: LogEnd,
}

/// How large the pages of one snapshot must be for the copy to gain on the shard.
#[derive(Default)]
struct PageSize {
    doublings: u8,
    /// Since that was last judged: how many pages have come, their weight, and the shard's growth.
    pages: u32,
    copied_bytes: u64,
    growth_bytes: u64,
}

impl PageSize {
    fn note_page(&mut self, bytes: usize, growth_bytes: u64) {
        self.pages += 1;
        self.copied_bytes += bytes as u64;
        self.growth_bytes = self.growth_bytes.saturating_add(growth_bytes);
        if self.pages == PAGES_PER_LAP {
            // The pacer alone never holds a copy to less than twice the growth.
            let is_too_slow = self.growth_bytes > self.copied_bytes * 2 / 3;
            let doublings = MAX_DOUBLINGS.min(self.doublings + u8::from(is_too_slow));
            *self = Self { doublings, ..Self::default() };
        }
    }
}

pub(crate) struct MissingRange {
    /// In ascending order, each with the stamp that it has been copied through.
    pub tags: Vec<(Tag, Stamp)>,
    pub through: Stamp,
    /// Where the damage began, if this is to mend a tag.
    pub damaged_after: Option<Stamp>,
    /// The peers whose last answer was that they lack what comes next too, and how far.
    pub lacked_by: BTreeMap<NodeId, Stamp>,
    pub search: Search,
}

impl MissingRange {
    fn new(tags: Vec<(Tag, Stamp)>, through: Stamp, damaged_after: Option<Stamp>) -> Self {
        Self { tags, through, damaged_after, lacked_by: BTreeMap::new(), search: Search::Needless }
    }
}

struct PendingSnapshot {
    sender: NodeId,
    /// The term in which the sender leads. None if it has only answered a halted replica.
    term: Option<u64>,
    checkpoint: StoredSnapshot,
    state: ShardState,
    /// If slices were deferred, the cut that makes the note of their absence durable.
    noting_cut: Option<u64>,
}

impl ReplicaFetcher {
    /// A peer addresses a page to whichever life it knows when the read ends, so requests are
    /// numbered on from the life: an earlier life's page must not pass for this one's.
    pub fn new(life: Incarnation) -> Self {
        Self { last_id: life.0 / 2, ..Self::default() }
    }

    pub fn is_catching_up(&self) -> bool {
        self.offer.is_some()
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
        self.wait_ticks = self.wait_ticks.saturating_sub(1);
        if self.wait_ticks == 0 && self.request.is_some() {
            self.timeouts += u32::from(!self.is_asked_silent);
            self.fail();
        }
    }

    fn fail(&mut self) {
        if let (Some(want), Some(peer)) = (self.wants.front_mut(), self.asked) {
            want.lacked_by.remove(&peer);
        }
        self.move_on();
    }

    /// Tries another peer, and another want first: this one may be beyond anyone's help.
    pub fn move_on(&mut self) {
        (self.request, self.wait_ticks) = (None, 1);
        self.turn += 1;
        if self.turn.is_multiple_of(5) {
            self.wants.rotate_left(1);
        }
    }

    pub fn drop_offer(&mut self) {
        (self.offer, self.request, self.wait_ticks) = (None, None, 0);
        self.wants.retain(|want| want.damaged_after.is_some());
    }
}

impl Replica {
    pub fn handle_damage(&mut self, tag: Tag, after: Stamp, through: Stamp) {
        tracing::warn!(shard = %self.shard, %tag, %after, %through, "slices are damaged; asking peers");
        self.copier.wants.push_back(MissingRange::new(vec![(tag, after)], through, Some(after)));
    }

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
        if self.copier.offer.as_ref().is_some_and(is_out_of_reach) {
            self.copier.drop_offer();
        }
        if let Some(offer) = &mut self.copier.offer {
            // The state on offer is committed, so it is as good from a later leader.
            (offer.term, offer.sender) = (offer.term, offer.sender).max((term, sender));
            return;
        }
        let Some(state) = ShardState::decode(&checkpoint.state, self.shard) else {
            return tracing::error!(shard = %self.shard, %sender, "refusing a snapshot that cannot be decoded");
        };
        if state.disks.of(cx.me).is_some_and(|disk| disk != self.disk)
            && self.leave_if_superseded(checkpoint.end, cx)
        {
            return;
        }
        self.apply_entries_under(&state.lineage, checkpoint.end, cx);
        if !self.may_adopt(&state, checkpoint.end, cx) {
            return;
        }
        tracing::info!(shard = %self.shard, index = checkpoint.end.index, "catching up from a snapshot");
        let mut lacking: Vec<_> = (state.tags.extents())
            .map(|(tag, trimmed, last)| {
                (tag, trimmed.max(cx.store.held_through(self.shard, tag)), last)
            })
            .filter_map(|(tag, after, last)| (after < last).then_some((tag, after)))
            .collect();
        lacking.sort_unstable();
        self.copier.page_size = PageSize::default();
        let want_bytes = PAGES_PER_WANT * cx.tuning.page_bytes;
        let lacking_bytes =
            |tag| state.tags.total_bytes(tag).saturating_sub(self.state.tags.total_bytes(tag));
        for tags in group(lacking, lacking_bytes, want_bytes as u64) {
            self.copier.wants.push_back(MissingRange::new(tags, state.last_stamp, None));
        }
        self.copier.shard_bytes = state.counters.weight();
        let is_voter = state.members.voters.contains(&cx.me);
        self.copier.unpaced_bytes = if is_voter { 2 * cx.tuning.backlog_bytes } else { 0 };
        self.copier.offer =
            Some(PendingSnapshot { sender, term, checkpoint, state, noting_cut: None });
    }

    pub(crate) fn handle_copied(&mut self, id: u64, page: Option<CopiedPage>, cx: &mut Context) {
        if self.copier.request != Some(id) {
            return;
        }
        let Some(page) = page else { return self.copier.fail() };
        (self.copier.request, self.copier.wait_ticks, self.copier.timeouts) = (None, 0, 0);
        // Every shard of the node may have asked for a page while there was room for one.
        if self.must_wait_for_room(cx) {
            return;
        }
        let copier = &mut self.copier;
        if let (Some(halted), Some(offer)) = (&mut self.halted, &copier.offer) {
            let is_later = |slice: &Slice| slice.mark.stamp > self.state.last_stamp;
            let has_skipped = offer.state.skipped.contains(&(self.applied.index + 1));
            halted.has_imported |= !has_skipped && page.slices.iter().any(is_later);
        }
        if copier.wants.front().is_some_and(|want| want.damaged_after.is_none()) {
            let bytes: usize = page.slices.iter().map(Slice::weight).sum();
            let unpaced = bytes.min(copier.unpaced_bytes);
            copier.unpaced_bytes -= unpaced;
            let growth = page.shard_bytes.saturating_sub(copier.shard_bytes);
            copier.shard_bytes += growth;
            copier.page_size.note_page(bytes, growth);
            cx.copy_pacer.note_page(cx.ticks, bytes - unpaced, growth, page.is_strained);
        }
        let offered = copier.offer.as_ref().map(|it| it.state.lineage.name(it.checkpoint.end));
        self.remember_applied(cx);
        offered.into_iter().for_each(|entry| self.remember(entry, cx));
        self.expect_entry(page.applied, cx);
        let copier = &mut self.copier;
        match copier.wants.front().and_then(|want| want.damaged_after) {
            Some(_) => cx.store.import_lacking(self.shard, page.slices),
            None => cx.store.import(page.slices),
        }
        copier.imported = [copier.imported[1], cx.store.written()];

        let want = copier.wants.front_mut().expect("a request is for the first want");
        want.lacked_by.clear();
        want.tags.iter_mut().for_each(|(_, after)| *after = page.through.max(*after));
        if let Some(done) = copier.wants.pop_front_if(|want| page.through >= want.through)
            && let Some(after) = done.damaged_after
        {
            cx.store.mended(self.shard, done.tags[0].0, after, done.through);
        }
    }

    /// Whether a snapshot is on offer for whose slices the disk has no room.
    pub(crate) fn is_copy_out_of_room(&self, cx: &Context) -> bool {
        let is_voter = |offer: &PendingSnapshot| offer.state.members.voters.contains(&cx.me);
        self.copier.offer.as_ref().is_some_and(|it| !self.has_room_to_catch_up(is_voter(it), cx))
    }

    /// Gives up copying a snapshot's slices, and has the store note them as damaged instead. They are
    /// then never served from here, and are repaired when there is room.
    pub(crate) fn defer_copy(&mut self, cx: &mut Context) {
        let ReplicaFetcher { offer: Some(offer), wants, request: None, .. } = &mut self.copier
        else {
            return;
        };
        let deferred = wants.iter().filter(|want| want.damaged_after.is_none());
        let deferred = BTreeMap::from_iter(deferred.flat_map(|want| want.tags.iter().copied()));
        if deferred.is_empty() {
            return;
        }
        tracing::warn!(shard = %self.shard, "commits need this full replica, so it copies old records later");
        wants.retain(|want| want.damaged_after.is_some());
        for (tag, _, last) in offer.state.tags.extents() {
            if let Some(&after) = deferred.get(&tag) {
                cx.store.condemn(self.shard, tag, after, last);
            }
        }
        offer.noting_cut = Some(cx.store.request_cut());
        self.set_deferred_copy(true, cx);
    }

    /// Asks for the next page, if one is wanted and the last is done with.
    pub(crate) fn copy(&mut self, cx: &mut Context) {
        self.defer_copy_if_needed(cx);
        let copier = &self.copier;
        let is_free = copier.request.is_none() && copier.wait_ticks == 0;
        let Some(want) = copier.wants.front().filter(|_| is_free) else { return };
        if self.must_wait_for_room(cx) {
            return;
        }
        // Damage is small, and readers may be waiting for it to be mended.
        if want.damaged_after.is_none() && copier.unpaced_bytes == 0 && !cx.copy_pacer.may_ask() {
            return;
        }
        // Followers first, to leave the leader to its writers.
        let is_repair = want.damaged_after.is_some();
        let mut peers = if is_repair { self.possible_holders(cx) } else { self.peers(cx) };
        peers.extend(copier.offer.as_ref().map(|offer| offer.sender));
        peers.sort_unstable_by_key(|&peer| (Some(peer) == self.leader(), peer));
        peers.dedup();
        if copier.imported[0] <= cx.store.synced() && !peers.is_empty() {
            let (id, tags, through) = (copier.last_id + 1, want.tags.clone(), want.through);
            let doublings = if is_repair { 0 } else { copier.page_size.doublings };
            let request = Message::Copy { id, tags, through, past: self.past, doublings };
            let peer = peers[copier.turn % peers.len()];
            self.send(peer, request, cx);
            self.copier.begin_wait(peer, cx);
            (self.copier.request, self.copier.last_id) = (Some(id), id);
        }
    }

    /// Shows Raft the snapshot on offer, once its slices are here or entries have overtaken it.
    /// The store keeps its writes in order, so they are durable before the snapshot is.
    pub(crate) fn accept_offer(&mut self, cx: &mut Context) {
        let Some(PendingSnapshot { sender, term, checkpoint, state, noting_cut }) =
            &self.copier.offer
        else {
            return;
        };
        let (log, end) = (&self.raft.raft.raft_log, checkpoint.end);
        let is_overtaken = end.index <= log.committed || log.match_term(end.index, end.term);
        let has_slices = self.copier.damaged() == self.copier.wants.len()
            && noting_cut.is_none_or(|cut| cx.store.has_saved_cut(cut));
        // Entries are of no use to a halted replica.
        if is_overtaken && self.halted.is_some() {
            self.note_commit(end);
            if has_slices && self.backlog_reaches(end) {
                let offer = self.copier.offer.take().expect("it was there just now");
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
        if self.raft.snap().is_none() {
            self.copier.drop_offer();
        }
    }

    /// Replaces the state with the offer that Raft has accepted.
    pub(crate) fn install_snapshot(&mut self, cx: &mut Context) {
        let offer = self.copier.offer.take().expect("Raft has only the snapshots that we show it");
        self.feed.end_all(self.leader(), |_| true, cx);
        (self.state, self.applied) = (offer.state, offer.checkpoint.end);
        self.raft.mut_store().reset(self.applied);
        cx.store.reset(self.shard, offer.checkpoint);
        self.trim_store(cx);
        self.end_halt();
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
