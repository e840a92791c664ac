//! The part of a rescale that gives a job's inputs more partitions, or the job another partitioner.
//!
//! Either changes which partition is a key's own. So the new tasks [move](crate::api::Movable) the state of the
//! keys that the job checks, and a job that has other state tied to its partitions is refused.

use tagline_log::ShardId;
use tagline_metadata::{Access, MAX_PARTITIONS, Release, StreamUse};

use super::history::SchemaHistory;
use super::layout::PlannedJob;
use super::unfit;
use crate::api::Definition;
use crate::error::PlanError;
use crate::graph::Graph;
use crate::graph::outbox::Destinations;

/// The job's streams once each input has at least so many partitions. `homes` has the shard of each of the
/// first stage's partitions, and gains those of the new ones.
pub(super) fn grow_inputs(
    old: &PlannedJob,
    graph: &Graph,
    partitions: u32,
    homes: &mut Vec<ShardId>,
) -> Result<Vec<StreamUse>, PlanError> {
    let (mut streams, widest) = (old.job.plan.streams.clone(), old.senders(0) as u32);
    let is_narrower = |inlet: usize| old.partitions_of(&graph.inlets[inlet].stream) < partitions;
    if !(widest..=MAX_PARTITIONS).contains(&partitions) {
        return unfit(format!(
            "partitions can only be added, so its inputs can have {widest} to {MAX_PARTITIONS}"
        ));
    } else if !(0..graph.inlets.len()).any(is_narrower) {
        return Ok(streams);
    } else if graph.rekeyed_stages.contains(&0) {
        return unfit(
            "it uses `already_partitioned`, so a key that producers then put elsewhere would lose its state; \
             first upgrade it to `partitioned_by`"
                .into(),
        );
    } else if widest == 1 && (graph.stages() > 2 || graph.stages() > old.job.plan.tasks.len()) {
        // Events are sent in another form from then on, so all earlier ones must have been taken.
        return unfit(
            "inputs of one partition can gain more only in a job with at most two stages, each of which has \
             tasks of its own"
                .into(),
        );
    } else if graph.forwards.iter().any(|it| is_narrower(it.inlet)) {
        check_movable(graph)?;
    }
    // A new partition shares an output's partition with an old one, and so its shard.
    for partition in homes.len() as u32..partitions {
        homes.push(homes[(partition % old.output_partitions()) as usize]);
    }
    for input in streams.iter_mut().filter(|it| it.access == Access::Read) {
        input.homes.extend(&homes[input.homes.len()..partitions as usize]);
    }
    Ok(streams)
}

/// The job's release with this value for the parameter that names its partitioner.
pub(super) fn change_partitioner(
    old: &PlannedJob,
    definition: &Definition,
    (name, value): &(String, String),
) -> Result<Release, PlanError> {
    let (job, now) = (&old.job.plan.name, &old.job.plan.release);
    let params = definition.inherit(&now.params, vec![(name.clone(), value.clone())]);
    let release = definition.release(&params)?.recorded_as(now);
    let rest = |release: &Release| {
        let (mut shape, mut fixed) = (release.shape.clone(), release.fixed.clone());
        (_, _) = (shape.remove(Release::FORWARDING), fixed.remove(name));
        (shape, fixed, release.first_outputs.clone())
    };
    if release.fixed.contains_key(name) && release.fixed == now.fixed {
        return Ok(now.clone());
    } else if release.shape == now.shape || rest(&release) != rest(now) {
        return unfit(format!(
            "parameter {name} does not just choose another partitioner; change it with `tagline job upgrade {job}`"
        ));
    } else if SchemaHistory::of(&old.job).is_ok_and(|it| it.is_some_and(|it| it.trial.is_some())) {
        return unfit(format!(
            "its last upgrade can still be rolled back; first run `tagline job finalize {job}`"
        ));
    }
    check_movable(&definition.build(&params)?).map(|()| release)
}

fn check_movable(graph: &Graph) -> Result<(), PlanError> {
    match graph.keyed_by_forwarding > graph.movers.len() {
        true => unfit(
            "it has state behind `partitioned_by` that cannot follow its keys to other partitions; only a \
             process that is run by `process_movable` can"
                .into(),
        ),
        false => Ok(()),
    }
}
