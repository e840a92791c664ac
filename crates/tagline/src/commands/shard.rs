//! `tagline shard`: adding shards, and moving partitions and tasks between them.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use futures::future::join_all;
use indicatif::ProgressBar;
use serde::Serialize;
use tagline_log::{NodeId, ShardId};
use tagline_metadata::status::Role;
use tagline_metadata::{Admin, Catalog, Edit, Movable};

use crate::output::{self, line, list, table};

const POLL_PAUSE: Duration = Duration::from_millis(20);
/// How long a node that has just started on a new disk gets to have it listed.
const LISTING_TIME: Duration = Duration::from_secs(5);

pub type Args = super::arguments::OnClusterWithJson<Action>;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Show each data shard's nodes, and how many partitions and tasks it has
    List,
    /// Add data shards. New streams and jobs use them; `rebalance` moves old ones there
    Add {
        #[arg(default_value_t = 1)]
        count: u16,
    },
    /// Move partitions and tasks, one at a time, until all shards have a like share
    Rebalance {
        /// Only show what would move
        #[arg(long)]
        dry_run: bool,
    },
    /// Move one partition or task, with all that must share its shard
    Move(Choice),
    /// Go on without an entry that no replica can decode, when `status` advises it
    Skip(super::skip::Args),
}

#[derive(clap::Args)]
pub struct Choice {
    /// The stream of the partition to move
    #[arg(long, requires = "partition", required_unless_present = "job")]
    stream: Option<String>,
    /// Its number
    #[arg(long, requires = "stream")]
    partition: Option<u32>,
    /// The job of the task to move
    #[arg(long, requires = "task", conflicts_with = "stream")]
    job: Option<String>,
    /// Its name, as `job show` gives it
    #[arg(long, requires = "job")]
    task: Option<String>,
    /// The shard to move it to, where it must not have been before
    #[arg(long, value_name = "SHARD")]
    to: u16,
}

#[derive(Serialize)]
struct Holdings {
    id: ShardId,
    replicas: Vec<NodeId>,
    partitions: usize,
    tasks: usize,
}

#[derive(Serialize)]
struct Step {
    what: Movable,
    from: ShardId,
    to: ShardId,
}

pub async fn run(Args { cluster, json, action }: Args) -> anyhow::Result<()> {
    let admin = cluster.connect().await?;
    if let Action::Skip(args) = action {
        return super::skip::run(admin.client(), args).await;
    }
    let catalog = super::catalog::to_show(&admin, |_| matches!(action, Action::List)).await?;
    let (steps, is_dry) = match action {
        Action::Skip(_) => unreachable!("it needs no catalog, and was run above"),
        Action::List => return print_shards(&catalog, json),
        Action::Add { count } => return print_shards(&add(&admin, catalog, count).await?, json),
        Action::Rebalance { dry_run } => (catalog.rebalancing(), dry_run),
        Action::Move(Choice { stream, partition, job, task, to }) => {
            let what = match (stream.zip(partition), job.zip(task)) {
                (Some((stream, partition)), _) => Movable::Partition { stream, partition },
                (_, Some((job, task))) => Movable::Task { job, task },
                _ => bail!("name a stream and a partition, or a job and a task"),
            };
            let from = catalog.home_of(&what)?;
            (vec![(what, from, ShardId(to))], false)
        }
    };
    let steps = Vec::from_iter(steps.into_iter().map(|(what, from, to)| Step { what, from, to }));
    let bar = ProgressBar::new(steps.len() as u64);
    for step in steps.iter().filter(|_| !is_dry) {
        make_move(&admin, &step.what, step.to).await?;
        bar.inc(1);
    }
    bar.finish_and_clear();
    let row = |it: &Step| [it.what.to_string(), it.from.to_string(), it.to.to_string()];
    Ok(match (json, steps.is_empty()) {
        (true, _) => output::json(&steps),
        (false, true) => line("the shards are even; nothing needs to move"),
        (false, false) => table(
            [if is_dry { "WOULD MOVE" } else { "MOVED" }, "FROM", "TO"],
            steps.iter().map(row),
        ),
    }?)
}

/// The nodes that are up, on the disks that the catalog lists. A new shard is created on those disks.
async fn nodes_on_listed_disks(admin: &Admin) -> anyhow::Result<Vec<NodeId>> {
    let up =
        admin.brief_status().await.nodes.into_iter().filter(|it| it.role == Role::Log && it.up);
    let answers = join_all(up.map(|node| admin.client().status(NodeId(node.id)))).await;
    let (up, began) = (Vec::from_iter(answers.into_iter().flatten()), Instant::now());
    loop {
        let catalog = admin.catalog().await?;
        let listed = up
            .iter()
            .filter(|it| catalog.nodes.get(&it.id).is_some_and(|node| node.disk == Some(it.disk)));
        let listed = Vec::from_iter(listed.map(|it| it.id));
        if listed.len() == up.len() || began.elapsed() > LISTING_TIME {
            return Ok(listed);
        }
        tokio::time::sleep(POLL_PAUSE).await;
    }
}

/// Returns once each new shard has a leader.
async fn add(admin: &Admin, mut catalog: Catalog, count: u16) -> anyhow::Result<Catalog> {
    let nodes = nodes_on_listed_disks(admin).await?;
    let bar = ProgressBar::new(count.into());
    for _ in 0..count {
        catalog = admin.catalog_with(admin.edit(Edit::AddShard(nodes.clone())).await?).await?;
        let shard = catalog.data_shards().pop().expect("one was just added");
        let is_led = admin.client().leader(shard).await.is_ok();
        ensure!(is_led, "shard {shard} was added, but has no leader yet; see `tagline status`");
        bar.inc(1);
    }
    bar.finish_and_clear();
    Ok(catalog)
}

/// The controller goes on with a move if this is interrupted.
pub(super) async fn make_move(admin: &Admin, what: &Movable, to: ShardId) -> anyhow::Result<()> {
    let version = admin.edit(Edit::Move(what.clone(), to)).await?;
    loop {
        let catalog = admin.catalog_with(version).await?;
        if catalog.moves().all(|(number, it)| number > version || it.to != to) {
            let is_made = catalog.home_of(what)? == to;
            ensure!(is_made, "shard {to} refused {what}; the controller's log says why");
            return Ok(());
        }
        tokio::time::sleep(POLL_PAUSE).await;
    }
}

fn print_shards(catalog: &Catalog, json: bool) -> anyhow::Result<()> {
    let empty = |id| {
        let replicas = catalog.shards[&id].replicas.clone();
        (id, Holdings { id, replicas, partitions: 0, tasks: 0 })
    };
    let mut shards: BTreeMap<_, _> = catalog.data_shards().into_iter().map(empty).collect();
    for tag in catalog.streams.values().flat_map(|stream| stream.tags()) {
        shards.entry(catalog.home(tag)).and_modify(|it| it.partitions += 1);
    }
    for job in catalog.jobs.values() {
        for (task, _) in job.tasks() {
            shards.entry(catalog.home(job.changelog(task.index))).and_modify(|it| it.tasks += 1);
        }
    }
    if json {
        return Ok(output::json(&Vec::from_iter(shards.values()))?);
    }
    let row = |it: &Holdings| {
        [it.id.to_string(), list(&it.replicas), it.partitions.to_string(), it.tasks.to_string()]
    };
    Ok(table(["SHARD", "REPLICAS", "PARTITIONS", "TASKS"], shards.values().map(row))?)
}
