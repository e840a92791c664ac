//! How far a task has read each input, and the shuffled events that still wait for it.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tagline_dataflow::task::Task;
use tagline_log::{ShardId, Stamp, Tag};
use tagline_state::Time;
use tagline_state::encoding::{put, take};

use super::slots;
use super::widening::Widening;
use crate::old_format::OldFormat;
use crate::shard::Shard;

const CATCH_UP: &str = "it has events under way that cannot be converted. Run the old release without \
                        producers until the job has caught up, and stop it again";

type Shards = BTreeMap<ShardId, Shard>;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Cursor {
    /// The first offset that has not been processed.
    offset: u64,
    /// The stamp of the last slice of which anything has.
    stamp: Stamp,
    watermark: Option<Time>,
    #[serde(skip_deserializing)]
    uncapped: Option<Time>,
    /// Whether format 14 read the partition apart from the others, so that it may be behind or ahead.
    #[serde(skip)]
    is_apart: bool,
}

impl Cursor {
    pub fn take(format: OldFormat, input: &mut &[u8]) -> Result<Self> {
        let cursor = format.take(input)?;
        Ok(Self { is_apart: format == OldFormat::V14 && take(input)?, ..cursor })
    }
}

pub struct Cursors(BTreeMap<(Tag, ShardId), Cursor>);

impl Cursors {
    /// Fails unless each names a slice by both its stamp and its offsets. That shows that the shards' logs
    /// were applied here as they were at the time.
    pub fn check(slots: BTreeMap<u64, (Vec<u8>, Cursor)>, shards: &Shards) -> Result<Self> {
        let mut cursors = BTreeMap::new();
        for (key, cursor) in slots.into_values() {
            let (tag, id): (Tag, ShardId) = take(&mut &key[..])?;
            let fits = shards.get(&id).is_some_and(|shard| {
                shard.state.tags.states.get(&tag).is_some_and(|it| it.trimmed >= cursor.stamp)
                    || shard.marks(tag).any(|it| {
                        it.stamp == cursor.stamp
                            && (it.offset..=it.end_offset()).contains(&cursor.offset)
                    })
            });
            ensure!(
                fits,
                "it has read records that shard {id} lacks. Are all folders from one stop?"
            );
            cursors.insert((tag, id), cursor);
        }
        Ok(Self(cursors))
    }

    fn offset(&self, tag: Tag, shard: ShardId) -> u64 {
        self.0.get(&(tag, shard)).map_or(0, |cursor| cursor.offset)
    }

    /// How many of a tag's records have been read. A partition's offsets go on from shard to shard.
    pub fn consumed(&self, tag: Tag) -> u64 {
        let offsets = self.0.iter().filter(|(input, _)| input.0 == tag).map(|(_, it)| it.offset);
        if tag.is_shared() { offsets.sum() } else { offsets.max().unwrap_or(0) }
    }

    /// If partitions were read apart, the delta that has the task read again from the one furthest behind.
    pub fn backlogs(&mut self, inputs: &[Tag], shards: &Shards) -> Option<Vec<u8>> {
        self.0.values().any(|cursor| cursor.is_apart).then_some(())?;
        let mut backlogs = Vec::new();
        for &tag in inputs.iter().filter(|tag| !tag.is_shared()) {
            let marks =
                || shards.iter().flat_map(|(&id, it)| it.marks(tag).map(move |it| (id, it)));
            let Some((home, first)) = marks().min_by_key(|(_, it)| it.offset) else { continue };
            if self.consumed(tag) == 0 {
                let start =
                    Cursor { offset: first.offset, stamp: first.stamp, ..Cursor::default() };
                self.0.insert((tag, home), start);
            }
            let unread = self.consumed(tag)..marks().map(|(_, it)| it.end_offset()).max()?;
            let late_records: &[()] = &[];
            backlogs.push((tag, (unread, Time::MIN, late_records)));
        }
        Some(slots::whole(backlogs.into_iter()))
    }

    /// The delta that has those of these inputs.
    pub fn delta(&self, inputs: &[Tag]) -> Vec<u8> {
        slots::whole(self.0.iter().filter(|((tag, _), _)| inputs.contains(tag)))
    }

    /// Converts the events that a shuffle has for the task in `tag`.
    pub fn convert_events(
        &self,
        (task, shuffle, tag): (&Task, usize, Tag),
        events: &Widening,
        shards: &mut Shards,
    ) -> Result<()> {
        shards.values_mut().try_for_each(|shard| {
            shard.rewrite(tag, |slice| match convert(task, shuffle, events, &slice.data) {
                // A task passes over a slice that it has finished.
                Err(_) if slice.mark.end_offset() <= self.offset(tag, slice.shard) => {
                    Ok(slice.data.clone())
                }
                converted => converted.context(CATCH_UP),
            })
        })
    }
}

/// `(time, event)*` becomes `(header, time, no input record, [stamp], event)*`. Who sent an event, and
/// under which watermark, is not known. It gets the lowest, so it is never taken for late.
fn convert(task: &Task, number: usize, events: &Widening, mut old: &[u8]) -> Result<Bytes> {
    let shuffle = &task.graph().shuffles[number];
    let link = shuffle.link.get().expect("a task links its shuffles");
    ensure!(link.carrier == number && link.sender.is_none(), "their order is not known");
    let mut out = Vec::new();
    while !old.is_empty() {
        if link.is_serial {
            let rises: &[()] = &[];
            put(&mut out, rises);
        }
        if link.is_shared {
            put(&mut out, &number);
        }
        link.watermarks.iter().for_each(|_| put(&mut out, &Time::MIN));
        put(&mut out, &(take::<Time>(&mut old)?, None::<()>));
        if shuffle.received.needs_stamps() {
            put(&mut out, &Time::MIN);
        }
        events.convert(&mut old, &mut out)?;
    }
    Ok(out.into())
}
