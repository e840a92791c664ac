//! One impression id with a host of waiting clicks: no commit is large, no impression goes through them
//! all again, and every click has the outcome and the place that the rules give it.

use std::collections::VecDeque;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tagline_billing::BILLING;
use tagline_stream::{JobSpec, Pulse, Rehearsal};

const ATTRIBUTION: i64 = 100;
const START: i64 = 1_000_000;
const FAR_AHEAD: i64 = 2 * START;

fn start() -> Rehearsal {
    let params = [("attribution", "100ms"), ("lateness", "0s")];
    let params = params.map(|(name, value)| (name.into(), value.into())).into();
    let spec = JobSpec { partitions: Some(1), params, ..JobSpec::default() };
    Rehearsal::with(BILLING, &spec).unwrap()
}

fn send(job: &mut Rehearsal, stream: &str, values: impl IntoIterator<Item = Value>) {
    let values = Vec::from_iter(values.into_iter().map(|value| value.to_string()));
    for batch in values.chunks(500) {
        job.send_batch(stream, 0, batch.iter().map(|value| (None, Some(value.as_bytes()))));
    }
}

fn click(number: usize, ts: i64) -> Value {
    json!({"click_id": number.to_string(), "impression_id": "hot", "ts": ts})
}

fn impression(ts: i64) -> Value {
    json!({"impression_id": "hot", "advertiser": "a", "cpc": 1, "ts": ts})
}

fn heartbeat(ts: i64) -> Value {
    json!({"heartbeat": true, "ts": ts})
}

fn number(row: &Value) -> usize {
    row["click_id"].as_str().unwrap().parse().unwrap()
}

/// Has `trigger` release 40,000 clicks, with a takeover after every few commits.
fn check_release_in_small_commits(first_ts: i64, trigger: &[Value], charged: usize) {
    const CLICKS: usize = 40_000;
    let mut job = start();
    send(&mut job, "clicks", (0..CLICKS).map(|n| click(n, if n == 0 { first_ts } else { START })));
    send(&mut job, "impressions", [heartbeat(START)]);
    job.run();
    send(&mut job, "impressions", trigger.iter().cloned());
    for _ in 0..3 {
        (0..4).for_each(|_| _ = job.step());
        job.crash();
    }
    job.run();
    let largest = job.stored().map(|slice| slice.data.len()).max().unwrap();
    assert!(largest < 1 << 20, "one commit wrote a slice of {largest} bytes");
    assert!(job.take::<Value>("unbilled").iter().map(number).eq(charged..CLICKS));
    assert_eq!(job.take::<Value>("charges").len(), charged);
}

#[test]
fn clicks_that_a_watermark_frees_are_released_in_small_commits() {
    check_release_in_small_commits(FAR_AHEAD, &[heartbeat(FAR_AHEAD + 1)], 0);
}

#[test]
fn clicks_that_an_impression_frees_are_released_in_small_commits() {
    check_release_in_small_commits(START, &[impression(START)], 1);
}

/// The work that 1,000 impressions cause behind 10,000 clicks, none of which they match.
fn check_work_of_impressions(events: impl Fn(i64) -> Vec<Value>) {
    let mut job = start();
    send(&mut job, "impressions", [heartbeat(START)]);
    send(&mut job, "clicks", (0..10_000).map(|n| click(n, [FAR_AHEAD, 0][n % 2])));
    job.run();
    send(&mut job, "impressions", (0..1_000).flat_map(events));
    let visits = Pulse::beats_during(|| job.run());
    assert!(visits < 100_000, "the clicks were visited {visits} times");
}

#[test]
fn stale_repeats_of_an_impression_do_not_go_through_its_waiting_clicks() {
    check_work_of_impressions(|_| vec![impression(0)]);
}

#[test]
fn nor_do_repeats_that_each_come_just_before_they_expire() {
    check_work_of_impressions(|n| {
        vec![impression(START + n - ATTRIBUTION), heartbeat(START + n + 1)]
    });
}

/// The rules for one id, with the watermark of `clicks` far ahead.
#[derive(Default)]
struct Model {
    watermark: i64,
    /// The time of the last impression that was no repeat, and whether it has been charged.
    held: Option<(i64, bool)>,
    /// Each click's number and time, and whether it is a duplicate.
    waiting: VecDeque<(usize, i64, bool)>,
    charged: Vec<usize>,
    unbilled: Vec<(usize, bool)>,
}

impl Model {
    /// Says whether the click is still to get an `unbilled` row.
    fn offer(&mut self, (number, ts, is_duplicate): &mut (usize, i64, bool)) -> bool {
        let Some((from, is_charged)) = &mut self.held else { return true };
        if (*from..=*from + ATTRIBUTION).contains(ts) {
            *is_duplicate = std::mem::replace(is_charged, true);
            self.charged.extend((!*is_duplicate).then_some(*number));
            return *is_duplicate;
        }
        true
    }

    fn click(&mut self, number: usize, ts: i64) {
        let mut click = (number, ts, false);
        if self.offer(&mut click) {
            self.waiting.push_back(click);
        }
        self.advance(self.watermark);
    }

    fn impression(&mut self, ts: i64) {
        if self.held.is_none() {
            self.held = Some((ts, false));
            let mut waiting = std::mem::take(&mut self.waiting);
            waiting.retain_mut(|click| click.1 < self.watermark || self.offer(click));
            self.waiting = waiting;
        }
        self.advance(ts);
    }

    fn advance(&mut self, to: i64) {
        self.watermark = self.watermark.max(to);
        self.held.take_if(|it| it.0 + ATTRIBUTION < self.watermark);
        while let Some(click) = self.waiting.pop_front_if(|it| it.2 || it.1 < self.watermark) {
            self.unbilled.push((click.0, click.2));
        }
    }
}

#[test]
fn long_queues_with_reused_ids_and_takeovers_are_billed_by_the_rules_and_leave_no_state() {
    for seed in 0..12 {
        let (mut rng, mut job) = (SmallRng::seed_from_u64(seed), start());
        let (mut model, mut clicks) = (Model { watermark: START, ..Model::default() }, 0);
        send(&mut job, "clicks", [heartbeat(FAR_AHEAD)]);
        send(&mut job, "impressions", [heartbeat(START)]);
        let spread = [300, 3_000, 30_000][seed as usize % 3];
        for _ in 0..400 {
            let now = model.watermark;
            match rng.random_range(0..20) {
                0 => job.crash(),
                1..3 => {
                    let count = 1 << rng.random_range(0..11);
                    let times = (0..count).map(|_| now + rng.random_range(-50..spread));
                    let batch = Vec::from_iter((clicks..).zip(times));
                    batch.iter().for_each(|&(number, ts)| model.click(number, ts));
                    send(&mut job, "clicks", batch.iter().map(|&(number, ts)| click(number, ts)));
                    clicks += count;
                }
                3..11 => {
                    let ts = now + rng.random_range(-ATTRIBUTION - 20..20);
                    model.impression(ts);
                    send(&mut job, "impressions", [impression(ts)]);
                }
                11..16 => {
                    model.advance(now + rng.random_range(0..80));
                    send(&mut job, "impressions", [heartbeat(model.watermark)]);
                }
                _ => (0..5).for_each(|_| _ = job.step()),
            }
        }
        model.advance(FAR_AHEAD);
        for stream in ["impressions", "bids"] {
            send(&mut job, stream, [heartbeat(FAR_AHEAD)]);
        }
        let charged = Vec::from_iter(job.take::<Value>("charges").iter().map(number));
        assert_eq!(charged, model.charged, "seed {seed}");
        let unbilled = job.take::<Value>("unbilled");
        let unbilled = unbilled.iter().map(|row| (number(row), row["reason"] == "duplicate"));
        assert!(unbilled.eq(model.unbilled), "seed {seed}");
        assert!(job.state_bytes() < 500, "seed {seed} left {} bytes", job.state_bytes());
    }
}
