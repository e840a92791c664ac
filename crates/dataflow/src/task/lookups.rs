//! Answering a node's questions about single keys, from committed state only.
//!
//! A task's memory is ahead of its commits. A table is read through its undo log, which shows it as of the last saved
//! commit. A process's answer is made from memory, and then kept until all that it could have seen is saved.
//! Neither is made before the task has saved the marker that the question names, which a replaced instance never does.
//! No event waits for a question, but one that must fetch state itself also waits for the blocks that are on their way.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use tagline_log::{ShardId, Stamp};
use tagline_metadata::{
    LOOKUP_TIMEOUT, LookupResult, LookupSubject, Release, TaskAnswer, TaskQuestion,
};
use tagline_state::encoding::{partition_hash, put};
use tagline_state::schema::facts::{escaped, values_of};
use tagline_state::schema::shape::Shape;

use super::Task;
use crate::graph::answerer::{Answerer, KeyOwner};
use crate::graph::division::{Division, KeyHasher};
use crate::task::commit::CommitPolicy;
use crate::task::lanes::Lanes;
use crate::task::marker::Markers;
use crate::task::plan::TaskPlan;
use crate::task::questions::Search;
use tagline_state::{Changelog, CommittedTable};

/// A table that nobody has asked about for this long stops keeping its undo log.
const IDLE_TIME: Duration = Duration::from_secs(60);
/// An answer travels beside its worker's markers, and a node hangs up on a message that is much larger.
const MAX_ANSWER_BYTES: usize = tagline_log::MAX_RECORD_BYTES;

/// A table that is being asked about.
struct AskedTable {
    /// One for each lane of its stage.
    parts: Vec<Rc<dyn CommittedTable>>,
    stage: usize,
    values: Shape,
    /// Set if each key's hash decides its task.
    hasher: Option<KeyHasher>,
    /// Its undo log has every unsaved change once commits are saved up to this place.
    readable_from: u64,
    asked_at: Duration,
}

/// A question that a task has yet to answer.
pub struct OpenQuestion {
    question: TaskQuestion,
    deadline: Duration,
    search: Search,
    /// A process's answer, after the place up to which commits must be saved first.
    unsaved: Option<(u64, Option<String>)>,
}

impl OpenQuestion {
    /// One that has just come.
    pub fn new(now: Duration, question: TaskQuestion) -> Self {
        Self { question, deadline: now + LOOKUP_TIMEOUT, search: Search::default(), unsaved: None }
    }

    /// Sees to it that no later instance of its task goes on with it.
    pub fn abandon(&mut self) {
        self.deadline = Duration::ZERO;
    }

    /// The id that its answer goes under.
    pub fn id(&self) -> u64 {
        self.question.id
    }
}

#[derive(Default)]
pub(super) struct AskedTables(BTreeMap<String, AskedTable>);

impl AskedTables {
    fn parts(&self) -> impl Iterator<Item = &Rc<dyn CommittedTable>> {
        self.0.values().flat_map(|table| &table.parts)
    }

    pub fn note_saved(&self, place: u64) {
        self.parts().for_each(|part| part.note_saved(place));
    }

    pub fn forget_idle(&mut self, now: Duration) {
        for (_, table) in self.0.extract_if(.., |_, it| now > it.asked_at + IDLE_TIME) {
            table.parts.iter().for_each(|part| part.keep_undo_log(false));
        }
    }
}

fn found(json: Option<String>, markers: &Markers) -> TaskAnswer {
    if let Some(bytes) = json.as_ref().map(String::len).filter(|&it| it > MAX_ANSWER_BYTES) {
        let most = MAX_ANSWER_BYTES >> 20;
        return TaskAnswer::Failed(format!(
            "the value has {bytes} bytes as JSON, and a lookup gives at most {most} MiB"
        ));
    }
    let found = |json| LookupResult::Found { json, position: markers.last_saved() };
    TaskAnswer::Final(json.map_or(LookupResult::NoEntry, found))
}

/// Has its changes committed without delay. Gives the place up to which commits must be saved for that.
fn commit_promptly(
    now: Duration,
    changelog: &Changelog,
    markers: &Markers,
    commit_policy: &mut CommitPolicy,
) -> u64 {
    let has_changes = changelog.pending_bytes() > 0;
    if has_changes {
        commit_policy.hurry(now);
    }
    markers.end() + u64::from(has_changes)
}

/// The process that has a key, or what to say if it is not in this task.
fn answerer_of<'a>(
    name: &str,
    key: &str,
    planned: &TaskPlan,
    lanes: &'a Lanes,
) -> Result<&'a Answerer, TaskAnswer> {
    let (graph, job) = (lanes.graph(), &planned.job.plan.name);
    let Some(at) = graph.answerers.iter().position(|it| it.name == name) else {
        return Err(TaskAnswer::Unknown(format!("job {job} has nothing to say of {name}")));
    };
    let Answerer { stage, owner, spell, .. } = &graph.answerers[at];
    let text = spell(key).map_err(|it| TaskAnswer::Final(LookupResult::OtherKeyForm(it)))?;
    let tasks = &planned.layout.stages[*stage];
    let (number, partition) = match *owner {
        KeyOwner::Partition(partitioner, inlet) => {
            let partitions = planned.partitions_of(&graph.inlets[inlet].stream);
            let partition = partitioner.partition(&text, partitions);
            (tasks.owners[partition as usize], Some(partition))
        }
        KeyOwner::ByShuffle if planned.is_placed_by_hash(*stage, lanes) => {
            (tasks.task_for(partition_hash(&text)), None)
        }
        KeyOwner::ByShuffle => {
            let why = format!("job {job} cannot tell which of its tasks has a key of {name}");
            return Err(TaskAnswer::Unknown(why));
        }
    };
    if tasks.first_task + number != planned.id.index {
        return Err(TaskAnswer::Elsewhere(tasks.first_task + number));
    }
    let mut lanes = lanes.iter().filter(|lane| lane.stage == *stage);
    let lane = lanes.find(|lane| partition.is_none_or(|it| lane.writable[0] == it));
    Ok(&lane.expect("a task has a lane for each of its partitions").graph.answerers[at])
}

impl TaskPlan {
    /// Whether each key of a stage is in the task that its hash leads to.
    fn is_placed_by_hash(&self, stage: usize, lanes: &Lanes) -> bool {
        let (graph, tasks) = (lanes.graph(), &self.layout.stages[stage]);
        let mut shuffles = graph.shuffles.iter().filter(|it| it.to == stage);
        let shares_partitions = tasks.tasks > tasks.partitions();
        stage > 0
            && !graph.rekeyed_stages.contains(&stage)
            && !(shares_partitions && shuffles.any(|it| self.routes_by_partition(graph, it.group)))
    }

    fn placement_checksum(&self, lanes: &Lanes) -> u32 {
        let (graph, mut facts) = (lanes.graph(), Vec::new());
        let partitions = |inlet: usize| self.partitions_of(&graph.inlets[inlet].stream);
        put(&mut facts, &self.job.plan.release.shape.get(Release::FORWARDING));
        graph.forwards.iter().for_each(|it| put(&mut facts, &partitions(it.inlet)));
        partition_hash(&facts)
    }
}

impl Task {
    /// The shard on which its last marker was saved.
    pub fn home(&self) -> ShardId {
        let last = Some(self.markers.last_saved()).filter(|it| it.stamp > Stamp::ZERO);
        last.map_or(self.markers.tag().anchor(), |it| it.shard)
    }

    /// Whether it has heard that the marker which a question names is saved.
    pub fn has_reached(&self, question: &TaskQuestion) -> bool {
        self.markers.last_saved().stamp >= question.changelog_end
    }

    /// Goes on with a question, between two turns. If that is pending, call it again once a marker has been saved or
    /// a fetch supplied, and see to whatever has become [due](Task::due) or is to be [fetched](Task::poll_fetch).
    pub fn answer(&mut self, now: Duration, open: &mut OpenQuestion) -> Poll<TaskAnswer> {
        if now >= open.deadline || self.handover.is_paused() || self.is_moving_state() {
            return Poll::Ready(TaskAnswer::NotNow);
        } else if !(self.has_reached(&open.question)
            && self.hold_tracker.is_confirmed(&self.markers))
        {
            return Poll::Pending;
        } else if self.step.is_deferring() && self.is_fetching() && open.unsaved.is_none() {
            // Those events go on once nothing is being fetched, which questions must not put off again and again.
            return Poll::Pending;
        }
        let TaskQuestion { subject, key, .. } = &open.question;
        let name = match subject {
            LookupSubject::Table(name) => return self.read_table(now, name, key),
            LookupSubject::Process(name) => name,
        };
        if open.unsaved.is_none() {
            let key = String::from_utf8_lossy(key);
            let answerer = match answerer_of(name, &key, &self.planned, &self.lanes) {
                Ok(answerer) => answerer,
                Err(answer) => return Poll::Ready(answer),
            };
            let search = (&mut open.search, open.deadline - now);
            let json =
                std::task::ready!(self.searcher.answer(search, (answerer, &key), &self.changelog));
            open.unsaved = Some((
                commit_promptly(now, &self.changelog, &self.markers, &mut self.commit_policy),
                json,
            ));
        }
        match open.unsaved.take_if(|it| self.markers.committed_to() >= it.0) {
            Some((_, json)) => Poll::Ready(found(json, &self.markers)),
            None => Poll::Pending,
        }
    }

    fn read_table(&mut self, now: Duration, name: &str, key: &[u8]) -> Poll<TaskAnswer> {
        if !self.asked_tables.0.contains_key(name) {
            // A release that has the table may be on its way.
            let Some(table) = self.open_table(now, name) else {
                return Poll::Ready(TaskAnswer::NotNow);
            };
            self.asked_tables.0.insert(name.into(), table);
        }
        self.asked_tables.0.get_mut(name).expect("it was opened").asked_at = now;
        let table = &self.asked_tables.0[name];
        if self.markers.committed_to() < table.readable_from {
            return Poll::Pending;
        }
        for part in &table.parts {
            if let Some(value) = std::task::ready!(part.get(key)) {
                let mut json = Vec::new();
                return Poll::Ready(match table.values.take_as_json(&mut &value[..], &mut json) {
                    Ok(()) => {
                        found(Some(String::from_utf8(json).expect("JSON is UTF-8")), &self.markers)
                    }
                    Err(misfit) => TaskAnswer::Failed(misfit.to_string()),
                });
            }
        }
        let stage = &self.planned.layout.stages[table.stage];
        Poll::Ready(
            match table.hasher.as_ref().map(|it| stage.first_task + stage.task_for(it(key))) {
                Some(owner) if owner == self.planned.id.index => found(None, &self.markers),
                Some(owner) => TaskAnswer::Elsewhere(owner),
                None => TaskAnswer::NotHere(self.planned.placement_checksum(&self.lanes)),
            },
        )
    }

    fn open_table(&mut self, now: Duration, name: &str) -> Option<AskedTable> {
        let stores = self.lanes.iter().flat_map(|lane| &lane.graph.stores);
        let stores = Vec::from_iter(stores.filter(|it| it.name == name && it.committed.is_some()));
        let (stage, shape) = (stores.first()?.stage, &self.planned.job.plan.release.shape);
        let hasher = match &stores[0].division {
            Division::ByKey(hasher) if self.planned.is_placed_by_hash(stage, &self.lanes) => {
                Some(hasher.clone())
            }
            _ => None,
        };
        let values = Shape::of_subject(shape, &values_of(&escaped(name)));
        let parts = Vec::from_iter(stores.iter().filter_map(|it| it.committed.clone()));
        parts.iter().for_each(|part| part.keep_undo_log(true));
        let readable_from =
            commit_promptly(now, &self.changelog, &self.markers, &mut self.commit_policy);
        Some(AskedTable { parts, stage, values, hasher, readable_from, asked_at: now })
    }
}
