//! The oracle is shown a plain sequential job's output, first whole and then with a mistake.

mod model;

use std::sync::LazyLock;

use serde_json::{Value, json};

use self::model::{Conduct, Job, Row};
use super::*;
use crate::load::{Load, Mess, Params};

const BEATS_PER_SECOND: u64 = 40;
const MESS: Mess = Mess { late: 0.1, duplicates: 0.1, orphans: 0.05, garbage: 0.05, ..Mess::SOME };

fn script_of(seed: u64, mess: Mess, partitions: u32) -> Script {
    let [attribution, grace, skew, lateness] = [6000, 10_000, 500, 1000].map(Duration::from_millis);
    let params = Params { attribution, grace, is_grace_auto: false, skew, lateness };
    let load =
        Load { rate: 50 * BEATS_PER_SECOND, duration: Duration::from_secs(70), seed, params, mess };
    Script::new(load, [partitions; 5], 1_800_000_030_000)
}

fn script(seed: u64) -> Script {
    script_of(seed, MESS, 1)
}

fn mixed_script(seed: u64) -> Script {
    script_of(seed, Mess { mixed_producers: true, ..MESS }, 3)
}

fn judge(script: Script, rows: Vec<Row>) -> Oracle {
    judge_with(script, rows, |_| {})
}

/// Mixed producers get their receipts a second after the rows that they explain.
fn judge_with(
    mut script: Script,
    mut rows: Vec<Row>,
    forge_receipts: impl FnOnce(&mut VecDeque<Receipt>),
) -> Oracle {
    rows.sort_by_key(|row| row.beat);
    let is_mixed = script.load().mess.mixed_producers;
    let mut receipts = if is_mixed { model::log(&script) } else { VecDeque::new() };
    receipts.retain(|receipt| receipt.stream.has_events());
    receipts.iter_mut().for_each(|receipt| receipt.at += Duration::from_secs(1));
    forge_receipts(&mut receipts);
    let (mut oracle, mut beats) = (Oracle::new(&script), (0..=script.last_beat()).peekable());
    for row in rows {
        while let Some(beat) = beats.next_if(|&beat| beat <= row.beat) {
            oracle.play(&mut script, beat);
        }
        while let Some(receipt) = receipts.pop_front_if(|it| it.at <= script.due(row.beat)) {
            oracle.acknowledged(receipt);
        }
        let key = if row.stream == Stream::Unbilled { "impression_id" } else { "advertiser" };
        let key = row.value[key].as_str().unwrap_or_default().as_bytes();
        oracle.read(script.due(row.beat), row.stream, 0, key, row.value.to_string().as_bytes());
    }
    beats.for_each(|beat| oracle.play(&mut script, beat));
    receipts.into_iter().for_each(|receipt| oracle.acknowledged(receipt));
    oracle.close();
    oracle
}

static RIGHT: LazyLock<Vec<Row>> = LazyLock::new(|| Job::run(&script(1), Conduct::Keeps));
static RIGHT_IF_MIXED: LazyLock<Vec<Row>> =
    LazyLock::new(|| Job::run(&mixed_script(1), Conduct::Keeps));

/// Makes a mistake at a row of `stream` that `suits`, and expects `rule` to be invoked.
#[track_caller]
fn caught(
    rule: Rule,
    stream: Stream,
    suits: impl Fn(&Value) -> bool,
    mistake: impl Fn(&mut Vec<Row>, usize),
) {
    caught_in(script(1), &RIGHT, rule, stream, &suits, &mistake);
    caught_in(mixed_script(1), &RIGHT_IF_MIXED, rule, stream, suits, mistake);
}

/// The same for one script, whose `right` rows are given.
#[track_caller]
fn caught_in(
    script: Script,
    right: &[Row],
    rule: Rule,
    stream: Stream,
    suits: impl Fn(&Value) -> bool,
    mistake: impl Fn(&mut Vec<Row>, usize),
) {
    let mut rows = right.to_vec();
    let suitable: Vec<_> =
        (0..rows.len()).filter(|&at| rows[at].stream == stream && suits(&rows[at].value)).collect();
    mistake(&mut rows, suitable[suitable.len() / 2]);
    let (mess, findings) = (script.load().mess, judge(script, rows).findings);
    assert!(findings.of(rule).count() > 0, "{rule:?} was not invoked with {mess:?}: {findings:#?}");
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

fn add_one(field: &str) -> impl Fn(&mut Vec<Row>, usize) {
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
    let misplacing = script_of(1, Mess { misplace: true, ..MESS }, 3);
    for script in (1..=3).flat_map(|seed| [script(seed), mixed_script(seed)]).chain([misplacing]) {
        let [keeps, forgets] = [Conduct::Keeps, Conduct::Forgets].map(|conduct| {
            let oracle = judge(script.clone(), Job::run(&script, conduct));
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
    let mut rows = Job::run(&script(1), Conduct::Prompt);
    rows.iter_mut().filter(|row| row.stream == Stream::Charges).for_each(|row| row.beat += 1);
    let oracle = judge(script(1), rows);
    assert_eq!(oracle.findings.count, 0, "{:#?}", oracle.findings);
    assert_eq!(oracle.timings.slowest_spend.unwrap().duration(), Duration::ZERO);
}

#[test]
fn adjustments_and_cancelled_budgets_pass_and_each_mistake_with_one_is_caught() {
    let script = script_of(1, Mess { adjustments: 0.25, ..MESS }, 2);
    let right = Job::run(&script, Conduct::Keeps);
    for late in Stream::OUTPUTS {
        let mut rows = right.clone();
        rows.iter_mut().filter(|row| row.stream == late).for_each(|row| row.beat += 200);
        let findings = judge(script.clone(), rows).findings;
        assert_eq!(findings.count, 0, "{late}: {findings:#?}");
    }
    let is_adjustment =
        |row: &Value| row["adjustment_id"].is_string() || row["stream"] == "adjustments";
    let caught = |rule, stream, mistake: &dyn Fn(&mut Vec<Row>, usize)| {
        caught_in(script.clone(), &right, rule, stream, is_adjustment, mistake);
    };
    caught(Rule::Ledger, Stream::Charges, &double);
    caught(Rule::Ledger, Stream::Charges, &add_one("total"));
    caught(Rule::Ledger, Stream::Charges, &add_one("ts"));
    caught(Rule::Reject, Stream::Rejects, &lose);
    caught(Rule::Reject, Stream::Rejects, &double);
    for (conduct, rule) in [
        (Conduct::ForgetsAdjustments, Rule::Ledger),
        (Conduct::RefusesRefunds, Rule::Ledger),
        (Conduct::RejectsRepeats, Rule::Reject),
    ] {
        let findings = judge(script.clone(), Job::run(&script, conduct)).findings;
        assert!(findings.of(rule).count() > 0, "{conduct:?}: {findings:#?}");
    }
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
            rows[at].beat += 12 * BEATS_PER_SECOND;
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
    let is_unmatched = |row: &Value| row["reason"] == "no_impression";
    let hasten = |rows: &mut Vec<Row>, at: usize| rows[at].beat -= BEATS_PER_SECOND / 2;
    caught(Rule::Outcome, Stream::Unbilled, is_unmatched, hasten);
}

#[test]
fn a_click_that_is_given_up_by_its_age_alone_is_caught() {
    let mut load = script(1).load().clone();
    load.params.lateness = 2 * load.params.grace;
    let findings = judge(Script::new(load, [1; 5], script(1).ts(0)), RIGHT.clone()).findings;
    assert!(
        findings.of(Rule::Outcome).any(|it| it.what.contains("has not passed")),
        "{findings:#?}"
    );
}

#[test]
fn a_job_that_trusts_its_producers_times_or_partitions_is_caught() {
    use Conduct::*;
    for conduct in [IgnoresAgeOfImpressions, IgnoresAgeOfClicks, TrustsPlacement] {
        let findings = judge(mixed_script(1), Job::run(&mixed_script(1), conduct)).findings;
        let is_caught = findings.of(Rule::Outcome).any(|it| it.what.contains("had to hold"));
        assert!(is_caught, "{conduct:?}: {findings:#?}");
    }
}

#[test]
fn a_click_that_is_wrongly_called_late_or_not_is_caught() {
    let mark = |late| move |rows: &mut Vec<Row>, at: usize| rows[at].value["late"] = json!(late);
    caught(Rule::Outcome, Stream::Unbilled, |row| row["late"] == true, mark(false));
    let is_prompt = |row: &Value| row["reason"] == "no_impression" && row["late"].is_null();
    let (script, rows) = (mixed_script(1), &RIGHT_IF_MIXED);
    caught_in(script, rows, Rule::Outcome, Stream::Unbilled, is_prompt, mark(true));
}

#[test]
fn only_unmatched_clicks_may_be_left_undecided_when_grace_outlasts_the_run() {
    let is_settled_without = |is_left_out: fn(&Row) -> bool| {
        let mut oracle =
            judge(script(1), RIGHT.iter().filter(|it| !is_left_out(it)).cloned().collect());
        assert!(!oracle.is_settled());
        oracle.held_from = Duration::ZERO;
        oracle.is_settled()
    };
    assert!(is_settled_without(|row| row.value["reason"] == "no_impression"));
    assert!(!is_settled_without(|row| row.stream == Stream::Unbilled));
}

#[test]
fn an_offset_that_is_given_twice_or_to_nobody_is_caught() {
    let forgeries: [fn(&mut VecDeque<Receipt>); 2] =
        [|receipts| receipts.insert(500, receipts[500]), |receipts| _ = receipts.remove(500)];
    for forge in forgeries {
        let findings = judge_with(mixed_script(1), RIGHT_IF_MIXED.clone(), forge).findings;
        assert!(findings.of(Rule::Durability).count() > 0, "{findings:#?}");
    }
}

#[test]
fn reordered_unbilled_rows_are_caught() {
    let has_later = |row: &Value| {
        let unbilled = RIGHT.iter().filter(|it| it.stream == Stream::Unbilled);
        let last = unbilled.rev().find(|it| it.value["impression_id"] == row["impression_id"]);
        last.unwrap().value != *row
    };
    caught_in(script(1), &RIGHT, Rule::Order, Stream::Unbilled, has_later, |rows, at| {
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
    caught_in(script(1), &RIGHT, Rule::Window, Stream::Spend, any, |rows, at| rows[at].beat -= 1);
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
