//! Judges every output of a billing job against `docs/billing.md`.
//!
//! The oracle does not compute one expected answer, because the contract allows many: charges may
//! interleave, budgets race with clicks, and a late click may or may not find its impression. It
//! is told what was sent and what was read, and objects to whatever no lawful job could have
//! written by then. It does no I/O, and forgets an event once its outcome is settled.

mod clicks;
mod ledger;
mod rows;
#[cfg(test)]
mod tests;
mod timings;
mod watermarks;
mod windows;

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;

use self::clicks::Clicks;
use self::ledger::Ledgers;
use self::rows::{Charge, Cutoff, Reject, Spend, Unbilled, parse};
pub(crate) use self::timings::{Latencies, Struck, Summary, Timings};
use self::watermarks::Watermarks;
use self::windows::{Counts, Windows};
use crate::load::{Advertiser, Advertisers, Event, Script};
use crate::stream::Stream;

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
    /// Rule 3: `total` is the running sum.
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

pub(crate) struct Oracle {
    advertisers: Arc<Advertisers>,
    /// The next offset of each input partition.
    offsets: [Vec<u64>; 4],
    watermarks: Watermarks,
    clicks: Clicks,
    ledgers: Ledgers,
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
        Self {
            advertisers: script.advertisers().clone(),
            offsets: partitions.map(|count| vec![0; count]),
            watermarks: Watermarks::new(partitions, script.load().lateness),
            clicks: Clicks::new(script.load().attribution),
            ledgers: Ledgers::new(),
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
        let due = script.due(beat);
        for stream in Stream::INPUTS {
            script.play(beat, stream, |partition, event| self.sent(due, stream, partition, event));
        }
        self.has_all_input = beat == script.last_beat();
    }

    fn sent(&mut self, due: Duration, stream: Stream, partition: u32, event: &Event) {
        let offset = self.offsets[stream as usize][partition as usize];
        self.offsets[stream as usize][partition as usize] += 1;
        let watermark = || self.watermarks.of(stream, partition);
        let ts = match *event {
            Event::Bid { advertiser, ts, .. } => {
                self.windows.count(advertiser, ts, Counts::BID, watermark());
                ts
            }
            Event::Impression(it) => {
                self.windows.count(it.advertiser, it.ts, Counts::IMPRESSION, watermark());
                self.clicks.impression_sent(&it, watermark());
                it.ts
            }
            Event::Click(click) => {
                self.clicks.click_sent(due, partition, click, watermark());
                click.ts
            }
            Event::Heartbeat { ts } => ts,
            Event::Budget { advertiser, amount, .. } => {
                return self.ledgers.budget_sent(due, advertiser, amount);
            }
            Event::Garbage(_) => {
                self.garbage.insert((stream, partition, offset));
                return;
            }
        };
        self.watermarks.advance(due, stream, partition, ts);
    }

    /// Judges the next record of an output partition, which a consumer held `at` that time.
    pub fn read(&mut self, at: Duration, stream: Stream, partition: u32, key: &[u8], value: &[u8]) {
        let verdict = match stream {
            Stream::Charges => self.charge(at, partition, key, value),
            Stream::Cutoffs => self.cutoff(at, key, value),
            Stream::Spend => self.spend(at, key, value),
            Stream::Unbilled => self.unbilled(key, value),
            _ => self.reject(value),
        };
        if let Err(Violation { rule, what }) = verdict {
            let (row, seconds) = (String::from_utf8_lossy(value), at.as_secs_f64());
            self.findings.add(rule, format!("{what}, on reading {stream} {row} at {seconds:.3} s"));
        }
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
        (self.clicks.missing())
            .chain(self.ledgers.missing(&self.advertisers))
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
        let row: Charge = parse(value)?;
        let advertiser = self.advertiser(key, &row.advertiser)?;
        // The ledger goes on from a wrong charge, so that one mistake is not found in every row.
        let click = self.clicks.charged(&row, advertiser);
        let due = click.as_ref().map_or(at, |click| click.due);
        let entered = self.ledgers.charged(&row, advertiser, due, &mut self.timings);
        let click = click?;
        self.windows.count(advertiser, row.ts, Counts::charge(row.amount), click.watermark);
        self.time_spend(advertiser, row.ts);
        if click.followed_impression {
            self.timings.charges.record(click.due, at);
            if self.struck.as_ref().is_some_and(|it| it.spares(click.partition, partition)) {
                self.timings.bystanders.record(click.due, at);
            }
        }
        entered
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
        self.time_spend(advertiser, row.window_start);
        Ok(())
    }

    fn time_spend(&mut self, advertiser: Advertiser, ts: i64) {
        let lag = self.windows.time(advertiser, ts, &self.watermarks);
        let slowest = &mut self.timings.slowest_spend;
        *slowest = slowest.iter().copied().chain(lag).max_by_key(|lag| lag.duration());
    }

    fn unbilled(&mut self, key: &[u8], value: &[u8]) -> Result<(), Violation> {
        self.rows.unbilled += 1;
        let row: Unbilled = parse(value)?;
        require!(key == row.impression_id.as_bytes(), Format, "the key is not the impression");
        self.clicks.unbilled(&row, &self.watermarks)
    }

    fn reject(&mut self, value: &[u8]) -> Result<(), Violation> {
        self.rows.rejects += 1;
        let row: Reject = parse(value)?;
        let stream = Stream::INPUTS.into_iter().find(|stream| stream.name() == row.stream);
        let was_owed =
            stream.is_some_and(|it| self.garbage.remove(&(it, row.partition, row.offset)));
        require!(was_owed, Reject, "that record is good, or was rejected before");
        require!(!row.error.is_empty(), Reject, "no error is given");
        Ok(())
    }

    fn advertiser(&self, key: &[u8], name: &str) -> Result<Advertiser, Violation> {
        require!(key == name.as_bytes(), Format, "the key is not the advertiser");
        let what = || Violation { rule: Rule::Format, what: "there is no such advertiser".into() };
        self.advertisers.named(name).ok_or_else(what)
    }
}
