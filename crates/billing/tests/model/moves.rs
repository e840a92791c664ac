//! Ids that are used again and clicks that are sent again, while state moves and is archived and tasks crash.
//!
//! What a click finds must not depend on where its impression is stored. So every run must give the rows of a model that
//! knows only a list of impressions for each id, just as a run does that never rescales.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tagline_billing::BILLING;
use tagline_stream::{
    Budget, JobSpec, Memory, Partitioner, Rehearsal, RescaleSpec, Scheduler, Sizes,
};

use super::{pick, play_side_by_side};
use crate::pages::Pages;
use crate::placement::{START, heartbeats, partitioned_by};

/// Time passes in these steps. Each is over the attribution and the skew, so a click matches only one impression.
const STEP_MS: i64 = 25 * 60_000;
/// After so many, an impression is over the attribution and an hour old, and its id can be used again.
const YOUNG_STEPS: i64 = 3;

struct Ad {
    ts: i64,
    is_charged: bool,
}

/// A job with the default attribution, and the rows that it owes.
struct Market {
    cluster: Scheduler,
    now: i64,
    ads: BTreeMap<u32, Vec<Ad>>,
    due: Vec<String>,
}

impl Market {
    fn new(seed: u64, params: &[(&str, &str)], sizes: Sizes, crashes_per_mille: u32) -> Self {
        let params = params.iter().map(|&(name, value)| (name.into(), value.into())).collect();
        let spec = JobSpec { partitions: Some(2), tasks: Some(3), params, ..JobSpec::default() };
        let memory = Memory::new(Budget::new(0), Box::<Pages>::default(), sizes, seed);
        let mut job = Rehearsal::with(BILLING, &spec).unwrap().with_memory(memory);
        job.set_log_time(START);
        let cluster = Scheduler::new(job, seed, crashes_per_mille);
        Self { cluster, now: START, ads: BTreeMap::new(), due: Vec::new() }
    }

    /// An impression's price tells which of its id's it is.
    fn show(&mut self, id: u32) {
        let (ads, ts) = (self.ads.entry(id).or_default(), self.now);
        let event = json!({"impression_id": id, "advertiser": 1, "cpc": ads.len(), "ts": ts});
        self.cluster.job().send("impressions", &id.to_string(), &event);
        if ads.last().is_none_or(|last| ts - last.ts >= YOUNG_STEPS * STEP_MS) {
            ads.push(Ad { ts, is_charged: false });
        }
    }

    fn click(&mut self, id: u32, number: usize) {
        let Some(ad) = self.ads.get_mut(&id).and_then(|it| it.get_mut(number)) else { return };
        let event = json!({"impression_id": id, "click_id": number, "ts": ad.ts});
        self.cluster.job().send("clicks", &id.to_string(), &event);
        self.due.push(match std::mem::replace(&mut ad.is_charged, true) {
            true => format!("{id} {number} duplicate"),
            false => format!("{id} {number} {number}"),
        });
    }

    /// Logs that time has passed, and leaves it to the caller to run the job.
    fn pass(&mut self, steps: i64) {
        self.check();
        self.now += steps * STEP_MS;
        let job = self.cluster.drained();
        heartbeats(job, self.now);
        job.run();
        job.pass_age(Duration::from_millis((steps * STEP_MS) as u64));
    }

    #[track_caller]
    fn check(&mut self) {
        let job = self.cluster.drained();
        let rows = ["charges", "unbilled"].map(|it| job.take::<Value>(it)).concat();
        let text = |row: &Value| {
            let fields = ["impression_id", "click_id", "amount", "reason"].map(|it| row.get(it));
            let words = fields.into_iter().flatten().map(|it| it.to_string().replace('"', ""));
            Vec::from_iter(words).join(" ")
        };
        let mut rows = Vec::from_iter(rows.iter().map(text));
        rows.sort_unstable();
        self.due.sort_unstable();
        assert_eq!(rows, std::mem::take(&mut self.due));
    }

    fn click_all_twice(&mut self) {
        for _ in 0..2 {
            let counts = Vec::from_iter(self.ads.iter().map(|(&id, ads)| (id, ads.len())));
            counts.into_iter().for_each(|(id, count)| (0..count).for_each(|it| self.click(id, it)));
            self.pass(YOUNG_STEPS);
        }
    }
}

fn play(seed: u64, rescales: bool) {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let (fingerprint_bits, segment_blocks) = (pick(rng, &[7, 32]), pick(rng, &[2, 8, 1000]));
    let archive_period_ms = pick(rng, &[2_000, 240_000, 2 * STEP_MS]);
    let sizes = Sizes { fingerprint_bits, segment_blocks, archive_period_ms, ..Sizes::TINY };
    // An explicit grace must lose no more. Under a short horizon, only the impressions' own marks prevent a second charge.
    let params = pick(rng, &[&[][..], &[("horizon", "1s")], &[("grace", "1h")]]);
    let mut market = Market::new(seed, params, sizes, pick(rng, &[20, 200]));
    let ids = pick(rng, &[10, 100]);
    while market.now < START + 30 * STEP_MS {
        (0..rng.random_range(0..ids)).for_each(|_| market.show(rng.random_range(0..ids)));
        market.cluster.drained().run();
        for _ in 0..rng.random_range(0..ids) {
            market.click(rng.random_range(0..ids), rng.random_range(0..5));
            market.cluster.run(rng.random_range(0..30));
        }
        market.pass(pick(rng, &[1, 1, 2, 3]));
        market.cluster.run(rng.random_range(0..1_500));
        let job = market.cluster.job();
        let spec = RescaleSpec {
            tasks: Some(rng.random_range(2..6)),
            input_partitions: Some(job.partitions("clicks") + u32::from(rng.random_ratio(1, 4))),
            ..partitioned_by(pick(rng, &Partitioner::ALL))
        };
        if rng.random_ratio(1, 2) && rescales {
            job.rescale_with(&spec).unwrap();
        }
        market.cluster.run(rng.random_range(0..10_000));
        market.cluster.drained().run();
    }
    market.click_all_twice();
    assert!(market.cluster.job().archive_bytes() > 0);
}

#[test]
fn ids_that_are_used_again_are_billed_as_the_model_says() {
    play_side_by_side(0..4, |seed| play(seed, false));
}

#[test]
fn so_are_they_through_any_moves_and_crashes() {
    play_side_by_side(0..12, |seed| play(seed, true));
}

/// Each id has two impressions. A charged copy of the second is due for the archive, which has its uncharged one.
fn about_to_archive() -> Market {
    let sizes = Sizes { segment_blocks: 4, ..Sizes::TINY };
    let mut market = Market::new(1, &[], sizes, 0);
    for _ in 0..2 {
        (0..40).for_each(|id| market.show(id));
        market.pass(YOUNG_STEPS);
    }
    (0..20).for_each(|id| market.click(id, 1));
    (40..80).for_each(|id| market.show(id));
    market.pass(YOUNG_STEPS);
    market
}

/// The run that never rescales. Gives the number of steps until its last segment is saved.
fn archive_in_peace() -> u64 {
    let mut market = about_to_archive();
    let job = market.cluster.job();
    let mut sizes = vec![job.archive_bytes()];
    while job.step() {
        sizes.push(job.archive_bytes());
    }
    let writes = Vec::from_iter((1..sizes.len()).filter(|&at| sizes[at] > sizes[at - 1]));
    assert!(writes.len() > 2, "the archive grew only at the steps {writes:?}");
    market.click_all_twice();
    writes[writes.len() - 1] as u64 + 1
}

/// The partitioner changes so many steps into that. Says whether the move lasted until the crash.
fn move_with_crash(steps_before: u64, crash_step: u32) -> bool {
    let mut market = about_to_archive();
    let job = market.cluster.job();
    (0..steps_before).for_each(|_| _ = job.step());
    job.rescale_with(&partitioned_by(Partitioner::Crc32)).unwrap();
    let has_lasted = (0..crash_step).all(|_| job.step() && job.is_rescaling());
    job.crash();
    job.run();
    market.click_all_twice();
    has_lasted
}

#[test]
fn a_crash_at_any_step_of_a_move_that_begins_at_any_step_of_a_segment_changes_no_outcome() {
    play_side_by_side(0..archive_in_peace() + 1, |steps_before| {
        let steps = (0..).take_while(|&step| move_with_crash(steps_before, step)).count();
        assert!(steps > 10, "the move took only {steps} steps");
    });
}
