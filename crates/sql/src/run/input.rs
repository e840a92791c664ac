//! An operator's input. Its filters and projections are run in the same step that packs or encodes its rows.

use std::cell::RefCell;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tagline_stream::{Either, Keyed, Stream};

use super::calculation::{Calculation, MAX_ROW_BYTES};
use super::conversion::{Era, Switch};
use super::flow::{Change, Changes, Flow};
use super::join_conversion::tell_eras_by_keys;
use super::rejects::Rejects;
use crate::plan::UpsertKey;
use crate::value::json::{Field, RowWriter};
use crate::value::{Fault, GroupKey, PackedRow, Row, Value};

pub(super) struct Input {
    pub flow: Flow,
    pub calculation: Calculation,
    pub rejects: Rejects,
}

/// What one event changes for one key.
#[derive(Serialize, Deserialize)]
pub(super) enum Update {
    Insert(PackedRow),
    Changes(Changes<PackedRow>),
}

impl Update {
    pub fn first_row(&self) -> &PackedRow {
        match self {
            Self::Insert(row) => row,
            Self::Changes(changes) => &changes[0].row,
        }
    }

    /// How many rows it adds or retracts.
    pub fn count(&self) -> u64 {
        match self {
            Self::Insert(_) => 1,
            Self::Changes(changes) => changes.len() as u64,
        }
    }

    #[inline]
    pub fn for_each(self, mut visit: impl FnMut(Change<PackedRow>)) {
        match self {
            Self::Insert(row) => visit(Change::new(row, 1)),
            Self::Changes(changes) => changes.into_iter().for_each(visit),
        }
    }
}

pub(super) type KeyedRows = Keyed<GroupKey, (GroupKey, PackedRow)>;
pub(super) type KeyedUpdate = (GroupKey, Update);

/// Takes the key off the end of rows.
#[derive(Clone)]
pub(super) struct KeySplitter {
    keys: usize,
    /// If set, a key is the text of a record's key, and the rows keep its values.
    writer: Option<RowWriter>,
    text: String,
}

impl KeySplitter {
    pub fn new(keys: usize) -> Self {
        Self { keys, writer: None, text: String::new() }
    }

    /// One whose keys go to the same tasks as those of the records that have these parts of them as their key.
    pub fn like_records(parts: &[(usize, Field)]) -> Self {
        let is_alike = UpsertKey::is_spelled_like_its_values(parts);
        Self {
            writer: (!is_alike).then(|| RowWriter::new(parts.to_vec())),
            ..Self::new(parts.len())
        }
    }

    /// Whether its keys are the texts of records' keys.
    pub fn writes_keys(&self) -> bool {
        self.writer.is_some()
    }

    /// The values of a key that it has made. There are none if the key can be no record's.
    pub fn values_of(&self, key: &GroupKey) -> Option<Row> {
        let values = Row::from_iter(key.0.values());
        match (&self.writer, &values[..]) {
            (None, _) => Some(values),
            (Some(writer), [Value::Text(text)]) => writer.read_key(text).ok(),
            _ => None,
        }
    }

    #[inline]
    fn split(&mut self, row: &Row) -> (GroupKey, PackedRow) {
        let (rest, key) = row.split_at(row.len() - self.keys);
        match &self.writer {
            Some(writer) if writer.write_key(key, &mut self.text).is_ok() => {
                (GroupKey(PackedRow::of_text(&self.text)), PackedRow::new(row))
            }
            // A key that cannot be written gives no record, so any task will do for it.
            _ => (GroupKey::new(key), PackedRow::new(rest)),
        }
    }
}

impl Input {
    /// Turns each row into something else. The retraction of a rejected row fails as that row did, and is not
    /// reported again.
    pub fn convert<T: 'static>(
        self,
        finish: impl FnMut(&mut Row) -> Result<T, Fault> + 'static,
    ) -> Flow<T> {
        let steps = RefCell::new((self.calculation, finish));
        match self.flow {
            Flow::Rows(rows) => Flow::Rows(self.rejects.divert(rows.filter_map(move |mut row| {
                let (calculation, finish) = &mut *steps.borrow_mut();
                match calculation.run(&mut row, Era::Current, finish) {
                    Ok(converted) => converted.map(Either::Left),
                    Err(rejected) => Some(Either::Right(rejected)),
                }
            }))),
            Flow::Changes(changes) => {
                Flow::Changes(self.rejects.divert(changes.flat_map(move |changes| {
                    let (mut kept, mut all_rejected) =
                        (Vec::with_capacity(changes.len()), Vec::new());
                    let (calculation, finish) = &mut *steps.borrow_mut();
                    let mut run = |calculation: &mut Calculation, change| {
                        let Change { mut row, weight, era } = change;
                        let is_new = weight == 1 && era != Era::Converting;
                        match calculation.run(&mut row, era, &mut *finish) {
                            Ok(row) => kept.extend(row.map(|row| Change { row, weight, era })),
                            Err(rejected) => all_rejected.extend(is_new.then_some(rejected)),
                        }
                    };
                    for change in changes {
                        if change.era == Era::Converting && !calculation.eras_agree(&change.row) {
                            let both = Change::conversion(change.row.clone(), change.row);
                            both.into_iter().for_each(|it| run(calculation, it));
                        } else {
                            run(calculation, change);
                        }
                    }
                    let kept = (!kept.is_empty()).then_some(Either::Left(kept));
                    all_rejected.into_iter().map(Either::Right).chain(kept)
                })))
            }
        }
    }

    pub fn into_flow(self) -> Flow {
        if self.calculation.is_empty() {
            self.flow
        } else {
            self.convert(|row| Ok(std::mem::take(row)))
        }
    }

    /// The rows of an input that only grows, each without its key.
    pub fn keyed_rows(self, keys: usize) -> KeyedRows {
        let mut splitter = KeySplitter::new(keys);
        self.convert(move |row| Ok(splitter.split(row))).into_rows().key_by(|(key, _)| key.clone())
    }

    pub fn keyed(self, splitter: KeySplitter) -> Keyed<GroupKey, KeyedUpdate> {
        self.keyed_for_join(splitter, None)
    }

    /// It takes a switch for an outer side of a join that has anything to convert.
    pub fn keyed_for_join(
        self,
        mut splitter: KeySplitter,
        switch: Option<Switch>,
    ) -> Keyed<GroupKey, KeyedUpdate> {
        let updates = match self.convert(move |row| Ok(splitter.split(row))) {
            Flow::Rows(rows) => rows.map(|(key, row)| (key, Update::Insert(row))),
            Flow::Changes(mut changes) => {
                if let Some(switch) = switch {
                    changes = tell_eras_by_keys(changes, switch);
                }
                by_key(changes, PackedRow::size_bytes).map(|(key, all)| (key, Update::Changes(all)))
            }
        };
        updates.key_by(|(key, _)| key.clone()).ahead()
    }
}

/// Each key's changes in their order, in pieces that are small enough to be shuffled.
pub(super) fn by_key<K: Ord + Clone + 'static, T: 'static>(
    changes: Stream<Changes<(K, T)>>,
    bytes_of: fn(&T) -> usize,
) -> Stream<(K, Changes<T>)> {
    changes.flat_map(move |changes| {
        let (mut full, mut open) = (Vec::new(), BTreeMap::<K, (usize, Changes<T>)>::new());
        // A conversion that has come this far has changed nothing.
        for Change { row: (key, row), weight, .. } in
            changes.into_iter().filter(|it| it.era != Era::Converting)
        {
            let (bytes, piece) = open.entry(key.clone()).or_default();
            if *bytes + bytes_of(&row) > MAX_ROW_BYTES && !piece.is_empty() {
                full.push((key, std::mem::take(piece)));
                *bytes = 0;
            }
            *bytes += bytes_of(&row) + 8;
            piece.push(Change::new(row, weight));
        }
        full.into_iter().chain(open.into_iter().map(|(key, (_, piece))| (key, piece)))
    })
}
