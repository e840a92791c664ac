//! Keeping tasks connected where a recovery's [rewrite](tagline_log::recovery::Order::Rewrite) cannot.
//!
//! A shard that may have lost records learns from the surveys which other shards write its shuffles. But a shard
//! of which no replica answers says nothing, and before format 21 no shard does.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, bail};
use tagline_log::recovery::{Obstacle, Plan};
use tagline_log::{Answer, Client, Command, Query, ShardId};
use tagline_metadata::{Catalog, Job};

use super::RUN_AGAIN;

/// How many tags one call names.
const LOT_TAGS: usize = 1000;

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

/// Has the `recovered` shards admit every shard that has joined their tags. A task that has passed such a
/// shard's events in the meantime finds them missing, and stops.
pub(super) async fn admit(
    client: &Client,
    recovered: &BTreeSet<ShardId>,
    catalog: &Catalog,
) -> anyhow::Result<()> {
    let mut shuffles = Vec::new();
    for job in catalog.jobs.values() {
        shuffles.extend(
            job.tasks().flat_map(|(it, _)| job.shuffles(it).chain([job.forwarded(it.index)])),
        );
    }
    shuffles.retain(|tag| recovered.contains(&tag.anchor()));
    for guest in catalog.data_shards() {
        let failure =
            || format!("the tasks on shard {guest} were not connected again. {RUN_AGAIN}");
        let Answer::Tags(mut infos) =
            client.call(guest, Query::List).await.with_context(failure)?
        else {
            bail!(failure());
        };
        // A list leaves out the tags whose events have all been read.
        for lot in shuffles.chunks(LOT_TAGS) {
            infos.extend(client.describe(guest, lot.into()).await.with_context(failure)?);
        }
        let mut by_anchor = BTreeMap::<_, Vec<_>>::new();
        for info in infos.iter().filter(|it| it.is_joined && recovered.contains(&it.tag.anchor())) {
            by_anchor.entry(info.tag.anchor()).or_default().push(info.tag);
        }
        for (anchor, tags) in by_anchor {
            for tags in tags.chunks(LOT_TAGS).map(Vec::from) {
                client.call(anchor, Command::Admit { guest, tags }).await.with_context(failure)?;
            }
        }
    }
    Ok(())
}
