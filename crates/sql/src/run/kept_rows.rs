//! All rows of one side of a join, by their key.

use serde::{Deserialize, Serialize};
use tagline_stream::{Queues, State, Table};

use super::row_index::RowIndex;
use crate::value::{GroupKey, PackedRow};

/// A key's newest rows are searched one by one, until there are more than this.
const MAX_UNINDEXED: u64 = 32;
/// One change adds no more rows to the index, even if an earlier release has left many without one.
const MAX_INDEXED_AT_ONCE: usize = 1 << 10;

#[derive(Serialize, Deserialize)]
pub(super) struct Kept {
    pub row: PackedRow,
    /// Counted only on an outer side, or beside a set that expires. Those that have expired still count unless the sink was told, since their pairs were not retracted.
    pub partners: i64,
}

impl Kept {
    /// Counts a partner that comes or goes, and says whether that is its only one.
    pub fn count_partner(&mut self, weight: i8) -> bool {
        self.partners += i64::from(weight);
        self.partners == i64::from(weight.max(0))
    }
}

pub(super) struct KeptRows {
    pub rows: Queues<GroupKey, Kept>,
    index: RowIndex<GroupKey>,
    /// The number below which a key's rows are in the index, if any are.
    indexed_ends: Table<(GroupKey, ()), u64>,
    takes_retractions: bool,
}

impl KeptRows {
    pub fn new(state: &mut State<GroupKey>, name: &str, takes_retractions: bool) -> Self {
        Self {
            rows: state.queues(name),
            index: RowIndex::new(state, name),
            indexed_ends: state.annexed_table(name),
            takes_retractions,
        }
    }

    pub fn add(&mut self, key: &GroupKey, kept: Kept) {
        self.rows.push(key, kept);
        if self.takes_retractions {
            self.extend_index(key);
        }
    }

    /// Gives the number below which the key's rows are then in the index.
    fn extend_index(&mut self, key: &GroupKey) -> u64 {
        let (numbers, name) = (self.rows.numbers(key), (key.clone(), ()));
        let mut end = self.indexed_ends.get(&name).map_or(numbers.start, |it| *it);
        if numbers.end - end > MAX_UNINDEXED {
            for number in (end..numbers.end).take(MAX_INDEXED_AT_ONCE) {
                let kept = self.rows.get(key, number).expect("it is numbered");
                self.index.insert(key, kept.row.as_bytes(), number);
                end = number + 1;
            }
            self.indexed_ends.insert(&name, end);
        }
        end
    }

    /// Gives the number of partners that the row had.
    pub fn retract(&mut self, key: &GroupKey, row: &PackedRow) -> i64 {
        let (indexed_end, numbers) = (self.extend_index(key), self.rows.numbers(key));
        let mut has_row = |number| self.rows.get(key, number).is_some_and(|it| it.row == *row);
        let has_index = numbers.start < indexed_end;
        let indexed =
            has_index.then(|| self.index.find(key, row.as_bytes(), &mut has_row)).flatten();
        let found = indexed.or_else(|| (indexed_end..numbers.end).find(|&it| has_row(it)));
        let number = found.expect("a row is added before it is retracted");
        // The first row takes its place, so that no other moves.
        let first = self.rows.pop_if(key, |_| true).expect("there is a row");
        if has_index {
            self.index.remove(key, first.row.as_bytes(), numbers.start);
        }
        if numbers.start + 1 == indexed_end {
            self.indexed_ends.remove(&(key.clone(), ()));
        }
        let Some(mut place) = self.rows.get_mut(key, number) else { return first.partners };
        if indexed.is_some() {
            self.index.remove(key, row.as_bytes(), number);
            self.index.insert(key, first.row.as_bytes(), number);
        }
        std::mem::replace(&mut *place, first).partners
    }
}
