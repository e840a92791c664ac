//! What a task makes of the announcements for its inputs.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tagline_batch::{Batch, Unpacker, batches};
use tagline_log::{ShardId, Slice, Stamp, Tag, format};
use tagline_state::encoding::DecodeError;
use tagline_state::{SharedStore, Table, Time};

use super::relay::AgeHolds;
use super::{Announcement, tag_of};
use crate::graph::InputGroup;
use crate::message::{Message, WatermarkCap};
use crate::plan::PlannedJob;
use crate::task::handover::{Inheritance, raise_partition};
use crate::task::inputs::{Input, Inputs};
use crate::task::operator_chain::OperatorChain;
use crate::task::watermarks::ENDED;
use crate::task::{Task, TaskError};

/// When more witnesses wait than this, those that are closest to others are dropped. The watermark then moves in larger steps.
const MAX_WAITING_WITNESSES: usize = 64;
/// The tasks of so many generations can write at once.
const GENERATIONS: usize = 2;

/// A row that was announced, as this job sees it.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Witness {
    /// Its event time or its age, in the job that wrote it.
    timestamp: Time,
    /// The watermark that it gives this job.
    watermark: Time,
}

/// All that has been heard of the job that writes a stream.
#[derive(Clone, Serialize, Deserialize)]
struct WriterProgress {
    /// Its lineage, and whether it goes by age. An upgrade can change that.
    writer: (u32, bool),
    /// The watermark of each task, in the generations that were heard last. The most recent comes last.
    generations: Vec<(u32, Vec<Time>)>,
    /// The highest watermark that all tasks of one generation have reached.
    watermark: Time,
    /// The witnesses that it has not passed, in order of their timestamps.
    waiting: Vec<Witness>,
    /// The last that it has passed.
    passed: Option<Witness>,
    /// The stamp of the last announcement from each shard.
    read_to: BTreeMap<ShardId, Stamp>,
    /// Only a job that announces its own age has any.
    holds: AgeHolds,
    /// For a writer that goes by age, the log's time at its watermark.
    settled_ms: Option<Time>,
}

impl Announcement {
    fn writer(&self) -> (u32, bool) {
        (self.lineage, self.witness_age.is_some())
    }
}

impl WriterProgress {
    fn new(writer: (u32, bool)) -> Self {
        let (generations, waiting, passed, read_to, holds, settled_ms) = Default::default();
        let watermark = Time::MIN;
        Self { writer, generations, watermark, waiting, passed, read_to, holds, settled_ms }
    }

    /// Takes an announcement and its witnesses, and gives the reader's watermark that follows from them.
    fn hear(&mut self, said: &Announcement, witnesses: Vec<Witness>) -> Result<Time, DecodeError> {
        // An old task's last announcement may come from another shard than its successor's first.
        if said.lineage == self.writer.0 && self.ended_by().is_some_and(|it| it > said.generation) {
            return Ok(Time::MIN);
        } else if said.writer() != self.writer || said.senders == 0 || self.ended_by().is_some() {
            *self = Self { read_to: std::mem::take(&mut self.read_to), ..Self::new(said.writer()) };
        }
        if said.senders == 0 {
            self.generations.push((said.generation, Vec::new()));
            return Ok(Time::MIN);
        }
        // A restore gives the id of a generation out again, perhaps for another number of tasks.
        let is_same =
            |it: &(u32, Vec<Time>)| (it.0, it.1.len() as u32) == (said.generation, said.senders);
        let mut tasks = match self.generations.iter().position(is_same) {
            Some(at) => self.generations.remove(at).1,
            None => vec![Time::MIN; said.senders as usize],
        };
        let own = tasks.get_mut(said.sender as usize).ok_or(DecodeError)?;
        *own = said.watermark.max(*own);
        let least = tasks.iter().copied().fold(Time::MAX, Time::min);
        if least > self.watermark {
            let lead = said.watermark.saturating_sub(least);
            self.settled_ms = said.settled_ms.map(|it| it.saturating_sub(lead));
            self.watermark = least;
        }
        self.generations.push((said.generation, tasks));
        self.generations.drain(..self.generations.len().saturating_sub(GENERATIONS));

        let (passed, early): (Vec<_>, _) =
            witnesses.into_iter().partition(|it| it.timestamp < self.watermark);
        let count = self.waiting.partition_point(|it| it.timestamp < self.watermark);
        let passed = self.waiting.drain(..count).chain(passed).max_by_key(|it| it.watermark);
        early.into_iter().for_each(|it| self.add(it));
        self.passed = passed.or(self.passed);
        Ok(passed.map_or(Time::MIN, |it| it.watermark))
    }

    /// The generation that has said that it announces nothing, if the latest has.
    fn ended_by(&self) -> Option<u32> {
        self.generations.last().filter(|it| it.1.is_empty()).map(|it| it.0)
    }

    fn add(&mut self, witness: Witness) {
        match self.waiting.binary_search_by_key(&witness.timestamp, |it| it.timestamp) {
            Ok(at) => {
                self.waiting[at].watermark = witness.watermark.max(self.waiting[at].watermark)
            }
            Err(at) => self.waiting.insert(at, witness),
        }
        if self.waiting.len() > MAX_WAITING_WITNESSES {
            let gaps = self
                .waiting
                .array_windows()
                .map(|[before, _, after]| after.timestamp - before.timestamp);
            let (_, before) = gaps.zip(0..).min().expect("there are many");
            self.waiting.remove(before + 1);
        }
    }

    /// The writer's watermark, in the reader's time. Only a row can show how far apart the two are.
    fn idle_limit(&self) -> Time {
        if self.ended_by().is_some() || self.generations.is_empty() {
            return Time::MAX;
        }
        self.passed.or(self.waiting.first().copied()).map_or(Time::MIN, |it| {
            self.watermark.saturating_sub(it.timestamp.saturating_sub(it.watermark))
        })
    }

    /// The stamp up to which the announcements of all shards have been taken, in a feed of this kind.
    fn read_through(&self, feed: InputGroup) -> Stamp {
        let stamps = self.read_to.values().copied();
        let last = if feed.is_ordered() { stamps.max() } else { stamps.min() };
        last.map_or(Stamp::ZERO, Stamp::previous)
    }
}

/// An input whose watermark or age may come from the job that writes it.
struct Followed {
    tag: Tag,
    feed: InputGroup,
    inlet: usize,
    /// Whether the task's watermark for it goes by the writer's. If not, only its age does.
    moves_watermark: bool,
    /// Whether a job writes it now, or only did once. None if neither is known, and its tag is not read.
    has_writer: Option<bool>,
}

pub(in crate::task) struct AnnouncementReceiver {
    inputs: Vec<Followed>,
    /// By the stream's space.
    writers: Table<u32, WriterProgress>,
    /// Whether the job announces its age, and so must [relay](super::relay) its inputs' announcements.
    relays: bool,
}

impl AnnouncementReceiver {
    pub fn new(planned: &PlannedJob, lanes: &[OperatorChain], inputs: &Inputs) -> Self {
        let graph = &lanes[0].graph;
        let relays = graph.last_announcing_stage > 0 || graph.only_relays();
        // A job with event time waits only for the writers of the inputs that have it. Billing must not for its budgets'.
        let has_event_time = graph.inlets.iter().any(|it| it.follows_writer());
        let followed = graph.inlets.iter().enumerate().filter(|it| it.1.frontier.is_none());
        let followed = followed.filter_map(|(inlet, it)| {
            let tag = tag_of(&planned.job, &it.stream);
            let own = inputs.partitions().find(|it| it.0.space() == tag.space());
            // If one task of a job that only relays announces, all must.
            let (_, feed) = own.or(inputs.partitions().find(|_| graph.only_relays()))?;
            let moves_watermark = it.follows_writer();
            (moves_watermark || relays && !has_event_time).then_some(Followed {
                tag,
                feed,
                inlet,
                moves_watermark,
                has_writer: None,
            })
        });
        Self { inputs: followed.collect(), writers: Table::of_own_types(), relays }
    }

    pub fn store(&self) -> SharedStore {
        self.writers.store()
    }

    fn progress<T>(&self, space: u32, look: impl Fn(&WriterProgress) -> T) -> Option<T> {
        let mut found = None;
        self.writers
            .for_each(|it, progress| _ = (it == space).then(|| found.insert(look(progress))));
        found
    }

    /// The tags of announcements that a feed reads, each with the stamp after which it goes on.
    pub fn starts(&self, feed: InputGroup) -> impl Iterator<Item = (Tag, Stamp)> {
        let read = self.inputs.iter().filter(move |it| it.feed == feed && it.has_writer.is_some());
        read.map(move |it| {
            (it.tag, self.progress(it.tag.space(), |it| it.read_through(feed)).unwrap_or_default())
        })
    }

    /// Lowers a settled age, and the log's time at that age, as far as the writers of the task's inputs are behind.
    pub fn hold_back(&self, age: &mut Time, settled_ms: &mut Option<Time>) {
        for input in self.inputs.iter().filter(|it| self.relays && it.has_writer != Some(false)) {
            let heard = self.progress(input.tag.space(), |it| (it.holds.limit(), it.settled_ms));
            let (limit, writers_ms) = heard.unwrap_or_default();
            let held = limit.map_or(*age, |it| it.min(*age));
            *settled_ms = settled_ms.map(|it| {
                it.saturating_sub(age.saturating_sub(held)).min(writers_ms.unwrap_or(Time::MAX))
            });
            *age = held;
        }
    }

    /// Whether any input has had an announcement, other than for partitions that are never written.
    pub fn has_heard(&self) -> bool {
        self.inputs
            .iter()
            .any(|it| self.progress(it.tag.space(), |it| !it.generations.is_empty()) == Some(true))
    }

    /// How far an idle timeout may take a partition's watermark. Its quiet may be an outage of the job that writes it.
    pub fn idle_limit(&self, partition: Tag) -> Time {
        let space = partition.space();
        let input = self.inputs.iter().find(|it| it.tag.space() == space && it.moves_watermark);
        let written = input.filter(|it| it.has_writer != Some(false));
        written.and_then(|_| self.progress(space, WriterProgress::idle_limit)).unwrap_or(Time::MAX)
    }

    /// Goes on from the parent that had read the least. Its announcements cover no row that another had yet to read.
    /// Without an order between shards there may be no such parent, and the task reads them all again.
    pub fn inherit<'a>(
        &mut self,
        parents: impl Iterator<Item = &'a Self> + Clone,
        inheritance: impl Fn(usize) -> Inheritance,
    ) {
        let is_kept = |it: &&Followed| match inheritance(it.inlet) {
            Inheritance::Nothing => false,
            // The witnesses are in the old job's time.
            Inheritance::Position => !it.moves_watermark,
            Inheritance::All => true,
        };
        let inputs = self.inputs.iter().filter(|it| it.feed.is_ordered()).filter(is_kept);
        for &Followed { tag, feed, .. } in inputs {
            let readers = parents.clone().filter(|it| it.inputs.iter().any(|it| it.tag == tag));
            let heard = readers.map(|it| it.progress(tag.space(), WriterProgress::clone));
            let least = heard.min_by_key(|it| it.as_ref().map(|it| it.read_through(feed)));
            least.flatten().into_iter().for_each(|it| self.writers.insert(&tag.space(), it));
        }
    }

    /// Takes note of [`AssignedTasks::job_outputs`](tagline_metadata::AssignedTasks::job_outputs). Says whether
    /// a feed has gained a tag.
    pub fn note_job_outputs(&mut self, outputs: &BTreeMap<u32, bool>) -> bool {
        let mut has_gained = false;
        for input in &mut self.inputs {
            let has_writer = outputs.get(&input.tag.space()).copied();
            has_gained |= input.has_writer.is_none() && has_writer.is_some();
            input.has_writer = has_writer.or(input.has_writer);
        }
        has_gained
    }
}

impl Task {
    /// Notes whether a slice of an input is announced, before its records are taken.
    #[inline]
    pub(in crate::task) fn note_input_batch(&mut self, slice: &Slice) {
        let (receiver, space) = (&mut self.announcement_receiver, slice.tag.space());
        let is_written = |it: &Followed| it.has_writer.is_some() && it.tag.space() == space;
        if !receiver.relays || !receiver.inputs.iter().any(is_written) {
            return;
        }
        if Batch::parse(&slice.data).is_ok_and(|it| it.is_announced()) {
            self.announcement_senders.iter_mut().for_each(|it| it.start_relaying());
        } else if receiver.progress(space, |it| it.holds.limit()).flatten().is_some() {
            // Whoever writes the stream now announces nothing, and so would never release them.
            let mut progress = receiver.progress(space, WriterProgress::clone).expect("it holds");
            (progress.holds, progress.settled_ms) = Default::default();
            receiver.writers.insert(&space, progress);
        }
    }

    /// Takes the announcement at the front of a feed, once all that was due before it is done. Says no if the turn
    /// was over first.
    pub(in crate::task) fn take_announcement(
        &mut self,
        slice: &Slice,
        unpacker: &mut Unpacker,
    ) -> Result<bool, TaskError> {
        let (space, Slice { shard, mark, .. }) = (slice.tag.space(), slice);
        let is_old = |it: &WriterProgress| it.read_to.get(shard) >= Some(&mark.stamp);
        if self.announcement_receiver.progress(space, is_old) == Some(true) {
            return Ok(true);
        } else if !self.lanes.settle_first_stage(&mut self.step) {
            return Ok(false);
        }
        let age = self.aging.settled_by_ticks(&self.inputs);
        let Self {
            announcement_receiver: receiver,
            lanes,
            inputs,
            received,
            clock_jump_check,
            step,
            ..
        } = self;
        let &Followed { inlet, moves_watermark, .. } =
            receiver.inputs.iter().find(|it| it.tag == slice.tag).ok_or(DecodeError)?;
        let said: Announcement = format::decode(&slice.data).map_err(|_| DecodeError)?;
        let (graph, mut witnesses) = (&mut lanes[0].graph, Vec::new());
        let batch = batches(&said.witnesses).next();
        let batch = batch.filter(|_| moves_watermark && graph.span.contains(mark.logged_ms));
        for record in batch.map(|it| unpacker.records(it)).transpose()?.into_iter().flatten() {
            let record = record?;
            let (key, value, headers) = (record.key, record.value, record.headers());
            let (timestamp, logged) = (record.timestamp_ms, mark.logged_ms as Time);
            let message = Message { key, value, headers, partition: 0, offset: 0, logged };
            let cap = WatermarkCap::new(mark, timestamp)
                .disproved(clock_jump_check.is_disproved(slice))
                .believed(clock_jump_check.is_believed(slice));
            // A heartbeat can end only its own partition.
            let watermark =
                graph.inlets[inlet].intake.peek(step, &message, cap).filter(|&it| it < ENDED);
            if step.awaits_schema() {
                return Ok(false);
            }
            let timestamp = said.witness_age.unwrap_or(timestamp);
            witnesses.extend(watermark.map(|watermark| Witness { timestamp, watermark }));
        }
        let known = receiver.writers.get(&space).map(|it| it.clone());
        let mut progress = known.unwrap_or_else(|| WriterProgress::new(said.writer()));
        let mut watermark = match said.unwritten_from {
            Some(_) => witnesses.iter().map(|it| it.watermark).fold(Time::MIN, Time::max),
            None => progress.hear(&said, witnesses)?,
        };
        // A row that is dated in the future counts as of when its writer's input was logged.
        if let Some(settled_ms) = progress.settled_ms.filter(|_| said.unwritten_from.is_none()) {
            watermark = watermark.min(settled_ms.saturating_sub(graph.inlets[inlet].lateness));
        }
        if receiver.relays {
            // No watermark would pass such a row before its time has come.
            let latest =
                if said.witness_age.is_some() { Time::MAX } else { mark.logged_ms as Time };
            progress.holds.add(age, said.bound.min(latest));
            progress.holds.release_below(progress.watermark);
        }
        progress.read_to.insert(*shard, mark.stamp);
        receiver.writers.insert(&space, progress);
        for (&tag, &(_, input)) in inputs.roles.iter().filter(|it| it.0.space() == space) {
            if let Input::Source { lane, inlet } = input
                && Some(tag.index()) >= said.unwritten_from
            {
                raise_partition(received, tag, &lanes[lane].graph.inlets[inlet].clock, watermark);
                lanes[lane].wake = Some(Duration::ZERO);
            }
        }
        self.lanes.reading = None;
        for sender in &mut self.announcement_senders {
            match said.unwritten_from {
                Some(first) => sender.hear_of_unwritten(first),
                None => sender.start_relaying(),
            }
        }
        if self.announcement_receiver.relays {
            self.show_ticks();
        }
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Has one of two tasks say its watermark. A witness gives the reader a watermark of ten times its timestamp.
    fn say(
        progress: &mut WriterProgress,
        (lineage, generation, sender): (u32, u32, u32),
        watermark: Time,
        witness: Option<Time>,
    ) -> Time {
        let said = Announcement {
            lineage,
            generation,
            sender,
            senders: 2,
            watermark,
            witnesses: Vec::new(),
            witness_age: None,
            bound: Time::MIN,
            settled_ms: None,
            unwritten_from: None,
        };
        let witness = witness.map(|timestamp| Witness { timestamp, watermark: 10 * timestamp });
        progress.hear(&said, Vec::from_iter(witness)).unwrap()
    }

    #[test]
    fn a_witness_counts_once_all_tasks_of_some_generation_have_passed_it() {
        let progress = &mut WriterProgress::new((1, false));
        assert_eq!(say(progress, (1, 1, 0), 9, Some(4)), Time::MIN);
        assert_eq!(say(progress, (1, 1, 0), 9, Some(8)), Time::MIN);
        assert_eq!(say(progress, (1, 2, 1), 9, None), Time::MIN);
        assert_eq!(say(progress, (1, 1, 1), 8, None), 40);
        assert_eq!(say(progress, (1, 2, 0), 9, None), 80);
    }

    #[test]
    fn an_idle_timeout_moves_no_watermark_until_the_writer_has_shown_a_row() {
        let progress = &mut WriterProgress::new((1, false));
        (0..2).for_each(|sender| _ = say(progress, (1, 1, sender), 5, None));
        assert_eq!(progress.idle_limit(), Time::MIN);
        say(progress, (1, 1, 0), 9, Some(8));
        assert_eq!(progress.idle_limit(), 5 + (80 - 8));
    }

    #[test]
    fn a_removed_jobs_watermark_does_not_vouch_for_its_successor() {
        let progress = &mut WriterProgress::new((1, false));
        (0..2).for_each(|sender| _ = say(progress, (1, 1, sender), Time::MAX, None));
        assert_eq!(say(progress, (7, 2, 0), 9, Some(8)), Time::MIN);
        assert_eq!(say(progress, (7, 2, 1), 9, None), 80);
    }

    #[test]
    fn few_witnesses_wait_for_a_task_that_is_behind_and_they_are_spread_evenly() {
        let progress = &mut WriterProgress::new((1, false));
        (0..1_000).for_each(|time| _ = say(progress, (1, 1, 0), time + 1, Some(time)));
        assert!(progress.waiting.len() <= MAX_WAITING_WITNESSES);
        assert!((4_500..5_000).contains(&say(progress, (1, 1, 1), 500, None)));
        assert_eq!(say(progress, (1, 1, 1), 1_000, None), 9_990);
    }
}
