//! A job's committed state as of one position.
//!
//! A marker's position is above that of every input that it covers. So the markers at or below
//! any position are a consistent cut: no task has seen an effect whose cause is outside it.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use serde::Serialize;
use serde_json::value::RawValue;
use tagline_log::{Client, Failure, Position, ReadSpec, ShardId, Tag, TagInfo};
use tagline_metadata::Job;
use tagline_state::{Fetch, Time};

use super::{InspectError, as_text, replay};
use crate::api::Definition;
use crate::plan::PlannedJob;
use crate::task::{Task, TaskError};

/// How often the present is tried for, if the job trims it away while it is being read.
const ATTEMPTS: usize = 3;
/// How many parts of old changelogs are read at once for each task.
const READS_AT_ONCE: usize = 4;

/// Which state is wanted.
#[derive(Clone, Debug, Default)]
pub struct StateQuery {
    /// Only the entries with this key, written as in JSON. A string needs no quotes.
    pub key: Option<String>,
    /// Only the entries of the state with this name.
    pub store: Option<String>,
    /// The stage whose tasks are read. By default the last that has state or, if a key is given, that key.
    pub stage: Option<String>,
    /// By default, a position above every commit that has been acknowledged.
    pub at: Option<Position>,
    /// Whether to read archives too, which is done whole.
    pub reads_archives: bool,
}

impl StateQuery {
    fn wants(&self, store: &str) -> bool {
        self.store.as_ref().is_none_or(|wanted| wanted == store)
    }
}

/// What a stage's tasks had committed at a position.
#[derive(Debug, Default, Serialize)]
pub struct StateView {
    /// The position.
    #[serde(serialize_with = "as_text")]
    pub position: Position,
    /// By store, then by the key's text, shorter first.
    pub entries: Vec<StateEntry>,
    /// The stores whose archives were not read, and may have more entries.
    #[serde(skip)]
    pub unread_archives: BTreeSet<String>,
}

/// One entry of a table, a window or a set of timers.
#[derive(Debug, Serialize)]
pub struct StateEntry {
    /// The name that the job gave its state.
    pub store: String,
    /// The task that has it, unless it comes from a lookup.
    pub task: Option<String>,
    /// Its key.
    pub key: Box<RawValue>,
    /// The event time at which it falls due or expires, if it does.
    pub until_ms: Option<Time>,
    /// Its value.
    pub value: Box<RawValue>,
}

/// Rebuilds the state of one stage of `job`, in this process, from its markers.
pub async fn state(
    client: &Client,
    definition: &Definition,
    job: &Arc<Job>,
    query: &StateQuery,
) -> Result<StateView, InspectError> {
    let mut planned = Rc::new(PlannedJob::new(job.clone())?);
    if let Some(ancestry) = planned.ancestry.as_ref().filter(|_| !job.is_on_duty(0)) {
        planned = ancestry.old.clone();
    }
    let mut view = StateView::default();
    for stage in choose_stages(&planned, query)? {
        let mut unread = view.unread_archives;
        view = read_stage(client, definition, &planned, stage, query).await?;
        view.unread_archives.append(&mut unread);
        if !view.entries.is_empty() || query.key.is_none() {
            break;
        }
    }
    Ok(view)
}

async fn read_stage(
    client: &Client,
    definition: &Definition,
    planned: &Rc<PlannedJob>,
    number: usize,
    query: &StateQuery,
) -> Result<StateView, InspectError> {
    let stage = &planned.layout.stages[number];
    let tasks = stage.first_task..stage.first_task + stage.tasks;
    let mut attempts = 1..ATTEMPTS;
    loop {
        let changelogs =
            client.trace(&Vec::from_iter(tasks.clone().map(|it| planned.changelog(it)))).await?;
        let position = choose_position(&changelogs.concat(), query.at)?;
        let read = |index| read_task(client, definition, planned, number, index, position, query);
        match try_join_all(tasks.clone().map(read)).await {
            Ok(parts) => {
                let mut view = StateView { position, ..StateView::default() };
                for mut part in parts {
                    view.entries.append(&mut part.entries);
                    view.unread_archives.append(&mut part.unread_archives);
                }
                view.entries.sort_by(|a, b| a.order().cmp(&b.order()));
                return Ok(view);
            }
            Err(InspectError::NotRetained { .. })
                if query.at.is_none() && attempts.next().is_some() => {}
            Err(error) => return Err(error),
        }
    }
}

impl StateEntry {
    fn order(&self) -> (&str, usize, &str, Option<Time>) {
        (&self.store, self.key.get().len(), self.key.get(), self.until_ms)
    }
}

/// The stages that may have what is wanted, the last first.
fn choose_stages(planned: &PlannedJob, query: &StateQuery) -> Result<Vec<usize>, InspectError> {
    let stages = super::Outline::of(&planned.job).stages;
    let unknown = |what: String, known: Vec<&str>| {
        InspectError::Unknown(format!("the job has no {what}; it has {}", known.join(", ")))
    };
    let stores = Vec::from_iter(stages.iter().flat_map(|it| &it.stores).map(String::as_str));
    if let Some(store) = query.store.as_deref().filter(|it| !stores.contains(it)) {
        return Err(unknown(format!("state {store}"), stores));
    }
    let Some(name) = &query.stage else {
        let has_some = |&at: &usize| stages[at].stores.iter().any(|it| query.wants(it));
        return Ok((0..stages.len())
            .rev()
            .filter(|at| stores.is_empty() || has_some(at))
            .collect());
    };
    let names = Vec::from_iter(stages.iter().map(|stage| stage.name.as_str()));
    let found = names.iter().position(|it| it == name);
    Ok(vec![found.ok_or_else(|| unknown(format!("stage {name}"), names))?])
}

fn choose_position(
    changelogs: &[(ShardId, TagInfo)],
    at: Option<Position>,
) -> Result<Position, InspectError> {
    let last = |(shard, it): &(_, TagInfo)| Some(Position { stamp: it.last?.stamp, shard: *shard });
    let last = changelogs.iter().filter_map(last).max().unwrap_or_default();
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    match at {
        Some(at) if at > last && u128::from(at.stamp.0) > now.as_nanos() => {
            Err(InspectError::Unknown(format!("position {at} is in the future")))
        }
        at => Ok(at.unwrap_or(last)),
    }
}

async fn read_task(
    client: &Client,
    definition: &Definition,
    planned: &Rc<PlannedJob>,
    stage: usize,
    index: u32,
    position: Position,
    query: &StateQuery,
) -> Result<StateView, InspectError> {
    let name = &planned.job.plan.tasks[index as usize].name;
    let changelog = planned.changelog(index);
    let begin = || Ok((Task::new(definition, planned.clone(), index)?, 0));
    let replayed = replay(client, changelog, position.stamp, begin, |(task, markers), slice| {
        if slice.position() > position {
            return Ok(());
        }
        *markers += 1;
        task.replay(slice)
    });
    let not_retained = || InspectError::NotRetained { position, task: name.clone() };
    let explain = |fault| match fault {
        TaskError::Lost(_) => not_retained(),
        other => other.into(),
    };
    let (mut task, markers) = replayed.await.map_err(explain)?;
    // With no marker to go by, the task either had made none yet, or has trimmed them all.
    if markers == 0 && has_trimmed(client, changelog).await? {
        return Err(not_retained());
    }
    if task.is_inheriting() {
        return Err(not_retained());
    } else if task.is_closed() || stage == 0 && task.was_moving_state() {
        return Err(InspectError::Rescaling);
    }
    task.fetch_indexes();
    fetch_inherited(client, &mut task).await.map_err(explain)?;
    task.resume(0, None).map_err(explain)?;
    let mut unread_archives = BTreeSet::new();
    for (store, arena) in task.archived_stores(stage).into_iter().filter(|it| query.wants(it.0)) {
        match query.reads_archives {
            true => arena.borrow_mut().fetch_whole_archive(),
            false => _ = unread_archives.insert(store.into()),
        }
    }
    task.load_all_state();
    fetch_inherited(client, &mut task).await.map_err(explain)?;
    let entry = |(store, (key, until_ms, value))| StateEntry {
        store,
        task: Some(name.clone()),
        key,
        until_ms,
        value,
    };
    let entries = task.view(stage, query.key.as_deref()).into_iter();
    let entries = entries.filter(|(store, _)| query.wants(store)).map(entry).collect();
    Ok(StateView { position, entries, unread_archives })
}

/// Gives a task that has replayed all of its changelog what it has asked for of its ancestors'.
async fn fetch_inherited(client: &Client, task: &mut Task) -> Result<(), TaskError> {
    let own = task.changelog();
    let read = async |fetch: Fetch| {
        let tag = fetch.ancestor.unwrap_or(own);
        let (tag_starts, through) =
            ([(tag, fetch.span.from.previous())].into(), Some(fetch.span.through));
        let mut reader = client.reader(ReadSpec { tag_starts, through, ..ReadSpec::new([tag]) });
        let mut slices = Vec::new();
        while let Some(batch) = reader.next().await? {
            slices.extend(batch.slices);
        }
        Ok::<_, TaskError>((fetch, slices))
    };
    // The first page of an archive's segment names the others.
    loop {
        let reads = Vec::from_iter(std::iter::from_fn(|| task.poll_fetch()).map(&read));
        if reads.is_empty() {
            return Ok(());
        }
        let mut reads = futures::stream::iter(reads).buffered(READS_AT_ONCE);
        while let Some((fetch, slices)) = reads.try_next().await? {
            task.supply(fetch, &slices)?;
        }
    }
}

async fn has_trimmed(client: &Client, changelog: Tag) -> Result<bool, Failure> {
    let info = client.survey(&[changelog]).await?.pop().ok_or(Failure::Unknown)?;
    Ok(client.first(&info).await?.map_or(info.end_offset(), |mark| mark.offset) > info.gaps.skip(0))
}
