//! Odd but legal traffic gives just what the contract says, however it is cut into batches, in whatever
//! order the tasks get their input, and wherever they fail.

mod contract;

use std::collections::BTreeMap;

use contract::{Model, Outcome, Sums, text};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tagline_billing::BILLING;
use tagline_stream::{Budget, CacheFile, JobSpec, Memory, Rehearsal, Scheduler, Sizes};

const STREAMS: [&str; 4] = ["bids", "impressions", "clicks", "budgets"];

/// A cache in memory.
#[derive(Default)]
struct Pages(BTreeMap<u64, Vec<u8>>);

impl CacheFile for Pages {
    fn write(&mut self, offset: u64, bytes: &[u8]) -> std::io::Result<()> {
        self.0.insert(offset, bytes.to_vec());
        Ok(())
    }

    fn read(&mut self, offset: u64, bytes: &mut [u8]) -> std::io::Result<()> {
        bytes.copy_from_slice(&self.0[&offset][..bytes.len()]);
        Ok(())
    }
}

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
            "impression_id": name(id), "click_id": name(number / 2), "price": money, "cpc": money,
            "budget": budget + number,
        });
        (event, if stream == "budgets" { advertiser } else { id })
    }
}

/// All that the job has written so far.
#[derive(Default)]
struct Outputs {
    charges: Vec<Value>,
    cutoffs: Vec<Value>,
    unbilled: BTreeMap<String, Vec<Value>>,
    sums: Sums,
    rejects: usize,
}

impl Outputs {
    fn read(&mut self, job: &mut Rehearsal) {
        self.charges.extend(job.take::<Value>("charges"));
        self.cutoffs.extend(job.take::<Value>("cutoffs"));
        self.rejects += job.take::<Value>("rejects").len();
        for row in job.take::<Value>("unbilled") {
            self.unbilled.entry(text(&row, "impression_id")).or_default().push(row);
        }
        for row in job.take::<Value>("spend") {
            let key = (text(&row, "advertiser"), row["window_start"].as_i64().unwrap());
            let fields = ["bids", "impressions", "clicks", "spend"];
            for (sum, field) in self.sums.entry(key).or_default().iter_mut().zip(fields) {
                *sum += row[field].as_u64().unwrap();
            }
        }
    }

    /// Rules 1 and 2. Unless `is_complete`, rows may be missing, but none may be early.
    fn check_clicks(&self, model: &Model, is_complete: bool) {
        let mut charges = Vec::new();
        for ((partition, id), clicks) in &model.clicks {
            let (mut unbilled, mut is_due) = (Vec::new(), true);
            for click in clicks {
                let mut row = json!({"click_id": click.id, "impression_id": id, "ts": click.ts});
                row["reason"] = match &click.outcome {
                    Outcome::Charged(advertiser, amount) => {
                        charges.push(json!([click.id, id, click.ts, advertiser, amount]));
                        continue;
                    }
                    Outcome::Duplicate => "duplicate".into(),
                    Outcome::NoImpression => {
                        is_due &= model.watermark("impressions", *partition) > click.ts;
                        "no_impression".into()
                    }
                };
                unbilled.extend(is_due.then_some(row));
            }
            let written = self.unbilled.get(id).map_or(&[][..], |it| it);
            unbilled.truncate(if is_complete { usize::MAX } else { written.len() });
            assert_eq!(written, unbilled);
        }
        let mut balance = BTreeMap::<String, i32>::new();
        charges.iter().for_each(|it| *balance.entry(it.to_string()).or_default() += 1);
        for row in &self.charges {
            let fields = ["click_id", "impression_id", "ts", "advertiser", "amount"];
            *balance.entry(json!(fields.map(|it| &row[it])).to_string()).or_default() -= 1;
        }
        balance.retain(|_, missing| *missing < 0 || (is_complete && *missing > 0));
        assert!(balance.is_empty(), "these charges are missing or too many: {balance:?}");
    }

    /// Rules 3 and 4.
    fn check_ledgers(&self, model: &Model) {
        let mut totals = BTreeMap::new();
        for row in &self.charges {
            let totals = totals.entry(text(row, "advertiser")).or_insert(vec![0]);
            totals.push(totals.last().unwrap() + row["amount"].as_u64().unwrap());
            assert_eq!(json!([row["seq"], row["total"]]), json!([totals.len() - 1, totals.last()]));
        }
        for (advertiser, budgets) in &model.budgets {
            let totals = totals.entry(advertiser.clone()).or_insert(vec![0]);
            let mut unfired = budgets.iter();
            for row in self.cutoffs.iter().filter(|it| it["advertiser"] == *advertiser) {
                let [budget, seq] = ["budget", "seq"].map(|it| row[it].as_u64().unwrap());
                assert!(unfired.any(|&it| it == budget), "{row} is out of order");
                assert!(row["total"] == totals[seq as usize] && totals[seq as usize] >= budget);
            }
            assert!(unfired.last().is_none_or(|last| Some(last) > totals.last()));
        }
    }
}

fn play(seed: u64) {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let attribution = pick(rng, &[0, 1_000, 30_000, 30_000, 600_000, i64::MAX / 1000 * 1000]);
    let lateness = pick(rng, &[0, 1_000, 5_000, 200_000]);
    let pace_above = pick(rng, &["0", "2KiB", "1GiB", "1GiB"]);
    let params = [
        ("attribution", format!("{}s", attribution / 1000)),
        ("lateness", format!("{lateness}ms")),
        ("pace-above", pace_above.into()),
    ];
    let [bids, joined, budgets] = [0; 3].map(|_| rng.random_range(1..=3));
    let widths = [bids, joined, joined, budgets];
    let spec = JobSpec {
        partitions: widths.into_iter().max(),
        tasks: Some(rng.random_range(1..=5)),
        params: params.map(|(name, value)| (name.into(), value)).into(),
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
    let (mut model, mut outputs) = (Model::new(attribution, lateness), Outputs::default());
    let mut check = |cluster: &mut Scheduler, model: &Model, is_complete| {
        outputs.read(cluster.drained());
        outputs.check_clicks(model, is_complete);
        outputs.check_ledgers(model);
        let partitions = streams[..3].iter().flat_map(|&(it, n)| (0..n).map(move |p| (it, p)));
        let sums = model.sums(partitions.map(|(it, p)| model.watermark(it, p)).min().unwrap());
        assert!(outputs.sums.keys().all(|it| sums.contains_key(it)), "a window closed early");
        if is_complete {
            assert_eq!((&outputs.sums, outputs.rejects), (&sums, model.rejects));
        }
    };
    let (mut sent, mut logged) = ([0; 4], traffic.start);
    let (longest_burst, longest_batch) = (pick(rng, &[2, 20, 100]), pick(rng, &[1, 5, 40]));
    while sent.iter().sum::<i64>() < 2_500 {
        let side = pick(rng, &[0, 1, 1, 1, 2, 2, 2, 3]);
        for _ in 0..rng.random_range(1..=longest_burst / longest_batch + 1) {
            logged = logged.max(traffic.start + sent[side] * traffic.step);
            let mut batches = vec![Vec::new(); widths[side] as usize];
            for _ in 0..rng.random_range(1..=longest_batch) {
                let (event, key) = traffic.record(STREAMS[side], sent[side], logged);
                let partition = key.rem_euclid(widths[side].into()) as usize;
                model.add(STREAMS[side], partition as u32, &event, logged);
                batches[partition].push(event.to_string());
                sent[side] += 1;
            }
            cluster.job().set_log_time(logged);
            for (partition, batch) in (0..).zip(&batches) {
                let records = batch.iter().map(|value| (None, Some(value.as_bytes())));
                cluster.job().send_batch(STREAMS[side], partition, records);
            }
            cluster.run(rng.random_range(0..20 * longest_batch));
        }
        if rng.random_ratio(longest_burst.max(longest_batch), 2_000) {
            check(&mut cluster, &model, pace_above == "1GiB");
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
    check(&mut cluster, &model, true);
}

#[test]
fn odd_traffic_is_billed_by_the_contract_in_any_schedule() {
    for seed in 0..12 {
        println!("seed {seed}");
        play(seed);
    }
}

#[test]
fn no_attribution_is_so_long_that_a_click_before_its_impression_is_charged() {
    let params = [("attribution".into(), "1000000000y".into())].into();
    let spec = JobSpec { partitions: Some(1), params, ..JobSpec::default() };
    let mut job = Rehearsal::with(BILLING, &spec).unwrap();
    let impression = json!({"impression_id": "i", "advertiser": "a", "cpc": 1, "ts": 100});
    job.send("impressions", "i", &impression);
    for ts in [99, 101] {
        job.send("clicks", "i", &json!({"click_id": "c", "impression_id": "i", "ts": ts}));
    }
    let charges = job.take::<Value>("charges");
    assert_eq!(Vec::from_iter(charges.iter().map(|it| &it["ts"])), [101]);
}
