//! Keeping tasks connected where a recovery's [rewrite](tagline_log::recovery::Order::Rewrite) cannot.
//!
//! A shard that may have lost records learns from the surveys which other shards write its shuffles. But a shard
//! of which no replica answers says nothing.

use anyhow::bail;
use tagline_log::ShardId;
use tagline_log::recovery::{Obstacle, Plan};
use tagline_metadata::{Catalog, Job};

/// Refuses a plan that may cut a job's tasks on a recovered shard off from those on a silent one.
pub(super) fn check(plan: &Plan, catalog: Option<&Catalog>) -> anyhow::Result<()> {
    let is_on = |job: &Job, shard| {
        let has_been_on =
            |index| catalog.is_some_and(|it| it.has_been_on(job.changelog(index), shard));
        job.tasks().any(|(task, _)| has_been_on(task.index))
    };
    let silent = plan
        .unplanned
        .iter()
        .filter(|it| it.obstacle == Obstacle::NoReplica && !it.silent.is_empty());
    for silent in silent.map(|it| it.shard).filter(|&it| it != ShardId::CONTROL) {
        let may_share_job = |shard| {
            catalog.is_none_or(|it| {
                it.jobs.values().any(|job| is_on(job, shard) && is_on(job, silent))
            })
        };
        let mut lossy = plan.shards.iter().filter(|it| it.may_lose_tail).map(|it| it.shard);
        if let Some(shard) = lossy.find(|&it| it != ShardId::CONTROL && may_share_job(it)) {
            bail!(
                "no replica of shard {silent} answers, and shard {shard} may have forgotten that tasks there \
                 send it events. Start a node of shard {silent}, on an empty folder if its disk is lost, and \
                 run this again. Nothing was changed"
            );
        }
    }
    Ok(())
}
