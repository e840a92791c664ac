//! A catalog whose last changes a recovery has lost.

use std::sync::Arc;

use tagline_log::Topology;

use super::{Catalog, Change, Node};

impl Catalog {
    /// Takes its nodes and shards from `topology`, if that has grown from its own.
    pub fn catch_up_with(&mut self, topology: &Topology) {
        if topology.version <= self.topology_version || topology.conflicts_with(&self.topology()) {
            return;
        }
        let later = Self::founded(&self.cluster, topology, Default::default());
        for id in
            Vec::from_iter(self.nodes.keys().copied().filter(|it| !later.nodes.contains_key(it)))
        {
            self.apply(&Change::NodeGone(id));
        }
        for (id, node) in later.nodes {
            let known = self.nodes.get(&id).unwrap_or(&node);
            let node = Node { address: node.address.clone(), ..Node::clone(known) };
            self.nodes.insert(id, Arc::new(node));
        }
        for (id, placement) in later.shards {
            let change =
                if self.shards.contains_key(&id) { Change::Shard } else { Change::NewShard };
            self.apply(&change(id, placement));
        }
        self.raised_format = self.raised_format.max(later.raised_format);
        (self.topology_version, self.lineage) = (later.topology_version, later.lineage);
    }
}

#[cfg(test)]
mod tests {
    use tagline_log::{NodeId, Placement, ShardId};

    use super::*;

    fn after(mut catalog: Catalog, changes: &[Change]) -> Catalog {
        changes.iter().for_each(|change| catalog.apply(change));
        catalog
    }

    #[test]
    fn a_catalog_takes_up_a_later_topology_of_its_own_history_only() {
        let node = |id| Change::Node(NodeId(id), Node::at(&format!("host:{id}")).into());
        let shard = |id, on| Change::NewShard(ShardId(id), Placement::new(vec![NodeId(on)]));
        let old = after(Catalog::default(), &[node(1), node(2), shard(0, 1), Change::Branch(1)]);
        let lost = after(
            old.clone(),
            &[node(3), shard(1, 3), Change::NodeGone(NodeId(2)), Change::Branch(2)],
        );
        let branched = after(old.clone(), &[Change::Branch(3)]);
        for (mut catalog, expected) in [(old, &lost), (branched.clone(), &branched)] {
            catalog.catch_up_with(&lost.topology());
            assert_eq!(catalog.topology(), expected.topology());
            assert_eq!(catalog.first_shards(), expected.first_shards());
        }
    }
}
