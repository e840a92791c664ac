//! Carries out the steps of a schedule. Each is undone before it returns.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, SliceRandom};

use super::ProxiedCluster;
use super::disk::{self, Backup};
use super::network::{Cut, Member, STRANGERS};
use super::schedule::{Amnesia, Direction, Fault, Sickness, Step, Victim};
use crate::cluster::{Node, Process, Role, Status};

/// How long a fault waits for its victim to be known, as during an election.
const PATIENCE: Duration = Duration::from_secs(60);
/// How long a shard takes records that its stale replica will not have.
const HEAD_START: Duration = Duration::from_millis(1_500);
/// How long a node that is within its quota is given to grow into it.
const TIME_TO_FILL: Duration = Duration::from_secs(5);
const FLIPPED_BITS: usize = 4;

/// One step, being carried out.
pub(super) struct FaultInjector<'a> {
    pub stage: &'a ProxiedCluster,
    pub lasts: Duration,
    pub dice: Xoshiro256PlusPlus,
    /// Is told who was struck, as it happens.
    pub announce: &'a dyn Fn(String),
}

impl ProxiedCluster {
    /// Whether there were partitions, and none of them held anything back.
    pub fn has_partitioned_in_vain(&self) -> bool {
        self.network.has_cut_in_vain()
    }

    /// Causes a fault, waits, and ends it. `announce` is called when it starts.
    pub fn perform(&self, step: &Step, announce: &dyn Fn(String)) -> Result<()> {
        let dice = Xoshiro256PlusPlus::seed_from_u64(step.seed);
        FaultInjector { stage: self, lasts: step.lasts, dice, announce }.play(step.fault)
    }
}

impl FaultInjector<'_> {
    fn play(mut self, fault: Fault) -> Result<()> {
        let stage = self.stage;
        match fault {
            Fault::Kill(victim) => {
                let members = self.choose(victim)?;
                stage.kill(&members)?;
                sleep(self.lasts);
                stage.revive(&members, &[])
            }
            Fault::Pause(victim) => {
                let members = self.choose(victim)?;
                stage.signal(&members, Process::pause)?;
                sleep(self.lasts);
                stage.signal(&members, Process::resume)
            }
            Fault::Partition(victim, direction) => {
                let members = self.choose(victim)?;
                let _cut = self.cut(&members, direction);
                sleep(self.lasts);
                Ok(())
            }
            Fault::Sicken(victim, sickness) => self.sicken(victim, sickness),
            Fault::Zombie(kind) => self.haunt(kind),
            Fault::Forget(node, amnesia) => self.forget(node, amnesia, false),
            Fault::Ambush(node, amnesia) => self.forget(node, amnesia, true),
            Fault::Corrupt { node, restart } => self.corrupt(node, restart),
            Fault::Fill(node) => self.fill(node),
            Fault::Restart(victim) => {
                self.choose(victim)?.into_iter().try_for_each(|it| self.restart(it))
            }
            Fault::Drain(victim) => {
                self.choose(victim)?.into_iter().try_for_each(|it| self.drain(it))
            }
            Fault::Hang => self.hang(),
            Fault::RestartBesideDead => self.restart_beside_a_dead_peer(),
            Fault::CutLinks(count) => self.cut_links(count),
            Fault::Upgrade => self.upgrade(),
        }
    }

    fn choose(&mut self, victim: Victim) -> Result<Vec<Member>> {
        let stage = self.stage;
        let led = |shard: u16| {
            let has_leader = |status: &Status| status.leader_of(shard.into()).is_some();
            stage.cli().wait_until(&format!("shard {shard} has a leader"), PATIENCE, has_leader)
        };
        let members = match victim {
            Victim::Worker(number) => vec![stage.members(Role::Worker)[usize::from(number) - 1]],
            Victim::AllWorkers => stage.members(Role::Worker),
            Victim::LogNode(number) => vec![log_node(number.into())],
            Victim::Controller => return self.choose(Victim::LeaderOf(0)),
            Victim::LeaderOf(shard) => led(shard)?
                .leader_of(shard.into())
                .map(|node| log_node(node.id))
                .into_iter()
                .collect(),
            Victim::MajorityOf(shard) => {
                let status = led(shard)?;
                let replicas = &status.shard(shard.into()).context("no such shard")?.replicas;
                replicas
                    .sample(&mut self.dice, replicas.len() / 2 + 1)
                    .map(|&id| log_node(id))
                    .collect()
            }
            Victim::Rack(number) => {
                let rack = format!("rack-{number}");
                stage.everyone().filter(|&member| stage.node(member).rack == rack).collect()
            }
            Victim::Everyone => stage.everyone().collect(),
        };
        (self.announce)(self.names(&members));
        Ok(members)
    }

    pub fn names(&self, members: &[Member]) -> String {
        members.iter().map(|&member| self.stage.name(member)).collect::<Vec<_>>().join(" ")
    }

    /// Separates `inside` from the rest. Kafka clients still reach everyone.
    pub fn cut(&mut self, inside: &[Member], direction: Direction) -> Cut {
        let mut outside: Vec<_> = self.stage.everyone().filter(|it| !inside.contains(it)).collect();
        if direction == Direction::OnePeer {
            outside.retain(|&member| self.stage.node(member).role == Role::Log);
            outside.shuffle(&mut self.dice);
            outside.truncate(1);
        }
        let pairs = inside.iter().flat_map(|&a| outside.iter().map(move |&b| (a, b)));
        let outward = pairs.clone().filter(|_| direction != Direction::Inward);
        let inward = pairs.filter(|_| direction != Direction::Outward).map(|(a, b)| (b, a));
        self.stage.network.cut(outward.chain(inward))
    }

    fn sicken(&mut self, victim: Victim, sickness: Sickness) -> Result<()> {
        let (stage, mut members) = (self.stage, self.choose(victim)?);
        members.retain(|&member| stage.node(member).role == Role::Log);
        let links_with = |others: Vec<Member>| {
            let pairs = members.iter().flat_map(|&a| others.iter().map(move |&b| (a, b)));
            Vec::from_iter(pairs.flat_map(|(a, b)| [(a, b), (b, a)]))
        };
        let everyone = || stage.everyone().chain([STRANGERS]).collect();
        let _until_dropped = match sickness {
            Sickness::SlowDisk => (stage.slow_down(&members, 10..=50)?, None),
            Sickness::StalledDisk => (stage.slow_down(&members, 60_000..=60_000)?, None),
            Sickness::Loss => (Vec::new(), Some(stage.network.lose(links_with(everyone()), 0.02))),
            Sickness::NoClients => {
                (Vec::new(), Some(stage.network.cut(links_with(vec![STRANGERS]))))
            }
        };
        sleep(self.lasts);
        Ok(())
    }

    fn forget(&mut self, node: u16, amnesia: Amnesia, ambush: bool) -> Result<()> {
        let (stage, victim) = (self.stage, log_node(node.into()));
        let (status, dir) = (stage.wait_for_the_log()?, &stage.node(victim).dir);
        let shared: Vec<_> =
            status.shards.iter().filter(|it| it.replicas.contains(&node.into())).collect();
        // Data shards come last, and lose more if the rule is broken.
        let mut peers: Vec<_> = (shared.last().iter().filter(|_| ambush))
            .flat_map(|shard| shard.replicas.iter().map(|&id| log_node(id)))
            .filter(|&member| member != victim)
            .collect();
        peers.shuffle(&mut self.dice);
        let (stale, informed) = peers.split_at(peers.len() / 2);
        (self.announce)(match stale {
            [] => stage.name(victim),
            _ => format!("{}, with {} stale", stage.name(victim), self.names(stale)),
        });

        let mut backup = None;
        if amnesia == Amnesia::Old {
            stage.signal(&[victim], Process::pause)?;
            backup = Some(Backup::take(dir)?);
            stage.signal(&[victim], Process::resume)?;
        }
        stage.kill(stale)?;
        sleep(if ambush { HEAD_START } else { self.lasts });
        stage.kill(&[informed, &[victim]].concat())?;
        backup.map_or_else(|| disk::wipe(dir), |backup| backup.restore(dir))?;
        stage.revive(&[stale, &[victim]].concat(), &[])?;
        if ambush {
            sleep(self.lasts);
        }
        stage.revive(informed, &[])
    }

    fn corrupt(&mut self, node: u16, restart: bool) -> Result<()> {
        let (stage, victim) = (self.stage, log_node(node.into()));
        stage.wait_for_the_log()?;
        if restart {
            stage.kill(&[victim])?;
        }
        let places = disk::corrupt(&stage.node(victim).dir, FLIPPED_BITS, &mut self.dice)?;
        ensure!(!places.is_empty(), "no bit was flipped in {}", stage.name(victim));
        (self.announce)(format!("{} at {}", stage.name(victim), places.join(" ")));
        sleep(self.lasts);
        stage.revive(&[victim], &[])
    }

    /// Filling a real disk would harm the whole machine, so the node's quota shrinks to its use.
    /// That use can include so much waste that the node makes room, and then the quota shrinks again.
    fn fill(&mut self, node: u16) -> Result<()> {
        let (stage, victim) = (self.stage, [log_node(node.into())]);
        let find = |status: &Status| status.node(Role::Log, node.into()).cloned();
        let mut seen = find(&stage.wait_for_the_log()?).context("no such node")?;
        let deadline = Instant::now() + PATIENCE;
        loop {
            let quota = seen.disk_bytes;
            (self.announce)(format!("{} at {quota} bytes", self.names(&victim)));
            stage.kill(&victim)?;
            stage.revive(&victim, &["--disk-quota".into(), quota.to_string()])?;
            let began = Instant::now();
            let has_made_room =
                |it: &Node| it.up && it.disk_bytes < quota && began.elapsed() > TIME_TO_FILL;
            let is_decided =
                |it: &Status| find(it).is_some_and(|it| it.disk_full || has_made_room(&it));
            let left = deadline.saturating_duration_since(began);
            let status =
                stage.cli().wait_until("the node finds its disk full", left, is_decided)?;
            seen = find(&status).context("no such node")?;
            if seen.disk_full {
                break;
            }
        }
        sleep(self.lasts);
        stage.kill(&victim)?;
        stage.revive(&victim, &[])
    }
}

/// The member that is the log node with this id.
pub(super) fn log_node(id: u64) -> Member {
    id as usize - 1
}
