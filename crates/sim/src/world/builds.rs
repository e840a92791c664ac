//! Which release each node runs. The old one is played by a node that does not know the newest format.

use tagline_log::{FORMAT, NodeId, Topology};
use tagline_node::Tuning;

use super::{Shape, World};
use crate::Bug;

impl World {
    /// A new cluster that the old release has made.
    pub fn before_upgrade(shape: Shape, seed: u64, bug: Option<Bug>) -> Self {
        let topology = Topology { raised_format: FORMAT - 1, ..shape.genesis() };
        let tuning = Tuning { newest_format: FORMAT - 1, ..Tuning::tiny() };
        Self::build(shape, topology, seed, bug, Some(tuning))
    }

    /// Has the node's next process be of the new release, or of the old.
    pub fn install(&mut self, node: NodeId, is_new: bool) {
        self.installed.insert(node, if is_new { FORMAT } else { FORMAT - 1 });
    }

    /// The newest format that the node's next process will know.
    pub fn installed_format(&self, node: NodeId) -> u32 {
        *self.installed.get(&node).unwrap_or(&self.tuning.newest_format)
    }

    /// Announces the new format, as the controller does for `tagline upgrade finish`.
    pub fn finish_upgrade(&mut self) {
        self.announce(Topology { raised_format: FORMAT, ..self.topology().clone() });
    }

    /// Whether the cluster uses the newest format.
    pub fn is_upgrade_finished(&self) -> bool {
        self.topology().format() == FORMAT
    }
}
