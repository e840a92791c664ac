//! Founders that decide on late and missing answers, and crash at any step.

use std::collections::BTreeSet;

use rand::prelude::*;
use rand::rngs::SmallRng;
use tagline_control::startup::{Answers, Startup, Step};
use tagline_control::{Founder, genesis};
use tagline_log::store::{FolderState, Identity};
use tagline_log::{ClusterIdentity, Introduction, NodeId, Topology};

/// A founder's folder, and its process if it has one.
struct Machine {
    startup: Startup,
    folder: FolderState,
    process: Process,
}

#[derive(PartialEq)]
enum Process {
    Down,
    /// With the answers that it has gathered in this round.
    Starting(Answers),
    Running,
}

struct World {
    machines: Vec<Machine>,
    rng: SmallRng,
    /// Every cluster in which a node has started.
    started: BTreeSet<ClusterIdentity>,
}

impl World {
    fn new(founders: u32, seed: u64) -> Self {
        let parse = |id| format!("{id}=host-{id}:9092").parse::<Founder>().unwrap();
        let founders = Vec::from_iter((1..=founders).map(parse));
        let machine = |founder: &Founder| {
            let startup = Startup {
                node: founder.id,
                address: founder.address.clone(),
                name: Some("tagline".into()),
                id: None,
                genesis: Some(genesis(&founders, 2, 1).unwrap()),
                seeds: Vec::new(),
                force_join: false,
            };
            Machine { startup, folder: FolderState::Empty, process: Process::Down }
        };
        let machines = founders.iter().map(machine).collect();
        Self { machines, rng: SmallRng::seed_from_u64(seed), started: BTreeSet::new() }
    }

    fn introduction(&self, address: &str) -> Option<Introduction> {
        let machine = self.machines.iter().find(|it| it.startup.address == address)?;
        let (node, is_running) = (machine.startup.node, machine.process == Process::Running);
        let folder = if is_running { machine.used() } else { machine.folder.clone() };
        (machine.process != Process::Down).then_some(Introduction { node, folder, is_running })
    }

    /// One machine takes one step. With `is_rough` it may crash, or decide without some answers.
    fn step(&mut self, is_rough: bool) {
        let at = self.rng.random_range(0..self.machines.len());
        let machine = &self.machines[at];
        let process = match &machine.process {
            _ if is_rough && self.rng.random_ratio(1, 30) => Process::Down,
            Process::Down => Process::Starting(Answers::new()),
            Process::Running => {
                self.machines[at].folder = machine.used();
                Process::Running
            }
            Process::Starting(answers) => {
                let mut answers = answers.clone();
                let addresses = machine.startup.addresses(&machine.folder, &answers).into_iter();
                let unheard = addresses.filter(|address| !answers.contains_key(address));
                let next = unheard.filter_map(|it| Some((it.clone(), self.introduction(&it)?)));
                match Vec::from_iter(next).choose(&mut self.rng) {
                    Some(answer) if !(is_rough && self.rng.random_ratio(1, 20)) => {
                        answers.extend([answer.clone()]);
                        Process::Starting(answers)
                    }
                    _ => self.decide(at, &answers),
                }
            }
        };
        self.machines[at].process = process;
    }

    fn decide(&mut self, at: usize, answers: &Answers) -> Process {
        let machine = &mut self.machines[at];
        let formatted = |cluster| Identity { cluster, node: machine.startup.node };
        match machine.startup.decide(&machine.folder, answers, self.rng.random()) {
            Step::Format(cluster) => machine.folder = FolderState::Formatted(formatted(cluster)),
            Step::Start(cluster, _) | Step::Rejoin(cluster, _) => {
                self.started.insert(cluster.clone());
                if machine.folder.owner().is_none() {
                    machine.folder = FolderState::Formatted(formatted(cluster));
                }
                return Process::Running;
            }
            Step::Wait(_) | Step::Outvoted(_) => {}
            Step::Refuse(reason) => panic!("{reason}"),
        }
        Process::Starting(Answers::new())
    }

    /// Runs with crashes, and then without. Gives the nodes that are not running in the end.
    fn run(&mut self) -> Vec<NodeId> {
        let steps = self.machines.len().pow(2) * 40;
        (0..self.rng.random_range(0..steps)).for_each(|_| self.step(true));
        (0..steps).for_each(|_| self.step(false));
        let idle = self.machines.iter().filter(|machine| machine.process != Process::Running);
        idle.map(|machine| machine.startup.node).collect()
    }

    fn replace_folder(&mut self, at: usize, folder: FolderState) {
        (self.machines[at].folder, self.machines[at].process) = (folder, Process::Down);
    }
}

impl Machine {
    fn used(&self) -> FolderState {
        let owner = self.folder.owner().unwrap().clone();
        FolderState::Used(owner, self.startup.genesis.clone().unwrap())
    }
}

#[test]
fn founders_that_crash_at_any_step_all_end_up_in_one_cluster() {
    for (founders, seeds) in [(1, 10), (2, 300), (3, 1000), (5, 200), (12, 5)] {
        for seed in 0..seeds {
            let mut world = World::new(founders, seed);
            assert_eq!(world.run(), [], "{founders} founders, seed {seed}");
            assert_eq!(world.started.len(), 1, "{founders} founders, seed {seed}");
        }
    }
}

#[test]
fn a_wiped_founder_rejoins_and_never_creates_a_second_cluster() {
    for seed in 0..600 {
        let mut world = World::new(3, seed);
        world.run();
        world.replace_folder(seed as usize % 3, FolderState::Empty);
        assert_eq!(world.run(), [], "seed {seed}");
        assert_eq!(world.started.len(), 1, "seed {seed}");
    }
}

#[test]
fn a_wiped_founder_never_joins_the_cluster_of_one_foreign_folder() {
    for seed in 0..600 {
        let (mut world, mut other) = (World::new(3, seed), World::new(3, !seed));
        world.run();
        other.run();
        let (wiped, foreign) = (seed as usize % 3, (seed as usize + 1) % 3);
        world.replace_folder(wiped, FolderState::Empty);
        world.replace_folder(foreign, other.machines[foreign].used());
        world.run();
        assert_eq!(world.machines[wiped].folder, FolderState::Empty, "seed {seed}");
    }
}

/// What node 3 of five does on an empty folder, when only `answering` do, and nodes 1 to 3 hold all.
fn step_on_a_new_disk(answering: &[usize], force_join: bool) -> Step {
    let mut world = World::new(5, 1);
    world.run();
    let mut topology = world.machines[0].startup.genesis.clone().unwrap();
    topology.shards.values_mut().for_each(|place| place.replicas = [1, 2, 3].map(NodeId).into());
    let answer = |&node: &usize| {
        let Machine { startup, folder, .. } = &world.machines[node - 1];
        let folder = FolderState::Used(folder.owner().unwrap().clone(), topology.clone());
        (startup.address.clone(), Introduction { node: startup.node, folder, is_running: true })
    };
    let startup = Startup { force_join, ..world.machines[2].startup.clone() };
    startup.decide(&FolderState::Empty, &answering.iter().map(answer).collect(), 0)
}

#[test]
fn a_new_disk_rejoins_beside_its_shards_other_replicas_although_drained_nodes_are_off() {
    assert!(matches!(step_on_a_new_disk(&[1, 2], false), Step::Rejoin(..)));
    assert!(matches!(step_on_a_new_disk(&[1], false), Step::Wait(_)));
}

#[test]
fn an_empty_node_that_is_not_new_owns_up_to_its_loss_unless_it_is_forced() {
    assert!(matches!(step_on_a_new_disk(&[1, 2, 4, 5], false), Step::Rejoin(..)));
    assert!(matches!(step_on_a_new_disk(&[1], true), Step::Start(..)));
    assert!(
        matches!(step_on_a_new_disk(&[1, 2, 4, 5], true), Step::Rejoin(..)),
        "it needs no force"
    );
}

#[test]
fn an_empty_node_that_holds_no_replica_owns_up_to_its_loss_unless_it_is_new() {
    let mut world = World::new(5, 1);
    world.run();
    let mut topology = world.machines[0].startup.genesis.clone().unwrap();
    topology.shards.values_mut().for_each(|place| place.replicas = [1, 2, 3].map(NodeId).into());
    let step = |topology: &Topology| {
        let answer = |Machine { startup, folder, .. }: &Machine| {
            let folder = FolderState::Used(folder.owner().unwrap().clone(), topology.clone());
            (startup.address.clone(), Introduction { node: startup.node, folder, is_running: true })
        };
        let answers = world.machines[..4].iter().map(answer).collect();
        world.machines[4].startup.decide(&FolderState::Empty, &answers, 0)
    };
    assert!(matches!(step(&topology), Step::Rejoin(..)));
    topology.nodes.remove(&NodeId(5));
    assert!(matches!(step(&topology), Step::Start(..)));
}
