//! The oracle is shown a plain sequential job's output, first whole and then with a mistake.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::LazyLock;

use serde_json::{Value, json};

use super::*;
use crate::load::{Click, Impression, Load, Mess, WINDOW_MS};

const ATTRIBUTION_MS: i64 = 10_000;
const LATENESS_MS: i64 = 2_000;

fn script(seed: u64) -> Script {
    let [attribution, lateness] =
        [ATTRIBUTION_MS, LATENESS_MS].map(|ms| Duration::from_millis(ms as u64));
    let mess = Mess { late: 0.1, duplicates: 0.1, orphans: 0.05, garbage: 0.05 };
    let load =
        Load { rate: 2_000, duration: Duration::from_secs(70), seed, attribution, lateness, mess };
    Script::new(load, [1; 4], 1_800_000_030_000)
}

#[derive(Clone)]
struct Row {
    beat: u64,
    stream: Stream,
    value: Value,
}

/// The contract for one partition of each stream, with no delay.
#[derive(Default)]
struct Job {
    /// Whether to drop an impression as early as is allowed. If not, it is held for ever.
    forgets: bool,
    /// Whether to report late events at once. If not, they wait for the next window to close.
    is_prompt: bool,
    offsets: [u64; 4],
    watermarks: [i64; 3],
    impressions: BTreeMap<u64, Impression>,
    charged: BTreeSet<u64>,
    waiting: BTreeMap<u64, VecDeque<Click>>,
    ledgers: BTreeMap<Advertiser, (u64, u64, Option<u64>)>,
    windows: BTreeMap<(i64, Advertiser), [u64; 4]>,
    closed: i64,
    out: Vec<(Stream, Value)>,
}

impl Job {
    fn run(mut self, mut script: Script) -> Vec<Row> {
        let (mut rows, names) = (Vec::new(), script.advertisers().clone());
        for beat in 0..=script.last_beat() {
            for stream in Stream::INPUTS {
                script.play(beat, stream, |_, event| self.take(stream, event, &names));
            }
            self.join(&names);
            self.close_windows(&names);
            rows.extend(self.out.drain(..).map(|(stream, value)| Row { beat, stream, value }));
        }
        rows
    }

    fn take(&mut self, stream: Stream, event: &Event, names: &Advertisers) {
        let offset = self.offsets[stream as usize];
        self.offsets[stream as usize] += 1;
        let ts = match *event {
            Event::Bid { advertiser, ts, .. } => {
                self.counts(advertiser, ts)[0] += 1;
                ts
            }
            Event::Impression(it) => {
                self.impressions.insert(it.id.0, it);
                self.counts(it.advertiser, it.ts)[1] += 1;
                it.ts
            }
            Event::Click(click) => {
                let expiry =
                    self.impressions.get(&click.impression_id.0).map(|it| it.ts + ATTRIBUTION_MS);
                if self.forgets && expiry.is_some_and(|expiry| self.watermarks[2] > expiry) {
                    self.impressions.remove(&click.impression_id.0);
                }
                self.waiting.entry(click.impression_id.0).or_default().push_back(click);
                click.ts
            }
            Event::Heartbeat { ts } => ts,
            Event::Budget { advertiser, amount, .. } => {
                self.ledgers.entry(advertiser).or_default().2 = Some(amount);
                return self.fire(advertiser, names);
            }
            Event::Garbage(_) => {
                let row = json!({"stream": stream.name(), "partition": 0, "offset": offset, "error": "bad"});
                return self.out.push((Stream::Rejects, row));
            }
        };
        self.watermarks[stream as usize] = self.watermarks[stream as usize].max(ts - LATENESS_MS);
    }

    fn join(&mut self, names: &Advertisers) {
        for (id, mut clicks) in std::mem::take(&mut self.waiting) {
            while let Some(&click) = clicks.front() {
                let matches =
                    |it: &Impression| (it.ts..=it.ts + ATTRIBUTION_MS).contains(&click.ts);
                let mut row = json!({
                    "click_id": click.id.to_string(),
                    "impression_id": click.impression_id.to_string(),
                    "ts": click.ts,
                });
                match self.impressions.get(&id).copied().filter(matches) {
                    Some(it) if self.charged.insert(id) => self.charge(row, it, click.ts, names),
                    None if self.watermarks[1] <= click.ts => break,
                    found => {
                        row["reason"] = json!(found.map_or("no_impression", |_| "duplicate"));
                        self.out.push((Stream::Unbilled, row));
                    }
                }
                clicks.pop_front();
            }
            self.waiting.extend((!clicks.is_empty()).then_some((id, clicks)));
        }
    }

    fn charge(&mut self, mut row: Value, impression: Impression, ts: i64, names: &Advertisers) {
        let Impression { advertiser, cpc, .. } = impression;
        let (seq, total, _) = self.ledgers.entry(advertiser).or_default();
        (*seq, *total) = (*seq + 1, *total + cpc);
        row["advertiser"] = json!(names.name(advertiser));
        (row["amount"], row["seq"], row["total"]) = (json!(cpc), json!(seq), json!(total));
        self.out.push((Stream::Charges, row));
        self.counts(advertiser, ts)[2] += 1;
        self.counts(advertiser, ts)[3] += cpc;
        self.fire(advertiser, names);
    }

    fn fire(&mut self, advertiser: Advertiser, names: &Advertisers) {
        let (seq, total, armed) = self.ledgers.entry(advertiser).or_default();
        if let Some(budget) = armed.take_if(|budget| total >= budget) {
            let name = names.name(advertiser);
            let row = json!({"advertiser": name, "budget": budget, "seq": seq, "total": total});
            self.out.push((Stream::Cutoffs, row));
        }
    }

    fn counts(&mut self, advertiser: Advertiser, ts: i64) -> &mut [u64; 4] {
        self.windows.entry((ts / WINDOW_MS * WINDOW_MS, advertiser)).or_default()
    }

    fn close_windows(&mut self, names: &Advertisers) {
        let closed = self.watermarks.iter().min().unwrap() / WINDOW_MS * WINDOW_MS;
        if std::mem::replace(&mut self.closed, closed) == closed && !self.is_prompt {
            return;
        }
        for ((start, advertiser), counts) in self.windows.extract_if(..(closed, 0), |_, _| true) {
            let [bids, impressions, clicks, spend] = counts;
            let row = json!({
                "advertiser": names.name(advertiser), "window_start": start,
                "bids": bids, "impressions": impressions, "clicks": clicks, "spend": spend,
            });
            self.out.push((Stream::Spend, row));
        }
    }
}

fn judge(mut script: Script, mut rows: Vec<Row>) -> Oracle {
    rows.sort_by_key(|row| row.beat);
    let (mut oracle, mut beat) = (Oracle::new(&script), 0);
    for row in rows {
        while beat <= row.beat.min(script.last_beat()) {
            oracle.play(&mut script, beat);
            beat += 1;
        }
        let key = if row.stream == Stream::Unbilled { "impression_id" } else { "advertiser" };
        let key = row.value[key].as_str().unwrap_or_default().as_bytes();
        oracle.read(script.due(row.beat), row.stream, 0, key, row.value.to_string().as_bytes());
    }
    oracle.close();
    oracle
}

static RIGHT: LazyLock<Vec<Row>> = LazyLock::new(|| Job::default().run(script(1)));

/// Makes a mistake at a row of `stream` that `suits`, and expects `rule` to be invoked.
#[track_caller]
fn caught(
    rule: Rule,
    stream: Stream,
    suits: impl Fn(&Value) -> bool,
    mistake: impl FnOnce(&mut Vec<Row>, usize),
) {
    let mut rows = RIGHT.clone();
    let suitable: Vec<_> =
        (0..rows.len()).filter(|&at| rows[at].stream == stream && suits(&rows[at].value)).collect();
    mistake(&mut rows, suitable[suitable.len() / 2]);
    let findings = judge(script(1), rows).findings;
    assert!(findings.of(rule).count() > 0, "{rule:?} was not invoked: {findings:#?}");
}

fn any(_: &Value) -> bool {
    true
}

fn lose(rows: &mut Vec<Row>, at: usize) {
    rows.remove(at);
}

fn double(rows: &mut Vec<Row>, at: usize) {
    rows.insert(at, rows[at].clone());
}

fn add_one(field: &str) -> impl FnOnce(&mut Vec<Row>, usize) {
    move |rows, at| rows[at].value[field] = json!(rows[at].value[field].as_u64().unwrap() + 1)
}

/// Swaps a row with the next of its stream that has the same `field`.
fn swap_with_next(rows: &mut [Row], at: usize, field: &str) {
    let same =
        |row: &Row| row.stream == rows[at].stream && row.value[field] == rows[at].value[field];
    let next = at + 1 + rows[at + 1..].iter().position(same).unwrap();
    rows[at].beat = rows[next].beat;
    rows.swap(at, next);
}

#[test]
fn a_right_job_passes_whether_it_forgets_impressions_early_or_never() {
    for seed in 1..=3 {
        let [keeps, forgets] = [false, true].map(|forgets| {
            let oracle = judge(script(seed), Job { forgets, ..Job::default() }.run(script(seed)));
            assert_eq!(oracle.findings.count, 0, "{:#?}", oracle.findings);
            oracle.rows
        });
        assert!(keeps.charges > forgets.charges, "lateness never changed an outcome");
        assert!(
            [keeps.cutoffs, keeps.spend, keeps.unbilled, keeps.rejects].iter().all(|&n| n > 50)
        );
    }
}

#[test]
fn a_right_job_passes_whichever_stream_is_read_late() {
    for stream in Stream::OUTPUTS {
        let mut rows = RIGHT.clone();
        rows.iter_mut().filter(|row| row.stream == stream).for_each(|row| row.beat += 200);
        let findings = judge(script(1), rows).findings;
        assert_eq!(findings.count, 0, "{stream}: {findings:#?}");
    }
}

#[test]
fn latency_counts_from_when_the_click_was_due() {
    let mut rows = RIGHT.clone();
    rows.iter_mut().for_each(|row| row.beat += 4);
    let timings = judge(script(1), rows).timings;
    for latencies in [timings.charges, timings.cutoffs] {
        assert!((99.0..101.0).contains(&latencies.summary(0..u64::MAX).p50_ms));
    }
    assert_eq!(timings.slowest_spend.unwrap().duration(), Duration::from_millis(100));
}

#[test]
fn a_row_of_late_charges_is_punctual_even_if_it_is_read_before_them() {
    let mut rows = Job { is_prompt: true, ..Job::default() }.run(script(1));
    rows.iter_mut().filter(|row| row.stream == Stream::Charges).for_each(|row| row.beat += 1);
    let oracle = judge(script(1), rows);
    assert_eq!(oracle.findings.count, 0, "{:#?}", oracle.findings);
    assert_eq!(oracle.timings.slowest_spend.unwrap().duration(), Duration::ZERO);
}

#[test]
fn a_lost_charge_is_caught() {
    caught(Rule::Outcome, Stream::Charges, any, lose);
}

#[test]
fn a_doubled_charge_is_caught_even_under_a_new_seq() {
    caught(Rule::Outcome, Stream::Charges, any, double);
    caught(Rule::Outcome, Stream::Charges, any, |rows, at| {
        double(rows, at);
        add_one("seq")(rows, at + 1);
    });
}

#[test]
fn reordered_charges_are_caught() {
    let busy = |row: &Value| (20..40).contains(&row["seq"].as_u64().unwrap());
    caught(Rule::Order, Stream::Charges, busy, |rows, at| swap_with_next(rows, at, "advertiser"));
}

#[test]
fn a_wrong_field_in_a_charge_is_caught() {
    caught(Rule::Outcome, Stream::Charges, any, add_one("amount"));
    caught(Rule::Outcome, Stream::Charges, any, add_one("ts"));
    caught(Rule::Ledger, Stream::Charges, any, add_one("total"));
    caught(Rule::Format, Stream::Charges, any, |rows, at| rows[at].value["seq"] = json!("1"));
}

#[test]
fn a_punctual_click_that_goes_unbilled_is_caught() {
    for reason in ["duplicate", "no_impression"] {
        caught(Rule::Outcome, Stream::Charges, any, |rows, at| {
            (rows[at].stream, rows[at].value["reason"]) = (Stream::Unbilled, json!(reason));
            rows[at].beat += 200;
        });
    }
}

#[test]
fn an_impression_that_is_charged_twice_is_caught() {
    let is_duplicate = |row: &Value| row["reason"] == "duplicate";
    caught(Rule::Outcome, Stream::Unbilled, is_duplicate, |rows, at| {
        let click = rows[at].value.clone();
        let same = |row: &&Row| row.value["impression_id"] == click["impression_id"];
        let first = rows.iter().filter(same).find(|row| row.stream == Stream::Charges).unwrap();
        rows[at] = Row { beat: rows[at].beat, ..first.clone() };
        (rows[at].value["click_id"], rows[at].value["ts"]) =
            (click["click_id"].clone(), click["ts"].clone());
    });
}

#[test]
fn unbilled_rows_that_are_lost_doubled_or_hasty_are_caught() {
    caught(Rule::Outcome, Stream::Unbilled, any, lose);
    caught(Rule::Outcome, Stream::Unbilled, any, double);
    let has_waited = |row: &Value| {
        let beat = RIGHT.iter().find(|it| it.value == *row).unwrap().beat;
        (LATENESS_MS..LATENESS_MS + 50).contains(&(script_time(beat) - row["ts"].as_i64().unwrap()))
    };
    caught(Rule::Outcome, Stream::Unbilled, has_waited, |rows, at| rows[at].beat -= 3);
}

fn script_time(beat: u64) -> i64 {
    static SCRIPT: LazyLock<Script> = LazyLock::new(|| script(1));
    SCRIPT.ts(beat)
}

#[test]
fn reordered_unbilled_rows_are_caught() {
    let has_later = |row: &Value| {
        let unbilled = RIGHT.iter().filter(|it| it.stream == Stream::Unbilled);
        let last = unbilled.rev().find(|it| it.value["impression_id"] == row["impression_id"]);
        last.unwrap().value != *row
    };
    caught(Rule::Order, Stream::Unbilled, has_later, |rows, at| {
        swap_with_next(rows, at, "impression_id")
    });
}

#[test]
fn cutoffs_that_are_lost_doubled_or_wrong_are_caught() {
    caught(Rule::Cutoff, Stream::Cutoffs, any, double);
    caught(Rule::Cutoff, Stream::Cutoffs, any, add_one("total"));
    caught(Rule::Cutoff, Stream::Cutoffs, any, add_one("budget"));
    caught(Rule::Cutoff, Stream::Cutoffs, any, add_one("seq"));
    caught(Rule::Cutoff, Stream::Cutoffs, any, lose);
    caught(Rule::Cutoff, Stream::Cutoffs, any, |rows, _| {
        lose(rows, rows.iter().rposition(|row| row.stream == Stream::Cutoffs).unwrap());
    });
}

#[test]
fn spend_rows_that_are_lost_doubled_wrong_or_early_are_caught() {
    caught(Rule::Window, Stream::Spend, any, lose);
    caught(Rule::Window, Stream::Spend, any, double);
    for field in ["bids", "impressions", "clicks", "spend", "window_start"] {
        caught(Rule::Window, Stream::Spend, any, add_one(field));
    }
    caught(Rule::Window, Stream::Spend, any, |rows, at| rows[at].beat -= 1);
}

#[test]
fn a_window_that_is_split_over_rows_without_cause_is_caught() {
    let is_busy = |row: &Value| row["impressions"].as_u64() > Some(500);
    caught(Rule::Window, Stream::Spend, is_busy, |rows, at| {
        double(rows, at);
        rows[at].value["impressions"] = json!(0);
        ["bids", "clicks", "spend"].into_iter().for_each(|it| rows[at + 1].value[it] = json!(0));
    });
}

#[test]
fn rejects_that_are_lost_doubled_or_misplaced_are_caught() {
    caught(Rule::Reject, Stream::Rejects, any, lose);
    caught(Rule::Reject, Stream::Rejects, any, double);
    caught(Rule::Reject, Stream::Rejects, any, add_one("offset"));
}
