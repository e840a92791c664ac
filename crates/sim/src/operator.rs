//! Whoever looks after a cluster: moves shards as the controller would, replaces dead machines,
//! and keeps count of the disks that cannot be trusted.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use rand::seq::IteratorRandom;
use tagline_log::{NodeId, ReplicaStatus, Role, ShardId};
use tagline_store::{Disk, FileName};

use crate::{Stop, World};

/// Why a node does not count towards the majority that keeps what was acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Harm {
    /// Its disk is old or empty, until it has caught up.
    Forgetful,
    /// Its disk may have damage that it has not noticed yet, until it is wiped.
    Rotten,
    /// It runs on an empty folder, and will go back to its own disk, which is old by then.
    Unmounted,
    /// It is gone for good, until its shards have other homes.
    Destroyed,
}

/// Carries moves through, and knows how much more harm the promises allow for.
#[derive(Clone, Default)]
pub struct Operator {
    pub(crate) harmed: BTreeMap<NodeId, Harm>,
    destroyed: BTreeSet<NodeId>,
}

impl Operator {
    /// Starts moving a shard. Its old holders keep their copies until [`Operator::tend`] sees that
    /// the group has changed.
    pub fn move_shard(&self, world: &mut World, shard: ShardId, replicas: Vec<NodeId>) {
        world.mark(replicas[0], "shard moved", format_args!("{shard} to {replicas:?}"));
        let mut topology = world.topology().clone();
        let placement = topology.shards.get_mut(&shard).expect("the shard exists");
        placement.leaving = placement.holders().filter(|it| !replicas.contains(it)).collect();
        placement.replicas = replicas;
        world.announce(topology);
    }

    /// Takes a machine away for good. [`Operator::tend`] moves its shards to other nodes.
    pub fn destroy(&mut self, world: &mut World, node: NodeId) {
        world.mark(node, "fault: destroyed", "");
        world.stop(node, Stop::PowerCut);
        self.harmed.insert(node, Harm::Destroyed);
        self.destroyed.insert(node);
    }

    /// One round of looking after the cluster. Nodes hear of its decisions late and out of step.
    pub fn tend(&mut self, world: &mut World) {
        for (shard, placement) in world.topology().shards.clone() {
            let mut replicas = placement.replicas.clone();
            if let Some(dead) = replicas.iter().position(|it| self.destroyed.contains(it)) {
                replicas[dead] = self.spare(world, &replicas).expect("there was a spare");
                self.move_shard(world, shard, replicas);
            } else if !placement.leaving.is_empty() && has_moved(world, shard) {
                let mut topology = world.topology().clone();
                topology.shards.insert(shard, placement.after_move());
                world.announce(topology);
            }
        }
        for node in world.nodes() {
            if world.rng.random_bool(0.1) {
                world.offer_topology(node);
            }
        }
        self.harmed.retain(|&node, harm| match harm {
            Harm::Forgetful => {
                !(is_whole(world, node) && world.is_synced(node)) || has_loss_note(world, node)
            }
            Harm::Rotten | Harm::Unmounted => true,
            Harm::Destroyed => held_by(world, node).next().is_some(),
        });
    }

    /// Recovers the shards that wait only for machines that are gone, as `status` advises.
    pub(crate) fn recover_where_needed(&self, world: &mut World) {
        if self.destroyed.is_empty() {
            return;
        }
        let mut plan = world.plan_recovery();
        plan.shards.retain(|shard| !shard.lost.is_empty());
        if plan.lost_nodes().is_subset(&self.destroyed) {
            // If a node fails meanwhile, the next round makes another plan.
            _ = world.confirm(&plan);
        }
    }

    /// Whether every shard is where it should be, with a leader and with all its replicas whole.
    pub fn is_content(&self, world: &World) -> bool {
        let mut shards = world.topology().shards.iter();
        shards.all(|(&shard, placement)| placement.leaving.is_empty() && has_moved(world, shard))
            && self.survivors(world).all(|node| is_whole(world, node))
    }

    /// Whether every group would still have a sound majority if `node` came to harm.
    pub(crate) fn can_spare(&self, world: &World, node: NodeId) -> bool {
        let others = self.harmed.keys().filter(|&&other| other != node).count() as u32;
        others < (world.shape().replicas - 1) / 2 && !self.has_unmounted()
    }

    /// Whether some nodes are about to go back to older disks. A shard that moved onto several of
    /// them would have most of its replicas rolled back.
    pub(crate) fn has_unmounted(&self) -> bool {
        self.harmed.values().any(|&harm| harm == Harm::Unmounted)
    }

    /// The nodes that have not been destroyed.
    pub(crate) fn survivors(&self, world: &World) -> impl Iterator<Item = NodeId> + use<'_> {
        world.nodes().filter(|node| !self.destroyed.contains(node))
    }

    /// A node that could take a replica of a shard that is on `replicas`.
    pub(crate) fn spare(&self, world: &mut World, replicas: &[NodeId]) -> Option<NodeId> {
        self.survivors(world).filter(|node| !replicas.contains(node)).choose(&mut world.rng)
    }
}

/// Whether the shard's leader has the newest topology, and exactly the voters that it names.
fn has_moved(world: &World, shard: ShardId) -> bool {
    let topology = world.topology();
    let is_informed = |&it: &NodeId| world.node(it).is_some_and(|it| it.topology() == topology);
    let leader = world.leader(shard).filter(is_informed).and_then(|it| world.replica(it, shard));
    leader.is_some_and(|ReplicaStatus { voters, learners, .. }| {
        let wanted = &topology.shards[&shard].replicas;
        learners.is_empty() && BTreeSet::from_iter(&voters) == BTreeSet::from_iter(wanted)
    })
}

/// Until the note is gone, a restart would have the node doubt its disk again.
fn has_loss_note(world: &World, node: NodeId) -> bool {
    world.disk(node).list().is_ok_and(|files| files.contains_key(&FileName::LossNote))
}

fn held_by(world: &World, node: NodeId) -> impl Iterator<Item = ShardId> {
    let shards = world.topology().shards.iter();
    shards.filter(move |(_, it)| it.holders().any(|it| it == node)).map(|(&shard, _)| shard)
}

/// Whether a node says that it has all it should, of every shard that it should hold.
fn is_whole(world: &World, node: NodeId) -> bool {
    let Some(status) = world.node(node).map(|it| it.status()) else { return false };
    let is_sound =
        |it: &ReplicaStatus| matches!(it.role, Role::Follower | Role::Leader) && it.damaged == 0;
    status.replicas.iter().map(|it| it.shard).eq(held_by(world, node))
        && status.replicas.iter().all(is_sound)
}
