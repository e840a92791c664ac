//! Nodes with all that runs beside them, and the operator who edits their catalog.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use tagline_log::{NodeId, Role, ShardId, Topology};
use tagline_metadata::{Catalog, Edit, Node, Rejection};

use super::agent::Agent;
use crate::AsyncClient;
use crate::final_check::PATIENCE;
use crate::jobs::recovery::Waiter;
use crate::retention::agent::Agent as Trimmers;
use crate::retention::compaction::{View, clean};
use crate::{Breach, ClientId, Operator, Program, Promise, Stop, World, ms};

/// How often a node and its agent hear of each other.
const STEP: Duration = ms(20);

#[derive(Default)]
pub(super) struct Cluster {
    /// The last controller's.
    pub catalog: Catalog,
    running: BTreeMap<NodeId, Companions>,
    /// The copy of the catalog in each stopped node's folder.
    pub saved: BTreeMap<NodeId, Catalog>,
}

/// What starts and ends with a node's process.
struct Companions {
    agent: ClientId<Agent>,
    trimmers: ClientId<Trimmers>,
    cleaners: ClientId<AsyncClient>,
    view: View,
    /// That of the last topology that the agent has given to the node.
    topology_version: u64,
}

impl Cluster {
    /// Starts a node. Only one on an empty disk needs a topology.
    pub fn start(&mut self, world: &mut World, node: NodeId, topology: Option<Topology>) {
        world.start_with(node, topology).expect("its disk can be used");
        self.attend(world, node);
    }

    /// Starts a node on its own disk. One that had only just joined may have saved nothing, and joins again.
    pub fn restart(&mut self, world: &mut World, node: NodeId) {
        match world.start_with(node, None) {
            Ok(()) => self.attend(world, node),
            Err(_) => self.start(world, node, Some(self.catalog.topology())),
        }
    }

    /// Starts what runs beside a node that has just started.
    pub fn attend(&mut self, world: &mut World, node: NodeId) {
        let topology = world.node(node).expect("it runs").topology().clone();
        let (saved, view) = (self.saved.remove(&node).unwrap_or_default(), View::default());
        let agent = world.embed(node, |_, seed| Agent::new(topology, seed, node, saved));
        let trimmers = world.launch(Trimmers::new);
        world.client(trimmers).deaf_until = Duration::MAX;
        let cleaners = world.spawn(|link, seed| clean(link, seed, view.clone()));
        let companions = Companions { agent, trimmers, cleaners, view, topology_version: 0 };
        self.running.insert(node, companions);
    }

    pub fn stop(&mut self, world: &mut World, node: NodeId, how: Stop) {
        world.stop(node, how);
        let Some(companions) = self.running.remove(&node) else { return };
        let Agent { live, at_start, .. } = world.client(companions.agent);
        self.saved.insert(node, if live.version > 0 { live } else { at_start }.clone());
        world.kill(companions.agent);
        world.kill(companions.trimmers);
        world.kill(companions.cleaners);
    }

    pub fn running(&self) -> Vec<NodeId> {
        self.running.keys().copied().collect()
    }

    /// Lets a moment pass. No node that runs may exit.
    pub fn step(&mut self, world: &mut World) -> Result<(), Breach> {
        let controller = self.controller(world);
        match controller {
            Some(agent) => {
                self.catalog = world.client(agent).controller().expect("it is").catalog().clone();
                world.adopt_topology(self.catalog.topology());
                world.run_for(STEP);
            }
            None => world.run_without_controller(STEP),
        }
        let (now, newest) = (world.now(), world.topology().clone());
        for (&id, companions) in &mut self.running {
            let Some(node) = world.node(id) else {
                let story = format!("node {id} has exited, though no plan took it for lost");
                return Err(Breach { promise: Promise::Durability, story });
            };
            let (status, topology) = (node.status(), node.topology().clone());
            let agent = world.client(companions.agent);
            agent.handle_status(now, &status, topology.clone());
            if controller.is_some() && !newest.conflicts_with(&topology) {
                // A controller calls on the nodes that it does not hear.
                agent.session().learn(&newest);
            }
            let catalog = agent.live.clone();
            if catalog.topology_version() > companions.topology_version {
                companions.topology_version = catalog.topology_version();
                world.with_node(id, |node| node.set_topology(catalog.topology()));
            }
            let mut led = status.replicas;
            led.retain(|it| it.role == Role::Leader && catalog.version > 0);
            companions.view.replace((catalog.clone(), led.clone()));
            world.client(companions.cleaners).session().learn(&topology);
            let trimmers = world.client(companions.trimmers);
            trimmers.session().learn(&topology);
            (trimmers.catalog, trimmers.led) = (catalog, led);
        }
        Ok(())
    }

    pub fn run_for(&mut self, world: &mut World, time: Duration) -> Result<(), Breach> {
        (0..time.div_duration_f64(STEP) as u32).try_for_each(|_| self.step(world))
    }

    /// Lets time pass until `is_done`, which must not take long.
    pub fn run_until(
        &mut self,
        world: &mut World,
        what: &str,
        mut is_done: impl FnMut(&mut World, &Self) -> bool,
    ) -> Result<(), Breach> {
        let deadline = world.now() + PATIENCE;
        while !is_done(world, self) {
            if world.now() >= deadline {
                let story = format!("waited in vain for {what}");
                return Err(Breach { promise: Promise::Progress, story });
            }
            self.step(world)?;
        }
        Ok(())
    }

    /// Has an edit made or refused, by whichever node is the controller.
    pub fn try_edit(
        &mut self,
        world: &mut World,
        edit: Edit,
    ) -> Result<Result<u64, Rejection>, Breach> {
        let (token, mut verdict) = (world.rng.random(), None);
        self.run_until(world, "an edit to be answered", |world, cluster| {
            let now = world.now();
            verdict =
                cluster.controller(world).and_then(|it| world.client(it).edit(now, token, &edit));
            verdict.is_some()
        })?;
        self.step(world).map(|()| verdict.expect("it was waited for"))
    }

    /// The same for an edit that must not be refused.
    pub fn edit(&mut self, world: &mut World, edit: Edit) -> Result<(), Breach> {
        let refused = |why| Breach { promise: Promise::Progress, story: format!("refused: {why}") };
        self.try_edit(world, edit)?.map(drop).map_err(refused)
    }

    pub fn add_node(&mut self, world: &mut World) -> Result<(), Breach> {
        let node = world.add_machine();
        world.mark(node, "growth: node added", "");
        self.edit(world, Edit::AddNode(node, Node::at(&format!("added:{node}"))))?;
        self.start(world, node, Some(self.catalog.topology()));
        Ok(())
    }

    pub fn await_moves(&mut self, world: &mut World) -> Result<(), Breach> {
        self.run_until(world, "every move to end", |_, it| it.catalog.moves().next().is_none())
    }

    /// Whether there is a controller, and every shard is whole and where that wants it.
    pub fn is_settled(&self, world: &mut World) -> bool {
        let is_known = |it| world.client::<Agent>(it).live.version == self.catalog.version;
        self.running.values().map(|it| it.agent).all(is_known)
            && self.controller(world).is_some()
            && Operator::default().is_content(world)
    }

    fn controller(&self, world: &mut World) -> Option<ClientId<Agent>> {
        let agent = self.running.get(&world.leader(ShardId::CONTROL)?)?.agent;
        world.client(agent).controller().map(|_| agent)
    }
}

impl Waiter for Cluster {
    fn expect(
        &mut self,
        world: &mut World,
        what: &str,
        mut is_done: impl FnMut(&mut World) -> bool,
    ) -> Result<(), Breach> {
        self.run_until(world, what, |world, _| is_done(world))
    }
}
