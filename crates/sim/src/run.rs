//! One seed's run: a cluster under load and faults, then a calm in which all must come right.

use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tagline_log::{Refusal, ShardId};

use crate::clients::deleter::DeletingClient;
use crate::final_check::expect;
use crate::history::Instance;
use crate::nemesis::Nemesis;
use crate::scenarios::{full_disks, minority, producer_eviction, restore};
use crate::workload::Workload;
use crate::{
    Breach, Bug, Coverage, Fate, History, Promise, Shape, SharedHistory, Verbosity, World, audit,
    jobs, judge, ms, recovery, retention, transactions,
};

/// What a trial puts under load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Subject {
    /// The log, with clients that use all of it.
    #[default]
    Log,
    /// The same, with more tags, which are retired while they are in use.
    Deletion,
    /// A stream job on the log.
    Job,
    /// The same, while shards are added and its tasks and partitions are moved.
    Growth,
    /// The same again, with a second input that only feeds windows.
    Bulk,
    /// A job whose workers have next to no memory, and caches that fail. Some seeds grow too.
    State,
    /// A job that finds most of its events in the wrong partitions. Some seeds grow, or lack memory.
    Forwarding,
    /// A job whose watermark is far ahead, so that only age holds its expiring state and its join's.
    Grace,
    /// A job with timers that wait for age, whose ticker is replaced now and then. Some seeds grow.
    Age,
    /// A job whose state fills the disks, and which drops the oldest of it to make room.
    Shedding,
    /// A job with a join to a table, and windows that an idle timeout closes. Some seeds grow, or rescale.
    Tables,
    /// Lookups that a job's tasks answer, while they fail, move and are rescaled.
    Lookups,
    /// A job whose upgrades change what it stores, and are rolled back or finalized at any moment.
    Releases,
    /// One of those jobs, which is given more or fewer tasks again and again.
    Rescale,
    /// One of those jobs, which is also replaced again and again, by editions with more or fewer stages.
    Replace,
    /// A job whose rescales also change its partitioner and add partitions, so that its state moves.
    Repartition,
    /// A job whose old state goes to archives. Some seeds grow, rescale, or are restored from backups.
    Archive,
    /// A job whose ledger rejects some records, as billing's does adjustments. Some seeds grow, rescale, or are restored.
    Rejects,
    /// A job that waits for positions in the log, as billing's adjustments do. Some seeds grow, rescale or replace it.
    Positions,
    /// A job with windows over another job's windows. In some seeds either is rescaled, or the first moves.
    Chain,
    /// Idempotent producers, on shards that soon forget them.
    Producers,
    /// The real controller and retention, while streams and a job are changed and deleted.
    Retention,
    /// The same with the real cleaners, on a compacted stream that is changed, moved and read from its start.
    Compaction,
    /// The log, with all disks rolled back. A disk of the history that this undid then comes back.
    Restore,
    /// The log, which must go on working while a minority of its nodes has faults that do not end.
    Minority,
    /// A job under the real controller, which must not wait for one or two links that are cut for good.
    Links,
    /// The log on disks of unequal sizes, which fill and are trimmed.
    Room,
    /// A job that grows while backups and cold copies are taken, and then a cluster restored from one.
    Backup,
    /// The log, after the loss of any number of disks. Its operator recovers it, and may be wrong.
    Recovery,
    /// A job that grows and is backed up, and whose shards are then recovered from a node that was off.
    JobRecovery,
    /// The same under the real controller, with added nodes, and with a compacted stream that jobs read.
    ClusterRecovery,
    /// The log or a growing job, while nodes change releases back and forth, and the format is raised.
    Upgrade,
    /// Transactions, whose producers and settlers are killed while tags move and backups are taken.
    Transactions,
}

/// A run that has yet to be made.
#[derive(Clone, Copy, Debug)]
pub struct SeededRun {
    /// Decides everything.
    pub seed: u64,
    /// What is run.
    pub subject: Subject,
    /// A bug for the checkers to find.
    pub bug: Option<Bug>,
    /// What to print.
    pub verbosity: Verbosity,
}

/// What came of a [`SeededRun`].
#[derive(Clone, Debug)]
pub struct Outcome {
    /// The first breach of each promise that was broken.
    pub breaches: Vec<Breach>,
    /// A hash of every message and the time that it arrived.
    pub fingerprint: u64,
    /// What the run got to.
    pub coverage: Coverage,
}

impl SeededRun {
    /// A quiet run of the log as it is.
    pub fn new(seed: u64) -> Self {
        Self { seed, subject: Subject::Log, bug: None, verbosity: Verbosity::Quiet }
    }

    /// Makes the run and judges it.
    pub fn run(self) -> Outcome {
        let mut rng = StdRng::seed_from_u64(self.seed);
        let replicas = *[1, 3, 3, 3, 3, 5, 5].choose(&mut rng).expect("there are choices");
        let replicas = if self.subject == Subject::Minority { replicas.max(3) } else { replicas };
        let (nodes, shards) = (replicas + rng.random_range(0..=2), rng.random_range(1..=3));
        // Only a cluster with a data shard of its own can grow.
        let shards = shards
            + u16::from(matches!(
                self.subject,
                Subject::Growth
                    | Subject::Bulk
                    | Subject::State
                    | Subject::Releases
                    | Subject::Rescale
                    | Subject::Replace
                    | Subject::Repartition
                    | Subject::Archive
                    | Subject::Rejects
                    | Subject::Chain
                    | Subject::Forwarding
                    | Subject::Grace
                    | Subject::Age
                    | Subject::Shedding
                    | Subject::Tables
                    | Subject::Positions
                    | Subject::Lookups
                    | Subject::Retention
                    | Subject::Compaction
                    | Subject::Backup
                    | Subject::Upgrade
                    | Subject::Transactions
            ));
        let (shape, seed) = (Shape { nodes, shards, replicas }, rng.random());
        let mut world = match self.subject {
            Subject::Producers => World::forgetful(shape, seed, self.bug),
            Subject::JobRecovery => {
                let shape =
                    Shape { nodes: rng.random_range(4..=8), shards: shards + 1, replicas: 3 };
                World::with_bug(shape, seed, self.bug)
            }
            Subject::ClusterRecovery => {
                let shape =
                    Shape { nodes: rng.random_range(3..=5), shards: shards + 1, replicas: 3 };
                World::with_bug(shape, seed, self.bug)
            }
            Subject::Links => World::full_size(jobs::cut_links::shape(&mut rng), seed),
            _ => World::with_bug(shape, seed, self.bug),
        };
        world.narrate(self.verbosity);
        world.has_upgrader = self.subject == Subject::Upgrade;

        let history = SharedHistory::default();
        let ending = catch_unwind(AssertUnwindSafe(|| match self.subject {
            Subject::Log => play(&mut world, &history, false).map(|()| Vec::new()),
            Subject::Upgrade if seed % 2 == 0 => jobs::play(&mut world, Subject::Growth),
            Subject::Upgrade => play(&mut world, &history, false).map(|()| Vec::new()),
            Subject::Deletion => play(&mut world, &history, true).map(|()| Vec::new()),
            Subject::Producers => {
                producer_eviction::play(&mut world, &history).map(|()| Vec::new())
            }
            Subject::Shedding => jobs::shedding::play(&mut world),
            Subject::Age => jobs::age::play(&mut world, false),
            Subject::Lookups => jobs::lookups::play(&mut world),
            Subject::Tables => jobs::tables::play(&mut world),
            Subject::Positions => jobs::positions::play(&mut world),
            Subject::Links => jobs::cut_links::play(&mut world),
            Subject::Retention => retention::play(&mut world),
            Subject::Compaction => retention::compaction::play(&mut world),
            Subject::Transactions => transactions::play(&mut world),
            Subject::Minority => minority::play(&mut world, &history).map(|()| Vec::new()),
            Subject::Restore => restore::play(&mut world, &history).map(|()| Vec::new()),
            Subject::Backup => jobs::live_backup::play(&mut world, false),
            Subject::Recovery => recovery::play(&mut world, &history),
            Subject::JobRecovery => jobs::recovery::play(&mut world),
            Subject::ClusterRecovery => jobs::cluster_recovery::play(&mut world),
            Subject::Room => full_disks::play(&mut world, &history).map(|()| Vec::new()),
            Subject::Job
            | Subject::Growth
            | Subject::Bulk
            | Subject::State
            | Subject::Releases
            | Subject::Rescale
            | Subject::Replace
            | Subject::Repartition
            | Subject::Archive
            | Subject::Rejects
            | Subject::Chain
            | Subject::Grace
            | Subject::Forwarding => jobs::play(&mut world, self.subject),
        }));
        let ending = ending.unwrap_or_else(|panic| {
            let text = panic.downcast_ref::<String>().map(String::as_str);
            let story = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic").into();
            Err(Breach { promise: Promise::Invariants, story })
        });
        history.borrow_mut().accepted_clocks = world.accepted_clocks();
        history.borrow_mut().recoveries = world.recoveries().to_vec();
        history.borrow_mut().lows = world.lows.clone();
        let history = history.borrow();
        tally(&mut world, &history);
        Outcome {
            breaches: judge(&history)
                .into_iter()
                .chain(ending.unwrap_or_else(|it| vec![it]))
                .collect(),
            fingerprint: world.trace.fingerprint(),
            coverage: world.coverage().clone(),
        }
    }
}

fn play(world: &mut World, history: &SharedHistory, is_deleting: bool) -> Result<(), Breach> {
    let launch =
        |world: &mut World| world.launch(|it, seed| Workload::new(history, it, seed, is_deleting));
    let mut reaper = is_deleting.then(|| DeletingClient::new(world, history));
    let mut nemesis = Nemesis::new(world);
    history.borrow_mut().clocks_were_wild = nemesis.bad_clock.is_none();
    let mut clients: Vec<_> = (0..world.rng.random_range(2..=4)).map(|_| launch(world)).collect();

    let end = ms(world.rng.random_range(2000..6000));
    while world.now() < end {
        nemesis.torment(world);
        reaper.iter_mut().for_each(|reaper| reaper.meddle(world));
        if world.rng.random_bool(0.003) {
            world.kill(clients.remove(0));
            clients.push(launch(world));
        }
    }
    clients.iter().for_each(|&client| world.client(client).wind_down());
    nemesis.calm_down(world)?;
    reaper.map_or(Ok(()), |reaper| reaper.finish(world))?;
    expect(world, "every append and call to be answered", |world| {
        clients.iter().all(|&client| world.client(client).user.is_settled())
    })?;
    history.borrow_mut().good_clock_lead = Some(world.good_clock_lead);
    audit(world, history)?;
    check_that_sound_files_passed(world.coverage())?;
    expect(world, "every reader to reach the end", |world| {
        clients.iter().all(|&client| has_read_all(world.client(client), &history.borrow()))
    })
}

/// Peers mend whatever a store takes for damage, such as a page that it has yet to write, so no client would notice.
fn check_that_sound_files_passed(coverage: &Coverage) -> Result<(), Breach> {
    if coverage.count("a file is damaged") > 0 && coverage.count("bit flipped") == 0 {
        let story = "a file was taken for damaged, although no bit was flipped".into();
        return Err(Breach { promise: Promise::Invariants, story });
    }
    Ok(())
}

/// Whether every bounded read has ended, and every other has all that there is.
pub(crate) fn has_read_all(client: &Workload, history: &History) -> bool {
    let tags = &history.audit.as_ref().expect("the audit is over").tags;
    let mut open = client.user.reads().map(|read| &history[read]);
    open.all(|read| read.spec.through.is_none() && read.has_reached(tags))
}

/// Adds what the shards counted, and what the clients were told, to the coverage.
fn tally(world: &mut World, history: &History) {
    let led = |shard| world.replica(world.leader(shard)?, shard);
    let leaders: Vec<_> = (0..world.shape().shards).map(ShardId).filter_map(led).collect();
    let coverage = &mut world.trace.coverage;
    for counters in leaders.iter().map(|replica| replica.counters) {
        coverage.add("shards: repeats not stored again", counters.repeats);
        coverage.add("shards: zombies refused", counters.zombies_refused);
    }
    let told = |is_it: fn(Fate) -> bool| history.records.iter().filter(move |it| is_it(it.fate));
    let is_cut = |it: &&Instance| matches!(it.ended, Some(Refusal::Retired(_)));
    let counts = [
        ("clients: records saved", told(|it| !matches!(it, Fate::Unknown | Fate::Refused)).count()),
        ("clients: records refused", told(|it| it == Fate::Refused).count()),
        ("clients: records in doubt", told(|it| it == Fate::Unknown).count()),
        ("clients: slices read", history.reads.iter().map(|it| it.slices().count()).sum()),
        ("clients: writers ended by a deletion", history.instances.iter().filter(is_cut).count()),
        ("clients: reads trimmed", history.reads.iter().filter_map(|it| it.failure).count()),
    ];
    counts
        .into_iter()
        .filter(|it| it.1 > 0)
        .for_each(|(mark, count)| coverage.add(mark, count as u64));
}
