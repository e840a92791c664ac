//! Asking for the state that queued input will need, long before its turn.
//!
//! A task that has lately had to fetch state *scouts* its queues. It decodes each slice an extra time, lets the events
//! [run ahead](crate::graph::batch) to the processes that announce their keys, and drops them. A slice for which something
//! was missing is not taken until that has come. So fetches overlap with the work on earlier slices, commits go on
//! meanwhile, and events seldom have to be [deferred](crate::graph::blocked_events), which costs several times as much.
//!
//! Scouting only guesses. Each event announces its keys again in its turn, so no result depends on it.

use std::collections::{BTreeMap, VecDeque};

use tagline_batch::Unpacker;
use tagline_log::{Position, Slice, Tag};
use tagline_state::encoding::DecodeError;
use tagline_state::{Announcing, FetchCounts, ProgressCounter, Time};

use super::inputs::Input;
use super::operator_chain::OperatorChain;
use super::sources::SourceSlice;
use super::{Origin, Task, TaskError};
use crate::graph::batch::{RunAhead, Scouting};
use crate::graph::{InputGroup, OperatorContext};

/// How many records one turn scouts in each feed. That is several times what it takes, so that the scout gets ahead.
const TURN_RECORDS: u64 = 2048;
/// How far it gets ahead: over 20 ms of work,
const MAX_RECORDS_AHEAD: u64 = 32 << 10;
/// or so many events that lacked something. An archive keeps only some thousand pages that are not in use.
pub(super) const MAX_MISSES_AHEAD: u64 = 1024;
/// Each fetch is worth scouting so many records, which takes about as long as a short round trip.
const RECORDS_PER_FETCH: u64 = 2048;

/// A slice that has been scouted.
struct Scouted {
    name: (Tag, Position),
    records: u64,
    misses: u64,
    /// It is taken once the task has had so many answers.
    answers: u64,
}

/// The first slices of a feed's queue.
#[derive(Default)]
struct ScoutedQueue {
    slices: VecDeque<Scouted>,
    records: u64,
    misses: u64,
    /// So many of them will not be scouted again.
    done: usize,
}

impl ScoutedQueue {
    fn push(&mut self, slice: Scouted) {
        (self.records, self.misses) = (self.records + slice.records, self.misses + slice.misses);
        self.slices.push_back(slice);
    }

    /// Forgets those that have left the queue.
    fn follow(&mut self, queue: &VecDeque<Slice>) {
        let first = queue.front().map(name_of);
        while let Some(gone) = self.slices.pop_front_if(|it| Some(it.name) != first) {
            (self.records, self.misses) = (self.records - gone.records, self.misses - gone.misses);
            self.done = self.done.saturating_sub(1);
        }
    }

    fn has_room(&self) -> bool {
        self.records < MAX_RECORDS_AHEAD && self.misses < MAX_MISSES_AHEAD
    }
}

fn name_of(slice: &Slice) -> (Tag, Position) {
    (slice.tag, slice.position())
}

fn earn(credit: &mut u64, fetches: u64) {
    *credit = (*credit + fetches * RECORDS_PER_FETCH).min(2 * MAX_RECORDS_AHEAD);
}

#[derive(Default)]
pub(super) struct Scout {
    /// Empty while it is idle.
    queues: BTreeMap<InputGroup, ScoutedQueue>,
    /// How many more records it scouts, unless it finds that something must be fetched.
    credit: u64,
    /// How many of those it scouts [thoroughly](Scouting::is_thorough), and again once their state has come.
    thorough_credit: u64,
    /// As of the task's last turn or answer.
    fetches: FetchCounts,
}

impl Scout {
    /// Notes that so many fetches were not foreseen when their slices were first scouted, if those were.
    pub fn note_unforeseen(&mut self, fetches: u64) {
        earn(&mut self.credit, fetches);
        earn(&mut self.thorough_credit, fetches);
    }

    pub fn note_answer(&mut self, fetches: FetchCounts) {
        self.fetches = fetches;
    }

    fn has_answers(&self, answers: u64) -> bool {
        self.fetches.awaited == 0 || self.fetches.asked - self.fetches.awaited >= answers
    }

    /// Whether the first slice of a feed's queue should wait for its state.
    #[inline]
    pub fn holds_back(&mut self, feed: InputGroup, queue: &VecDeque<Slice>) -> bool {
        self.queues.get_mut(&feed).into_iter().for_each(|it| it.follow(queue));
        self.is_holding_back(feed, queue)
    }

    /// The same, as of the last call of that.
    pub fn is_holding_back(&self, feed: InputGroup, queue: &VecDeque<Slice>) -> bool {
        let first = self.queues.get(&feed).and_then(|it| it.slices.front());
        first.is_some_and(|it| {
            Some(it.name) == queue.front().map(name_of) && !self.has_answers(it.answers)
        })
    }

    /// Whether a turn would scout more of this queue.
    pub fn has_work(&self, feed: InputGroup, queue: &VecDeque<Slice>) -> bool {
        let has_work = |it: &ScoutedQueue| it.slices.len() < queue.len() && it.has_room();
        self.credit > 0 && self.queues.get(&feed).is_some_and(has_work)
    }
}

impl Task {
    /// Scouts a turn's worth of each queue, if that has lately been of use.
    pub(super) fn scout(&mut self, unpacker: &mut Unpacker) {
        if self.scout.credit == 0 && self.scout.queues.is_empty() {
            return;
        }
        // All that comes before a suspect record must be committed before that is touched.
        if self.suspect.is_some() || self.step.awaits_schema() || self.reads_only_tables() {
            return self.scout = Scout::default();
        }
        self.scout.fetches = self.changelog.fetch_counts();
        let mut served = None;
        while let Some(feed) = self.inputs.feed_after(served) {
            served = Some(feed);
            let mut scouted = self.scout.queues.remove(&feed).unwrap_or_default();
            scouted.follow(&self.inputs.queues[&feed]);
            self.step.schemas.enter(feed);
            self.scout_again(feed, &mut scouted, unpacker);
            let mut records = 0;
            while records < TURN_RECORDS && self.scout.credit > 0 && scouted.has_room() {
                let Some(slice) = self.scout_slice(feed, scouted.slices.len(), unpacker) else {
                    break;
                };
                records += slice.records;
                scouted.push(slice);
            }
            self.scout.queues.insert(feed, scouted);
        }
        self.step.origin = None;
        if self.scout.credit == 0 && self.scout.fetches.awaited == 0 {
            self.scout = Scout::default();
        }
    }

    /// Scouts slices for the second time, as far as what they lacked has come.
    fn scout_again(&mut self, feed: InputGroup, queue: &mut ScoutedQueue, unpacker: &mut Unpacker) {
        let mut records = 0;
        while let Some(slice) = queue.slices.get_mut(queue.done)
            && records < TURN_RECORDS
            && self.scout.has_answers(slice.answers)
        {
            let asked = self.scout.fetches.asked;
            if slice.misses > 0
                && self.scout.thorough_credit > 0
                && let Some(again) = self.scout_slice(feed, queue.done, unpacker)
            {
                self.scout.note_unforeseen(self.scout.fetches.asked - asked);
                (records, slice.answers) = (records + again.records, again.answers);
            }
            queue.done += 1;
        }
    }

    /// Scouts the slice at this place in a feed's queue, if there is one.
    fn scout_slice(
        &mut self,
        feed: InputGroup,
        place: usize,
        unpacker: &mut Unpacker,
    ) -> Option<Scouted> {
        let slice = self.inputs.queues[&feed].get(place)?.clone();
        let (records, Scout { credit, thorough_credit, .. }) =
            (slice.mark.count.into(), &mut self.scout);
        let mut scouting = Scouting { is_thorough: *thorough_credit > 0, misses: 0 };
        (*credit, *thorough_credit) =
            (credit.saturating_sub(records), thorough_credit.saturating_sub(records));
        if let Some((input, start)) = self.first_to_scout(&slice) {
            self.set_announcing(if scouting.is_thorough {
                Announcing::Exact
            } else {
                Announcing::Batched
            });
            // Whatever cannot be read is reported when its own turn comes.
            _ = self.announce_keys((input, &slice), start, &mut scouting, unpacker);
            scouting.misses += self.set_announcing(Announcing::Exact);
        }
        let mut answers = 0;
        if scouting.misses > 0 {
            let before = std::mem::replace(&mut self.scout.fetches, self.changelog.fetch_counts());
            answers = self.scout.fetches.asked;
            earn(&mut self.scout.credit, answers - before.asked);
        }
        Some(Scouted { name: name_of(&slice), records, misses: scouting.misses, answers })
    }

    fn set_announcing(&self, announcing: Announcing) -> u64 {
        self.changelog.arenas().map(|mut arena| arena.set_announcing(announcing)).sum()
    }

    /// The first offset of a slice that the task will take, if its events lead to a process that announces keys. The
    /// job's code must not meet a record that it is to pass over.
    fn first_to_scout(&mut self, slice: &Slice) -> Option<(Input, u64)> {
        let &(_, input) = self.inputs.roles.get(&slice.tag)?;
        let OperatorChain { graph, stage, .. } = &self.lanes[input.lane()];
        let mut announcing = graph.announcing_inputs.iter().filter(|it| it.0 == *stage);
        let reached = self.inputs.position(slice.tag, slice.shard).map(|it| it.offset);
        let start = match input {
            _ if self.handover.is_for_handover(input, slice, &self.planned) => None,
            Input::Source { inlet, .. } => {
                announcing.find(|it| it.1.follows(&graph.inlets[inlet].clock))?;
                let first_kept = self.accepted_losses_end(slice.tag).unwrap_or(0);
                Some(reached?.max(self.lanes.start_in(slice.tag, input).offset).max(first_kept))
            }
            Input::Events { .. } => announcing.next().map(|_| reached.unwrap_or(0)),
            Input::Watermarks { .. } | Input::Forwarded(_) | Input::ReturnedRejects => None,
        };
        Some((input, start?.max(slice.mark.offset))).filter(|it| it.1 < slice.mark.end_offset())
    }

    fn announce_keys(
        &mut self,
        (input, slice): (Input, &Slice),
        start: u64,
        scouting: &mut Scouting,
        unpacker: &mut Unpacker,
    ) -> Result<(), TaskError> {
        let (lane, step) = (&mut self.lanes[input.lane()], &mut self.step);
        match input {
            Input::Source { inlet, .. } => {
                let (birth, is_disproved, is_believed) = (self.aging.birth(), false, false);
                let source =
                    SourceSlice { inlet, slice, upcoming: None, birth, is_disproved, is_believed };
                lane.scout(step, source, start, unpacker, scouting)
            }
            Input::Events { shuffle, .. } => {
                Ok(lane.scout_shuffled(step, (shuffle, slice), start, scouting)?)
            }
            Input::Watermarks { .. } | Input::Forwarded(_) | Input::ReturnedRejects => Ok(()),
        }
    }
}

impl OperatorChain {
    /// Scouts a shuffled slice from offset `start` on.
    fn scout_shuffled(
        &self,
        step: &mut OperatorContext,
        (carrier, slice): (usize, &Slice),
        start: u64,
        scouting: &mut Scouting,
    ) -> Result<(), DecodeError> {
        let link = self.graph.shuffles[carrier].link.get().expect("it was linked");
        let (mut rest, mut watermarks, held) = (&slice.data[..], Vec::new(), &mut Vec::new());
        for offset in slice.mark.offset..slice.mark.end_offset() {
            if scouting.misses >= MAX_MISSES_AHEAD {
                break;
            } else if !link.take_rises(&mut rest)?.is_empty() {
                continue;
            }
            let (shuffle, _) = link.take_header(&mut rest, &mut watermarks)?;
            let shuffle = self.graph.shuffles.get(shuffle).ok_or(DecodeError)?;
            ProgressCounter::beat();
            let origin = step.origin.insert(Origin::new(slice.tag, slice.shard, offset));
            let watermark = (&shuffle.received, Time::MIN);
            let mut run = RunAhead { origin, watermark, held, scouting: Some(scouting) };
            match offset < start {
                true => (shuffle.receive)(None, &mut rest)?,
                false => (shuffle.scout)(&mut run, &mut rest)?,
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};
    use std::time::Duration;

    use tagline_state::{Budget, Memory, Sizes, UnnamedFile};

    use super::*;
    use crate::api::{Definition, Job, Sink, Source};
    use crate::test_driver::Rehearsal;

    const POISON: u32 = 2_500;

    fn fussy(job: &mut Job) {
        let numbers = job.read(Source::<u32>::json("numbers")).map(|number| {
            assert_ne!(number, POISON);
            number % 1_000
        });
        let keyed = numbers.key_by(u32::clone).already_partitioned();
        let all = keyed.scan("seen", |seen: &mut String, number, out| {
            *seen = "seen ".repeat(20);
            out.emit(number);
        });
        all.write(Sink::json("all"));
    }

    /// Runs a successor until the poison stops it. Gives the culprit, and the offset that it had come to.
    fn fail(suspect: Option<Origin>) -> ((Origin, String), u64) {
        let cache = Box::new(UnnamedFile::new(std::env::temp_dir()));
        let sizes = Sizes { fingerprint_bits: 32, ..Sizes::TINY };
        let memory = Memory::new(Budget::new(usize::MAX), cache, sizes, 7);
        let mut job = Rehearsal::new(Definition::new("fussy", fussy)).with_memory(memory);
        for number in 0..1_000 {
            job.send("numbers", "", &number);
            job.run();
        }
        job.crash();
        (1_000..=POISON).for_each(|number| job.send("numbers", "", &number));
        let log = Vec::from_iter(job.stored().cloned());
        let mut task = job.into_first_task();
        task.suspect = suspect;
        let mut last = log.iter().map(Slice::position).max().unwrap();
        let mut run = || {
            for _ in 0..100 {
                task.turn(Duration::ZERO, &mut Unpacker::new()).unwrap();
                while let Some(fetch) = task.poll_fetch() {
                    let (tag, stamps) = (task.changelog(), fetch.span.from..=fetch.span.through);
                    let is_wanted = |it: &&Slice| it.tag == tag && stamps.contains(&it.mark.stamp);
                    let wanted = Vec::from_iter(log.iter().filter(is_wanted).cloned());
                    task.supply(fetch, &wanted).unwrap();
                }
                while task.poll_marker(Duration::ZERO).is_some() {
                    last.stamp = last.stamp.plus(1);
                    task.saved(last);
                }
            }
        };
        assert!(catch_unwind(AssertUnwindSafe(&mut run)).is_err());
        (task.culprit().unwrap(), task.offsets().into_values().max().unwrap())
    }

    #[test]
    fn a_panic_is_blamed_on_the_scouted_record_and_the_next_instance_takes_all_before_that() {
        let ((culprit, name), reached) = fail(None);
        assert_eq!(name, "numbers partition 0 offset 2500");
        assert!(reached < 2_000, "{reached}");
        assert_eq!(fail(Some(culprit)), ((culprit, name), POISON.into()));
    }
}
