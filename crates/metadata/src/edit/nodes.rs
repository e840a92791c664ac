//! The rules for adding, draining and forgetting nodes and workers.

use std::collections::BTreeMap;
use std::sync::Arc;

use tagline_log::NodeId;

use super::Rejection;
use crate::{Catalog, Change, Node, WorkerId};

impl Rejection {
    /// What follows its name in the refusal of a removed node.
    pub const REMOVED: &str = "has been removed from this cluster";
}

impl Catalog {
    /// How many replicas a data shard should have. The control shard may have more, while there is room.
    pub fn data_replicas(&self) -> usize {
        let at_first = self.shards.values().next_back().map_or(1, |place| place.replicas.len());
        self.settings.replicas.map_or(at_first, usize::from)
    }

    /// How many of a shard's `replicas` one rack may hold: a minority, if there are racks enough.
    /// A rack that is down counts until its nodes are drained.
    pub fn most_on_one_rack(&self, replicas: usize) -> usize {
        (replicas / 2).max(replicas.div_ceil(self.rack_sizes().len().max(1)))
    }

    /// Whether most of `replicas` are on one rack, although the nodes that are not drained could hold
    /// as many with a minority on each. Nodes that are down count, since they may return.
    pub fn crowds_a_rack(&self, replicas: &[NodeId]) -> bool {
        let rack = |id| self.nodes.get(id).map(|node| &node.rack);
        let held_beside = |id| replicas.iter().filter(|&it| rack(it) == rack(id)).count();
        replicas.iter().any(|id| held_beside(id) > replicas.len() / 2)
            && racks_suffice(&self.rack_sizes(), replicas.len())
    }

    fn rack_sizes(&self) -> BTreeMap<&str, usize> {
        let mut sizes = BTreeMap::new();
        for (_, node) in self.nodes.iter().filter(|(id, _)| !self.draining.contains(&id.0)) {
            *sizes.entry(node.rack.as_str()).or_default() += 1;
        }
        sizes
    }

    pub(super) fn check_replicas(&self, wanted: u8) -> Result<(), Rejection> {
        let (wanted, present) = (usize::from(wanted), self.data_replicas());
        let (sizes, most) = (self.rack_sizes(), self.most_on_one_rack(wanted));
        let reason = if wanted == present {
            return Ok(());
        } else if ![wanted, present].iter().all(|count| [3, 5].contains(count)) {
            format!(
                "shards can go only from 3 replicas to 5 or back, not from {present} to {wanted}"
            )
        } else if sizes.values().sum::<usize>() < wanted {
            format!(
                "{wanted} replicas need {wanted} log nodes that are not drained; add some first"
            )
        } else if sizes.values().map(|&size| size.min(most)).sum::<usize>() < wanted {
            format!(
                "one rack would hold over {most} of the {wanted} replicas; add nodes on the others"
            )
        } else {
            return Ok(());
        };
        Err(Rejection::InvalidNode(reason))
    }

    pub(super) fn add_node(&self, id: NodeId, node: &Node) -> Result<Change, Rejection> {
        let mut others = self.nodes.iter();
        let clash = others.find(|&(&other, it)| (other == id) != (it.address == node.address));
        let reason = if !(1..WorkerId::FIRST.0).contains(&id.0) {
            format!("a node's id must be between 1 and {}", WorkerId::FIRST.0 - 1)
        } else if self.removed_nodes.contains(&id) {
            format!(
                "node {id} {}. To add its machine again, empty its folder and give it a new id",
                Rejection::REMOVED
            )
        } else if let Some((other, it)) = clash {
            format!("node {other} is at {}; a new node needs its own id and address", it.address)
        } else {
            return Ok(Change::Node(id, Arc::new(node.clone())));
        };
        Err(Rejection::InvalidNode(reason))
    }

    pub(super) fn drain(&self, id: u32, drain: bool) -> Result<Change, Rejection> {
        let is_node = self.nodes.contains_key(&NodeId(id));
        let others = self.nodes.keys().filter(|it| it.0 != id && !self.draining.contains(&it.0));
        let needed = self.data_replicas();
        if !is_node && !self.workers.contains_key(&WorkerId(id)) {
            Err(Rejection::InvalidNode(format!("there is no node or worker {id}")))
        } else if is_node && drain && others.count() < needed {
            let reason =
                format!("each shard needs {needed} nodes; add one before draining node {id}");
            Err(Rejection::InvalidNode(reason))
        } else {
            Ok(Change::Draining(id, drain))
        }
    }

    /// Refuses a drain that would leave three racks or more, of which one must hold most of each shard.
    /// This is not asked for a node that is down, whose replicas are better rebuilt anywhere than nowhere.
    pub fn check_racks_without(&self, id: NodeId) -> Result<(), Rejection> {
        let node = self.nodes.get(&id).filter(|_| !self.draining.contains(&id.0));
        let Some(node) = node else { return Ok(()) };
        let (replicas, before) = (self.data_replicas(), self.rack_sizes());
        let mut after = before.clone();
        after.entry(&node.rack).and_modify(|size| *size -= 1);
        after.retain(|_, size| *size > 0);
        if after.len() < 3 || racks_suffice(&after, replicas) || !racks_suffice(&before, replicas) {
            return Ok(());
        }
        Err(Rejection::InvalidNode(format!(
            "without node {id}, one rack would hold most of each shard's {replicas} replicas; \
             first add a node on a smaller rack, or run `tagline settings --replicas 3`"
        )))
    }

    pub(super) fn forget(&self, id: u32) -> Result<Change, Rejection> {
        let reason = if self.burden(id) > 0 {
            format!("{id} still holds replicas or tasks; `tagline drain {id}` moves them")
        } else if self.nodes.contains_key(&NodeId(id)) {
            return Ok(Change::NodeGone(NodeId(id)));
        } else if self.workers.contains_key(&WorkerId(id)) {
            return Ok(Change::WorkerGone(WorkerId(id)));
        } else {
            format!("there is no node or worker {id}")
        };
        Err(Rejection::InvalidNode(reason))
    }
}

/// Whether racks of these sizes can hold so many replicas with a minority on each.
fn racks_suffice(sizes: &BTreeMap<&str, usize>, replicas: usize) -> bool {
    sizes.values().map(|&size| size.min(replicas / 2)).sum::<usize>() >= replicas
}
