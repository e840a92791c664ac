//! Stalls, resends, wrong clocks and short room, checked row for row against a model that knows only sets.
//!
//! Traffic comes in rounds. A round is shorter than the grace, so all of its events meet, in whatever order and
//! partitions they come. Between two rounds every hold ends. What is left is what the job remembers,
//! and under an explicit grace the impressions that it keeps beyond that.
//! Under `grace=auto` a round takes 18 hours of age, so most of its events meet in the archive.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tagline_billing::{BILLING, BILLING_2};
use tagline_stream::{
    Budget, Fullness, JobSpec, Memory, Partitioner, Rehearsal, RescaleSpec, Scheduler, Sizes,
};

use super::{pick, play_side_by_side};
use crate::pages::Pages;
use crate::placement::{START, heartbeats, partitioned_by, send};

const MINUTE_MS: i64 = 60_000;
const ATTRIBUTION_MS: i64 = 20_000;
const PAUSE_MS: i64 = 2 * MINUTE_MS;
const ROUNDS: usize = 14;
/// A charge is forgotten in the fifth round after its own at the earliest.
const SHORT_HORIZON_ROUNDS: usize = 5;

/// The job's grace, and the ages and horizons that go with it.
#[derive(Clone, Copy, PartialEq)]
struct Pace {
    grace: &'static str,
    /// A round has up to six of these.
    step: Duration,
    pause: Duration,
    horizons: [&'static str; 2],
}

const QUICK: Pace = Pace {
    grace: "10s",
    step: Duration::from_secs(1),
    pause: Duration::from_millis(PAUSE_MS as u64),
    horizons: ["9m", "1day"],
};
const SLOW: Pace = Pace {
    grace: "auto",
    step: Duration::from_hours(3),
    pause: Duration::from_hours(27),
    horizons: ["9days", "60days"],
};

/// An impression, and what has become of it.
#[derive(Clone, Copy)]
struct Ad {
    ts: i64,
    /// Whether its producer's clock is fast. It is then held for longer than a round.
    is_ahead: bool,
    was_shown: bool,
    /// The last round in which it was shown to a job that may keep it beyond an explicit grace.
    kept_from: Option<usize>,
    /// Whether the job has taken it then, and has had no shortage since.
    is_safe: bool,
    is_charged: bool,
}

impl Ad {
    fn new(ts: i64, is_ahead: bool) -> Self {
        Self { ts, is_ahead, was_shown: false, kept_from: None, is_safe: false, is_charged: false }
    }
}

/// How many copies of each of an ad's events one round has.
#[derive(Clone, Copy)]
struct Copies {
    impressions: usize,
    clicks: usize,
    /// Those that are just outside the attribution.
    late_clicks: usize,
}

#[derive(Default)]
struct Model {
    ads: Vec<Ad>,
    /// Rule 6 lets the job refuse an impression that is no later than this.
    floor: i64,
    /// The latest `ts` of an impression in an earlier round.
    latest_shown: i64,
    /// Whether a task may run version 2 in this round.
    is_old_version: bool,
    /// Whether a click may come when its impression is archived.
    has_archive: bool,
    round: usize,
    /// For how many rounds the job keeps an impression beyond its explicit grace, if it has one.
    kept_rounds: Option<usize>,
    lacks_room: bool,
}

impl Model {
    /// Whether the job still has the impression from an earlier round, if that is certain either way.
    fn is_kept(&self, ad: Ad) -> Option<bool> {
        match ad.kept_from.map(|it| self.round - it).zip(self.kept_rounds) {
            Some((rounds, most)) if rounds < most => {
                (ad.is_safe && !self.lacks_room).then_some(true)
            }
            Some((rounds, most)) if rounds == most => None,
            _ => Some(false),
        }
    }

    /// Whether the rules leave it open if these events are charged.
    fn is_open(&self, ad: Ad, copies: Copies) -> bool {
        let may_be_held = ad.was_shown && (ad.is_ahead || ad.ts <= self.floor);
        let is_whole = copies.impressions > 0;
        ad.is_ahead && (!is_whole || copies.late_clicks > 0)
            || !is_whole && !ad.is_charged && self.is_kept(ad).is_none()
            || !ad.is_charged && if is_whole { ad.ts <= self.floor } else { may_be_held }
    }

    /// How the rows of the ad's clicks begin, and then those of its late clicks.
    fn take(&mut self, id: usize, copies: Copies) -> Vec<&'static str> {
        let is_kept = self.is_kept(self.ads[id]);
        let (ad, mut rows) = (&mut self.ads[id], Vec::new());
        let unmatched = |row| if self.is_old_version { "unbilled no_impression" } else { row };
        let (row, late_row) = match copies.impressions {
            _ if ad.ts <= self.floor && (ad.was_shown || copies.impressions > 0) => {
                ("unbilled", "unbilled no_impression")
            }
            1.. => {
                if copies.clicks > 0 && !std::mem::replace(&mut ad.is_charged, true) {
                    rows.push("charged");
                }
                let late_row = match self.has_archive {
                    true => "unbilled no_impression",
                    false => unmatched("unbilled no_impression outside_attribution"),
                };
                ("unbilled duplicate", late_row)
            }
            // It has been charged, so either way it must not be again.
            0 if is_kept.is_none() => ("unbilled", "unbilled no_impression"),
            0 if is_kept == Some(true) => {
                if copies.clicks > 0 && !std::mem::replace(&mut ad.is_charged, true) {
                    rows.push("charged");
                }
                ("unbilled duplicate", "unbilled no_impression")
            }
            0 if ad.was_shown => ("unbilled no_impression expired", "unbilled no_impression"),
            0 if ad.ts - ATTRIBUTION_MS > self.latest_shown => {
                [unmatched("unbilled no_impression not_seen"); 2].into()
            }
            0 => ["unbilled no_impression"; 2].into(),
        };
        if copies.impressions > 0 {
            (ad.was_shown, ad.kept_from) = (true, self.kept_rounds.map(|_| self.round));
            ad.is_safe = !self.is_old_version && ad.ts > self.floor;
        }
        rows.resize(copies.clicks, row);
        rows.extend(vec![late_row; copies.late_clicks]);
        rows
    }

    fn end_round(&mut self, logged: i64) {
        self.ads.iter_mut().for_each(|it| it.is_safe &= !self.lacks_room);
        let shown = self.ads.iter().filter(|it| it.was_shown);
        self.latest_shown = shown.map(|it| it.ts).max().unwrap_or(0);
        if self.is_old_version {
            self.floor = self.latest_shown.min(logged);
        }
    }
}

/// The rows of each ad, in the order of [`Model::take`].
type Rows<T> = BTreeMap<usize, Vec<T>>;

/// Adds some ads, and chooses the events of one round. Gives those in any order, and the rows that are due.
fn plan_round(
    model: &mut Model,
    rng: &mut SmallRng,
    [now, logged]: [i64; 2],
) -> (Vec<(&'static str, Value)>, Rows<&'static str>) {
    let (old_ads, mut events, mut due) = (model.ads.len(), Vec::new(), Rows::new());
    for _ in 0..rng.random_range(10..60) {
        let is_ahead = rng.random_ratio(1, 20);
        let stall = pick(rng, &[1_000, 1_000, 3 * MINUTE_MS, 40 * MINUTE_MS]);
        let ts = if is_ahead { logged + 10 * MINUTE_MS } else { now - rng.random_range(0..stall) };
        model.ads.push(Ad::new(ts, is_ahead));
    }
    let resent_percent = pick(rng, &[0, 10, 100]);
    for id in 0..model.ads.len() {
        let [impressions, clicks, late_clicks] =
            [&[0, 1, 1, 1, 2][..], &[0, 1, 1, 3], &[0, 0, 0, 1]].map(|it| pick(rng, it));
        let (ad, copies) = (model.ads[id], Copies { impressions, clicks, late_clicks });
        if id < old_ads && !rng.random_ratio(resent_percent, 100) || model.is_open(ad, copies) {
            continue;
        }
        let click = |name, ts| ("clicks", json!({"impression_id": id, "click_id": name, "ts": ts}));
        let shown = json!({"impression_id": id, "advertiser": id % 5, "cpc": id, "ts": ad.ts});
        events.extend(vec![("impressions", shown); impressions]);
        events.extend(vec![click("fitting", ad.ts + id as i64 % 3 * ATTRIBUTION_MS / 2); clicks]);
        events.extend(vec![click("late", ad.ts + ATTRIBUTION_MS + 1); late_clicks]);
        due.extend(Some((id, model.take(id, copies))).filter(|(_, rows)| !rows.is_empty()));
    }
    events.shuffle(rng);
    (events, due)
}

fn take_rows(job: &mut Rehearsal) -> Rows<String> {
    let mut all = Vec::new();
    for row in ["charges", "unbilled"].into_iter().flat_map(|it| job.take::<Value>(it)) {
        let text = |field: &str| row[field].as_str().unwrap_or_default().to_owned();
        let id: usize = text("impression_id").parse().unwrap();
        let outcome = match row.get("amount") {
            Some(amount) => Some("charged".into()).filter(|_| amount == id).expect("its own cpc"),
            None => format!("unbilled {} {}", text("reason"), text("cause")),
        };
        all.push((id, text("click_id"), outcome));
    }
    all.sort_unstable();
    let mut rows = Rows::<String>::new();
    all.into_iter().for_each(|(id, _, outcome)| rows.entry(id).or_default().push(outcome));
    rows
}

fn start(rng: &mut SmallRng, is_old_version: bool) -> Scheduler {
    let params = [("attribution", "20s"), ("grace", "10s")];
    let params = params.map(|(name, value)| (name.into(), value.into())).into();
    let (partitions, tasks) = (Some(rng.random_range(2..5)), Some(rng.random_range(2..7)));
    let spec = JobSpec { partitions, tasks, params, ..JobSpec::default() };
    let job = match is_old_version {
        true => Rehearsal::in_format(21, &[], BILLING_2, &spec),
        false => Rehearsal::with(BILLING, &spec),
    };
    let sizes = Sizes { fingerprint_bits: pick(rng, &[7, 32]), ..Sizes::TINY };
    let budget = Budget::new(pick(rng, &[0, usize::MAX]));
    let memory = Memory::new(budget, Box::<Pages>::default(), sizes, rng.random());
    Scheduler::new(job.unwrap().with_memory(memory), rng.random(), pick(rng, &[20, 200, 1000]))
}

fn rescale(job: &mut Rehearsal, rng: &mut SmallRng) {
    let spec = RescaleSpec {
        tasks: Some(rng.random_range(2..8)),
        input_partitions: Some(job.partitions("clicks") + u32::from(rng.random_ratio(1, 3))),
        ..partitioned_by(pick(rng, &Partitioner::ALL))
    };
    job.rescale_with(&spec).unwrap();
}

/// Sends one round's events as producers with any partitioner would, while tasks crash and are rescaled. The job
/// may hear meanwhile that disks are short of room.
fn send_round(
    cluster: &mut Scheduler,
    rng: &mut SmallRng,
    events: &[(&str, Value)],
    (step, shortage): (Duration, Option<Fullness>),
) {
    let rescale_at = rng.random_range(0..3 * events.len().max(1));
    for (at, (stream, event)) in events.iter().enumerate() {
        if at == rescale_at && !cluster.is_rolling_out() {
            rescale(cluster.job(), rng);
        }
        let (job, key) = (cluster.job(), event["impression_id"].to_string());
        let placer = pick(rng, &Partitioner::ALL);
        send(job, stream, placer.partition(key.as_bytes(), job.partitions(stream)), event);
        if at % (events.len() / 6 + 1) == 0 {
            job.pass_age(step);
            cluster.run(if step > QUICK.step { rng.random_range(0..3_000) } else { 0 });
        }
        if let Some(fullness) = shortage.filter(|_| rng.random_ratio(1, 20)) {
            cluster.job().announce_shortage(fullness);
        }
        cluster.run(rng.random_range(0..30));
    }
    while cluster.is_rolling_out() {
        cluster.run(100);
    }
    let job = cluster.drained();
    job.run();
    assert!(!job.is_rescaling());
}

/// Lets every hold end, and gives the rows of the round.
fn pause(cluster: &mut Scheduler, pace: Pace, logged: i64) -> Rows<String> {
    let job = cluster.drained();
    heartbeats(job, logged);
    job.run();
    job.pass_age(pace.pause);
    job.run();
    take_rows(job)
}

/// Under `when-full=shorten`, full disks may cost any charge. Each click must still get one row, and no ad two charges.
fn resend_all_to_full_disks(
    cluster: &mut Scheduler,
    rng: &mut SmallRng,
    model: &mut Model,
    (pace, mut logged): (Pace, i64),
) {
    cluster.drained().upgrade_with(BILLING, &[("when-full", "shorten")]).unwrap();
    let new = Ad::new(logged, false);
    model.ads.extend([new; 50]);
    for _ in 0..2 {
        let pairs = model.ads.iter().enumerate().flat_map(|(id, ad)| {
            let event = json!({"impression_id": id, "click_id": "c", "advertiser": 1, "cpc": id, "ts": ad.ts});
            [("impressions", event.clone()), ("clicks", event)]
        });
        let mut events = Vec::from_iter(pairs);
        events.shuffle(rng);
        send_round(cluster, rng, &events, (pace.step, Some(Fullness::Full)));
        logged += 15 * MINUTE_MS;
        let rows = pause(cluster, pace, logged);
        for (id, ad) in model.ads.iter_mut().enumerate() {
            let [row] = &rows[&id][..] else { panic!("ad {id} got {:?}", rows[&id]) };
            let was_charged = row == "charged" && std::mem::replace(&mut ad.is_charged, true);
            assert!(!was_charged, "ad {id} was charged twice");
        }
    }
}

fn play(seed: u64, pace: Pace) {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let upgrade_round = pick(rng, &[None, None, Some(1), Some(4)]);
    // A floor that wrong clocks have lifted refuses all that follows, so only a job that forgets nothing gets those.
    let [has_short_horizon, lacks_room, has_clock_steps] = [0, 1, 2].map(|it| seed % 3 == it);
    let params =
        [("horizon", pace.horizons[usize::from(!has_short_horizon)]), ("grace", pace.grace)];
    let (mut cluster, mut model) = (start(rng, upgrade_round.is_some()), Model::default());
    let (mut log_times, mut logged, mut lead) = (Vec::new(), START, 0);
    let mut most_archived = 0;
    for round in 0..ROUNDS {
        model.is_old_version = Some(round) <= upgrade_round;
        if !model.is_old_version && has_clock_steps && rng.random_ratio(1, 4) {
            lead = 25 * MINUTE_MS - lead;
        }
        // The log's time does not go back with the clocks.
        let now = START + round as i64 * PAUSE_MS + lead;
        logged = logged.max(now);
        log_times.push(logged);
        cluster.job().set_log_time(logged);
        if let Some(forgotten) =
            round.checked_sub(SHORT_HORIZON_ROUNDS).filter(|_| has_short_horizon)
        {
            model.floor = model.floor.max(log_times[forgotten]);
        }
        let shortage = pick(rng, &[None, None, Some(Fullness::NearlyFull), Some(Fullness::Full)]);
        let shortage = shortage.filter(|_| lacks_room && round > upgrade_round.unwrap_or(0));
        if shortage.is_some() {
            model.floor = model.floor.max(log_times[round - 1]);
        }
        let kept_rounds = if has_short_horizon { SHORT_HORIZON_ROUNDS } else { ROUNDS };
        let keeps = pace == QUICK && round >= upgrade_round.unwrap_or(0);
        (model.round, model.kept_rounds) = (round, keeps.then_some(kept_rounds));
        model.lacks_room = shortage.is_some();
        model.has_archive = pace == SLOW && round > upgrade_round.unwrap_or(0);
        let (events, due) = plan_round(&mut model, rng, [now, logged]);
        let (first, rest) = events.split_at(events.len() / 2);
        if round == upgrade_round.unwrap_or(0) {
            first.iter().for_each(|(stream, event)| send(cluster.job(), stream, 0, event));
            cluster.run(rng.random_range(0..2_000));
            cluster.job().raise_format();
            cluster.roll_out(|job| job.upgrade_with(BILLING, &params)).unwrap();
            send_round(&mut cluster, rng, rest, (QUICK.step, None));
        } else {
            // A shortage leaves only an hour of the grace.
            let step = if model.has_archive && shortage.is_none() { pace.step } else { QUICK.step };
            send_round(&mut cluster, rng, &events, (step, shortage));
        }
        most_archived = most_archived.max(cluster.job().archive_bytes());

        logged = logged.max(now + PAUSE_MS);
        let is_upgraded = round >= upgrade_round.unwrap_or(0);
        let mut rows = pause(&mut cluster, if is_upgraded { pace } else { QUICK }, logged);
        for (id, due) in due {
            let rows = rows.remove(&id).unwrap_or_default();
            let is_right = rows.len() == due.len()
                && rows.iter().zip(&due).all(|(row, start)| row.starts_with(start));
            assert!(is_right, "in round {round}, ad {id} got {rows:?} and not {due:?}");
        }
        assert!(rows.is_empty(), "in round {round}, these rows have no clicks: {rows:?}");
        model.end_round(log_times[round]);
    }
    assert!(model.ads.iter().filter(|it| it.is_charged).count() > 100 && most_archived > 0);
    if lacks_room {
        resend_all_to_full_disks(&mut cluster, rng, &mut model, (pace, logged));
    }
}

#[test]
fn stalled_and_resent_events_are_billed_as_the_model_says_through_crashes_rescales_and_the_upgrade()
{
    play_side_by_side(0..18, |seed| play(seed, QUICK));
}

#[test]
fn so_are_they_when_hours_pass_between_the_events_of_a_pair() {
    play_side_by_side(18..24, |seed| play(seed, SLOW));
}
