//! Finding the rejects of records that lie ahead of a table's cursors.
//!
//! The changelog has the recent ones. If the cursors have gone back far, the others are read from the stream of
//! rejects. That may have another stream's too, so a record is known by its contents as well as by its place.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::pin::pin;

use futures::TryStreamExt;
use serde::Deserialize;
use serde::de::IgnoredAny;
use tagline_batch::{Batch, BatchError, Unpacker};
use tagline_log::Stamp;

use super::changelog::{Changelog, FILLING_HEADER, Listed, quote};
use super::{Cluster, Cursors, Policy, Rejected, Row, Stop};

#[derive(Deserialize)]
struct Reject {
    partition: u32,
    offset: u64,
    key: Option<String>,
    value: Option<String>,
}

/// Whether a batch is one of rejects, as the sinks of all releases write them.
pub fn has_rejects(batch: Batch) -> bool {
    let fields = ["partition", "offset", "error", "key", "value"];
    let is_reject = |value| {
        let object = serde_json::from_slice::<HashMap<String, IgnoredAny>>(value);
        object.is_ok_and(|it| fields.iter().all(|&field| it.contains_key(field)))
    };
    let mut unpacker = Unpacker::new();
    let first = unpacker.records(batch).ok().and_then(|mut it| it.next()?.ok()?.value);
    first.is_some_and(is_reject)
}

/// When a record was rejected.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RejectedBy {
    /// It stays out of the table.
    ThisFilling,
    /// It may have been for another table, or for this one before it was emptied. It is tried again.
    OtherFilling,
}

/// The rejects of records that lie ahead of the cursors.
#[derive(Default)]
pub struct OldRejects {
    /// Those that the changelog names.
    listed: HashMap<(u32, u64, Stamp), RejectedBy>,
    /// By partition, offset and a hash of the contents.
    found: HashMap<(u32, u64, u64), RejectedBy>,
    hasher: RandomState,
}

impl OldRejects {
    /// It reads nothing unless the sink is new or the cursors have gone back. It then lists each partition's last
    /// reject in a marker, without a stamp, so that later attempts read again until they have passed that.
    pub async fn read<C: Cluster>(
        cluster: &C,
        policy: Policy,
        changelog: &mut Changelog<'_, C>,
        committed: &Cursors,
        listed: &Listed,
    ) -> Result<Self, Stop> {
        let mut old = Self::default();
        old.listed.extend(listed.iter().map(|(&id, &marker)| {
            match marker > changelog.began(id.0) {
                true => (id, RejectedBy::ThisFilling),
                false => (id, RejectedBy::OtherFilling),
            }
        }));
        let is_ahead =
            |partition, offset| committed.get(&partition).is_some_and(|it| it.offset <= offset);
        let mut reached = changelog.highest_offsets();
        if reached.is_empty() {
            reached.extend(cluster.survey().await?.into_iter().map(|(at, it)| (at, it.end)));
        }
        for &(partition, offset, _) in listed.keys().filter(|it| it.2 == Stamp::ZERO) {
            reached.entry(partition).and_modify(|it| *it = (offset + 1).max(*it));
        }
        reached.retain(|&partition, end| *end > 0 && is_ahead(partition, *end - 1));
        if reached.is_empty() {
            return Ok(old);
        }
        let survey = cluster.survey().await?;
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
                    let record = record.map_err(unreadable)?;
                    if let Ok(Reject { partition, offset, key, value }) =
                        serde_json::from_slice(record.value.unwrap_or_default())
                        && is_ahead(partition, offset)
                        && reached.get(&partition) > Some(&offset)
                        && survey[&partition].gaps.skip(offset) == offset
                    {
                        let began = changelog.began(partition);
                        let is_own = match record.headers().find(|it| it.0 == FILLING_HEADER) {
                            Some((_, filling)) => filling == Some(began.0.to_string().as_bytes()),
                            // Before format 21, neither rejects nor tables named a filling.
                            None => policy.owns_all_rejects && began == Stamp::ZERO,
                        };
                        let by = match is_own {
                            true => RejectedBy::ThisFilling,
                            false => RejectedBy::OtherFilling,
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
        if !lasts.iter().all(|id| listed.contains_key(id)) {
            changelog.append(committed, lasts, None).await?;
        }
        Ok(old)
    }

    pub fn find(&self, row: &Row) -> Option<RejectedBy> {
        if let Some(&by) = self.listed.get(&row.id()) {
            return Some(by);
        } else if self.found.is_empty() {
            return None;
        }
        let contents = self.hasher.hash_one((quote(&row.key), quote(&row.value)));
        self.found.get(&(row.partition, row.offset, contents)).copied()
    }
}
