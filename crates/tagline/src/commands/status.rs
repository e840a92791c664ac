//! `tagline status`: what the nodes say of themselves just now.

use std::time::Duration;

use bytesize::ByteSize;
use futures::future::join_all;
use tagline_log::Client;
use tagline_metadata::status::{Role, Status};
use tagline_security::ClusterArg;
use tokio::time::{sleep, timeout};

use super::job::print_jobs;
use crate::output::{self, line, list, table};

const SLOW_CONNECT: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// Print one JSON object, which also lists every task
    #[arg(long)]
    json: bool,
}

#[derive(serde::Serialize)]
struct Report<'a> {
    #[serde(flatten)]
    status: &'a Status,
    /// Risks that were chosen, and that leave the cluster healthy.
    advice: Vec<String>,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let admin = args.cluster.connect().await?;
    let mut status = admin.status().await;
    // A node has just answered. If none seems to, the links are so slow that connecting took all the time.
    if status.nodes.iter().all(|node| !node.up) {
        connect_patiently(admin.client()).await;
        status = admin.status().await;
    }
    let report = Report { status: &status, advice: Vec::from_iter(advice(&status)) };
    Ok(if args.json { output::json(&report) } else { print(&status) }?)
}

async fn connect_patiently(client: &Client) {
    let client = client.with_patience(SLOW_CONNECT).lingering();
    let connect = async |node| {
        while client.status(node).await.is_err() {
            sleep(PAUSE).await;
        }
    };
    _ = timeout(SLOW_CONNECT, join_all(client.topology().await.nodes.into_keys().map(connect)))
        .await;
}

fn print(status: &Status) -> std::io::Result<()> {
    let (name, id, controller) = (&status.cluster, &status.cluster_id, list(status.controller));
    line(format_args!("cluster {name}, id {id}, controller {controller}\n"))?;
    let nodes = status.nodes.iter().map(|node| {
        let tasks =
            status.tasks.iter().filter(|task| task.worker.is_some_and(|it| it.0 == node.id));
        let (role, load) = match node.role {
            Role::Log => ("log", ByteSize(node.disk_bytes).to_string()),
            Role::Worker => match tasks.count() {
                1 => ("worker", "1 task".into()),
                count => ("worker", format!("{count} tasks")),
            },
        };
        let state = match (node.up, node.draining) {
            (true, false) => "up",
            (true, true) => "draining",
            (false, _) => "DOWN",
        };
        let (rack, address) = (node.rack.clone(), node.address.clone());
        [
            node.id.to_string(),
            role.into(),
            state.into(),
            rack,
            address,
            node.pid.to_string(),
            load,
            list(&node.name),
        ]
    });
    table(["NODE", "ROLE", "STATE", "RACK", "ADDRESS", "PID", "HOLDS", "NAME"], nodes)?;
    line("")?;
    let shards = status.shards.iter().map(|shard| {
        let (replicas, in_sync) = (list(&shard.replicas), list(&shard.in_sync));
        [shard.id.to_string(), list(shard.leader), replicas, in_sync, shard.records.to_string()]
    });
    table(["SHARD", "LEADER", "REPLICAS", "IN SYNC", "RECORDS"], shards)?;
    for shard in status.shards.iter().filter(|shard| !shard.mended.is_empty()) {
        let (id, nodes) = (shard.id, list(&shard.mended));
        line(format_args!(
            "\nnote: node {nodes} had to mend shard {id} from its peers. Its log says why; suspect \
             its memory"
        ))?;
    }
    if !status.jobs.is_empty() {
        line("")?;
        print_jobs(&status.jobs)?;
    }
    for job in &status.jobs {
        let notes = job.inputs.iter().filter_map(|input| input.forwarding_note());
        let mut notes = notes.chain(job.reach.map(|reach| reach.note()));
        notes.try_for_each(|note| line(format_args!("\nnote: job {} {note}", job.name)))?;
    }
    super::upgrade::next_steps(status)
        .iter()
        .try_for_each(|it| line(format_args!("\nnote: {it}")))?;
    let failures = status.tasks.iter().filter_map(|task| {
        Some(format!("task {} of {} failed: {}", task.name, task.job, task.report.error.as_ref()?))
    });
    let mut warnings =
        status.warnings.iter().cloned().chain(failures).chain(single_replicas(status));
    warnings.try_for_each(|warning| line(format_args!("\nwarning: {warning}")))
}

fn advice(status: &Status) -> impl Iterator<Item = String> {
    single_replicas(status).into_iter().chain(super::upgrade::next_steps(status))
}

/// This is a choice and not a fault, so it is not among the warnings by which scripts judge a cluster's health.
fn single_replicas(status: &Status) -> Option<String> {
    let alone = status.shards.iter().filter(|shard| shard.replicas.len() == 1);
    let alone = Vec::from_iter(alone.map(|shard| shard.id));
    let subject = match alone.len() {
        0 => return None,
        count if count == status.shards.len() => "every shard".into(),
        _ => format!("shard {}", list(alone)),
    };
    Some(format!(
        "{subject} has a single replica, so it stops with its node, and loses its records and job \
         state with its disk. For data that matters, run three log nodes with three replicas"
    ))
}
