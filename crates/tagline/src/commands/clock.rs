//! `tagline clock`: what an operator does when the log does not believe its nodes' clocks.

use anyhow::{Context, ensure};
use tagline_log::{ClockNotice, ClockSkew, Command};
use tagline_metadata::Admin;
use tagline_metadata::status::{ShardStatus, check_clocks_agree};
use tagline_security::ClusterArg;

use crate::output::{line, time};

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
    let shards = admin.status().await.shards;
    let doubts = Vec::from_iter(shards.iter().filter_map(|it| Some((it.id, unconfirmed(it)?))));
    check_clocks_agree(&doubts).map_err(anyhow::Error::msg)?;
    for &(shard, skew) in &doubts {
        let call = admin.client().call(shard, Command::AcceptClocks(skew.wall_ms));
        call.await.with_context(|| format!("shard {shard} has not accepted the clocks"))?;
        let [from, to] = [skew.logged_ms, skew.wall_ms].map(|ms| time(ms as i64));
        line(format_args!("shard {shard}: the log's time moves from {from} to {to}"))?;
    }
    for shard in &shards {
        let id = shard.id;
        ensure!(shard.leader.is_some(), "shard {id} has no leader; run this again when it has one");
    }
    if doubts.is_empty() {
        line("every shard already follows its nodes' clocks")?;
    }
    Ok(())
}

/// The nodes' clocks, if the shard doubts them or is still catching up with them.
fn unconfirmed(shard: &ShardStatus) -> Option<ClockSkew> {
    match shard.clock_notice {
        Some(ClockNotice::CatchingUp(skew)) => Some(skew),
        _ => shard.clock_skew,
    }
}
