//! Founders and `tagline init` take their steps in random orders, with power cuts between any two of
//! them and in the middle of writes.

use std::collections::BTreeSet;
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tagline_controller::init::{InitStep, next_step};
use tagline_controller::startup::{Answers, SAMPLE, Startup, Step};
use tagline_controller::{InitialNode, genesis};
use tagline_log::{
    ClusterId, ClusterIdentity, DataDirState, DiskId, Identity, InitRequest, NodeId, NodeInfo,
};
use tagline_store::{MemoryDisk, Store, StoreConfig};

/// A founder's disk, and its process if it has one.
struct Machine {
    startup: Startup,
    disk: MemoryDisk,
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
    /// The answers that each running `tagline init` has gathered in this round.
    inits: Vec<Answers>,
    /// Their requests, which may arrive at any later time.
    requests: Vec<(String, InitRequest)>,
    rng: SmallRng,
    /// Every cluster in which a node has started.
    started: BTreeSet<ClusterIdentity>,
}

impl World {
    fn new(founders: u32, seed: u64) -> Self {
        let parse = |id| format!("{id}=host-{id}:9092").parse::<InitialNode>().unwrap();
        let founders = Vec::from_iter((1..=founders).map(parse));
        let machine = |founder: &InitialNode| {
            let startup = Startup {
                node: founder.id,
                address: founder.address.clone(),
                name: Some("tagline".into()),
                id: None,
                genesis: Some(genesis(&founders, 2, 1).unwrap()),
                seeds: Vec::new(),
            };
            Machine { startup, disk: MemoryDisk::new(seed), process: Process::Down }
        };
        let (machines, rng) =
            (founders.iter().map(machine).collect(), SmallRng::seed_from_u64(seed));
        Self { machines, inits: Vec::new(), requests: Vec::new(), rng, started: BTreeSet::new() }
    }

    /// A cluster that two commands have raced to create.
    fn created(founders: u32, seed: u64) -> Self {
        let mut world = Self::new(founders, seed);
        assert_eq!(world.run(2), [], "{founders} founders, seed {seed}");
        world
    }

    /// Adds one answer, or returns false if the round is over. A rough one may end early.
    fn gather(&mut self, answers: &mut Answers, asked: BTreeSet<String>, is_rough: bool) -> bool {
        let unheard = Vec::from_iter(self.machines.iter().filter(|it| {
            let address = &it.startup.address;
            it.process != Process::Down && asked.contains(address) && !answers.contains_key(address)
        }));
        let is_cut_short = is_rough && self.rng.random_ratio(1, 20);
        let next = unheard.choose(&mut self.rng).filter(|_| !is_cut_short);
        answers.extend(next.map(|it| it.answer()));
        next.is_some()
    }

    fn step_init(&mut self, at: usize, is_rough: bool) {
        let mut answers = std::mem::take(&mut self.inits[at]);
        let all = self.machines.iter().map(|it| it.startup.address.clone()).collect();
        if self.gather(&mut answers, all, is_rough) {
            self.inits[at] = answers;
        } else if let InitStep::Send(to, request) =
            next_step(&answers, ClusterId(self.rng.random()))
        {
            let reached = to.into_iter().filter(|_| !is_rough || self.rng.random_ratio(9, 10));
            self.requests.extend(reached.map(|address| (address, request.clone())));
        }
    }

    fn step_machine(&mut self, at: usize, is_rough: bool) {
        let machine = &mut self.machines[at];
        self.machines[at].process = match std::mem::replace(&mut machine.process, Process::Down) {
            _ if is_rough && self.rng.random_ratio(1, 30) => {
                machine.disk.crash();
                Process::Down
            }
            Process::Down => Process::Starting(Answers::new()),
            Process::Running => Process::Running,
            Process::Starting(mut answers) => {
                let asked = machine.startup.addresses(&machine.folder(), &answers);
                match self.gather(&mut answers, asked, is_rough) {
                    true => Process::Starting(answers),
                    false => self.decide(at, &answers, is_rough),
                }
            }
        };
    }

    fn decide(&mut self, at: usize, answers: &Answers, is_rough: bool) -> Process {
        let machine @ Machine { startup, disk, .. } = &self.machines[at];
        let (folder, mut requests) =
            (machine.folder(), self.requests.extract_if(.., |it| it.0 == startup.address));
        let ordered = requests.find_map(|(_, it)| startup.handle_init(&it, &folder, answers).ok());
        let config =
            StoreConfig { disk_id: DiskId::drawn(self.rng.random()), ..StoreConfig::tiny() };
        let loses_power = is_rough && self.rng.random_ratio(1, 4);
        if loses_power {
            disk.fail_after(self.rng.random_range(0..12));
        }
        let (written, cluster) = match ordered.unwrap_or_else(|| startup.decide(&folder, answers)) {
            Step::Prepare => (Store::prepare(disk, &config), None),
            Step::Join(cluster, topology) => {
                let owner = Identity { cluster, node: startup.node };
                (Store::found(disk, &owner, &topology, &config), Some(owner.cluster))
            }
            Step::Start(cluster, _) => (Ok(()), Some(cluster)),
            Step::Wait(_) | Step::Outvoted(_) => (Ok(()), None),
            Step::Refuse(reason) => panic!("{reason}"),
        };
        if loses_power {
            disk.crash();
            return Process::Down;
        }
        written.unwrap();
        self.started.extend(cluster.clone());
        cluster.map_or(Process::Starting(Answers::new()), |_| Process::Running)
    }

    /// Runs so many commands, with crashes and then without. Gives the nodes that do not run in the end.
    fn run(&mut self, inits: usize) -> Vec<NodeId> {
        (self.inits, self.requests) = (vec![Answers::new(); inits], Vec::new());
        let actors = self.machines.len() + inits;
        let steps = actors.pow(2) * 40;
        let rough_steps = self.rng.random_range(0..steps);
        for is_rough in (0..rough_steps + steps).map(|step| step < rough_steps) {
            match self.rng.random_range(0..actors) {
                actor if actor < inits => self.step_init(actor, is_rough),
                actor => self.step_machine(actor - inits, is_rough),
            }
        }
        let idle = self.machines.iter().filter(|machine| machine.process != Process::Running);
        idle.map(|machine| machine.startup.node).collect()
    }

    fn replace_disk(&mut self, at: usize, disk: MemoryDisk) {
        (self.machines[at].disk, self.machines[at].process) = (disk, Process::Down);
    }

    fn is_untouched(&self) -> bool {
        self.machines.iter().all(|it| it.folder() == DataDirState::Empty)
    }

    fn refusal_of_init(&self) -> String {
        match next_step(&self.machines.iter().map(Machine::answer).collect(), ClusterId(1)) {
            InitStep::Refuse(reason) => reason,
            other => panic!("{other:?}"),
        }
    }
}

impl Machine {
    fn folder(&self) -> DataDirState {
        Store::inspect(&self.disk).unwrap()
    }

    fn answer(&self) -> (String, NodeInfo) {
        let (node, is_running) = (self.startup.node, self.process == Process::Running);
        let (folder, founding) = (self.folder(), self.startup.founding().filter(|_| !is_running));
        (self.startup.address.clone(), NodeInfo { node, folder, is_running, founding })
    }
}

#[test]
fn founders_that_crash_at_any_step_all_end_up_in_one_cluster_that_names_their_disks() {
    for (founders, seeds) in [(1, 100), (2, 300), (3, 1000), (5, 200), (12, 5)] {
        for seed in 0..seeds {
            let world = World::created(founders, seed);
            assert_eq!(world.started.len(), 1, "{founders} founders, seed {seed}");
            for machine in &world.machines {
                let DataDirState::Used(owner, topology) = machine.folder() else {
                    panic!("unused")
                };
                let opened =
                    Store::open(Arc::new(machine.disk.clone()), &owner, StoreConfig::tiny());
                let own = opened.unwrap().0.disk_id();
                let mut held =
                    topology.shards.values().filter(|it| it.founders.contains(&owner.node));
                assert!(held.all(|it| it.disks[&owner.node] == own), "seed {seed}");
            }
        }
    }
}

#[test]
fn founders_on_empty_folders_write_nothing_until_init_is_run() {
    for seed in 0..50 {
        let mut world = World::new(3, seed);
        assert!(world.run(0).len() == 3 && world.is_untouched(), "seed {seed}");
    }
}

#[test]
fn init_creates_no_second_cluster_while_one_founder_has_its_disk() {
    for seed in 0..600 {
        let (mut world, unmounted) = (World::created(3, seed), 1 + seed as usize % 2);
        for nth in 0..unmounted {
            world.replace_disk((seed as usize + nth) % 3, MemoryDisk::new(seed));
        }
        assert_eq!(world.run(1), [], "seed {seed}");
        assert_eq!(world.started.len(), 1, "seed {seed}");
    }
}

#[test]
fn init_is_refused_if_any_founder_knows_its_clusters_id() {
    for at in 0..3 {
        let mut world = World::new(3, 1);
        world.machines[at].startup.id = Some(ClusterId(7));
        assert!(world.run(1).len() == 3 && world.is_untouched());
        assert!(world.refusal_of_init().contains("Is its disk mounted?"));
    }
}

#[test]
fn init_is_refused_if_the_founders_describe_different_clusters() {
    let mut world = World::new(3, 1);
    world.machines[2].startup.name = Some("other".into());
    assert!(world.run(1).len() == 3 && world.is_untouched());
    assert!(world.refusal_of_init().contains("node 3 at host-3:9092 disagrees"));
}

#[test]
fn a_wiped_founder_never_joins_the_cluster_of_one_foreign_folder() {
    for seed in 0..600 {
        let (mut world, other) = (World::created(3, seed), World::created(3, !seed));
        let (wiped, foreign) = (seed as usize % 3, (seed as usize + 1) % 3);
        world.replace_disk(wiped, MemoryDisk::new(seed));
        world.replace_disk(foreign, other.machines[foreign].disk.clone());
        world.run(0);
        assert_eq!(world.machines[wiped].folder(), DataDirState::Empty, "seed {seed}");
    }
}

/// What node 3 of five does on an empty folder, when only `answering` do, and nodes 1 to 3 hold all.
fn step_on_a_new_disk(answering: &[usize], knows_id: bool) -> Step {
    let world = World::created(5, 1);
    let answer = |&node: &usize| {
        let (address, mut answer) = world.machines[node - 1].answer();
        let DataDirState::Used(_, topology) = &mut answer.folder else { panic!("unused") };
        topology.shards.values_mut().for_each(|it| it.replicas = [1, 2, 3].map(NodeId).into());
        (address, answer)
    };
    let id = world.started.first().map(|it| it.id).filter(|_| knows_id);
    let startup = Startup { id, ..world.machines[2].startup.clone() };
    startup.decide(&DataDirState::Empty, &answering.iter().map(answer).collect())
}

#[test]
fn a_new_disk_rejoins_beside_its_shards_other_replicas_although_drained_nodes_are_off() {
    assert!(matches!(step_on_a_new_disk(&[1, 2], false), Step::Join(..)));
    assert!(matches!(step_on_a_new_disk(&[1], false), Step::Wait(_)));
}

#[test]
fn a_new_disk_that_is_told_the_clusters_id_needs_only_one_answer() {
    assert!(matches!(step_on_a_new_disk(&[1], true), Step::Join(..)));
}

#[test]
fn a_founder_asks_few_others_and_is_asked_by_few_however_many_there_are() {
    let mut world = World::new(60, 1);
    let genesis = world.machines[0].startup.genesis.clone().unwrap();
    let disks = genesis.nodes.keys().map(|&node| (node, DiskId::drawn(node.0.into()))).collect();
    let mut topology = genesis;
    topology.declare_disks(&disks);
    topology.shards.values_mut().for_each(|it| it.replicas = [1, 2, 3].map(NodeId).into());
    let (address, mut answer) = world.machines.remove(0).answer();
    let owner = Identity { cluster: ClusterIdentity::new("tagline", 1), node: answer.node };
    answer.folder = DataDirState::Used(owner, topology);
    let (created, mut waiting) = (Answers::from([(address, answer)]), Vec::new());
    for Machine { startup, .. } in &world.machines {
        let folder = DataDirState::Prepared(disks[&startup.node]);
        assert!(startup.addresses(&folder, &created).len() <= SAMPLE + 3);
        waiting.extend(startup.addresses(&folder, &Answers::new()));
    }
    assert!(waiting.iter().all(|one| waiting.iter().filter(|&it| it == one).count() <= SAMPLE));
}
