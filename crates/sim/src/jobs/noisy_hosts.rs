//! Twelve virtual machines on busy hosts, and a count of how much work changes hands although none of them fails.
//!
//! The noise follows what was measured on such machines. Each host withholds its own share of the CPU time, which
//! varies by half every few seconds. The more it withholds, the more often syncs have slow spells.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use tagline_log::{NodeId, ShardId};
use tagline_metadata::TaskId;

use super::machines::{self, Processes};
use crate::{Breach, World, ms};

/// How much of its machine's CPU time each host withholds on average.
const WITHHELD_PERCENTS: [u16; 12] = [2, 4, 6, 8, 11, 13, 15, 19, 24, 30, 40, 55];
const RACKS: u32 = 3;
const SHARDS: u16 = 48;
const STEP: Duration = ms(50);
/// Event time runs so much slower than the clock, which makes a window a minute long.
const SLOWDOWN: u32 = 240;
const ACCOUNTS: u32 = 100;

/// One run without a fault.
#[derive(Clone, Copy, Debug)]
pub struct NoisyHosts {
    /// For how long the hosts are noisy.
    pub length: Duration,
    /// Decides everything else. The noise does not depend on what the cluster does.
    pub seed: u64,
}

/// What changed hands in a run on [`NoisyHosts`].
#[derive(Clone, Debug, Default)]
pub struct Churn {
    /// How often a node found itself sick.
    pub verdicts: usize,
    /// How often a shard got another leader.
    pub handovers: usize,
    /// How often a task got another worker.
    pub moves: usize,
    /// The most nodes that were sick at once.
    pub most_sick: usize,
    /// The most shards that one rack led at once.
    pub most_leads_in_a_rack: usize,
    /// For how long the node on the worst host was not sick.
    pub worst_host_in_use: Duration,
}

struct Host {
    node: NodeId,
    mean_percent: u16,
    percent: u16,
    next_draw: Duration,
    spell_end: Duration,
}

impl Host {
    fn step(&mut self, world: &mut World, rng: &mut StdRng, now: Duration) {
        if now >= self.next_draw {
            self.next_draw = now + ms(rng.random_range(2000..10_000));
            self.percent = self.mean_percent * rng.random_range(50..150) / 100;
        }
        world.set_withheld_cpu(self.node, self.percent);
        if now >= self.spell_end {
            // Most spells are over in half a second, and some last for three.
            self.spell_end = now + ms(100).mul_f64(30_f64.powf(rng.random()));
            let is_slow = rng.random_bool((f64::from(self.percent) / 70.0).powi(2).min(1.0));
            let delay_ms = if is_slow { rng.random_range(10..60) } else { rng.random_range(0..3) };
            world.slow_disk(self.node, ms(delay_ms));
        }
    }
}

/// Who does what at one moment.
struct Roles {
    sick: Vec<NodeId>,
    leaders: BTreeMap<ShardId, NodeId>,
    workers: BTreeMap<TaskId, u32>,
}

impl Roles {
    /// Also has each agent pass its node's symptom on, as a real one does.
    fn observe(world: &mut World, processes: &[Processes]) -> Self {
        let (mut sick, mut leaders) = (Vec::new(), BTreeMap::new());
        for &(node, agent, _) in processes {
            let status = world.node(node).expect("no node stops").status();
            world.client(agent).symptom = status.symptom;
            sick.extend(status.symptom.map(|_| node));
            let led = status.replicas.iter().filter(|it| it.leader == Some(node));
            leaders.extend(led.map(|it| (it.shard, node)));
        }
        let assignments = &world.client(processes[0].1).catalog().assignments;
        let workers = assignments.iter().map(|(&task, it)| (task, it.worker.0)).collect();
        Self { sick, leaders, workers }
    }
}

/// Brings `known` up to date, and counts the keys whose value has changed.
fn count_changes<K: Ord, V: Copy + Eq>(known: &mut BTreeMap<K, V>, now: BTreeMap<K, V>) -> usize {
    now.into_iter().filter_map(|(key, new)| known.insert(key, new).filter(|&it| it != new)).count()
}

impl Churn {
    fn count(&mut self, known: &mut Roles, now: Roles) {
        let leads = |rack| now.leaders.values().filter(|node| node.0 % RACKS == rack).count();
        self.most_leads_in_a_rack = (0..RACKS).map(leads).fold(self.most_leads_in_a_rack, Ord::max);
        self.most_sick = self.most_sick.max(now.sick.len());
        self.verdicts += now.sick.iter().filter(|node| !known.sick.contains(node)).count();
        self.handovers += count_changes(&mut known.leaders, now.leaders);
        self.moves += count_changes(&mut known.workers, now.workers);
        known.sick = now.sick;
    }
}

impl NoisyHosts {
    /// Makes the run. Fails if any output is wrong, or the job stalls.
    pub fn run(self) -> Result<Churn, Breach> {
        let count = WITHHELD_PERCENTS.len() as u32;
        let (mut world, deployment, processes) =
            machines::start(count, RACKS, SHARDS, 1, self.seed)?;
        let mut rng = StdRng::seed_from_u64(self.seed);
        let mut nodes = Vec::from_iter(processes.iter().map(|it| it.0));
        nodes.shuffle(&mut rng);
        let (worst, never) = (nodes[nodes.len() - 1], Duration::ZERO);
        let mut hosts =
            Vec::from_iter(nodes.into_iter().zip(WITHHELD_PERCENTS).map(|(node, percent)| Host {
                node,
                mean_percent: percent,
                percent,
                next_draw: never,
                spell_end: never,
            }));
        let partitions = world.client(deployment.producer).sent.len() as u32;
        let (mut churn, mut known) = (Churn::default(), Roles::observe(&mut world, &processes));
        for step in 0..self.length.div_duration_f64(STEP) as u32 {
            hosts.iter_mut().for_each(|host| host.step(&mut world, &mut rng, STEP * step));
            let time = world.now() / SLOWDOWN;
            for partition in 0..partitions {
                let account = rng.random_range(0..ACCOUNTS);
                world.client(deployment.producer).pay(time, partition, account);
            }
            world.run_for(STEP);
            churn.count(&mut known, Roles::observe(&mut world, &processes));
            churn.worst_host_in_use += STEP * u32::from(!known.sick.contains(&worst));
        }
        hosts.iter().for_each(|host| world.slow_disk(host.node, Duration::ZERO));
        deployment.finish(&mut world).pop().map_or(Ok(churn), Err)
    }
}
