//! A job that grows and is backed up while one node is off, and whose shards are then recovered from that node.
//!
//! The job must end exact, or with a task that says why it has stopped, and it may stop only if a plan warned of a
//! loss. Input that the log has lost is sent again. If a shard has lost records of a partition that has since moved
//! away, they cannot be, so then only later payments must count, and none twice. The next backup must be whole.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use tagline_backup::MemoryFiles;
use tagline_log::recovery::{Hop, KnownMoves, Plan};
use tagline_log::{Answer, NodeId, Query, ShardId, Source, Tag};
use tagline_metadata::{JobId, Phase, TaskId, TaskReport};

use super::consumer::Consumer;
use super::growth::Grower;
use super::job::Payment;
use super::producer::Producer;
use super::trial::{Manager, draw_setup};
use super::{Deployment, WorkerId, job, tags};
use crate::final_check::expect;
use crate::{
    BackupClient, Breach, MovingClient, Operator, Promise, RecordingClient, SharedHistory, Stop,
    World, ms,
};

pub(super) const ACCOUNTS: u32 = 20;

/// A way to let time pass.
pub(super) trait Waiter {
    /// Waits until `is_done`, which must not take long.
    fn expect(
        &mut self,
        world: &mut World,
        what: &str,
        is_done: impl FnMut(&mut World) -> bool,
    ) -> Result<(), Breach>;
}

/// Does nothing while it waits.
struct Idle;

impl Waiter for Idle {
    fn expect(
        &mut self,
        world: &mut World,
        what: &str,
        is_done: impl FnMut(&mut World) -> bool,
    ) -> Result<(), Breach> {
        expect(world, what, is_done)
    }
}

/// What the plans of a recovery mean for the job.
pub(super) struct Outlook {
    /// Whether any has warned of a loss.
    pub may_stop: bool,
    /// Whether a shard may have lost records of something that has moved away since.
    pub has_holes: bool,
}

pub(crate) fn play(world: &mut World) -> Result<Vec<Breach>, Breach> {
    let setup = draw_setup(world);
    let deployment = Deployment::new(world, setup);
    let (mut manager, files) =
        (Manager::new(world, deployment), MemoryFiles::new(world.rng.random()));
    grow(world, &mut manager)?;
    let mut operator = Operator::default();
    expect(world, "the cluster to be whole", |world| {
        operator.tend(world);
        operator.is_content(world)
    })?;

    let shard =
        *manager.deployment.catalog.data_shards().choose(&mut world.rng).expect("there is one");
    let mut victims = world.topology().shards[&shard].replicas.clone();
    victims.shuffle(&mut world.rng);
    let (laggard, earlier_hops) = (victims.remove(0), manager.deployment.catalog.hops());
    if world.rng.random_ratio(5, 6) {
        world.stop(laggard, Stop::Kill);
        grow(world, &mut manager)?;
    } else {
        victims.pop();
    }
    back_up(world, &mut Idle, &files)?;
    let mut deployment = manager.finish(world);
    let sent = world.client(deployment.producer).sent.clone();
    strike(world, &mut deployment, &victims);

    let lossy = recover(world, &deployment, &victims)?;
    let is_lost = |hop: Hop| lossy.contains(&hop.from) && !earlier_hops.contains(&hop);
    let has_holes = deployment.catalog.hops().into_iter().any(is_lost);
    let outlook = Outlook { may_stop: !lossy.is_empty(), has_holes };
    let workers = Vec::from_iter(deployment.duties.keys().copied());
    let breaches = resume(world, &mut Idle, deployment, &workers, sent, outlook)?;
    back_up(world, &mut Idle, &files).map(|()| breaches)
}

/// Starts a new producer, which goes on from the payments that were `sent`, and a new consumer. Then judges the job.
pub(super) fn resume(
    world: &mut World,
    waiter: &mut impl Waiter,
    mut deployment: Deployment,
    workers: &[WorkerId],
    sent: Vec<Vec<Payment>>,
    Outlook { may_stop, has_holes }: Outlook,
) -> Result<Vec<Breach>, Breach> {
    let inputs = tags(&deployment.job, job::PAYMENTS);
    let kept = counts(world, waiter, &inputs)?;
    deployment.producer = world.launch(|it, seed| Producer::new(it, seed, inputs, Vec::new()));
    deployment.consumer =
        world.launch(|it, seed| Consumer::new(it, seed, &deployment.job, Source::Leader));
    let before = Vec::from_iter(sent.iter().map(|it| it.len() as u64));
    match has_holes {
        true => world.client(deployment.producer).begin_after(sent),
        false => world.client(deployment.producer).resume(sent, |tag| kept[&tag]),
    }
    judge(world, waiter, deployment, workers, may_stop, has_holes.then_some(&before))
}

/// Runs the job for a while, adds shards and makes moves. Some partitions get no payments, so that not all
/// that a shard loses has been read.
fn grow(world: &mut World, manager: &mut Manager) -> Result<(), Breach> {
    let mut partitions = tags(&manager.deployment.job, job::PAYMENTS);
    let share = [0.0, 0.5, 1.0][world.rng.random_range(0..3)];
    partitions.retain(|_| world.rng.random_bool(share));
    let mut grower = Grower::default();
    for _ in 0..world.rng.random_range(20..200) {
        world.run_for(ms(10));
        manager.meddle(world);
        let running = world.nodes().filter(|&node| world.node(node).is_some()).collect();
        grower.meddle(world, &mut manager.deployment, running);
        world.nodes().for_each(|node| world.offer_topology(node));
        if let Some(partition) = partitions.choose(&mut world.rng) {
            let account = world.rng.random_range(0..ACCOUNTS);
            manager.deployment.pay(world, partition.index(), account);
        }
    }
    grower.finish(world, &mut manager.deployment)
}

pub(super) fn back_up(
    world: &mut World,
    waiter: &mut impl Waiter,
    files: &MemoryFiles,
) -> Result<(), Breach> {
    let client = world.launch(|it, seed| BackupClient::new(it, seed, files, BackupClient::OPTIONS));
    waiter.expect(world, "a backup to end", |world| world.client(client).outcome.is_some())?;
    let backup = world.client(client).outcome.take().expect("it has ended");
    let verified = backup.and_then(|backup| backup.verify(&|_| {}));
    verified.map_err(|error| Breach { promise: Promise::Backups, story: error.to_string() })
}

/// Destroys the victims, and cuts the power of all other nodes. The workers may go on running.
fn strike(world: &mut World, deployment: &mut Deployment, victims: &[NodeId]) {
    world.kill(deployment.producer);
    world.kill(deployment.consumer);
    world.nodes().for_each(|node| world.stop(node, Stop::PowerCut));
    for node in world.nodes().filter(|node| !victims.contains(node)) {
        world.start(node).expect("its disk can be used");
    }
    if world.rng.random() {
        Vec::from_iter(deployment.duties.keys().copied())
            .into_iter()
            .for_each(|it| deployment.kill(world, it));
        let worker = deployment.hire(world);
        deployment.tasks().into_iter().for_each(|task| deployment.assign(task, worker));
    }
    for &worker in deployment.duties.keys() {
        deployment.allow_failures(world, worker);
        deployment.brief(world, worker);
    }
}

/// Does as `tagline recover` would until the cluster is whole. Gives the shards that may have lost records.
fn recover(
    world: &mut World,
    deployment: &Deployment,
    victims: &[NodeId],
) -> Result<BTreeSet<ShardId>, Breach> {
    let make_plan = |world: &World| {
        let mut plan = world.plan_recovery();
        plan.moves.extend(deployment.catalog.hops());
        plan
    };
    let (mut operator, mut lossy) = (Operator::default(), BTreeSet::new());
    let mut carry_out = |world: &mut World, plan: Plan| {
        lossy.extend(plan.shards.iter().filter(|it| it.may_lose_records()).map(|it| it.shard));
        _ = world.confirm(&plan);
        world.now() + ms(3000)
    };
    world.run_without_controller(ms(2000));
    let mut recover_at = carry_out(world, make_plan(world));
    for &node in victims {
        world.disk(node).wipe();
        world.start(node).expect("an empty disk can be used");
    }
    expect(world, "the recovered cluster to be whole again", |world| {
        operator.tend(world);
        if world.now() >= recover_at {
            recover_at = carry_out(world, make_plan(world));
        }
        operator.is_content(world)
    })?;
    let moves = make_plan(world).moves;
    repeat_moves(world, &mut Idle, &moves).map(|()| lossy)
}

/// Makes the moves again that a shard has lost.
pub(super) fn repeat_moves(
    world: &mut World,
    waiter: &mut impl Waiter,
    moves: &KnownMoves,
) -> Result<(), Breach> {
    for what in moves.unfinished(u64::MAX) {
        let mover = world.launch(|it, seed| MovingClient::new(it, seed, what.clone()));
        world.mark(mover, "recovery: a lost move is made again", format_args!("{what:?}"));
        waiter.expect(world, "a lost move to be made again", |world| {
            world.client(mover).outcome.is_some()
        })?;
        assert_eq!(world.client(mover).outcome, Some(Ok(Answer::Done)), "{what:?}");
    }
    Ok(())
}

/// How many records each tag has had, on whichever shard it is now.
fn counts(
    world: &mut World,
    waiter: &mut impl Waiter,
    tags: &[Tag],
) -> Result<BTreeMap<Tag, u64>, Breach> {
    let history = SharedHistory::default();
    let user = world.launch(|topology, seed| RecordingClient::new(&history, topology, seed));
    for shard in Vec::from_iter(world.topology().shards.keys().copied()) {
        world.client(user).call(shard, Query::Describe(tags.to_vec()));
    }
    waiter
        .expect(world, "shards to describe the input", |world| world.client(user).is_settled())?;
    let mut counts = BTreeMap::new();
    for call in &history.borrow().calls {
        let Some((_, Ok(Answer::Tags(infos)))) = &call.answer else { continue };
        for info in infos {
            let count = counts.entry(info.tag).or_default();
            *count = info.total_count().max(*count);
        }
    }
    Ok(counts)
}

/// Waits until a job is done, or a task has stopped for good. True in that case.
pub(super) fn await_outcome(
    world: &mut World,
    waiter: &mut impl Waiter,
    workers: &[WorkerId],
    job: JobId,
    is_done: impl Fn(&mut World) -> bool,
) -> Result<bool, Breach> {
    let has_failed =
        |(task, it): (&TaskId, &TaskReport)| task.job == job && it.phase == Phase::Failed;
    let mut sound_at = world.now();
    waiter.expect(world, "a job to process its input, or to say why it cannot", |world| {
        if workers.iter().any(|&it| world.client(it).reports.iter().any(has_failed)) {
            return world.now() >= sound_at + ms(2000);
        }
        sound_at = world.now();
        is_done(world)
    })?;
    Ok(sound_at < world.now())
}

/// Why a task of this job has failed, if one lately has.
pub(super) fn error(world: &mut World, workers: &[WorkerId], job: JobId) -> Option<String> {
    workers.iter().find_map(|&worker| {
        let reports = world.client(worker).reports.iter();
        reports.filter(|(task, _)| task.job == job).find_map(|(_, it)| it.error.clone())
    })
}

/// Sends each account a payment through each partition. With `doubtful`, so many payments of each partition
/// may be missing.
fn judge(
    world: &mut World,
    waiter: &mut impl Waiter,
    deployment: Deployment,
    workers: &[WorkerId],
    may_stop: bool,
    doubtful: Option<&[u64]>,
) -> Result<Vec<Breach>, Breach> {
    let consumer = deployment.consumer;
    for partition in tags(&deployment.job, job::PAYMENTS) {
        (0..ACCOUNTS).for_each(|account| deployment.pay(world, partition.index(), account));
    }
    deployment.close_input(world);
    let mut due = BTreeSet::from_iter(
        world.client(deployment.producer).sent.iter().flatten().map(|it| (it.partition, it.number)),
    );
    due.retain(|&(partition, number)| doubtful.is_none_or(|it| number >= it[partition as usize]));
    let posted = |world: &mut World| {
        let payments = world.client(consumer).output.entries.values().map(|it| it.0.noted.payment);
        Vec::from_iter(payments.map(|it| (it.partition, it.number)))
    };
    let error = |world: &mut World| error(world, workers, deployment.job.id);
    let is_done = |world: &mut World| {
        let has_windows = doubtful.is_some() || world.client(consumer).covers(due.len());
        has_windows && due.is_subset(&posted(world).into_iter().collect())
    };
    let has_stopped = await_outcome(world, waiter, workers, deployment.job.id, is_done)?;
    let breach = |story| Ok(vec![Breach { promise: Promise::ExactlyOnce, story }]);
    let entries = posted(world);
    if BTreeSet::from_iter(&entries).len() < entries.len() {
        return breach("a payment came twice".into());
    }
    match error(world) {
        Some(error) if !may_stop => {
            return breach(format!("no plan warned of a loss, but {error}"));
        }
        Some(error) if has_stopped => world.mark(consumer, "recovery: the job has stopped", error),
        _ if doubtful.is_some() => {
            world.mark(consumer, "recovery: the job counts all later payments", "")
        }
        _ => {
            world.mark(consumer, "recovery: the job is judged in full", "");
            return Ok(deployment.finish(world));
        }
    }
    Ok(Vec::new())
}
