//! What a job's definition builds: inlets, operators, stores, and the shuffles between stages.
//!
//! A *stage* is everything that lies the same number of shuffles from the sources. Every task
//! builds the whole graph, for each of its partitions, and runs only its own stage of it. So a
//! job's closures need not be `Send` or `Clone`, and operators own their state outright.

pub(crate) mod annex;
pub(crate) mod answerer;
pub(crate) mod batch;
pub(crate) mod blocked_events;
pub(crate) mod cluster_format;
mod context;
pub(crate) mod division;
pub(crate) mod forward;
pub(crate) mod idleness;
pub(crate) mod inline_watermarks;
pub(crate) mod input_meter;
pub(crate) mod keeping;
pub(crate) mod key_sampler;
pub(crate) mod key_warmer;
mod operator;
pub(crate) mod outbox;
pub(crate) mod shuffle;
pub mod task_schemas;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tagline_batch::{BatchError, Columns, Records};
use tagline_metadata::{Priority, Release};
use tagline_state::schema::conversion::DeclaredConversion;
use tagline_state::schema::probe::Schema;
use tagline_state::schema::stored_type::StoredType;
use tagline_state::schema::unreached_parts::Findings;
use tagline_state::{CommittedTable, Data, Grace, SharedStore, Time, View};

use crate::api::arrivals::Arrivals;
use crate::initial_values::InitialGaps;
use crate::message::{Message, WatermarkCap};
use crate::replay::InputSpan;
use crate::watermark::Watermark;
use division::Division;
use forward::{Forward, Mover};
use input_meter::InputMeter;
use shuffle::Shuffle;

pub(crate) use context::position_of;
pub use context::{OperatorContext, Origin, StreamRecord};
pub(crate) use operator::Downstream;
pub use operator::{Due, Operator};

/// The first format in which tasks announce their progress to the readers of their outputs.
pub const ANNOUNCEMENT_FORMAT: u32 = 22;

/// The first format in which they tell each other their positions in the log.
pub(crate) const POSITIONS_FORMAT: u32 = 22;

/// A job's parameters, as given on the command line.
pub type Params = BTreeMap<String, String>;

/// A task reads all its inputs of one feed together, so they keep the log's order among them.
/// Earlier feeds are served first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum InputGroup {
    /// In the total order.
    Ordered,
    /// Each shard's records as they come.
    Ahead,
    /// Like `Ahead`, for what other tasks of the first stage [forward](crate::api::Keyed::partitioned_by).
    Forwarded,
    /// Like `Ahead`, for partial aggregates, which must not delay anything else.
    Bulk,
    /// The inputs or shuffles that came with this version of the job's state. In an older feed they would
    /// start at its cursor, which may be past their first records.
    Added {
        /// The version of the state that added them.
        version: u32,
        /// Whether they are read in the order of positions.
        is_ordered: bool,
    },
    /// Like `Ahead`, for the records that later stages have [rejected](crate::Job::reject).
    #[serde(with = "tagline_log::format::VariantSince::<22>")]
    ReturnedRejects(()),
}

impl InputGroup {
    /// Whether its slices come in the order of positions, instead of ahead.
    pub fn is_ordered(self) -> bool {
        matches!(self, Self::Ordered | Self::Added { is_ordered: true, .. })
    }
}

/// A stream that the job reads.
pub struct SourceNode {
    /// The name of the stream that it reads.
    pub stream: String,
    /// Where the job starts in its partitions.
    pub starts: crate::StartOffsets,
    /// What it measures of its records, for the job's status.
    pub meter: Rc<InputMeter>,
    /// The feed through which it is read.
    pub feed: InputGroup,
    /// The feed that the job asked for: see `Graph::order_sources`.
    pub asked_feed: InputGroup,
    /// Its partition's watermark.
    pub clock: Watermark,
    /// How far that stays behind its events' times.
    pub lateness: Time,
    /// What `clock` would show, if a leap of the clocks did not hold it back.
    pub uncapped: Watermark,
    /// Whether its records wait after a leap of the clocks, until that is believed or taken back.
    pub has_probation: bool,
    /// Whether its watermark alone waits for that.
    pub is_provisional: bool,
    /// If it is read as a table: the [position](OperatorContext::position) below which all of it has been pushed on.
    pub frontier: Option<Watermark>,
    /// Set if its watermark may move on while the partition is silent.
    pub idleness: Option<idleness::Idleness>,
    /// See [`Source::following_log_clock`](crate::api::Source::following_log_clock).
    pub follows_log_clock: bool,
    /// Whether its events are known to have the times at which they were logged.
    pub is_timed_by_log: bool,
    /// See [`Source::in_order_of_logging`](crate::Source::in_order_of_logging).
    pub is_in_order_of_logging: bool,
    /// Decodes its records.
    pub intake: Box<dyn Intake>,
    /// What the job said with [`Source::priority`](crate::api::Source::priority).
    pub stated_priority: Option<Priority>,
    /// Whether its events can reach a sink without passing through a window.
    pub is_awaited: bool,
    /// Whether the events of another input wait for its own, but only for the grace.
    pub is_joined: bool,
    /// Whether any events do, as its own may in a self-join or in a search for duplicates.
    pub feeds_aged_state: bool,
}

impl SourceNode {
    /// Whether it takes its watermark from the job that writes its stream, for the batches that are announced.
    pub fn follows_writer(&self) -> bool {
        self.clock.is_awaited() && !self.is_timed_by_log && self.frontier.is_none()
    }

    /// The watermark that it has yet to catch up with, if any.
    pub fn held_back_from(&self) -> Option<Time> {
        Some(self.uncapped.get()).filter(|&uncapped| uncapped > self.clock.get())
    }

    /// As the job has stated, or else urgent if an output waits for its events, and bulk if none does. An input
    /// of a join is never bulk, since its partners would age while nodes held it back.
    pub fn priority(&self) -> Priority {
        let derived = if self.is_awaited { Priority::Urgent } else { Priority::Bulk };
        let lowest = if self.is_joined { Priority::Normal } else { Priority::Bulk };
        self.stated_priority.unwrap_or(derived).min(lowest)
    }
}

/// What is left of a slice's records.
pub enum Unpacked<'a> {
    /// Those of a plain Kafka batch.
    Records(Records<'a>),
    /// The rows from the one with this index on.
    Columns(Columns<'a>, usize),
}

/// What makes events of one partition's records.
pub trait Intake {
    /// Decodes one record, and pushes it on. Like the other methods that decode, it does nothing with a record for
    /// which the task must first [get a schema](task_schemas::TaskSchemas::wanted).
    fn push(&mut self, step: &mut OperatorContext, message: &Message<'_>, cap: WatermarkCap);

    /// Decodes one record only for the watermark that it brings. A record that would be rejected has none.
    fn peek(
        &mut self,
        step: &mut OperatorContext,
        message: &Message<'_>,
        cap: WatermarkCap,
    ) -> Option<Time>;

    /// Says whether the events that are pushed or released from now on leave the watermark where it is.
    fn hold_watermark(&mut self, is_held: bool);

    /// The offsets of the records of its batch that are not released yet. If `offset` is not the first of those, it
    /// first drops the batch, and begins an empty one there.
    fn seek(&mut self, offset: u64) -> Range<u64>;

    /// Adds so many records to a batch that has not run ahead yet. No jump of the clocks affects them, and they
    /// were logged at this time. The context's origin must be in their partition, here and below.
    fn decode(
        &mut self,
        step: &mut OperatorContext,
        records: &mut Unpacked<'_>,
        count: usize,
        logged: Time,
    ) -> Result<(), BatchError>;

    /// Lets the batch run ahead: see `graph/batch.rs`.
    fn run_ahead(&mut self, step: &mut OperatorContext);

    /// As [`Intake::decode`] and [`Intake::run_ahead`], for a batch of their own that is only scouted, and that starts at
    /// the context's origin. Says no if it had to stop at a schema that is not known yet.
    fn scout(
        &mut self,
        step: &mut OperatorContext,
        records: &mut Unpacked<'_>,
        count: usize,
        logged: Time,
        scouting: &mut batch::Scouting,
    ) -> Result<bool, BatchError>;

    /// Releases one record or more of those before offset `end`, which were logged at this time. Keeps `shown` at
    /// its watermark, and gives the next offset.
    fn release(
        &mut self,
        step: &mut OperatorContext,
        end: u64,
        logged: Time,
        shown: &Watermark,
    ) -> u64;
}

/// A stream that a stage writes. There is one for each sink.
pub struct Output {
    /// The stage that writes it.
    pub stage: usize,
    /// The stream's name.
    pub stream: String,
    /// The schema of its values, if they are Avro or Protobuf.
    pub schema: Option<Rc<crate::api::OutputSchema>>,
    /// The same for its keys.
    pub key_schema: Option<Rc<crate::api::OutputSchema>>,
    /// One of the shuffles that brought its events to the stage.
    pub shuffle: Option<usize>,
    /// The watermark of its events.
    pub clock: Watermark,
}

/// The way for a sink's records to a later stage, in case that has to write them.
pub(crate) struct Detour {
    /// The inlets whose events come to the sink without passing through a window.
    pub origins: Vec<usize>,
    /// Has the stage with this number write them.
    pub take: Box<dyn FnOnce(usize)>,
}

/// One piece of a stage's state.
pub struct NamedStore {
    /// The stage that keeps it.
    pub stage: usize,
    /// The name by which later versions of the job find it.
    pub name: String,
    /// What kind of state it is, such as "a table".
    pub(crate) kind: String,
    /// What becomes of its entries if a job that replaces this one cannot take them.
    pub(crate) keeping: keeping::Keeping,
    /// Its entries.
    pub store: SharedStore,
    /// Where a table keeps all but its newest entries.
    pub overflow: Option<SharedStore>,
    pub(crate) annexes: Vec<annex::Annex>,
    /// Shows its entries to those who do not know their types.
    pub view: View,
    /// The watermark of each input of its operator.
    pub inputs: Vec<Watermark>,
    /// How many shuffles the job had declared before it.
    pub shuffles_before: usize,
    /// How a rescale shares its entries among the new tasks.
    pub division: Division,
    /// Whether it is a plain table, whose entries never expire.
    pub is_table: bool,
    /// Set if lookups can read it.
    pub(crate) committed: Option<Rc<dyn CommittedTable>>,
}

impl NamedStore {
    /// The store, and its overflow if it has one.
    pub fn parts(&self) -> impl Iterator<Item = &SharedStore> {
        [&self.store].into_iter().chain(&self.overflow)
    }
}

type OptionalStore = Box<dyn FnOnce(&mut Graph)>;

/// Takes one value from the front of some bytes.
pub type Skip = fn(&mut &[u8]) -> Result<(), tagline_state::encoding::DecodeError>;

/// All that a job's function has declared: sources, operators, state, shuffles and sinks.
#[derive(Default)]
pub struct Graph {
    /// Its sources.
    pub inlets: Vec<SourceNode>,
    /// Each inlet's watermark as operators see it, which is behind the inlet's own while events are
    /// [deferred](OperatorContext::deferred).
    pub source_clocks: Vec<Watermark>,
    /// The ways from one stage to a later one.
    pub shuffles: Vec<Shuffle>,
    /// The places that send misplaced events to their own partition.
    pub forwards: Vec<Forward>,
    /// The processes whose state can follow its keys to other partitions.
    pub movers: Vec<Mover>,
    /// The processes that answer for their keys, in all stages.
    pub(crate) answerers: Vec<answerer::Answerer>,
    /// How many operators rely on forwarding to bring each key's events together, movable or not.
    pub(crate) keyed_by_forwarding: usize,
    /// The stages that have only one task, since events pass through them between two shuffles, or since they
    /// send a serial one.
    pub narrow_stages: BTreeSet<usize>,
    /// The stages in which the job has given up the order between tasks.
    pub(crate) unordered_stages: BTreeSet<usize>,
    /// The stages in which the job takes events to be partitioned by a key, without shuffling them by it.
    pub(crate) rekeyed_stages: BTreeSet<usize>,
    /// One for each sink.
    pub outputs: Vec<Output>,
    /// Where the first task puts the records that later steps [reject](crate::Job::reject), if any step does.
    pub(crate) returned_rejects: Option<Downstream<crate::api::RejectedRecord>>,
    /// Whether the job wants the keys and values of its rejects.
    pub(crate) keeps_rejected_contents: Rc<std::cell::Cell<bool>>,
    /// The shuffles that feed a process with [position timers](crate::PositionTimers).
    pub(crate) positioned_shuffles: BTreeSet<usize>,
    /// See [`PositionTimers::passed`](crate::PositionTimers::passed).
    pub(crate) passed: Rc<std::cell::Cell<Time>>,
    /// One for each output, until the job's function has returned.
    pub(crate) detours: Vec<Detour>,
    /// Each with its stage, upstream first.
    pub operators: Vec<(usize, Rc<RefCell<dyn Operator>>)>,
    /// The state of all stages.
    pub stores: Vec<NamedStore>,
    pub(crate) cluster_format: cluster_format::ClusterFormat,
    pub(crate) key_warmer: Rc<key_warmer::KeyWarmer>,
    /// Each may add a store once the job's function has returned.
    pub(crate) optional_stores: Vec<OptionalStore>,
    /// The clock of each place where two streams meet.
    pub(crate) merges: Vec<Watermark>,
    /// The clock of each window and join that asks for [stamps](OperatorContext::stamp).
    pub(crate) stamp_readers: Vec<Watermark>,
    /// The clock of each window, set of timers or other step that acts on event time.
    pub(crate) time_readers: Vec<Watermark>,
    /// Sets of inlets whose partitions are joined one to one.
    pub aligned: Vec<Vec<usize>>,
    /// What the stages are called in the names of tasks.
    pub stage_names: Vec<String>,
    /// `None` to mark whenever there is output.
    pub marker_interval: Option<Duration>,
    /// How long changelogs are kept after a takeover has stopped needing them.
    pub history: Duration,
    /// Each a stream, a partition, and the offset below which an operator has agreed to do without lost records.
    pub(crate) accepted_losses: Vec<(String, u32, u64)>,
    /// How old state must be, beyond its lifetime, before it is let go.
    pub grace: Grace,
    /// The times of the events that have lately reached each process that waits for older ones, after its stage.
    pub(crate) arrivals: Vec<(usize, Rc<RefCell<Arrivals>>)>,
    /// The stores that have archives, each after its stage.
    pub(crate) archives: Vec<(usize, crate::api::SharedArena)>,
    /// See [`Job::grace_between`](crate::Job::grace_between).
    pub promised_grace: Grace,
    /// Each call of [`Job::former_default`](crate::Job::former_default): the state, the parameter and its value.
    pub(crate) former_defaults: Vec<[String; 3]>,
    /// See [`Job::horizon`](crate::Job::horizon).
    pub horizon: Grace,
    /// Age is sent through shuffles as far as this stage.
    pub last_aged_stage: usize,
    /// From format 22 on, it is also sent as far as this one, which announces it to the readers of an output.
    pub(crate) last_announcing_stage: usize,
    /// For each state that waits for age: its stage, and the place in `stores` of a store of its operator.
    pub(crate) age_readers: Vec<(usize, usize)>,
    /// Whether it sets late events apart anywhere.
    pub(crate) splits_late: bool,
    /// The stores whose values end in a stamp, each with what takes the rest of a value from some bytes.
    pub stamped_stores: Vec<(String, Skip)>,
    /// Whether anything in any stage waits for age.
    pub reads_age: bool,
    /// For each state that is held for the grace: its stage, and for how much longer it is held.
    pub lifetimes: Vec<(usize, Time)>,
    /// The values of the parameters that are not adjustable.
    pub fixed: Params,
    /// The names of those that are.
    pub adjustable: Vec<String>,
    /// Subjects and facts for the [shape](Graph::shape), such as the size of a window.
    pub constants: Vec<(String, String)>,
    /// What the job has said about the state that it inherits.
    pub conversions: Vec<DeclaredConversion>,
    /// The inherited stores that it has declared it no longer needs.
    pub dropped_states: Vec<String>,
    /// The same for fields of stored types.
    pub dropped_fields: Vec<String>,
    /// The same for outputs.
    pub dropped_outputs: Vec<String>,
    pub(crate) initial_gaps: InitialGaps,
    /// See [`Job::close_sessions_at_once`](crate::Job::close_sessions_at_once).
    pub(crate) closes_sessions_at_once: bool,
    /// Why an operator cannot be built as the job asks.
    pub(crate) refusal: Option<String>,
    /// Set if its states are not to be known by their names to a job that replaces it.
    pub(crate) identify: Option<keeping::Identify>,
    /// The places in `stores` of those that each process has made.
    pub(crate) processes: Vec<Range<usize>>,
    /// The stage and the input's clock of each process that announces its keys.
    pub(crate) announcing_inputs: Vec<(usize, Watermark)>,
    pub(crate) table_joins: Vec<keeping::TableJoin>,
    /// The part of its inputs that it takes.
    pub span: InputSpan,
    /// The types of the stores' keys and values, each under its subject.
    types: Vec<(String, StoredType)>,
}

impl Graph {
    /// Adds a store of this `kind`, with keys `K` and values `V`.
    pub fn keep<K: Data, V: Data>(
        &mut self,
        (stage, kind, name): (usize, &str, &str),
        store: SharedStore,
        view: View,
    ) {
        let number = 1 + self.stores.iter().filter(|it| it.stage == stage).count();
        let subject = format!("state {name:?}");
        self.types.push((format!("{subject} key"), StoredType::of::<K>()));
        self.types.push((format!("{subject} value"), StoredType::of::<V>()));
        self.constants.push((subject, format!("{kind}, number {number} in stage {stage}")));
        let (name, shuffles_before) = (name.into(), self.shuffles.len());
        let (division, is_table) = (Division::UNDECLARED, kind == "a table");
        self.stores.push(NamedStore {
            stage,
            name,
            kind: kind.into(),
            keeping: Default::default(),
            store,
            overflow: None,
            annexes: Vec::new(),
            inputs: Vec::new(),
            view,
            shuffles_before,
            division,
            is_table,
            committed: None,
        });
    }

    /// Says where the events come from that fill the store that was kept last.
    pub(crate) fn feed_last(&mut self, inputs: &[Watermark]) {
        self.stores.last_mut().expect("one was kept").inputs = inputs.into();
    }

    /// Notes that something in this stage waits for age: the operator that keeps the next store.
    pub fn read_age(&mut self, stage: usize) {
        self.reads_age = true;
        self.age_readers.push((stage, self.stores.len()));
        self.last_aged_stage = self.last_aged_stage.max(stage);
    }

    /// Whether age is sent as far as this stage, for the sake of the readers of an output.
    pub(crate) fn announces_age_from(&self, stage: usize) -> bool {
        stage <= self.last_announcing_stage && self.cluster_format.has(ANNOUNCEMENT_FORMAT)
    }

    /// Whether tasks tell each other their positions in the log, and those of the events that they forward.
    pub(crate) fn tracks_positions(&self) -> bool {
        !self.positioned_shuffles.is_empty() && self.cluster_format.has(POSITIONS_FORMAT)
    }

    /// Events that wait in a sorter would be overtaken by the positions that cover them.
    pub(crate) fn check_position_timers(&self) -> Result<(), crate::error::PlanError> {
        let mut members =
            self.positioned_shuffles.iter().flat_map(|&it| self.members(self.shuffles[it].group));
        match members.any(|it| self.shuffles[it].received.wants_order()) {
            true => Err(crate::error::PlanError::Unfit(
                "position timers cannot follow a shuffle whose events wait for the watermark"
                    .into(),
            )),
            false => Ok(()),
        }
    }

    /// Whether any input is read as a table.
    pub fn reads_tables(&self) -> bool {
        self.inlets.iter().any(|it| it.frontier.is_some())
    }

    /// Whether a clock shows a table's frontier, and so not event time.
    pub fn is_frontier(&self, clock: &Watermark) -> bool {
        self.inlets.iter().flat_map(|it| &it.frontier).any(|it| clock.follows(it))
    }

    /// The streams that a stage writes.
    pub fn written_by(&self, stage: usize) -> impl Iterator<Item = &str> {
        self.outputs.iter().filter(move |it| it.stage == stage).map(|it| it.stream.as_str())
    }

    /// How many stages it has.
    pub fn stages(&self) -> usize {
        self.shuffles.iter().map(|shuffle| shuffle.to + 1).max().unwrap_or(1)
    }

    /// The types of all state and shuffled events, each under its subject.
    pub fn stored_types(&self) -> impl Iterator<Item = (String, StoredType)> {
        let shuffles = self.shuffles.iter().enumerate();
        let events = shuffles.map(|(number, it)| (format!("shuffle {number} event"), it.event));
        self.types.iter().cloned().chain(events).chain(self.forwarded_types())
    }

    /// How each of those is stored, and the path of a part of it for which that is not known.
    pub fn anatomies(&self) -> Vec<(String, Schema, Option<String>)> {
        let all = Vec::from_iter(self.stored_types().map(|(_, it)| (it.findings)()));
        let complete = |((subject, _), findings): (_, &Findings)| {
            let (anatomy, unknown) = findings.complete(&all);
            (subject, anatomy, unknown.map(String::from))
        };
        self.stored_types().zip(&all).map(complete).collect()
    }

    /// What must stay the same for a job's cursors and state to keep their meaning.
    pub fn shape(&self) -> BTreeMap<String, String> {
        let mut facts = self.constants.clone();
        for SourceNode { stream, asked_feed: feed, .. } in &self.inlets {
            facts.push((format!("input {stream}"), format!("read {feed:?}")));
        }
        for (number, it) in self.shuffles.iter().enumerate() {
            let Shuffle { from, to, feed, .. } = it;
            let time = if it.received.grain().is_some() { "with" } else { "without" };
            let mut fact = format!("from stage {from} to {to}, read {feed:?}, {time} watermarks");
            if it.received.needs_order() {
                fact += ", in their order";
            }
            if it.received.needs_stamps() {
                fact += ", with each event's own";
            }
            if it.received.needs_positions() {
                fact += ", with each event's position in the log";
            }
            if it.is_serial {
                fact += ", and every rise of them in line";
            }
            if it.apart_after.is_some() {
                fact += ", apart from those that other shuffles feed";
            }
            if it.group != number {
                fact += &format!(", together with shuffle {}", it.group);
            }
            facts.push((format!("shuffle {number}"), fact));
        }
        facts.extend(self.forwarding_facts());
        if self.returned_rejects.is_some() {
            facts.push((Release::RETURNED_REJECTS.into(), "sent to the first task".into()));
        }
        for stage in &self.narrow_stages {
            facts.push((format!("stage {stage}"), "run by one task".into()));
        }
        for Output { stage, stream, .. } in self.outputs.iter().filter(|it| it.stage > 0) {
            facts.push((format!("output {stream}"), format!("written by stage {stage}")));
        }
        for (subject, anatomy, _) in self.anatomies() {
            facts.extend(anatomy.into_iter().map(|(path, fact)| (subject.clone() + &path, fact)));
        }
        // Two stores may share a name, and two sinks a stream.
        let mut shape = BTreeMap::<_, String>::new();
        for (subject, fact) in facts {
            shape.entry(subject).and_modify(|it| *it += &format!(", and {fact}")).or_insert(fact);
        }
        shape
    }
}
