//! Which disk counts for each of a shard's nodes. `node/src/replica/rejoin/enrolment.rs` has the rules that use it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::position::LogEnd;
use crate::{DiskId, NodeId};

/// A node stays listed after it has left the shard, so its disk is known if it is asked back.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disks(BTreeMap<NodeId, Enrolment>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Enrolment {
    disk: DiskId,
    /// The entry from which it counts, or zero if it has counted from the start.
    since: LogEnd,
}

impl Disks {
    /// The disks on which a shard is created.
    pub fn declared(disks: &BTreeMap<NodeId, DiskId>) -> Self {
        let mut declared = Self::default();
        disks.iter().for_each(|(&node, &disk)| declared.declare(node, disk));
        declared
    }

    /// Has `disk` count for `node` as if it had from the start.
    pub fn declare(&mut self, node: NodeId, disk: DiskId) {
        self.0.insert(node, Enrolment { disk, since: LogEnd::default() });
    }

    /// Has `disk`, and no other, count for `node` from the entry `at` on.
    pub fn enrol(&mut self, node: NodeId, disk: DiskId, at: LogEnd) {
        let since = self.counts_since(node, disk).unwrap_or(at);
        self.0.insert(node, Enrolment { disk, since });
    }

    /// The disk that is enrolled for `node`.
    pub fn of(&self, node: NodeId) -> Option<DiskId> {
        self.0.get(&node).map(|it| it.disk)
    }

    /// The entry from which `disk` has counted for `node`, if it counts. A shard of format 18 lists
    /// no disks at first. Until it lists a node, any directory of that format counts for it.
    pub fn counts_since(&self, node: NodeId, disk: DiskId) -> Option<LogEnd> {
        match self.0.get(&node) {
            Some(enrolment) => (enrolment.disk == disk).then_some(enrolment.since),
            None => disk.is_inherited().then(LogEnd::default),
        }
    }

    /// Whether votes and acknowledgements from `disk` count for `node`.
    pub fn counts(&self, node: NodeId, disk: DiskId) -> bool {
        self.counts_since(node, disk).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: NodeId = NodeId(1);
    const ENTRY: LogEnd = LogEnd { term: 2, index: 9 };

    #[test]
    fn a_disk_that_is_enrolled_again_counts_only_from_its_second_enrolment() {
        let [real, stand_in] = [1, 2].map(DiskId::drawn);
        let mut disks = Disks::declared(&[(NODE, real)].into());
        disks.enrol(NODE, stand_in, LogEnd { index: 5, ..ENTRY });
        assert!(!disks.counts(NODE, real));
        disks.enrol(NODE, real, ENTRY);
        assert_eq!(disks.counts_since(NODE, real), Some(ENTRY));
    }

    #[test]
    fn a_shard_of_format_18_takes_any_directory_of_that_format_until_it_has_enrolled_one() {
        let (mut disks, [first, second]) = (Disks::default(), [1, 2].map(DiskId::inherited));
        assert!(disks.counts(NODE, second) && !disks.counts(NODE, DiskId::drawn(1)));
        disks.enrol(NODE, first, ENTRY);
        assert_eq!(disks.counts_since(NODE, first), Some(LogEnd::default()));
        assert!(!disks.counts(NODE, second));
    }
}
