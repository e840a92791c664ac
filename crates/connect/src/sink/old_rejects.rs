//! Finding the rejects that the changelog has forgotten, when a table's cursors go back far.
//!
//! They are read from the stream of rejects. That may have another stream's too, so a record is known by
//! its contents as well as by its place.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::pin::pin;

use futures::TryStreamExt;
use serde::Deserialize;
use tagline_batch::{Batch, BatchError, Unpacker};
use tagline_log::Stamp;

use super::changelog::{Changelog, quote};
use super::{Cluster, Cursors, Rejected, Row, Stop, Table};

#[derive(Deserialize)]
struct Reject {
    partition: u32,
    offset: u64,
    key: Option<String>,
    value: Option<String>,
}

/// When a record was rejected.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RejectedBy {
    /// It stays out of the table.
    ThisFilling,
    /// The table is being filled anew, so the record is tried again.
    EarlierFilling,
}

/// The rejects of records that lie ahead of the cursors.
#[derive(Default)]
pub struct OldRejects {
    /// By partition, offset and a hash of the contents.
    found: HashMap<(u32, u64, u64), RejectedBy>,
    hasher: RandomState,
}

impl OldRejects {
    /// It reads nothing unless the cursors have gone back. It then lists each partition's last reject in
    /// a marker, without a stamp, so that later attempts read again until they have passed that.
    pub async fn read<C: Cluster>(
        cluster: &C,
        table: &mut impl Table,
        changelog: &mut Changelog<'_, C>,
        committed: &Cursors,
        listed: &Rejected,
    ) -> Result<Self, Stop> {
        let mut old = Self::default();
        let is_ahead =
            |partition, offset| committed.get(&partition).is_some_and(|it| it.offset <= offset);
        let mut reached = changelog.highest_offsets();
        for &(partition, offset, _) in listed.iter().filter(|it| it.2 == Stamp::ZERO) {
            reached.entry(partition).and_modify(|it| *it = (offset + 1).max(*it));
        }
        reached.retain(|&partition, end| *end > 0 && is_ahead(partition, *end - 1));
        if reached.is_empty() {
            return Ok(old);
        }
        let (survey, histories) = (cluster.survey().await?, table.histories().await?);
        let unreadable =
            |error: BatchError| Stop::Failed(format!("cannot read its rejects: {error}"));
        let (mut batches, mut unpacker) = (pin!(cluster.read_rejects()), Unpacker::new());
        let mut lasts = HashMap::<u32, u64>::new();
        while let Some(batch) = batches.try_next().await? {
            for slice in batch.slices {
                for record in Batch::parse(&slice.data)
                    .and_then(|it| unpacker.records(it))
                    .map_err(unreadable)?
                {
                    let json = record.map_err(unreadable)?.value.unwrap_or_default();
                    if let Ok(Reject { partition, offset, key, value }) =
                        serde_json::from_slice(json)
                        && is_ahead(partition, offset)
                        && reached.get(&partition) > Some(&offset)
                        && survey[&partition].gaps.skip(offset) == offset
                    {
                        let by = match histories.get(&partition) {
                            Some(it) if slice.mark.stamp <= it.began => RejectedBy::EarlierFilling,
                            _ => RejectedBy::ThisFilling,
                        };
                        old.found
                            .insert((partition, offset, old.hasher.hash_one((key, value))), by);
                        lasts
                            .entry(partition)
                            .and_modify(|it| *it = offset.max(*it))
                            .or_insert(offset);
                    }
                }
            }
        }
        let lasts =
            Rejected::from_iter(lasts.into_iter().map(|(at, offset)| (at, offset, Stamp::ZERO)));
        if !lasts.is_subset(listed) {
            changelog.append(committed, lasts, None).await?;
        }
        Ok(old)
    }

    pub fn find(&self, row: &Row) -> Option<RejectedBy> {
        if self.found.is_empty() {
            return None;
        }
        let contents = self.hasher.hash_one((quote(&row.key), quote(&row.value)));
        self.found.get(&(row.partition, row.offset, contents)).copied()
    }
}
