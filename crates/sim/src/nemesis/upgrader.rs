//! An operator who takes the cluster to the next release while other things fail, and is careless.
//!
//! Builds are installed and rolled back in any order, each with a crash. Once all nodes have the new one, the
//! upgrade is finished. Even then an old build may be put back, as if that had crossed with the finish.

use rand::RngExt;
use rand::seq::IteratorRandom;
use tagline_log::FORMAT;

use super::Nemesis;
use crate::World;

impl Nemesis {
    pub(super) fn upgrade(&mut self, world: &mut World) {
        world.nodes().for_each(|node| check(world, node));
        let is_old = |world: &World, node| world.installed_format(node) < FORMAT;
        if !world.is_upgrade_finished()
            && !self.operator.survivors(world).any(|node| is_old(world, node))
            && world.rng.random_bool(0.05)
        {
            world.finish_upgrade();
        }
        let node =
            self.operator.survivors(world).choose(&mut world.rng).expect("some node is left");
        let is_old = is_old(world, node);
        if world.rng.random_bool(if is_old { 0.08 } else { 0.004 }) {
            world.install(node, is_old);
            world.mark(node, if is_old { "gets the new build" } else { "gets the old build" }, "");
            self.crash(world, node);
        }
    }

    pub(super) fn complete_upgrade(&mut self, world: &mut World) {
        for node in Vec::from_iter(self.operator.survivors(world)) {
            if world.installed_format(node) < FORMAT {
                world.install(node, true);
                self.crash(world, node);
            }
        }
        if !world.is_upgrade_finished() {
            world.finish_upgrade();
        }
    }
}

/// No node may take up the format before the finish, and no replica before its node.
fn check(world: &mut World, id: tagline_log::NodeId) {
    let Some(node) = world.node(id) else { return };
    let of_replicas = node.status().replicas.iter().map(|it| it.format).max().unwrap_or(0);
    let allowed = world.topology().format().min(world.installed_format(id));
    assert!([of_replicas, node.topology().format(), allowed].is_sorted(), "node {id} is ahead");
    if of_replicas == FORMAT {
        world.trace.coverage.add("upgrade: a shard is seen in the new format", 1);
    }
}
