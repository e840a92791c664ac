//! The rows of a result that are not shown, because a newer one has the same primary key.

use smol_str::SmolStr;
use tagline_stream::{SortedLists, State, Table};

use super::flow::{Change, Changes};
use super::row_index::RowIndex;

pub(super) const NAME: &str = "rows that share a key";
/// A key's recent rows, which are logged together, are at most so many and so long.
const MAX_RECENT_ROWS: usize = 16;
const MAX_RECENT_BYTES: usize = 16 << 10;

pub(super) struct HiddenRows {
    /// Each key's newest, oldest first.
    recent: Table<SmolStr, Vec<String>>,
    /// The others, numbered from the oldest.
    older: Table<(SmolStr, u64), String>,
    numbers: SortedLists<SmolStr, u64>,
    index: RowIndex<SmolStr>,
}

impl HiddenRows {
    pub fn new(state: &mut State<SmolStr>) -> Self {
        let (recent, older) = (state.table(NAME).on_demand(), state.annexed_table(NAME));
        state.show_with_host(NAME, &older);
        Self {
            recent,
            older,
            numbers: state.annexed_lists(NAME),
            index: RowIndex::new(state, NAME),
        }
    }

    pub fn prefetch(&mut self, key: &SmolStr) {
        self.recent.prefetch(key);
    }

    /// Changes the rows of a key that shows this one, and gives the row that it is to show now.
    pub fn apply(
        &mut self,
        key: &SmolStr,
        shown: Option<String>,
        changes: Changes<String>,
    ) -> Option<String> {
        let mut rows = self.recent.remove(key).unwrap_or_default();
        rows.extend(shown);
        for Change { row, weight, .. } in changes {
            self.shorten(key, &mut rows);
            if weight > 0 {
                rows.push(row);
            } else if !self.retract_older(key, &row) {
                let at = rows.iter().position(|it| *it == row);
                rows.remove(at.expect("a row is added before it is retracted"));
            }
        }
        let newest =
            rows.pop().or_else(|| self.numbers.pop(key).map(|it| self.take_older(key, it)));
        if !rows.is_empty() {
            self.recent.insert(key, rows);
        }
        newest
    }

    /// If there are too many recent rows, moves all but the newest to the older ones.
    fn shorten(&mut self, key: &SmolStr, rows: &mut Vec<String>) {
        let bytes = || rows.iter().map(String::len).sum::<usize>();
        if rows.len() <= MAX_RECENT_ROWS && bytes() <= MAX_RECENT_BYTES {
            return;
        }
        let first = self.numbers.last_of(key, |_| true).map_or(0, |last| last + 1);
        for (number, row) in (first..).zip(rows.drain(..rows.len() - 1)) {
            self.numbers.insert(key, number, u64::le);
            self.index.insert(key, row.as_bytes(), number);
            self.older.insert(&(key.clone(), number), row);
        }
    }

    /// Removes the oldest such row, and says whether there was any.
    fn retract_older(&mut self, key: &SmolStr, row: &str) -> bool {
        let has_row = |number| self.older.get(&(key.clone(), number)).is_some_and(|it| *it == row);
        let Some(number) = self.index.find(key, row.as_bytes(), has_row) else { return false };
        self.numbers.remove(key, |it| it.cmp(&number));
        self.take_older(key, number);
        true
    }

    fn take_older(&mut self, key: &SmolStr, number: u64) -> String {
        let row = self.older.remove(&(key.clone(), number)).expect("it is numbered");
        self.index.remove(key, row.as_bytes(), number);
        row
    }
}
