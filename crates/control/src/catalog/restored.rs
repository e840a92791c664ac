//! The first catalog of a cluster that is restored from a backup.

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use tagline_log::{ClusterId, Tag, Topology};

use super::Catalog;

/// What Kafka's topic ids and leader epochs go on from, in a cluster that was restored. Raft terms and
/// the count of moves start afresh at a restore, so epochs do not depend on which backup was chosen.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Origin {
    first_cluster: Option<ClusterId>,
    epoch_base: u64,
    /// How often each partition had been moved before the restore, if ever.
    earlier_moves: OrdMap<Tag, usize>,
}

impl Catalog {
    /// The same streams, jobs, users and shards on other nodes, with no workers yet. Versions go on,
    /// so new claims are higher than all that the shards remember. `old` is the backup's cluster.
    pub fn restored(
        self,
        old: ClusterId,
        cluster: &str,
        topology: &Topology,
        epoch_base: u64,
    ) -> Self {
        let tags = self.streams.values().flat_map(|stream| stream.tags());
        let moves = tags.map(|tag| (tag, self.times_moved(tag))).filter(|&(_, times)| times > 0);
        let origin = Origin {
            first_cluster: Some(self.first_cluster(old)),
            epoch_base,
            earlier_moves: moves.collect(),
        };
        let new = Self::founded(cluster, topology, Default::default());
        Self {
            cluster: new.cluster,
            nodes: new.nodes,
            shards: new.shards,
            topology_version: new.topology_version,
            lineage: new.lineage,
            workers: new.workers,
            assignments: new.assignments,
            arrivals: new.arrivals,
            draining: new.draining,
            milestones: new.milestones,
            removed_nodes: new.removed_nodes,
            origin,
            ..self
        }
    }

    /// The cluster that was created empty, and from which restores have led to `own`.
    pub fn first_cluster(&self, own: ClusterId) -> ClusterId {
        self.origin.first_cluster.unwrap_or(own)
    }

    /// What is added to every leader's epoch. Each restore gives a higher one.
    pub fn leader_epoch_base(&self) -> u64 {
        self.origin.epoch_base
    }

    /// How often a partition has been moved in this cluster, and not in one that it was restored from.
    pub fn times_moved_since_restore(&self, tag: Tag) -> usize {
        let earlier = self.origin.earlier_moves.get(&tag);
        self.times_moved(tag).saturating_sub(earlier.copied().unwrap_or(0))
    }
}
