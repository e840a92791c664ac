//! A job's age clock, against two shards that answer as each test has them.

use std::collections::BTreeMap;

use tagline_log::{Answer, Command, Failure, Fullness, Move, ShardId, Tag, Ticked};
use tagline_metadata::protocol::decode;
use tagline_metadata::ticker::{Reading, Ticker};
use tagline_metadata::{Catalog, Change, Job};

use crate::world::{World, plan};

const SHARDS: [ShardId; 2] = [ShardId(1), ShardId(2)];

struct Scene {
    catalog: Catalog,
    ticker: Ticker,
    shards: BTreeMap<ShardId, Ticked>,
    /// What each second does to the first shard, and to the second. With `false`, it does not answer.
    behaviours: [fn(&mut Ticked) -> bool; 2],
    /// The readings that the first shard has stored.
    stored: Vec<Reading>,
    /// How many ticks have had a notice of a shortage.
    notices: usize,
    others: Vec<Command>,
}

fn idle(shard: &mut Ticked) -> bool {
    shard.uptime_ms += 1000;
    true
}

fn busy(shard: &mut Ticked) -> bool {
    shard.intake.took_input_ms = Some(shard.uptime_ms);
    idle(shard)
}

fn closed(shard: &mut Ticked) -> bool {
    shard.intake.closed_ms = Some(shard.uptime_ms);
    idle(shard)
}

fn refusing_a_fast_clock(shard: &mut Ticked) -> bool {
    shard.intake.refused_ahead_ms = Some(shard.uptime_ms);
    idle(shard)
}

impl Scene {
    fn new() -> Self {
        Self::after(5)
    }

    fn after(seconds: u64) -> Self {
        let (mut world, mut plan) = (World::founded(3, 3, 1), plan(1, 0));
        plan.streams[0].homes = SHARDS.into();
        (plan.tasks[0].streams, plan.tasks[0].partitions) = (vec![0], vec![0, 1]);
        world.start(plan).unwrap();
        let (ticker, shards, stored, notices, others) = Default::default();
        let catalog = world.catalog.clone();
        let mut scene =
            Self { catalog, ticker, shards, behaviours: [busy; 2], stored, notices, others };
        scene.run(seconds);
        scene
    }

    /// Lets so many seconds pass, and gives the age that has passed in them.
    fn run(&mut self, seconds: u64) -> u64 {
        let before_ms = self.last().passed_ms;
        for _ in 0..seconds {
            let answers =
                [0, 1].map(|it| self.behaviours[it](self.shards.entry(SHARDS[it]).or_default()));
            self.ticker.handle_tick(&self.catalog);
            while let Some((call, command)) = self.ticker.poll_call() {
                let answer =
                    answers[usize::from(call.shard.0 - 1)].then(|| self.apply(call.shard, command));
                self.ticker.handle_answer(call, answer.ok_or(Failure::Unknown));
            }
        }
        self.last().passed_ms - before_ms
    }

    fn apply(&mut self, id: ShardId, command: Command) -> Answer {
        let Command::Tick(tick) = command else {
            self.others.push(command);
            return Answer::Done;
        };
        self.notices +=
            usize::from(Reading::decode(&tick.data).is_some_and(|it| it.1.shortage.is_some()));
        self.stored.extend(decode::<Reading>(&tick.data).filter(|_| id == SHARDS[0]));
        let shard = self.shards.get_mut(&id).unwrap();
        shard.peak_ms = shard.peak_ms.max(tick.time_ms);
        Answer::Ticked(shard.clone())
    }

    fn last(&self) -> Reading {
        self.stored.last().copied().unwrap_or_default()
    }
}

#[test]
fn age_stands_still_while_any_one_shard_takes_no_producers_and_goes_on_afterwards() {
    let without_a_leader = |_: &mut Ticked| false;
    let unable_to_commit = |shard: &mut Ticked| !idle(shard);
    for trouble in [closed, without_a_leader, unable_to_commit] {
        let mut scene = Scene::new();
        assert_eq!(scene.run(100), 100_000);
        let stored = scene.stored.len();
        scene.behaviours[1] = trouble;
        assert!(scene.run(100) <= 1000 && scene.stored.len() <= stored + 1);
        scene.behaviours[1] = idle;
        assert!((97_000..=100_000).contains(&scene.run(100)));
    }
}

#[test]
fn a_producer_that_is_refused_for_its_clock_stops_age_only_while_no_other_is_taken() {
    let mut scene = Scene::new();
    scene.behaviours[1] = refusing_a_fast_clock;
    assert_eq!(scene.run(100), 100_000);
    scene.behaviours[0] = idle;
    assert!(scene.run(100) <= 1000);
}

#[test]
fn an_idle_job_has_a_third_of_the_ticks_and_each_bound_covers_the_next_three() {
    let mut scene = Scene::new();
    for pause in [9, 12, 15, 400] {
        let (stored, mut passed_ms) = (scene.stored.len(), 0);
        for (behaviour, seconds) in [(idle as fn(&mut Ticked) -> bool, pause), (busy, 10)] {
            scene.behaviours = [behaviour; 2];
            passed_ms += scene.run(seconds);
        }
        assert_eq!(passed_ms, 1000 * (pause + 10));
        assert!(scene.stored.len() - stored <= 21 + pause as usize / 3);
    }
    assert!(scene.stored.windows(4).all(|it| it[3].passed_ms <= it[0].bound_ms));
}

#[test]
fn no_time_counts_until_a_partition_that_moved_past_the_first_tick_has_had_another() {
    let mut scene = Scene::after(2);
    assert_eq!(scene.stored.len(), 1);
    let ([to, from], number) = (SHARDS, scene.catalog.version + 1);
    let tags = scene.catalog.streams.values().filter_map(|stream| stream.tag(1)).collect();
    let what = Move { number, from, to, writers: Vec::new(), tags };
    scene.catalog.apply(&Change::MoveBegun(what.into()));
    scene.catalog.apply(&Change::MoveEnded(number, true));

    scene.run(3);
    assert_eq!(Vec::from_iter(scene.stored.iter().map(|it| it.passed_ms)), [0, 0, 1000]);
}

#[test]
fn a_new_ticker_goes_on_from_the_last_reading_and_counts_no_time_before_its_own() {
    let mut scene = Scene::new();
    scene.run(100);
    scene.shards.values_mut().for_each(|shard| shard.uptime_ms += 3_600_000);
    scene.ticker = Ticker::default();
    assert!((7_000..=10_000).contains(&scene.run(10)));
}

#[test]
fn ticks_are_held_for_a_task_that_has_never_run_before_any_are_trimmed() {
    let others = Scene::new().others;
    let [Command::Hold(holds), Command::Hold(_), Command::Trim(_), Command::Trim(_)] = &others[..]
    else {
        panic!("{others:?}");
    };
    assert_eq!(holds.len(), 1);
}

#[test]
fn a_job_is_told_of_full_disks_only_while_it_runs() {
    let mut scene = Scene::new();
    scene.shards.values_mut().for_each(|it| it.fullness = Some(Fullness::Full));
    for running in [false, true] {
        let job = scene.catalog.jobs.values().next().unwrap();
        scene.catalog.apply(&Change::Job(Job { running, ..Job::clone(job) }.into()));
        scene.run(20);
        assert_eq!(scene.notices > 0, running);
    }
}

#[test]
fn after_a_restore_a_job_behind_another_awaits_input_until_a_client_writes_to_the_first() {
    let mut world = World::founded(3, 3, 1);
    for (name, streams) in [("first", ["raw", "sales"]), ("second", ["sales", "sums"])] {
        let mut plan = plan(1, 0);
        (plan.name, plan.tasks[0].streams, plan.tasks[0].partitions) =
            (name.into(), vec![0], vec![0]);
        plan.streams.iter_mut().zip(streams).for_each(|(it, name)| it.name = name.into());
        world.start(plan).unwrap();
    }
    world.catalog.apply(&Change::Format(tagline_log::FORMAT));
    let (catalog, mut ticker, mut uptime_ms) = (&world.catalog, Ticker::default(), 0);
    let mut second_awaits_input = |written: &[&str]| {
        let is_written =
            |tag: &Tag| written.contains(&&*catalog.stream_in(tag.space()).unwrap().name);
        let mut awaits_input = None;
        for _ in 0..20 {
            uptime_ms += 1000;
            ticker.handle_tick(catalog);
            while let Some((call, command)) = ticker.poll_call() {
                let Command::Tick(tick) = command else { continue };
                if tick.space == catalog.job("second").unwrap().ticks().space() {
                    awaits_input =
                        Reading::decode(&tick.data).map(|it| it.1.awaits_input).or(awaits_input);
                }
                let is_written_since_restore = Some(tick.inputs.iter().any(is_written));
                let ticked = Ticked { uptime_ms, is_written_since_restore, ..Ticked::default() };
                ticker.handle_answer(call, Ok(Answer::Ticked(ticked)));
            }
        }
        awaits_input
    };
    assert_eq!(second_awaits_input(&["sales"]), Some(true));
    assert_eq!(second_awaits_input(&["sales", "raw"]), Some(false));
}
