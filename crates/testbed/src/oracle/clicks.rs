//! Rules 1, 2 and 6: every click has exactly one outcome, and one that its impression allows.
//!
//! Outcomes come on two streams, so they are read in any order. Each is first judged alone; then,
//! once all earlier clicks of its impression have theirs, against those.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::rows::{Charge, Reason, Unbilled};
use super::watermarks::Watermarks;
use super::{Rule, Violation, require};
use crate::load::{Advertiser, Click, Id, Impression};
use crate::stream::Stream;

pub(super) struct Clicks {
    attribution_ms: i64,
    /// The unsettled clicks of each impression id, in the order of their partition.
    open: FxHashMap<Id, Vec<Open>>,
    /// How many impressions have been sent. They are sent in the order of their numbers.
    impressions: u64,
    /// The watermark that each impression met, for those that were below it.
    late_impressions: FxHashMap<u64, i64>,
    /// A bit for each impression: whether a settled click was charged for it.
    charged: Vec<u64>,
}

#[derive(Clone, Copy)]
struct Open {
    click: Click,
    due: Duration,
    partition: u32,
    /// Of the `clicks` partition, at the click's offset.
    watermark: i64,
    outcome: Option<Outcome>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Charged,
    Unbilled(Reason),
}

/// What the other rules need to know of a click that was rightly charged.
pub(super) struct Charged {
    /// When the later of the click and its impression was due.
    pub due: Duration,
    pub followed_impression: bool,
    pub partition: u32,
    /// The highest that the click or its impression met. Windows below it may have been closed.
    pub watermark: i64,
}

impl Clicks {
    pub fn new(attribution: Duration) -> Self {
        Self {
            attribution_ms: attribution.as_millis() as i64,
            open: FxHashMap::default(),
            impressions: 0,
            late_impressions: FxHashMap::default(),
            charged: Vec::new(),
        }
    }

    pub fn impression_sent(&mut self, impression: &Impression, watermark: i64) {
        self.impressions = impression.number + 1;
        if watermark > impression.ts {
            self.late_impressions.insert(impression.number, watermark);
        }
    }

    pub fn click_sent(&mut self, due: Duration, partition: u32, click: Click, watermark: i64) {
        let open = Open { click, due, partition, watermark, outcome: None };
        self.open.entry(click.impression_id).or_insert_with(|| Vec::with_capacity(1)).push(open);
    }

    pub fn charged(&mut self, row: &Charge, advertiser: Advertiser) -> Result<Charged, Violation> {
        let (open, _) = self.decide(&row.impression_id, &row.click_id, Outcome::Charged)?;
        self.settle(open.click.impression_id)?;
        let impression = self.expect_match(&open)?;
        require!(row.ts == open.click.ts, Outcome, "the click's ts is {}", open.click.ts);
        require!(row.amount == impression.cpc, Outcome, "the cpc is {}", impression.cpc);
        require!(advertiser == impression.advertiser, Outcome, "the impression is another's");
        let met = self.late_impressions.get(&impression.number);
        Ok(Charged {
            due: open.due.max(impression.due),
            followed_impression: impression.due <= open.due,
            partition: open.partition,
            watermark: met.map_or(open.watermark, |met| open.watermark.max(*met)),
        })
    }

    pub fn unbilled(&mut self, row: &Unbilled, watermarks: &Watermarks) -> Result<(), Violation> {
        let outcome = Outcome::Unbilled(row.reason);
        let (open, overtaken) = self.decide(&row.impression_id, &row.click_id, outcome)?;
        self.settle(open.click.impression_id)?;
        require!(!overtaken, Order, "a later click of the impression was unbilled first");
        require!(row.ts == open.click.ts, Outcome, "the click's ts is {}", open.click.ts);
        if row.reason == Reason::Duplicate {
            return self.expect_match(&open).map(drop);
        }
        // An impression that is still to come will meet a watermark at least as high as this one,
        // which excuses the job.
        let Some(impression) = self.logged_match(&open) else {
            let has_waited = watermarks.of(Stream::Impressions, open.partition) > row.ts;
            require!(has_waited, Outcome, "an impression could still have come in time");
            return Ok(());
        };
        let click_was_late = open.watermark > impression.ts + self.attribution_ms;
        let met = self.late_impressions.get(&impression.number);
        let impression_was_late = met.is_some_and(|&met| met > row.ts);
        require!(click_was_late || impression_was_late, Outcome, "it matches, and was in time");
        Ok(())
    }

    pub fn missing(&self) -> impl Iterator<Item = Violation> {
        self.open.values().flatten().filter(|open| open.outcome.is_none()).map(|open| {
            let Open { click: Click { id, impression_id, .. }, due, partition, .. } = open;
            let what = format!(
                "click {id} on {impression_id}, due at {due:.3?} in partition {partition}, has no outcome"
            );
            Violation { rule: Rule::Outcome, what }
        })
    }

    /// The impression that the click matches, if that has been sent.
    fn logged_match(&self, open: &Open) -> Option<Impression> {
        open.click.impression.filter(|impression| {
            (0..=self.attribution_ms).contains(&(open.click.ts - impression.ts))
                && impression.number < self.impressions
        })
    }

    fn expect_match(&self, open: &Open) -> Result<Impression, Violation> {
        let what = || Violation { rule: Rule::Outcome, what: "the click matches nothing".into() };
        self.logged_match(open).ok_or_else(what)
    }

    /// Gives a click its outcome. Also says whether a later click is unbilled already.
    fn decide(
        &mut self,
        impression_id: &str,
        click_id: &str,
        outcome: Outcome,
    ) -> Result<(Open, bool), Violation> {
        let clicks = Id::parse(impression_id).and_then(|id| self.open.get_mut(&id));
        let (mut clicks, click_id) = (clicks.into_iter().flatten(), Id::parse(click_id));
        let Some(open) = clicks.find(|it| Some(it.click.id) == click_id && it.outcome.is_none())
        else {
            let what = "the click has an outcome already, or was never sent".into();
            return Err(Violation { rule: Rule::Outcome, what });
        };
        open.outcome = Some(outcome);
        Ok((*open, clicks.any(|later| matches!(later.outcome, Some(Outcome::Unbilled(_))))))
    }

    /// Judges, in order, the clicks that no earlier one keeps open, and forgets them.
    fn settle(&mut self, impression_id: Id) -> Result<(), Violation> {
        let mut clicks = self.open.remove(&impression_id).unwrap_or_default();
        let decided = clicks.iter().take_while(|open| open.outcome.is_some()).count();
        let verdict = clicks.drain(..decided).try_for_each(|open| self.judge_in_turn(&open));
        if !clicks.is_empty() {
            self.open.insert(impression_id, clicks);
        }
        verdict
    }

    fn judge_in_turn(&mut self, open: &Open) -> Result<(), Violation> {
        let Some(Impression { number, .. }) = open.click.impression else { return Ok(()) };
        let (word, bit, id) = (number as usize / 64, 1 << (number % 64), open.click.id);
        self.charged.resize(self.charged.len().max(word + 1), 0);
        let was_charged = self.charged[word] & bit != 0;
        if open.outcome == Some(Outcome::Charged) {
            self.charged[word] |= bit;
            require!(!was_charged, Outcome, "click {id} charged the impression a second time");
        } else if open.outcome == Some(Outcome::Unbilled(Reason::Duplicate)) {
            require!(was_charged, Outcome, "click {id} is a duplicate of no earlier charge");
        }
        Ok(())
    }
}
