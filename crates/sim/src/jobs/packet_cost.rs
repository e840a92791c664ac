//! The path of billing's clicks on many small machines, with every packet counted and charged for.
//!
//! Each machine has a node and a worker, placed by the real planner and the real controller.
//! Payments stand for clicks, and their accounts follow the same Zipf law as advertisers. Bids and
//! impressions are left out, so a real leader has more packets from producers. Only packets take
//! CPU time, so the latencies are a floor.

use std::fmt;
use std::time::Duration;

use rand::RngExt;

use super::{Deployment, machines};
use crate::final_check::expect;
use crate::{Breach, Packets, Stop, World, ms};

const RACKS: u32 = 8;
/// It is not the controller's, which stays on node 1 here.
const LOST_RACK: u32 = 3;
const ACCOUNTS: u32 = 9000;
const ZIPF_EXPONENT: f64 = 1.1;
const EVENTS_PER_CLICK: f64 = 50.0;
/// Each partition has one request in flight, so it stands for one producer's requests to one
/// leader. So many, sent in turn, make 1,600 a second: those of eight producers with a 5 ms linger.
const PARTITIONS_PER_TASK: u32 = 16;
const STEP: Duration = Duration::from_micros(625);
const RUN_IN: Duration = ms(500);
/// Event time runs so much slower than the clock, which makes a window a minute long.
const SLOWDOWN: u32 = 240;

/// One run under steady load.
#[derive(Clone, Copy, Debug)]
pub struct PacketCost {
    /// At least three.
    pub machines: u32,
    /// Data shards.
    pub shards: u16,
    /// Billing's events a second for each machine, of which one in 50 is a click.
    pub events_per_machine: u32,
    /// What a packet costs at each end.
    pub packet_time: Duration,
    /// For how long it is measured.
    pub length: Duration,
    /// Whether one rack of eight loses its power as the measuring begins.
    pub loses_rack: bool,
    /// Decides everything else.
    pub seed: u64,
}

/// What a [`PacketCost`] cost, and how long its clicks took.
#[derive(Clone, Debug)]
pub struct PacketCostReport {
    /// Each machine's packets a second, in and out, from the busiest machine to the idlest.
    pub machines: Vec<Packets>,
    /// From a click being due to the consumer holding its charge, shortest first.
    pub latencies: Vec<Duration>,
}

impl PacketCost {
    /// Makes the run. Fails if any output is wrong, or the job stalls.
    pub fn run(self) -> Result<PacketCostReport, Breach> {
        let (mut world, deployment, processes) =
            machines::start(self.machines, RACKS, self.shards, PARTITIONS_PER_TASK, self.seed)?;
        world.charge_for_packets(self.packet_time);
        let mut load = Load::new(self, &mut world, &deployment);
        load.run(&mut world, &deployment, RUN_IN);
        world.take_packets();
        for (node, agent, worker) in processes {
            if self.loses_rack && node.0 % RACKS == LOST_RACK {
                world.stop(node, Stop::PowerCut);
                world.kill(agent);
                world.kill(worker);
            }
        }
        let measured_from = world.now();
        load.run(&mut world, &deployment, self.length);
        let mut machines = Vec::from_iter(world.take_packets().into_values());
        for count in machines.iter_mut().flat_map(Packets::values_mut) {
            *count = (*count as f64 / self.length.as_secs_f64()) as u64;
        }
        machines.sort_by_key(|packets| std::cmp::Reverse(total(packets)));

        let payments = load.due.iter().map(Vec::len).sum::<usize>();
        expect(&mut world, "every payment's entry", |world| {
            deployment.progress(world).0 == payments
        })?;
        let arrivals = std::mem::take(&mut world.client(deployment.consumer).arrivals);
        let times = arrivals.into_iter().map(|(payment, read_at)| {
            (load.due[payment.partition as usize][payment.number as usize], read_at)
        });
        let measured = times.filter(|&(due, _)| due >= measured_from);
        let mut latencies = Vec::from_iter(measured.map(|(due, read_at)| read_at - due));
        latencies.sort_unstable();
        world.charge_for_packets(Duration::ZERO);
        deployment
            .finish(&mut world)
            .pop()
            .map_or(Ok(PacketCostReport { machines, latencies }), Err)
    }
}

struct Load {
    clicks_per_step: f64,
    /// The running sum of the accounts' weights.
    weights: Vec<f64>,
    /// When each of each partition's payments was due.
    due: Vec<Vec<Duration>>,
    steps: u32,
}

impl Load {
    fn new(fleet: PacketCost, world: &mut World, deployment: &Deployment) -> Self {
        let events_per_second = f64::from(fleet.machines) * f64::from(fleet.events_per_machine);
        let weights = (1..=ACCOUNTS).scan(0.0, |sum, rank| {
            *sum += f64::from(rank).powf(-ZIPF_EXPONENT);
            Some(*sum)
        });
        Self {
            clicks_per_step: events_per_second / EVENTS_PER_CLICK * STEP.as_secs_f64(),
            weights: weights.collect(),
            due: vec![Vec::new(); world.client(deployment.producer).sent.len()],
            steps: 0,
        }
    }

    /// Each step sends what has just become due, through the partitions whose turn it is. So the
    /// producers' linger is not in the latencies.
    fn run(&mut self, world: &mut World, deployment: &Deployment, time: Duration) {
        let (end, tasks) = (world.now() + time, self.due.len() as u32 / PARTITIONS_PER_TASK);
        world.client(deployment.producer).sends_on_ticks = false;
        while world.now() < end {
            let (now, first) = (world.now(), self.steps % PARTITIONS_PER_TASK * tasks);
            for _ in 0..(self.clicks_per_step + world.rng.random::<f64>()) as u32 {
                let weight = world.rng.random::<f64>() * self.weights[ACCOUNTS as usize - 1];
                let account = self.weights.partition_point(|&sum| sum < weight) as u32;
                let partition = first + world.rng.random_range(0..tasks);
                world.client(deployment.producer).pay(now / SLOWDOWN, partition, account);
                self.due[partition as usize].push(now);
            }
            let producer = world.client(deployment.producer);
            (first..first + tasks).for_each(|partition| producer.send(partition as usize));
            self.steps += 1;
            world.run_for(STEP);
        }
        world.client(deployment.producer).sends_on_ticks = true;
    }
}

fn total(packets: &Packets) -> u64 {
    packets.values().sum()
}

impl PacketCostReport {
    /// The busiest machine's packets a second.
    pub fn most_packets(&self) -> u64 {
        total(&self.machines[0])
    }

    /// The latency that this many in a hundred clicks were within.
    pub fn latency(&self, percentile: usize) -> Duration {
        self.latencies[(self.latencies.len() - 1) * percentile / 100]
    }
}

impl fmt::Display for PacketCostReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p90, p99, longest] = [50, 90, 99, 100].map(|it| self.latency(it));
        writeln!(f, "p50 {p50:.1?}, p90 {p90:.1?}, p99 {p99:.1?}, longest {longest:.1?}")?;
        let count = self.machines.len();
        let mean = self.machines.iter().map(total).sum::<u64>() / count as u64;
        writeln!(f, "packets a second, in and out: {mean} on average")?;
        for (name, rank) in [("busiest", 0), ("top tenth", count / 10), ("median", count / 2)] {
            writeln!(f, "{name:10}{:7} {:?}", total(&self.machines[rank]), self.machines[rank])?;
        }
        Ok(())
    }
}
