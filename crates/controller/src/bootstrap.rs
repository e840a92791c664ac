//! The shape of a new cluster. Every founder works it out alone, and all get the same.

use std::collections::{BTreeMap, BTreeSet};
use std::str::FromStr;

use tagline_log::{NodeId, Placement, ShardId, Topology, format};
use tagline_metadata::WorkerId;

/// One of a cluster's first nodes, written `ID=HOST:PORT` or `ID=HOST:PORT@RACK`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InitialNode {
    /// Its id.
    pub id: NodeId,
    /// Where the others reach it.
    pub address: String,
    /// Its rack.
    pub rack: String,
}

/// Why a cluster cannot be founded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BootstrapError {
    /// The text is not a [`InitialNode`].
    #[error("a founder is written ID=HOST:PORT or ID=HOST:PORT@RACK, with an id from 1 to 10000")]
    Syntax,
    /// Two founders have one id or one address.
    #[error("each founder needs an id and an address of its own")]
    Repeated,
    /// The number of replicas is unusable.
    #[error("a shard has 1, 3 or 5 replicas, and no more than there are founders")]
    Replicas,
    /// The number of shards is out of range.
    #[error("a cluster has 1 to {} data shards", ShardId::MAX)]
    Shards,
}

impl FromStr for InitialNode {
    type Err = BootstrapError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (id, rest) = text.split_once('=').ok_or(BootstrapError::Syntax)?;
        let (address, rack) = rest.split_once('@').unwrap_or((rest, ""));
        let has_port = address.rsplit_once(':').is_some_and(|(_, it)| it.parse::<u16>().is_ok());
        match id.parse() {
            Ok(id) if has_port && (1..WorkerId::FIRST.0).contains(&id) => {
                Ok(Self { id: NodeId(id), address: address.into(), rack: rack.into() })
            }
            _ => Err(BootstrapError::Syntax),
        }
    }
}

/// How many replicas the control shard should have, given those of a data shard and the rack of each
/// node that could hold one. Five outlast a dead node and a crashed one together. But they are no
/// gain if three of them would share a rack, where three replicas need not.
pub(crate) fn control_replicas<'a>(data: usize, racks: impl Iterator<Item = &'a str>) -> usize {
    let mut sizes = BTreeMap::<_, usize>::new();
    racks.for_each(|rack| *sizes.entry(rack).or_default() += 1);
    let most_on_a_rack = if sizes.len() < 3 { 5 } else { 2 };
    let room: usize = sizes.values().map(|&size| size.min(most_on_a_rack)).sum();
    if data == 3 && room >= 5 { 5 } else { data }
}

/// How many data shards suit a cluster of so many log nodes.
///
/// Tasks run beside their shard's leader, so every node leads, or its machine would be idle. From 8 to
/// 64 nodes each leads four shards, so that a failed node's load is shared among several. A job then has
/// three of each node's shards for its first stage, and one for the later ones.
///
/// But every receiver of a shuffle hears from every first-stage shard, and the busiest waits longer
/// for each. And the controller's machine needs ever more of its time for beats. So beyond 128 nodes
/// there are no more shards, until there are enough nodes to give each shard a *cell* of three to
/// itself, and five to the control shard.
pub fn default_shards(nodes: usize) -> u16 {
    if (8..=64).contains(&nodes) {
        return 4 * nodes as u16;
    }
    let cells = nodes.saturating_sub(5) / 3;
    nodes.clamp(4, 128).max(cells).min(ShardId::MAX.0.into()) as u16
}

/// The control shard and so many data shards on these founders: each shard's replicas on as many
/// racks as possible, and replicas and preferred leaders spread evenly. While there are nodes
/// enough, none has two replicas, and after that those that lead get a second one last.
pub fn genesis(
    founders: &[InitialNode],
    shards: u16,
    replicas: usize,
) -> Result<Topology, BootstrapError> {
    let by_address: BTreeMap<_, _> = founders.iter().map(|it| (&it.address, it)).collect();
    let by_id: BTreeMap<_, _> = by_address.into_values().map(|it| (it.id, it)).collect();
    // Racks take turns, so that the leaders are spread over them however the nodes are numbered.
    let (mut ring, mut racks) = (Vec::from_iter(by_id.into_values()), BTreeMap::new());
    let turns: BTreeMap<_, usize> = Iterator::collect(
        ring.iter().map(|it| (it.id, *racks.entry(&it.rack).and_modify(|n| *n += 1).or_default())),
    );
    ring.sort_by_key(|founder| turns[&founder.id]);
    if ring.len() < founders.len() {
        return Err(BootstrapError::Repeated);
    }
    if ![1, 3, 5].contains(&replicas) || replicas > ring.len() {
        return Err(BootstrapError::Replicas);
    }
    if !(1..=ShardId::MAX.0).contains(&shards) {
        return Err(BootstrapError::Shards);
    }
    let leader_of = |shard: u16| usize::from(shard) % ring.len();
    let mut loads = vec![0; ring.len()];
    (0..=shards).for_each(|shard| loads[leader_of(shard)] += 1);
    // Where all lead alike, on racks of one size, the next nodes of the ring are the even choice.
    // Going by the loads would count the control shard's replicas, which carry next to nothing.
    let is_regular =
        usize::from(shards) % ring.len() == 0 && racks.values().min() == racks.values().max();
    // Where all lead several shards, each of a node's has another next leader, so that its load is shared if it fails.
    let leads_several = usize::from(shards) >= 2 * ring.len() && ring.len() > replicas;
    // Pairs of a node and one whose lead it would take over.
    let mut next_leaders = BTreeSet::<(usize, usize)>::new();
    let mut place = |shard: u16| {
        let mut chosen = vec![leader_of(shard)];
        let control = || control_replicas(replicas, ring.iter().map(|it| it.rack.as_str()));
        let replicas = if shard == 0 { control() } else { replicas };
        let lap = usize::from(shard.saturating_sub(1)) / ring.len();
        let ahead = if leads_several { 1 + lap } else { 1 };
        while chosen.len() < replicas {
            let onward = (0..ring.len()).map(|step| (chosen[0] + ahead + step) % ring.len());
            let mates =
                |at: usize| chosen.iter().filter(|&&it| ring[it].rack == ring[at].rack).count();
            // How many leads it would take over if this leader's rack failed.
            let inherited = |at: usize| {
                let is_from_rack = |it: &&(usize, usize)| ring[it.1].rack == ring[chosen[0]].rack;
                let all = next_leaders.range((at, 0)..(at + 1, 0)).filter(|_| chosen.len() == 1);
                all.filter(is_from_rack).count()
            };
            let load = |at: usize| if is_regular { (0, 0) } else { (inherited(at), loads[at]) };
            let is_repeat = |at| chosen.len() == 1 && next_leaders.contains(&(at, chosen[0]));
            let cost =
                |&at: &usize| (mates(at), is_repeat(at), load(at), at <= usize::from(shards));
            let next = onward.filter(|at| !chosen.contains(at)).min_by_key(cost);
            let next = next.expect("there are at least as many founders as replicas");
            loads[next] += 1;
            chosen.push(next);
        }
        if let [leader, next, ..] = chosen[..]
            && leads_several
            && shard > 0
        {
            next_leaders.insert((next, leader));
        }
        (ShardId(shard), Placement::new(chosen.into_iter().map(|at| ring[at].id).collect()))
    };
    Ok(Topology {
        version: 1,
        lineage: Vec::new(),
        raised_format: format::newest(),
        shards: (0..=shards).map(&mut place).collect(),
        nodes: ring.iter().map(|it| (it.id, it.address.clone())).collect(),
    })
}
