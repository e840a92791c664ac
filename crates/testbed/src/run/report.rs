//! A trial's figures and verdict, for people and as JSON.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use indicatif::{HumanBytes, HumanCount};
use serde::Serialize;

use super::Shared;
use super::meter::{Resources, Sample};
use crate::load::{Load, WINDOW_MS};
use crate::oracle::{Findings, Rows, Summary};

/// The contract's limit for a rate to count as held.
const MAX_WINDOW_LAG_MS: f64 = 5_000.0;

#[derive(Debug, Serialize)]
pub(crate) struct Report {
    /// Whether every output was right, and none was missing.
    pub correct: bool,
    /// Whether all of the input was taken. If not, nobody can say what output is missing.
    pub complete: bool,
    /// Events a second, up to the time when all were acknowledged and all charges read.
    pub per_second: u64,
    /// Of charges.
    pub p50_ms: f64,
    pub p99_ms: f64,
    /// Whether the rate counts as held, by the contract. If not, `not_held` says why.
    pub held: bool,
    pub not_held: Option<&'static str>,
    pub seed: u64,
    pub rate: u64,
    pub seconds: u64,
    pub warmup_seconds: u64,
    pub attribution_seconds: f64,
    pub grace_seconds: f64,
    pub charges: Summary,
    pub cutoffs: Summary,
    /// The second with the highest p99 of charges.
    pub worst_second: u64,
    pub worst_second_p99_ms: f64,
    /// The longest that a `spend` row came after the event that closed its window.
    pub window_lag_ms: f64,
    /// Which row that was.
    pub slowest_window: Option<String>,
    /// Mean cores and peak memory after the warm-up.
    pub resources: BTreeMap<String, Resources>,
    pub rows: Rows,
    /// Clicks that had no outcome at the end. In a right run, they had yet to outlive `grace`.
    pub undecided_clicks: u64,
    /// How many records were read again at the end, if the run had an audit.
    pub audited: u64,
    pub violations: Findings,
    /// If outputs are missing, the last errors that consumers met.
    pub troubles: Vec<String>,
    pub timeline: Vec<Second>,
}

/// One second, with the latencies of the events that were due in it.
#[derive(Debug, Serialize)]
pub(crate) struct Second {
    pub second: u64,
    pub charges: Summary,
    pub cutoffs: Summary,
    #[serde(flatten)]
    pub sample: Sample,
}

impl Report {
    pub(super) fn new(
        shared: &Shared,
        sent_at: Duration,
        audited: u64,
        troubles: Vec<String>,
    ) -> Self {
        let load = Load { duration: shared.end(), ..shared.plan.load.clone() };
        let (oracle, meter) = (shared.oracle.lock(), shared.meter.lock());
        let (timings, seconds) = (&oracle.timings, load.duration.as_secs());
        let warmup = shared.plan.warmup.as_secs().min(seconds / 2);
        let timeline: Vec<_> = (0..seconds)
            .map(|second| Second {
                second,
                charges: timings.charges.summary(second..second + 1),
                cutoffs: timings.cutoffs.summary(second..second + 1),
                sample: meter.samples.get(second as usize).cloned().unwrap_or_default(),
            })
            .collect();
        let measured = &timeline[warmup as usize..];
        let worst = measured.iter().max_by(|a, b| a.charges.p99_ms.total_cmp(&b.charges.p99_ms));
        let mut resources = BTreeMap::<_, Resources>::new();
        for (group, used) in measured.iter().flat_map(|second| &second.sample.resources) {
            let group = resources.entry(group.clone()).or_default();
            group.cores += used.cores / measured.len() as f64;
            group.resident_bytes = group.resident_bytes.max(used.resident_bytes);
        }

        let correct = oracle.findings.count == 0;
        let charges = timings.charges.summary(warmup..seconds);
        let window_lag_ms =
            timings.slowest_spend.map_or(0.0, |lag| lag.duration().as_secs_f64() * 1e3);
        let slowest_window = timings.slowest_spend.map(|lag| {
            let row = if lag.is_late { "late events of window" } else { "window" };
            format!("{row} {}, owed from {:.2} s", lag.window_start, lag.closed_at.as_secs_f64())
        });
        let reasons = [
            (!correct, "not every answer was right"),
            (
                window_lag_ms > MAX_WINDOW_LAG_MS,
                "a spend row came over 5 s after its window closed",
            ),
            (
                load.duration <= load.params.holding_time(),
                "the run did not outlast attribution and grace",
            ),
            (load.duration.as_millis() < WINDOW_MS as u128, "the run did not outlast a window"),
        ];
        let not_held = reasons.into_iter().find_map(|(applies, reason)| applies.then_some(reason));
        let took = sent_at.max(timings.charges.last_read_at());
        Self {
            correct,
            complete: oracle.is_closed(),
            per_second: (load.rate as f64 * load.duration.div_duration_f64(took)).round() as u64,
            p50_ms: charges.p50_ms,
            p99_ms: charges.p99_ms,
            held: not_held.is_none(),
            not_held,
            seed: load.seed,
            rate: load.rate,
            seconds,
            warmup_seconds: warmup,
            attribution_seconds: load.params.attribution.as_secs_f64(),
            grace_seconds: load.params.grace.as_secs_f64(),
            charges,
            cutoffs: timings.cutoffs.summary(warmup..seconds),
            worst_second: worst.map_or(0, |worst| worst.second),
            worst_second_p99_ms: worst.map_or(0.0, |worst| worst.charges.p99_ms),
            window_lag_ms,
            slowest_window,
            resources,
            rows: oracle.rows,
            undecided_clicks: oracle.undecided_clicks(),
            audited,
            violations: oracle.findings.clone(),
            troubles,
            timeline,
        }
    }

    /// A line for each second.
    pub fn timeline(&self) -> impl fmt::Display {
        fmt::from_fn(|f| {
            write!(f, "second  acknowledged  behind  charges     p50     p99     max  cutoff p99")?;
            self.resources.keys().try_for_each(|group| write!(f, "  {group:>18}"))?;
            for Second { second, charges, cutoffs, sample } in &self.timeline {
                let Summary { count, p50_ms, p99_ms, max_ms, .. } = charges;
                write!(f, "\n{second:6}  {:12}  {:6.1}", sample.acknowledged, sample.behind_ms)?;
                write!(f, "  {count:7} {p50_ms:7.1} {p99_ms:7.1} {max_ms:7.1}")?;
                write!(f, "  {:10.1}", cutoffs.p99_ms)?;
                for group in self.resources.keys() {
                    let used = sample.resources.get(group).copied().unwrap_or_default();
                    write!(f, "  {:5.2} cpu {:5} MB", used.cores, used.resident_bytes / 1_000_000)?;
                }
            }
            Ok(())
        })
    }

    /// What was checked, and what was wrong with it.
    pub fn verdict(&self) -> impl fmt::Display {
        fmt::from_fn(|f| {
            let Rows { charges, cutoffs, spend, unbilled, rejects } = self.rows;
            let counts = [charges, cutoffs, spend, unbilled, rejects].map(thousands);
            let [charges, cutoffs, spend, unbilled, rejects] = counts;
            write!(f, "checked   {charges} charges, {cutoffs} cutoffs, {spend} spend rows, ")?;
            writeln!(f, "{unbilled} unbilled, {rejects} rejects")?;
            if self.audited > 0 {
                writeln!(f, "audited   {} records, read again", thousands(self.audited))?;
            }
            if self.correct && self.undecided_clicks > 0 {
                let clicks = thousands(self.undecided_clicks);
                writeln!(f, "unchecked {clicks} unmatched clicks, which are still within grace")?;
            }
            if self.correct {
                return write!(f, "verdict   every answer was right");
            }
            write!(f, "verdict   WRONG: {} violations", thousands(self.violations.count))?;
            self.violations.examples.iter().try_for_each(|it| write!(f, "\n  {it}"))?;
            self.troubles.iter().try_for_each(|it| write!(f, "\n  The last error in {it}"))
        })
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seconds, attribution_seconds, grace_seconds, seed, worst_second, .. } = self;
        write!(f, "load      {} events/s for {seconds} s, ", thousands(self.rate))?;
        writeln!(f, "attribution {attribution_seconds} s, grace {grace_seconds} s, seed {seed}")?;
        for (name, summary) in [("charges", self.charges), ("cutoffs", self.cutoffs)] {
            let Summary { p50_ms, p99_ms, p999_ms, max_ms, .. } = summary;
            write!(f, "{name}   p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms, ")?;
            writeln!(f, "p99.9 {p999_ms:.1} ms, max {max_ms:.1} ms")?;
        }
        writeln!(f, "worst     p99 {:.1} ms, in second {worst_second}", self.worst_second_p99_ms)?;
        if let Some(slowest) = &self.slowest_window {
            writeln!(f, "windows   {:.0} ms at most, for {slowest}", self.window_lag_ms)?;
        }
        for (group, Resources { cores, resident_bytes }) in &self.resources {
            writeln!(f, "{group:9} {cores:.2} cores, {} at most", HumanBytes(*resident_bytes))?;
        }
        match self.not_held {
            None => writeln!(f, "held      yes, at {} events/s", thousands(self.per_second))?,
            Some(reason) => writeln!(f, "held      no: {reason}")?,
        }
        self.verdict().fmt(f)
    }
}

pub(crate) fn thousands(count: u64) -> String {
    HumanCount(count).to_string()
}
