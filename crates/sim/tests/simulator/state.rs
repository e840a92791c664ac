//! Tasks that take over with their state still in the log, and that have next to no memory for it.

mod short_lives;

use tagline_log::{Answer, Query, Seek, Stamp};
use tagline_metadata::Phase;
use tagline_sim::{Deployment, RecordingClient, Setup, Shape, SharedHistory, WorkerId, World, ms};

const SHAPE: Shape = Shape { nodes: 3, shards: 2, replicas: 3 };
const SETUP: Setup = Setup { partitions: 1, tasks: 2, is_ahead: true, ballast_bytes: 0 };
const STARTED_EARLY: &str = "replaying only the recent markers";
const FETCHED: &str = "fetched a block of state";

struct Scene {
    world: World,
    job: Deployment,
    worker: WorkerId,
    paid: usize,
}

impl Scene {
    /// The job with several sealed indexes, whose entries later payments will recall.
    fn new(cache_fault_chance: f64) -> Self {
        Self::with(|job| job.cramp_memory(cache_fault_chance))
    }

    fn with(adjust: impl FnOnce(&mut Deployment)) -> Self {
        let mut world = World::new(SHAPE, 1);
        let mut job = Deployment::new(&mut world, SETUP);
        adjust(&mut job);
        let worker = job.hire(&mut world);
        let mut scene = Self { world, job, worker, paid: 0 };
        scene.hand_over(worker);
        (0..20).for_each(|_| scene.pay_and_wait(20));
        scene
    }

    fn hand_over(&mut self, heir: WorkerId) {
        self.job.tasks().into_iter().for_each(|task| self.job.assign(task, heir));
        self.job.brief(&mut self.world, heir);
        self.worker = heir;
    }

    /// Kills or freezes the worker, and gives its tasks to a new one.
    fn lose(&mut self, is_killed: bool) {
        match is_killed {
            true => self.job.kill(&mut self.world, self.worker),
            false => self.world.pause(self.worker),
        }
        let heir = self.job.hire(&mut self.world);
        self.hand_over(heir);
    }

    fn pay(&mut self, payments: usize) {
        for _ in 0..payments {
            self.job.pay(&mut self.world, 0, self.paid as u32 % 2);
            self.paid += 1;
        }
    }

    fn is_done(&mut self) -> bool {
        self.job.progress(&mut self.world).0 >= self.paid
    }

    fn pay_and_wait(&mut self, payments: usize) {
        self.pay(payments);
        while !self.is_done() {
            assert!(self.world.now() < ms(60_000), "the payments never came out");
            self.world.run_for(ms(1));
        }
    }

    fn count(&self, mark: &str) -> u64 {
        self.world.coverage().count(mark)
    }

    #[track_caller]
    fn finish(mut self) {
        self.world.parties().into_iter().for_each(|party| self.world.resume(party));
        assert_eq!(self.job.finish(&mut self.world), []);
    }
}

#[test]
fn a_successor_runs_before_it_has_fetched_any_entry() {
    let mut scene = Scene::new(0.0);
    scene.lose(true);
    let (first, heir) = (scene.job.tasks()[0], scene.worker);
    while scene
        .job
        .report(&mut scene.world, heir, first)
        .is_none_or(|it| it.phase != Phase::Running)
    {
        scene.world.step();
    }
    assert!(scene.count(STARTED_EARLY) > 0 && scene.count(FETCHED) == 0);

    scene.pay_and_wait(4);
    assert!(scene.count(FETCHED) > 0);
    assert_eq!(scene.count("restoring the task from the log"), 0);
    scene.finish();
}

#[test]
fn a_successor_replays_only_what_the_last_marker_needs_although_nothing_was_trimmed() {
    let mut world = World::new(SHAPE, 1);
    let mut job = Deployment::new(&mut world, Setup { ballast_bytes: 1500, ..SETUP });
    job.cramp_memory(0.0);
    let worker = job.hire(&mut world);
    let mut scene = Scene { world, job, worker, paid: 9000 };
    (0..9000).for_each(|number| scene.job.pay(&mut scene.world, 0, number % 300));
    scene.hand_over(worker);
    scene.pay_and_wait(0);

    let lost_at = scene.world.now();
    scene.lose(true);
    scene.pay_and_wait(1);
    let took = scene.world.now() - lost_at;
    assert!(took < ms(1500), "the takeover took {took:?}");
    scene.finish();
}

#[test]
fn successors_whose_reads_must_take_turns_get_through_their_backlogs() {
    for bytes in [2_000, 20_000] {
        let mut scene = Scene::with(|job| {
            job.cramp_memory(0.0);
            job.limit_unread_bytes(bytes);
        });
        for is_killed in [true, false] {
            scene.lose(is_killed);
            scene.pay_and_wait(200);
        }
        scene.finish();
    }
}

#[test]
fn a_successor_reports_its_progress_while_it_restores() {
    let mut scene = Scene::new(0.0);
    scene.lose(true);
    let (first, heir, mut counts) = (scene.job.tasks()[0], scene.worker, Vec::new());
    loop {
        let report = scene.job.report(&mut scene.world, heir, first).unwrap_or_default();
        if report.phase == Phase::Running {
            break;
        }
        counts.push(report.restored_slices);
        scene.world.step();
    }
    counts.dedup();
    assert!(counts.len() > 1 && counts.is_sorted(), "{counts:?}");
    scene.finish();
}

#[test]
fn a_successor_may_die_or_freeze_at_every_step_from_its_fence_to_its_first_commit() {
    for (steps, is_killed) in (0..).flat_map(|steps| [(steps, true), (steps, false)]) {
        let mut scene = Scene::new(0.0);
        scene.lose(true);
        scene.pay(4);
        (0..steps).for_each(|_| scene.world.step());
        if scene.is_done() {
            return assert!(steps > 20 && scene.count(FETCHED) > 0, "there were {steps} steps");
        }
        scene.lose(is_killed);
        scene.pay_and_wait(4);
        scene.finish();
    }
}

#[test]
fn a_worker_may_die_or_freeze_at_every_step_of_logging_an_index() {
    for (steps, is_killed) in (0..).flat_map(|steps| [(steps, true), (steps, false)]) {
        let mut scene = Scene::new(0.0);
        // These fill enough blocks for an index, which goes in the marker of the next payment.
        scene.pay_and_wait(30);
        scene.pay(1);
        (0..steps).for_each(|_| scene.world.step());
        if scene.is_done() {
            return assert!(steps > 20, "there were only {steps} steps");
        }
        scene.lose(is_killed);
        scene.pay_and_wait(4);
        scene.finish();
    }
}

#[test]
fn a_cache_that_is_full_wiped_and_damaged_costs_only_restarts() {
    let mut scene = Scene::new(0.01);
    (0..100).for_each(|_| scene.pay_and_wait(4));
    assert!(
        scene.count("cache lost or changed") > 0 && scene.count("cannot write to the cache") > 0
    );
    scene.finish();
}

#[test]
fn a_job_that_does_not_announce_its_keys_is_restored_in_full_and_goes_on() {
    let mut scene = Scene::new(0.0);
    scene.lose(true);
    scene.job.forget_to_prefetch(&mut scene.world, scene.worker);
    scene.pay_and_wait(4);
    assert_eq!(scene.count("had not announced"), 1);
    scene.finish();
}

/// How many markers the log retains for the keeper of the accounts, as each of several lives of this length begins.
fn retained_in_lives_of(mut scene: Scene, life_ms: u64, lives: usize) -> Vec<u64> {
    let (tag, history) = (scene.job.changelog(scene.job.tasks()[1]), SharedHistory::default());
    let user = scene.world.launch(|topology, seed| RecordingClient::new(&history, topology, seed));
    let live = |_| {
        scene.lose(true);
        let calls = [Query::Seek(tag, Seek::Offset(0)), Query::LastThrough(tag, Stamp::MAX)]
            .map(|query| scene.world.client(user).call(tag.anchor(), query));
        let end = scene.world.now() + ms(life_ms);
        while scene.world.now() < end {
            scene.pay(1);
            scene.world.run_for(ms(20));
        }
        let [first, last] = calls.map(|call| match &history.borrow()[call].answer {
            Some((_, Ok(Answer::Found(Some(marker))))) => *marker,
            other => panic!("no marker was found: {other:?}"),
        });
        last.end_offset() - first.offset
    };
    let retained = (0..lives).map(live).collect();
    scene.finish();
    retained
}

#[test]
fn a_task_trims_its_changelog_however_short_its_lives_are() {
    // The state is two accounts throughout, and the keeper saves 50 markers a second.
    for life_ms in [300, 1000, 2500] {
        let retained = retained_in_lives_of(Scene::new(0.0), life_ms, 20);
        let most = *retained.iter().max().unwrap();
        assert!(most <= 150, "each life leaves more than the last: {retained:?}");
    }
}

#[test]
fn short_lives_neither_cut_a_jobs_history_short_nor_keep_it_for_ever() {
    let scene = Scene::with(|job| {
        job.cramp_memory(0.0);
        job.keep_history(ms(3000));
    });
    // That history is 150 markers, and the lives save 1,500 in all.
    let retained = retained_in_lives_of(scene, 500, 60);
    assert!(retained[20..].iter().all(|it| (150..500).contains(it)), "{retained:?}");
}
