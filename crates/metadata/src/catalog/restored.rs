//! The first catalog of a cluster that is restored from a backup.

use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use tagline_log::{ClusterId, Move, NodeId, Tag, Topology};

use super::{Catalog, Node, Settings};

/// A shard's term is never this far beyond that of its milestone, which each new leader reports at once.
const UNREPORTED_TERMS: u64 = 128;

/// What Kafka's topic ids and leader epochs go on from, in a cluster that was restored. Raft terms and
/// the count of moves start afresh at a restore, so epochs do not depend on which backup was chosen.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Origin {
    first_cluster: Option<ClusterId>,
    epoch_base: u64,
    /// What the moves since the restore have added for each partition.
    epochs_of_moves: OrdMap<Tag, u64>,
}

impl Catalog {
    /// The same streams, jobs, users and shards on other nodes, with no workers yet. Versions go on,
    /// so new claims are higher than all that the shards remember. `old` is the backup's cluster.
    /// Each node gets the rack that this catalog lists under its id.
    pub fn restored(
        self,
        old: ClusterId,
        cluster: &str,
        topology: &Topology,
        epoch_base: u64,
    ) -> Self {
        let first_cluster = Some(self.first_cluster(old));
        let origin = Origin { first_cluster, epoch_base, epochs_of_moves: OrdMap::new() };
        let new = Self::founded(cluster, topology, Default::default());
        let may_grow = new.data_replicas() == 3 && new.nodes.len() >= 5;
        let with_rack = |(id, node): (&NodeId, &Arc<Node>)| {
            let rack = self.nodes.get(id).map(|it| it.rack.clone()).unwrap_or_default();
            (*id, Arc::new(Node { rack, ..Node::clone(node) }))
        };
        Self {
            cluster: new.cluster,
            nodes: new.nodes.iter().map(with_rack).collect(),
            shards: new.shards,
            topology_version: new.topology_version,
            lineage: new.lineage,
            raised_format: new.raised_format,
            workers: new.workers,
            assignments: new.assignments,
            arrivals: new.arrivals,
            draining: new.draining,
            milestones: new.milestones,
            removed_nodes: new.removed_nodes,
            settings: Settings {
                replicas: self.settings.replicas.filter(|_| may_grow),
                ..self.settings
            },
            origin,
            ..self
        }
    }

    /// The cluster that was created empty, and from which restores have led to `own`.
    pub fn first_cluster(&self, own: ClusterId) -> ClusterId {
        self.origin.first_cluster.unwrap_or(own)
    }

    /// What is added to twice its shard's term to make a partition's leader epoch, if the cluster was
    /// restored. It rises with each restore, and with each move.
    pub fn restored_epoch_base(&self, tag: Tag) -> Option<u64> {
        let Origin { first_cluster, epoch_base, epochs_of_moves } = &self.origin;
        first_cluster.map(|_| epoch_base + epochs_of_moves.get(&tag).unwrap_or(&0))
    }

    /// Raises a moved partition's epoch above those of its old home, and not much further. The next
    /// restore must get beyond it, and gains only one epoch a second.
    pub(super) fn raise_epoch_for_move(&mut self, tag: Tag, what: &Move) {
        if self.origin.first_cluster.is_some() && self.stream_in(tag.space()).is_some() {
            let term = |shard| self.milestones.get(&shard).map_or(0, |entry| entry.end.term);
            let terms = term(what.from).saturating_sub(term(what.to)) + UNREPORTED_TERMS;
            *self.origin.epochs_of_moves.entry(tag).or_default() += 2 * terms;
        }
    }

    pub(super) fn forget_epoch(&mut self, tag: Tag) {
        self.origin.epochs_of_moves.remove(&tag);
    }
}

#[cfg(test)]
mod tests {
    use tagline_log::{ClusterIdentity, Placement, ShardId};

    use super::*;
    use crate::{Change, Edit, Movable};

    #[test]
    #[should_panic(expected = "the second restore has lowered the epoch")]
    fn known_issue_a_restore_one_minute_after_another_lowers_a_moved_partitions_epoch() {
        let topology = Topology {
            nodes: [(NodeId(1), "one".into())].into(),
            shards: (0..3).map(|id| (ShardId(id), Placement::new(vec![NodeId(1)]))).collect(),
            ..Topology::default()
        };
        let edit = |catalog: &mut Catalog, edit| {
            catalog.judge(&edit).unwrap().iter().for_each(|change| catalog.apply(change));
        };
        let mut backup = Catalog::founded("shop", &topology, Settings::default());
        let (name, limits) = ("orders".into(), Vec::new());
        edit(&mut backup, Edit::CreateStream { name, partitions: Some(1), limits });
        let tag = backup.streams["orders"].tags().next().unwrap();
        let old = ClusterIdentity::new("shop", 1).id;
        let [mut first, second] =
            [1000, 1060].map(|second| backup.clone().restored(old, "shop", &topology, second));
        let has_risen =
            |first: &Catalog| first.restored_epoch_base(tag) < second.restored_epoch_base(tag);
        assert!(has_risen(&first));

        let partition = Movable::Partition { stream: "orders".into(), partition: 0 };
        edit(&mut first, Edit::Move(partition, ShardId(3 - tag.anchor().0)));
        first.apply(&Change::MoveEnded(first.version, true));
        assert!(has_risen(&first), "the second restore has lowered the epoch");
    }
}
