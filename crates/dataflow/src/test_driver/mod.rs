//! Running a job in memory, for its unit tests.

mod age;
mod chain;
#[cfg(test)]
mod format_18;
mod lookup;
mod replace;
mod rescale;
mod scheduler;
mod services;
#[cfg(test)]
mod table_replay_tests;
mod turn;
mod upgrade;

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tagline_batch::{Batch, BatchBuilder, ColumnBuilder, Compression, Unpacker};
use tagline_log::{
    ClockLead, HolderId, NodeId, Placement, Position, ShardId, Slice, SliceMeta, Stamp, Tag,
    Topology,
};
use tagline_metadata::{Catalog, Change, Edit, Settings};
use tagline_schema::{SchemaId, SchemaTexts};
use tagline_state::encoding::partition_hash;
use tagline_state::{Memory, Time};

use crate::api::Definition;
use crate::error::PlanError;
use crate::graph::InputGroup;
use crate::plan::{JobSpec, PlannedJob};
use crate::task::{Part, Task, TaskError, is_archive};
use services::{supply, tell_of_clocks, tell_of_schema, trim};

pub use scheduler::Scheduler;

/// The rehearsal's one shard.
const SHARD: ShardId = ShardId::CONTROL;
/// Far enough ahead that a test's event times are in the past, unless it says otherwise.
const FIRST_LOGGED: Time = 4_000_000_000_000;

/// A record that a job wrote.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Written {
    /// Its partition.
    pub partition: u32,
    /// Its key, unless that is null.
    pub key: Option<Vec<u8>>,
    /// Its value, which is empty if it is null.
    pub value: Vec<u8>,
    /// Whether its value is null.
    pub is_deletion: bool,
    /// Its headers, each a name and a value.
    pub headers: Vec<(String, Option<Vec<u8>>)>,
}

/// A job's real tasks, run on one thread against lists in memory instead of a cluster.
///
/// Events are shuffled and state is logged just as on a cluster, so a type that cannot be stored
/// shows here. A panic in the job is a panic in the test.
///
/// ```
/// # use tagline_stream::{Definition, Job, Rehearsal, Sink, Source};
/// fn double(job: &mut Job) {
///     job.read(Source::json("numbers")).map(|n: u32| n * 2).write(Sink::json("doubled"));
/// }
///
/// let mut job = Rehearsal::new(Definition::new("double", double));
/// job.send("numbers", "any key", &21);
/// assert_eq!(job.take::<u32>("doubled"), [42]);
/// ```
pub struct Rehearsal {
    definition: Definition,
    /// The one before the last upgrade.
    previous: Option<Definition>,
    /// That of the job which it has replaced last.
    replaced: Option<Definition>,
    catalog: Catalog,
    planned: Rc<PlannedJob>,
    tasks: Vec<Reader>,
    log: BTreeMap<Tag, Tail>,
    stamp: Stamp,
    now: Duration,
    logged: Time,
    stores_columns: bool,
    lead: ClockLead,
    unpacker: Unpacker,
    memory: Memory,
    /// Whether a change of release leaves the tasks running, for a [`Scheduler`] to replace.
    rolls_out_slowly: bool,
    /// The format that its tasks are told of.
    format: u32,
    /// The inputs that they are told another job writes.
    job_outputs: BTreeMap<u32, bool>,
    is_announced: bool,
    /// What its tasks find in the schema registry.
    schemas: BTreeMap<SchemaId, SchemaTexts>,
}

/// A task, with the last stamp that each of its feeds was offered.
struct Reader {
    task: Task,
    feeds: Vec<(InputGroup, Vec<Tag>, Stamp)>,
    /// Whether it has been told that it has caught up with its parents.
    is_ready: bool,
}

impl Reader {
    fn subscribe(&mut self) {
        let feeds = self.task.feeds().map(|feed| (feed, self.task.subscription(feed)));
        self.feeds = feeds.map(|(feed, (tags, cursor))| (feed, tags, cursor.on(SHARD))).collect();
    }
}

/// What is retained of one tag.
#[derive(Default)]
struct Tail {
    slices: VecDeque<Slice>,
    end_offset: u64,
    total_bytes: u64,
    holds: BTreeMap<HolderId, Stamp>,
}

impl Rehearsal {
    /// The job with one partition and its default parameters.
    pub fn new(definition: Definition) -> Self {
        let spec = JobSpec { partitions: Some(1), ..JobSpec::default() };
        Self::with(definition, &spec).unwrap_or_else(|error| panic!("{error}"))
    }

    /// The job as `spec` has it, or why a cluster would refuse that.
    pub fn with(definition: Definition, spec: &JobSpec) -> Result<Self, PlanError> {
        Self::over(&[], definition, spec)
    }

    /// The same where these streams exist already, each with its number of partitions.
    #[doc(hidden)]
    pub fn over(
        streams: &[(&str, u32)],
        definition: Definition,
        spec: &JobSpec,
    ) -> Result<Self, PlanError> {
        Self::in_format(tagline_log::format::FORMAT, streams, definition, spec)
    }

    /// The same in a cluster that uses this format until [`Rehearsal::raise_format`].
    #[doc(hidden)]
    pub fn in_format(
        format: u32,
        streams: &[(&str, u32)],
        definition: Definition,
        spec: &JobSpec,
    ) -> Result<Self, PlanError> {
        Self::start(format, streams, definition, |catalog| definition.plan(spec, catalog))
    }

    /// A job that was started before release 0.5.0, which recorded neither its wiring nor its inputs' roles.
    #[doc(hidden)]
    pub fn without_wiring(definition: Definition, spec: &JobSpec) -> Result<Self, PlanError> {
        Self::start(tagline_log::format::FORMAT, &[], definition, |catalog| {
            let mut plan = definition.plan(spec, catalog)?;
            (plan.release.wiring, plan.release.input_roles) = Default::default();
            Ok(plan)
        })
    }

    fn start(
        format: u32,
        streams: &[(&str, u32)],
        definition: Definition,
        plan: impl FnOnce(&Catalog) -> Result<tagline_metadata::Plan, PlanError>,
    ) -> Result<Self, PlanError> {
        let shards = [(SHARD, Placement::new(vec![NodeId(1)]))].into();
        let topology = Topology { shards, raised_format: format, ..Topology::default() };
        let mut catalog = Catalog::founded("rehearsal", &topology, Settings::default());
        for &(name, partitions) in streams {
            let (name, partitions) = (name.into(), Some(partitions));
            let create = Edit::CreateStream { name, partitions, limits: Vec::new() };
            let changes = catalog.judge(&create).map_err(|it| PlanError::Unfit(it.to_string()))?;
            changes.iter().for_each(|change| catalog.apply(change));
        }
        let start = Edit::StartJob {
            plan: plan(&catalog)?,
            input_retention: None,
            keeps_standbys: false,
            reprocess: false,
        };
        let changes = catalog.judge(&start).map_err(|it| PlanError::Unfit(it.to_string()))?;
        changes.iter().for_each(|change| catalog.apply(change));
        let Some(Change::Job(job)) = changes.last() else { unreachable!("the job comes last") };
        let mut rehearsal = Self {
            definition,
            previous: None,
            replaced: None,
            catalog,
            planned: Rc::new(PlannedJob::new(job.clone()).expect("the layout was just written")),
            tasks: Vec::new(),
            log: BTreeMap::new(),
            stamp: Stamp::ZERO,
            now: Duration::ZERO,
            stores_columns: false,
            logged: FIRST_LOGGED,
            lead: ClockLead::default(),
            unpacker: Unpacker::new(),
            memory: Memory::unlimited(),
            rolls_out_slowly: false,
            format,
            job_outputs: BTreeMap::new(),
            is_announced: false,
            schemas: BTreeMap::new(),
        };
        rehearsal.crash();
        Ok(rehearsal)
    }

    /// Has a job that has not run yet keep its state as `memory` says. With
    /// [tiny sizes](tagline_state::Sizes::TINY), even a short test's state is fetched on demand after a crash.
    pub fn with_memory(mut self, memory: Memory) -> Self {
        self.memory = memory;
        self.crash();
        self
    }

    /// Sets the log's clock, for the records that are sent from now on. At first it is in 2096.
    pub fn set_log_time(&mut self, time: Time) {
        self.logged = time;
    }

    /// Sets the seconds of the [`ClockLead`], for the records that are sent from now on.
    #[doc(hidden)]
    pub fn set_clock_lead(&mut self, logged_s: u32, wall_s: u32) {
        self.lead = ClockLead::new(logged_s, wall_s.cast_signed());
    }

    /// Gives the records and ticks from now on this [hold](ClockLead::hold_s), and no lead.
    #[doc(hidden)]
    pub fn set_hold(&mut self, hold_s: u32) {
        self.lead = ClockLead::default().with_hold(hold_s);
    }

    /// Adds a JSON record to the partition where Kafka's Java client would put `key`.
    pub fn send(&mut self, stream: &str, key: &str, value: &impl Serialize) {
        let partitions = self.partitions(stream).max(1);
        let value = serde_json::to_vec(value).expect("the value can be written as JSON");
        let record = (Some(key.as_bytes()), Some(&value[..]));
        self.send_batch(stream, partition_hash(key.as_bytes()) % partitions, [record]);
    }

    /// Adds records, each a key and a value, to one partition.
    pub fn send_batch<'a>(
        &mut self,
        stream: &str,
        partition: u32,
        records: impl IntoIterator<Item = (Option<&'a [u8]>, Option<&'a [u8]>)>,
    ) {
        let mut batch = BatchBuilder::default();
        records.into_iter().for_each(|(key, value)| batch.push(self.logged, key, value));
        self.append_batch(self.tag(stream, partition), batch);
    }

    /// Has later batches stored as columns if their values allow, as a broker stores input that is not urgent.
    pub fn store_as_columns(&mut self) {
        self.stores_columns = true;
    }

    /// Adds one record, which is a key and a value, with its headers.
    pub fn send_with_headers(
        &mut self,
        stream: &str,
        partition: u32,
        (key, value): (Option<&[u8]>, Option<&[u8]>),
        headers: &[(&str, Option<&[u8]>)],
    ) {
        let mut batch = BatchBuilder::default();
        batch.push_with_headers(self.logged, key, value, headers);
        self.append_batch(self.tag(stream, partition), batch);
    }

    fn append_batch(&mut self, tag: Tag, mut batch: BatchBuilder) {
        let (count, mut data) = (batch.count(), Vec::new());
        batch.finish(None, &mut data);
        if let Some(batch) = Batch::parse(&data).ok().filter(|_| self.stores_columns) {
            let (mut columns, mut stored) = (ColumnBuilder::default(), Vec::new());
            let is_sound = Unpacker::new().validate_with(batch, |it| columns.push(it)).is_ok();
            if is_sound && columns.finish(Compression::None, None, &mut stored) {
                data = stored;
            }
        }
        if self.is_announced {
            tagline_batch::mark_as_announced(&mut data);
        }
        if count > 0 {
            self.append(vec![Part { tag, count, data: data.into() }]);
        }
    }

    /// Runs the job until it is idle, and takes the JSON values that it has written to `stream`
    /// since the last take: those of partition 0 in order, then those of partition 1, and so on.
    pub fn take<T: DeserializeOwned>(&mut self, stream: &str) -> Vec<T> {
        let parse = |it: Written| serde_json::from_slice(&it.value).expect("the value is a T");
        self.take_records(stream).into_iter().map(parse).collect()
    }

    /// As [`Rehearsal::take`], for records of any kind.
    pub fn take_records(&mut self, stream: &str) -> Vec<Written> {
        self.run();
        let mut written = Vec::new();
        for partition in 0..self.partitions(stream).max(1) {
            let tag = self.tag(stream, partition);
            for slice in std::mem::take(&mut self.log.entry(tag).or_default().slices) {
                let batch = Batch::parse(&slice.data).expect("tasks write sound batches");
                self.unpacker.validate(batch).expect("tasks write sound batches");
                written.extend(self.unpacker.records(batch).into_iter().flatten().flatten().map(
                    |it| {
                        let (key, value) =
                            (it.key.map(Vec::from), it.value.unwrap_or_default().into());
                        let headers = it
                            .headers()
                            .map(|(name, it)| (name.into(), it.map(Vec::from)))
                            .collect();
                        Written { partition, key, value, is_deletion: it.value.is_none(), headers }
                    },
                ));
            }
        }
        written
    }

    /// Runs the job until it has processed and committed everything.
    pub fn run(&mut self) {
        while self.step() {}
        self.tick_for_tables();
        self.tick_for_positions();
    }

    /// Runs the job, and then lets so many seconds pass in which nothing is sent.
    #[doc(hidden)]
    pub fn idle(&mut self, seconds: u32) {
        for _ in 0..seconds {
            self.leap(Duration::from_secs(1));
        }
        self.run();
    }

    /// Runs the job, and then moves its workers' monotonic clock on in one step.
    #[doc(hidden)]
    pub fn leap(&mut self, by: Duration) {
        self.run();
        self.now += by;
        self.tasks.iter_mut().for_each(|reader| _ = reader.task.pass_time(self.now));
    }

    /// Gives each task one turn and at most one marker, and says whether there is more to do.
    pub fn step(&mut self) -> bool {
        self.step_answering(true)
    }

    /// The same, in which the log may leave what the tasks have asked for unanswered.
    fn step_answering(&mut self, answers: bool) -> bool {
        let before = self.stamp;
        let mut tasks = std::mem::take(&mut self.tasks);
        for reader in &mut tasks {
            self.catch_up_with_parents(reader).unwrap_or_else(|fault| panic!("{fault}"));
            self.offer(reader);
            if answers {
                supply(&self.log, &mut reader.task).unwrap_or_else(|fault| panic!("{fault}"));
            }
            if self.turn(reader).unwrap_or_else(|fault| panic!("{fault}")) {
                self.offer(reader);
            }
            let task = &mut reader.task;
            if let Some(marker) = task.poll_marker(self.now) {
                let shard = task.changelog().anchor();
                task.saved(Position { stamp: self.append(marker), shard });
            }
            tell_of_clocks(self.clocks(), task);
            tell_of_schema(&self.schemas, task);
            trim(&mut self.log, task);
            if task.poll_rewound() {
                reader.subscribe();
                self.offer(reader);
            }
        }
        let due = |task: &Task| task.is_fetching().then_some(self.now).or(task.due());
        let due = tasks.iter().filter_map(|reader| due(&reader.task)).min();
        self.tasks = tasks;
        if self.advance_rescale() {
            return true;
        } else if self.stamp == before {
            self.now = self.now.max(due.unwrap_or_default());
        }
        due.is_some() || self.stamp > before
    }

    /// Crashes, and goes on as on workers that believe their cluster to use this format.
    #[doc(hidden)]
    pub fn restart_with_format(&mut self, format: u32) {
        self.format = format;
        self.crash();
    }

    /// Loses all that the tasks have not committed, and restores them from their changelogs.
    pub fn crash(&mut self) {
        let outgoing = self.planned.ancestry.iter().map(|ancestry| &ancestry.old);
        let all = outgoing
            .chain([&self.planned])
            .flat_map(|it| it.job.tasks().map(move |task| (it, task.0)));
        let tasks = all.map(|(planned, task)| self.take_over(self.follower(planned, task.index)?));
        self.tasks = tasks.collect::<Result<_, _>>().unwrap_or_else(|fault| panic!("{fault}"));
    }

    /// A new task that has replayed its changelog, as a standby has.
    fn follower(&self, planned: &Rc<PlannedJob>, index: u32) -> Result<Task, TaskError> {
        let is_replaced =
            planned.job.id != self.planned.job.id && self.planned.carryover().is_some();
        let definition = self.replaced.filter(|_| is_replaced).unwrap_or(self.definition);
        let mut task = Task::new(&definition, planned.clone(), index)?;
        task.attach(&self.memory);
        let changelog = self.log.get(&task.changelog()).into_iter().flat_map(|it| &it.slices);
        let last = changelog.clone().next_back();
        let start = last.map(|last| task.recent_start(last)).transpose()?.flatten();
        let mut recent = changelog.filter(|slice| Some(slice.mark.stamp) >= start);
        recent.try_for_each(|slice| task.replay(slice))?;
        Ok(task)
    }

    fn take_over(&self, mut task: Task) -> Result<Reader, TaskError> {
        task.fetch_indexes();
        supply(&self.log, &mut task)?;
        task.resume(1, None)?;
        task.note_format(self.format);
        task.note_job_outputs(&self.job_outputs);
        task.poll_rewound();
        task.follow_rescale(&self.catalog.jobs[&task.id().job]);
        let mut reader = Reader { task, feeds: Vec::new(), is_ready: false };
        reader.subscribe();
        Ok(reader)
    }

    /// About how many bytes of state the tasks hold now.
    pub fn state_bytes(&self) -> u64 {
        self.tasks.iter().map(|reader| reader.task.state_bytes()).sum()
    }

    /// About how much memory the tasks take now.
    pub fn memory_bytes(&self) -> u64 {
        self.tasks.iter().map(|reader| reader.task.memory_bytes()).sum()
    }

    /// How many bytes of changelog the tasks need now, which is the most that a
    /// [crash](Rehearsal::crash) would replay.
    pub fn changelog_bytes(&self) -> usize {
        let own = self.tasks.iter().map(|reader| reader.task.changelog());
        let tags = own.chain(self.planned.job.lineage.changelogs.iter().copied());
        let tails = tags.filter_map(|tag| self.log.get(&tag));
        tails.flat_map(|tail| &tail.slices).map(|slice| slice.data.len()).sum()
    }

    /// How many bytes of the log the tasks have read for their state, since they last started.
    pub fn restored_bytes(&self) -> u64 {
        self.tasks.iter().map(|reader| reader.task.restored_bytes).sum()
    }

    /// How many bytes of archives the log has now.
    pub fn archive_bytes(&self) -> usize {
        self.stored().filter(|it| is_archive(it.tag)).map(|slice| slice.data.len()).sum()
    }

    /// How many bytes of changelog the tasks have written in all, trimmed or not.
    pub fn changelog_bytes_written(&self) -> u64 {
        let tails = self.tasks.iter().filter_map(|reader| self.log.get(&reader.task.changelog()));
        tails.map(|tail| tail.total_bytes).sum()
    }

    /// All that is in the log now, tag by tag: records, changelogs and shuffled events. A test can
    /// pin these bytes, to learn when a change alters what the job stores.
    pub fn stored(&self) -> impl Iterator<Item = &Slice> {
        self.log.values().flat_map(|tail| &tail.slices)
    }

    /// The job and its tasks with all of their state, for a driver of another kind.
    #[doc(hidden)]
    pub fn into_tasks(mut self) -> (tagline_metadata::Job, Vec<Task>) {
        for Reader { task, .. } in &mut self.tasks {
            task.load_all_state();
            supply(&self.log, task).unwrap_or_else(|fault| panic!("{fault}"));
        }
        ((*self.planned.job).clone(), self.tasks.into_iter().map(|reader| reader.task).collect())
    }

    /// The first task, with all of its input offered.
    #[cfg(test)]
    pub(crate) fn into_first_task(mut self) -> Task {
        let mut reader = self.tasks.swap_remove(0);
        self.offer(&mut reader);
        reader.task
    }

    /// The tasks' clock, which moves only when all of them wait for it.
    #[doc(hidden)]
    pub fn now(&self) -> Duration {
        self.now
    }

    fn tag(&self, stream: &str, partition: u32) -> Tag {
        let tag = self.catalog.stream(stream).and_then(|it| it.tag(partition));
        tag.unwrap_or_else(|| panic!("the job has no partition {partition} of a stream {stream}"))
    }

    fn offer(&self, Reader { task, feeds, .. }: &mut Reader) {
        for (feed, tags, offered) in feeds {
            if !task.reads(*feed) {
                continue;
            }
            let tails = tags.iter().filter_map(|tag| self.log.get(tag));
            let new = tails
                .flat_map(|it| it.slices.iter().rev().take_while(|it| it.mark.stamp > *offered));
            let mut slices: Vec<_> = new.cloned().collect();
            slices.sort_by_key(Slice::position);
            task.offer(*feed, slices);
            *offered = self.stamp;
        }
    }

    fn append(&mut self, record: Vec<Part>) -> Stamp {
        self.stamp = self.stamp.plus(1);
        for Part { tag, count, data } in record {
            let tail = self.log.entry(tag).or_default();
            let (stamp, offset, bytes_before) = (self.stamp, tail.end_offset, tail.total_bytes);
            let logged_ms = self.logged as u64;
            let mark = SliceMeta {
                stamp,
                offset,
                count,
                logged_ms,
                peak_ms: 0,
                bytes_before,
                lead: self.lead,
            };
            (tail.end_offset, tail.total_bytes) =
                (mark.end_offset(), bytes_before + data.len() as u64);
            tail.slices.push_back(Slice { tag, shard: SHARD, mark, data });
        }
        self.stamp
    }
}
