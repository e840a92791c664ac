//! Rule 9: each adjustment has a row of `charges`, is rejected or repeats an earlier one.
//!
//! An advertiser's adjustments are taken in order, so a row settles all that were sent before its own. One may be
//! refused for want of funds just if the earlier ones, and the charges that had been read when it was due, do not cover it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rustc_hash::FxHashMap;

use super::rows::Adjusted;
use super::{Rule, Violation, require};
use crate::load::{Adjustment, Advertiser, Id};

/// A record's partition and offset.
type Place = (u32, u64);

#[derive(Default)]
pub(super) struct Adjustments {
    accounts: BTreeMap<Advertiser, Account>,
    /// Whether each record that is not settled has had a row in `rejects`.
    unsettled: BTreeMap<Place, bool>,
    /// The settled records whose rows have yet to be read there.
    owed_rejects: BTreeSet<Place>,
}

#[derive(Default)]
struct Account {
    /// Each with its place, and the sum of the clicks' charges that had been read when it was due.
    waiting: VecDeque<(Adjustment, Place, i128)>,
    applied: FxHashMap<Id, i64>,
    /// The sum of those.
    adjusted: i128,
}

impl Account {
    /// Whether an adjustment that got no row in `charges` must have one in `rejects`.
    fn is_refused(&self, adjustment: &Adjustment, read: i128) -> Result<bool, Violation> {
        let Adjustment { id, amount, .. } = *adjustment;
        if let Some(&applied) = self.applied.get(&id) {
            return Ok(applied != amount);
        }
        let least = read + self.adjusted;
        let is_short = least + i128::from(amount) < 0;
        require!(
            is_short,
            Ledger,
            "{adjustment:?} has no row, although the total was {least} or more"
        );
        Ok(true)
    }
}

impl Adjustments {
    /// Takes one that is due while the last row that has been read has this `total`.
    pub fn sent(&mut self, adjustment: Adjustment, place: Place, total: u64) {
        let account = self.accounts.entry(adjustment.advertiser).or_default();
        account.waiting.push_back((adjustment, place, i128::from(total) - account.adjusted));
        self.unsettled.insert(place, false);
    }

    pub fn applied(&mut self, row: &Adjusted, advertiser: Advertiser) -> Result<(), Violation> {
        let account = self.accounts.entry(advertiser).or_default();
        let is_it = |&(it, ..): &(Adjustment, _, _)| {
            (it.id.to_string(), it.amount, it.ts, it.number.to_string())
                == (row.adjustment_id.clone(), row.amount, row.ts, row.note.clone())
        };
        let count = account.waiting.iter().position(is_it).map_or(0, |at| at + 1);
        let mut settled = Vec::from_iter(account.waiting.drain(..count));
        let (own, verdicts) = (
            settled.pop(),
            settled.iter().map(|(it, place, read)| {
                let (was_rejected, is_refused) =
                    (self.unsettled.remove(place), account.is_refused(it, *read)?);
                require!(
                    is_refused || was_rejected != Some(true),
                    Reject,
                    "{it:?} is only a repeat"
                );
                self.owed_rejects
                    .extend((is_refused && was_rejected != Some(true)).then_some(*place));
                Ok(())
            }),
        );
        let earlier = verdicts.fold(Ok(()), Result::and);
        let Some((own, place, _)) = own else {
            return Err(Violation { rule: Rule::Ledger, what: "no such adjustment is due".into() });
        };
        account.adjusted += i128::from(row.amount);
        require!(
            account.applied.insert(own.id, own.amount).is_none(),
            Ledger,
            "its id was used before"
        );
        require!(self.unsettled.remove(&place) != Some(true), Reject, "it was also rejected");
        earlier
    }

    pub fn rejected(&mut self, place: Place) -> Result<(), Violation> {
        let is_first = self.owed_rejects.remove(&place)
            || self.unsettled.get_mut(&place).is_some_and(|it| !std::mem::replace(it, true));
        require!(is_first, Reject, "the adjustment at {place:?} is good, or has two rows");
        Ok(())
    }

    /// What is wrong if no further row comes.
    pub fn missing(&self) -> impl Iterator<Item = Violation> {
        let unsettled = self.accounts.values().flat_map(|account| {
            account.waiting.iter().map(|(it, place, read)| {
                let is_refused = account.is_refused(it, *read)?;
                require!(
                    is_refused == self.unsettled[place],
                    Reject,
                    "{it:?} must be rejected: {is_refused}"
                );
                Ok(())
            })
        });
        let owed = self.owed_rejects.iter().map(|place| Violation {
            rule: Rule::Reject,
            what: format!("the adjustment at {place:?} was not rejected"),
        });
        unsettled.filter_map(Result::err).chain(owed)
    }
}
