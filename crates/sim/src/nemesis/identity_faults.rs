//! Faults in which a process or a disk is not the one that its node had.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;
use tagline_log::{NodeId, ShardId};

use super::{Nemesis, ROOMY_BYTES, Relief};
use crate::operator::Harm;
use crate::{Stop, World, ms};

impl Nemesis {
    /// Starts a backup of the node on another machine, while the node runs on.
    pub(super) fn try_backup(&mut self, world: &mut World, node: NodeId) {
        let twin = world.twin(node);
        let Some(backup) = self.backups.get(&node).filter(|_| world.node(twin).is_none()) else {
            return;
        };
        world.mark(node, "fault: backup started beside it", "");
        world.disk(twin).revive();
        world.disk(twin).restore(backup);
        world.disk(twin).crash();
        drop(world.start(twin));
        self.later(world, Relief::SwitchOff(twin));
    }

    /// Gives the node's address to a machine with an empty or old disk, and lets the old one run on.
    pub(super) fn replace_running_node(&mut self, world: &mut World, node: NodeId) {
        let twin = world.twin(node);
        if world.node(twin).is_some() || !self.may_harm(world, node, Harm::Forgetful) {
            return;
        }
        world.move_address(node);
        world.slow_disk(node, Duration::ZERO);
        world.disk(node).set_capacity(*self.capacities.get(&node).unwrap_or(&ROOMY_BYTES));
        world.disk(node).wipe();
        if let Some(backup) = self.backups.get(&node).filter(|_| world.rng.random()) {
            world.disk(node).restore(backup);
        }
        world.disk(node).crash();
        if world.rng.random() {
            world.pause(twin);
            self.later(world, Relief::Resume(twin.into()));
        }
        self.reliefs.push((self.end_time(world) + ms(2000), Relief::SwitchOff(twin)));
    }

    /// The disk that seemed to be wiped was only not mounted, and now is.
    pub(super) fn mount_late(&mut self, world: &mut World, node: NodeId) {
        if self.earlier_disks.contains_key(&node) && self.may_harm(world, node, Harm::Forgetful) {
            self.crash(world, node);
            world.mark(node, "fault: disk mounted late", "");
            world.disk(node).restore(&self.earlier_disks[&node].1);
            world.disk(node).crash();
        }
    }

    /// Starts most or all of a shard's nodes on empty or superseded disks. Each gets its disk back later.
    pub(super) fn unmount_most_disks(&mut self, world: &mut World, _: NodeId) {
        let is_moving = world.topology().shards.values().any(|place| !place.leaving.is_empty());
        if is_moving || !self.operator.harmed.is_empty() {
            return;
        }
        let shard = ShardId(world.rng.random_range(0..world.shape().shards));
        let replicas = world.topology().shards[&shard].replicas.clone();
        let count = world.rng.random_range(replicas.len() / 2 + 1..=replicas.len());
        for node in replicas.into_iter().sample(&mut world.rng, count) {
            self.operator.harmed.insert(node, Harm::Unmounted);
            world.stop(node, Stop::PowerCut);
            world.mark(node, "fault: disk not mounted", "");
            let real = world.disk(node).snapshot();
            world.disk(node).wipe();
            if let Some((id, earlier)) = self.earlier_disks.get(&node)
                && *id != world.disk_id(node)
            {
                world.mark(node, "fault: superseded disk mounted", "");
                world.disk(node).restore(earlier);
                world.disk(node).crash();
            }
            self.reliefs.push((self.end_time(world) + ms(1000), Relief::Mount(node, real)));
        }
    }
}
