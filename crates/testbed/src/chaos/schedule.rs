//! Which faults come when. The seed decides all of it but who is leading at the time.
//!
//! Faults of workers and faults of the log come on two tracks that ignore each other, so they
//! overlap: a takeover meets an election, and a restore meets a wiped replica.

use std::fmt;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::cluster::Layout;

/// How long a zombie sleeps.
const ZOMBIE_SLEEP: Duration = Duration::from_secs(5);
/// How long the cluster has for each stage of a fault that it must heal by itself.
const HEALING_LIMIT: Duration = Duration::from_secs(10);
/// Longer than any timeout, so that the cut might as well be for good.
const LASTING_CUT: Duration = Duration::from_secs(15);
/// The calm at each end of a run.
const MARGIN: Duration = Duration::from_secs(2);

/// Whom a fault strikes. Nodes, workers and racks are counted from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Victim {
    Worker(u16),
    AllWorkers,
    LogNode(u16),
    LeaderOf(u16),
    Controller,
    /// Two of the shard's three replicas.
    MajorityOf(u16),
    Rack(u16),
    Everyone,
}

/// What a partition stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Direction {
    Both,
    Outward,
    Inward,
    /// Both ways, but only to one of the other log nodes.
    OnePeer,
}

/// What is wrong with a log node that runs on, and that its peers can reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sickness {
    SlowDisk,
    StalledDisk,
    Loss,
    NoClients,
}

/// What a disk comes back with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Amnesia {
    Empty,
    Old,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Zombie {
    Plain,
    /// Its replacement becomes one too.
    Double,
    /// It is given tasks, and stops before its fences for them arrive.
    BeforeFence,
    /// Its tasks' home shard changes leader while it sleeps.
    AcrossElection,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    Kill(Victim),
    Pause(Victim),
    Partition(Victim, Direction),
    Sicken(Victim, Sickness),
    /// A worker stops with markers on their way, is replaced, and wakes.
    Zombie(Zombie),
    Forget(u16, Amnesia),
    /// The same, at the worst time: the node returns to find only a peer that missed the same
    /// records. If those two made a majority, acknowledged records would be lost.
    Ambush(u16, Amnesia),
    Corrupt {
        node: u16,
        restart: bool,
    },
    Fill(u16),
    /// By SIGTERM.
    Restart(Victim),
    Drain(Victim),
    Upgrade,
    /// A worker's task threads stop, and its beats go on.
    Hang,
    /// With one replica of a shard dead, the other two are restarted in turn by SIGTERM.
    RestartBesideDead,
    /// Cuts so many links, each between two machines that have a log node and a worker.
    CutLinks(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Step {
    /// From the start of the run. It comes later if the track's last fault is not over.
    pub at: Duration,
    pub fault: Fault,
    pub lasts: Duration,
    /// For the fault's own small choices.
    pub seed: u64,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Schedule {
    pub tracks: Vec<Vec<Step>>,
}

type Dice = Xoshiro256PlusPlus;

impl Schedule {
    /// Every kind of fault comes once, in a random order, before any comes again.
    pub fn random(seed: u64, duration: Duration, layout: &Layout) -> Self {
        let mut dice = Dice::seed_from_u64(seed);
        let workers = track(&mut dice.fork(), duration, |dice| worker_faults(dice, layout));
        let mut log = track(&mut dice.fork(), duration, |dice| log_faults(dice, layout));
        keep_within_the_model(&mut log);
        Self { tracks: vec![workers, log] }
    }

    /// A track of planned changes, beside the kills, pauses and partitions of the random schedule.
    /// Its other faults must know where things are, and that they will stay there.
    pub fn planned(seed: u64, duration: Duration, layout: &Layout) -> Self {
        Self::beside_plain_faults(seed, duration, layout, changes)
    }

    /// The same with a track of sick log nodes.
    pub fn sick(seed: u64, duration: Duration, layout: &Layout) -> Self {
        Self::beside_plain_faults(seed, duration, layout, sicknesses)
    }

    fn beside_plain_faults(
        seed: u64,
        duration: Duration,
        layout: &Layout,
        deal: fn(&mut Dice, &Layout) -> Vec<Fault>,
    ) -> Self {
        let Self { mut tracks } = Self::random(seed, duration, layout);
        let is_plain =
            |it: &Step| matches!(it.fault, Fault::Kill(_) | Fault::Pause(_) | Fault::Partition(..));
        tracks.iter_mut().for_each(|track| track.retain(is_plain));
        tracks.push(track(&mut Dice::seed_from_u64(!seed), duration, |it| deal(it, layout)));
        Self { tracks }
    }

    /// Faults that must heal while they last, with nothing else going on, and how long that takes.
    pub fn healing(seed: u64) -> (Self, Duration) {
        let step = |(at_s, fault)| Step {
            at: Duration::from_secs(at_s),
            fault,
            lasts: HEALING_LIMIT,
            seed,
        };
        let steps = [(4, Fault::Hang), (10, Fault::RestartBesideDead), (24, Fault::Hang)].map(step);
        (Self { tracks: vec![steps.into()] }, Duration::from_secs(30))
    }

    /// One cut link and then two, with nothing else going on, and how long that takes.
    pub fn links(seed: u64) -> (Self, Duration) {
        let step = |(at_s, count)| Step {
            at: Duration::from_secs(at_s),
            fault: Fault::CutLinks(count),
            lasts: LASTING_CUT,
            seed: seed.wrapping_add(at_s),
        };
        (Self { tracks: vec![[(4, 1), (26, 2)].map(step).into()] }, Duration::from_secs(44))
    }

    /// Each kind of zombie in turn, with nothing else going on, and how long that takes.
    pub fn zombies(seed: u64) -> (Self, Duration) {
        let kinds = [Zombie::Plain, Zombie::Double, Zombie::BeforeFence, Zombie::AcrossElection];
        let at = |turn: u32| 2 * MARGIN + turn * 2 * ZOMBIE_SLEEP;
        let step = |(turn, kind)| Step {
            at: at(turn),
            fault: Fault::Zombie(kind),
            lasts: ZOMBIE_SLEEP,
            seed,
        };
        (Self { tracks: vec![(0..).zip(kinds).map(step).collect()] }, at(kinds.len() as u32))
    }
}

fn track(dice: &mut Dice, duration: Duration, deal: impl Fn(&mut Dice) -> Vec<Fault>) -> Vec<Step> {
    let (mut steps, mut deck, mut at) = (Vec::new(), Vec::new(), MARGIN);
    loop {
        let Some(fault) = deck.pop() else {
            deck = deal(dice);
            deck.shuffle(dice);
            continue;
        };
        // From less than any timeout to more than all of them.
        let (lasts, gap_ms) = match fault {
            Fault::Zombie(_) => (ZOMBIE_SLEEP, 2_000..4_000),
            Fault::Forget(..) | Fault::Ambush(..) | Fault::Fill(_) | Fault::Sicken(..) => {
                (Duration::from_millis(dice.random_range(1_000..3_000)), 2_000..3_500)
            }
            _ => (
                Duration::from_millis(50 * 2_f64.powf(dice.random_range(0.0..7.0)) as u64),
                300..2_500,
            ),
        };
        if at + lasts + MARGIN > duration {
            return steps;
        }
        steps.push(Step { at, fault, lasts, seed: dice.random() });
        at += lasts + Duration::from_millis(dice.random_range(gap_ms));
    }
}

fn worker_faults(dice: &mut Dice, layout: &Layout) -> Vec<Fault> {
    let mut worker = || Victim::Worker(dice.random_range(1..=layout.workers));
    vec![
        Fault::Kill(worker()),
        Fault::Kill(worker()),
        Fault::Kill(Victim::AllWorkers),
        Fault::Pause(worker()),
        Fault::Pause(worker()),
        Fault::Partition(worker(), Direction::Both),
        Fault::Partition(worker(), Direction::Outward),
        Fault::Partition(worker(), Direction::Inward),
        Fault::Partition(worker(), Direction::OnePeer),
        Fault::Zombie(Zombie::Plain),
        Fault::Zombie(Zombie::Double),
        Fault::Zombie(Zombie::BeforeFence),
    ]
}

fn log_faults(dice: &mut Dice, layout: &Layout) -> Vec<Fault> {
    let mut any = |count: u16| dice.random_range(1..=count);
    let Layout { log_nodes: nodes, shards, racks, .. } = *layout;
    vec![
        Fault::Kill(Victim::LogNode(any(nodes))),
        Fault::Kill(Victim::LeaderOf(any(shards))),
        Fault::Kill(Victim::Controller),
        Fault::Kill(Victim::MajorityOf(any(shards + 1) - 1)),
        Fault::Kill(Victim::Rack(any(racks))),
        Fault::Kill(Victim::Everyone),
        Fault::Pause(Victim::LeaderOf(any(shards))),
        Fault::Pause(Victim::Controller),
        Fault::Pause(Victim::Rack(any(racks))),
        Fault::Partition(Victim::LeaderOf(any(shards)), Direction::Outward),
        Fault::Partition(Victim::LeaderOf(any(shards)), Direction::Inward),
        Fault::Partition(Victim::LeaderOf(any(shards)), Direction::OnePeer),
        Fault::Partition(Victim::Controller, Direction::Both),
        Fault::Partition(Victim::Rack(any(racks)), Direction::Both),
        Fault::Forget(any(nodes), Amnesia::Empty),
        Fault::Forget(any(nodes), Amnesia::Old),
        Fault::Ambush(any(nodes), Amnesia::Empty),
        Fault::Ambush(any(nodes), Amnesia::Old),
        Fault::Corrupt { node: any(nodes), restart: any(2) == 1 },
        Fault::Fill(any(nodes)),
    ]
}

fn sicknesses(dice: &mut Dice, layout: &Layout) -> Vec<Fault> {
    let mut leader = || Victim::LeaderOf(dice.random_range(1..=layout.shards));
    vec![
        Fault::Sicken(leader(), Sickness::SlowDisk),
        Fault::Sicken(leader(), Sickness::StalledDisk),
        Fault::Sicken(leader(), Sickness::Loss),
        Fault::Sicken(leader(), Sickness::NoClients),
        Fault::Sicken(Victim::Controller, Sickness::StalledDisk),
        Fault::Sicken(Victim::Everyone, Sickness::SlowDisk),
    ]
}

fn changes(dice: &mut Dice, layout: &Layout) -> Vec<Fault> {
    let mut any = |count: u16| dice.random_range(1..=count);
    vec![
        Fault::Restart(Victim::Worker(any(layout.workers))),
        Fault::Restart(Victim::LeaderOf(any(layout.shards))),
        Fault::Restart(Victim::Controller),
        Fault::Drain(Victim::Worker(any(layout.workers))),
        Fault::Drain(Victim::LogNode(any(layout.log_nodes))),
        Fault::Upgrade,
        Fault::Upgrade,
    ]
}

/// Nobody can see that a flipped bit has been repaired. So once a disk is corrupt, it takes all
/// further harm, until it has been wiped.
fn keep_within_the_model(steps: &mut [Step]) {
    let mut corrupt = None;
    for step in steps {
        match &mut step.fault {
            Fault::Corrupt { node, .. } => *node = *corrupt.get_or_insert(*node),
            Fault::Forget(node, amnesia) | Fault::Ambush(node, amnesia) => {
                *node = corrupt.unwrap_or(*node);
                corrupt.take_if(|_| *amnesia == Amnesia::Empty);
            }
            _ => {}
        }
    }
}

impl fmt::Display for Schedule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut steps: Vec<_> = self.tracks.iter().flatten().collect();
        steps.sort_by_key(|step| step.at);
        steps.iter().try_for_each(|Step { at, fault, lasts, .. }| {
            writeln!(f, "{:7.2} s  for {:4.2} s  {fault}", at.as_secs_f64(), lasts.as_secs_f64())
        })
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verb = |amnesia| if amnesia == Amnesia::Empty { "wipe" } else { "roll back" };
        match *self {
            Self::Kill(victim) => write!(f, "kill {victim}"),
            Self::Pause(victim) => write!(f, "pause {victim}"),
            Self::Partition(victim, Direction::Both) => write!(f, "cut off {victim}"),
            Self::Partition(victim, Direction::Outward) => write!(f, "mute {victim}"),
            Self::Partition(victim, Direction::Inward) => write!(f, "deafen {victim}"),
            Self::Partition(victim, Direction::OnePeer) => write!(f, "cut one link of {victim}"),
            Self::Sicken(victim, Sickness::SlowDisk) => write!(f, "slow the syncs of {victim}"),
            Self::Sicken(victim, Sickness::StalledDisk) => write!(f, "stall the syncs of {victim}"),
            Self::Sicken(victim, Sickness::Loss) => write!(f, "lose packets of {victim}"),
            Self::Sicken(victim, Sickness::NoClients) => write!(f, "cut clients off from {victim}"),
            Self::Zombie(Zombie::Plain) => write!(f, "make a zombie"),
            Self::Zombie(Zombie::Double) => write!(f, "make two zombies of one task"),
            Self::Zombie(Zombie::BeforeFence) => write!(f, "make a zombie that has yet to fence"),
            Self::Zombie(Zombie::AcrossElection) => write!(f, "make a zombie, and kill its leader"),
            Self::Forget(node, amnesia) => write!(f, "{} log node {node}", verb(amnesia)),
            Self::Ambush(node, amnesia) => {
                write!(f, "{} log node {node}, and leave it with a stale peer", verb(amnesia))
            }
            Self::Corrupt { node, restart: false } => write!(f, "corrupt log node {node}"),
            Self::Corrupt { node, restart: true } => write!(f, "kill and corrupt log node {node}"),
            Self::Fill(node) => write!(f, "fill the disk of log node {node}"),
            Self::Restart(victim) => write!(f, "restart {victim}"),
            Self::Drain(victim) => write!(f, "drain {victim}"),
            Self::Hang => write!(f, "hang a worker's task threads"),
            Self::RestartBesideDead => write!(f, "restart log nodes beside a dead one"),
            Self::CutLinks(count) => write!(f, "cut {count} of the links between machines"),
            Self::Upgrade => write!(f, "upgrade the job"),
        }
    }
}

impl fmt::Display for Victim {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Worker(number) => write!(f, "worker {number}"),
            Self::AllWorkers => write!(f, "all workers"),
            Self::LogNode(number) => write!(f, "log node {number}"),
            Self::LeaderOf(shard) => write!(f, "the leader of shard {shard}"),
            Self::Controller => write!(f, "the controller"),
            Self::MajorityOf(shard) => write!(f, "a majority of shard {shard}"),
            Self::Rack(number) => write!(f, "rack {number}"),
            Self::Everyone => write!(f, "every process"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn schedule(seed: u64, seconds: u64) -> Schedule {
        Schedule::random(seed, Duration::from_secs(seconds), &Layout::default())
    }

    #[test]
    fn a_seed_decides_the_schedule_and_a_longer_run_extends_it() {
        assert_ne!(schedule(1, 60), schedule(2, 60));
        for (short, long) in schedule(1, 60).tracks.iter().zip(schedule(1, 120).tracks) {
            assert!(!short.is_empty() && long.starts_with(short));
        }
    }

    #[test]
    fn no_second_disk_is_harmed_while_one_may_be_corrupt() {
        let mut corrupt = None;
        for step in &schedule(3, 3_600).tracks[1] {
            if let Fault::Corrupt { node, .. } | Fault::Forget(node, _) | Fault::Ambush(node, _) =
                step.fault
            {
                assert!(corrupt.is_none_or(|corrupt| corrupt == node));
            }
            match step.fault {
                Fault::Corrupt { node, .. } => corrupt = Some(node),
                Fault::Forget(_, Amnesia::Empty) | Fault::Ambush(_, Amnesia::Empty) => {
                    corrupt = None
                }
                _ => {}
            }
        }
    }
}
