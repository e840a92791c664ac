//! What passes between operators: rows if the result only grows, and otherwise changes.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tagline_stream::{Either, Keyed, Sink, SortedLists, Stream};

use crate::value::{Fault, GroupKey, Row, Value};

/// A row may have so many bytes of text. Even as a pair, it then fits an event.
const MAX_ROW_BYTES: usize = 3 << 19;
/// A reject shows so many characters of its row.
const SHOWN_CHARS: usize = 1000;

/// A row that is added, with a weight of 1, or retracted, with -1.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Change<T = Row> {
    pub row: T,
    pub weight: i8,
}

impl Change {
    /// Adds or retracts its row in a key's list. Only equal rows may tie in `order`.
    pub fn apply(
        self,
        lists: &mut SortedLists<GroupKey, Row>,
        key: &GroupKey,
        order: impl Fn(&Row, &Row) -> Ordering,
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
pub(super) type KeyedChanges = (GroupKey, Changes);

/// The changes that turn `old` into `new`.
pub(super) fn replacement(old: Option<Row>, new: Option<Row>) -> Option<Changes> {
    let is_changed = old != new;
    let changes = [(old, -1), (new, 1)]
        .into_iter()
        .filter_map(|(row, weight)| Some(Change { row: row?, weight }));
    is_changed.then(|| changes.collect())
}

pub(super) enum Flow {
    Rows(Stream<Row>),
    Changes(Stream<Changes>),
}

impl Flow {
    pub fn is_updating(&self) -> bool {
        matches!(self, Self::Changes(_))
    }

    pub fn into_rows(self) -> Stream<Row> {
        match self {
            Self::Rows(rows) => rows,
            Self::Changes(_) => unreachable!("the planner refuses this for a result that changes"),
        }
    }

    pub fn into_changes(self) -> Stream<Changes> {
        match self {
            Self::Rows(rows) => rows.map(|row| vec![Change { row, weight: 1 }]),
            Self::Changes(changes) => changes,
        }
    }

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

    /// Turns each row into another or into none.
    pub fn calculate(
        self,
        rejects: &Rejects,
        convert: impl Fn(&mut Row) -> Result<Option<Row>, Fault> + 'static,
    ) -> Self {
        match self {
            Self::Rows(rows) => Self::Rows(rejects.convert_rows(rows, convert)),
            Self::Changes(changes) => Self::Changes(rejects.convert_changes(changes, convert)),
        }
    }

    /// Takes the last `keys` columns off each row, and groups by them.
    pub fn keyed(self, keys: usize) -> Keyed<GroupKey, KeyedChanges> {
        let split = move |mut row: Row| (GroupKey(row.split_off(row.len() - keys)), row);
        let events = match self {
            Self::Rows(rows) => {
                rows.map(split).map(|(key, row)| (key, vec![Change { row, weight: 1 }]))
            }
            Self::Changes(changes) => changes
                .flat_map(move |all| by_key(all, split, |row| text_bytes(row) + 20 * row.len())),
        };
        events.key_by(|(key, _)| key.clone()).ahead()
    }
}

/// Each key's changes in their order, in pieces that are small enough to be shuffled.
pub(super) fn by_key<T, K: Ord + Clone, U>(
    changes: Changes<T>,
    split: impl Fn(T) -> (K, U),
    bytes_of: impl Fn(&U) -> usize,
) -> Vec<(K, Changes<U>)> {
    let (mut full, mut open) = (Vec::new(), BTreeMap::<K, (usize, Changes<U>)>::new());
    for Change { row, weight } in changes {
        let (key, row) = split(row);
        let (bytes, piece) = open.entry(key.clone()).or_default();
        if *bytes + bytes_of(&row) > MAX_ROW_BYTES && !piece.is_empty() {
            full.push((key, std::mem::take(piece)));
            *bytes = 0;
        }
        *bytes += bytes_of(&row) + 8;
        piece.push(Change { row, weight });
    }
    full.extend(open.into_iter().map(|(key, (_, piece))| (key, piece)));
    full
}

fn text_bytes(row: &[Value]) -> usize {
    row.iter().map(|it| if let Value::Text(text) = it { text.len() } else { 0 }).sum()
}

pub(super) fn check_size(row: &[Value]) -> Result<(), Fault> {
    if text_bytes(row) <= MAX_ROW_BYTES { Ok(()) } else { Err("the row has over 1.5 MiB".into()) }
}

/// The stream that gets rejected rows.
pub(super) struct Rejects(pub String);

#[derive(Serialize)]
pub(super) struct Rejected {
    reason: Fault,
    /// The values that the query had kept of it at that point.
    row: String,
}

impl Rejected {
    pub fn new(reason: Fault, row: Row) -> Self {
        let show = |value: Value| match value {
            Value::Double(value) => value.0.to_string(),
            other => GroupKey(vec![other]).to_string(),
        };
        let row = Vec::from_iter(row.into_iter().map(show)).join(", ");
        Self { reason, row: format!("{row:.SHOWN_CHARS$}") }
    }
}

impl Rejects {
    pub fn write(&self, rejected: Stream<Rejected>) {
        rejected.write_aside(Sink::json(&self.0));
    }

    pub fn convert_rows<T: 'static>(
        &self,
        rows: Stream<Row>,
        convert: impl Fn(&mut Row) -> Result<Option<T>, Fault> + 'static,
    ) -> Stream<T> {
        let judged = rows.filter_map(move |mut row| match convert(&mut row) {
            Ok(converted) => converted.map(Either::Left),
            Err(reason) => Some(Either::Right(Rejected::new(reason, row))),
        });
        let (converted, rejected) = judged.split();
        self.write(rejected);
        converted
    }

    /// The retraction of a rejected row fails as that row did, and is not reported again.
    pub fn convert_changes<T: 'static>(
        &self,
        changes: Stream<Changes>,
        convert: impl Fn(&mut Row) -> Result<Option<T>, Fault> + 'static,
    ) -> Stream<Changes<T>> {
        let judged = changes.flat_map(move |changes| {
            let (mut kept, mut rejected) = (Vec::with_capacity(changes.len()), Vec::new());
            for Change { mut row, weight } in changes {
                match convert(&mut row) {
                    Ok(row) => kept.extend(row.map(|row| Change { row, weight })),
                    Err(reason) => {
                        rejected.extend((weight > 0).then(|| Rejected::new(reason, row)))
                    }
                }
            }
            rejected
                .into_iter()
                .map(Either::Right)
                .chain((!kept.is_empty()).then_some(Either::Left(kept)))
        });
        let (converted, rejected) = judged.split();
        self.write(rejected);
        converted
    }
}
