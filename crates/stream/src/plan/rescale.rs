//! Planning a rescale: dealing a job's lanes to another number of tasks. It takes none of the job's code.
//!
//! A lane stays on its shard, where its outputs are. There, lanes are lined up by their old tasks and
//! cut into runs, so that a new task has few parents, and a handoff involves few tasks.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::sync::Arc;

use tagline_control::{Catalog, Handoff, Job, Movable, RescalePlan};
use tagline_log::ShardId;

use super::layout::{Generation, Stage};
use super::planner::later_stage_tasks;
use super::{Layout, PlanError, Wiring, task_plans, unfit};
use crate::encoding::put;

/// What the parents may add to their changelogs between the planning and their last markers.
const PLACES_TO_SPARE: u64 = 1 << 44;

/// What to ask of the cluster that has `catalog`, for `job` to go on with so many tasks.
/// `longest_changelog` is the most bytes that any of its present tasks has ever written.
pub fn plan_rescale(
    job: &Arc<Job>,
    tasks: u32,
    catalog: &Catalog,
    longest_changelog: u64,
) -> Result<RescalePlan, PlanError> {
    let Ok(Wiring { outline, current: old, mut earlier, .. }) = Wiring::new(job.clone()) else {
        return unfit("it was not planned by this library".into());
    };
    let home = |stage, lane| catalog.home(old.changelog(old.owner(stage, lane)));
    let residents = (0..old.stages.len()).map(|stage| residents(&old, stage, home));
    let residents = Vec::from_iter(residents);
    let counts = size(&old, &residents, tasks)?;

    let (mut stages, mut first_task) = (Vec::new(), 0);
    for ((stage, residents), &count) in old.stages.iter().zip(&residents).zip(&counts) {
        let owners = deal(residents, count, stage.lanes());
        stages.push(Stage { first_task, tasks: count, partitions: stage.partitions, owners });
        first_task += if tasks == 1 { 0 } else { count };
    }
    let streams = Vec::from_iter(job.plan.streams.iter().map(|used| used.name.as_str()));
    let tasks = task_plans(&stages, &outline, &streams, home);
    let handoffs = handoffs(&old.stages, &stages);

    let first_place = old.first_place + longest_changelog + PLACES_TO_SPARE;
    earlier.retain(|generation| job.ancestry.inherited.contains(&generation.first_space));
    earlier.push(old);
    let mut layout = Vec::new();
    put(&mut layout, &Layout { stages, outline, first_place, earlier });
    Ok(RescalePlan { from: job.id, tasks, layout, handoffs })
}

/// The next move to make before `job` can have so few tasks, if it is spread over too many shards.
///
/// A task writes only on its own shard, so each stage needs a task on each shard that it is on. Tasks
/// are gathered on the shards that have the most of them already.
pub fn gathering_move(job: &Arc<Job>, tasks: u32, catalog: &Catalog) -> Option<(Movable, ShardId)> {
    let old = Wiring::new(job.clone()).ok()?.current;
    let home = |index| catalog.home(old.changelog(index));
    let shards_of = |stage: &Stage| {
        BTreeSet::from_iter((stage.first_task..stage.first_task + stage.tasks).map(home)).len()
    };
    let (stages, fewest) = (old.stages.len(), old.stages.iter().map(shards_of).sum::<usize>());
    if tasks as usize >= fewest || tasks != 1 && (tasks as usize) < stages {
        return None;
    }
    let mut loads = BTreeMap::from_iter(catalog.open_shards().into_iter().map(|shard| (shard, 0)));
    job.tasks().for_each(|(task, _)| _ = loads.entry(home(task.index)).and_modify(|it| *it += 1));
    let mut kept = Vec::from_iter(loads);
    kept.sort_by_key(|&(_, load)| Reverse(load));
    kept.truncate((tasks as usize / stages).max(1));
    let is_astray = |index| kept.iter().all(|&(shard, _)| shard != home(index));
    let (_, stray) = job.tasks().find(|(task, _)| is_astray(task.index))?;
    Some((Movable::Task { job: job.plan.name.clone(), task: stray.name.clone() }, kept.last()?.0))
}

/// For each shard, its partitions in the order of their old tasks, each as its lanes in that order.
type Residents = BTreeMap<ShardId, Vec<Vec<u32>>>;

fn residents(old: &Generation, stage: usize, home: impl Fn(usize, u32) -> ShardId) -> Residents {
    let Stage { partitions, owners, .. } = &old.stages[stage];
    let mut lanes = Vec::from_iter(0..owners.len() as u32);
    lanes.sort_by_key(|&lane| owners[lane as usize]);
    let (mut residents, mut ranks) = (Residents::new(), BTreeMap::new());
    for lane in lanes {
        let (home, partition) = (home(stage, lane), lane % partitions);
        let here = residents.entry(home).or_default();
        let rank = *ranks.entry((home, partition)).or_insert(here.len());
        here.resize(here.len().max(rank + 1), Vec::new());
        here[rank].push(lane);
    }
    residents
}

/// The number of each stage's tasks: as when a job starts, as far as lanes and shards allow.
fn size(old: &Generation, residents: &[Residents], tasks: u32) -> Result<Vec<u32>, PlanError> {
    let fewest = Vec::from_iter(residents.iter().map(|shards| shards.len() as u32));
    let most = Vec::from_iter(old.stages.iter().map(Stage::lanes));
    let shards = BTreeSet::from_iter(residents.iter().flat_map(BTreeMap::keys)).len();
    let stages = most.len();
    if tasks == 1 && shards == 1 {
        return Ok(vec![1; stages]);
    } else if tasks > most.iter().sum() {
        return unfit(too_many(&most));
    } else if tasks < fewest.iter().sum() {
        return unfit(too_few(tasks, stages, fewest.iter().sum()));
    }
    let later = |stage: usize| {
        later_stage_tasks(tasks, stages as u32, fewest[stage]).clamp(fewest[stage], most[stage])
    };
    let mut counts = Vec::from_iter([0].into_iter().chain((1..stages).map(later)));
    counts[0] = tasks.saturating_sub(counts.iter().sum()).clamp(fewest[0], most[0]);
    // Later stages make up for what the first cannot take, or cannot give up.
    for stage in (1..stages).rev().cycle() {
        match counts.iter().sum::<u32>().cmp(&tasks) {
            std::cmp::Ordering::Less => counts[stage] = most[stage].min(counts[stage] + 1),
            std::cmp::Ordering::Greater => counts[stage] = fewest[stage].max(counts[stage] - 1),
            std::cmp::Ordering::Equal => break,
        }
    }
    Ok(counts)
}

fn too_many(lanes: &[u32]) -> String {
    let (all, partitions) = (lanes.iter().sum::<u32>(), lanes[0]);
    let later = match all - partitions {
        0 => "It has no shuffle that could occupy more".into(),
        groups => format!(
            "After its shuffles it has {groups} key groups, and each of those is in one task too"
        ),
    };
    format!(
        "it can have at most {all} tasks. A partition is read by one task, and its input has \
         {partitions}. {later}. These numbers are fixed when a job starts, by --partitions and \
         --max-tasks"
    )
}

fn too_few(tasks: u32, stages: usize, fewest: u32) -> String {
    match tasks != 1 && (tasks as usize) < stages || tasks == 0 {
        true => format!("it needs one task, or at least {stages}, which is one for each stage"),
        false => format!(
            "it needs at least {fewest} tasks, because each stage needs one on each shard that it is \
             on. To go lower, first gather its tasks on fewer shards with `tagline shard move`"
        ),
    }
}

/// Each lane's task. A partition is split only on a shard that gets more tasks than it has partitions.
fn deal(residents: &Residents, tasks: u32, lanes: u32) -> Vec<u32> {
    let sizes = residents.values().map(|partitions| partitions.iter().map(Vec::len).sum());
    let mut runs = Vec::new();
    for (partitions, share) in residents.values().zip(apportion(tasks as usize, sizes.collect())) {
        if share <= partitions.len() {
            runs.extend(cut(partitions, share).map(<[_]>::concat));
            continue;
        }
        let shares = apportion(share, partitions.iter().map(Vec::len).collect());
        for (lanes, share) in partitions.iter().zip(shares) {
            runs.extend(cut(lanes, share).map(<[_]>::to_vec));
        }
    }
    runs.sort_by_key(|run| run.iter().min().copied());
    let mut owners = vec![0; lanes as usize];
    for (task, run) in (0..).zip(runs) {
        run.into_iter().for_each(|lane| owners[lane as usize] = task);
    }
    owners
}

/// Shares of `total` in proportion to `sizes`. Each is at least one, and at most its size.
fn apportion(total: usize, sizes: Vec<usize>) -> Vec<usize> {
    let mut shares = vec![1; sizes.len()];
    let need = |at: usize, share: usize| (((sizes[at] as u64) << 32) / share as u64, Reverse(at));
    let mut neediest = BinaryHeap::from_iter((0..sizes.len()).map(|at| need(at, 1)));
    for _ in sizes.len()..total {
        let (_, Reverse(at)) = neediest.pop().expect("each is put back");
        shares[at] += 1;
        neediest.push(need(at, shares[at]));
    }
    shares
}

/// So many consecutive runs of `items`, of nearly equal lengths.
fn cut<T>(items: &[T], runs: usize) -> impl Iterator<Item = &[T]> {
    (0..runs).map(move |run| &items[run * items.len() / runs..(run + 1) * items.len() / runs])
}

/// Old and new tasks, in the smallest groups such that each lane has both of its tasks in one.
fn handoffs(old: &[Stage], new: &[Stage]) -> Vec<Handoff> {
    let (mut children_of, mut parents_of) = (BTreeMap::new(), BTreeMap::new());
    for (stage, (old, new)) in (0..).zip(old.iter().zip(new)) {
        for (parent, child) in old.owners.iter().zip(&new.owners) {
            let (parent, child) = (old.first_task + parent, new.first_task + child);
            children_of.entry(parent).or_insert((stage, BTreeSet::new())).1.insert(child);
            parents_of.entry(child).or_insert(BTreeSet::new()).insert(parent);
        }
    }
    let mut handoffs = Vec::new();
    while let Some((&first, &(stage, _))) = children_of.first_key_value() {
        let (mut handoff, mut found) = (Handoff { stage, ..Handoff::default() }, vec![first]);
        while let Some(parent) = found.pop() {
            let Some((_, children)) = children_of.remove(&parent) else { continue };
            handoff.parents.push(parent);
            for (child, parents) in children.iter().filter_map(|it| parents_of.remove_entry(it)) {
                handoff.children.push(child);
                found.extend(parents);
            }
        }
        handoffs.push(handoff);
    }
    handoffs.sort_by_key(|handoff| Reverse(handoff.stage));
    handoffs
}
