//! What follows from a history about the log itself: which records are in it, and where.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tagline_log::{Command, Operation, Position, ShardId, Slice, SliceMeta, Spaces, Stamp, Tag};

use crate::history::{Call, Read};
use crate::{Fate, History, ReadId, RecordId};

/// One tag on one shard.
pub(super) type Lane = (Tag, ShardId);

pub(super) struct Evidence<'a> {
    pub history: &'a History,
    /// Every record known to be in the log, at the position that it was acknowledged or first read.
    pub positions: BTreeMap<RecordId, Position>,
    /// The slices that those records must have.
    pub lanes: BTreeMap<Lane, BTreeMap<Stamp, RecordId>>,
    /// Each slice's mark as it was first read.
    pub marks: BTreeMap<Lane, BTreeMap<Stamp, SliceMeta>>,
    /// Every trim that was asked for, and when.
    trims: BTreeMap<Lane, Vec<(Duration, Stamp)>>,
    retirements: Vec<(&'a Spaces, &'a Call)>,
}

/// A slice that a read went past without being given it.
pub(super) struct Skip {
    pub read: ReadId,
    pub lane: Lane,
    pub stamp: Stamp,
}

impl<'a> Evidence<'a> {
    pub fn gather(history: &'a History) -> Self {
        let (positions, lanes, marks, trims) = Default::default();
        let retirements = history.retirements().collect();
        let mut it = Self { history, positions, lanes, marks, trims, retirements };
        for (id, sent) in history.records.iter().enumerate() {
            if let Fate::Saved(position) = sent.fate {
                it.positions.insert(RecordId(id), position);
            }
        }
        for (_, id, slice) in sightings(history) {
            it.positions.entry(id).or_insert(slice.position());
            it.marks.entry(lane(slice)).or_default().entry(slice.mark.stamp).or_insert(slice.mark);
        }
        for (&id, position) in &it.positions {
            for &(tag, ..) in &history[id].slices {
                it.lanes.entry((tag, position.shard)).or_default().insert(position.stamp, id);
            }
        }
        for call in &history.calls {
            if let Operation::Command(Command::Trim(trims)) = &call.operation {
                for &(tag, stamp) in trims {
                    it.trims.entry((tag, call.shard)).or_default().push((call.asked, stamp));
                }
            }
        }
        it
    }

    /// The calls that retire `tag`, on any shard.
    pub fn retirements(&self, tag: Tag) -> impl Iterator<Item = &'a Call> {
        self.retirements.iter().filter(move |it| it.0.has(tag)).map(|it| it.1)
    }

    /// Whether the lane's shard had been asked to retire it by `time`.
    pub fn may_be_retired_by(&self, (tag, shard): Lane, time: Duration) -> bool {
        self.retirements(tag).any(|call| call.shard == shard && call.asked <= time)
    }

    /// The most that can have been trimmed by `time`.
    pub fn trimmable_by(&self, lane: Lane, time: Duration) -> Stamp {
        if self.may_be_retired_by(lane, time) {
            return Stamp::MAX;
        }
        let trims = self.trims.get(&lane).into_iter().flatten();
        trims.filter(|&&(asked, _)| asked <= time).map(|&(_, it)| it).max().unwrap_or_default()
    }

    /// The most that can ever have been trimmed.
    pub fn trimmable(&self, lane: Lane) -> Stamp {
        let described = self.history.audit.as_ref().and_then(|audit| audit.tags.get(&lane));
        described.map_or_else(|| self.trimmable_by(lane, Duration::MAX), |info| info.trimmed)
    }

    pub fn reads(&self) -> impl Iterator<Item = (ReadId, &'a Read)> + use<'a> {
        (0..).map(ReadId).zip(&self.history.reads)
    }

    /// For each read and lane, the first slice that was skipped.
    pub fn skips(&self) -> Vec<Skip> {
        let mut skips = Vec::new();
        for (id, read) in self.reads() {
            let given: BTreeSet<_> = read.slices().map(|it| (lane(it), it.mark.stamp)).collect();
            let frontier = read.batches.last().map_or(Stamp::ZERO, |batch| batch.frontier);
            for (&lane, slices) in self.lanes.iter().filter(|it| read.spec.tags.contains(&it.0.0)) {
                let was_given = |stamp: Stamp| given.contains(&(lane, stamp));
                let (start, trimmable) = (read.start(lane.1), self.trimmable(lane));
                // A read from the oldest retained slice may begin wherever a trim may have ended.
                let is_before_start = |&stamp: &Stamp| match start {
                    Some(start) => stamp <= start,
                    None => stamp <= trimmable && !was_given(stamp),
                };
                let passed = slices.range(..=frontier.max(read.cursor.on(lane.1)));
                let mut due = passed.map(|(&stamp, _)| stamp).skip_while(is_before_start);
                let skipped = due.find(|&stamp| !was_given(stamp));
                skips.extend(skipped.map(|stamp| Skip { read: id, lane, stamp }));
            }
        }
        skips
    }
}

pub(super) fn lane(slice: &Slice) -> Lane {
    (slice.tag, slice.shard)
}

/// The record that a slice is from, if its bytes name one that was sent.
pub(super) fn record_of(history: &History, slice: &Slice) -> Option<RecordId> {
    RecordId::of(slice).filter(|id| id.0 < history.records.len())
}

/// Every slice that any read was given.
pub(super) fn sightings(history: &History) -> impl Iterator<Item = (ReadId, RecordId, &Slice)> {
    (0..).map(ReadId).zip(&history.reads).flat_map(move |(id, read)| {
        read.slices().filter_map(move |slice| Some((id, record_of(history, slice)?, slice)))
    })
}
