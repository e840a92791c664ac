//! Whether slices are worth a turn at once.
//!
//! A turn finds little of its task in the processor's caches, so it costs as much as dozens of events.
//! Records that nobody waits for therefore stay in their feed until an urgent one comes behind them, or for
//! a short while. Nothing overtakes them, so this changes only when things happen.
//!
//! An urgent record that gives no output may be waiting for a partner, as a click does for its impression.
//! Records of normal priority are then taken at once, until that output has come.

use std::collections::VecDeque;
use std::time::Duration;

use tagline_log::{Slice, Tag};
use tagline_metadata::Priority;

use super::Task;
use crate::graph::InputGroup;

/// The longest that a slice waits.
const MAX_WAIT: Duration = Duration::from_millis(50);
/// Waits end on multiples of this, so that a thread wakes once for many tasks.
const WAIT_GRID_MS: u64 = 10;
/// This much is a turn's worth, which an urgent record should not find in front of it.
const TURN_RECORDS: u64 = 256;
const TURN_BYTES: usize = 64 << 10;
const TURN_SLICES: usize = 32;
/// For how long after an urgent record its output is still expected.
const EXPECTATION: Duration = Duration::from_millis(40);

/// Judges one task's slices by their streams' priorities, and by the output that earlier ones gave.
pub struct Urgency {
    /// The space of each stream that the job reads.
    streams: Vec<(u32, Priority)>,
    forwarded: Tag,
    /// Whether the partial aggregates of windows wait too. They do if their senders are many.
    lets_panes_wait: bool,
    /// The urgent records that were taken since the last turn.
    taken: u64,
    /// [`Task::outputs`] after that turn.
    outputs: u64,
    /// Urgent records that have given no output: until when it is expected, and how many. Oldest first.
    unanswered: VecDeque<(Duration, u64)>,
    /// Until then, records of normal priority are taken to give output by themselves.
    productive_until: Duration,
}

impl Urgency {
    fn new(streams: Vec<(u32, Priority)>, forwarded: Tag, outputs: u64) -> Self {
        let (taken, unanswered, productive_until) = Default::default();
        Self {
            streams,
            forwarded,
            lets_panes_wait: false,
            taken,
            outputs,
            unanswered,
            productive_until,
        }
    }

    /// When slices that begin to wait now must be taken.
    pub fn deadline(now: Duration) -> Duration {
        Duration::from_millis((now + MAX_WAIT).as_millis() as u64 / WAIT_GRID_MS * WAIT_GRID_MS)
    }

    /// Whether a feed that has just these slices may keep them for now. It may not if there are none.
    pub fn may_wait<'a>(
        &self,
        now: Duration,
        feed: InputGroup,
        slices: impl Iterator<Item = &'a Slice>,
    ) -> bool {
        let is_expectant =
            now < self.productive_until || self.unanswered.back().is_some_and(|it| now < it.0);
        let least = if is_expectant { Priority::Bulk } else { Priority::Normal };
        let are_panes = feed == InputGroup::Bulk && self.lets_panes_wait;
        let (mut count, mut records, mut bytes) = (0, 0, 0);
        for slice in slices {
            count += 1;
            records += u64::from(slice.mark.count);
            bytes += slice.data.len();
            if count >= TURN_SLICES || !are_panes && self.priority(slice.tag) < Some(least) {
                return false;
            }
        }
        count > 0 && records < TURN_RECORDS && bytes < TURN_BYTES
    }

    /// Notes slices that the task is about to be offered.
    pub fn note_taken(&mut self, slices: &[Slice]) {
        for Slice { tag, mark, .. } in slices {
            if *tag == self.forwarded || self.is_urgent(*tag) {
                self.taken += u64::from(mark.count);
            }
        }
    }

    /// Notes the end of a turn, with the task's [count of outputs](Task::outputs).
    pub fn note_turn(&mut self, now: Duration, outputs: u64) {
        let given = outputs - std::mem::replace(&mut self.outputs, outputs);
        let taken = std::mem::take(&mut self.taken);
        while self.unanswered.pop_front_if(|it| it.0 <= now).is_some() {}
        if taken > given {
            self.unanswered.push_back((now + EXPECTATION, taken - given));
        }
        // The newest are answered first, so that one which never will be does not linger.
        let mut surplus = given.saturating_sub(taken);
        while surplus > 0 {
            let Some((until, count)) = self.unanswered.pop_back() else {
                self.productive_until = now + EXPECTATION;
                return;
            };
            self.unanswered.extend((count > surplus).then(|| (until, count - surplus)));
            surplus = surplus.saturating_sub(count);
        }
    }

    /// Whether a tag is a partition of an urgent stream.
    pub fn is_urgent(&self, tag: Tag) -> bool {
        self.priority(tag) == Some(Priority::Urgent)
    }

    fn priority(&self, tag: Tag) -> Option<Priority> {
        self.streams.iter().find(|it| it.0 == tag.space()).map(|it| it.1)
    }
}

impl Task {
    /// A judge of the task's slices.
    pub fn urgency(&self) -> Urgency {
        let (job, sources) = (&self.planned.job, &self.lanes[0].graph.inlets);
        // If no stream is urgent, the job's output waits for the normal ones.
        let has_urgent = sources.iter().any(|it| it.priority() == Priority::Urgent);
        let streams = sources
            .iter()
            .filter(|it| has_urgent || it.priority() == Priority::Bulk)
            .filter_map(|it| Some((job.tag(&it.stream, 0)?.space(), it.priority())));
        let (_, number) = self.planned.place();
        let lets_panes_wait = (self.planned.id.index - number) as usize > TURN_SLICES;
        Urgency {
            lets_panes_wait,
            ..Urgency::new(streams.collect(), job.forwarded(number), self.outputs())
        }
    }

    /// How many records and events this instance has written or sent while it was taking input.
    pub fn outputs(&self) -> u64 {
        self.outputs
    }
}

#[cfg(test)]
mod tests {
    use tagline_log::{ShardId, SliceMeta};

    use super::*;

    const CLICKS: u32 = 1;
    const IMPRESSIONS: u32 = 2;
    const BIDS: u32 = 3;
    const SHARD: ShardId = ShardId(1);

    fn urgency() -> Urgency {
        let priorities = [Priority::Urgent, Priority::Normal, Priority::Bulk];
        Urgency::new((CLICKS..).zip(priorities).collect(), Tag::shared(SHARD, 9, 0), 0)
    }

    fn slice(space: u32, count: u32) -> Slice {
        let mark = SliceMeta { count, ..SliceMeta::default() };
        Slice { tag: Tag::local(SHARD, space, 0), shard: SHARD, mark, data: "".into() }
    }

    fn waits(urgency: &Urgency, now_ms: u64, slices: &[Slice]) -> bool {
        urgency.may_wait(Duration::from_millis(now_ms), InputGroup::Ordered, slices.iter())
    }

    #[test]
    fn slices_wait_until_an_urgent_one_or_a_turns_worth_has_come() {
        let (bids, impressions) = (slice(BIDS, 200), slice(IMPRESSIONS, 5));
        assert!(waits(&urgency(), 0, &[bids.clone(), impressions]));
        assert!(!waits(&urgency(), 0, &[bids.clone(), slice(CLICKS, 1)]));
        assert!(!waits(&urgency(), 0, &[bids.clone(), slice(9, 1)]));
        assert!(!waits(&urgency(), 0, &[bids.clone(), bids]));
        assert!(!waits(&urgency(), 0, &[]));
    }

    #[test]
    fn the_panes_of_many_senders_wait_but_not_their_other_events() {
        let (many, shuffled) = (Urgency { lets_panes_wait: true, ..urgency() }, [slice(9, 1)]);
        let waits = |it: &Urgency, feed| it.may_wait(Duration::ZERO, feed, shuffled.iter());
        assert!(waits(&many, InputGroup::Bulk));
        assert!(!waits(&many, InputGroup::Ahead) && !waits(&urgency(), InputGroup::Bulk));
    }

    #[test]
    fn impressions_are_taken_at_once_while_a_recent_click_has_given_no_output() {
        let (mut urgency, impression) = (urgency(), [slice(IMPRESSIONS, 1)]);
        for now_ms in [0, 30] {
            urgency.note_taken(&[slice(CLICKS, 1)]);
            urgency.note_turn(Duration::from_millis(now_ms), 0);
        }
        assert!(!waits(&urgency, 50, &impression) && waits(&urgency, 50, &[slice(BIDS, 1)]));
        urgency.note_turn(Duration::from_millis(35), 1);
        assert!(!waits(&urgency, 39, &impression) && waits(&urgency, 50, &impression));
    }

    #[test]
    fn records_of_normal_priority_that_give_output_by_themselves_do_not_wait() {
        let mut urgency = urgency();
        urgency.note_turn(Duration::ZERO, 3);
        assert!(!waits(&urgency, 30, &[slice(IMPRESSIONS, 1)]));
    }
}
