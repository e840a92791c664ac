//! The first rows that a top-N has given for each key, if its rows expire one by one.
//!
//! The rows behind one that expires move up, but that is told only at their key's next change. So a key that is idle
//! keeps its last result.

use tagline_stream::{SortedLists, State, Table};

use super::expiry::Ttl;
use crate::value::{GroupKey, PackedRow};

/// The row that was given for each place, unless that has expired.
pub(super) type Given = Vec<Option<PackedRow>>;

pub(super) struct GivenRows {
    limit: usize,
    /// The places of those that are left, which are their key's first rows. A key has none if no given row has expired.
    places: Table<GroupKey, Vec<usize>>,
}

type Rows = SortedLists<GroupKey, PackedRow>;

impl GivenRows {
    pub fn new(state: &mut State<GroupKey>, name: &str, limit: usize, ttl: Ttl) -> Option<Self> {
        ttl.map(|_| Self { limit, places: state.table(&format!("{name} given places")) })
    }

    /// The caller must then give the key's first rows.
    pub fn take(&mut self, key: &GroupKey, rows: &mut Rows) -> Given {
        let Some(places) = self.places.remove(key) else {
            return rows.first(key, self.limit).into_iter().map(Some).collect();
        };
        let mut given = vec![None; places.last().map_or(0, |it| it + 1)];
        for (&place, row) in places.iter().zip(rows.first(key, places.len())) {
            given[place] = Some(row);
        }
        given
    }

    /// Takes what was given before some rows expired, each with all its copies.
    pub fn keep(&mut self, key: &GroupKey, rows: &mut Rows, given: &Given) {
        let first = rows.first(key, self.limit);
        if first.iter().map(Some).eq(given.iter().map(Option::as_ref)) || first.is_empty() {
            return;
        }
        let mut left = first.iter().peekable();
        let is_left = |&at: &usize| left.next_if(|&it| Some(it) == given[at].as_ref()).is_some();
        self.places.insert(key, (0..given.len()).filter(is_left).collect());
    }
}
