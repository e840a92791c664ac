//! `tagline clock`: what an operator does when the log does not believe its nodes' clocks.

use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::join_all;
use tagline_log::{ClockNotice, ClockSkew, Command, Query, ShardId};
use tagline_metadata::Admin;
use tagline_metadata::status::{ShardStatus, check_clocks_agree};
use tagline_security::ClusterArg;
use tokio::time::timeout;

use crate::output::{line, time};

const COMMIT_PATIENCE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Confirm that the nodes' clocks are right, so that the log takes their time and accepts
    /// producers again. Check them first: jobs reject events that are far ahead of that time
    Accept,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    match args.action {
        Action::Accept => accept(&args.cluster.connect().await?).await,
    }
}

async fn accept(admin: &Admin) -> anyhow::Result<()> {
    let stalled = log_fresh_readings(admin).await;
    let shards = admin.status().await.shards;
    let current = shards.iter().filter(|it| !stalled.contains(&it.id));
    let doubts = Vec::from_iter(current.filter_map(|it| Some((it.id, unconfirmed(it)?))));
    check_clocks_agree(&doubts).map_err(anyhow::Error::msg)?;
    for &(shard, skew) in &doubts {
        let call = admin.client().call(shard, Command::AcceptClocks(skew.wall_ms));
        call.await.with_context(|| format!("shard {shard} has not accepted the clocks"))?;
        let [from, to] = [skew.logged_ms, skew.wall_ms].map(|ms| time(ms as i64));
        line(format_args!("shard {shard}: the log's time moves from {from} to {to}"))?;
    }
    let went_back = doubts.iter().map(|it| it.1).filter(|it| it.wall_ms < it.logged_ms);
    if let Some(skew) = went_back.max_by_key(|it| it.logged_ms) {
        line(format_args!("warning: {}", ClockNotice::WentBack(skew)))?;
    }
    for shard in &shards {
        let id = shard.id;
        ensure!(shard.leader.is_some(), "shard {id} has no leader; run this again when it has one");
        ensure!(!stalled.contains(&id), "shard {id} commits nothing; run this again when it does");
    }
    if doubts.is_empty() {
        line("every shard already follows its nodes' clocks")?;
    }
    Ok(())
}

/// Has each shard with unconfirmed clocks log what they show now. Gives those that could not, since
/// their last readings may be of any age.
async fn log_fresh_readings(admin: &Admin) -> Vec<ShardId> {
    let shards = admin.status().await.shards;
    let asked = shards.iter().filter(|it| unconfirmed(it).is_some()).map(async |shard| {
        let answer = timeout(COMMIT_PATIENCE, admin.client().call(shard.id, Query::Clocks)).await;
        (!matches!(answer, Ok(Ok(_)))).then_some(shard.id)
    });
    join_all(asked).await.into_iter().flatten().collect()
}

/// The nodes' clocks, if the shard doubts them or is still catching up with them.
fn unconfirmed(shard: &ShardStatus) -> Option<ClockSkew> {
    match shard.clock_notice {
        Some(ClockNotice::CatchingUp(skew)) => Some(skew),
        _ => shard.clock_skew,
    }
}
