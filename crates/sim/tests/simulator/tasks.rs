//! Tasks that die, freeze and are replaced at the worst moments. Every scenario ends by judging
//! the job's whole output against its input.

use tagline_log::{Answer, Counters, NodeId, Query, ShardId, Tag};
use tagline_metadata::{JobId, Phase};
use tagline_sim::{
    Deployment, Program, RecordingClient, Setup, Shape, SharedHistory, Stop, WorkerId, World, ms,
};

/// Two data shards, led by nodes 2 and 3. Each has a task of either stage.
const SHAPE: Shape = Shape { nodes: 3, shards: 3, replicas: 3 };
const SETUP: Setup = Setup { partitions: 2, tasks: 4, is_ahead: true, ballast_bytes: 0 };

struct Scene {
    world: World,
    job: Deployment,
    /// It has every task at first.
    first: WorkerId,
}

impl Scene {
    /// The job, running and with some state.
    fn new(setup: Setup) -> Self {
        let mut world = World::new(SHAPE, 1);
        let mut job = Deployment::new(&mut world, setup);
        let first = job.hire(&mut world);
        let mut scene = Self { world, job, first };
        scene.hand_all_to(first);
        scene.pay_and_wait(4);
        scene
    }

    fn hire(&mut self) -> WorkerId {
        self.job.hire(&mut self.world)
    }

    fn hand_all_to(&mut self, worker: WorkerId) {
        self.job.tasks().into_iter().for_each(|task| self.job.assign(task, worker));
        self.job.brief(&mut self.world, worker);
    }

    /// Hands every task to a new worker, and tells nobody else.
    fn replace(&mut self) -> WorkerId {
        let heir = self.hire();
        self.hand_all_to(heir);
        heir
    }

    fn standby(&mut self) -> WorkerId {
        let standby = self.hire();
        self.job.tasks().into_iter().for_each(|task| self.job.stand_by(task, standby));
        self.job.brief(&mut self.world, standby);
        self.wait_until(|it| it.is_all(standby, Phase::Following));
        standby
    }

    /// One payment to each of so many accounts, through each partition.
    fn pay(&mut self, accounts: u32) {
        for (partition, account) in (0..2).flat_map(|it| (0..accounts).map(move |to| (it, to))) {
            self.job.pay(&mut self.world, partition, account);
        }
    }

    fn pay_and_wait(&mut self, accounts: u32) {
        let due = self.entries() + 2 * accounts as usize;
        self.pay(accounts);
        self.wait_until(|it| it.entries() >= due);
    }

    fn entries(&mut self) -> usize {
        self.job.progress(&mut self.world).0
    }

    fn windows(&mut self) -> usize {
        self.job.progress(&mut self.world).1
    }

    fn is_all(&mut self, worker: WorkerId, phase: Phase) -> bool {
        let mut reports =
            self.job.tasks().into_iter().map(|it| self.job.report(&mut self.world, worker, it));
        reports.all(|report| report.is_some_and(|it| it.phase == phase))
    }

    /// The sum of a counter over the data shards.
    fn total(&self, counter: fn(Counters) -> u64) -> u64 {
        let led = |shard| self.world.replica(self.world.leader(shard)?, shard);
        [1, 2].map(ShardId).into_iter().filter_map(led).map(|it| counter(it.counters)).sum()
    }

    /// The local tags on which some task of a job's generation has a hold.
    fn partitions_held_by(&mut self, job: JobId) -> Vec<Tag> {
        let history = SharedHistory::default();
        let user = self.world.launch(|it, seed| RecordingClient::new(&history, it, seed));
        let calls = [1, 2].map(|shard| self.world.client(user).call(ShardId(shard), Query::List));
        self.wait_until(|it| it.world.client(user).is_settled());
        let tags = calls.into_iter().flat_map(|call| match &history.borrow()[call].answer {
            Some((_, Ok(Answer::Tags(tags)))) => tags.clone(),
            other => panic!("{other:?}"),
        });
        let held = tags.filter(|it| it.holds.iter().any(|it| JobId::of_holder(it.0) == job));
        held.map(|it| it.tag).filter(|tag| !tag.is_shared() && !tag.is_ticks()).collect()
    }

    fn zombies_refused(&self) -> u64 {
        self.total(|it| it.zombies_refused)
    }

    #[track_caller]
    fn wait_until(&mut self, mut is_done: impl FnMut(&mut Self) -> bool) {
        let deadline = self.world.now() + ms(30_000);
        while !is_done(self) {
            assert!(self.world.now() < deadline, "it never happened");
            self.world.run_for(ms(1));
        }
    }

    #[track_caller]
    fn finish(mut self) {
        self.world.heal();
        self.world.parties().into_iter().for_each(|party| self.world.resume(party));
        assert_eq!(self.job.finish(&mut self.world), []);
    }

    /// The two ways to lose a worker. A frozen one wakes when its heir has committed.
    fn lose(mut self, worker: WorkerId, is_killed: bool) {
        match is_killed {
            true => self.job.kill(&mut self.world, worker),
            false => self.world.pause(worker),
        }
        let heir = self.replace();
        self.wait_until(|it| it.is_all(heir, Phase::Running));
        self.pay_and_wait(2);
        self.world.resume(worker);
        self.world.run_for(ms(50));
        self.finish();
    }
}

/// Plays `begin`, and loses the worker that it names after each single event until `is_over`.
fn at_every_step(begin: fn(&mut Scene) -> WorkerId, is_over: fn(&mut Scene, WorkerId) -> bool) {
    for steps in 0.. {
        for is_killed in [true, false] {
            let mut scene = Scene::new(SETUP);
            let worker = begin(&mut scene);
            (0..steps).for_each(|_| scene.world.step());
            if is_over(&mut scene, worker) {
                return assert!(steps > 20, "there were only {steps} steps");
            }
            scene.lose(worker, is_killed);
        }
    }
}

#[test]
fn a_worker_may_die_or_freeze_at_every_step_of_a_commit() {
    let pay = |scene: &mut Scene| {
        scene.job.pay(&mut scene.world, 0, 1);
        scene.first
    };
    at_every_step(pay, |scene, _| scene.entries() > 8);
}

#[test]
fn a_worker_may_die_or_freeze_at_every_step_of_a_takeover() {
    let take_over = |scene: &mut Scene| {
        scene.pay(2);
        scene.replace()
    };
    at_every_step(take_over, |scene, heir| scene.is_all(heir, Phase::Running));
}

#[test]
fn a_standby_may_die_or_freeze_at_every_step_of_its_promotion() {
    let promote = |scene: &mut Scene| {
        let standby = scene.standby();
        scene.pay(2);
        scene.hand_all_to(standby);
        standby
    };
    at_every_step(promote, |scene, heir| scene.is_all(heir, Phase::Running));
}

#[test]
fn a_standby_that_is_taken_away_and_given_back_while_its_thread_is_busy_reports_again() {
    let mut scene = Scene::new(SETUP);
    let (standby, task) = (scene.standby(), scene.job.tasks()[0]);
    scene.world.run_for(ms(2500));
    scene.job.hang(&mut scene.world, standby, task, ms(100));
    let duties = std::mem::take(scene.job.duties_of(standby));
    scene.job.brief(&mut scene.world, standby);
    scene.world.run_for(ms(20));
    *scene.job.duties_of(standby) = duties;
    scene.job.brief(&mut scene.world, standby);
    scene.wait_until(|it| it.is_all(standby, Phase::Following));
}

#[test]
fn two_zombies_with_a_change_of_log_leader_between_them_are_both_refused() {
    let mut scene = Scene::new(SETUP);
    let mut zombies = vec![scene.first];
    for leader in [NodeId(2), NodeId(3)] {
        // Its markers are held up in the network, and arrive long after it was replaced.
        let zombie = *zombies.last().unwrap();
        scene.world.nodes().for_each(|node| scene.world.cut(zombie, node));
        scene.pay(4);
        scene.world.run_for(ms(50));
        scene.world.stop(leader, Stop::Kill);
        scene.world.start(leader).unwrap();
        zombies.push(scene.replace());
        scene.wait_until(|it| it.entries() == 8 * zombies.len());
    }
    assert_eq!(scene.zombies_refused(), 0);
    scene.world.heal();
    scene.wait_until(|it| it.world.coverage().count("replaced by a later instance") >= 4);
    assert!(scene.zombies_refused() >= 4);
    scene.finish();
}

#[test]
fn a_worker_that_fences_only_after_it_was_replaced_does_not_unseat_its_successor() {
    let mut scene = Scene::new(SETUP);
    let sleeper = scene.hire();
    scene.world.pause(sleeper);
    scene.hand_all_to(sleeper);
    let successor = scene.replace();
    scene.wait_until(|it| it.is_all(successor, Phase::Running));

    scene.world.resume(sleeper);
    scene.wait_until(|it| it.zombies_refused() >= 4);
    scene.pay_and_wait(4);
    for task in scene.job.tasks() {
        let instance = |worker| scene.job.report(&mut scene.world, worker, task).unwrap().instance;
        assert_eq!([sleeper, successor].map(instance), [0, 2]);
    }
    scene.finish();
}

#[test]
fn a_restore_from_a_follower_that_lags_waits_for_the_last_marker() {
    // A session's reads take turns between the two followers, so either is made to come first.
    let has_waited = [false, true].map(|skips_a_turn| {
        let mut scene = Scene::new(SETUP);
        // Node 1 follows both data shards. It hears from their leaders, and applies nothing.
        scene.world.slow_disk(NodeId(1), ms(2000));
        scene.pay_and_wait(4);
        scene.job.kill(&mut scene.world, scene.first);
        let heir = scene.replace();
        if skips_a_turn {
            scene.world.client(heir).session().call(ShardId::CONTROL, Query::Time);
        }
        scene.world.run_for(ms(500));
        let has_waited = !scene.is_all(heir, Phase::Running);

        scene.world.slow_disk(NodeId(1), ms(0));
        scene.pay_and_wait(4);
        scene.finish();
        has_waited
    });
    assert!(has_waited.contains(&true));
}

#[test]
fn a_standby_that_slept_through_a_trim_starts_again_rather_than_skip_the_gap() {
    let mut scene = Scene::new(Setup { ballast_bytes: 4000, ..SETUP });
    let standby = scene.standby();
    scene.world.isolate(standby);
    for _ in 0..100 {
        scene.pay_and_wait(6);
    }
    scene.world.run_for(ms(3000));

    scene.job.kill(&mut scene.world, scene.first);
    scene.hand_all_to(standby);
    scene.world.heal();
    scene.pay_and_wait(6);
    assert!(scene.world.coverage().count("trimmed past") > 0);
    scene.finish();
}

#[test]
fn a_task_lets_its_input_be_trimmed_only_once_its_marker_is_saved() {
    let mut scene = Scene::new(SETUP);
    scene.world.run_for(ms(3000));
    // The worker's tasks on the second shard can still read from the first, but not commit.
    scene.world.cut(scene.first, NodeId(3));
    for _ in 0..2 {
        (0..4).for_each(|account| scene.job.pay(&mut scene.world, 0, account));
        scene.world.run_for(ms(20));
    }
    scene.world.run_for(ms(3000));
    assert!(scene.entries() < 16);

    scene.job.kill(&mut scene.world, scene.first);
    scene.replace();
    scene.wait_until(|it| it.entries() == 16);
    scene.finish();
}

#[test]
fn a_window_that_closes_in_pieces_survives_a_crash_between_any_two() {
    let mut scene = Scene::new(SETUP);
    scene.pay_and_wait(6000);
    scene.job.close_input(&mut scene.world);
    let (mut worker, mut crashes) = (scene.first, 0);
    while scene.windows() < 6000 {
        // The worker dies the moment that a piece commits, before it can send the rest.
        let before = scene.total(|it| it.bytes);
        while scene.total(|it| it.bytes) < before + 1000 && scene.windows() < 6000 {
            assert!(scene.world.now() < ms(30_000), "the window never closed");
            scene.world.step();
        }
        scene.job.kill(&mut scene.world, worker);
        scene.world.run_for(ms(20));
        crashes += usize::from((100..6000).contains(&scene.windows()));
        worker = scene.replace();
    }
    assert!(crashes >= 2, "the window closed all at once");
    scene.finish();
}

#[test]
fn a_watermark_does_not_overtake_the_counts_that_it_covers() {
    for is_ahead in [true, false] {
        let mut scene = Scene::new(Setup { is_ahead, ..SETUP });
        // The second stage finds many pieces of counts and the last watermarks all waiting for it.
        let (late, tasks) = (scene.hire(), scene.job.tasks());
        tasks[2..].iter().for_each(|&task| scene.job.assign(task, late));
        scene.job.brief(&mut scene.world, scene.first);
        scene.pay(3000);
        scene.job.close_input(&mut scene.world);
        scene.world.run_for(ms(1000));
        assert_eq!(scene.windows(), 0);
        scene.finish();
    }
}

#[test]
fn a_task_may_be_moved_by_a_controller_that_freezes_at_every_step_while_its_worker_dies() {
    for (steps, task) in (0..).flat_map(|steps| [(steps, 0), (steps, 2)]) {
        let mut scene = Scene::new(SETUP);
        let what = scene.job.movables().swap_remove(task);
        let number = scene.job.decide_move(what, ShardId(2)).expect("the task is on shard 1");
        let sleeper = scene.job.dispatch(&mut scene.world, number);
        scene.pay(2);
        (0..3 * steps).for_each(|_| scene.world.step());
        if scene.world.client(sleeper).outcome.is_some() {
            return assert!(steps > 20, "there were only {steps} steps");
        }
        scene.world.pause(sleeper);
        scene.job.kill(&mut scene.world, scene.first);
        scene.replace();
        scene.world.run_for(ms(50));
        let porter = scene.job.dispatch(&mut scene.world, number);
        scene.wait_until(|it| it.world.client(porter).outcome.is_some());
        scene.pay_and_wait(2);
        scene.finish();
    }
}

#[test]
fn a_task_that_is_moved_goes_on_as_the_same_instance_and_so_does_its_standby() {
    let mut scene = Scene::new(SETUP);
    let standby = scene.standby();
    let shard = scene.job.add_shard(&mut scene.world, (1..=3).map(NodeId).collect());
    (1..=3).for_each(|node| scene.world.offer_topology(NodeId(node)));
    for what in scene.job.movables().drain(..4) {
        let number = scene.job.decide_move(what, shard).unwrap();
        let porter = scene.job.dispatch(&mut scene.world, number);
        scene.pay_and_wait(4);
        scene.wait_until(|it| it.world.client(porter).outcome.is_some());
        scene.job.end_move(number);
    }
    scene.pay_and_wait(4);
    for task in scene.job.tasks() {
        assert_eq!(scene.job.report(&mut scene.world, scene.first, task).unwrap().instance, 1);
    }
    scene.hand_all_to(standby);
    scene.pay_and_wait(4);
    assert_eq!(scene.world.coverage().count("trimmed past"), 0);
    scene.finish();
}

#[test]
fn a_rescale_ends_only_when_the_new_tasks_hold_every_input_that_the_old_ones_held() {
    let mut scene = Scene::new(Setup { partitions: 4, ..SETUP });
    let old = scene.job.tasks()[0].job;
    scene.wait_until(|it| it.partitions_held_by(old).len() == 2);

    assert!(scene.job.rescale(&mut scene.world, 8));
    scene.wait_until(|it| {
        it.job.advance_rescale(&mut it.world);
        it.job.brief(&mut it.world, it.first);
        !it.job.is_rescaling()
    });
    scene.world.pause(scene.first);

    let new = scene.job.tasks()[0].job;
    assert_eq!(scene.partitions_held_by(new), scene.partitions_held_by(old));
    scene.finish();
}

#[test]
fn a_changelog_that_was_moved_before_a_rescale_is_trimmed_on_its_earlier_home() {
    let mut scene = Scene::new(SETUP);
    let changelog = scene.job.changelog(scene.job.tasks()[0]);
    let shard = scene.job.add_shard(&mut scene.world, (1..=3).map(NodeId).collect());
    (1..=3).for_each(|node| scene.world.offer_topology(NodeId(node)));
    let number = scene.job.decide_move(scene.job.movables().remove(0), shard).unwrap();
    let mover = scene.job.dispatch(&mut scene.world, number);
    scene.wait_until(|it| it.world.client(mover).outcome.is_some());
    scene.job.end_move(number);
    assert!(scene.job.rescale(&mut scene.world, 6));
    scene.wait_until(|it| {
        it.job.advance_rescale(&mut it.world);
        it.job.brief(&mut it.world, it.first);
        !it.job.is_rescaling()
    });

    let history = SharedHistory::default();
    let user = scene.world.launch(|it, seed| RecordingClient::new(&history, it, seed));
    let is_trimmed = |scene: &mut Scene| {
        let query = Query::Describe(vec![changelog]);
        let call = scene.world.client(user).call(changelog.anchor(), query);
        scene.wait_until(|it| it.world.client(user).is_settled());
        match &history.borrow()[call].answer {
            Some((_, Ok(Answer::Tags(tags)))) => tags[0].trimmed >= tags[0].last.unwrap().stamp,
            other => panic!("{other:?}"),
        }
    };
    scene.world.run_for(ms(3000));
    assert!(!is_trimmed(&mut scene), "the new tasks still need its blocks");
    for _ in 0..10 {
        scene.pay_and_wait(4);
        scene.world.run_for(ms(1000));
    }
    assert!(is_trimmed(&mut scene));
    scene.finish();
}

#[test]
fn no_trim_overtakes_a_new_task_that_is_slow_to_copy_its_parents_state() {
    let mut scene = Scene::new(Setup { partitions: 4, ballast_bytes: 4000, ..SETUP });
    assert!(scene.job.rescale(&mut scene.world, 8));
    let slow = scene.hire();
    scene.job.tasks()[..8].iter().for_each(|&task| scene.job.assign(task, slow));
    [scene.first, slow].into_iter().for_each(|it| scene.job.brief(&mut scene.world, it));
    scene.world.run_for(ms(1000));
    scene.world.isolate(slow);
    for _ in 0..100 {
        scene.pay_and_wait(6);
    }
    scene.world.run_for(ms(3000));

    scene.world.heal();
    scene.world.run_for(ms(5000));
    assert_eq!(scene.world.coverage().count("trimmed past"), 0);
    scene.finish();
}

#[test]
fn a_rescale_hands_over_although_a_new_task_keeps_failing_at_a_record() {
    let mut scene = Scene::new(Setup { partitions: 4, ..SETUP });
    scene.job.allow_failures(&mut scene.world, scene.first);
    scene.job.pay(&mut scene.world, 0, u32::MAX);
    assert!(scene.job.rescale(&mut scene.world, 8));
    scene.wait_until(|it| {
        // A real controller does not hear of the moments between a restart and the next failure.
        it.world.run_for(ms(500));
        it.job.advance_rescale(&mut it.world);
        it.job.brief(&mut it.world, it.first);
        !it.job.awaits_handover()
    });
}

#[test]
fn lost_events_do_not_count_twice_although_the_shard_that_lost_them_falls_silent() {
    let mut world = World::new(Shape { replicas: 1, ..SHAPE }, 1);
    let mut job = Deployment::with_remote_input(&mut world, SETUP);
    let first = job.hire(&mut world);
    let mut scene = Scene { world, job, first };
    scene.hand_all_to(first);
    scene.pay_and_wait(4);

    // The sender's shard loses events that the receiver, on the other shard, has counted.
    let (sender, receiver, loser) = (scene.job.tasks()[0], scene.job.tasks()[3], NodeId(2));
    let (disk, counted) = (scene.world.disk(loser).snapshot(), scene.entries() + 16);
    (0..16).for_each(|account| scene.job.pay(&mut scene.world, 0, account));
    scene.wait_until(|it| it.entries() == counted);
    scene.job.kill(&mut scene.world, first);
    scene.world.stop(loser, Stop::PowerCut);
    scene.world.disk(loser).restore(&disk);
    scene.world.start(loser).unwrap();
    scene.world.run_for(ms(3000));
    let number = scene.job.decide_move(scene.job.movables().remove(0), ShardId(2)).unwrap();
    let mover = scene.job.dispatch(&mut scene.world, number);
    scene.wait_until(|it| it.world.client(mover).outcome.is_some());
    scene.job.end_move(number);

    let phase = |it: &mut Scene, worker, task| {
        it.job.report(&mut it.world, worker, task).map(|it| it.phase)
    };
    let resume = |scene: &mut Scene, task| {
        let worker = scene.hire();
        scene.job.allow_failures(&mut scene.world, worker);
        scene.job.assign(task, worker);
        scene.job.brief(&mut scene.world, worker);
        scene.wait_until(|it| phase(it, worker, task) == Some(Phase::Running));
        scene.world.run_for(ms(50));
        worker
    };
    let heir = resume(&mut scene, receiver);
    scene.world.cut(heir, loser);
    resume(&mut scene, sender);
    scene.world.run_for(ms(3000));
    scene.world.heal();
    scene.wait_until(|it| phase(it, heir, receiver) == Some(Phase::Failed));
    assert_eq!(scene.entries(), counted);
}
