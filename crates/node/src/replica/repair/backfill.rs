//! Copying a shard's old slices while following its new entries.
//!
//! A replica that lacks much accepts a snapshot at once. In the write before it, the store notes each tag's missing
//! range as a gap, which is never served and outlasts a restart. What is left to copy then only shrinks, so the copy
//! races nothing, and takes only what the node's [throttle](crate::catch_up_throttle) finds to be spare,
//! unless fewer than a majority of the voters are whole and in reach. A replica that needs another snapshot
//! meanwhile may copy twice what it has missed without pacing.
//! Until it ends, the replica sends readers elsewhere, and its leader [does not count it](super::copies).
//!
//! The gaps are copied in [batches](Batch), one page at a time, each as large as the throttle allows. A gap
//! that no peer can fill is handed to the repair of damage, which finds out [what is lost](super::unrepairable).

mod batch;

use std::collections::{BTreeSet, VecDeque};

use tagline_log::{NodeId, Slice, SliceRange, Stamp, Tag};
use tagline_store::WriteSeq;

use self::batch::Batch;
use super::catch_up::{PageRequests, is_intact};
use crate::catch_up_throttle::CatchUpThrottle;
use crate::context::Context;
use crate::peer::message::{CopiedPage, Incarnation, Message};
use crate::replica::Replica;
use crate::replica::log::ReplicatedLog;
use crate::replica::read::check_neighbours;
use crate::replica::repair::catch_up::ReplicaFetcher;

/// The first format in which a shard's replicas follow before they copy.
pub(crate) const FORMAT: u32 = 22;
/// A page is between the usual size divided by the first of these, and multiplied by the second.
const PAGE_DIVISOR: usize = 64;
const PAGE_FACTOR: usize = 8;
/// How often the store is told how far a batch has come.
const NOTE_TICKS: u64 = 100;
/// For how long a leader's word holds that the copy must hurry.
const HURRY_TICKS: u64 = 100;
/// It hurries too once the shard has had no leader for this long, since most of its voters may be gone.
const LEADERLESS_TICKS: u64 = 100;

/// The gaps that a replica has yet to fill. Each is in the store too, which trims may have narrowed.
pub(crate) struct Backfill {
    waiting: BTreeSet<SliceRange>,
    /// The first is being copied. The others are the rest of batches that were split.
    batches: VecDeque<Batch>,
    /// How many gaps the next batch takes.
    batch_len: usize,
    requests: PageRequests,
    request: Option<Request>,
    /// Picks the peer to ask. Moves on at each failure, after which nothing is asked until the next tick.
    turn: usize,
    is_pausing: bool,
    /// The writes of the last two pages. The older must be durable before another is asked for.
    imported: [WriteSeq; 2],
    /// What a voter may still copy without pacing.
    unpaced_bytes: usize,
    /// Until this tick nothing is paced, since most of the shard's whole copies are gone.
    hurries_until_tick: u64,
    /// Whether some of the gaps may be of a snapshot that was never installed.
    may_have_unclaimed: bool,
}

struct Request {
    id: u64,
    /// What the throttle has allowed for it, unless it is not paced.
    allowed_bytes: Option<usize>,
}

impl Backfill {
    pub fn new(incarnation: Incarnation) -> Self {
        Self {
            waiting: BTreeSet::new(),
            batches: VecDeque::new(),
            batch_len: batch::LEAST_LEN,
            // Far from the ids of the replica's other requests.
            requests: PageRequests::new(Incarnation(incarnation.0 ^ (1 << 63))),
            request: None,
            turn: 0,
            is_pausing: false,
            imported: Default::default(),
            unpaced_bytes: 0,
            hurries_until_tick: 0,
            may_have_unclaimed: false,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.batches.is_empty()
    }

    /// How many gaps are left.
    pub fn ranges(&self) -> usize {
        self.waiting.len() + self.batches.iter().map(|it| it.gaps().len()).sum::<usize>()
    }

    /// What has not been imported of them.
    pub fn rest(&self) -> impl Iterator<Item = SliceRange> {
        self.waiting.iter().copied().chain(self.batches.iter().flat_map(Batch::uncopied))
    }

    pub fn tags(&self) -> impl Iterator<Item = Tag> {
        self.rest().map(|gap| gap.tag)
    }

    pub fn hurry(&mut self, tick: u64) {
        self.hurries_until_tick = tick + HURRY_TICKS;
    }

    pub fn awaits(&self, id: u64) -> bool {
        self.request.as_ref().is_some_and(|request| request.id == id)
    }

    /// Stops waiting for the page that was asked for, and gives the peer that was asked.
    fn end_request(&mut self, throttle: &mut CatchUpThrottle) -> Option<NodeId> {
        let request = self.request.take()?;
        throttle.give_back(request.allowed_bytes.unwrap_or(0));
        self.requests.end(Some(request.id))
    }

    fn fail(&mut self, is_lacking: bool, throttle: &mut CatchUpThrottle) {
        if let (Some(peer), Some(batch)) = (self.end_request(throttle), self.batches.front_mut()) {
            batch.failures.insert(peer, is_lacking);
            (self.turn, self.is_pausing) = (self.turn + 1, true);
        }
    }

    pub fn handle_lack(&mut self, throttle: &mut CatchUpThrottle) {
        self.fail(true, throttle);
    }

    /// Takes the first gap of each of the next tags.
    fn begin_batch(&mut self) {
        let mut gaps = Vec::<SliceRange>::new();
        for &gap in &self.waiting {
            if gaps.len() == self.batch_len {
                break;
            } else if gaps.last().is_none_or(|last| last.tag != gap.tag) {
                gaps.push(gap);
            }
        }
        gaps.iter().for_each(|gap| _ = self.waiting.remove(gap));
        self.batches.push_front(Batch::new(gaps));
    }

    /// Notes what the snapshot on offer retains and this disk lacks.
    pub(super) fn begin(
        &mut self,
        gaps: Vec<SliceRange>,
        unpaced_bytes: usize,
        log: &mut ReplicatedLog,
        cx: &mut Context,
    ) {
        tracing::info!(shard = %log.shard, tags = gaps.len(), "following the leader, and copying old records meanwhile");
        log.ballot.0.has_deferred_copy = true;
        cx.store.note_uncopied(log.shard, log.ballot.0, &gaps);
        let unspent_bytes = if self.is_empty() { 0 } else { self.unpaced_bytes };
        self.unpaced_bytes = unspent_bytes.saturating_add(unpaced_bytes);
        self.waiting.extend(gaps);
        self.may_have_unclaimed = true;
    }

    /// Takes up the gaps that an earlier incarnation left. Any damage among them is filled in the same way.
    pub(crate) fn resume(
        &mut self,
        log: &ReplicatedLog,
        fetcher: &mut ReplicaFetcher,
        cx: &mut Context,
    ) {
        cx.store.forget_unclaimed_gaps(log.shard, |tag| log.state.tags.last_stamp(tag));
        if log.is_backfilling() {
            for gap in cx.store.take_damage_reports(log.shard) {
                if !self.waiting.insert(gap) {
                    fetcher.handle_damage(gap.tag, gap.after, gap.through, log);
                }
            }
        }
    }

    /// Must be called while no snapshot is on offer.
    pub(super) fn drop_unclaimed(&mut self, log: &ReplicatedLog, cx: &mut Context) {
        if std::mem::take(&mut self.may_have_unclaimed) {
            let claimed = |tag| log.state.tags.last_stamp(tag);
            for gap in cx.store.forget_unclaimed_gaps(log.shard, claimed) {
                let is_same = |it: &SliceRange| (it.tag, it.through) == (gap.tag, gap.through);
                let found = self.waiting.range(..=gap).next_back().copied();
                found.filter(is_same).inspect(|it| _ = self.waiting.remove(it));
            }
        }
    }

    pub(crate) fn handle_tick(
        &mut self,
        log: &ReplicatedLog,
        fetcher: &ReplicaFetcher,
        cx: &mut Context,
    ) {
        self.is_pausing = false;
        if !self.requests.handle_tick().is_empty() {
            self.fail(false, &mut cx.catch_up_throttle);
        }
        if !fetcher.is_catching_up() {
            self.drop_unclaimed(log, cx);
        }
        if !self.is_empty() && cx.store.is_whole(log.shard) {
            // Trims have taken the rest.
            self.end_request(&mut cx.catch_up_throttle);
            (self.waiting, self.batches) = Default::default();
        } else if let Some(batch) = self.batches.front_mut()
            && cx.ticks.is_multiple_of(NOTE_TICKS)
        {
            batch.note_progress(log.shard, &log.state, &mut cx.store);
        }
    }

    /// Puts the batch to copy next in front, and gives its tags, each with the stamp to go on after.
    fn next_tags(
        &mut self,
        peers: &[NodeId],
        log: &ReplicatedLog,
        fetcher: &mut ReplicaFetcher,
        cx: &mut Context,
    ) -> Option<Vec<(Tag, Stamp)>> {
        loop {
            // A batch that was split for its failures waits behind everything else.
            if self.batches.front().is_none_or(Batch::is_put_off) && !self.waiting.is_empty() {
                self.begin_batch();
            }
            let mut batch = self.batches.pop_front()?;
            let tags = batch.rest(log.shard, &log.state, &cx.store);
            let lacking = peers.iter().filter(|peer| batch.failures.get(peer) == Some(&true));
            let is_stuck = peers.iter().all(|peer| batch.failures.contains_key(peer));
            let (lacking, is_one_tag) = (lacking.count(), tags.len() == 1);
            if tags.is_empty() {
                batch.note_progress(log.shard, &log.state, &mut cx.store);
                self.batch_len = batch.next_len(self.batch_len);
                if self.is_empty() {
                    tracing::info!(shard = %log.shard, "the old records have been copied");
                    cx.store.request_cut();
                }
            } else if lacking == peers.len() || is_stuck && lacking > 0 && is_one_tag {
                batch.note_progress(log.shard, &log.state, &mut cx.store);
                batch
                    .gaps()
                    .iter()
                    .for_each(|it| fetcher.handle_damage(it.tag, it.after, it.through, log));
            } else if is_stuck && lacking > 0 {
                // Each peer may lack another of its tags.
                batch.note_progress(log.shard, &log.state, &mut cx.store);
                self.batches.extend(batch.halves(true));
            } else if batch.is_too_long() {
                batch.note_progress(log.shard, &log.state, &mut cx.store);
                self.batch_len = (batch.gaps().len() / 2).max(batch::LEAST_LEN);
                batch.halves(false).rev().for_each(|half| self.batches.push_front(half));
            } else {
                self.batches.push_front(batch);
                return Some(tags);
            }
        }
    }

    /// A peer wants a tag's slices after `after` for a repair. If they are lacking here too, that peer can
    /// prove them lost only by the word of a repair, which has searched this store.
    pub(crate) fn repair_instead(
        &mut self,
        tag: Tag,
        after: Stamp,
        log: &ReplicatedLog,
        fetcher: &mut ReplicaFetcher,
        cx: &mut Context,
    ) {
        if self.may_have_unclaimed {
            return;
        }
        let covers = |gap: &SliceRange| gap.tag == tag && (gap.after..gap.through).contains(&after);
        if let Some(at) = self.batches.iter().position(|it| it.gaps().iter().any(covers)) {
            self.end_request(&mut cx.catch_up_throttle);
            let mut batch = self.batches.remove(at).expect("it was there just now");
            batch.note_progress(log.shard, &log.state, &mut cx.store);
            for &gap in batch.gaps() {
                if !self.waiting.insert(gap) {
                    fetcher.handle_damage(gap.tag, gap.after, gap.through, log);
                }
            }
        }
        let bound = |stamp| SliceRange { tag, after: stamp, through: stamp };
        let own = bound(Stamp::ZERO)..=bound(Stamp::MAX);
        for gap in Vec::from_iter(self.waiting.extract_if(own, covers)) {
            fetcher.handle_damage(gap.tag, gap.after, gap.through, log);
        }
    }
}

impl Replica {
    /// A leader's readers may have nowhere else to go.
    pub(super) fn is_backfill_paced(&self, cx: &Context) -> bool {
        self.log.is_backfilling()
            && self.leadership.is_none()
            && self.backfill.unpaced_bytes == 0
            && cx.ticks >= self.backfill.hurries_until_tick
            && self.elections.leaderless_ticks() < LEADERLESS_TICKS
    }

    /// A learner takes no entries while it has no room for the rest of its copy, as its node must go on serving producers.
    pub(crate) fn is_newcomer_out_of_room(&self, cx: &Context) -> bool {
        self.log.is_backfilling()
            && !self.log.state.members.voters.contains(&cx.me)
            && self.is_copy_out_of_room(cx)
    }

    pub(crate) fn ask_for_backfill_page(&mut self, cx: &mut Context) {
        let backfill = &self.backfill;
        if backfill.is_empty()
            || backfill.request.is_some()
            || backfill.is_pausing
            || backfill.may_have_unclaimed
            || backfill.imported[0] > cx.store.synced()
            || self.fetcher.is_catching_up()
            || self.log.has_diverged()
            || self.is_backfill_paced(cx) && !cx.catch_up_throttle.may_ask_at(cx.wall_ns())
            || self.is_copy_out_of_room(cx)
        {
            return;
        }
        // Other newcomers have little, and the leader is best left to its writers.
        let mut peers = self.log.possible_holders(cx);
        let voters = &self.log.state.members.voters;
        let is_leaving = |peer| !cx.wanted(self.log.shard).contains(&peer);
        peers.sort_by_key(|&it| {
            (!voters.contains(&it), is_leaving(it), Some(it) == self.log.leader())
        });
        let Some(tags) = self.backfill.next_tags(&peers, &self.log, &mut self.fetcher, cx) else {
            return;
        };

        let (usual, is_paced) = (cx.tuning.page_bytes, self.is_backfill_paced(cx));
        let allowed_bytes = is_paced.then(|| {
            cx.catch_up_throttle.allow_page(usual.div_ceil(PAGE_DIVISOR), usual * PAGE_FACTOR)
        });
        let page_bytes = Some(allowed_bytes.unwrap_or(usual) as u32);
        let (id, past) = (self.backfill.requests.next_id(), self.history.past());
        let (peer, through) =
            (peers[self.backfill.turn % peers.len()], self.backfill.batches[0].through());
        self.links.send(
            peer,
            Message::Copy { id, tags, through, past, doublings: 0, page_bytes },
            cx,
        );
        self.backfill.requests.begin(peer, cx);
        self.backfill.request = Some(Request { id, allowed_bytes });
    }

    pub(crate) fn handle_backfill_page(&mut self, page: Option<CopiedPage>, cx: &mut Context) {
        let Some(mut page) = page.filter(|page| is_intact(page, &self.log)) else {
            return self.backfill.fail(false, &mut cx.catch_up_throttle);
        };
        let backfill = &mut self.backfill;
        let is_paced = backfill.request.as_ref().is_some_and(|it| it.allowed_bytes.is_some());
        backfill.end_request(&mut cx.catch_up_throttle);
        backfill.requests.note_page();
        let bytes: usize = page.slices.iter().map(Slice::weight).sum();
        backfill.unpaced_bytes = backfill.unpaced_bytes.saturating_sub(bytes);
        cx.catch_up_throttle.note_page(
            cx.ticks,
            if is_paced { bytes } else { 0 },
            0,
            page.is_strained,
        );
        // Every shard of the node may have asked for a page while there was room for one.
        let sizes = page.slices.iter().rev().skip(1).map(|slice| slice.data.len());
        let excess_bytes = sizes.sum::<usize>().saturating_sub(cx.tuning.page_bytes);
        if !self.disk_admission.has_room_to_catch_up(
            excess_bytes as u64,
            &self.log,
            &self.fetcher,
            &self.backfill,
            cx,
        ) {
            return cx.catch_up_throttle.start_again();
        }
        self.history.remember_applied(&mut self.log, cx);
        self.fetcher.expect_entry(page.applied, &mut self.log, cx);
        page.trims
            .into_iter()
            .for_each(|(tag, through)| cx.store.trim(self.log.shard, tag, through));
        // The source has looked for holes within the page, and cannot see those between two.
        for (tag, last, next) in self.backfill.batches[0].take_page(&mut page.slices, page.through)
        {
            if last.stamp > cx.store.trimmed(self.log.shard, tag) {
                check_neighbours(tag, last, next, &self.log, cx);
            }
        }
        cx.store.import(page.slices);
        self.backfill.imported = [self.backfill.imported[1], cx.store.written()];
    }
}
