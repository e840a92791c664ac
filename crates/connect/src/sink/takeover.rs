//! Taking over a table's cursors, and checking that the table and the log have the same history.
//!
//! If they do not, the task stops and says which records differ. It also notes in the database where
//! each partition would go on, so that an operator can mend the table and agree in one transaction.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use futures::future::try_join_all;
use tagline_log::{OffsetGaps, Seek, Stamp};

use super::input::Input;
use super::{
    Claim, Cluster, Cursors, Extent, Histories, History, Owner, Policy, Progress, SinkCursor, Stop,
    Table,
};

/// An error names at most this many partitions.
const MAX_NAMED: usize = 16;

/// Where a partition is read from.
#[derive(Clone, Default)]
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
    tombstones_dropped_below: u64,
    trimmed: Stamp,
}

/// Fails if the partitions belong to another cluster or to a later task. It fences nobody, so a backup
/// that is restored for practice does not disturb the cluster that it was taken from.
pub async fn check_owners(
    cluster: &impl Cluster,
    table: &mut impl Table,
    owner: &Owner,
) -> Result<(), Stop> {
    let mut progress = table.load().await?;
    // A restore has undone these. Those of this cluster were added since this task's sink was removed.
    let mut undone = table.load_surplus().await?;
    undone.retain(|_, (other, _)| other.cluster != owner.cluster);
    progress.extend(undone.clone());
    if progress.values().any(|(other, _)| other.cluster != owner.cluster) {
        let mut starts = compare(cluster, &progress, &table.histories().await?).await?;
        for (at, (_, cursor)) in undone {
            starts.insert(at, Start { cursor, ..Start::default() });
        }
        conclude(table, owner, &progress, &starts, None).await?;
    }
    match progress.values().map(|(other, _)| other.claim).max().filter(|&it| it > owner.claim) {
        None => Ok(()),
        higher_claim => Err(Stop::Replaced { higher_claim }),
    }
}

/// Fences all earlier owners. A partition that is new to the table starts at its oldest record, unless it has
/// lost records since the table began to be filled.
pub async fn claim(
    cluster: &impl Cluster,
    table: &mut impl Table,
    owner: &Owner,
    policy: Policy,
    fenced_at: Stamp,
) -> Result<BTreeMap<u32, Start>, Stop> {
    let (claim, agreeing) = prepare_claim(cluster, table, fenced_at).await?;
    if claim.seen.is_empty() {
        table.note_first_format(cluster.format().await?).await?;
    }
    table.claim(owner, &claim).await?;
    let progress = table.load().await?;
    let owned = progress.values().filter(|(other, _)| other == owner).count();
    if owned != claim.seen.len() + claim.added.len() {
        return Err(Stop::Replaced { higher_claim: None });
    }
    // A database that has gone back needs records again that the task had let go.
    cluster
        .hold_back(progress.iter().map(|(&at, it)| (at, it.1.stamp.previous())).collect())
        .await?;

    let saved = table.histories().await?;
    let history_of = |at| saved.get(at).cloned().unwrap_or_default();
    let histories = progress.keys().map(|at| (*at, history_of(at))).collect();
    let starts = compare(cluster, &progress, &histories).await?;
    let (mut agreed, mut missed) = (Histories::new(), BTreeMap::new());
    for (&at, start) in starts.iter().filter(|(_, it)| it.resume_offset >= it.cursor.offset) {
        if !agreeing.contains(&at)
            && let Some(offsets) =
                compacted_away(cluster, at, start, &histories[&at], policy).await?
        {
            missed.insert(at, offsets);
            continue;
        }
        let history = History {
            began: histories[&at].began,
            tombstones_dropped_below: start.tombstones_dropped_below,
            compacted_below: start.compacted.end,
            gaps: start.gaps.ranges().to_vec(),
        };
        if history != saved.get(&at).cloned().unwrap_or_default() {
            agreed.insert(at, history);
        }
    }
    if !agreed.is_empty() {
        table.save_histories(owner, &agreed).await?;
    }
    let missed = list(missed.into_iter()).map(|records| match policy.has_key {
        true => format!("the table lacks deletions that compaction has removed, so it may have rows too many: some of {records}"),
        false => format!("the table lacks records that compaction has removed: some of {records}"),
    });
    conclude(table, owner, &progress, &starts, missed).await.map(|()| starts)
}

/// A partition agrees with the log as that is now if it is new to the table, or if an operator has just
/// said so. The claim wipes out the signs of either, so it saves the history too. It also gives those partitions.
///
/// One that the stream gained after the table was begun is not new in that sense: the table needs all its records.
async fn prepare_claim(
    cluster: &impl Cluster,
    table: &mut impl Table,
    fenced_at: Stamp,
) -> Result<(Claim, BTreeSet<u32>), Stop> {
    let began = table.began().await?;
    let (seen, mut saved) = (table.load().await?, table.histories().await?);
    let starts = locate_all(cluster, |at| match seen.get(&at) {
        None => Some(SinkCursor::default()),
        // Releases before format 21 claimed partitions without saving a history.
        Some((_, cursor)) if cursor.stamp == Stamp::ZERO && !saved.contains_key(&at) => {
            Some(*cursor)
        }
        Some((owner, cursor)) => (owner.fence == 0).then_some(*cursor),
    })
    .await?;
    let (mut added, mut histories, mut agreeing) =
        (Cursors::new(), Histories::new(), BTreeSet::new());
    for (at, start) in starts {
        let mut history = saved.remove(&at).unwrap_or_default();
        if !seen.contains_key(&at) {
            history = History { began: fenced_at, ..History::default() };
            if began.is_some_and(|it| it < start.trimmed) {
                added.insert(at, SinkCursor::default());
                histories.insert(at, history);
                continue;
            }
            added.insert(at, SinkCursor { offset: start.resume_offset, stamp: Stamp::ZERO });
        }
        agreeing.insert(at);
        history.tombstones_dropped_below = start.tombstones_dropped_below;
        history.compacted_below = start.compacted.end;
        histories.insert(at, history);
    }
    Ok((Claim { seen, added, histories }, agreeing))
}

/// The offsets among which compaction has removed something that the table needs. What was gone when
/// the two last agreed does not count.
async fn compacted_away(
    cluster: &impl Cluster,
    partition: u32,
    start: &Start,
    history: &History,
    policy: Policy,
) -> Result<Option<Range<u64>>, Stop> {
    let mut next = start.cursor.offset;
    if policy.has_key {
        let end = start.tombstones_dropped_below;
        let is_missed = next > 0 && end > next.max(history.tombstones_dropped_below);
        return Ok(is_missed.then_some(next..end));
    }
    let end = start.compacted.end;
    if end <= next.max(history.compacted_below) {
        return Ok(None);
    } else if start.resume_offset > next {
        return Ok(Some(next..end));
    }
    let mut input = Input::open(cluster, [(partition, start.clone())].into());
    while next < end {
        let batch = input.next().await?;
        let reached = batch.ends[&partition].offset;
        if (batch.rows.len() as u64) < start.gaps.count(next..reached) {
            return Ok(Some(next..end));
        }
        next = reached;
    }
    Ok(None)
}

/// Whether the partition evidently lacks a record that the cursor has passed.
pub fn is_beyond(cursor: SinkCursor, info: &Extent) -> bool {
    cursor.stamp > info.last || before_gap(&info.gaps, cursor.offset) != cursor.offset
}

/// The offset just after the last record that lies below `offset`.
pub fn before_gap(gaps: &OffsetGaps, offset: u64) -> u64 {
    gaps.count(0..offset).checked_sub(1).map_or(0, |last| gaps.nth(last) + 1)
}

/// Finds the cursors in the log. If one has crossed a gap that the log lacks, it comes from another
/// restore, and the two have nothing in common from there on.
async fn compare(
    cluster: &impl Cluster,
    progress: &Progress,
    histories: &Histories,
) -> Result<BTreeMap<u32, Start>, Stop> {
    let mut starts = locate_all(cluster, |partition| Some(progress.get(&partition)?.1)).await?;
    for (partition, start) in &mut starts {
        let gaps = histories.get(partition).into_iter().flat_map(|it| &it.gaps);
        let mut crossed = gaps.filter(|gap| gap.end < start.cursor.offset);
        if let Some(foreign) = crossed.find(|gap| !start.gaps.ranges().contains(gap)) {
            start.resume_offset = start.resume_offset.min(before_gap(&start.gaps, foreign.start));
        }
    }
    Ok(starts)
}

/// Fails, with a proposal, if the table and the log differ.
async fn conclude(
    table: &mut impl Table,
    owner: &Owner,
    progress: &Progress,
    starts: &BTreeMap<u32, Start>,
    compacted_away: Option<String>,
) -> Result<(), Stop> {
    let list =
        |range: fn(&Start) -> Range<u64>| list(starts.iter().map(|(&at, it)| (at, range(it))));
    let mut findings = Vec::new();
    if let Some((other, _)) = progress.values().find(|(other, _)| other.cluster != owner.cluster) {
        let other = &other.cluster;
        findings.push(format!("there was a restore, and the table belongs to cluster {other}"));
    }
    findings.extend(list(|it| it.resume_offset..it.cursor.offset).map(|records| {
        format!("the table has rows from past the cut, which the stream no longer has: {records}")
    }));
    findings.extend(list(|it| it.cursor.offset..it.resume_offset).map(|records| {
        format!("the table lacks records that the stream no longer has: {records}")
    }));
    findings.extend(compacted_away);
    if findings.is_empty() {
        return table.propose(progress, &BTreeMap::new()).await;
    }
    let offsets = starts.iter().map(|(&partition, start)| (partition, start.resume_offset));
    table.propose(progress, &offsets.collect()).await?;
    Err(Stop::Failed(format!("{}. {}", findings.join("; "), table.how_to_resume(&owner.cluster))))
}

/// Names the partitions whose range is not empty, if there are any.
fn list(ranges: impl Iterator<Item = (u32, Range<u64>)>) -> Option<String> {
    let ranges = ranges.filter(|it| !it.1.is_empty());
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
    let compacted = cursor.offset..info.compacted.end;
    let unexpired =
        compacted.start.max(info.compacted.start).max(info.expired_below)..compacted.end;
    let survivor = match unexpired.is_empty() {
        true => None,
        false => cluster.first_survivor(partition, unexpired).await?,
    };
    let retained = survivor.or(next.map(|it| it.offset)).unwrap_or(info.end);
    let resume_offset = match before_gap(&info.gaps, shared) {
        cut if cut < cursor.offset => cut,
        _ => before_gap(&info.gaps, retained.max(info.expired_below).max(cursor.offset)),
    };
    let after = next.map_or(info.last, |it| it.stamp.previous());
    let Extent { gaps, tombstones_dropped_below, trimmed, expired_below, .. } = info;
    // A slice that has expired may be kept for a while, for a consumer.
    let trimmed = next.filter(|it| it.end_offset() <= expired_below).map_or(trimmed, |it| it.stamp);
    Ok(Start { cursor, compacted, after, gaps, resume_offset, tombstones_dropped_below, trimmed })
}
