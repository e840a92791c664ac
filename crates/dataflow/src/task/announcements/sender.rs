//! What a task tells the readers of one of its outputs.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::BytesMut;
use tagline_batch::mark_as_announced;
use tagline_log::{Tag, format};
use tagline_state::Time;

use super::relay::DelayedAge;
use super::witnesses::{Unwitnessed, parse, witnesses};
use super::{Announcement, tag_of};
use crate::graph::{Graph, Output};
use crate::plan::PlannedJob;
use crate::task::operator_chain::OperatorChain;
use crate::task::{Part, Task};
use crate::watermark::Watermark;

/// The least time between two announcements that have only a new watermark.
const PERIOD: Duration = Duration::from_millis(100);
/// The same for any two that go by age, which rises no oftener than ticks come.
const AGE_PERIOD: Duration = Duration::from_millis(500);
/// Rows that wait for no window may each have a new timestamp. They get a witness for each such step of event time.
const PROMPT_WITNESS_STEP_MS: Time = 100;
/// Readers of earlier formats know nothing of partitions that are never written.
const UNWRITTEN_FORMAT: u32 = 23;
/// Before this format, a job that reads a table announces its watermark. All of a job's tasks must use one measure.
const TABLES_KEEP_ORDER_FORMAT: u32 = 23;

impl Graph {
    /// The sinks of a stream whose readers get announcements. All its sinks must be in one stage, behind a shuffle,
    /// unless the job [only relays](Self::only_relays).
    fn announced_sinks(&self, stream: &str) -> Option<Vec<&Output>> {
        let sinks = Vec::from_iter(self.outputs.iter().filter(|it| it.stream == stream));
        let stage = sinks.first()?.stage;
        let is_shuffled = |it: &Output| self.clocks_before(it).next().is_some();
        let are_shuffled = sinks.iter().all(|it| it.stage == stage && is_shuffled(it));
        (are_shuffled || self.only_relays()).then_some(sinks)
    }

    /// Whether it has no shuffle and no event time, so that its outputs are in whatever order its inputs are.
    pub(super) fn only_relays(&self) -> bool {
        self.shuffles.is_empty() && !self.inlets.iter().any(|it| it.clock.is_awaited())
    }

    /// Whether the readers of this stream may have had announcements from it, and may get none from its successor.
    pub(crate) fn announces_more_than(&self, successor: &Self, stream: &str) -> bool {
        let [own, next] =
            [self, successor].map(|it| it.announced_sinks(stream).map(|_| !it.only_relays()));
        own > next
    }

    fn clocks_before(&self, sink: &Output) -> impl Iterator<Item = &Watermark> {
        self.shuffles.iter().map(|it| &it.received).filter(|it| sink.clock.follows(it))
    }

    /// Whether the job itself waits for the watermark of these sinks. If not, its input may well have a quiet
    /// partition, which would stop its readers' windows.
    fn are_awaited(&self, sinks: &[&Output]) -> bool {
        sinks.iter().all(|sink| {
            self.clocks_before(sink).any(Watermark::is_awaited)
                && self.clocks_before(sink).all(|it| it.grain().is_some())
                && !self.is_frontier(&sink.clock)
        })
    }

    /// Whether they announce that watermark. Rows that have only the log's times, and wait for no window, are in
    /// whatever order their input was, so they go by age.
    fn are_timed(&self, sinks: &[&Output]) -> bool {
        // A table gives no row its time.
        let keeps_order = self.inlets.iter().all(|it| it.is_timed_by_log || it.frontier.is_some())
            && sinks.iter().flat_map(|it| self.clocks_before(it)).all(Watermark::is_prompt);
        self.are_awaited(sinks) && !keeps_order
    }

    /// The last stage that announces its age to the readers of an output, or zero.
    pub(crate) fn last_stage_announcing_age(&self) -> usize {
        let streams = self.outputs.iter().filter_map(|it| self.announced_sinks(&it.stream));
        streams.filter(|it| !self.are_timed(it)).map(|it| it[0].stage).max().unwrap_or(0)
    }
}

/// What a task measures its progress in.
enum Measure {
    EventTime {
        /// The least of the watermarks of the stream's sinks.
        clock: Watermark,
        witness_step: Time,
        /// The step of event time that had the last witness.
        witnessed: Time,
    },
    Age {
        lane: usize,
        unwitnessed: Unwitnessed,
        /// Set if rows may wait for timers.
        delay: Option<DelayedAge>,
    },
}

/// It is not saved: a new instance just says its watermark again.
pub(in crate::task) struct AnnouncementSender {
    tag: Tag,
    /// The next announcement, but for its watermark and its witnesses. Its bound is the last that was announced.
    template: Announcement,
    measure: Measure,
    /// What takes the place of that once the cluster has [`TABLES_KEEP_ORDER_FORMAT`].
    next_measure: Option<Measure>,
    /// Whether it is in a job that only relays, and has not heard of an announcement for its input.
    is_silent: bool,
    /// If such a job's output is wider than its inputs, the first partition that it never writes.
    unwritten_from: Option<u32>,
    /// Whether each row stays in its partition of the job's only input, so that those which are never written there
    /// are never written here.
    keeps_partitions: bool,
    /// The first such partition, if the input's writer has named it since the last announcement.
    heard_unwritten_from: Option<u32>,
    announced: Option<Time>,
    next_at: Duration,
}

impl AnnouncementSender {
    /// Those of the task that has these lanes, and this number in its stage.
    pub fn all(planned: &PlannedJob, lanes: &[OperatorChain], number: u32) -> Vec<Self> {
        let (job, mut senders) = (&planned.job, Vec::new());
        let later = lanes
            .iter()
            .enumerate()
            .filter(|(at, it)| it.stage > 0 || *at == 0 && it.graph.only_relays());
        for (lane, OperatorChain { graph, stage, .. }) in later {
            let Some((sender, count)) = place_among_senders(planned, graph, *stage, number) else {
                continue;
            };
            let streams = job.plan.streams.iter().filter_map(|it| graph.announced_sinks(&it.name));
            for sinks in streams.filter(|sinks| sinks[0].stage == *stage) {
                let clock = Watermark::least(sinks.iter().map(|it| it.clock.clone()).collect());
                let is_timed = graph.are_timed(&sinks);
                let was_timed = is_timed || graph.are_awaited(&sinks) && graph.reads_tables();
                let by_event_time = was_timed.then(|| {
                    let mut shuffles = graph.shuffles.iter().map(|it| &it.received);
                    let is_prompt = shuffles.any(|it| it.is_prompt() && clock.follows(it));
                    let witness_step = if is_prompt { PROMPT_WITNESS_STEP_MS } else { 1 };
                    Measure::EventTime { clock: clock.clone(), witness_step, witnessed: Time::MIN }
                });
                let by_age = (!is_timed).then(|| {
                    let delay = graph.are_awaited(&sinks).then(|| DelayedAge::new(clock));
                    Measure::Age { lane, unwitnessed: Unwitnessed::default(), delay }
                });
                let mut measures = by_event_time.into_iter().chain(by_age);
                senders.push(Self {
                    tag: tag_of(job, &sinks[0].stream),
                    template: Announcement {
                        lineage: job.ticks().space(),
                        generation: job.id.0,
                        sender,
                        senders: count,
                        watermark: Time::MIN,
                        witnesses: Vec::new(),
                        witness_age: None,
                        bound: Time::MIN,
                        settled_ms: None,
                        unwritten_from: None,
                    },
                    measure: measures.next().expect("it is timed or not"),
                    next_measure: measures.next(),
                    is_silent: *stage == 0,
                    unwritten_from: first_unwritten(planned, graph, &sinks).filter(|_| *stage == 0),
                    keeps_partitions: *stage == 0
                        && graph.inlets.len() == 1
                        && graph.forwards.is_empty()
                        && !is_narrower(planned, graph, &sinks),
                    heard_unwritten_from: None,
                    announced: None,
                    next_at: Duration::ZERO,
                });
            }
        }
        senders
    }

    /// A new instance need not say its age again, since the next tick raises that.
    pub fn resume(&mut self, lanes: &[OperatorChain]) {
        if let Measure::Age { .. } = self.measure {
            self.announced = Some(self.watermark(lanes));
        }
    }

    /// Says that an input of the task is announced.
    pub fn start_relaying(&mut self) {
        // Such a row was kept only for partitions that are never written, and says nothing of the others.
        let has_stray_row = std::mem::take(&mut self.is_silent) && self.unwritten_from.is_none();
        if let Measure::Age { unwitnessed, .. } =
            self.next_measure.as_mut().unwrap_or(&mut self.measure)
        {
            if has_stray_row {
                *unwitnessed = Unwitnessed::default();
            }
            unwitnessed.is_relayed = true;
        }
    }

    /// Says that the writer of the task's input never writes the partitions from this one on.
    pub fn hear_of_unwritten(&mut self, from: u32) {
        self.heard_unwritten_from = self.keeps_partitions.then_some(from);
    }

    /// The first partition that it can speak for now, while it is silent.
    fn unwritten(&self) -> Option<u32> {
        self.heard_unwritten_from.or(self.unwritten_from)
    }

    fn watermark(&self, lanes: &[OperatorChain]) -> Time {
        match &self.measure {
            Measure::EventTime { clock, .. } => clock.get(),
            Measure::Age { delay: Some(delay), .. } => delay.get().0,
            Measure::Age { lane, .. } => lanes[*lane].age.settled,
        }
    }

    pub fn has_news(&self, lanes: &[OperatorChain]) -> bool {
        match &self.measure {
            Measure::Age { unwitnessed, .. } if !unwitnessed.is_empty() => {
                !self.is_silent || self.unwritten().is_some()
            }
            _ if self.is_silent => false,
            _ => Some(self.watermark(lanes)) > self.announced,
        }
    }

    /// Marks a commit's batches for the stream, and adds an announcement behind them if one is due.
    pub fn announce(&mut self, now: Duration, lanes: &[OperatorChain], outputs: &mut Vec<Part>) {
        if self.is_silent {
            return self.speak_for_unwritten(now, lanes, outputs);
        }
        let has_format = |_: &mut _| lanes[0].graph.cluster_format.has(TABLES_KEEP_ORDER_FORMAT);
        if let Some(measure) = self.next_measure.take_if(has_format) {
            (self.measure, self.announced, self.template.bound) = (measure, None, Time::MIN);
        }
        let is_own = |part: &Part| part.tag.space() == self.tag.space();
        for Part { data, .. } in outputs.iter_mut().filter(|it| is_own(it)) {
            let mut marked = BytesMut::from(std::mem::take(data));
            mark_as_announced(&mut marked);
            *data = marked.freeze();
        }
        let written = outputs.iter().filter(|it| is_own(it)).map(|it| &it.data);
        let watermark = self.watermark(lanes);
        let is_due = now >= self.next_at && self.has_news(lanes);
        let (witnesses, witness_age, period) = match &mut self.measure {
            Measure::EventTime { witness_step, witnessed, .. } => {
                let latest = written.clone().map(|it| parse(it).max_timestamp_ms()).max();
                let latest = latest.map(|it| it / *witness_step);
                if !is_due && latest <= Some(*witnessed) {
                    return;
                }
                // It may go back, or else one row from the future would be the last witness.
                *witnessed = latest.unwrap_or(*witnessed);
                let bound = |step: Time| (step * *witness_step).saturating_add(*witness_step - 1);
                self.template.bound = latest.map_or(self.template.bound, bound);
                let batches = Vec::from_iter(written.map(|it| parse(it)));
                (witnesses(&batches, *witness_step, watermark), None, PERIOD)
            }
            Measure::Age { lane, unwitnessed, delay } => {
                self.template.settled_ms =
                    delay.as_mut().map_or(lanes[*lane].settled_ms, |it| it.advance(&lanes[*lane]));
                let logged = lanes[*lane].age.logged;
                let exceeds_bound =
                    written.clone().next().is_some() && logged > self.template.bound;
                written.for_each(|it| unwitnessed.add(it, logged));
                if exceeds_bound {
                    self.template.bound = logged;
                } else if !is_due
                    && !unwitnessed.is_full()
                    && (now < self.next_at || unwitnessed.is_empty())
                {
                    return;
                }
                let (witnesses, age) = unwitnessed.take();
                (witnesses, Some(age), AGE_PERIOD)
            }
        };
        (self.announced, self.next_at) = (Some(watermark), now + period);
        let said = Announcement { watermark, witnesses, witness_age, ..self.template };
        outputs.push(Part { tag: self.tag, count: 1, data: format::encode(&said).into() });
    }

    /// Shows its latest row to the readers of the partitions that it never writes. Its own move their watermarks themselves.
    fn speak_for_unwritten(
        &mut self,
        now: Duration,
        lanes: &[OperatorChain],
        outputs: &mut Vec<Part>,
    ) {
        let unwritten_from = self.unwritten();
        let Measure::Age { unwitnessed, .. } = &mut self.measure else { return };
        let may_speak = unwritten_from.is_some() || self.keeps_partitions;
        if !may_speak || !lanes[0].graph.cluster_format.has(UNWRITTEN_FORMAT) {
            return;
        }
        let written = outputs.iter().filter(|it| it.tag.space() == self.tag.space());
        written.for_each(|it| unwitnessed.add(&it.data, 0));
        if unwritten_from.is_some() && now >= self.next_at && !unwitnessed.is_empty() {
            (self.next_at, self.heard_unwritten_from) = (now + AGE_PERIOD, None);
            let witnesses = unwitnessed.take().0;
            let said = Announcement { senders: 0, witnesses, unwritten_from, ..self.template };
            outputs.push(Part { tag: self.tag, count: 1, data: format::encode(&said).into() });
        }
    }
}

impl Task {
    /// Tells the readers of its outputs that they will get no more announcements, if the job that it replaces made some.
    pub(in crate::task) fn end_announcements(&mut self) {
        let (job, stages) = (&self.planned.job, self.planned.place().0);
        let streams = self.planned.carryover().into_iter().flat_map(|it| &it.unannounced);
        let is_own = |stream: &&String| {
            stages.clone().any(|it| self.lanes.graph().written_by(it).any(|it| it == *stream))
        };
        let last = Announcement {
            lineage: job.ticks().space(),
            generation: job.id.0,
            sender: 0,
            senders: 0,
            watermark: Time::MIN,
            witnesses: Vec::new(),
            witness_age: None,
            bound: Time::MIN,
            settled_ms: None,
            unwritten_from: None,
        };
        let part = |it: &String| Part {
            tag: tag_of(job, it),
            count: 1,
            data: format::encode(&last).into(),
        };
        let parts = Vec::from_iter(streams.filter(is_own).map(part));
        if !parts.is_empty() {
            self.markers.commit(&mut self.changelog, parts, self.markers.progress());
        }
    }
}

/// The first partition of an output that these sinks of the first stage never write. Unless it is forwarded, each
/// row stays in the partition of its input.
fn first_unwritten(planned: &PlannedJob, graph: &Graph, sinks: &[&Output]) -> Option<u32> {
    let has = |stream: &str, at| planned.job.tag(stream, at).is_some();
    let first = (0..).find(|&at| !graph.inlets.iter().any(|it| has(&it.stream, at)))?;
    (graph.forwards.is_empty() && has(&sinks[0].stream, first)).then_some(first)
}

/// Whether the output of these sinks lacks a partition of an input, whose rows then go to another.
fn is_narrower(planned: &PlannedJob, graph: &Graph, sinks: &[&Output]) -> bool {
    let has = |stream: &str, at| planned.job.tag(stream, at).is_some();
    let width = (0..).find(|&at| !has(&sinks[0].stream, at)).expect("partitions are few");
    graph.inlets.iter().any(|it| has(&it.stream, width))
}

/// A task's number among those of its stage that announce, and their count. If a job's outputs are wider than its inputs,
/// some tasks of its first stage read nothing, and so would never have anything to say.
fn place_among_senders(
    planned: &PlannedJob,
    graph: &Graph,
    stage: usize,
    number: u32,
) -> Option<(u32, u32)> {
    let layout = &planned.layout.stages[stage];
    if stage > 0 {
        return Some((number, layout.tasks));
    }
    let has_input = |at| graph.inlets.iter().any(|it| planned.job.tag(&it.stream, at).is_some());
    let owners = (0..).zip(&layout.owners).take_while(|it| has_input(it.0));
    let readers = BTreeSet::from_iter(owners.map(|it| *it.1));
    Some((readers.iter().position(|&it| it == number)? as u32, readers.len() as u32))
}
