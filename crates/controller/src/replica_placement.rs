//! Where shards live: replicas leave nodes that stay dead or are drained, and racks, replicas
//! and preferred leaders are evened out again afterwards.
//!
//! The controller only says what it wants. Each shard's leader gets there by adding a learner,
//! promoting it and removing the old voter, and reports when it has.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tagline_log::{NodeId, Placement, ShardId};
use tagline_metadata::protocol::NodeHeartbeat;
use tagline_metadata::{Catalog, Change};

use super::replica_moves::{self, NodeHealth};

/// A node is in doubt when it has missed so many beats.
const FRESH_BEATS: u32 = 4;
/// How often nodes are looked at. Shards are looked at only if something has changed.
const ROUND: Duration = Duration::from_millis(500);
/// For so long after a copy has stalled on a node, it is a last resort. It has room again as soon as
/// that copy is given up, and would otherwise be tried over and over.
const FULL_FOR: Duration = Duration::from_secs(3600);

pub(crate) struct ReplicaPlacer {
    /// The round in which each node last reported a stalled copy.
    stalled: BTreeMap<NodeId, Duration>,
    /// For how many rounds each node has been silent. Rounds, not time, so that a pause of the
    /// controller counts against nobody.
    silent: BTreeMap<NodeId, u32>,
    heard: BTreeSet<NodeId>,
    /// The shards that each node led at its last beat.
    led: BTreeMap<NodeId, Vec<(ShardId, usize)>>,
    /// See [`NodeHealth::voters`].
    voters: BTreeMap<ShardId, Vec<NodeId>>,
    /// The moves under way, each with a version of the topology since which it has been the same.
    moves: BTreeMap<ShardId, (Placement, u64)>,
    next_round: Duration,
    /// The catalog version and the health of nodes that moves were last planned for.
    planned_for: Option<(u64, NodeHealth)>,
    /// Whether the last round found nothing to do or to wait for.
    is_content: bool,
}

impl ReplicaPlacer {
    pub fn new(now: Duration) -> Self {
        let (silent, heard, led, moves) = Default::default();
        Self {
            stalled: BTreeMap::new(),
            silent,
            heard,
            led,
            voters: BTreeMap::new(),
            moves,
            next_round: now + ROUND,
            planned_for: None,
            is_content: false,
        }
    }

    /// Whether shards will stay where they are. A node that has just joined may change that.
    pub fn is_content(&self, catalog: &Catalog) -> bool {
        let is_settled = |&id: &NodeId| self.heard.contains(&id) || self.is_silent(catalog, id);
        self.is_content && catalog.nodes.keys().all(is_settled)
    }

    /// Whether the node has missed several beats. Just after a takeover it is neither this nor alive.
    pub fn is_silent(&self, catalog: &Catalog, node: NodeId) -> bool {
        self.silent.get(&node).is_some_and(|&rounds| ROUND * rounds > fresh_for(catalog))
    }

    /// Discards what the last round found, because where shards belong may have changed.
    pub fn plan_again(&mut self) {
        (self.is_content, self.planned_for) = (false, None);
    }

    /// Whether the node is beating.
    pub fn is_alive(&self, catalog: &Catalog, node: NodeId) -> bool {
        self.heard.contains(&node) && ROUND * self.silent[&node] <= fresh_for(catalog)
    }

    /// Notes a beat, and ends the moves that it reports complete.
    pub fn handle_beat(&mut self, catalog: &Catalog, beat: &NodeHeartbeat) -> Vec<Change> {
        self.silent.insert(beat.id, 0);
        self.led.insert(beat.id, beat.led.clone());
        self.voters
            .extend(beat.voters.iter().filter(|it| catalog.shards.contains_key(&it.0)).cloned());
        if beat.has_stalled_copy {
            self.stalled.insert(beat.id, self.next_round);
        }
        if self.heard.insert(beat.id) {
            self.plan_again();
        }
        let settled = |(shard, voters): &(ShardId, Vec<NodeId>)| {
            let place = catalog.shards.get(shard).filter(|place| !place.leaving.is_empty())?;
            let now = catalog.topology_version();
            let begun = self.moves.get(shard).filter(|(wanted, _)| wanted == place);
            let since = begun.map_or(now, |&(_, version)| version);
            self.moves.insert(*shard, (place.clone(), since));
            // A leader that has not heard of this move may be making an earlier one.
            let is_informed = (since..=now).contains(&beat.topology_version);
            let has_arrived = BTreeSet::from_iter(voters) == BTreeSet::from_iter(&place.replicas);
            (is_informed && has_arrived).then(|| {
                self.moves.remove(shard);
                Change::Shard(*shard, place.after_move())
            })
        };
        beat.voters.iter().filter_map(settled).collect()
    }

    /// The next steps toward a healthy cluster, if it is time to look.
    pub fn handle_tick(&mut self, now: Duration, catalog: &Catalog) -> Vec<Change> {
        if now < self.next_round {
            return Vec::new();
        }
        self.next_round = now + ROUND;
        catalog.nodes.keys().for_each(|&id| *self.silent.entry(id).or_default() += 1);
        self.stalled.retain(|_, &mut since| now < since + FULL_FOR);
        let inputs = (catalog.version, self.health(catalog));
        if self.planned_for.as_ref() == Some(&inputs) {
            return Vec::new();
        }
        let (_, health) = self.planned_for.insert(inputs);
        let steps = replica_moves::plan(catalog, health);
        self.is_content = steps.is_empty()
            && catalog.shards.values().all(|place| place.leaving.is_empty())
            && replica_moves::all_replicas_are_fresh(catalog, health);
        // Each step raises the version by one.
        let version = catalog.topology_version() + steps.len() as u64;
        let change = |(shard, place): (ShardId, Placement)| {
            tracing::info!(%shard, replicas = ?place.replicas, leaving = ?place.leaving, "placing");
            self.moves.insert(shard, (place.clone(), version));
            Change::Shard(shard, place)
        };
        steps.into_iter().map(change).collect()
    }

    fn health(&self, catalog: &Catalog) -> NodeHealth {
        let silence = |id: &NodeId| ROUND * self.silent[id];
        let fresh_for = fresh_for(catalog);
        let dead_after = Duration::from_millis(catalog.settings.heal_after_ms).max(fresh_for);
        // Nobody waits for the return of a node that an operator has drained.
        let dead_after =
            |id: &NodeId| if catalog.draining.contains(&id.0) { fresh_for } else { dead_after };
        let is_fresh = |id: &NodeId| self.heard.contains(id) && silence(id) <= fresh_for;
        let nodes = || catalog.nodes.keys().copied();
        NodeHealth {
            fresh: nodes().filter(is_fresh).collect(),
            dead: nodes().filter(|id| silence(id) > dead_after(id)).collect(),
            full: self.stalled.keys().copied().collect(),
            led: nodes().filter(is_fresh).flat_map(|id| self.led[&id].clone()).collect(),
            voters: self.voters.clone(),
        }
    }
}

/// A node that has been silent for longer is given nothing new.
fn fresh_for(catalog: &Catalog) -> Duration {
    FRESH_BEATS * NodeHeartbeat::interval(catalog.nodes.len())
}
