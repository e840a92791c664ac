//! Reads: keeping each shard's subscription alive, fed with credit, and nudged.

use std::collections::BTreeMap;

use super::calls::Purpose;
use super::keepalive::Expectation;
use super::merge::Merge;
use super::session::Work;
use super::{Batch, Event, ReadError, ReadKey, ReadSpec, Session, Source};
use crate::protocol::{Delivery, EndReason, Request, RequestId};
use crate::{Command, NodeId, ShardId, Slice};

/// A crowd's reader tries its replica so many times. During an election, the others would refuse it too.
const CROWD_TRIES: u64 = 8;

impl Session {
    /// Starts a read. [`Event::Readable`] says when to [`take`](Session::take) from it.
    pub fn read(&mut self, spec: ReadSpec) -> ReadKey {
        let (key, merge) = (ReadKey(self.next_key()), Merge::new(spec));
        self.ready.extend(merge.inlets.keys().map(|&shard| Work::Read(key, shard)));
        self.read_turns.inlets += merge.inlets.len();
        self.reads.insert(key, merge);
        self.review(key);
        key
    }

    /// All that a read has ready. Taking lets the nodes send more; a read that is not taken from
    /// holds about a window per shard and costs nothing else.
    ///
    /// An error, or a batch that has `ended`, closes the read. A closed read has nothing.
    pub fn take(&mut self, read: ReadKey) -> Result<Option<Batch>, ReadError> {
        let Some(merge) = self.reads.get_mut(&read) else { return Ok(None) };
        let taken = merge.take(self.ticks, self.read_turns.window_limit());
        if let Ok(Some(batch)) = &taken {
            self.seen = batch.slices.iter().fold(self.seen, |seen, it| seen.max(it.mark.stamp));
        }
        self.read_turns.note_take(&mut merge.holding, self.ticks, matches!(taken, Ok(Some(_))));
        if matches!(taken, Err(_) | Ok(Some(Batch { ended: true, .. }))) {
            self.close_read(read);
            return taken;
        }
        let has_failed = merge.failure.is_some();
        self.give_credit(read);
        if has_failed {
            self.review(read);
        }
        taken
    }

    /// The slices that have come for a read and are not taken, in no particular order, or none if it has
    /// failed or ended. After this, [`Event::Readable`] is told again when more have come.
    pub fn peek(&mut self, read: ReadKey) -> impl Iterator<Item = &Slice> {
        self.reads.get_mut(&read).into_iter().flat_map(Merge::peek)
    }

    /// Whether a read has had to wait for every shard, as it must once a writer has moved to one of them.
    pub fn has_met_barrier(&self, read: ReadKey) -> bool {
        self.reads.get(&read).is_some_and(|merge| merge.barrier > crate::Stamp::ZERO)
    }

    /// Ends a read.
    pub fn close_read(&mut self, read: ReadKey) {
        let Some(merge) = self.reads.remove(&read) else { return };
        self.read_turns.note_closed(&merge);
        for (node, id) in merge.inlets.values().filter_map(|inlet| inlet.subscription) {
            self.finish(id);
            self.router.send(node, Request::Unsubscribe(id));
        }
    }

    pub(super) fn subscribe(&mut self, read: ReadKey, shard: ShardId) {
        let work = Work::Read(read, shard);
        if !self.reads.contains_key(&read) {
            return;
        }
        let Some(node) = self.node_to_read(read, shard, 0) else { return self.retry(work, false) };
        let merge = self.reads.get_mut(&read).expect("found above");
        let Some(subscription) = merge.resume(shard, self.read_turns.window_limit()) else {
            return;
        };
        let debt = match (subscription.leader_only, merge.spec.through) {
            (false, Some(_)) => Expectation::Answer,
            (leader_only, _) => Expectation::Feed(leader_only.then_some(shard)),
        };
        let id = self.router.open_as(node, debt, |id| Request::Subscribe(id, subscription));
        merge.inlets.get_mut(&shard).expect("just resumed").subscription = Some((node, id));
        self.attempts.insert(id, (node, work));
        self.hedge(node, id);
    }

    /// Where an open read goes now, or after so many `further` failures.
    pub(super) fn node_to_read(
        &mut self,
        read: ReadKey,
        shard: ShardId,
        further: u64,
    ) -> Option<NodeId> {
        let Merge { spec, inlets, .. } = &self.reads[&read];
        let turn = inlets[&shard].failures + further;
        match spec.source {
            Source::Leader => self.router.leader(shard),
            Source::Crowd(number) => {
                let turn = u64::from(number) + inlets[&shard].failures / CROWD_TRIES;
                self.router.crowd_replica(shard, turn)
            }
            source => self.router.replica(shard, source, read.0, turn),
        }
    }

    pub(super) fn handle_delivery(
        &mut self,
        read: ReadKey,
        shard: ShardId,
        node: NodeId,
        mut delivery: Delivery,
    ) {
        let Some(slices) = std::mem::take(&mut delivery.slices).unpack(shard) else {
            tracing::warn!(%node, reason = "its slices cannot be decoded", "closed a connection");
            return self.hang_up(node);
        };
        let merge = self.reads.get_mut(&read).expect("a closed read has no subscriptions");
        // A follower's slices have a connection of their own, so its live one would seem idle.
        if merge.spec.source != Source::Leader {
            self.router.expect_news(node);
        }
        let bytes = slices.iter().map(Slice::weight).sum();
        if !self.read_turns.has_room(merge, shard, bytes) {
            return self.refuse_delivery(read, shard, bytes);
        }
        let guests = merge.accept(shard, delivery, slices);
        if merge.failure.is_none() {
            self.read_turns.note_queued(merge, shard, self.ticks, bytes);
        }
        self.read_turns.inlets += guests.len();
        self.ready.extend(guests.into_iter().map(|guest| Work::Read(read, guest)));
        self.review(read);
    }

    pub(super) fn handle_end(
        &mut self,
        read: ReadKey,
        shard: ShardId,
        node: NodeId,
        end: EndReason,
    ) {
        let merge = self.reads.get_mut(&read).expect("a closed read has no subscriptions");
        let mut fail = |error| {
            merge.failure = Some(error);
            false
        };
        let at_once = match end {
            EndReason::Moved(_) if merge.spec.source != Source::Leader => false,
            EndReason::Moved(hint) => self.router.redirect(shard, node, hint),
            EndReason::Trimmed(tag) => fail(ReadError::Trimmed(tag)),
            EndReason::Forbidden => fail(ReadError::Forbidden),
            EndReason::TooManyTags => fail(ReadError::TooManyTags),
        };
        self.resubscribe(read, shard, at_once);
        self.review(read);
    }

    /// Brings the shard's reads over from an earlier leader, which may be in no state to say so.
    pub(super) fn handle_new_leader(&mut self, shard: ShardId, leader: NodeId) {
        self.router.follow(shard, leader);
        let live = self.reads.iter().filter(|(_, merge)| merge.spec.source == Source::Leader);
        let stranded = live.filter_map(|(&read, merge)| {
            Some((read, merge.inlets.get(&shard)?.subscription.filter(|it| it.0 != leader)?))
        });
        for (read, subscription) in BTreeMap::from_iter(stranded) {
            self.move_subscription(read, shard, subscription);
        }
    }

    /// Ends a subscription, and makes it again at once wherever it now belongs.
    pub(super) fn move_subscription(
        &mut self,
        read: ReadKey,
        shard: ShardId,
        (node, id): (NodeId, RequestId),
    ) {
        self.finish(id);
        self.router.send(node, Request::Unsubscribe(id));
        self.resubscribe(read, shard, true);
    }

    pub(super) fn resubscribe(&mut self, read: ReadKey, shard: ShardId, at_once: bool) {
        let merge = self.reads.get_mut(&read).expect("a closed read has no subscriptions");
        let inlet = merge.inlets.get_mut(&shard).expect("inlets are never removed");
        inlet.subscription = None;
        inlet.failures += 1;
        self.retry(Work::Read(read, shard), at_once);
    }

    /// Wakes the reader if it can go on, and nudges the shards that hold it back.
    fn review(&mut self, read: ReadKey) {
        let merge = self.reads.get_mut(&read).expect("only open reads are reviewed");
        if !merge.announced && merge.is_readable() {
            merge.announced = true;
            self.events.push_back(Event::Readable(read));
        }
        let source = merge.spec.source;
        for (shard, node, id, stamp) in merge.nudges().collect::<Vec<_>>() {
            self.router.send(node, Request::Nudge(id, stamp));
            self.router.expect_news(node);
            // A follower knows only the frontier that is in the log.
            if source != Source::Leader {
                self.start_call(shard, Command::Advance(stamp).into(), Purpose::Nudge);
            }
        }
    }
}
