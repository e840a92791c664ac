//! The job while its watermarks catch up after a leap of the clocks, with takeovers.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tagline_billing::BILLING;
use tagline_stream::{Budget, JobSpec, Memory, Rehearsal, Sizes};

use crate::pages::Pages;

const SEEDS: u64 = 60;
const STREAMS: [&str; 2] = ["impressions", "clicks"];
const IMPRESSIONS: usize = 0;
const CLICKS: usize = 1;
const ATTRIBUTION: i64 = 100_000;
const LATENESS: i64 = 5_000;
const MINUTE: i64 = 60_000;
const START: i64 = 10_000_000;

/// A record of `impressions` or of `clicks`.
#[derive(Clone, Copy)]
struct Record {
    side: usize,
    /// A heartbeat has none.
    id: Option<u32>,
    ts: i64,
    /// An impression's `cpc`, or a click's id. No two records have the same.
    number: u64,
}

impl Record {
    fn value(self) -> Value {
        let Self { id, ts, number, .. } = self;
        let Some(id) = id else { return json!({"heartbeat": true, "ts": ts}) };
        let (id, click_id) = (id.to_string(), number.to_string());
        json!({"impression_id": id, "advertiser": "a", "cpc": number, "click_id": click_id, "ts": ts})
    }
}

/// One pair of partitions, as the rules have it with no grace. The job holds no record for less.
#[derive(Default)]
struct Model {
    watermarks: [i64; 2],
    /// Each id's latest impression that was no repeat, and whether it has been charged.
    held: BTreeMap<u32, (Record, bool)>,
    unmatched: Vec<Record>,
    /// The number of each charged impression, and that of its click.
    charges: BTreeMap<u64, u64>,
}

impl Model {
    fn apply(&mut self, record: Record, logged: i64) {
        let Record { side, id, ts, .. } = record;
        if let Some(id) = id {
            let watermark = self.watermarks[IMPRESSIONS].min(self.watermarks[CLICKS]);
            self.held.retain(|_, (first, _)| first.ts + ATTRIBUTION >= watermark);
            if side == CLICKS {
                self.offer(id, record);
            } else if let Entry::Vacant(place) = self.held.entry(id) {
                place.insert((record, false));
                let watermark = self.watermarks[IMPRESSIONS];
                let is_waiting = |click: &mut Record| click.id == Some(id) && click.ts >= watermark;
                for click in Vec::from_iter(self.unmatched.extract_if(.., is_waiting)) {
                    self.offer(id, click);
                }
            }
        }
        let counts_as = if id.is_some() { ts.min(logged) } else { ts };
        self.watermarks[side] = self.watermarks[side].max(counts_as - LATENESS);
    }

    fn offer(&mut self, id: u32, click: Record) {
        match self.held.get_mut(&id) {
            Some((first, is_charged)) if (0..=ATTRIBUTION).contains(&(click.ts - first.ts)) => {
                if !std::mem::replace(is_charged, true) {
                    self.charges.insert(first.number, click.number);
                }
            }
            _ => self.unmatched.push(click),
        }
    }
}

fn start(rng: &mut SmallRng) -> Rehearsal {
    let params = [("grace", "0s"), ("skew", "0s"), ("attribution", "100s")];
    let params = params.map(|(name, value)| (name.into(), value.into())).into();
    let spec = JobSpec { partitions: Some(1), tasks: Some(2), params, ..JobSpec::default() };
    let job = Rehearsal::with(BILLING, &spec).unwrap();
    let memory = Memory::new(Budget::new(0), Box::<Pages>::default(), Sizes::TINY, 7);
    if rng.random() { job.with_memory(memory) } else { job }
}

fn send(job: &mut Rehearsal, stream: &str, partition: usize, values: &[Value]) {
    let values = Vec::from_iter(values.iter().map(Value::to_string));
    job.send_batch(stream, partition as u32, values.iter().map(|it| (None, Some(it.as_bytes()))));
}

fn disturb(job: &mut Rehearsal, rng: &mut SmallRng) {
    match rng.random_range(0..100) {
        0..5 => job.crash(),
        5..20 => job.run(),
        20..60 => _ = job.step(),
        _ => {}
    }
}

/// The numbers of each new charge's impression and click.
fn take_charges(job: &mut Rehearsal) -> Vec<(u64, u64)> {
    let number = |row: &Value| row["click_id"].as_str().unwrap().parse().unwrap();
    let rows = job.take::<Value>("charges");
    Vec::from_iter(rows.iter().map(|row| (row["amount"].as_u64().unwrap(), number(row))))
}

#[test]
fn watermarks_that_catch_up_cost_no_charge_and_make_no_row_early() {
    for seed in 0..SEEDS {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (mut job, mut model) = (start(rng), Model::default());
        let (mut times, mut next_id, mut number, mut logged) = ([START; 2], 0, 0, START);
        let (mut shown, mut clicks, mut unbilled) = (Vec::new(), 0, 0);
        let mut lead_s = rng.random_range(120..400);
        job.set_log_time(START);
        send(&mut job, "bids", 0, &[json!({"heartbeat": true, "ts": START + 50 * MINUTE})]);
        for _ in 0..20 {
            let side = rng.random_range(0..2);
            for _ in 0..rng.random_range(1..20) {
                times[side] += rng.random_range(0..20) * 1_000;
                let far = if rng.random_ratio(1, 10) { rng.random_range(-200..200) } else { 0 };
                let ts = times[side] + far * 1_000;
                let id = rng.random_ratio(9, 10).then(|| match side {
                    IMPRESSIONS => next_id,
                    // That of an impression of about its time, or of one that is yet to come.
                    _ => {
                        shown.partition_point(|&at| at < ts - 30_000) as u32
                            + rng.random_range(0..3)
                    }
                });
                if side == IMPRESSIONS && id.is_some() {
                    next_id += 1;
                    shown.push(times[side]);
                }
                clicks += usize::from(side == CLICKS && id.is_some());
                (number, logged) = (number + 1, logged.max(times[side]));
                lead_s -= rng.random_range(0..=lead_s.min(2));
                let record = Record { side, id, ts, number };
                model.apply(record, logged);
                job.set_log_time(logged);
                job.set_clock_lead(lead_s, lead_s);
                send(&mut job, STREAMS[side], 0, &[record.value()]);
                disturb(&mut job, rng);
            }
            job.pass_age(Duration::from_secs(5));
            job.idle(rng.random_range(0..100));
            for row in job.take::<Value>("spend") {
                let end = row["window_start"].as_i64().unwrap() + MINUTE;
                assert!(
                    model.watermarks.iter().all(|&it| it >= end),
                    "seed {seed}: {row} is early"
                );
            }
            for row in job.take::<Value>("unbilled") {
                let is_due = row["ts"].as_i64().unwrap() < model.watermarks[IMPRESSIONS];
                assert!(is_due || row["reason"] == "duplicate", "seed {seed}: {row} is early");
                unbilled += 1;
            }
        }
        // These are no later than the clocks, so only catching up brings the last rows.
        let last = logged + 10 * MINUTE;
        job.set_log_time(last);
        job.set_clock_lead(700, 700);
        for stream in STREAMS {
            send(&mut job, stream, 0, &[json!({"heartbeat": true, "ts": last})]);
        }
        job.pass_age(Duration::from_secs(60));
        job.idle(1_500);
        let charges = take_charges(&mut job);
        let charged = BTreeSet::from_iter(charges.iter().map(|it| it.0));
        assert_eq!(charged.len(), charges.len(), "seed {seed}: an impression is charged twice");
        assert!(model.charges.keys().all(|it| charged.contains(it)), "seed {seed}: one is lost");
        unbilled += job.take::<Value>("unbilled").len();
        assert_eq!(charges.len() + unbilled, clicks, "seed {seed}");
    }
}
