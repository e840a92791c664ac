//! Leaving a stream in the log bounds memory, changes no outcome, and delays no row for events that
//! are on time.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tagline_billing::BILLING;
use tagline_stream::{JobSpec, Rehearsal};

const STREAMS: [&str; 2] = ["impressions", "clicks"];

fn start(pace_above: &str, tasks: u32) -> Rehearsal {
    let params = [("pace-above".into(), pace_above.into())].into();
    let spec = JobSpec { partitions: Some(1), tasks: Some(tasks), params, ..JobSpec::default() };
    Rehearsal::with(BILLING, &spec).unwrap()
}

#[test]
fn clicks_are_charged_to_the_end_of_the_attribution_while_impressions_are_silent() {
    let mut job = start("0", 2);
    for id in 1..=10 {
        let id = id.to_string();
        let impression = json!({"impression_id": id, "advertiser": "a", "cpc": 1, "ts": 0});
        job.send("impressions", &id, &impression);
    }
    for minute in 1..=10 {
        let id = minute.to_string();
        job.send(
            "clicks",
            &id,
            &json!({"click_id": "c", "impression_id": id, "ts": minute * 60_000}),
        );
        assert_eq!(job.take::<Value>("charges").len(), 1, "after {minute} minutes");
    }
}

/// Two hours of impressions and of clicks, each in order of time, with ids of every kind.
fn traffic(rng: &mut SmallRng) -> [Vec<Value>; 2] {
    let (mut impressions, mut clicks) = (Vec::new(), BTreeMap::new());
    for n in 0..2_000_i64 {
        let padding = ["0", "F", "z", " "][rng.random_range(0..4)].repeat(rng.random_range(0..60));
        let (id, ts) = (format!("{padding}a{n}"), 100_000 + n * 3_600);
        impressions
            .push(json!({"impression_id": id, "advertiser": padding + "é", "cpc": n, "ts": ts}));
        for click in 0..rng.random_range(0..3) {
            let ts = ts + rng.random_range(-100_000..700_000);
            let event = json!({"click_id": click.to_string(), "impression_id": id, "ts": ts});
            clicks.insert((ts, n, click), event);
        }
    }
    [impressions, clicks.into_values().collect()]
}

/// The new rows, less what depends on the order in which the ledger met its clicks.
fn news(job: &mut Rehearsal) -> Vec<String> {
    let mut rows = ["charges", "unbilled", "spend"].map(|it| job.take::<Value>(it)).concat();
    rows.iter_mut().for_each(|row| (row["seq"], row["total"]) = (Value::Null, Value::Null));
    let mut rows = Vec::from_iter(rows.iter().map(Value::to_string));
    rows.sort();
    rows
}

#[test]
fn however_the_streams_take_turns_and_the_tasks_crash_every_row_is_out_as_early_as_unpaced() {
    for seed in 0..6 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (mut free, mut paced) = (start("1GiB", 2), start("0", 1 + seed as u32 % 3));
        for job in [&mut free, &mut paced] {
            job.send("bids", "", &json!({"heartbeat": true, "ts": 100_000_000}));
        }
        let mut streams = traffic(&mut rng).map(Vec::into_iter);
        while streams.iter().any(|rest| rest.len() > 0) {
            let side = rng.random_range(0..2);
            for event in streams[side].by_ref().take(rng.random_range(0..300)) {
                free.send(STREAMS[side], "", &event);
                paced.send(STREAMS[side], "", &event);
                match rng.random_range(0..100) {
                    0 => paced.crash(),
                    1..15 => _ = paced.step(),
                    _ => {}
                }
            }
            assert!(news(&mut paced) == news(&mut free), "seed {seed}");
        }
    }
}

fn impression(id: i64, ts: i64) -> Value {
    json!({"impression_id": id.to_string(), "advertiser": "a", "cpc": 1, "ts": ts})
}

fn click(id: i64, ts: i64) -> Value {
    json!({"click_id": format!("at {ts}"), "impression_id": id.to_string(), "ts": ts})
}

fn heartbeat(ts: i64) -> Value {
    json!({"heartbeat": true, "ts": ts})
}

#[test]
fn a_heartbeat_ahead_on_impressions_costs_no_charge() {
    let mut job = start("0", 2);
    job.send("clicks", "", &heartbeat(0));
    job.send("impressions", "", &impression(0, 0));
    job.send("impressions", "", &heartbeat(120_000));
    for id in 1..=200 {
        job.run();
        job.send("impressions", "", &impression(id, id));
        job.send("clicks", "", &click(id, id + 1));
    }
    assert_eq!(job.take::<Value>("charges").len(), 200);
}

/// Impressions and clicks in order of time, but for some that are early, late or repeated, and for
/// heartbeats and bad records. `disorder` in a thousand are far from their place.
fn unruly_traffic(rng: &mut SmallRng, disorder: u32, ids: i64) -> [Vec<Value>; 2] {
    let mut sides = [Vec::new(), Vec::new()];
    for id in 0..600 {
        let (id, ts) = (id % ids, 4_000_000 + id * 12_000);
        let mut add = |rng: &mut SmallRng, side: usize, ts: i64, event: Value| {
            let spread = if rng.random_ratio(disorder, 1000) { 1_500_000 } else { 8_000 };
            sides[side].push((ts + rng.random_range(-spread / 4..spread), event));
        };
        for cpc in 0..rng.random_range(0..10_u32).div_ceil(8) {
            let mut event = impression(id, ts);
            event["cpc"] = cpc.into();
            add(rng, 0, ts, event);
        }
        for _ in 0..rng.random_range(0..4) {
            let delay = [0, 590_000, rng.random_range(0..700_000)][rng.random_range(0..3)];
            let ts = ts + delay + rng.random_range(-2_000..12_000);
            add(rng, 1, ts, click(id, ts));
        }
        for side in 0..2 {
            if rng.random_ratio(disorder, 4000) {
                let ahead = rng.random_range(0..1_200_000);
                add(rng, side, ts, heartbeat(ts + ahead));
            } else if rng.random_ratio(1, 50) {
                add(rng, side, ts, json!("bad"));
            }
        }
    }
    sides.map(|mut events| {
        events.sort_by_key(|&(place, _)| place);
        events.into_iter().map(|(_, event)| event).collect()
    })
}

/// Every click's outcome and every reject, and the sums of each window's rows.
fn bill(job: &mut Rehearsal) -> (Vec<String>, BTreeMap<String, u64>) {
    let mut sums = BTreeMap::new();
    for row in job.take::<Value>("spend") {
        for field in ["impressions", "clicks", "spend"] {
            let sum = sums.entry(format!("{field} from {}", row["window_start"])).or_default();
            *sum += row[field].as_u64().unwrap();
        }
    }
    let mut rows = news(job);
    rows.extend(job.take::<Value>("rejects").iter().map(Value::to_string));
    rows.sort();
    (rows, sums)
}

#[test]
fn pacing_changes_no_outcome_whatever_is_late_early_or_repeated() {
    compare_paced_with_free(300, i64::MAX);
}

#[test]
fn pacing_changes_no_outcome_when_ids_are_used_again_at_other_times() {
    // An id comes back after 8, 11 or 40 minutes.
    for ids in [40, 55, 200] {
        compare_paced_with_free(60, ids);
    }
}

/// The times of the clicks that are charged, when an id comes back while `clicks` has come this far.
fn charged_when_an_id_comes_back(clicks_at: i64, pace_above: &str, crashes: bool) -> Vec<Value> {
    let mut job = start(pace_above, 2);
    job.send("clicks", "", &heartbeat(0));
    // The first use of id 1 is handled at once. Under pacing that of id 2 waits in the log.
    let firsts = [impression(1, 0), heartbeat(100_000), impression(2, 100_000)];
    for event in firsts.iter().chain([&heartbeat(1_200_000)]) {
        job.send("impressions", "", event);
        job.run();
    }
    job.send("clicks", "", &click(1, 1));
    job.send("clicks", "", &heartbeat(clicks_at));
    for id in [1, 2] {
        job.run();
        if crashes {
            job.crash();
        }
        job.send("impressions", "", &impression(id, 1_200_000));
    }
    for (id, ts) in [(1, 2), (2, 100_001), (1, 900_000), (1, 1_200_001), (2, 1_200_002)] {
        job.run();
        job.send("clicks", "", &click(id, ts));
    }
    job.take::<Value>("charges").into_iter().map(|row| row["ts"].clone()).collect()
}

#[test]
fn an_id_that_comes_back_is_a_repeat_until_the_watermark_of_clicks_has_passed_its_first_use() {
    for (pace_above, crashes) in [("1GiB", false), ("0", false), ("0", true)] {
        let charged = |clicks_at| charged_when_an_id_comes_back(clicks_at, pace_above, crashes);
        assert_eq!(charged(0), [1, 100_001], "pacing above {pace_above}");
        assert_eq!(charged(605_000), [1, 100_001], "pacing above {pace_above}");
        assert_eq!(charged(605_001), [1, 100_001, 1_200_001], "pacing above {pace_above}");
        assert_eq!(charged(705_001), [1, 1_200_001, 1_200_002], "pacing above {pace_above}");
    }
}

#[test]
fn an_id_that_comes_back_with_a_leap_in_time_is_a_repeat_even_if_clicks_wait() {
    for pace_above in ["1GiB", "0"] {
        let mut job = start(pace_above, 2);
        job.send("impressions", "", &impression(1, 0));
        for ts in [1_000_000, 1_100_000, 1_200_001] {
            job.run();
            job.send("clicks", "", &click(1, ts));
        }
        job.send("impressions", "", &impression(1, 1_200_000));
        assert!(job.take::<Value>("charges").is_empty(), "pacing above {pace_above}");
    }
}

/// Plays the same unruly traffic, with so many different ids, to a job that is paced and one that is not.
fn compare_paced_with_free(seeds: u64, ids: i64) {
    for seed in 0..seeds {
        let mut rng = SmallRng::seed_from_u64(seed);
        let pace_above = ["0", "1KiB", "4KiB"][rng.random_range(0..3)];
        let mut jobs = [start("1GiB", 2), start(pace_above, rng.random_range(1..=2))];
        let disorder = [0, 3, 20, 200][rng.random_range(0..4)];
        let longest_burst = [3, 40, 400][rng.random_range(0..3)];
        let mut streams = unruly_traffic(&mut rng, disorder, ids).map(Vec::into_iter);
        let mut log_time = 0;
        while streams.iter().any(|rest| rest.len() > 0) {
            let side = rng.random_range(0..2);
            for _ in 0..rng.random_range(0..longest_burst) {
                let batch = Vec::from_iter(streams[side].by_ref().take(rng.random_range(1..5)));
                // The log's clock trails the events, so that some are dated ahead of it.
                let times = batch.iter().filter_map(|event| event["ts"].as_i64());
                log_time = log_time.max(times.min().unwrap_or(0) - rng.random_range(0..200_000));
                let values = Vec::from_iter(batch.iter().map(Value::to_string));
                for job in &mut jobs {
                    job.set_log_time(log_time);
                    let records = values.iter().map(|value| (None, Some(value.as_bytes())));
                    job.send_batch(STREAMS[side], 0, records);
                    match rng.random_range(0..100) {
                        0 => job.crash(),
                        1..5 => job.run(),
                        5..30 => _ = job.step(),
                        _ => {}
                    }
                }
            }
        }
        let [free, paced] = jobs.map(|mut job| {
            job.set_log_time(100_000_000);
            for stream in ["bids", "impressions", "clicks"] {
                job.send(stream, "", &heartbeat(100_000_000));
            }
            bill(&mut job)
        });
        let difference = free.0.iter().zip(&paced.0).find(|(free, paced)| free != paced);
        assert!(free == paced, "seed {seed}: {difference:?}");
    }
}

#[test]
fn memory_stays_bounded_while_a_silent_side_catches_up_by_its_backlog_or_at_a_leap() {
    const EVENTS: i64 = 100_000;
    const START: i64 = 1_000_000;
    let events = [impression, click];
    for (leader, leaps) in [(0, false), (0, true), (1, false), (1, true)] {
        let [free, paced] = ["1GiB", "0"].map(|pace_above| {
            let (mut job, silent) = (start(pace_above, 2), 1 - leader);
            job.send("bids", "", &heartbeat(100_000_000));
            job.send(STREAMS[silent], "", &heartbeat(START));
            for id in 0..EVENTS {
                // Some are 20 seconds late, and some come from a clock that was never set.
                let ts = match id % 100 {
                    0 => START + id * 400 - 20_000,
                    1 => 0,
                    _ => START + id * 400,
                };
                job.send(STREAMS[leader], "", &events[leader](id, ts));
            }
            job.run();
            for id in if leaps { EVENTS } else { 0 }..=EVENTS {
                job.send(STREAMS[silent], "", &events[silent](id, START + id * 400));
            }
            let mut peak_bytes = job.state_bytes();
            while job.step() {
                peak_bytes = peak_bytes.max(job.state_bytes());
            }
            peak_bytes
        });
        assert!(paced * 10 < free, "{} leads, {leaps}: {paced} against {free}", STREAMS[leader]);
    }
}

#[test]
fn ids_that_come_back_in_a_backlog_are_repeats_across_takeovers_and_leave_no_state() {
    const IDS: i64 = 3_000;
    for takeovers in 0..3 {
        let mut job = start("0", 2);
        job.send("clicks", "", &heartbeat(0));
        for round in 0..3 {
            // The last round repeats a hundredth of the first.
            for id in 0..IDS {
                let ts = (round * IDS + id) * 4_000;
                let id = if round == 2 && id % 100 == 0 { id } else { round * IDS + id };
                job.send("impressions", "", &impression(id, ts));
            }
            job.run();
            if round < takeovers {
                job.crash();
                job.run();
            }
        }
        let waiting_bytes = job.state_bytes();
        for id in (0..IDS).step_by(50) {
            let ts = (2 * IDS + id) * 4_000;
            job.send("clicks", "", &click(if id % 100 == 0 { id } else { 2 * IDS + id }, ts));
        }
        assert_eq!(job.take::<Value>("charges").len(), 30, "{takeovers} takeovers");
        for stream in ["bids", "impressions", "clicks"] {
            job.send(stream, "", &heartbeat(100_000_000));
        }
        job.run();
        let bytes = [waiting_bytes, job.state_bytes()];
        assert!(bytes.iter().all(|&it| it < 5_000), "{takeovers} takeovers: {bytes:?}");
    }
}
