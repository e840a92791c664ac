//! Where shards live: replicas leave nodes that stay dead or are drained, and racks, replicas
//! and preferred leaders are evened out again afterwards.
//!
//! The controller only says what it wants. Each shard's leader gets there by adding a learner,
//! promoting it and removing the old voter, and reports when it has.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tagline_log::{NodeId, Placement, ShardId};

use crate::founding::control_replicas;
use crate::{Catalog, Change, NodeBeat};

/// A node that has been silent for longer is given nothing new.
const FRESH: Duration = Duration::from_secs(2);
/// No node has this id.
const NOBODY: NodeId = NodeId(0);
/// How often shards are looked at.
const ROUND: Duration = Duration::from_millis(500);

pub(crate) struct Healer {
    /// For how many rounds each node has been silent. Rounds, not time, so that a pause of the
    /// controller counts against nobody.
    silent: BTreeMap<NodeId, u32>,
    heard: BTreeSet<NodeId>,
    next_round: Duration,
    /// Whether the last round found nothing to do or to wait for.
    is_content: bool,
}

impl Healer {
    pub fn new(now: Duration) -> Self {
        let (silent, heard) = Default::default();
        Self { silent, heard, next_round: now + ROUND, is_content: false }
    }

    /// Whether shards will stay where they are. A node that has just joined may change that.
    pub fn is_content(&self, catalog: &Catalog) -> bool {
        let is_given_up = |id| self.silent.get(id).is_some_and(|&rounds| ROUND * rounds > FRESH);
        self.is_content && catalog.nodes.keys().all(|id| self.heard.contains(id) || is_given_up(id))
    }

    /// Notes a beat, and ends the moves that it reports complete.
    pub fn handle_beat(&mut self, catalog: &Catalog, beat: &NodeBeat) -> Vec<Change> {
        self.silent.insert(beat.id, 0);
        self.is_content &= !self.heard.insert(beat.id);
        let current = beat.topology_version == catalog.topology_version();
        let settled = beat.voters.iter().filter(|_| current).filter_map(|(shard, voters)| {
            let place = catalog.shards.get(shard).filter(|place| !place.leaving.is_empty())?;
            let arrived = BTreeSet::from_iter(voters) == BTreeSet::from_iter(&place.replicas);
            arrived.then(|| Change::Shard(*shard, Placement { leaving: vec![], ..place.clone() }))
        });
        settled.collect()
    }

    /// The next step toward a healthy cluster, if it is time to look and there is one.
    pub fn handle_tick(&mut self, now: Duration, catalog: &Catalog) -> Option<Change> {
        if now < self.next_round {
            return None;
        }
        self.next_round = now + ROUND;
        catalog.nodes.keys().for_each(|&id| *self.silent.entry(id).or_default() += 1);
        let survey = Survey::new(self, catalog);
        // Tidying is never urgent, so it waits until all is well and nothing else is being copied.
        let quiet = catalog.shards.values().all(|place| {
            place.leaving.is_empty() && place.replicas.iter().all(|it| survey.fresh.contains(it))
        });
        let tidy = || {
            survey
                .evacuation()
                .or_else(|| survey.wider_control_shard())
                .or_else(|| survey.better_leader())
                .or_else(|| survey.better_replica())
        };
        let repair = survey.narrower_control_shard().or_else(|| survey.replacement());
        let step = repair.or_else(|| quiet.then(tidy)?);
        self.is_content = quiet && step.is_none();
        let (shard, place) = step?;
        tracing::info!(%shard, replicas = ?place.replicas, leaving = ?place.leaving, "placing");
        Some(Change::Shard(shard, place))
    }
}

struct Survey<'a> {
    catalog: &'a Catalog,
    fresh: BTreeSet<NodeId>,
    dead: BTreeSet<NodeId>,
    replicas: BTreeMap<NodeId, usize>,
    leads: BTreeMap<NodeId, usize>,
}

impl<'a> Survey<'a> {
    fn new(healer: &Healer, catalog: &'a Catalog) -> Self {
        let silence = |id: &NodeId| ROUND * healer.silent[id];
        let dead_after = Duration::from_millis(catalog.settings.heal_after_ms).max(FRESH);
        let nodes = || catalog.nodes.keys().copied();
        let mut replicas: BTreeMap<_, _> = nodes().map(|id| (id, 0)).collect();
        let mut leads = replicas.clone();
        for (&shard, place) in &catalog.shards {
            place.replicas.iter().for_each(|&id| *replicas.entry(id).or_default() += 1);
            *leads.entry(place.replicas[0]).or_default() += usize::from(shard != ShardId::CONTROL);
        }
        Self {
            catalog,
            fresh: nodes().filter(|id| healer.heard.contains(id) && silence(id) <= FRESH).collect(),
            dead: nodes().filter(|id| silence(id) > dead_after).collect(),
            replicas,
            leads,
        }
    }

    fn shards(&self) -> impl Iterator<Item = (ShardId, &'a Placement)> + use<'a> {
        self.catalog.shards.iter().map(|(&shard, place)| (shard, place))
    }

    /// How many replicas other than `except` share a rack with `node`.
    fn rack_mates(&self, place: &Placement, except: NodeId, node: NodeId) -> usize {
        let rack = |id| self.catalog.nodes.get(&id).map(|node| &node.rack);
        place.replicas.iter().filter(|&&it| it != except && rack(it) == rack(node)).count()
    }

    /// The best node to take the place of `old`.
    fn spare(&self, place: &Placement, old: NodeId) -> Option<NodeId> {
        let is_free = |id: &NodeId| !place.replicas.contains(id) && !self.is_draining(*id);
        let spares = self.fresh.iter().copied().filter(is_free);
        spares.min_by_key(|&id| (self.rack_mates(place, old, id), self.replicas[&id]))
    }

    /// A dead replica can only be voted out by a living majority.
    fn replacement(&self) -> Option<(ShardId, Placement)> {
        self.shards().find_map(|(shard, place)| {
            let old = *place.replicas.iter().find(|id| self.dead.contains(id))?;
            let alive = place.holders().filter(|id| self.fresh.contains(id)).count();
            let new = self.spare(place, old).filter(|_| alive > place.replicas.len() / 2)?;
            Some((shard, replaced(place, old, new)))
        })
    }

    fn is_usable(&self, node: NodeId) -> bool {
        !self.dead.contains(&node) && !self.is_draining(node)
    }

    fn control_replicas(&self) -> usize {
        let usable = self.catalog.nodes.iter().filter(|&(&id, _)| self.is_usable(id));
        control_replicas(self.catalog.data_replicas(), usable.map(|(_, node)| node.rack.as_str()))
    }

    fn wider_control_shard(&self) -> Option<(ShardId, Placement)> {
        let mut place = self.catalog.shards.get(&ShardId::CONTROL)?.clone();
        let lacking =
            self.control_replicas().checked_sub(place.replicas.len()).filter(|&it| it > 0);
        for _ in 0..lacking? {
            place.replicas.push(self.spare(&place, NOBODY)?);
        }
        Some((ShardId::CONTROL, place))
    }

    /// With too few nodes left, it keeps the best of its replicas. All of those must be alive.
    fn narrower_control_shard(&self) -> Option<(ShardId, Placement)> {
        let mut place = self.catalog.shards.get(&ShardId::CONTROL)?.clone();
        let surplus =
            place.replicas.len().checked_sub(self.control_replicas()).filter(|&it| it > 0);
        for _ in 0..surplus? {
            let fault = |&id: &NodeId| {
                (!self.is_usable(id), !self.fresh.contains(&id), self.rack_mates(&place, id, id))
            };
            let worst = place.replicas.iter().copied().max_by_key(fault)?;
            place.replicas.retain(|&id| id != worst);
            place.leaving.push(worst);
        }
        place.replicas.iter().all(|id| self.fresh.contains(id)).then_some((ShardId::CONTROL, place))
    }

    fn is_draining(&self, node: NodeId) -> bool {
        self.catalog.draining.contains(&node.0)
    }

    fn evacuation(&self) -> Option<(ShardId, Placement)> {
        self.shards().find_map(|(shard, place)| {
            let old = *place.replicas.iter().find(|&&id| self.is_draining(id))?;
            Some((shard, replaced(place, old, self.spare(place, old)?)))
        })
    }

    fn better_replica(&self) -> Option<(ShardId, Placement)> {
        self.shards().find_map(|(shard, place)| {
            place.replicas.iter().rev().find_map(|&old| {
                let new = self.spare(place, old)?;
                let cost = |id, more| (self.rack_mates(place, old, id), self.replicas[&id] + more);
                (cost(new, 1) < cost(old, 0)).then(|| (shard, replaced(place, old, new)))
            })
        })
    }

    fn better_leader(&self) -> Option<(ShardId, Placement)> {
        self.shards().filter(|&(shard, _)| shard != ShardId::CONTROL).find_map(|(shard, place)| {
            let leads = |at: usize| self.leads[&place.replicas[at]];
            let best = (0..place.replicas.len()).min_by_key(|&at| leads(at))?;
            let mut place = (leads(best) + 1 < leads(0)).then(|| place.clone())?;
            place.replicas.swap(0, best);
            Some((shard, place))
        })
    }
}

/// The newcomer goes last, so that it is not asked to lead before it has caught up.
fn replaced(place: &Placement, old: NodeId, new: NodeId) -> Placement {
    let mut place = place.clone();
    place.replicas.retain(|&it| it != old);
    place.replicas.push(new);
    place.leaving.retain(|&it| it != new);
    place.leaving.push(old);
    place
}
