//! Chooses the next moves of replicas and preferred leaders, for all shards in one pass.
//!
//! Every dead replica is replaced at once, unless that would give one rack a majority of its shard.
//! Other moves are not urgent. They wait until all replicas are alive,
//! and then run side by side as long as no node takes part in two. They also wait for a node that is
//! down, if one rack would get a majority without it.

use std::collections::{BTreeMap, BTreeSet};

use tagline_log::{NodeId, Placement, ShardId};
use tagline_metadata::Catalog;

use crate::bootstrap::control_replicas;

/// No node has this id.
const NOBODY: NodeId = NodeId(0);

/// Which nodes the controller takes to be alive, and which dead. Any other is in doubt.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct NodeHealth {
    pub fresh: BTreeSet<NodeId>,
    pub dead: BTreeSet<NodeId>,
    /// The nodes on which a copy has lately stopped for lack of room.
    pub full: BTreeSet<NodeId>,
    /// The shards that the fresh nodes lead, each with the number of its voters.
    pub led: BTreeMap<ShardId, usize>,
    /// Each shard's voters, when a leader last reported that it had no learners.
    pub voters: BTreeMap<ShardId, Vec<NodeId>>,
}

/// The shards whose placement should change now, each with the new one.
pub(super) fn plan(catalog: &Catalog, health: &NodeHealth) -> BTreeMap<ShardId, Placement> {
    let mut planner = Planner::new(catalog, health);
    planner.apply(Planner::narrower);
    planner.apply(Planner::replacement);
    planner.apply(Planner::roomier_newcomer);
    if all_replicas_are_fresh(catalog, health) {
        planner.apply_where_free(Planner::evacuation);
        planner.apply_where_free(Planner::wider);
        planner.apply_where_free(Planner::better_leader);
        planner.apply_where_free(Planner::better_replica);
    }
    planner.steps
}

pub(super) fn all_replicas_are_fresh(catalog: &Catalog, health: &NodeHealth) -> bool {
    catalog.shards.values().flat_map(|place| &place.replicas).all(|id| health.fresh.contains(id))
}

/// What a node has, with the steps so far. The least is the best to be given a replica.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Load {
    is_full: bool,
    replicas: usize,
    /// Whether it is a wanted replica of a shard that is moving.
    is_busy: bool,
}

struct Planner<'a> {
    catalog: &'a Catalog,
    fresh: &'a BTreeSet<NodeId>,
    dead: &'a BTreeSet<NodeId>,
    full: &'a BTreeSet<NodeId>,
    led: &'a BTreeMap<ShardId, usize>,
    voters: &'a BTreeMap<ShardId, Vec<NodeId>>,
    loads: BTreeMap<NodeId, Load>,
    /// Of how many data shards each node is the preferred leader.
    leads: BTreeMap<NodeId, usize>,
    /// The nodes that may be given a replica, by rack. So a search need not look at every node.
    spares: BTreeMap<&'a str, BTreeSet<(Load, NodeId)>>,
    steps: BTreeMap<ShardId, Placement>,
}

impl<'a> Planner<'a> {
    fn new(catalog: &'a Catalog, health: &'a NodeHealth) -> Self {
        let NodeHealth { fresh, dead, full, led, voters } = health;
        let (loads, leads, spares, steps) = Default::default();
        let mut planner =
            Self { catalog, fresh, dead, full, led, voters, loads, leads, spares, steps };
        catalog.nodes.keys().for_each(|&node| {
            planner.change_load(node, |load| load.is_full = full.contains(&node))
        });
        for (&shard, place) in &catalog.shards {
            planner.count(shard, place, !place.leaving.is_empty());
        }
        planner
    }

    fn change_load(&mut self, node: NodeId, change: impl FnOnce(&mut Load)) {
        let is_spare = self.fresh.contains(&node) && !self.is_draining(node);
        let load = self.loads.entry(node).or_default();
        let before = *load;
        change(load);
        if let Some(known) = self.catalog.nodes.get(&node).filter(|_| is_spare) {
            let rack = self.spares.entry(&known.rack).or_default();
            rack.remove(&(before, node));
            rack.insert((*load, node));
        }
    }

    fn count(&mut self, shard: ShardId, place: &Placement, is_moving: bool) {
        for &node in &place.replicas {
            self.change_load(node, |load| {
                load.replicas += 1;
                load.is_busy |= is_moving;
            });
        }
        *self.leads.entry(place.replicas[0]).or_default() += usize::from(shard != ShardId::CONTROL);
    }

    /// Adds a step, so that the later ones allow for it.
    fn record(&mut self, shard: ShardId, place: Placement) {
        let old = &self.catalog.shards[&shard];
        old.replicas.iter().for_each(|&node| self.change_load(node, |load| load.replicas -= 1));
        *self.leads.entry(old.replicas[0]).or_default() -= usize::from(shard != ShardId::CONTROL);
        self.count(shard, &place, true);
        self.steps.insert(shard, place);
    }

    /// Takes the step that `rule` gives for each shard that has none yet.
    fn apply(&mut self, rule: impl Fn(&Self, ShardId, &Placement) -> Option<Placement>) {
        for (&shard, place) in &self.catalog.shards {
            if !self.steps.contains_key(&shard)
                && let Some(step) = rule(self, shard, place)
            {
                self.record(shard, step);
            }
        }
    }

    /// The same, but only for steps whose nodes are in no other move, and that crowd no rack.
    fn apply_where_free(&mut self, rule: impl Fn(&Self, ShardId, &Placement) -> Option<Placement>) {
        self.apply(|planner, shard, place| {
            let is_free =
                |step: &Placement| step.replicas.iter().all(|id| !planner.loads[id].is_busy);
            let step = place.leaving.is_empty().then(|| rule(planner, shard, place))?;
            step.filter(|step| is_free(step) && !planner.begins_to_crowd(place, step))
        });
    }

    fn begins_to_crowd(&self, place: &Placement, step: &Placement) -> bool {
        self.catalog.crowds_a_rack(&step.replicas) && !self.catalog.crowds_a_rack(&place.replicas)
    }

    /// How many replicas other than `except` share a rack with `node`.
    fn rack_mates(&self, place: &Placement, except: NodeId, node: NodeId) -> usize {
        let rack = |id| self.catalog.nodes.get(&id).map(|node| &node.rack);
        place.replicas.iter().filter(|&&it| it != except && rack(it) == rack(node)).count()
    }

    /// The best node to take the place of `old`.
    fn spare(&self, place: &Placement, old: NodeId) -> Option<NodeId> {
        let is_free = |(_, id): &&(Load, NodeId)| !place.replicas.contains(id);
        let best_of_racks = self.spares.values().filter_map(|rack| rack.iter().find(is_free));
        let best =
            best_of_racks.min_by_key(|&&(load, id)| (self.rack_mates(place, old, id), load, id));
        best.map(|&(_, id)| id)
    }

    fn replacement(&self, shard: ShardId, place: &Placement) -> Option<Placement> {
        let mut dead = place.replicas.iter().filter(|id| self.dead.contains(id));
        dead.find_map(|&old| self.replacement_of(old, shard, place))
    }

    /// A dead replica can only be voted out by a living majority. After a recovery that may be one node.
    fn replacement_of(&self, old: NodeId, shard: ShardId, place: &Placement) -> Option<Placement> {
        let alive = place.holders().filter(|id| self.fresh.contains(id)).count();
        let has_majority = alive > place.replicas.len() / 2 || self.led.contains_key(&shard);
        let new = self.spare(place, old).filter(|_| has_majority)?;
        let is_no_worse = self.rack_mates(place, old, new) <= self.rack_mates(place, old, old);
        // A recovery has taken the votes of the dead, so their return would not help.
        let is_recovered = self.led.get(&shard).is_some_and(|&voters| voters < 3);
        let step = replaced(place, old, new);
        // A node that has only just fallen silent may be restarting.
        let is_better = |&id: &NodeId| {
            self.is_usable(id)
                && !place.replicas.contains(&id)
                && self.rack_mates(place, old, id) < self.rack_mates(place, old, new)
        };
        let is_given_up =
            || self.is_given_up(place, old) && !self.catalog.nodes.keys().any(is_better);
        (is_no_worse || is_recovered || self.is_spread(&step) || is_given_up()).then_some(step)
    }

    /// Whether a wanted replica may still be copying the shard. A controller that has taken over since the
    /// copy began knows only that newcomers go last.
    fn is_newcomer(&self, shard: ShardId, place: &Placement, node: NodeId) -> bool {
        if let Some(voters) = self.voters.get(&shard) {
            return !voters.contains(&node);
        }
        let added = self.led.get(&shard).map_or(0, |&it| place.replicas.len().saturating_sub(it));
        place.replicas.iter().rev().take(added + place.leaving.len()).any(|&it| it == node)
    }

    /// A move or a widening whose newcomer has run out of room would never end.
    fn roomier_newcomer(&self, shard: ShardId, place: &Placement) -> Option<Placement> {
        let is_stuck = |&id: &NodeId| self.full.contains(&id) && self.is_newcomer(shard, place, id);
        let old = place.replicas.iter().copied().rfind(is_stuck)?;
        let is_alive = place.replicas.iter().all(|id| self.fresh.contains(id));
        let new = self.spare(place, old).filter(|id| is_alive && !self.full.contains(id))?;
        let is_no_worse = self.rack_mates(place, old, new) <= self.rack_mates(place, old, old);
        Some(replaced(place, old, new)).filter(|step| is_no_worse || self.is_spread(step))
    }

    fn is_spread(&self, place: &Placement) -> bool {
        let fullest = place.replicas.iter().map(|&id| self.rack_mates(place, NOBODY, id)).max();
        fullest <= Some(1) || fullest <= Some(self.catalog.most_on_one_rack(place.replicas.len()))
    }

    fn is_usable(&self, node: NodeId) -> bool {
        !self.dead.contains(&node) && !self.is_draining(node)
    }

    fn wanted_replicas(&self, shard: ShardId) -> usize {
        let usable = self.catalog.nodes.iter().filter(|&(&id, _)| self.is_usable(id));
        let (data, racks) =
            (self.catalog.data_replicas(), usable.map(|(_, node)| node.rack.as_str()));
        if shard == ShardId::CONTROL { control_replicas(data, racks) } else { data }
    }

    fn wider(&self, shard: ShardId, place: &Placement) -> Option<Placement> {
        let lacking = self.wanted_replicas(shard).saturating_sub(place.replicas.len());
        let mut place = (lacking > 0).then(|| place.clone())?;
        for _ in 0..lacking {
            place.replicas.push(self.spare(&place, NOBODY)?);
        }
        Some(place)
    }

    /// A shard with too many replicas keeps the best. All of those must be alive.
    fn narrower(&self, shard: ShardId, wide: &Placement) -> Option<Placement> {
        let surplus = wide.replicas.len().saturating_sub(self.wanted_replicas(shard));
        let mut place = (surplus > 0).then(|| wide.clone())?;
        let was_spread = self.is_spread(&place);
        for _ in 0..surplus {
            let fault = |&id: &NodeId| {
                (!self.is_usable(id), !self.fresh.contains(&id), self.rack_mates(&place, id, id))
            };
            let worst = place.replicas.iter().copied().max_by_key(fault)?;
            place.replicas.retain(|&id| id != worst);
            place.leaving.push(worst);
        }
        let is_alive = place.replicas.iter().all(|id| self.fresh.contains(id));
        let may_return = |&id: &NodeId| {
            !self.fresh.contains(&id) && !self.is_draining(id) && !self.is_given_up(wide, id)
        };
        let is_healing = place.leaving.iter().any(may_return);
        let crowds_a_rack = is_healing && was_spread && !self.is_spread(&place);
        let is_given_up = place.leaving.iter().any(|&id| self.is_given_up(wide, id));
        let must_wait = crowds_a_rack || !is_given_up && self.begins_to_crowd(wide, &place);
        (is_alive && !must_wait).then_some(place)
    }

    fn is_draining(&self, node: NodeId) -> bool {
        self.catalog.draining.contains(&node.0)
    }

    /// Whether a shard must not wait for this dead node, because that would hold up the drain of a dead node of the same rack.
    fn is_given_up(&self, place: &Placement, node: NodeId) -> bool {
        let rack = |id| self.catalog.nodes.get(&id).map(|node| &node.rack);
        let mut drained =
            place.holders().filter(|&id| self.dead.contains(&id) && self.is_draining(id));
        self.dead.contains(&node) && drained.any(|id| rack(id) == rack(node))
    }

    fn evacuation(&self, _: ShardId, place: &Placement) -> Option<Placement> {
        let drained = place.replicas.iter().filter(|&&id| self.is_draining(id));
        let mut steps =
            drained.filter_map(|&old| Some(replaced(place, old, self.spare(place, old)?)));
        steps.find(|step| !self.begins_to_crowd(place, step))
    }

    fn better_replica(&self, _: ShardId, place: &Placement) -> Option<Placement> {
        place.replicas.iter().rev().find_map(|&old| {
            let new = self.spare(place, old).filter(|id| !self.full.contains(id))?;
            let cost =
                |id, more| (self.rack_mates(place, old, id), self.loads[&id].replicas + more);
            (cost(new, 1) < cost(old, 0)).then(|| replaced(place, old, new))
        })
    }

    fn better_leader(&self, shard: ShardId, place: &Placement) -> Option<Placement> {
        let leads = |at: usize| self.leads.get(&place.replicas[at]).copied().unwrap_or(0);
        let best = (0..place.replicas.len()).min_by_key(|&at| leads(at))?;
        let is_better = shard != ShardId::CONTROL && leads(best) + 1 < leads(0);
        let mut place = is_better.then(|| place.clone())?;
        place.replicas.swap(0, best);
        Some(place)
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
