//! Rules 3 and 4: each advertiser's running total, and its cutoffs.
//!
//! Nobody outside can see between which two charges a budget took effect. Two things bound it: a
//! budget follows the cutoffs of earlier budgets, and every charge that was read before it was due.
//! Cutoffs are right if some choice within those bounds explains them all.

use std::collections::VecDeque;
use std::time::Duration;

use super::rows::Cutoff;
use super::{Rule, Timings, Violation, require};
use crate::load::{Advertiser, Advertisers};

pub(super) struct Ledgers(Vec<Ledger>);

#[derive(Clone)]
struct Ledger {
    /// Its states from the first at which an open budget can have taken effect. Never empty.
    entries: VecDeque<Entry>,
    /// Budgets that have not fired, nor been followed by one that has.
    budgets: VecDeque<Budget>,
    /// Cutoffs that were read before the charge they name.
    waiting: VecDeque<Fired>,
    cutoffs: u64,
}

#[derive(Clone, Copy, Default)]
struct Entry {
    seq: u64,
    total: u64,
    /// Of the click that was charged.
    due: Duration,
}

#[derive(Clone, Copy)]
struct Budget {
    amount: u64,
    due: Duration,
    /// The last charge that had been read when it was due.
    after_seq: u64,
}

#[derive(Clone, Copy)]
struct Fired {
    budget: u64,
    seq: u64,
    total: u64,
    read_at: Duration,
}

impl Ledgers {
    pub fn new() -> Self {
        let entries = [Entry::default()].into();
        let ledger =
            Ledger { entries, budgets: VecDeque::new(), waiting: VecDeque::new(), cutoffs: 0 };
        Self(vec![ledger; Advertisers::COUNT])
    }

    /// Each advertiser's total and number of cutoffs.
    pub fn accounts(&self) -> impl Iterator<Item = (u64, u64)> {
        self.0.iter().map(|ledger| (ledger.last().total, ledger.cutoffs))
    }

    pub fn budget_sent(&mut self, due: Duration, advertiser: Advertiser, amount: u64) {
        let ledger = &mut self.0[advertiser];
        ledger.budgets.push_back(Budget { amount, due, after_seq: ledger.last().seq });
    }

    /// A cancellation replaces a budget as one that is never reached would.
    pub fn cancellation_sent(&mut self, due: Duration, advertiser: Advertiser) {
        self.budget_sent(due, advertiser, u64::MAX);
    }

    /// The last `total` that has been read.
    pub fn balance(&self, advertiser: Advertiser) -> u64 {
        self.0[advertiser].last().total
    }

    /// Takes a row of `charges`, by its `seq`, `amount` and `total`.
    pub fn entered(
        &mut self,
        (seq, amount, total): (u64, i128, u64),
        advertiser: Advertiser,
        due: Duration,
        timings: &mut Timings,
    ) -> Result<(), Violation> {
        let ledger = &mut self.0[advertiser];
        let last = ledger.last();
        require!(seq > last.seq, Order, "it follows seq {}", last.seq);
        if ledger.budgets.is_empty() {
            ledger.entries.clear();
        }
        ledger.entries.push_back(Entry { seq, total, due });
        require!(seq - 1 == last.seq, Order, "it follows seq {}", last.seq);
        let sum = i128::from(last.total) + amount;
        require!(sum == total.into(), Ledger, "the total before it was {}", last.total);
        ledger.judge_waiting(timings)
    }

    pub fn cut_off(
        &mut self,
        read_at: Duration,
        &Cutoff { budget, seq, total, .. }: &Cutoff,
        advertiser: Advertiser,
        timings: &mut Timings,
    ) -> Result<(), Violation> {
        let ledger = &mut self.0[advertiser];
        ledger.cutoffs += 1;
        ledger.waiting.push_back(Fired { budget, seq, total, read_at });
        ledger.judge_waiting(timings)
    }

    pub fn missing(&self, advertisers: &Advertisers) -> impl Iterator<Item = Violation> {
        self.0.iter().enumerate().filter_map(|(advertiser, ledger)| {
            let what = ledger.owed()?;
            let what = format!("{}: {what}", advertisers.name(advertiser));
            Some(Violation { rule: Rule::Cutoff, what })
        })
    }
}

impl Ledger {
    fn last(&self) -> Entry {
        self.entries[self.entries.len() - 1]
    }

    /// The state after charge `seq`, or the nearest that is still known.
    fn at(&self, seq: u64) -> Entry {
        let index = self.entries.partition_point(|entry| entry.seq < seq);
        self.entries.get(index).copied().unwrap_or(self.last())
    }

    fn judge_waiting(&mut self, timings: &mut Timings) -> Result<(), Violation> {
        let seq = self.last().seq;
        while let Some(fired) = self.waiting.pop_front_if(|fired| fired.seq <= seq) {
            timings.cutoffs.record(self.judge(fired)?, fired.read_at);
        }
        Ok(())
    }

    /// Returns when the later of the cutoff's causes was due.
    fn judge(
        &mut self,
        Fired { budget: amount, seq, total, .. }: Fired,
    ) -> Result<Duration, Violation> {
        let Some(index) = self.budgets.iter().position(|budget| budget.amount == amount) else {
            let what = format!("budget {amount} has fired, was replaced, or was never sent");
            return Err(Violation { rule: Rule::Cutoff, what });
        };
        let (budget, skipped) = (self.budgets[index], self.wrongly_skipped(index, seq));
        let (earliest, actual) = (budget.after_seq.max(self.entries[0].seq), self.at(seq).total);
        let crossing = self.entries.iter().find(|entry| entry.total >= amount);
        let due = crossing.map_or(budget.due, |crossing| crossing.due.max(budget.due));

        self.budgets.drain(..=index);
        self.entries.drain(..self.entries.partition_point(|entry| entry.seq < seq));
        require!(seq >= earliest, Cutoff, "budget {amount} came after seq {earliest}, not {seq}");
        require!(total == actual, Cutoff, "the total at seq {seq} was {actual}, not {total}");
        require!(total >= amount, Cutoff, "budget {amount} fired at a total of {total}");
        match skipped {
            Some(what) => Err(Violation { rule: Rule::Cutoff, what }),
            None => Ok(due),
        }
    }

    /// Finds, among the first `count` budgets, one that was reached before its replacement came. The last of those
    /// replacements had taken effect by `last_seq`.
    ///
    /// A budget may have taken effect late, and so after a refund. But then all later budgets did too.
    fn wrongly_skipped(&self, count: usize, last_seq: u64) -> Option<String> {
        let (pairs, mut seq) = (self.budgets.iter().zip(self.budgets.iter().skip(1)), 0);
        for (budget, next) in pairs.take(count) {
            seq = self.at(seq.max(next.after_seq)).seq;
            let mut states =
                self.entries.iter().filter(|it| (seq..=last_seq.max(seq)).contains(&it.seq));
            match states.find(|it| it.total < budget.amount) {
                Some(below) => seq = below.seq,
                None => return Some(unfired(budget, seq)),
            }
        }
        None
    }

    fn owed(&self) -> Option<String> {
        if let Some(Fired { budget, seq, .. }) = self.waiting.front() {
            return Some(format!(
                "the cutoff of budget {budget} names seq {seq}, which never came"
            ));
        }
        let (armed, Entry { seq, total, .. }) = (self.budgets.back()?, self.last());
        let skipped = self.wrongly_skipped(self.budgets.len(), seq);
        skipped.or_else(|| (total >= armed.amount).then(|| unfired(armed, seq)))
    }
}

fn unfired(budget: &Budget, seq: u64) -> String {
    format!("budget {} was reached by seq {seq}, and never fired", budget.amount)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A budget of 50 is sent at a total of 100, and then one of 90, which fires at this seq. The second row is a refund.
    fn verdict_if_the_second_budget_fires_at(seq: u64) -> Result<(), Violation> {
        let (mut ledgers, timings, at) = (Ledgers::new(), &mut Timings::default(), Duration::ZERO);
        ledgers.entered((1, 100, 100), 0, at, timings)?;
        [50, 90].into_iter().for_each(|amount| ledgers.budget_sent(at, 0, amount));
        ledgers.entered((2, -100, 0), 0, at, timings)?;
        ledgers.entered((3, 100, 100), 0, at, timings)?;
        let fired = Fired { budget: 90, seq, total: 100, read_at: at };
        ledgers.0[0].judge(fired).map(drop)
    }

    #[test]
    fn a_refund_excuses_a_budget_that_never_fired_only_if_its_replacement_came_after_the_refund() {
        assert!(verdict_if_the_second_budget_fires_at(3).is_ok());
        let violation = verdict_if_the_second_budget_fires_at(1).unwrap_err();
        assert_eq!(violation.what, "budget 50 was reached by seq 1, and never fired");
    }
}
