//! A task: one stage of a job, for some of its partitions or keys. No I/O, and no clock.
//!
//! A task first [replays](Task::replay) its changelog and [resumes](Task::resume). From then on it
//! is [offered](Task::offer) slices, processes them a [turn](Task::turn) at a time, and gives out
//! [markers](Task::poll_marker). Each marker holds all that has happened since the one before, and
//! the log saves only a prefix of them, so processing never waits for one to be saved.

mod additions;
mod aging;
mod alignment_backlog;
mod annexes;
mod announcements;
mod archives;
mod census;
mod clock_jump;
mod commit;
mod delayed_trims;
mod forwarding;
mod handover;
mod holds;
mod homes;
mod inherited_positions;
mod inline_watermarks;
mod inputs;
mod lanes;
mod lazy_restore;
mod log_time;
mod logging_order;
mod lookahead;
mod lookups;
mod marker;
mod meter;
mod offset_reader;
mod operator_chain;
mod plan;
mod positions;
mod questions;
mod ranks;
mod returned_rejects;
mod room;
mod scout;
mod sorter;
mod sources;
mod span;
mod store_reader;
mod sweep;
mod truncation_check;
mod turn;
mod urgency;
mod watermark_catch_up;
mod watermarks;
mod waves;

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use tagline_log::{Cursor, Position, ShardId, Slice, Stamp, Tag};
use tagline_metadata::TaskId;
use tagline_state::encoding::DecodeError;
use tagline_state::{Age, Changelog, Shown, Table, Time, Viewer};

use crate::api::Definition;
use crate::graph::inline_watermarks::InlineWatermarkSender;
use crate::graph::outbox::Outbox;
use crate::graph::task_schemas::TaskSchemas;
use crate::graph::{InputGroup, NamedStore, OperatorContext, Output, StreamRecord, position_of};
use crate::plan::PlannedJob;
use crate::watermark::Watermark;
use additions::{ShuffleStores, revived_senders, separate_feeds};
use aging::Aging;
use announcements::{AnnouncementReceiver, AnnouncementSender};
use archives::UnsavedPages;
use clock_jump::ClockJumpCheck;
use commit::CommitPolicy;
use forwarding::Forwarding;
use handover::{Handover, resume_source_watermarks};
use holds::HoldTracker;
use inputs::{Input, Inputs};
use lanes::Lanes;
use lookups::AskedTables;
use marker::Markers;
use meter::Meter;
use operator_chain::OperatorChain;
use plan::TaskPlan;
use positions::Positions;
use questions::Searcher;
use scout::Scout;
use sorter::Sorter;
use watermark_catch_up::CatchUp;
use watermarks::{WatermarkMerger, WatermarkSender, stagger};
use waves::Waves;

pub use crate::error::TaskError;
pub(crate) use crate::graph::outbox::Part;
pub use crate::graph::{ANNOUNCEMENT_FORMAT, Origin};
pub(crate) use archives::is_archive;
pub(crate) use forwarding::ForwardingStore;
pub(crate) use handover::HandoverStore;
pub use holds::HoldsAndTrims;
pub use lookups::OpenQuestion;
pub use offset_reader::OffsetReader;
pub(crate) use store_reader::StoreReader;
pub use truncation_check::TruncationCheck;
pub use urgency::Urgency;

/// One stage of a job, for some of its partitions or keys. It takes slices and makes markers.
pub struct Task {
    planned: TaskPlan,
    lanes: Lanes,
    step: OperatorContext,
    inputs: Inputs,
    aging: Aging,
    watermark_senders: Vec<WatermarkSender>,
    watermark_mergers: BTreeMap<usize, WatermarkMerger>,
    /// One for each output whose readers it tells its watermark.
    announcement_senders: Vec<AnnouncementSender>,
    /// What the jobs that write its inputs have told it.
    announcement_receiver: AnnouncementReceiver,
    /// The watermark of each shuffle whose events bring watermarks of their own, and of each partition as far as
    /// its own records do not show it.
    received: Table<usize, Time>,
    forwarding: Option<Forwarding>,
    positions: Option<Positions>,
    handover: Handover,
    changelog: Changelog,
    markers: Markers,
    pages: UnsavedPages,
    commit_policy: CommitPolicy,
    hold_tracker: HoldTracker,
    catch_up: CatchUp,
    clock_jump_check: ClockJumpCheck,
    meter: Meter,
    asked_tables: AskedTables,
    searcher: Searcher,
    /// See [`Task::outputs`].
    outputs: u64,
    /// The record at which the last instance failed. What comes before it is committed first.
    suspect: Option<Origin>,
    /// How many slices of its changelog it has replayed or fetched.
    pub restored_slices: u64,
    pub(crate) restored_bytes: u64,
    /// Set while it may have indexes to build.
    indexing_due: Option<Duration>,
    /// Whether its last turn left input over while it had those.
    is_catching_up: bool,
    last_replayed: Position,
    scout: Scout,
    waves: Waves,
}

impl Task {
    /// A task with no state yet.
    pub fn new(
        definition: &Definition,
        planned: Rc<PlannedJob>,
        index: u32,
    ) -> Result<Self, TaskError> {
        let binding = planned.bind(definition)?;
        let (stages, number) = planned.locate(index);
        let partitions = planned.layout.stages[stages.start].partitions_of(number);
        let stage = &planned.layout.stages[stages.start];
        let stage_lanes = if stages.start == 0 { stage.partitions() } else { stage.tasks } as usize;
        let mut lanes = Vec::new();
        for stage in stages {
            for writable in partitions.chunks(if stage == 0 { 1 } else { partitions.len() }) {
                lanes.push(OperatorChain::new(definition, &planned, (stage, number), writable)?);
            }
        }

        let mut inputs = Inputs::new();
        for (lane, OperatorChain { graph, stage, writable, .. }) in lanes.iter().enumerate() {
            for (inlet, it) in graph.inlets.iter().enumerate().filter(|_| *stage == 0) {
                match planned.job.tag(&it.stream, writable[0]) {
                    Some(tag) => inputs.add(tag, it.feed, Input::Source { lane, inlet }),
                    None => {
                        it.frontier.iter().chain([&it.clock]).for_each(|it| it.raise(Time::MAX))
                    }
                }
            }
        }
        let (mut watermark_senders, mut watermark_mergers) = (Vec::new(), BTreeMap::new());
        let mut wait = Duration::ZERO;
        for (shuffle, it) in lanes[0].graph.shuffles.iter().enumerate() {
            let (tag, grain) = (planned.watermarks(shuffle, it.to), it.received.grain());
            let revived = revived_senders(&planned, binding, &lanes[0].graph, it);
            if let Some(lane) = lanes.iter().position(|lane| lane.stage == it.to) {
                let events = planned.events(shuffle, it.to, number);
                if lanes[0].graph.carrier(shuffle) == shuffle {
                    inputs.add(events, it.feed, Input::Events { lane, shuffle });
                }
                if grain.is_some() {
                    inputs.add(tag, it.feed, Input::Watermarks { lane, shuffle });
                    let senders = planned.layout.stages[it.from].tasks;
                    let OperatorChain { graph, sorters, .. } = &lanes[lane];
                    let sorted = sorters.iter().find_map(|it| it.announced(shuffle));
                    let clock = sorted.unwrap_or(&graph.shuffles[shuffle].received);
                    watermark_mergers.insert(
                        shuffle,
                        WatermarkMerger::new(senders, revived.clone(), clock.clone()),
                    );
                }
            }
            let sending = lanes.iter().filter(|lane| lane.stage == it.from);
            let sent = Vec::from_iter(sending.map(|it| it.graph.shuffles[shuffle].sent.clone()));
            if let (false, Some(grain)) = (sent.is_empty() || it.is_serial, grain) {
                let announcer = WatermarkSender::new(
                    tag,
                    number,
                    Watermark::least(sent),
                    grain,
                    revived.get(&number).copied().unwrap_or(0),
                );
                let [senders, receivers] =
                    [it.from, it.to].map(|at| planned.layout.stages[at].tasks);
                watermark_senders.push(
                    match it.received.is_awaited() || it.received.wants_order() {
                        true => announcer,
                        false => announcer.unawaited(senders, receivers),
                    },
                );
                wait = wait.max(stagger(number, senders, receivers));
            }
        }

        let forwarding = Forwarding::new(&planned, number, &lanes, &mut inputs);
        let aging = Aging::new(&planned, binding, &lanes, number, &mut inputs);

        let takes_rejects = index == 0 && lanes[0].graph.returned_rejects.is_some();
        if let Some(tag) = planned.job.returned_rejects().filter(|_| takes_rejects) {
            inputs.add(tag, InputGroup::ReturnedRejects(()), Input::ReturnedRejects);
        }
        separate_feeds(&mut inputs, binding, &lanes[0].graph);
        let positions = Positions::new(&planned, &lanes, &inputs, (number, forwarding.is_some()));

        let receivers = ShuffleStores { binding, lanes: &lanes, mergers: &watermark_mergers };
        let own = [inputs.store()].into_iter().chain(receivers.first_mergers());
        let states = Vec::from_iter(lanes.iter().map(|lane| (lane.stage, &lane.graph.stores[..])));
        let [jobs, added] = binding.stores(&states, |shuffle| receivers.of(shuffle));
        let received = Table::new();
        let sorted = receivers.first_sorters();
        // `TablePlaces` arrives at the same numbers without the job's code.
        let stores =
            own.chain(jobs).chain([inputs.backlogs.store(), received.store()]).chain(sorted);
        let hold_tracker = HoldTracker::default();
        let stores = stores.chain([hold_tracker.saved_trims.store()]).chain(aging.stores());
        let changelog =
            Changelog::new(stores.chain(forwarding.iter().map(Forwarding::store)).collect(), added);
        let handover = Handover::new(*definition, &planned.job);
        let announcement_receiver = AnnouncementReceiver::new(&planned, &lanes, &inputs);
        let changelog = changelog.with_handover_store(handover.store());
        let changelog = annexes::with_annexes(
            changelog,
            &lanes,
            [received.store(), announcement_receiver.store()],
        );
        let streams = &planned.job.plan.streams;
        let place = |output: &Output| {
            streams.iter().position(|it| it.name == output.stream).ok_or(DecodeError)
        };
        let sinks = lanes[0].graph.outputs.iter().map(place).collect::<Result<_, _>>()?;
        let serial_announcers = InlineWatermarkSender::all(&planned, &lanes);
        let outbox = Outbox::new(planned.clone(), sinks);
        let tasks = &planned.job.plan.tasks;
        let neighbours = tasks.iter().filter(|it| it.home == tasks[index as usize].home).count();
        Ok(Self {
            step: OperatorContext {
                time: Time::MIN,
                origin: None,
                row_stamp: Time::MIN,
                read_to: 0,
                changelog_end: 0,
                age: Age::default(),
                now: Duration::ZERO,
                fuel: 0,
                wake: None,
                lane: 0,
                may_have_due: true,
                deferred: VecDeque::new(),
                has_repeating_timers: false,
                stagger: wait,
                stage_lanes: if serial_announcers.is_empty() { stage_lanes } else { 1 },
                serial_announcers,
                rejected: Default::default(),
                schemas: Default::default(),
                is_moving_state: false,
                pages: VecDeque::new(),
                outbox,
            },
            markers: Markers::sharing_shard(planned.changelog(index), neighbours),
            commit_policy: CommitPolicy::new(lanes[0].graph.marker_interval),
            pages: UnsavedPages::default(),
            catch_up: CatchUp::default(),
            clock_jump_check: ClockJumpCheck::default(),
            meter: Meter::default(),
            asked_tables: AskedTables::default(),
            searcher: Searcher::default(),
            outputs: 0,
            suspect: None,
            restored_slices: 0,
            restored_bytes: 0,
            indexing_due: None,
            is_catching_up: false,
            scout: Scout::default(),
            waves: Waves::default(),
            last_replayed: Position::default(),
            announcement_senders: AnnouncementSender::all(&planned, &lanes, number),
            announcement_receiver,
            planned: TaskPlan::new(planned, index),
            lanes: Lanes::new(lanes),
            inputs,
            aging,
            watermark_senders,
            watermark_mergers,
            received,
            forwarding,
            positions,
            handover,
            changelog,
            hold_tracker,
        })
    }

    /// Its name in the catalog.
    pub fn id(&self) -> TaskId {
        self.planned.id
    }

    pub(crate) fn planned(&self) -> &Rc<PlannedJob> {
        &self.planned
    }

    /// The position of the last marker that it has replayed.
    pub(crate) fn last_replayed(&self) -> Position {
        self.last_replayed
    }

    /// The tag that gets its markers and its changes to state.
    pub fn changelog(&self) -> Tag {
        self.markers.tag()
    }

    /// The graph of its first lane.
    pub fn graph(&self) -> &crate::graph::Graph {
        &self.lanes[0].graph
    }

    /// The size of its live state in the changelog.
    pub fn state_bytes(&self) -> u64 {
        self.changelog.live_bytes()
    }

    /// Applies the next slice of the task's changelog.
    pub fn replay(&mut self, slice: &Slice) -> Result<(), TaskError> {
        if !self.markers.is_next(slice) {
            return Err(self.diverged(slice.tag, slice.shard));
        }
        self.restored_bytes += slice.data.len() as u64;
        (self.restored_slices, self.last_replayed) = (self.restored_slices + 1, slice.position());
        Ok(self.markers.replay(slice, &mut self.changelog)?)
    }

    /// Ends the replay. `suspect` is the record at which the last instance failed, if any.
    pub fn resume(&mut self, instance: u64, suspect: Option<Origin>) -> Result<(), TaskError> {
        self.handover.note_inherited_blocks(&self.changelog);
        self.markers.resume(instance, &self.changelog)?;
        self.changelog.resume();
        self.inputs.consumed = self.markers.progress().consumed;
        self.hold_tracker.inherit_trims(&self.lanes, &self.changelog, &mut self.markers);
        self.suspect = suspect;
        self.commit_policy.is_opening = instance == 1;
        annexes::check_archives(&self.changelog, &self.lanes)?;
        if self.resume_handover()? {
            self.start();
            self.load_unannounced_state();
        }
        Ok(())
    }

    /// Sets its clocks, and whatever else follows from what its stores have.
    fn start(&mut self) {
        self.indexing_due = Some(Duration::ZERO);
        archives::assign_tags(&self.planned, self.planned.id.index, &self.lanes);
        self.watermark_mergers.values_mut().for_each(|merger| merger.resume(&mut self.step));
        for lane in self.lanes.iter_mut() {
            lane.sorters.iter_mut().for_each(Sorter::resume);
            for (number, shuffle) in lane.graph.shuffles.iter().enumerate() {
                self.received.get(&number).inspect(|to| shuffle.received.raise(**to));
            }
        }
        resume_source_watermarks(&self.lanes, &self.inputs, &mut self.received);
        self.inputs.reached.for_each(|(tag, _), reached| {
            if let (Some(watermark), (_, Input::Source { lane, inlet })) =
                (reached.watermark, self.inputs.roles[&tag])
            {
                let inlet = &self.lanes[lane].graph.inlets[inlet];
                inlet.clock.raise(watermark);
                inlet.uncapped.raise(reached.uncapped.unwrap_or(watermark));
            }
        });
        self.inputs.inherit_from_merged_feeds(&self.lanes);
        self.resume_aging();
        self.announcement_senders.iter_mut().for_each(|it| it.resume(&self.lanes));
        if self.announcement_receiver.has_heard() {
            self.announcement_senders.iter_mut().for_each(AnnouncementSender::start_relaying);
        }
        self.lanes.resume_idleness();
        self.step.read_to = self.step.read_to.max(position_of(self.last_replayed.stamp));
        self.forwarding.iter_mut().for_each(|it| it.resume(&mut self.lanes, &mut self.step));
    }

    /// The feeds that should be read for it now. There are none while a rescale has paused it.
    pub fn feeds(&self) -> impl Iterator<Item = InputGroup> {
        self.inputs.queues.keys().copied().filter(|_| !self.handover.is_paused())
    }

    /// The tags of a feed, and where to go on reading them. Slices may be offered again.
    pub fn subscription(&self, feed: InputGroup) -> (Vec<Tag>, Cursor) {
        let mut tags = self.inputs.tags(feed);
        if self.inputs.partitions().any(|(_, its_feed)| its_feed == feed) {
            tags.push(self.planned.job.ticks());
        }
        tags.extend(self.announcement_receiver.starts(feed).map(|(tag, _)| tag));
        (tags, self.inputs.cursor(feed))
    }

    /// Those of its tags that have announcements. Each goes on after a stamp of its own, and not from the cursor.
    pub fn announcement_starts(&self, feed: InputGroup) -> impl Iterator<Item = (Tag, Stamp)> {
        self.announcement_receiver.starts(feed)
    }

    /// Takes note of [which streams jobs write](tagline_metadata::AssignedTasks::job_outputs). It needs a turn after this.
    pub fn note_job_outputs(&mut self, outputs: &BTreeMap<u32, bool>) {
        if self.announcement_receiver.note_job_outputs(outputs) {
            self.inputs.rewind();
        }
    }

    /// Whether it has dropped all that it was offered since this was last asked. If so, every feed must
    /// be subscribed to afresh.
    pub fn poll_rewound(&mut self) -> bool {
        std::mem::take(&mut self.inputs.is_rewound)
    }

    /// Whether it has finished all that it was offered of this feed.
    pub fn wants(&self, feed: InputGroup) -> bool {
        self.inputs.queues[&feed].is_empty() && self.reads(feed) && !self.step.awaits_schema()
    }

    /// Whether it has taken slices that it has not yet processed.
    pub fn has_backlog(&self) -> bool {
        self.inputs.has_backlog()
    }

    /// Whether it has shuffled events left over from its last turn, other than partial aggregates.
    pub fn is_swamped(&self) -> bool {
        let mut queues = self.inputs.queues.iter();
        self.lanes[0].stage > 0
            && queues.any(|(&feed, it)| feed != InputGroup::Bulk && !it.is_empty())
    }

    /// Hands it the feed's next slices. A record's slices must come together.
    pub fn offer(&mut self, feed: InputGroup, slices: Vec<Slice>) {
        if !slices.is_empty() {
            self.step.schemas.note_new_slices(feed);
        }
        self.inputs.offer(feed, slices);
    }

    /// Where its driver sees which schema it waits for, and gives it that.
    pub fn schemas(&mut self) -> &mut TaskSchemas {
        &mut self.step.schemas
    }

    /// The tags that it shuffles to.
    pub fn destinations(&self) -> Vec<Tag> {
        let watermarks = self.watermark_senders.iter().map(|announcer| announcer.tag);
        let positions = self.positions.iter().flat_map(Positions::destinations);
        let positions = positions.filter(|tag| self.aging.destinations().all(|it| it != *tag));
        let progress = watermarks.chain(self.aging.destinations()).chain(positions);
        self.planned.event_destinations(&self.lanes).chain(progress).collect()
    }

    /// On how many shards the plan puts the tasks of earlier stages.
    pub fn upstream_shards(&self) -> usize {
        let (_, number) = self.planned.place();
        self.planned.shards_of(0..self.planned.id.index - number)
    }

    /// Whether it is the first task of its stage that the plan puts on its shard.
    pub fn is_pioneer(&self) -> bool {
        let ((_, number), index) = (self.planned.place(), self.planned.id.index);
        let home = |index| self.planned.changelog(index).anchor();
        (index - number..index).all(|other| home(other) != home(index))
    }

    /// The first unprocessed offset of each input, on each shard that is known to have some of it.
    pub fn offsets(&self) -> BTreeMap<(Tag, ShardId), u64> {
        let mut offsets: BTreeMap<_, _> =
            self.inputs.roles.keys().map(|&tag| ((tag, tag.anchor()), 0)).collect();
        self.inputs.reached.for_each(|input, reached| offsets.extend([(input, reached.offset)]));
        // A partition that has moved is still one run of offsets, so only its last home counts.
        let mut furthest = BTreeMap::new();
        for (&(tag, _), &offset) in &offsets {
            furthest.entry(tag).and_modify(|it| *it = offset.max(*it)).or_insert(offset);
        }
        offsets.retain(|(tag, _), offset| tag.is_shared() || furthest[tag] == *offset);
        offsets
    }

    /// The same without the tags of watermarks, which are not records to be behind with.
    pub fn record_offsets(&self) -> impl Iterator<Item = ((Tag, ShardId), u64)> {
        let counts = |tag| {
            self.inputs.roles[&tag].1.has_records() && !self.handover.is_old(tag, &self.planned)
        };
        self.offsets()
            .into_iter()
            .filter(move |&((tag, _), _)| counts(tag) && !self.handover.is_paused())
    }

    /// The least watermark that matters among its inputs, and the partition that has it, if one
    /// does.
    pub fn watermark(&self) -> Option<(Time, Option<String>)> {
        let clock = |input| match input {
            Input::Source { lane, inlet } => Some(&self.lanes[lane].graph.inlets[inlet].clock),
            Input::Watermarks { lane, shuffle } => {
                let graph = &self.lanes[lane].graph;
                Some(&graph.shuffles[shuffle].received).filter(|it| !graph.is_frontier(it))
            }
            Input::Events { .. } | Input::Forwarded(_) | Input::ReturnedRejects => None,
        };
        let clocks =
            self.inputs.roles.iter().filter_map(|(&tag, role)| Some((clock(role.1)?, tag)));
        let heeded = clocks.filter(|(clock, _)| clock.is_awaited());
        let (time, tag) = heeded.map(|(clock, tag)| (clock.get(), tag)).min()?;
        let is_partition = matches!(self.inputs.roles[&tag].1, Input::Source { .. });
        Some((time, is_partition.then(|| self.name_of(tag))))
    }

    /// The entries of a stage's state, or one key's, each after its store's name.
    pub fn view(&self, stage: usize, key: Option<&str>) -> Vec<(String, Shown)> {
        let mut entries = Vec::new();
        let lanes = self.lanes.iter().filter(|lane| lane.stage == stage);
        for NamedStore { name, view, .. } in lanes.flat_map(|lane| &lane.graph.stores) {
            let mut viewer = Viewer { key, entries: Vec::new() };
            view(&mut viewer);
            entries.extend(viewer.entries.into_iter().map(|entry| (name.clone(), entry)));
        }
        entries
    }

    /// Those of a stage's stores whose archives have entries, each after its name.
    pub(crate) fn archived_stores(&self, stage: usize) -> Vec<(&str, &crate::api::SharedArena)> {
        let mut found = Vec::new();
        for graph in self.lanes.iter().filter(|it| it.stage == stage).map(|it| &it.graph) {
            for (_, arena) in graph.archives.iter().filter(|it| it.1.borrow().archived_bytes() > 0)
            {
                let is_it = |it: &_| std::ptr::addr_eq(Rc::as_ptr(it), Rc::as_ptr(arena));
                let host = graph.stores.iter().find(|it| it.parts().any(is_it));
                found.extend(host.map(|it| (it.name.as_str(), arena)));
            }
        }
        found
    }

    /// The record that was being processed when the task failed, and how to say so.
    pub fn culprit(&self) -> Option<(Origin, String)> {
        let origin = self.step.origin?;
        let name = match origin.record {
            Some(StreamRecord { inlet, partition, offset }) => {
                let stream = &self.lanes[0].graph.inlets.get(inlet as usize)?.stream;
                format!("{stream} partition {partition} offset {offset}")
            }
            None => format!("{} offset {}", self.name_of(origin.tag), origin.offset),
        };
        Some((origin, name))
    }

    /// Describes the input with this tag, for an error message.
    pub fn name_of(&self, tag: Tag) -> String {
        let Some(&(_, input)) = self.inputs.roles.get(&tag) else {
            return format!("an input from before a rescale (tag {tag})");
        };
        match input {
            Input::Source { lane, inlet } => {
                format!("{} partition {}", self.lanes[lane].graph.inlets[inlet].stream, tag.index())
            }
            Input::Events { shuffle, .. } | Input::Watermarks { shuffle, .. } => {
                format!("shuffle {shuffle} (tag {tag})")
            }
            Input::Forwarded(_) => format!("forwarded input (tag {tag})"),
            Input::ReturnedRejects => format!("the rejects of later stages (tag {tag})"),
        }
    }

    /// The offset below which it is to pass over the records of this partition that were given up.
    pub fn accepted_losses_end(&self, tag: Tag) -> Option<u64> {
        let graph = &self.lanes[0].graph;
        let own = graph.accepted_losses.iter().filter(|(stream, partition, _)| {
            matches!(self.inputs.roles.get(&tag), Some(&(_, Input::Source { inlet, .. }))
                if *stream == graph.inlets[inlet].stream && *partition == tag.index())
        });
        own.map(|it| it.2).max()
    }
}
