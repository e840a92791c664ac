//! `tagline recover`: showing what it would cost to go on without lost disks, and doing so once that
//! plan is confirmed.
//!
//! It asks each node for itself, so it needs no controller. It keeps nothing between runs: if it is
//! interrupted, the next run makes a plan for whatever is still stopped.

mod explanation;
mod lost_guests;
mod lost_moves;
mod lost_survivors;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{IsTerminal, Write};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, bail, ensure};
use futures::future::{join_all, try_join_all};
use tagline_log::protocol::{NodeQuery, Reply};
use tagline_log::recovery::{
    KnownMoves, Order, Plan, PlanId, Progress, Recovery, ShardPlan, Survey,
};
use tagline_log::{Client, Command, NodeId, ShardId, SliceRange, Tag};
use tagline_metadata::{Admin, Catalog};
use tagline_security::ClusterArg;
use tokio::time::{sleep, timeout};

use crate::output::{json, line, list};

/// How long a node has to answer before it counts as silent.
const NODE_TIMEOUT: Duration = Duration::from_secs(2);
/// A plan is shown once it has stayed the same for this long, which outlasts an ordinary failover.
const SETTLING_TIME: Duration = Duration::from_secs(3);
/// How long one step may wait for a disk. A replica is held for a little longer.
const STEP_TIMEOUT: Duration = Duration::from_secs(8);
const PAUSE: Duration = Duration::from_millis(100);
const RUN_AGAIN: &str = "Run `tagline recover` again, to see what is left to do";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// Carry out the plan with this id, which an earlier run has printed, if nothing has changed since
    #[arg(long, value_name = "PLAN")]
    confirm: Option<PlanId>,
    /// Declare that these nodes are gone for good, and that no other runs on an old copy of its disk.
    /// The plan is carried out at once, if all other nodes answer and it then loses nothing
    #[arg(long, value_name = "NODES", value_delimiter = ',', conflicts_with = "confirm")]
    lost: Vec<u32>,
    /// Print the plan as JSON, and change nothing
    #[arg(long, conflicts_with_all = ["confirm", "lost"])]
    json: bool,
    /// How long to wait for nodes that are still starting, and then for the shards to elect leaders
    #[arg(long, value_name = "TIME", default_value = "30s", value_parser = tagline_stream::parse_duration)]
    timeout: Duration,
}

/// What one round of questions has found.
struct Findings {
    plan: Plan,
    silent: BTreeSet<NodeId>,
    /// The recoveries that have been carried out, oldest first.
    past: Vec<Recovery>,
    /// None if no node has one.
    catalog: Option<Catalog>,
    /// See [`lost_survivors::find`].
    lost_survivors: BTreeSet<(ShardId, Tag)>,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let lost = BTreeSet::from_iter(args.lost.iter().copied().map(NodeId));
    let admin = connect(&args).await?;
    let findings = settle(&admin, &args, &lost).await?;
    let (plan, id) = (&findings.plan, findings.plan.id());
    if args.json {
        return Ok(json(&explanation::as_json(&findings))?);
    }
    line(explanation::as_text(&findings))?;
    if let Some(lead_ms) = plan.clocks_ahead_ms(UNIX_EPOCH.elapsed()?.as_millis() as u64) {
        bail!(
            "most nodes' clocks are {} ahead of this machine's. Offsets jump by the time, so put \
             right whichever are wrong, and run this again. Nothing was changed",
            humantime::format_duration(Duration::from_secs(lead_ms / 1000))
        );
    }
    lost_guests::check(plan, findings.catalog.as_ref())?;
    let is_repeat = findings.past.iter().any(|it| Some(it.plan) == args.confirm);
    match args.confirm {
        Some(confirmed) if is_repeat => {
            bail!("plan {confirmed} was carried out before. Nothing was changed")
        }
        Some(confirmed) => ensure!(
            confirmed == id && !plan.is_empty(),
            "plan {confirmed} does not describe the cluster as it is now. Nothing was changed"
        ),
        None if plan.is_empty() => {
            ensure!(plan.unplanned.is_empty(), "no shard can be recovered as things are");
            return finish(&admin, &findings).await;
        }
        None if !lost.is_empty() => check_declaration(&findings, &lost)?,
        None => ensure!(
            tokio::task::spawn_blocking(ask_operator).await??,
            "nothing was changed. To carry this plan out, run `tagline recover --confirm {id}`"
        ),
    }
    carry_out(admin.client(), plan, args.timeout).await?;
    if plan.moves != KnownMoves::default() || findings.catalog.is_none() {
        finish(&admin, &examine(&admin).await?).await?;
    }
    Ok(line(explanation::next_steps(plan))?)
}

/// Does what is left once every shard serves again.
async fn finish(admin: &Admin, findings: &Findings) -> anyhow::Result<()> {
    let Findings { plan, past, catalog, .. } = findings;
    match catalog.as_ref().filter(|_| !past.is_empty() && plan.unplanned.is_empty()) {
        Some(catalog) => lost_moves::repeat(admin, &plan.moves, catalog).await,
        None => Ok(()),
    }
}

/// A script that has just started the nodes should not have to wait for them.
async fn connect(args: &Args) -> anyhow::Result<Admin> {
    let start = Instant::now();
    loop {
        match args.cluster.connect().await {
            Err(_) if !args.lost.is_empty() && start.elapsed() < args.timeout => sleep(PAUSE).await,
            connected => {
                return connected.context(
                    "cannot survey the cluster. If it is secured, logins may be waiting for shard 0, \
                     so give a member's certificates with --tls, and no --user",
                );
            }
        }
    }
}

/// Surveys the cluster until it has stopped changing and the nodes that should answer do, or the time is up.
async fn settle(admin: &Admin, args: &Args, lost: &BTreeSet<NodeId>) -> anyhow::Result<Findings> {
    let (start, mut unchanged) = (Instant::now(), None);
    loop {
        let asked_at = Instant::now();
        let findings = examine(admin).await?;
        let id = findings.plan.id();
        unchanged.take_if(|&mut (earlier, _)| earlier != id);
        let (_, since) = *unchanged.get_or_insert((id, asked_at));
        let is_complete = lost.is_empty() || findings.silent.is_subset(lost);
        let is_settled = since < asked_at && since.elapsed() >= SETTLING_TIME && is_complete;
        if is_settled || args.confirm == Some(id) || start.elapsed() >= args.timeout {
            return Ok(findings);
        }
        sleep(PAUSE).await;
    }
}

async fn examine(admin: &Admin) -> anyhow::Result<Findings> {
    let client = admin.client().with_patience(NODE_TIMEOUT).lingering();
    let hasty = Admin::new(client.with_patience(NODE_TIMEOUT / 3));
    let (surveyed, catalog) = tokio::join!(survey(&client), timeout(NODE_TIMEOUT, hasty.catalog()));
    let ((surveys, silent), catalog) = (surveyed?, catalog.ok().and_then(Result::ok));
    let mut plan = Plan::new(&surveys);
    plan.consult_clock(UNIX_EPOCH.elapsed()?.as_millis() as u64);
    plan.moves.extend(catalog.iter().flat_map(Catalog::hops));
    // To go on without part of a job's state, or of the catalog, would give wrong answers.
    let is_of_stream = |space| catalog.as_ref().is_some_and(|it| it.stream_in(space).is_some());
    plan.lost_slices.retain(|_, ranges| {
        ranges.retain(|range| is_of_stream(range.tag.space()));
        !ranges.is_empty()
    });
    let mut past = Vec::from_iter(surveys.into_iter().flat_map(|it| it.recoveries));
    past.sort_by_key(|it| (it.at_ms, it.plan, it.shard));
    past.dedup();
    let lost_survivors = match &catalog {
        Some(catalog) => lost_survivors::find(&client, &plan, catalog).await,
        None => BTreeSet::new(),
    };
    Ok(Findings { plan, silent, past, catalog, lost_survivors })
}

/// Asks every node that any node knows of. Returns the answers, and the nodes that gave none.
async fn survey(client: &Client) -> anyhow::Result<(Vec<Survey>, BTreeSet<NodeId>)> {
    let (mut surveys, mut silent, mut asked) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
    loop {
        let nodes = client.topology().await.nodes.into_keys().filter(|&node| asked.insert(node));
        let ask = async |node| (node, client.inquire(node, NodeQuery::Survey).await);
        let replies = join_all(nodes.map(ask)).await;
        if replies.is_empty() {
            ensure!(!surveys.is_empty(), "no node answers");
            silent.iter().for_each(|&node| client.probe(node));
            return Ok((surveys, silent));
        }
        for (node, reply) in replies {
            match reply {
                Ok(Reply::Survey(survey)) => {
                    client.learn(survey.topology.clone());
                    surveys.push(*survey);
                }
                Ok(_) => bail!("you have no right to recover the cluster"),
                Err(_) => _ = silent.insert(node),
            }
        }
    }
}

/// A declaration is made before the plan is seen, so it confirms only a plan that loses nothing.
fn check_declaration(findings: &Findings, lost: &BTreeSet<NodeId>) -> anyhow::Result<()> {
    let Findings { plan, silent, .. } = findings;
    ensure!(
        silent.is_subset(lost),
        "node {} does not answer, and --lost does not name it. Nothing was changed",
        list(silent.difference(lost))
    );
    ensure!(
        lost.is_subset(silent),
        "node {} answers, or is not of this cluster. Nothing was changed",
        list(lost.difference(silent))
    );
    ensure!(
        !plan.may_lose_records(),
        "this plan may lose records, so --lost does not confirm it. Nothing was changed. To carry it \
         out, run `tagline recover --confirm {}`",
        plan.id()
    );
    Ok(())
}

/// False if there is no terminal: an answer from a pipe was written before the plan was.
fn ask_operator() -> std::io::Result<bool> {
    let mut answer = String::new();
    if std::io::stdin().is_terminal() && std::io::stdout().is_terminal() {
        write!(std::io::stdout(), "\nType yes to carry this plan out: ")?;
        std::io::stdout().flush()?;
        std::io::stdin().read_line(&mut answer)?;
    }
    Ok(answer.trim() == "yes")
}

async fn carry_out(client: &Client, plan: &Plan, patience: Duration) -> anyhow::Result<()> {
    let warn = async |(shard, warning)| {
        let failure =
            || format!("shard {shard} has stopped serving, so nothing was done. {RUN_AGAIN}");
        client.call(shard, warning).await.with_context(failure)
    };
    try_join_all(plan.warnings().map(warn)).await?;
    // The operator may have taken minutes, in which a lost node came back.
    let current = examine(&Admin::new(client.clone())).await?.plan;
    ensure!(current.id() == plan.id(), "the cluster has changed, so nothing was done. {RUN_AGAIN}");
    line(format_args!("\ncarrying out plan {}", plan.id()))?;
    let hold = async |shard: &ShardPlan| {
        for step in shard.holds() {
            take_step(client, step).await?;
        }
        anyhow::Ok(())
    };
    try_join_all(current.shards.iter().map(hold)).await?;
    try_join_all(current.rewrites().map(|step| take_step(client, step))).await?;
    give_up(client, current.damage()).await?;
    let await_leader = async |&ShardPlan { shard, .. }| {
        let elected = async {
            while client.with_patience(NODE_TIMEOUT).leader(shard).await.is_err() {
                sleep(PAUSE).await;
            }
        };
        timeout(patience, elected).await.ok().with_context(|| {
            format!(
                "shard {shard} was recovered, but does not serve yet. Its replicas may still be copying \
                 it. `tagline status` says if more is needed"
            )
        })
    };
    try_join_all(current.shards.iter().map(await_leader)).await?;
    salvage(client, &current, patience).await
}

/// Gives up what the recovered shards had yet to copy, as their leaders find that no survivor has it.
async fn salvage(client: &Client, plan: &Plan, patience: Duration) -> anyhow::Result<()> {
    let (mut later, mut deadline) = (plan.clone(), Instant::now() + patience);
    while plan.is_salvaging(&later) {
        ensure!(Instant::now() < deadline, "old records are still being looked for. {RUN_AGAIN}");
        sleep(PAUSE).await;
        later = Plan::new(&survey(&client.with_patience(NODE_TIMEOUT).lingering()).await?.0);
        let losses = plan.proven_losses(&later);
        // A leader refuses if a node has come back meanwhile, and has yet to be asked.
        if !losses.is_empty() && give_up(client, losses).await.is_ok() {
            deadline = Instant::now() + patience;
        }
    }
    Ok(())
}

async fn give_up(
    client: &Client,
    losses: BTreeMap<ShardId, Vec<SliceRange>>,
) -> anyhow::Result<()> {
    for (shard, ranges) in losses {
        let count = ranges.len();
        client.call(shard, Command::AcceptLoss(ranges)).await?;
        line(format_args!("shard {shard} has given up {count} ranges of lost records"))?;
    }
    Ok(())
}

async fn take_step(client: &Client, (node, order): (NodeId, Order)) -> anyhow::Result<()> {
    let (client, start) = (client.with_patience(NODE_TIMEOUT), Instant::now());
    while start.elapsed() < STEP_TIMEOUT {
        match client.inquire(node, NodeQuery::Recover(order.clone())).await {
            Ok(Reply::Recovery(Progress::Done)) => return Ok(()),
            Ok(Reply::Recovery(Progress::Pending)) | Err(_) => sleep(PAUSE).await,
            Ok(_) => bail!("node {node} has changed since the plan was made. {RUN_AGAIN}"),
        }
    }
    bail!("node {node} has stopped answering, or cannot write to its disk. {RUN_AGAIN}")
}
