//! Taking over a table's cursors, and checking that the table and the log have the same history.
//!
//! If they do not, the task stops and says which records differ. It also notes in the database where
//! each partition would go on, so that an operator can mend the table and agree in one transaction.

use std::collections::BTreeMap;
use std::ops::Range;

use futures::future::try_join_all;
use tagline_log::{OffsetGaps, Seek, Stamp};

use super::{Cluster, Extent, Owner, Progress, SinkCursor, Stop, Table};

/// An error names at most this many partitions.
const MAX_NAMED: usize = 16;

/// Where a partition is read from.
pub struct Start {
    pub cursor: SinkCursor,
    /// The read begins with what is left of these offsets.
    pub compacted: Range<u64>,
    /// It goes on above this stamp.
    pub after: Stamp,
    pub gaps: OffsetGaps,
    /// The cursor's offset if the log goes on from there. It is lower if the log has lost records that
    /// the table has, and higher if it has lost records that the table needs.
    pub resume_offset: u64,
}

/// Fails if the partitions belong to another cluster or to a later task. It fences nobody, so a backup
/// that is restored for practice does not disturb the cluster that it was taken from.
pub async fn check_owners(
    cluster: &impl Cluster,
    table: &mut impl Table,
    owner: &Owner,
) -> Result<(), Stop> {
    let progress = table.load().await?;
    if progress.values().any(|(other, _)| other.cluster != owner.cluster) {
        compare(cluster, table, owner, &progress).await?;
    }
    match progress.values().map(|(other, _)| other.claim).max().filter(|&it| it > owner.claim) {
        None => Ok(()),
        higher_claim => Err(Stop::Replaced { higher_claim }),
    }
}

/// Fences all earlier owners. A partition that is new to the table starts at its oldest record.
pub async fn claim(
    cluster: &impl Cluster,
    table: &mut impl Table,
    owner: &Owner,
) -> Result<BTreeMap<u32, Start>, Stop> {
    let oldest = locate_all(cluster, |_| Some(SinkCursor::default())).await?;
    let cursor = |it: &Start| SinkCursor { offset: it.resume_offset, stamp: Stamp::ZERO };
    table.claim(owner, &oldest.iter().map(|(&at, start)| (at, cursor(start))).collect()).await?;
    let progress = table.load().await?;
    if progress.values().filter(|(other, _)| other == owner).count() != oldest.len() {
        return Err(Stop::Replaced { higher_claim: None });
    }
    compare(cluster, table, owner, &progress).await
}

/// Whether the partition evidently lacks a record that the cursor has passed.
pub fn is_beyond(cursor: SinkCursor, info: &Extent) -> bool {
    cursor.stamp > info.last || before_gap(&info.gaps, cursor.offset) != cursor.offset
}

/// The offset just after the last record that lies below `offset`.
pub fn before_gap(gaps: &OffsetGaps, offset: u64) -> u64 {
    gaps.count(0..offset).checked_sub(1).map_or(0, |last| gaps.nth(last) + 1)
}

async fn compare(
    cluster: &impl Cluster,
    table: &mut impl Table,
    owner: &Owner,
    progress: &Progress,
) -> Result<BTreeMap<u32, Start>, Stop> {
    let starts = locate_all(cluster, |partition| Some(progress.get(&partition)?.1)).await?;
    let mut findings = Vec::new();
    if let Some((other, _)) = progress.values().find(|(other, _)| other.cluster != owner.cluster) {
        let other = &other.cluster;
        findings.push(format!("there was a restore, and the table belongs to cluster {other}"));
    }
    findings.extend(list(&starts, |it| it.resume_offset..it.cursor.offset).map(|records| {
        format!("the table has rows from past the cut, which the stream no longer has: {records}")
    }));
    findings.extend(list(&starts, |it| it.cursor.offset..it.resume_offset).map(|records| {
        format!("the table lacks records that the stream no longer has: {records}")
    }));
    if findings.is_empty() {
        table.propose(progress, &BTreeMap::new()).await?;
        return Ok(starts);
    }
    let offsets = starts.iter().map(|(&partition, start)| (partition, start.resume_offset));
    table.propose(progress, &offsets.collect()).await?;
    Err(Stop::Failed(format!("{}. {}", findings.join("; "), table.how_to_resume(&owner.cluster))))
}

/// Names the partitions whose range is not empty, if there are any.
fn list(starts: &BTreeMap<u32, Start>, range: impl Fn(&Start) -> Range<u64>) -> Option<String> {
    let ranges = starts.iter().map(|(at, start)| (at, range(start))).filter(|it| !it.1.is_empty());
    let mut names = Vec::from_iter(
        ranges.map(|(at, it)| format!("offsets {} to {} of partition {at}", it.start, it.end - 1)),
    );
    if names.len() > MAX_NAMED {
        let rest = names.split_off(MAX_NAMED).len();
        names.push(format!("and some of {rest} more partitions"));
    }
    (!names.is_empty()).then(|| names.join(", "))
}

/// Finds in the log those partitions that have a cursor.
pub async fn locate_all(
    cluster: &impl Cluster,
    cursor_of: impl Fn(u32) -> Option<SinkCursor>,
) -> Result<BTreeMap<u32, Start>, Stop> {
    let searches = cluster.survey().await?.into_iter().filter_map(|(partition, info)| {
        let cursor = cursor_of(partition)?;
        Some(async move { Ok((partition, locate(cluster, partition, cursor, info).await?)) })
    });
    try_join_all(searches).await.map(BTreeMap::from_iter)
}

async fn locate(
    cluster: &impl Cluster,
    partition: u32,
    cursor: SinkCursor,
    info: Extent,
) -> Result<Start, Stop> {
    // A home that the partition has left may still have slices that its present home has trimmed.
    let seek = async |seek| match cluster.seek(partition, seek).await? {
        Some(found) if found.stamp <= info.trimmed => {
            cluster.seek(partition, Seek::Stamp(info.trimmed.plus(1))).await
        }
        found => Ok(found),
    };
    let mut shared = cursor.offset.min(info.end);
    if cursor.stamp > info.trimmed {
        let found = seek(Seek::Stamp(cursor.stamp)).await?;
        if let Some(newer) = found.filter(|it| it.stamp != cursor.stamp) {
            shared = shared.min(newer.offset);
        }
    }
    let next = seek(Seek::Offset(cursor.offset)).await?;
    let retained = match cursor.offset < info.compacted.end {
        true => info.compacted.start,
        false => next.map_or(info.end, |it| it.offset),
    };
    let resume_offset = match before_gap(&info.gaps, shared) {
        cut if cut < cursor.offset => cut,
        _ => before_gap(&info.gaps, retained.max(info.expired_below).max(cursor.offset)),
    };
    let after = next.map_or(info.last, |it| it.stamp.previous());
    let compacted = cursor.offset..info.compacted.end;
    Ok(Start { cursor, compacted, after, gaps: info.gaps, resume_offset })
}
