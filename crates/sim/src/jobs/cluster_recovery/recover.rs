//! What `tagline recover` does to a cluster that has a real controller, and what its plans warn of.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tagline_log::recovery::{Hop, MovedItem, Plan};
use tagline_log::{NodeId, ShardId, Tag};
use tagline_metadata::{Catalog, Edit};

use super::cluster::Cluster;
use crate::jobs::recovery::{self, Outlook, Waiter};
use crate::{Breach, Operator, Promise, World, ms};

pub(super) struct Losses {
    /// Every replica has all that was acknowledged by then.
    level_at: Duration,
    /// The moves that had been made by then.
    earlier_hops: Vec<Hop>,
    /// The shards of which a plan has said that they may lose records.
    shards: BTreeSet<ShardId>,
    /// Those of them that may lose older records too.
    damaged: BTreeSet<ShardId>,
    /// The tags of which a plan has named slices that every replica lacks.
    pub given_up: BTreeSet<Tag>,
    /// The catalog at the power cut, which may be lost with the moves that it lists.
    last_catalog: Catalog,
}

impl Losses {
    /// Waits until every replica has all that has been acknowledged so far.
    pub fn none_so_far(world: &mut World, cluster: &mut Cluster) -> Result<Self, Breach> {
        let (level_at, mut ends) = (world.now(), BTreeMap::new());
        let replicas = |world: &World| {
            let nodes = world.nodes().filter_map(|node| world.node(node));
            Vec::from_iter(nodes.flat_map(|node| node.status().replicas))
        };
        for replica in replicas(world) {
            let end = ends.entry(replica.shard).or_default();
            *end = replica.applied.max(*end);
        }
        cluster.expect(world, "every replica to catch up", |world| {
            replicas(world).iter().all(|it| it.applied >= ends[&it.shard])
                && Operator::default().is_content(world)
        })?;
        // A follower may apply an entry before it has synced it.
        cluster.run_for(world, ms(100))?;
        let earlier_hops = Vec::from_iter(cluster.catalog.hops());
        Ok(Self {
            level_at,
            earlier_hops,
            shards: BTreeSet::new(),
            damaged: BTreeSet::new(),
            given_up: BTreeSet::new(),
            last_catalog: Catalog::default(),
        })
    }

    /// Recovers the cluster, and puts empty disks in the victims, until it is whole.
    pub fn recover(
        &mut self,
        world: &mut World,
        cluster: &mut Cluster,
        victims: &[NodeId],
        remembered: &Catalog,
    ) -> Result<(), Breach> {
        self.last_catalog = cluster.catalog.clone();
        cluster.run_for(world, ms(3000))?;
        let mut banned = self.carry_out(world, remembered);
        let time = world.up_to(ms(3000));
        cluster.run_for(world, time)?;
        for &node in victims {
            let known = world.nodes().filter_map(|it| world.node(it)).map(|it| it.topology());
            let newest = known.max_by_key(|it| it.version).cloned();
            world.disk(node).wipe();
            cluster.start(world, node, newest);
        }
        let mut recover_at = world.now() + ms(3000);
        cluster.run_until(world, "the recovered cluster to be whole again", |world, cluster| {
            if world.now() >= recover_at {
                banned.extend(self.carry_out(world, remembered));
                recover_at = world.now() + ms(3000);
            }
            cluster.is_settled(world)
        })?;
        if let Some(node) = banned.iter().find(|node| !victims.contains(node)) {
            let story = format!("a plan has banned node {node}, which runs");
            return Err(Breach { promise: Promise::Durability, story });
        }
        repeat_moves(world, cluster)
    }

    fn carry_out(&mut self, world: &mut World, catalog: &Catalog) -> BTreeSet<NodeId> {
        let mut plan = world.plan_recovery();
        plan.moves.extend(catalog.hops());
        for shard in plan.shards.iter().filter(|it| it.may_lose_records()) {
            world.mark(shard.source.node, "a plan may lose records", shard.shard);
            self.shards.insert(shard.shard);
            if shard.is_damaged {
                world.mark(shard.source.node, "a plan may lose older records", shard.shard);
                self.damaged.insert(shard.shard);
            }
        }
        self.given_up.extend(plan.lost_slices.values().flatten().map(|range| range.tag));
        _ = world.confirm(&plan);
        plan.lost_nodes()
    }

    /// Whether a record that was acknowledged at that time may be lost.
    pub fn may_include(&self, catalog: &Catalog, tag: Tag, at: Duration) -> bool {
        let had_it = |&shard: &ShardId| {
            let mut moves = self.last_catalog.moves();
            [catalog, &self.last_catalog].iter().any(|it| it.has_been_on(tag, shard))
                || moves.any(|(_, it)| it.to == shard && it.tags.contains(&tag))
        };
        at > self.level_at && self.shards.iter().any(had_it) || self.damaged.iter().any(had_it)
    }

    pub fn outlook(&self, catalog: &Catalog) -> Outlook {
        let is_lost =
            |hop: Hop| self.shards.contains(&hop.from) && !self.earlier_hops.contains(&hop);
        let has_holes = catalog.hops().into_iter().any(is_lost);
        Outlook { may_stop: !self.shards.is_empty(), has_holes }
    }
}

/// Makes the moves again that a shard has lost, and then those that the catalog has.
fn repeat_moves(world: &mut World, cluster: &mut Cluster) -> Result<(), Breach> {
    let Plan { mut moves, .. } = world.plan_recovery();
    moves.extend(cluster.catalog.hops());
    recovery::repeat_moves(world, cluster, &moves)?;
    for hop in moves.trails().flatten() {
        if let MovedItem::Tag(tag) = hop.item
            && !(cluster.catalog.has_been_on(tag, hop.to) || cluster.catalog.is_moving(tag))
            && let Some(what) = cluster.catalog.movable(tag)
        {
            world.mark(NodeId(1), "recovery: the catalog had lost a move", &what);
            cluster.edit(world, Edit::Move(what, hop.to))?;
            cluster.await_moves(world)?;
        }
    }
    cluster.await_moves(world)
}
