//! A reader misses only records that a later one of their key replaces, and tombstones whose time is up.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_log::{Position, Tag};

use crate::check::{Verdict, require};

/// One record. Its number is its timestamp, and no other of its partition has the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Row {
    pub offset: u64,
    pub key: u8,
    pub number: i64,
    pub is_tombstone: bool,
}

/// One read of all partitions from their beginning.
#[derive(Default)]
pub(super) struct Reading {
    pub rows: BTreeMap<Tag, Vec<Row>>,
    /// Where each partition ended when the read was planned.
    pub ends: BTreeMap<Tag, u64>,
    pub reached: BTreeMap<Tag, u64>,
    pub last: Option<Position>,
    /// How often a pass overtook it, so that it went on in newer survivors.
    pub restarts: u64,
    pub failure: Option<tagline_compaction::Error>,
    pub was_held: bool,
    pub ended: Duration,
}

#[derive(Default)]
pub(super) struct Evidence {
    /// Every record, and when it was first sent.
    pub written: BTreeMap<Tag, Vec<(Row, Duration)>>,
    pub readings: Vec<Reading>,
    pub do_tombstones_expire: bool,
}

/// Each key's last record, unless that deletes it.
fn table<'a>(rows: impl Iterator<Item = &'a Row>) -> BTreeMap<u8, Row> {
    let mut table = BTreeMap::from_iter(rows.map(|row| (row.key, *row)));
    table.retain(|_, row| !row.is_tombstone);
    table
}

impl Evidence {
    pub fn judge(&self) -> Verdict {
        self.readings.iter().try_for_each(|reading| {
            require!(reading.failure.is_none(), "a read failed: {:?}", reading.failure);
            require!(
                !reading.was_held || reading.restarts == 0,
                "a pass overtook a reader that had a hold"
            );
            self.written.iter().try_for_each(|(&tag, written)| self.check(reading, tag, written))
        })
    }

    fn check(&self, reading: &Reading, tag: Tag, written: &[(Row, Duration)]) -> Verdict {
        let (rows, ended) = (reading.rows.get(&tag).map_or(&[][..], Vec::as_slice), reading.ended);
        let end = reading.ends[&tag].max(reading.reached.get(&tag).copied().unwrap_or(0));
        let sent = written.iter().filter(|it| it.1 <= ended);
        let last_offsets = BTreeMap::from_iter(sent.map(|(row, _)| (row.key, row.offset)));
        let covered = written.iter().map(|it| &it.0).filter(|it| it.offset < end);
        let mut read = rows.iter().peekable();
        for row in covered.clone() {
            require!(
                read.next_if_eq(&row).is_some()
                    || last_offsets[&row.key] > row.offset
                    || row.is_tombstone && self.do_tombstones_expire,
                "the read of {tag} that ended at {ended:?} lacks {row:?}, which nothing had replaced"
            );
        }
        require!(read.peek().is_none(), "{:?} of {tag} was read out of place", read.peek());
        // As in Kafka, a reader that takes longer than tombstones are kept may miss one.
        require!(
            table(rows.iter()) == table(covered)
                || reading.restarts > 0 && self.do_tombstones_expire,
            "the read of {tag} that ended at {ended:?} gives other values than were written"
        );
        Ok(())
    }
}
