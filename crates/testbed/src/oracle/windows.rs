//! Rule 5: an advertiser's `spend` rows for a window add up to its events there, none comes before
//! the window has closed, and only late events are left out of the first.

use std::collections::BTreeMap;
use std::time::Duration;

use super::rows::Spend;
use super::watermarks::Watermarks;
use super::{Rule, Violation, require};
use crate::load::{Advertiser, Advertisers, WINDOW_MS};

/// The start of the window that holds `ts`.
pub(super) fn window_of(ts: i64) -> i64 {
    ts - ts.rem_euclid(WINDOW_MS)
}

/// Bids, impressions, clicks and spend.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Counts([u64; 4]);

impl Counts {
    const ZERO: Self = Self([0; 4]);
    pub const BID: Self = Self([1, 0, 0, 0]);
    pub const IMPRESSION: Self = Self([0, 1, 0, 0]);

    pub fn charge(amount: u64) -> Self {
        Self([0, 0, 1, amount])
    }

    fn add(&mut self, other: Self) {
        self.0 = std::array::from_fn(|index| self.0[index].saturating_add(other.0[index]));
    }

    fn covers(self, other: Self) -> bool {
        self.0.into_iter().zip(other.0).all(|(mine, theirs)| mine >= theirs)
    }
}

/// One advertiser in one window.
#[derive(Clone, Copy, Default)]
struct Cell {
    expected: Counts,
    /// The part of `expected` that may have found the window closed.
    late: Counts,
    /// The end of the window whose closing must bring out the last of the late events.
    late_deadline: i64,
    reported: Counts,
    /// The part of `reported` that came after the first row.
    further: Counts,
    /// When a row was read that has not been timed yet, and whether it was the first.
    untimed: Option<(Duration, bool)>,
}

/// How long a `spend` row took.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Lag {
    pub window_start: i64,
    /// Whether it has only late events, and so was not owed until a later window closed.
    pub is_late: bool,
    pub closed_at: Duration,
    pub read_at: Duration,
}

impl Lag {
    pub fn duration(self) -> Duration {
        self.read_at.saturating_sub(self.closed_at)
    }
}

/// The cells of each window, by its start.
#[derive(Default)]
pub(super) struct Windows(BTreeMap<i64, Vec<Cell>>);

impl Windows {
    pub fn count(&mut self, advertiser: Advertiser, ts: i64, counts: Counts) {
        self.cell(window_of(ts), advertiser).expected.add(counts);
    }

    /// Notes that an event which is counted met `watermark` in its partition.
    pub fn note_met(&mut self, advertiser: Advertiser, ts: i64, counts: Counts, watermark: i64) {
        if watermark > ts && watermark >= window_of(ts) + WINDOW_MS {
            let cell = self.cell(window_of(ts), advertiser);
            cell.late.add(counts);
            cell.late_deadline = cell.late_deadline.max(window_of(watermark) + WINDOW_MS);
        }
    }

    /// Allows rows for the window of a click, whose charge may be read after them.
    pub fn open(&mut self, ts: i64) {
        self.cell(window_of(ts), 0);
    }

    pub fn reported(
        &mut self,
        at: Duration,
        row: &Spend,
        advertiser: Advertiser,
        watermarks: &Watermarks,
    ) -> Result<(), Violation> {
        let counts = Counts([row.bids, row.impressions, row.clicks, row.spend]);
        require!(self.0.contains_key(&row.window_start), Window, "no event is in such a window");
        require!(counts != Counts::ZERO, Window, "the row is all zeros");
        let (cell, end) = (self.cell(row.window_start, advertiser), row.window_start + WINDOW_MS);
        let is_first = cell.reported == Counts::ZERO;
        cell.reported.add(counts);
        if !is_first {
            cell.further.add(counts);
        }
        require!(watermarks.closed_at(end).is_some(), Window, "the window is still open");
        cell.untimed.get_or_insert((at, is_first));
        Ok(())
    }

    /// Times the row last read for the window that holds `ts`, from the closing that obliged the
    /// job to write it. Which closing that is depends on the charges that it counts, so if they
    /// have not been read yet, it is left for a call after they have.
    pub fn time(
        &mut self,
        advertiser: Advertiser,
        ts: i64,
        watermarks: &Watermarks,
    ) -> Option<Lag> {
        let (start, cell) = (window_of(ts), self.cell(window_of(ts), advertiser));
        let has_charges = cell.expected.covers(cell.reported);
        let (read_at, is_first) = cell.untimed.take_if(|_| has_charges)?;
        let is_late = !is_first || cell.late == cell.expected;
        let end =
            if is_late { cell.late_deadline.max(start + WINDOW_MS) } else { start + WINDOW_MS };
        let closed_at = watermarks.closed_at(end).unwrap_or(read_at);
        Some(Lag { window_start: start, is_late, closed_at, read_at })
    }

    pub fn missing(&self, advertisers: &Advertisers) -> impl Iterator<Item = Violation> {
        self.objections(advertisers, |&Cell { expected, reported, .. }| {
            (expected != reported)
                .then(|| format!("the rows add up to {reported:?}, not {expected:?}"))
        })
    }

    /// Finds punctual events that were left for a further row. It needs all charges to be read.
    pub fn scattered(&self, advertisers: &Advertisers) -> impl Iterator<Item = Violation> {
        self.objections(advertisers, |&Cell { late, further, .. }| {
            (!late.covers(further))
                .then(|| format!("further rows have {further:?}; {late:?} was late"))
        })
    }

    fn objections(
        &self,
        advertisers: &Advertisers,
        object: fn(&Cell) -> Option<String>,
    ) -> impl Iterator<Item = Violation> {
        self.0.iter().flat_map(move |(start, cells)| {
            cells.iter().enumerate().filter_map(move |(advertiser, cell)| {
                let what = object(cell)?;
                let what = format!("{} in window {start}: {what}", advertisers.name(advertiser));
                Some(Violation { rule: Rule::Window, what })
            })
        })
    }

    fn cell(&mut self, start: i64, advertiser: Advertiser) -> &mut Cell {
        let cells =
            self.0.entry(start).or_insert_with(|| vec![Cell::default(); Advertisers::COUNT]);
        &mut cells[advertiser]
    }
}
