//! Rules 1 and 2: every click has exactly one outcome, and an impression is charged once.
//!
//! Outcomes come on two streams, so they are read in any order. Each is first judged alone; then,
//! once all clicks of its impression have theirs, against those. Only clicks in one partition, and
//! from one producer, are known to have an order.

use rustc_hash::FxHashMap;

use super::rows::{Charge, Reason, Unbilled};
use super::{Rule, Violation, require};
use crate::load::{Advertiser, Click, Id, Impression, Params};

pub(super) struct Clicks {
    params: Params,
    /// The unsettled clicks of each impression id, in the script's order.
    open: FxHashMap<Id, Vec<(Sent, Option<Outcome>)>>,
    /// How many impressions have been played. That is in the order of their numbers.
    impressions: u64,
    /// A bit for each impression: whether a click was charged for it.
    charged: Vec<u64>,
}

/// A click, and the way that it took.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sent {
    pub click: Click,
    pub producer: u32,
    pub partition: u32,
    /// Where the job's partitioner puts its impression id.
    pub own_partition: u32,
    /// Where its impression goes, if it has one.
    pub impression_partition: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Charged,
    Unbilled(Reason),
}

impl Clicks {
    pub fn new(params: Params) -> Self {
        Self { params, open: FxHashMap::default(), impressions: 0, charged: Vec::new() }
    }

    pub fn impression_sent(&mut self, impression: &Impression) {
        self.impressions = impression.number + 1;
    }

    pub fn click_sent(&mut self, sent: Sent) {
        let clicks = self.open.entry(sent.click.impression_id);
        clicks.or_insert_with(|| Vec::with_capacity(1)).push((sent, None));
    }

    pub fn charged(
        &mut self,
        row: &Charge,
        advertiser: Advertiser,
    ) -> Result<(Sent, Impression), Violation> {
        let sent = self.decide(&row.impression_id, &row.click_id, row.ts, Outcome::Charged)?;
        let impression = self.expect_match(&sent.click)?;
        require!(row.amount == impression.cpc, Outcome, "the cpc is {}", impression.cpc);
        require!(advertiser == impression.advertiser, Outcome, "the impression is another's");
        Ok((sent, impression))
    }

    pub fn unbilled(&mut self, row: &Unbilled) -> Result<Sent, Violation> {
        let outcome = Outcome::Unbilled(row.reason);
        let sent = self.decide(&row.impression_id, &row.click_id, row.ts, outcome)?;
        if row.reason == Reason::Duplicate {
            self.expect_match(&sent.click)?;
        }
        Ok(sent)
    }

    /// How many clicks have no outcome.
    pub fn undecided(&self) -> usize {
        self.open.values().flatten().filter(|(_, outcome)| outcome.is_none()).count()
    }

    /// The clicks that have no outcome, but for those that the job `may_hold` still, and the
    /// duplicates whose rows may wait behind theirs.
    pub fn missing(&self, may_hold: impl Fn(&Click) -> bool) -> impl Iterator<Item = Violation> {
        self.open.values().filter_map(move |clicks| {
            let undecided = || clicks.iter().filter(|it| it.1.is_none()).map(|it| &it.0);
            let is_blocked = undecided().any(|it| may_hold(&it.click));
            let may_wait = |it: &Click| may_hold(it) || is_blocked && self.is_charged(it);
            let what = format!("{:?} has no outcome", undecided().find(|it| !may_wait(&it.click))?);
            Some(Violation { rule: Rule::Outcome, what })
        })
    }

    /// The impression that the click matches, if that has been played.
    pub fn played_match(&self, click: &Click) -> Option<Impression> {
        self.params.partner(click).filter(|it| it.number < self.impressions)
    }

    fn expect_match(&self, click: &Click) -> Result<Impression, Violation> {
        let what = || Violation { rule: Rule::Outcome, what: "the click matches nothing".into() };
        self.played_match(click).ok_or_else(what)
    }

    /// Gives a click its outcome. Once all of its impression's have one, they are forgotten.
    fn decide(
        &mut self,
        impression_id: &str,
        click_id: &str,
        ts: i64,
        outcome: Outcome,
    ) -> Result<Sent, Violation> {
        let clicks = Id::parse(impression_id).and_then(|id| self.open.get_mut(&id));
        let (clicks, id) = (clicks.map(Vec::as_mut_slice).unwrap_or_default(), Id::parse(click_id));
        let Some(at) = clicks.iter().position(|it| Some(it.0.click.id) == id && it.1.is_none())
        else {
            let what = "the click has an outcome already, or was never sent".into();
            return Err(Violation { rule: Rule::Outcome, what });
        };
        clicks[at].1 = Some(outcome);
        let (sent, order) = (clicks[at].0, check_order(clicks, at));
        let is_last = clicks.iter().all(|it| it.1.is_some());
        let has_duplicate = clicks.iter().any(|it| it.1 == Some(DUPLICATE));
        if is_last {
            self.open.remove(&sent.click.impression_id);
        }
        if outcome == Outcome::Charged {
            self.charge(&sent.click)?;
        }
        let lacks_charge = is_last && has_duplicate && !self.is_charged(&sent.click);
        require!(!lacks_charge, Outcome, "the impression has a duplicate, and no charge");
        require!(ts == sent.click.ts, Outcome, "the click's ts is {}", sent.click.ts);
        order.map(|()| sent)
    }

    fn charge(&mut self, click: &Click) -> Result<(), Violation> {
        require!(!self.is_charged(click), Outcome, "the impression is charged a second time");
        if let Some((word, bit)) = bit_of(click) {
            self.charged.resize(self.charged.len().max(word + 1), 0);
            self.charged[word] |= bit;
        }
        Ok(())
    }

    /// Whether the click's impression has been.
    fn is_charged(&self, click: &Click) -> bool {
        bit_of(click).is_some_and(|(word, bit)| self.charged.get(word).unwrap_or(&0) & bit != 0)
    }
}

const DUPLICATE: Outcome = Outcome::Unbilled(Reason::Duplicate);

fn bit_of(click: &Click) -> Option<(usize, u64)> {
    click.impression.map(|Impression { number, .. }| (number as usize / 64, 1 << (number % 64)))
}

/// Judges the outcome that was just read, of click number `at`, by those of its neighbours.
fn check_order(clicks: &[(Sent, Option<Outcome>)], at: usize) -> Result<(), Violation> {
    let (sent, outcome) = &clicks[at];
    let has = |others: &[(Sent, Option<Outcome>)], wanted: fn(Outcome) -> bool| {
        others.iter().any(|(other, outcome)| {
            (other.producer, other.partition) == (sent.producer, sent.partition)
                && outcome.is_some_and(wanted)
        })
    };
    let (earlier, later) = (&clicks[..at], &clicks[at + 1..]);
    let is_reversed = match *outcome {
        Some(Outcome::Charged) => has(earlier, |it| it == DUPLICATE),
        Some(DUPLICATE) => has(later, |it| it == Outcome::Charged),
        _ => false,
    };
    require!(!is_reversed, Outcome, "a click is a duplicate of a later one");
    let is_overtaken =
        *outcome != Some(Outcome::Charged) && has(later, |it| it != Outcome::Charged);
    require!(!is_overtaken, Order, "a later click of the impression was unbilled first");
    Ok(())
}
