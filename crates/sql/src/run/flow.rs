//! What passes between operators: rows if the result only grows, and otherwise changes.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use tagline_stream::{SortedLists, Stream};

use super::conversion::Era;
use super::expiry::Ttl;
use crate::value::{GroupKey, PackedRow, Row};

/// The weight of a row that has expired where it was made. Only the result's sink gets such a change, and writes no deletion for it.
pub(super) const EXPIRED: i8 = -2;
/// The weight of an outer join's row with nulls, which is there since its last partner has expired. The sink keeps it, and does not write it.
pub(super) const UNPAIRED: i8 = -EXPIRED;

/// A row that is added, with a weight of 1, or retracted, with -1, or that has [`EXPIRED`] or is [`UNPAIRED`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Change<T = Row> {
    pub row: T,
    pub weight: i8,
    #[serde(skip)]
    pub era: Era,
}

impl<T> Change<T> {
    pub fn new(row: T, weight: i8) -> Self {
        Self { row, weight, era: Era::Current }
    }
}

impl Change<PackedRow> {
    /// Adds or retracts its row in a key's list. Only equal rows may tie in `order`.
    pub fn apply(
        self,
        lists: &mut SortedLists<GroupKey, PackedRow>,
        key: &GroupKey,
        order: impl Fn(&PackedRow, &PackedRow) -> Ordering,
    ) {
        if self.weight > 0 {
            lists.insert(key, self.row, |it, new| order(it, new).is_le());
        } else {
            lists
                .remove(key, |it| order(it, &self.row))
                .expect("a row is added before it is retracted");
        }
    }
}

/// Changes that take effect together, so that an update is not seen as a deletion and an insertion.
pub(super) type Changes<T = Row> = Vec<Change<T>>;

/// Which changes an operator takes and gives, and how long it remembers them.
#[derive(Clone, Copy)]
pub(super) struct ChangeMode {
    pub takes_retractions: bool,
    /// Whether a new row replaces that of its [key](crate::plan::UpsertKey), which need not be retracted first.
    pub gives_upserts: bool,
    pub ttl: Ttl,
}

/// The changes that turn `old` into `new`. A row that stays the same is given again if it `renews` the state that it
/// has led to, which would otherwise expire before its own.
pub(super) fn replacement(
    old: Option<Row>,
    new: Option<Row>,
    era: Era,
    renews: bool,
) -> Option<Changes> {
    let is_changed = old != new || renews && new.is_some();
    let changes = [(old, -1), (new, 1)]
        .into_iter()
        .filter_map(|(row, weight)| Some(Change { row: row?, weight, era }));
    is_changed.then(|| changes.collect())
}

pub(super) enum Flow<T = Row> {
    Rows(Stream<T>),
    Changes(Stream<Changes<T>>),
}

impl<T: 'static> Flow<T> {
    pub fn into_rows(self) -> Stream<T> {
        match self {
            Self::Rows(rows) => rows,
            Self::Changes(_) => unreachable!("the planner refuses this for a result that changes"),
        }
    }

    pub fn into_changes(self) -> Stream<Changes<T>> {
        match self {
            Self::Rows(rows) => rows.map(|row| vec![Change::new(row, 1)]),
            Self::Changes(changes) => changes,
        }
    }
}

impl Flow {
    pub fn merge(self, other: Self) -> Self {
        match (self, other) {
            (Self::Rows(one), Self::Rows(other)) => Self::Rows(one.merge(other).unordered()),
            (one, other) => {
                Self::Changes(one.into_changes().merge(other.into_changes()).unordered())
            }
        }
    }

    pub fn branch(self) -> (Self, Self) {
        match self {
            Self::Rows(rows) => {
                let (one, other) = rows.branch(Row::clone);
                (Self::Rows(one), Self::Rows(other))
            }
            Self::Changes(changes) => {
                let (one, other) = changes.branch(Changes::clone);
                (Self::Changes(one), Self::Changes(other))
            }
        }
    }
}
