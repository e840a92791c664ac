//! What a shard is told of the catalog, so that it can refuse those who act on an older one.

use serde::{Deserialize, Serialize};

use crate::{FieldSince, Spaces};

/// What one version of the catalog demands of a shard.
///
/// A process can be paused between reading the catalog and acting on it, so no check of its own
/// can make it safe. The shard checks instead, as it applies each command.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogPolicy {
    /// From now on the shard refuses policies and [expiries](crate::Command::Expire) that follow
    /// from a lower version.
    pub version: u64,
    /// As in [`Command::Retire`](crate::Command::Retire).
    pub retired: Spaces,
    /// As in [`Command::RetireWriters`](crate::Command::RetireWriters).
    pub retired_writers: Spaces,
    /// The spaces that take appends from writers, and no [publishes](crate::Command::Publish).
    pub closed: Spaces,
    /// The room on each of its disks that producers may not have, since rescales need it to move their jobs' state.
    #[serde(with = "FieldSince::<23>")]
    pub kept_bytes: u64,
}

impl CatalogPolicy {
    /// How many ranges of spaces it has in all.
    pub fn ranges(&self) -> usize {
        [&self.retired, &self.retired_writers, &self.closed]
            .map(|it| it.ranges().len())
            .iter()
            .sum()
    }
}
