//! What a restore needs of a [`Backup`](crate::Backup) or a [`ColdCopy`](crate::ColdCopy).

use std::collections::BTreeMap;

use tagline_log::backup::ShardSnapshot;
use tagline_log::{ClusterIdentity, ShardId, Slice, Stamp, Tag};
use tagline_metadata::{CATALOG_TAG, Catalog};

use crate::BackupError;

/// The contents of a whole cluster at one moment.
pub trait RestoreSource: Sync {
    /// What to call it in a message.
    fn location(&self) -> String;

    /// The cluster that it was taken of.
    fn cluster(&self) -> &ClusterIdentity;

    /// Each shard's state.
    fn snapshots(&self) -> &BTreeMap<ShardId, ShardSnapshot>;

    /// Its records may rely on frontiers up to this stamp, so new records must go above it.
    fn highest_stamp(&self) -> Stamp;

    /// About how much `progress` is told of, while all of a shard is [read](RestoreSource::read_tags).
    fn bytes_of(&self, shard: ShardId) -> u64;

    /// Hands `take` the slices that a shard retained of some tags, a page at a time and each tag's in
    /// order. They are known to be complete only once it has returned.
    fn read_tags(
        &self,
        shard: ShardId,
        is_wanted: &dyn Fn(Tag) -> bool,
        progress: &dyn Fn(u64),
        take: &mut dyn FnMut(Vec<Slice>) -> Result<(), BackupError>,
    ) -> Result<(), BackupError>;

    /// The log's time at that moment, in milliseconds since the Unix epoch.
    fn time_ms(&self) -> u64 {
        self.snapshots().values().map(ShardSnapshot::logged_ms).max().unwrap_or(0)
    }

    /// The offset after a local tag's last slice. Offsets carry on when a tag moves, so the highest on
    /// any shard is the right one, even in the middle of a move.
    fn end_offset(&self, tag: Tag) -> u64 {
        self.snapshots().values().map(|snapshot| snapshot.end_offset(tag)).max().unwrap_or(0)
    }

    /// The catalog. Its version is zero if the cluster had written none yet.
    fn catalog(&self) -> Result<Catalog, BackupError> {
        let (mut catalog, mut is_current) = (Catalog::default(), true);
        let mut follow = |slices: Vec<Slice>| {
            for slice in slices {
                // Only a later snapshot can make up for an entry that cannot be read.
                is_current = catalog
                    .decode_next(&slice.data)
                    .is_some_and(|it| catalog.follow(it) || is_current);
            }
            Ok(())
        };
        self.read_tags(ShardId::CONTROL, &|tag| tag == CATALOG_TAG, &|_| {}, &mut follow)?;
        is_current.then_some(catalog).ok_or_else(|| BackupError::Damaged {
            path: self.location(),
            fault: "has a catalog that cannot be decoded".into(),
        })
    }
}
