//! [Converting](super::conversion) one key of a join, which may have far too many pairs for one commit.

use serde::{Deserialize, Serialize};
use tagline_stream::{Either, Out, Stream};

use super::conversion::{Era, Switch};
use super::flow::{Change, Changes};
use super::join::STEP_BYTES;
use super::pairer::{Joined, Pairer, bytes_of, pair};
use super::rejects::Rejected;
use crate::value::{GroupKey, PackedRow, Value};

/// A step tries no more pairs than this, however few of them match.
const STEP_PAIRS: usize = 1 << 10;

/// A key that is being converted: first each side's rows that have no partner, and then the pairs.
#[derive(Serialize, Deserialize)]
pub(super) struct KeyConversion {
    pub key: GroupKey,
    /// How many rows and pairs are done.
    pub done: u64,
}

impl KeyConversion {
    /// Takes a step, and says whether it was the last.
    pub fn go_on(&mut self, pairer: &mut Pairer, out: &mut Out<'_, Joined>) -> bool {
        let numbers = pairer.sides.each_mut().map(|it| it.rows.numbers(&self.key));
        let [lefts, rights] = numbers.each_ref().map(|it| it.end - it.start);
        let total = lefts + rights + lefts * rights;
        let (mut changes, mut bytes) = (Changes::new(), 0);
        for at in (self.done..total).take(STEP_PAIRS) {
            let before = changes.len();
            match at.checked_sub(lefts + rights) {
                None if at < lefts => self.lone_row(pairer, 0, numbers[0].start + at, &mut changes),
                None => self.lone_row(pairer, 1, numbers[1].start + at - lefts, &mut changes),
                Some(at) => {
                    let both = [numbers[0].start + at / rights, numbers[1].start + at % rights];
                    self.pair(pairer, both, &mut changes, out);
                }
            }
            self.done += 1;
            bytes += changes[before..].iter().map(bytes_of).sum::<usize>();
            if bytes >= STEP_BYTES {
                break;
            }
        }
        if !changes.is_empty() {
            out.emit(Either::Left(changes));
        }
        self.done == total
    }

    fn lone_row(&self, pairer: &mut Pairer, side: usize, number: u64, changes: &mut Changes) {
        let kept = pairer.sides[side].rows.get(&self.key, number).expect("it is numbered");
        if pairer.is_outer[side] && kept.partners == 0 {
            changes.push(Change::converting(pair(pairer.widths, side, Some(&kept.row), None)));
        }
    }

    fn pair(
        &self,
        Pairer { sides, widths, is_outer, condition, .. }: &mut Pairer,
        numbers: [u64; 2],
        changes: &mut Changes,
        out: &mut Out<'_, Joined>,
    ) {
        let rows = [0, 1].map(|side| {
            sides[side].rows.get(&self.key, numbers[side]).expect("it is numbered").row.clone()
        });
        let row = pair(*widths, 0, Some(&rows[0]), Some(&rows[1]));
        let [before, now] = [Era::Former, Era::Corrected].map(|it| condition.get(it).holds(&row));
        if let (Ok(_), Err(reason)) = (&before, &now) {
            out.emit(Either::Right(Rejected::new(reason.clone(), &row)));
        }
        let (weight, era) = match (before == Ok(true), now == Ok(true)) {
            (true, true) => return changes.push(Change::converting(row)),
            (false, false) => return,
            (true, false) => (-1, Era::Former),
            (false, true) => (1, Era::Corrected),
        };
        changes.push(Change { row, weight, era });
        for side in (0..2).filter(|&side| is_outer[side]) {
            let mut kept = sides[side].rows.get_mut(&self.key, numbers[side]).expect("it is there");
            if kept.count_partner(weight) {
                let row = pair(*widths, side, Some(&kept.row), None);
                changes.push(Change { row, weight: -weight, era: Era::Corrected });
            }
        }
    }
}

/// A join does not keep an outer row whose key has a null, so whoever may retract that row must say in which era it is.
/// Such a key meets nothing, and so can take one more value, which means that the row is corrected.
pub(super) fn tell_eras_by_keys(
    changes: Stream<Changes<(GroupKey, PackedRow)>>,
    switch: Switch,
) -> Stream<Changes<(GroupKey, PackedRow)>> {
    changes.map(move |changes| {
        let mut told = Changes::with_capacity(changes.len());
        for mut change in changes {
            if change.row.0.has_null() {
                if change.era == Era::Converting {
                    let [retraction, insertion] =
                        Change::conversion(change.row.clone(), change.row);
                    told.push(retraction);
                    change = insertion;
                }
                let era = if change.era == Era::Current { switch.era() } else { change.era };
                if era == Era::Corrected {
                    change.row.0.0.push(&Value::Null);
                }
            }
            told.push(change);
        }
        told
    })
}

/// The era that [`tell_eras_by_keys`] has given a key, of a join whose keys have so many values.
pub(super) fn era_told_by(key: &GroupKey, keys: usize) -> Era {
    if key.0.values().count() > keys { Era::Corrected } else { Era::Former }
}
