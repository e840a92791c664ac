//! Leaving in the log an input that is far ahead of its partner, without changing what the job
//! computes: see [`Job::pace`](crate::Job::pace).
//!
//! A feed is read in one order, so to stop at one of its partitions would stop the very heartbeat
//! that is waited for. Instead the feed goes on, and only notes the times of that partition's records
//! in a [`Backlog`]. A second feed, with its own cursor and hold, reads them again when their turn
//! comes. It is closed once the two partitions are in step again.
//!
//! The partner's records overtake the backlog, which is safe for those that have no partner in it.
//! The watermark shows that for the backlog's events that are on time, and the notes for those that
//! are late. Any other record blocks its feed until enough of the backlog has been processed.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_batch::{Batch, Unpacker};
use tagline_log::{Slice, Tag};

use super::backlog::Backlog;
use super::inputs::{Input, Reached};
use super::{Fault, Task};
use crate::flow::{Cap, Feed, Inlet, NamedStore, Timing};
use crate::state::SharedStore;
use crate::{Message, Table, Time};

/// Inputs that are this close in event time are in step, however large the state is.
const LEEWAY_MS: Time = 60_000;

pub(super) struct Pacing {
    /// Each partition that has a second feed.
    backlogs: Table<Tag, Backlog>,
    /// False only if there are none, which spares every slice some lookups.
    may_have_backlogs: bool,
    /// Each feed that is blocked until more of this partition's backlog has been processed.
    blocked: BTreeMap<Feed, Tag>,
    /// Whether a partition has gained or lost its second feed in this turn.
    has_changed_feeds: bool,
}

impl Pacing {
    pub fn new() -> Self {
        Self {
            backlogs: Table::new(),
            may_have_backlogs: true,
            blocked: BTreeMap::new(),
            has_changed_feeds: false,
        }
    }

    pub fn store(&self) -> SharedStore {
        self.backlogs.store()
    }

    /// The partitions that have a second feed.
    pub fn apart(&mut self) -> Vec<Tag> {
        let mut tags = Vec::new();
        self.backlogs.for_each(|tag, _| tags.push(tag));
        self.may_have_backlogs = !tags.is_empty();
        tags
    }

    /// Whether any of a partition's records are in a backlog.
    pub fn has_waiting_records(&mut self, tag: Tag) -> bool {
        self.backlogs.get(&tag).is_some_and(|backlog| !backlog.offsets.is_empty())
    }

    /// Notes that a tag has been processed up to `offset`.
    pub fn note_processed(&mut self, tag: Tag, offset: u64) {
        if self.may_have_backlogs
            && let Some(mut backlog) = self.backlogs.get_mut(&tag)
        {
            backlog.advance_to(offset);
            self.blocked.retain(|_, awaited| *awaited != tag);
        }
    }

    fn block(&mut self, feed: Feed, awaited: Tag) -> Admission {
        self.blocked.insert(feed, awaited);
        Admission::Blocked
    }
}

/// What is to be done with the slice at the front of a feed.
#[derive(PartialEq)]
pub(super) enum Admission {
    /// Its records before this offset may be processed.
    Before(u64),
    /// It is left to the partition's other feed.
    Passed { decoded: usize },
    /// It stays at the front.
    Blocked,
}

const WHOLE: Admission = Admission::Before(u64::MAX);
const PASSED: Admission = Admission::Passed { decoded: 0 };

/// One partition of a paced pair.
#[derive(Clone, Copy)]
struct Paced {
    lane: usize,
    inlet: usize,
    partner: usize,
    /// How long after one of its events the last partner may be.
    reach: Time,
    /// The same for the partner's events.
    partner_reach: Time,
    /// Whether its events are the ones that are held for their partners.
    is_first: bool,
    state_bytes: u64,
}

impl Paced {
    fn reversed(self) -> Self {
        let Self { inlet, partner, reach, partner_reach, is_first, .. } = self;
        let (inlet, partner, reach, partner_reach) = (partner, inlet, partner_reach, reach);
        Self { inlet, partner, reach, partner_reach, is_first: !is_first, ..self }
    }
}

impl Task {
    /// Decides on the slice that has come to the front of `feed`.
    pub(super) fn admit(
        &mut self,
        feed: Feed,
        slice: &Slice,
        unpacker: &mut Unpacker,
    ) -> Result<Admission, Fault> {
        let tag = slice.tag;
        let Some(paced) = self.paced(tag) else { return Ok(WHOLE) };
        if !self.pacing.may_have_backlogs && !self.must_wait(paced) {
            return Ok(WHOLE);
        }
        // A decoder that panics here must not be blamed on the record before.
        self.step.origin = None;
        if feed == Feed::Apart(tag) {
            return Ok(self.admit_from_backlog(slice));
        }
        let waiting = self.pacing.backlogs.get(&tag).map(|backlog| backlog.offsets.clone());
        match &waiting {
            Some(waiting) if slice.mark.end_offset() <= waiting.end => return Ok(PASSED),
            Some(waiting) if waiting.is_empty() => {}
            Some(_) if self.must_wait(paced) => return self.defer(paced, slice, unpacker),
            Some(_) => return Ok(self.pacing.block(feed, tag)),
            None => {}
        }
        if let Some((partner, earliest_late)) = self.partners_backlog(paced) {
            let limit = self.overtake(paced, earliest_late, slice, unpacker)?;
            return Ok(limit.map_or_else(|| self.pacing.block(feed, partner), Admission::Before));
        }
        if self.must_wait(paced)
            && let Some((Reached { offset, .. }, _)) = self.inputs.furthest(tag)
            && offset < slice.mark.end_offset()
        {
            let watermark = self.inlet(paced).clock.get();
            self.pacing.backlogs.insert(&tag, Backlog::starting_at(offset, watermark));
            self.pacing.may_have_backlogs = true;
            self.pacing.has_changed_feeds |= waiting.is_none();
            return self.defer(paced, slice, unpacker);
        }
        // A change of feeds is costly, so the second stays until the pair is well within the limits.
        if waiting.is_some()
            && (self.excess_lead(paced, self.inlet(paced.reversed()).clock.get()) < -LEEWAY_MS / 2
                || self.lane_bytes(paced) < paced.state_bytes / 2)
        {
            self.pacing.backlogs.remove(&tag);
            self.pacing.has_changed_feeds = true;
        }
        Ok(WHOLE)
    }

    /// Decides on a slice of a second feed, which must never get ahead of the first.
    fn admit_from_backlog(&self, slice: &Slice) -> Admission {
        let mut admission = PASSED;
        self.pacing.backlogs.for_each(|tag, backlog| {
            if tag == slice.tag && slice.mark.end_offset() > backlog.offsets.start {
                let may_go = self.is_due(tag) && !backlog.offsets.is_empty();
                admission = if may_go { WHOLE } else { Admission::Blocked };
            }
        });
        admission
    }

    /// Adds the new records of a slice to their partition's backlog.
    fn defer(
        &mut self,
        paced: Paced,
        slice: &Slice,
        unpacker: &mut Unpacker,
    ) -> Result<Admission, Fault> {
        let reach = paced.reach.max(paced.partner_reach);
        let horizon = self.inlet(paced.reversed()).clock.get().saturating_sub(reach);
        let mut backlog = self.pacing.backlogs.get_mut(&slice.tag).expect("it has a backlog");
        let (lane, step) = (&self.lanes[paced.lane], &mut self.step);
        let inlet = &lane.graph.inlets[paced.inlet];
        lane.enter(paced.lane, step);
        lane.show_source_clocks(step);
        peek(
            inlet,
            (slice, self.probation.is_disproved(slice)),
            self.inputs.skip_gap(slice.tag, backlog.offsets.end),
            unpacker,
            |message, timing| {
                backlog.offsets.end = message.offset;
                backlog.push(timing, horizon);
                inlet.notify.iter().for_each(|notify| notify(step, message, backlog.offsets.start));
                true
            },
        )?;
        Ok(Admission::Passed { decoded: slice.mark.count as usize })
    }

    /// The offset before which a slice's records may overtake their partner's backlog, unless not even
    /// the next one may.
    fn overtake(
        &mut self,
        paced: Paced,
        earliest_late: Time,
        slice: &Slice,
        unpacker: &mut Unpacker,
    ) -> Result<Option<u64>, Fault> {
        let start = self.inputs.furthest(slice.tag).map_or(slice.mark.offset, |it| it.0.offset);
        let start = self.inputs.skip_gap(slice.tag, start);
        if start >= slice.mark.end_offset() {
            return Ok(Some(u64::MAX));
        }
        let inlet = self.inlet(paced);
        let (mut watermark, is_large) =
            (inlet.clock.get(), self.lane_bytes(paced) > paced.state_bytes);
        let end = peek(
            inlet,
            (slice, self.probation.is_disproved(slice)),
            start,
            unpacker,
            |_, timing| {
                let Some(timing) = timing else { return true };
                watermark = watermark.max(timing.watermark);
                is_large
                    && self.excess_lead(paced.reversed(), watermark) > 0
                    && timing.time.saturating_add(paced.reach) < earliest_late
            },
        )?;
        if end > start {
            return Ok(Some(end));
        }
        // The record's watermark goes first, or a leap in time would bring the whole backlog into
        // memory before any of it could expire. The first stream's watermark only fires timers, and
        // none for a late event in the backlog: the record must find the state that it would unpaced.
        if paced.is_first {
            let clock = self.lanes[paced.lane].graph.source_clocks[paced.inlet].clone();
            self.step.lane = paced.lane;
            let to = watermark.min(earliest_late);
            clock.expect(to);
            self.step.in_order(move |_| clock.foresee(to));
        } else {
            inlet.clock.raise(watermark);
        }
        self.lanes[paced.lane].wake = Some(Duration::ZERO);
        Ok(None)
    }

    /// The partner's tag and the earliest time of its late events, if any of its records wait.
    fn partners_backlog(&self, paced: Paced) -> Option<(Tag, Time)> {
        let mut found = None;
        self.pacing.backlogs.for_each(|tag, backlog| {
            let is_partner = matches!(self.inputs.roles[&tag].1,
                Input::Source { lane, inlet } if (lane, inlet) == (paced.lane, paced.partner));
            if is_partner && !backlog.offsets.is_empty() {
                found = Some((tag, backlog.earliest_late().unwrap_or(Time::MAX)));
            }
        });
        found
    }

    fn paced(&self, tag: Tag) -> Option<Paced> {
        let Input::Source { lane, inlet } = self.inputs.roles.get(&tag)?.1 else { return None };
        let pairing =
            self.lanes[lane].graph.pairings.iter().find(|it| it.inlets.contains(&inlet))?;
        let first = Paced {
            lane,
            inlet: pairing.inlets[0],
            partner: pairing.inlets[1],
            reach: pairing.reach,
            partner_reach: 0,
            is_first: true,
            state_bytes: pairing.state_bytes,
        };
        Some(if first.inlet == inlet { first } else { first.reversed() })
    }

    fn inlet(&self, paced: Paced) -> &Inlet {
        &self.lanes[paced.lane].graph.inlets[paced.inlet]
    }

    fn lane_bytes(&self, paced: Paced) -> u64 {
        self.lanes[paced.lane]
            .graph
            .stores
            .iter()
            .flat_map(NamedStore::parts)
            .map(|it| it.borrow().live_bytes())
            .sum()
    }

    /// By how much a partition is more than the leeway ahead, if its partner has this watermark.
    fn excess_lead(&self, paced: Paced, partners_watermark: Time) -> Time {
        let latest = partners_watermark.saturating_add(self.inlet(paced.reversed()).lateness);
        let allowed = latest.saturating_add(paced.partner_reach).saturating_add(LEEWAY_MS);
        self.inlet(paced).clock.get().saturating_sub(allowed)
    }

    fn must_wait(&self, paced: Paced) -> bool {
        self.excess_lead(paced, self.inlet(paced.reversed()).clock.get()) > 0
            && self.lane_bytes(paced) > paced.state_bytes
    }

    /// How many records are in backlogs whose turn has not come.
    pub(super) fn paced_records(&self) -> u64 {
        let mut records = 0;
        self.pacing.backlogs.for_each(|tag, backlog| {
            if !self.is_due(tag) {
                records += self.inputs.count(tag, backlog.offsets.clone());
            }
        });
        records
    }

    /// Whether more of this partition's backlog is to be processed now.
    fn is_due(&self, tag: Tag) -> bool {
        self.pacing.blocked.values().any(|&awaited| awaited == tag)
            || !self.paced(tag).is_some_and(|paced| self.must_wait(paced))
    }

    /// Whether it was offered anything that it may process now.
    pub(super) fn has_work(&self) -> bool {
        self.inputs.queues.iter().any(|(feed, queue)| {
            queue.front().is_some_and(|slice| match feed {
                Feed::Apart(_) => self.admit_from_backlog(slice) != Admission::Blocked,
                _ => !self.pacing.blocked.contains_key(feed),
            })
        })
    }

    pub(super) fn regroup_if_needed(&mut self) {
        if std::mem::take(&mut self.pacing.has_changed_feeds) {
            self.inputs.regroup(self.pacing.apart());
            self.inputs.is_regrouped = true;
        }
    }

    /// Whether its [feeds](Task::feeds) have changed since this was last asked. If so it has
    /// dropped all that it was offered, and every feed must be subscribed to afresh.
    pub fn poll_regrouped(&mut self) -> bool {
        std::mem::take(&mut self.inputs.is_regrouped)
    }
}

/// Shows `accept` each of a slice's records from offset `start`, with its timing, and gives the offset
/// of the first that it does not accept.
pub(super) fn peek(
    inlet: &Inlet,
    (slice, is_disproved): (&Slice, bool),
    start: u64,
    unpacker: &mut Unpacker,
    mut accept: impl FnMut(&Message<'_>, Option<Timing>) -> bool,
) -> Result<u64, Fault> {
    let (tag, mark) = (slice.tag, slice.mark);
    if start < mark.offset {
        return Err(Fault::Lost(tag));
    }
    let (partition, logged) = (tag.index(), mark.logged_ms as Time);
    let mut records = unpacker.records(Batch::parse(&slice.data)?)?;
    for offset in mark.offset..mark.end_offset() {
        let record = records.next().ok_or(Fault::Lost(tag))??;
        let message = Message { key: record.key, value: record.value, partition, offset, logged };
        let cap = Cap::new(&mark, record.timestamp_ms).disproved(is_disproved);
        if offset >= start && !accept(&message, (inlet.peek)(&message, cap)) {
            return Ok(offset);
        }
    }
    Ok(mark.end_offset())
}
