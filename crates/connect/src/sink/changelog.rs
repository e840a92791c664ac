//! What a sink's task keeps in the log: how far it has come, and which records it has rejected.
//!
//! The cursors here are only a copy. `tagline status` judges lag by them, and holds follow them at a
//! distance. The rejects are the original: a record's place in the stream of rejects and the marker
//! that names it are one append, which comes before the table's commit. Every later attempt leaves that
//! record out until the table is filled anew, so it is in that stream once, and not in the table too.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tagline_batch::BatchBuilder;
use tagline_log::{Stamp, format};
use tagline_metadata::lag::Progress;

use super::{Cluster, Cursors, Extent, Histories, Misfit, Rejected, Row, Stop};

/// A batch of rejects is closed at this size, so that any Kafka consumer can fetch it.
const REJECTS_BYTES: usize = 256 << 10;
/// A marker names at most this many records that were rejected before.
const MAX_RELISTED: usize = 4_000;
/// A reject quotes at most this much of a key or a value.
const QUOTED_BYTES: usize = 64 << 10;
/// The header that has a reject's [`History::began`](super::History::began), in decimal.
pub const FILLING_HEADER: &str = "tagline.filling";

/// Rejected records, each with the stamp of the last marker that names it.
pub type Listed = BTreeMap<(u32, u64, Stamp), Stamp>;

#[derive(Serialize, Deserialize)]
struct SinkMarker {
    /// It comes first, as in the markers of jobs.
    progress: Progress,
    at_ms: u64,
    cursors: Cursors,
    rejected: Rejected,
}

pub struct Changelog<'a, C: Cluster> {
    cluster: &'a C,
    writer: C::Writer,
    /// Above the markers of earlier instances, and below this one's.
    pub fenced_at: Stamp,
    /// Those of the table, once it is claimed.
    pub histories: Histories,
    /// Those that are not trimmed, oldest first.
    markers: VecDeque<(Stamp, SinkMarker)>,
    progress: Progress,
    held: BTreeMap<u32, Stamp>,
    /// When the last request was sent by which the log has shown that the task is not fenced.
    pub leased_ms: u64,
}

/// A key or a value, as a reject has it.
pub fn quote(field: &Option<Bytes>) -> Option<String> {
    let field = field.as_ref()?;
    Some(String::from_utf8_lossy(&field[..field.len().min(QUOTED_BYTES)]).into_owned())
}

impl<'a, C: Cluster> Changelog<'a, C> {
    /// Fences the task's earlier instances, and gives the records that they have rejected.
    pub async fn open(cluster: &'a C, claim: u64) -> Result<(Self, Listed), Stop> {
        let leased_ms = cluster.now_ms();
        let (writer, fenced_at, slices) = cluster.fence(claim).await?;
        let (histories, markers, progress, held) = Default::default();
        let mut changelog =
            Self { cluster, writer, fenced_at, histories, markers, progress, held, leased_ms };
        let mut listed = Listed::new();
        for slice in slices {
            let marker: SinkMarker = format::decode(&slice.data)
                .map_err(|error| Stop::Failed(format!("cannot read its changelog: {error}")))?;
            listed.extend(marker.rejected.iter().map(|&id| (id, slice.mark.stamp)));
            changelog.remember(slice.mark.stamp, marker);
        }
        Ok((changelog, listed))
    }

    /// The cursors of the last marker. Every reject below them is in the log.
    pub fn last_cursors(&self) -> Cursors {
        self.markers.back().map(|(_, marker)| marker.cursors.clone()).unwrap_or_default()
    }

    /// When the table's present filling with this partition began.
    pub fn began(&self, partition: u32) -> Stamp {
        self.histories.get(&partition).map_or(Stamp::ZERO, |it| it.began)
    }

    /// The furthest that any retained marker has each partition.
    pub fn highest_offsets(&self) -> BTreeMap<u32, u64> {
        let mut highest = BTreeMap::<u32, u64>::new();
        for (&partition, cursor) in self.markers.iter().flat_map(|(_, it)| &it.cursors) {
            let offset = highest.entry(partition).or_default();
            *offset = cursor.offset.max(*offset);
        }
        highest
    }

    /// Has the holds set again if one is lower than it was left. A replaced task can have lowered it.
    pub fn check_holds(&mut self, survey: &BTreeMap<u32, Extent>) {
        self.held.retain(|partition, stamp| survey[partition].held >= Some(*stamp));
    }

    /// Saves these rows in the stream of rejects.
    pub async fn reject(
        &mut self,
        committed: &Cursors,
        misfits: impl Iterator<Item = (&Row, Misfit)>,
    ) -> Result<(), Stop> {
        let (mut builder, mut rejected) = (BatchBuilder::default(), Rejected::new());
        let mut misfits = misfits.peekable();
        while let Some((row, Misfit(error))) = misfits.next() {
            let reject = serde_json::json!({
                "partition": row.partition,
                "offset": row.offset,
                "error": error,
                "key": quote(&row.key),
                "value": quote(&row.value),
            });
            let (value, filling) = (reject.to_string(), self.began(row.partition).0.to_string());
            let headers = [(FILLING_HEADER, Some(filling.as_bytes()))];
            builder.push_with_headers(row.timestamp_ms, None, Some(value.as_bytes()), &headers);
            rejected.insert((row.partition, row.offset, row.stamp));
            if builder.size() >= REJECTS_BYTES || misfits.peek().is_none() {
                let mut batch = Vec::new();
                std::mem::take(&mut builder).finish(None, &mut batch);
                self.append(committed, std::mem::take(&mut rejected), Some(batch.into())).await?;
            }
        }
        Ok(())
    }

    /// Names records that the stream of rejects has already, so that no later attempt takes them for lost.
    pub async fn list_again(
        &mut self,
        committed: &Cursors,
        records: &[(u32, u64, Stamp)],
    ) -> Result<(), Stop> {
        for some in records.chunks(MAX_RELISTED) {
            self.append(committed, some.iter().copied().collect(), None).await?;
        }
        Ok(())
    }

    /// Saves the cursors if they have moved, and lets go of what was in the table by `settled_ms`.
    pub async fn note(
        &mut self,
        committed: &Cursors,
        consumed: u64,
        settled_ms: u64,
    ) -> Result<(), Stop> {
        self.progress = Progress::new(consumed);
        let is_current = |it: &SinkMarker| it.cursors == *committed && it.progress == self.progress;
        if !self.markers.back().is_some_and(|(_, last)| is_current(last)) {
            self.append(committed, Rejected::new(), None).await?;
        }
        let settled = self.markers.iter().take_while(|(_, it)| it.at_ms <= settled_ms).count();
        let older = settled.saturating_sub(1);
        // A database that has lost commits takes the cursors back, so a later marker may be lower.
        let mut floor = committed.clone();
        for (partition, cursor) in self.markers.range(older..).flat_map(|(_, it)| &it.cursors) {
            floor.entry(*partition).and_modify(|lowest| *lowest = *cursor.min(lowest));
        }
        // The last record that was copied is held too, so that its stamp can be checked.
        let holds = BTreeMap::from_iter(floor.iter().map(|(&at, it)| (at, it.stamp.previous())));
        if holds != self.held {
            self.cluster.hold(holds.clone()).await?;
            self.held = holds;
        }
        let is_passed = |&(partition, offset, _): &_| floor[&partition].offset > offset;
        let needless =
            self.markers.range(..older).take_while(|it| it.1.rejected.iter().all(is_passed));
        if let Some(&(through, _)) = needless.last() {
            self.cluster.trim(through).await?;
            self.markers.retain(|&(stamp, _)| stamp > through);
        }
        Ok(())
    }

    pub async fn append(
        &mut self,
        committed: &Cursors,
        rejected: Rejected,
        batch: Option<Bytes>,
    ) -> Result<(), Stop> {
        let (progress, at_ms) = (self.progress, self.cluster.now_ms());
        let marker = SinkMarker { progress, at_ms, cursors: committed.clone(), rejected };
        let stamp =
            self.cluster.append(&self.writer, format::encode(&marker).into(), batch).await?;
        self.remember(stamp, marker);
        self.leased_ms = at_ms;
        Ok(())
    }

    /// Only each partition's last reject decides when a marker can be trimmed.
    fn remember(&mut self, stamp: Stamp, mut marker: SinkMarker) {
        let lasts = BTreeMap::from_iter(marker.rejected.iter().map(|it| (it.0, *it)));
        marker.rejected = lasts.into_values().collect();
        self.markers.push_back((stamp, marker));
    }
}
