//! Carries a job over. It keeps its tasks and their places, and gets the release of the code at hand.
//!
//! Each task's changelog is replaced by one that has the same state, with the stores numbered and the values
//! wrapped as that code expects. A task is then restored from it, to prove that this works.

mod expiring;
mod inputs;
mod markers;
mod slots;
mod stores;
mod widening;

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use tagline_dataflow::graph::Graph;
use tagline_dataflow::plan::PlannedJob;
use tagline_dataflow::task::Task;
use tagline_dataflow::{Definition, JobSpec};
use tagline_log::{ShardId, Tag};
use tagline_metadata::{Change, CodeVersion, Job, Release, TaskId};
use tagline_state::schema::facts::Facts;

use crate::cluster::Cluster;
use inputs::{Cursor, Cursors};
use markers::{MarkerReader, MarkerWriter};
use stores::{Stores, Target};
use widening::Widening;

const KEEP_THE_CODE: &str = "migrate with the job as it ran, and upgrade it afterwards";

pub fn convert(cluster: &mut Cluster, old: &Job, definitions: &[Definition]) -> Result<()> {
    let CodeVersion { kind, version, .. } = &old.plan.release.code;
    let find = |version| Definition::find(definitions, kind, version);
    let definition = find(Some(*version)).or_else(|| find(None)).with_context(|| {
        format!(
            "this program lacks the code of {kind}. Migrate with a program whose `main` is \
             `tagline_migrate::main(&[YOUR_JOBS])`, as docs/upgrading.md shows"
        )
    })?;
    let params = definition.inherit(&old.plan.release.params, Vec::new());
    let (name, standbys) = (Some(old.plan.name.clone()), old.plan.standbys);
    let graph = definition.build(&params)?;
    let spec = JobSpec { name, standbys, params, ..JobSpec::default() };
    let plan = definition.plan(&spec, &cluster.catalog)?;
    // After a first revision, a job that checks its keys moves misplaced state to where it belongs.
    let mut job = Job { plan, revision: old.revision + 1, previous: None, ..old.clone() };
    let layout = PlannedJob::new(job.clone().into())?;
    check_structure(&old.plan.release, &graph, &layout)?;
    for (index, task) in (0..).zip(&mut job.plan.tasks) {
        let (stages, number) = layout.locate(index);
        let received = (0..graph.shuffles.len())
            .filter(|&at| graph.carrier(at) == at && stages.contains(&graph.shuffles[at].to));
        task.shuffles = received.map(|at| (1 + 2 * at as u32, number)).collect();
    }

    let job = Arc::new(job);
    let facts = [&old.plan.release.shape, &job.plan.release.shape];
    let planned = Rc::new(PlannedJob::new(job.clone())?);
    let conversion = Conversion { definition, graph, facts, planned };
    for (id, plan) in job.tasks() {
        conversion.of_task(cluster, id.index).with_context(|| format!("task {}", plan.name))?;
        cluster.catalog.assignments.remove(&id);
    }
    cluster.catalog.apply(&Change::Job(job.clone()));
    Ok(())
}

/// The job must have the same inputs, shuffles, windows and fixed parameters.
fn check_structure(old: &Release, graph: &Graph, new: &PlannedJob) -> Result<()> {
    let [old, release] = [old, &new.job.plan.release].map(|release| {
        let essence = |(subject, fact): (&String, &String)| {
            let fact = match subject.split_once(' ')? {
                ("window" | "join", _) => fact,
                ("shuffle", number) if !number.contains(' ') => fact.split(',').next()?,
                ("input", _) => "read",
                _ => return None,
            };
            Some((subject.clone(), fact.into()))
        };
        Release { shape: release.shape.iter().filter_map(essence).collect(), ..release.clone() }
    });
    old.check_successor(&release).map_err(|why| anyhow!("{why}; {KEEP_THE_CODE}"))?;
    for &stage in &graph.narrow_stages {
        ensure!(
            new.layout.stages[stage].tasks == 1,
            "its stage {stage} has several tasks, and this release runs such a stage in one"
        );
    }
    check_routing(graph, new)
}

/// The old releases spread a partition's keys over all tasks that share it, and state stays in its task.
fn check_routing(graph: &Graph, new: &PlannedJob) -> Result<()> {
    for shuffle in graph.shuffles.iter().filter(|it| graph.needs_whole_partitions(it.group)) {
        let (number, stage) = (shuffle.to, &new.layout.stages[shuffle.to]);
        ensure!(
            stage.tasks <= stage.partitions(),
            "its stage {number} writes events with and without a key, and has more tasks than partitions, so \
             this release would send keys to other tasks than have their state. Replace the job under the \
             old release by one with fewer tasks"
        );
    }
    Ok(())
}

struct Conversion<'a> {
    definition: Definition,
    graph: Graph,
    /// The shapes of the old release and of the new.
    facts: [&'a Facts; 2],
    planned: Rc<PlannedJob>,
}

impl Conversion<'_> {
    fn of_task(&self, cluster: &mut Cluster, index: u32) -> Result<()> {
        let mut task = Task::new(&self.definition, self.planned.clone(), index)?;
        let (changelog, (stages, number)) = (task.changelog(), self.planned.locate(index));
        // In the first stage, each partition has a lane with stores of its own.
        let partitions = self.planned.job.plan.tasks[index as usize].partitions.len();
        let lanes = stages.clone().flat_map(|it| vec![it; if it == 0 { partitions } else { 1 }]);
        let stores = Stores::of(cluster.format, self.facts, &self.graph, &Vec::from_iter(lanes))?;
        let (old, mut cursors, mut new) = copy_state(cluster, changelog, stores.targets)?;

        let inputs = Vec::from_iter(task.feeds().flat_map(|feed| task.subscription(feed).0));
        if let Some(backlogs) = cursors.backlogs(&inputs, &cluster.shards) {
            new.push(stores.backlogs, &backlogs);
        }
        new.push(0, &cursors.delta(&inputs));
        let sources = inputs.iter().filter(|tag| !tag.is_shared());
        let mut consumed = sources.map(|&tag| cursors.consumed(tag)).sum();
        let mut received = Vec::new();
        for (at, shuffle) in self.graph.shuffles.iter().enumerate() {
            if stages.contains(&shuffle.to) {
                let tag = self.planned.events(at, shuffle.to, number);
                consumed += if inputs.contains(&tag) { cursors.consumed(tag) } else { 0 };
                received.push((at, tag));
            }
        }

        // A task that never committed has no writer yet, and nothing to carry over.
        if old.instance > 0 {
            let home = cluster.shards.values_mut().find(|it| it.state.may_write(changelog));
            let home =
                home.context("it is between two shards. Let the old release finish the move")?;
            let writer = TaskId { job: self.planned.job.id, index }.writer();
            for output in old.undelivered {
                ensure!(
                    home.state.may_write(output.0),
                    "let the old release finish its last commit"
                );
                home.append(writer, [output]);
            }
            for marker in new.finish(old.instance, consumed) {
                home.append(writer, [(changelog, 1, marker)]);
            }
            home.read(changelog).try_for_each(|slice| anyhow::Ok(task.replay(&slice?)?))?;
        }
        // Its senders have come before it, so their last outputs are there.
        for (at, tag) in received {
            let events =
                Widening::of_subject(self.facts, &self.graph, &format!("shuffle {at} event"))?;
            cursors.convert_events((&task, at, tag), &events, &mut cluster.shards)?;
        }
        Ok(task.resume(old.instance + 1, None)?)
    }
}

/// Reads a changelog on all its homes, and trims it. Gives all of its stores but the cursors converted.
fn copy_state(
    cluster: &mut Cluster,
    changelog: Tag,
    mut targets: Vec<Target>,
) -> Result<(MarkerReader, Cursors, MarkerWriter)> {
    let Cluster { format, shards, .. } = cluster;
    let (mut old, mut new) = (MarkerReader::default(), MarkerWriter::default());
    let mut cursors = BTreeMap::new();
    let homes: BTreeMap<u64, ShardId> = shards
        .iter()
        .filter_map(|(&id, shard)| Some((shard.marks(changelog).next()?.bytes_before, id)))
        .collect();
    for slice in homes.values().flat_map(|id| shards[id].read(changelog)) {
        old.read(*format, &slice?, |store, delta| {
            match targets.get_mut(store).context("it has more stores than its release says")? {
                Target::Cursors => {
                    slots::apply(&mut cursors, delta, |it| Cursor::take(*format, it))?
                }
                Target::Slots { number, values } => {
                    new.push(*number, &slots::widen(delta, values)?)
                }
                Target::Expiring { store, .. } => store.apply(*format, delta)?,
                Target::Nothing => {}
            }
            Ok(())
        })?;
    }
    let is_whole = homes.keys().next().is_none_or(|&start| start <= old.needed_from);
    ensure!(is_whole, "the start of its changelog is lost");
    for target in targets {
        if let Target::Expiring { number, values, store } = target {
            store.into_deltas(&values, rand::random())?.iter().for_each(|it| new.push(number, it));
        }
    }
    shards.values_mut().for_each(|shard| shard.clear(changelog));
    Ok((old, Cursors::check(cursors, shards)?, new))
}

#[cfg(test)]
mod tests {
    use tagline_dataflow::{Params, Rehearsal, Sink, Source};

    use super::*;

    #[test]
    fn a_job_whose_keys_would_leave_their_state_is_refused() {
        let definition = Definition::new("mixed", |job| {
            let (numbers, others) = job.read(Source::<u32>::json("in")).branch(u32::clone);
            numbers.key_by(u32::clone).deduplicate("seen").merge(others).write(Sink::json("out"));
        });
        let check = |tasks| {
            let spec = JobSpec { partitions: Some(2), tasks: Some(tasks), ..JobSpec::default() };
            let (job, _) = Rehearsal::with(definition, &spec)?.into_tasks();
            let planned = PlannedJob::new(job.clone().into())?;
            check_structure(&job.plan.release, &definition.build(&Params::new())?, &planned)
        };
        check(4).unwrap();
        assert!(check(8).unwrap_err().to_string().contains("more tasks than partitions"));
    }
}
