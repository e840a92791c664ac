//! Judges every output of a billing job against `docs/billing.md`.
//!
//! The oracle does not compute one expected answer, because the contract allows many: charges may
//! interleave, budgets race with clicks, and a click beyond `grace` may still be charged. It
//! is told what was sent and what was read, and objects to whatever no lawful job could have
//! written by then. It does no I/O, and forgets an event once its outcome is settled.

mod adjustments;
mod arrivals;
mod clicks;
mod holding;
mod ledger;
mod rows;
#[cfg(test)]
mod tests;
mod timings;
mod watermarks;
mod windows;

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;

use self::adjustments::Adjustments;
use self::arrivals::Arrivals;
pub(crate) use self::arrivals::Receipt;
use self::clicks::{Clicks, Sent};
use self::holding::{Holding, Unmatched};
use self::ledger::Ledgers;
use self::rows::{Adjusted, Charge, Cutoff, Reason, Reject, Spend, Unbilled, parse};
pub(crate) use self::timings::{Latencies, Struck, Summary, Timings};
use self::watermarks::Watermarks;
use self::windows::{Counts, Windows};
use crate::load::{Advertiser, Advertisers, Click, Event, Script};
use crate::stream::Stream;

/// How far the clocks of senders, of the log and of the judge may differ.
pub(crate) const CLOCK_ERROR: Duration = Duration::from_millis(250);

/// The part of the contract, or the promise, that was broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Rule {
    /// The form of a row and its key.
    Format,
    /// Rules 1, 2 and 6: each click has one outcome, and the right one.
    Outcome,
    /// Rules 2 and 3: an impression's and an advertiser's rows come in order.
    Order,
    /// Rules 3 and 9: `total` is the running sum, and each adjustment counts once.
    Ledger,
    /// Rule 4.
    Cutoff,
    /// Rule 5.
    Window,
    /// Rule 7.
    Reject,
    /// Each input is taken and kept, once, at the offset acknowledged.
    Durability,
    /// An output that has been read never changes.
    Permanence,
    /// A zombie is refused, and nobody waits for it.
    Fencing,
    /// No process ends by itself, and the cluster heals once faults stop.
    Recovery,
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct Violation {
    pub rule: Rule,
    pub what: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.rule, self.what)
    }
}

/// Objects unless the condition holds.
macro_rules! require {
    ($holds:expr, $rule:ident, $($what:tt)+) => {
        if !$holds {
            let (rule, what) = ($crate::oracle::Rule::$rule, format!($($what)+));
            return Err($crate::oracle::Violation { rule, what });
        }
    };
}
use require;

/// Everything found wrong. One mistake may be found several times over.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Findings {
    pub count: u64,
    /// The first few for each rule.
    pub examples: Vec<Violation>,
}

impl Findings {
    pub fn add(&mut self, rule: Rule, what: String) {
        self.count += 1;
        if self.of(rule).count() < 5 {
            self.examples.push(Violation { rule, what });
        }
    }

    fn note(&mut self, verdict: Result<(), Violation>) {
        if let Err(Violation { rule, what }) = verdict {
            self.add(rule, what);
        }
    }

    /// Whether any is about an answer, and not only about how the cluster fared.
    pub fn has_wrong_answer(&self) -> bool {
        self.examples.iter().any(|it| !matches!(it.rule, Rule::Fencing | Rule::Recovery))
    }

    pub fn of(&self, rule: Rule) -> impl Iterator<Item = &Violation> {
        self.examples.iter().filter(move |it| it.rule == rule)
    }
}

/// How many rows of each output have been judged.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(crate) struct Rows {
    pub charges: u64,
    pub cutoffs: u64,
    pub spend: u64,
    pub unbilled: u64,
    pub rejects: u64,
}

impl Rows {
    pub fn sum(self) -> u64 {
        self.charges + self.cutoffs + self.spend + self.unbilled + self.rejects
    }
}

/// What is left to judge of a row until it is known where the input before it was logged.
enum Review {
    Charge { sent: Sent, advertiser: Advertiser, amount: u64 },
    Duplicate(Sent),
    NoImpression(Unmatched),
    Spend { advertiser: Advertiser, window_start: i64 },
    Reject(Stream, u32, u64),
}

pub(crate) struct Oracle {
    advertisers: Arc<Advertisers>,
    /// The last beat that was played.
    beat: u64,
    arrivals: Arrivals,
    /// Each with the last beat that its row can depend on.
    reviews: VecDeque<(u64, Review)>,
    watermarks: Watermarks,
    clicks: Clicks,
    holding: Holding,
    /// Unmatched clicks that were due from this time on need not have their rows by the end.
    pub held_from: Duration,
    ledgers: Ledgers,
    adjustments: Adjustments,
    windows: Windows,
    /// The stream, partition and offset of each bad record that has no `rejects` row yet.
    garbage: BTreeSet<(Stream, u32, u64)>,
    has_all_input: bool,
    is_closed: bool,
    pub rows: Rows,
    pub timings: Timings,
    /// Once this is set, bystanders are timed apart.
    pub struck: Option<Struck>,
    pub findings: Findings,
}

impl Oracle {
    pub fn new(script: &Script) -> Self {
        let partitions = Stream::INPUTS.map(|stream| script.partitions(stream) as usize);
        let params = script.load().params;
        Self {
            advertisers: script.advertisers().clone(),
            beat: 0,
            arrivals: Arrivals::new(partitions, params.lateness),
            reviews: VecDeque::new(),
            watermarks: Watermarks::new(partitions, params.lateness),
            clicks: Clicks::new(params),
            holding: Holding::new(params, script.ts(0)),
            held_from: Duration::MAX,
            ledgers: Ledgers::new(),
            adjustments: Adjustments::default(),
            windows: Windows::default(),
            garbage: BTreeSet::new(),
            has_all_input: false,
            is_closed: false,
            rows: Rows::default(),
            timings: Timings::default(),
            struck: None,
            findings: Findings::default(),
        }
    }

    /// Takes note of the next beat. All that are due by the time of a [`Self::read`] must precede
    /// it.
    pub fn play(&mut self, script: &mut Script, beat: u64) {
        let (due, is_mixed) = (script.due(beat), script.load().mess.mixed_producers);
        let mut clicked = None;
        for stream in script.load().inputs() {
            script.play(beat, stream, |partition, event| {
                if let Event::Click(click) = event {
                    clicked = Some((*click, partition));
                }
                self.sent(due, stream, partition, event);
                match is_mixed && stream.has_events() {
                    true => self.arrivals.expect(beat),
                    false => self.logged(stream, partition, event),
                }
            });
        }
        if let Some((click, partition)) = clicked {
            self.clicks.click_sent(Sent {
                click,
                producer: script.producer_of(beat, &Event::Click(click)),
                partition,
                own_partition: script.own_partition(click.impression_id),
                impression_partition: script.impression_partition(click.impression_id),
            });
        }
        (self.beat, self.has_all_input) = (beat, beat == script.last_beat());
    }

    fn sent(&mut self, due: Duration, stream: Stream, partition: u32, event: &Event) {
        match *event {
            Event::Bid { advertiser, ts, .. } => self.windows.count(advertiser, ts, Counts::BID),
            Event::Impression(it) => {
                self.windows.count(it.advertiser, it.ts, Counts::IMPRESSION);
                self.clicks.impression_sent(&it);
            }
            Event::Click(click) => self.windows.open(click.ts),
            Event::Budget { advertiser, amount, .. } => {
                self.ledgers.budget_sent(due, advertiser, amount);
            }
            Event::CancelledBudget { advertiser, .. } => {
                self.ledgers.cancellation_sent(due, advertiser)
            }
            Event::Adjustment(_) | Event::Heartbeat { .. } | Event::Garbage(_) => {}
        }
        event.ts().into_iter().for_each(|ts| self.watermarks.advance(due, stream, partition, ts));
    }

    /// Takes note of where a mixed producer's record was logged.
    pub fn acknowledged(&mut self, receipt: Receipt) {
        let (Receipt { stream, partition, .. }, verdict) = (receipt, self.arrivals.take(receipt));
        self.findings.note(verdict);
        if let Event::Click(click) = &receipt.event {
            self.holding.click_acknowledged(click, receipt.at);
        }
        while let Some(next) = self.arrivals.poll(stream, partition) {
            self.logged(stream, partition, &next.event);
        }
        self.review();
    }

    /// Takes note of a partition's next record.
    fn logged(&mut self, stream: Stream, partition: u32, event: &Event) {
        let (offset, met) = self.arrivals.append(stream, partition, event);
        match *event {
            Event::Bid { advertiser, ts, .. } => {
                self.windows.note_met(advertiser, ts, Counts::BID, met);
            }
            Event::Impression(it) => {
                self.windows.note_met(it.advertiser, it.ts, Counts::IMPRESSION, met);
                self.holding.impression_logged(&it, met);
            }
            Event::Click(click) => self.holding.click_logged(&click, met),
            Event::Garbage(_) => drop(self.garbage.insert((stream, partition, offset))),
            Event::Adjustment(it) => {
                self.adjustments.sent(it, (partition, offset), self.ledgers.balance(it.advertiser))
            }
            Event::Budget { .. } | Event::CancelledBudget { .. } | Event::Heartbeat { .. } => {}
        }
    }

    /// Judges the next record of an output partition, which a consumer held `at` that time.
    pub fn read(&mut self, at: Duration, stream: Stream, partition: u32, key: &[u8], value: &[u8]) {
        let verdict = match stream {
            Stream::Charges => self.charge(at, partition, key, value),
            Stream::Cutoffs => self.cutoff(at, key, value),
            Stream::Spend => self.spend(at, key, value),
            Stream::Unbilled => self.unbilled(at, key, value),
            _ => self.reject(value),
        };
        if let Err(Violation { rule, what }) = verdict {
            let (row, seconds) = (String::from_utf8_lossy(value), at.as_secs_f64());
            self.findings.add(rule, format!("{what}, on reading {stream} {row} at {seconds:.3} s"));
        }
        self.review();
    }

    fn review(&mut self) {
        while let Some((_, review)) =
            self.reviews.pop_front_if(|it| self.arrivals.is_known_to(it.0))
        {
            let verdict = self.conclude(review);
            self.findings.note(verdict);
        }
    }

    fn conclude(&mut self, review: Review) -> Result<(), Violation> {
        let (sent, verdict) = match review {
            Review::Charge { sent, advertiser, amount } => {
                let met = self.holding.watermark_met(&sent.click);
                self.windows.note_met(advertiser, sent.click.ts, Counts::charge(amount), met);
                self.time_spend(advertiser, sent.click.ts);
                (sent, Ok(()))
            }
            Review::Duplicate(sent) => (sent, Ok(())),
            Review::NoImpression(it) => (it.sent, self.holding.check_unmatched(&it)),
            Review::Spend { advertiser, window_start } => {
                self.time_spend(advertiser, window_start);
                return Ok(());
            }
            Review::Reject(Stream::Adjustments, partition, offset) => {
                return self.adjustments.rejected((partition, offset));
            }
            Review::Reject(stream, partition, offset) => {
                let was_owed = self.garbage.remove(&(stream, partition, offset));
                require!(
                    was_owed,
                    Reject,
                    "{stream}/{partition}@{offset} is good, or has two rows"
                );
                return Ok(());
            }
        };
        self.holding.forget(&sent.click);
        verdict
    }

    /// How many clicks have no outcome.
    pub fn undecided_clicks(&self) -> u64 {
        self.clicks.undecided() as u64
    }

    /// Whether the script has ended, and the job owes nothing more.
    pub fn is_settled(&self) -> bool {
        self.has_all_input && self.missing().next().is_none()
    }

    fn missing(&self) -> impl Iterator<Item = Violation> {
        let rejects = self.garbage.iter().map(|(stream, partition, offset)| Violation {
            rule: Rule::Reject,
            what: format!("the bad record at {stream}/{partition}@{offset} was not rejected"),
        });
        let may_hold = |it: &Click| it.due >= self.held_from && self.holding.may_stay_unmatched(it);
        (self.clicks.missing(may_hold))
            .chain(self.ledgers.missing(&self.advertisers))
            .chain(self.adjustments.missing())
            .chain(self.windows.missing(&self.advertisers))
            .chain(rejects)
    }

    /// Ends the run: what the job still owes is now a violation.
    pub fn close(&mut self) {
        let mut findings = std::mem::take(&mut self.findings);
        for Violation { rule, what } in
            self.missing().chain(self.windows.scattered(&self.advertisers))
        {
            findings.add(rule, what);
        }
        findings.note(self.arrivals.gap());
        (self.findings, self.is_closed) = (findings, true);
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    /// The advertisers that have spent most: their names, totals and numbers of cutoffs.
    pub fn top_spenders(&self, count: usize) -> impl Iterator<Item = (&str, u64, u64)> {
        let mut accounts: Vec<_> = self.ledgers.accounts().enumerate().collect();
        accounts.select_nth_unstable_by_key(count, |&(_, account)| Reverse(account));
        accounts.truncate(count);
        accounts.sort_by_key(|&(_, account)| Reverse(account));
        accounts
            .into_iter()
            .map(|(it, (total, cutoffs))| (self.advertisers.name(it), total, cutoffs))
    }

    fn charge(
        &mut self,
        at: Duration,
        partition: u32,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), Violation> {
        self.rows.charges += 1;
        let row: Charge = match parse(value) {
            Ok(row) => row,
            Err(fault) => return self.adjusted(at, key, &parse(value).or(Err(fault))?),
        };
        let advertiser = self.advertiser(key, &row.advertiser)?;
        // The ledger goes on from a wrong charge, so that one mistake is not found in every row.
        let pair = self.clicks.charged(&row, advertiser);
        let due = pair.as_ref().map_or(at, |(sent, impression)| sent.click.due.max(impression.due));
        let entered = self.ledgers.entered(
            (row.seq, row.amount.into(), row.total),
            advertiser,
            due,
            &mut self.timings,
        );
        let ((sent, impression), amount) = (pair?, row.amount);
        self.windows.count(advertiser, row.ts, Counts::charge(amount));
        self.reviews.push_back((self.beat, Review::Charge { sent, advertiser, amount }));
        if impression.due <= sent.click.due {
            self.timings.charges.record(due, at);
            if self.struck.as_ref().is_some_and(|it| it.spares(sent.partition, partition)) {
                self.timings.bystanders.record(due, at);
            }
        }
        entered
    }

    fn adjusted(&mut self, at: Duration, key: &[u8], row: &Adjusted) -> Result<(), Violation> {
        let advertiser = self.advertiser(key, &row.advertiser)?;
        let entered = self.ledgers.entered(
            (row.seq, row.amount.into(), row.total),
            advertiser,
            at,
            &mut self.timings,
        );
        self.adjustments.applied(row, advertiser).and(entered)
    }

    fn cutoff(&mut self, at: Duration, key: &[u8], value: &[u8]) -> Result<(), Violation> {
        self.rows.cutoffs += 1;
        let row: Cutoff = parse(value)?;
        let advertiser = self.advertiser(key, &row.advertiser)?;
        self.ledgers.cut_off(at, &row, advertiser, &mut self.timings)
    }

    fn spend(&mut self, at: Duration, key: &[u8], value: &[u8]) -> Result<(), Violation> {
        self.rows.spend += 1;
        let row: Spend = parse(value)?;
        let advertiser = self.advertiser(key, &row.advertiser)?;
        self.windows.reported(at, &row, advertiser, &self.watermarks)?;
        let window_start = row.window_start;
        self.reviews.push_back((self.beat, Review::Spend { advertiser, window_start }));
        Ok(())
    }

    fn time_spend(&mut self, advertiser: Advertiser, ts: i64) {
        let lag = self.windows.time(advertiser, ts, &self.watermarks);
        let slowest = &mut self.timings.slowest_spend;
        *slowest = slowest.iter().copied().chain(lag).max_by_key(|lag| lag.duration());
    }

    fn unbilled(&mut self, at: Duration, key: &[u8], value: &[u8]) -> Result<(), Violation> {
        self.rows.unbilled += 1;
        let row: Unbilled = parse(value)?;
        require!(key == row.impression_id.as_bytes(), Format, "the key is not the impression");
        let sent = self.clicks.unbilled(&row)?;
        if row.reason == Reason::Duplicate {
            self.reviews.push_back((self.beat, Review::Duplicate(sent)));
            return Ok(());
        }
        let preceded_impression = self.clicks.played_match(&sent.click).is_none();
        let unmatched = Unmatched { sent, is_marked_late: row.late, preceded_impression };
        self.reviews.push_back((self.beat, Review::NoImpression(unmatched)));
        self.holding.check_wait(&sent, at, &self.watermarks)
    }

    fn reject(&mut self, value: &[u8]) -> Result<(), Violation> {
        self.rows.rejects += 1;
        let row: Reject = parse(value)?;
        let stream = Stream::INPUTS.into_iter().find(|stream| stream.name() == row.stream);
        require!(stream.is_some(), Reject, "there is no such input");
        let review = stream.map(|stream| Review::Reject(stream, row.partition, row.offset));
        self.reviews.extend(review.map(|review| (self.beat, review)));
        require!(!row.error.is_empty(), Reject, "no error is given");
        Ok(())
    }

    fn advertiser(&self, key: &[u8], name: &str) -> Result<Advertiser, Violation> {
        require!(key == name.as_bytes(), Format, "the key is not the advertiser");
        let what = || Violation { rule: Rule::Format, what: "there is no such advertiser".into() };
        self.advertisers.named(name).ok_or_else(what)
    }
}
