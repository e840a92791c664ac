//! An operator who takes a cluster to the next format while other things fail, and is careless.
//!
//! Builds are installed and rolled back in any order. Once all nodes run the new one, the format is
//! raised, and nodes hear of that late or only from each other. Even then an old build may be put
//! back, as if that had crossed with the raise.

use rand::RngExt;
use rand::seq::IteratorRandom;
use tagline_log::{FORMAT, NodeId};

use crate::audit::expect;
use crate::{Breach, Operator, Stop, World};

#[derive(Default)]
pub(crate) struct Upgrader {
    is_raised: bool,
}

impl Upgrader {
    pub fn meddle(&mut self, world: &mut World, operator: &Operator) {
        let node = operator.survivors(world).choose(&mut world.rng).expect("some node is left");
        let is_new = |world: &World, node| world.installed_format(node) == FORMAT;
        if !self.is_raised && operator.survivors(world).all(|node| is_new(world, node)) {
            self.is_raised = world.rng.random_bool(0.05);
        } else if self.is_raised && world.rng.random_bool(0.05) {
            world.offer_format(node, FORMAT);
        }
        match is_new(world, node) {
            false if world.rng.random_bool(0.08) => restart_with(world, node, FORMAT),
            true if world.rng.random_bool(0.004) => restart_with(world, node, FORMAT - 1),
            _ => {}
        }
    }

    /// Installs the new build everywhere. The nodes that it stops are for the caller to start.
    pub fn install_all(&self, world: &mut World) {
        for node in world.nodes() {
            if world.installed_format(node) < FORMAT {
                restart_with(world, node, FORMAT);
            }
        }
    }

    /// Raises the format, in a cluster that has recovered.
    pub fn finish(&self, world: &mut World, operator: &Operator) -> Result<(), Breach> {
        expect(world, "every replica to switch its format", |world| {
            let nodes = Vec::from_iter(operator.survivors(world));
            nodes.iter().for_each(|&node| world.offer_format(node, FORMAT));
            let replicas = |&node: &NodeId| Some(world.node(node)?.status().replicas);
            nodes.iter().filter_map(replicas).flatten().all(|replica| replica.format == FORMAT)
        })
    }
}

fn restart_with(world: &mut World, node: NodeId, format: u32) {
    world.install(node, format);
    if world.node(node).is_some() {
        let how = if world.rng.random() { Stop::Kill } else { Stop::PowerCut };
        world.stop(node, how);
    }
}
