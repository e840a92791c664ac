//! Odd but legal traffic gives just what the contract says, however it is cut into batches, in whatever
//! order the tasks get their input, and wherever they fail.

mod chains;
mod contract;
mod floors;
mod hot_id;
mod join;
mod moves;
mod outputs;
mod rounds;

use std::time::Duration;

use contract::{Limits, Model};
use outputs::Outputs;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tagline_billing::BILLING;
use tagline_stream::{Budget, JobSpec, Memory, Params, Partitioner, Rehearsal, Scheduler, Sizes};

use crate::pages::Pages;

const STREAMS: [&str; 4] = ["bids", "impressions", "clicks", "budgets"];

fn pick<T: Copy>(rng: &mut SmallRng, choices: &[T]) -> T {
    *choices.choose(rng).unwrap()
}

/// An id of up to 64 bytes, in each of the alphabets that are stored differently.
fn name(number: i64) -> String {
    let padding = ["", "0", "F", "z", "\0", "\"", "é", "😀"][number.rem_euclid(8) as usize];
    let number = number.to_string();
    padding.repeat((64 - number.len()) / padding.len().max(1)) + &number
}

/// What a seed decides about the traffic.
struct Traffic {
    rng: SmallRng,
    attribution: i64,
    /// The event time of the first record, and how far it moves on with each.
    start: i64,
    step: i64,
    /// Every time but a few is a multiple of this, so that events meet limits exactly.
    grain: i64,
    ids: i64,
    /// How many in a thousand records are far from their place.
    disorder: u32,
}

impl Traffic {
    /// The record with this number in its stream, and the number that decides its partition.
    fn record(&mut self, stream: &str, number: i64, logged: i64) -> (Value, i64) {
        let (rng, mut ts) = (&mut self.rng, self.start + number * self.step);
        if rng.random_ratio(self.disorder, 1000) {
            let far = rng.random_range(-900_000..300_000);
            ts = pick(rng, &[ts + far, ts + far, ts + far / 50, 0, -1, logged + 3_600_000]);
        }
        ts = ts / self.grain * self.grain + pick(rng, &[0, 0, 0, 1, -1]);
        let advertiser = rng.random_range(0..9);
        let reach = (self.attribution / self.step).min(500);
        let behind = [0, reach, rng.random_range(-9..=reach + 9), rng.random_range(-3..3)];
        let is_click = stream == "clicks" || rng.random_ratio(1, 10);
        let id = (number - if is_click { pick(rng, &behind) } else { 0 }) % self.ids;
        let money = pick(rng, &[0, 1, number, 1_000_000_000]);
        let budget = pick(rng, &[0, 1_000_000_000, number * 20_000_000, 10_i64.pow(15) - 9_999]);
        let is_heartbeat = rng.random_ratio(1, 30) && (ts < logged || rng.random_ratio(1, 9));
        let event = json!({
            "heartbeat": is_heartbeat, "ts": ts, "advertiser": name(advertiser), "bid_id": "b",
            "impression_id": name(id), "click_id": name(number), "price": money, "cpc": money,
            "budget": budget + number,
        });
        (event, if stream == "budgets" { advertiser } else { id })
    }
}

fn params(Limits { attribution, grace, skew, lateness }: Limits) -> Params {
    [("attribution", attribution), ("grace", grace), ("skew", skew), ("lateness", lateness)]
        .map(|(name, ms)| (name.into(), format!("{}s {}ms", ms / 1000, ms % 1000)))
        .into()
}

fn pass_age(job: &mut Rehearsal, model: &mut Model, ms: i64) {
    job.pass_age(Duration::from_millis(ms as u64));
    model.age += ms;
}

fn play(seed: u64, rescales: bool) {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let attribution = pick(rng, &[0, 1_000, 30_000, 30_000, 600_000, i64::MAX / 1000 * 1000]);
    let lateness = pick(rng, &[0, 1_000, 5_000, 200_000]);
    let (grace, skew) = (pick(rng, &[0, 10_000, 60_000, 3_600_000]), pick(rng, &[0, 1_000, 5_000]));
    let limits = Limits { attribution, grace, skew, lateness };
    let [bids, joined, budgets] = [0; 3].map(|_| rng.random_range(1..=3));
    let widths = [bids, joined, joined, budgets];
    let spec = JobSpec {
        partitions: widths.into_iter().max(),
        tasks: Some(rng.random_range(1..=5)),
        params: params(limits),
        ..JobSpec::default()
    };
    let streams = Vec::from_iter(STREAMS.into_iter().zip(widths));
    let sizes = Sizes { fingerprint_bits: pick(rng, &[7, 32]), ..Sizes::TINY };
    let budget = Budget::new(pick(rng, &[0, usize::MAX]));
    let memory = Memory::new(budget, Box::<Pages>::default(), sizes, seed);
    let job = Rehearsal::over(&streams, BILLING, &spec).unwrap().with_memory(memory);
    let mut cluster = Scheduler::new(job, seed, pick(rng, &[20, 200, 1000]));

    let mut traffic = Traffic {
        rng: SmallRng::seed_from_u64(rng.random()),
        attribution,
        start: pick(rng, &[0, 1_800_000_000_000]),
        step: pick(rng, &[10, 300, 3_000]),
        grain: pick(rng, &[1, 1_000]),
        ids: pick(rng, &[3, 40, 200, i64::MAX, i64::MAX]),
        disorder: pick(rng, &[0, 3, 30, 200]),
    };
    let (mut model, mut outputs) = (Model::new(limits), Outputs::default());
    let (mut sent, mut logged) = ([0; 4], traffic.start);
    let (longest_burst, longest_batch) = (pick(rng, &[2, 20, 100]), pick(rng, &[1, 5, 40]));
    while sent.iter().sum::<i64>() < 2_500 {
        let side = pick(rng, &[0, 1, 1, 1, 2, 2, 2, 3]);
        for _ in 0..rng.random_range(1..=longest_burst / longest_batch + 1) {
            logged = logged.max(traffic.start + sent[side] * traffic.step);
            let mut batches = vec![Vec::new(); widths[side] as usize];
            for _ in 0..rng.random_range(1..=longest_batch) {
                let (event, key) = traffic.record(STREAMS[side], sent[side], logged);
                let partition =
                    Partitioner::Murmur2.partition(name(key).as_bytes(), widths[side]) as usize;
                model.add(STREAMS[side], partition as u32, &event, logged);
                batches[partition].push(event.to_string());
                sent[side] += 1;
            }
            cluster.job().set_log_time(logged);
            for (partition, batch) in (0..).zip(&batches) {
                let records = batch.iter().map(|value| (None, Some(value.as_bytes())));
                cluster.job().send_batch(STREAMS[side], partition, records);
            }
            if rng.random_ratio(longest_batch, 60) {
                pass_age(
                    cluster.job(),
                    &mut model,
                    pick(rng, &[1, 1_000, 1_000, 10_000, 10_000, 60_000]),
                );
            }
            if rescales && !cluster.job().is_rescaling() && rng.random_ratio(longest_batch, 100) {
                cluster.job().rescale(rng.random_range(1..=9)).unwrap();
            }
            cluster.run(rng.random_range(0..20 * longest_batch));
        }
        if rng.random_ratio(longest_burst.max(longest_batch), 2_000) {
            outputs.check(cluster.drained(), &model, &streams);
        }
    }
    logged += 10_000_000;
    cluster.job().set_log_time(logged);
    let end = json!({"heartbeat": true, "ts": logged});
    for &(stream, partitions) in &streams[..3] {
        for partition in 0..partitions {
            model.add(stream, partition, &end, logged);
            cluster.job().send_batch(stream, partition, [(None, Some(end.to_string().as_bytes()))]);
            cluster.run(500);
        }
    }
    pass_age(cluster.job(), &mut model, 2 * grace + 60_000);
    outputs.check(cluster.drained(), &model, &streams);
}

/// Each seed has a thread, whose name shows in its panic.
fn play_side_by_side(seeds: std::ops::Range<u64>, play: fn(u64)) {
    std::thread::scope(|scope| {
        for seed in seeds {
            let thread = std::thread::Builder::new().name(format!("seed {seed}"));
            thread.spawn_scoped(scope, move || play(seed)).unwrap();
        }
    });
}

#[test]
fn odd_traffic_is_billed_by_the_contract_in_any_schedule() {
    play_side_by_side(0..12, |seed| play(seed, false));
}

#[test]
fn odd_traffic_is_billed_by_the_contract_through_any_number_of_rescales() {
    play_side_by_side(104..109, |seed| play(seed, true));
}

#[test]
fn no_attribution_is_so_long_that_a_click_before_its_impression_is_charged() {
    let params = [("attribution".into(), "1000000000y".into())].into();
    let spec = JobSpec { partitions: Some(1), params, ..JobSpec::default() };
    let mut job = Rehearsal::with(BILLING, &spec).unwrap();
    let impression = json!({"impression_id": "i", "advertiser": "a", "cpc": 1, "ts": 10_000});
    job.send("impressions", "i", &impression);
    for ts in [4_999, 10_001] {
        job.send("clicks", "i", &json!({"click_id": "c", "impression_id": "i", "ts": ts}));
    }
    let charges = job.take::<Value>("charges");
    assert_eq!(Vec::from_iter(charges.iter().map(|it| &it["ts"])), [10_001]);
}

#[test]
fn a_record_is_still_held_at_an_age_of_exactly_its_limit() {
    const TS: i64 = 1_800_000_000_000;
    let lengths = [0, 1, 63, 64, 1_000, 60_000];
    let event = json!({
        "impression_id": "i", "click_id": "c", "advertiser": "a", "cpc": 1, "ts": TS,
    });
    for (attribution, grace) in lengths.into_iter().flat_map(|it| lengths.map(|grace| (it, grace)))
    {
        let orders =
            [("impressions", attribution + grace, "clicks"), ("clicks", grace, "impressions")];
        for (first, age, second) in orders {
            let params = params(Limits { attribution, grace, ..Limits::default() });
            let spec = JobSpec { partitions: Some(1), params, ..JobSpec::default() };
            let mut job = Rehearsal::with(BILLING, &spec).unwrap();
            job.set_log_time(TS);
            job.send(first, "i", &event);
            for stream in [first, second] {
                job.send(stream, "i", &json!({"heartbeat": true, "ts": TS + 600_000}));
            }
            job.pass_age(Duration::from_millis(age as u64));
            job.run();
            job.send(second, "i", &event);
            let charges = job.take::<Value>("charges").len();
            assert_eq!(charges, 1, "{first} first, attribution {attribution}, grace {grace}");
        }
    }
}
