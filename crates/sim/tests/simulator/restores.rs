//! Nodes that are restored from backups. A task whose input is no longer the one that it read
//! stops and says so. One whose own state is merely ahead of the log restores it, and goes on.

mod claims;
mod first_trims;

use tagline_log::NodeId;
use tagline_metadata::{Phase, TaskId, TaskReport};
use tagline_sim::{Backup, Deployment, Setup, Shape, Stop, WorkerId, World, ms};

/// Each shard has a node to itself, so restoring a node rolls back one shard.
const SHAPE: Shape = Shape { nodes: 3, shards: 3, replicas: 1 };
const SETUP: Setup = Setup { partitions: 2, tasks: 4, is_ahead: true, ballast_bytes: 0 };
const ALL_NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
/// It has shard 1, the home of the first task of either stage.
const RESTORED: NodeId = NodeId(2);
/// The tasks of either stage whose home is shard 2.
const OTHER_READER: usize = 1;
const OTHER_LEDGER: usize = 3;
const RESTORED_LEDGER: usize = 2;
const ACCOUNTS: u32 = 8;
const UNDONE_BALLAST_BYTES: usize = 20_000;

struct Scene {
    world: World,
    job: Deployment,
    worker: WorkerId,
    backup: Backup,
}

impl Scene {
    /// A running job that has had one round of payments before the backup.
    fn new(deploy: fn(&mut World, Setup) -> Deployment) -> Self {
        Self::shaped(SHAPE, deploy)
    }

    fn shaped(shape: Shape, deploy: fn(&mut World, Setup) -> Deployment) -> Self {
        let mut world = World::new(shape, 1);
        let mut job = deploy(&mut world, SETUP);
        let (worker, backup) = (job.hire(&mut world), job.back_up(&mut world));
        let mut scene = Self { world, job, worker, backup };
        scene.hand_all_to(worker);
        scene.pay_rounds(1);
        scene.backup = scene.job.back_up(&mut scene.world);
        scene
    }

    /// The same with accounts so large that changelogs are trimmed all the time.
    fn with_ballast() -> Self {
        Self::new(|world, setup| Deployment::new(world, Setup { ballast_bytes: 20_000, ..setup }))
    }

    #[track_caller]
    fn finish(mut self) {
        assert_eq!(self.job.finish(&mut self.world), []);
    }

    fn hand_all_to(&mut self, worker: WorkerId) {
        self.job.allow_failures(&mut self.world, worker);
        self.job.tasks().into_iter().for_each(|task| self.job.assign(task, worker));
        self.job.brief(&mut self.world, worker);
        self.worker = worker;
    }

    fn start_new_worker(&mut self) {
        let worker = self.job.hire(&mut self.world);
        self.hand_all_to(worker);
    }

    /// Each round pays every account through every partition.
    fn pay_rounds(&mut self, rounds: usize) {
        for _ in 0..rounds {
            for account in 0..ACCOUNTS {
                (0..2).for_each(|partition| self.job.pay(&mut self.world, partition, account));
            }
            self.world.run_for(ms(600));
        }
    }

    fn restore(&mut self, nodes: &[NodeId]) {
        self.job.restore(&mut self.world, &self.backup, nodes);
    }

    /// Loses two rounds on one shard, while no worker runs.
    fn roll_back_one_shard(&mut self) {
        self.pay_rounds(2);
        self.job.kill(&mut self.world, self.worker);
        self.restore(&[RESTORED]);
    }

    fn task(&self, index: usize) -> TaskId {
        self.job.tasks()[index]
    }

    fn report(&mut self, index: usize) -> TaskReport {
        let task = self.task(index);
        self.job.report(&mut self.world, self.worker, task).unwrap_or_default()
    }

    /// Checks that the task stops for good, and gives what it says.
    #[track_caller]
    fn expect_stop(&mut self, index: usize) -> String {
        self.world.run_for(ms(5000));
        let stopped = self.report(index);
        assert_eq!(stopped.phase, Phase::Failed, "{stopped:?}");
        self.pay_rounds(2);
        self.world.run_for(ms(40_000));
        assert_eq!(self.report(index), stopped);
        stopped.error.expect("a failed task says why")
    }
}

#[test]
fn a_task_stops_if_its_stream_ends_before_its_cursor() {
    let mut scene = Scene::new(Deployment::with_remote_input);
    scene.roll_back_one_shard();
    scene.start_new_worker();
    let error = scene.expect_stop(OTHER_READER);
    assert!(
        error.starts_with("payments partition 1 is not the input that this task read"),
        "{error}"
    );
}

#[test]
fn a_task_stops_without_a_commit_if_its_stream_has_grown_to_its_cursor_again_or_past_it() {
    for rounds in [2, 3] {
        let mut scene = Scene::new(Deployment::with_remote_input);
        scene.roll_back_one_shard();
        scene.pay_rounds(rounds);
        scene.start_new_worker();
        let error = scene.expect_stop(OTHER_READER);
        assert!(error.starts_with("payments partition 1 is not the input"), "{error}");
        assert_eq!(scene.report(OTHER_READER).records, 0);
    }
}

#[test]
fn a_running_task_stops_too_when_its_stream_is_rolled_back() {
    for rounds in [0, 3] {
        let mut scene = Scene::new(Deployment::with_remote_input);
        scene.pay_rounds(2);
        scene.restore(&[RESTORED]);
        scene.pay_rounds(rounds);
        let error = scene.expect_stop(OTHER_READER);
        assert!(error.starts_with("payments partition 1 is not the input"), "{error}");
    }
}

/// The task's offset is then inside the gap that the recovery leaves.
#[test]
fn nor_does_it_cross_over_to_the_records_that_follow_a_recovery() {
    let (mut scene, shard) = (Scene::new(Deployment::with_remote_input), tagline_log::ShardId(1));
    scene.pay_rounds(2);
    scene.world.run_for(ms(10_000));
    let milestone = scene.world.replica(RESTORED, shard).unwrap().last_applied;
    scene.world.pause(scene.worker);
    scene.restore(&[RESTORED]);
    scene.world.tell_milestone(RESTORED, shard, milestone);
    scene.world.run_for(ms(3000));
    let plan = scene.world.plan_recovery();
    assert!(plan.may_lose_records() && scene.world.confirm(&plan));
    scene.pay_rounds(1);
    scene.world.resume(scene.worker);
    let error = scene.expect_stop(OTHER_READER);
    assert!(error.starts_with("payments partition 1 is not the input"), "{error}");
}

#[test]
fn a_ledger_stops_when_an_older_shard_sends_its_events_again() {
    // The sender's input is on the newer shard, so it reads the same payments a second time.
    let mut scene = Scene::new(Deployment::with_remote_input);
    scene.roll_back_one_shard();
    scene.start_new_worker();
    let error = scene.expect_stop(OTHER_LEDGER);
    assert!(error.starts_with("shuffle") && error.contains("shard 1 has lost records"), "{error}");
}

#[test]
fn a_ledger_on_the_older_shard_stops_if_the_events_that_it_needs_again_are_trimmed() {
    let mut scene = Scene::new(Deployment::new);
    scene.pay_rounds(10);
    scene.roll_back_one_shard();
    scene.start_new_worker();
    scene.world.run_for(ms(5000));
    let error = scene.report(RESTORED_LEDGER).error.expect("it cannot go on");
    assert!(error.contains("no longer in the log") && error.contains("backups"), "{error}");
}

#[test]
fn a_stopped_task_goes_on_once_every_node_is_restored_from_one_backup() {
    let mut scene = Scene::new(Deployment::with_remote_input);
    scene.roll_back_one_shard();
    scene.start_new_worker();
    scene.world.run_for(ms(5000));
    assert_eq!(scene.report(OTHER_READER).phase, Phase::Failed);
    scene.restore(&ALL_NODES);
    scene.pay_rounds(3);
    scene.finish();
}

#[test]
fn running_tasks_drop_state_that_is_ahead_of_a_restored_log() {
    // Long enough in some cases for trims to be on their way when the nodes stop.
    for (lost_rounds, pause_ms) in [(1, 0), (2, 300), (6, 0), (6, 300), (6, 600), (6, 3000)] {
        let mut scene = Scene::with_ballast();
        scene.pay_rounds(lost_rounds);
        ALL_NODES.into_iter().for_each(|node| scene.world.pause(node));
        scene.world.run_for(ms(pause_ms));
        scene.restore(&ALL_NODES);
        scene.pay_rounds(8);
        scene.finish();
    }
}

#[test]
fn a_trim_that_is_on_its_way_does_not_reach_the_restored_log() {
    // Workers send their holds just after each whole second, and then their trims.
    for delay_ms in 0..16 {
        let mut scene = Scene::with_ballast();
        scene.pay_rounds(6);
        scene.world.run_for(ms(5000 + delay_ms) - scene.world.now());
        scene.restore(&ALL_NODES);
        scene.pay_rounds(2);
        scene.finish();
    }
}

#[test]
fn an_idle_task_commits_again_what_a_restore_has_undone() {
    let mut scene = Scene::new(Deployment::new);
    scene.world.pause(scene.worker);
    scene.pay_rounds(1);
    scene.backup = scene.job.back_up(&mut scene.world);
    scene.world.resume(scene.worker);
    scene.world.run_for(ms(5000));
    scene.restore(&ALL_NODES);
    scene.world.run_for(ms(10_000));
    assert_eq!(scene.job.progress(&mut scene.world).0, 2 * 2 * ACCOUNTS as usize);
    scene.finish();
}

#[test]
fn a_frozen_worker_adds_nothing_when_the_restored_log_has_reached_its_instance_and_record_again() {
    let mut scene = Scene::new(Deployment::new);
    // The heir will fence twice, as the first after a cold start does.
    for _ in 0..2 {
        scene.job.kill(&mut scene.world, scene.worker);
        scene.start_new_worker();
        scene.world.run_for(ms(100));
    }
    let (frozen, task, lost) = (scene.worker, scene.task(OTHER_READER), scene.report(OTHER_READER));
    // These payments wait in its socket, and the restore then loses them.
    scene.world.pause(frozen);
    scene.job.pay(&mut scene.world, 1, 0);
    scene.world.run_for(ms(20));
    scene.restore(&ALL_NODES);
    scene.world.run_for(ms(1000));
    scene.start_new_worker();
    while scene.report(OTHER_READER).markers < lost.markers.max(1) {
        scene.world.step();
    }
    let heir = scene.report(OTHER_READER);
    assert_eq!((heir.instance, heir.markers), (lost.instance, lost.markers));

    scene.world.resume(frozen);
    scene.world.run_for(ms(1500));
    assert_eq!(scene.job.report(&mut scene.world, frozen, task).unwrap().markers, lost.markers);
    scene.pay_rounds(2);
    scene.finish();
}

#[test]
fn nor_when_its_heir_is_assigned_before_the_restored_log_is_at_work() {
    let mut scene = Scene::new(Deployment::new);
    scene.job.kill(&mut scene.world, scene.worker);
    scene.start_new_worker();
    scene.world.run_for(ms(100));
    let (frozen, task, lost) = (scene.worker, scene.task(OTHER_READER), scene.report(OTHER_READER));
    scene.world.pause(frozen);
    scene.job.pay(&mut scene.world, 1, 0);
    scene.world.run_for(ms(20));
    scene.restore(&ALL_NODES);
    scene.start_new_worker();
    while scene.report(OTHER_READER).markers < lost.markers.max(1) {
        scene.world.step();
    }

    scene.world.resume(frozen);
    scene.world.run_for(ms(1500));
    assert_eq!(scene.job.report(&mut scene.world, frozen, task).unwrap().markers, lost.markers);
    scene.pay_rounds(2);
    scene.finish();
}

#[test]
fn a_standby_drops_state_that_is_ahead_of_a_restored_log() {
    let mut scene = Scene::new(Deployment::new);
    let standby = scene.job.hire(&mut scene.world);
    scene.job.tasks().into_iter().for_each(|task| scene.job.stand_by(task, standby));
    scene.job.brief(&mut scene.world, standby);
    scene.pay_rounds(3);
    scene.restore(&ALL_NODES);
    // These move every cursor, and leave most accounts as the standby has them.
    for (partition, account) in [0, 1].into_iter().flat_map(|it| [(it, 0), (it, 4)]) {
        scene.job.pay(&mut scene.world, partition, account);
    }
    scene.world.run_for(ms(3000));
    scene.job.kill(&mut scene.world, scene.worker);
    scene.hand_all_to(standby);
    scene.pay_rounds(2);
    scene.finish();
}

#[test]
fn the_first_marker_since_a_backup_is_not_sent_to_the_restored_log() {
    let mut scene = Scene::new(Deployment::with_remote_input);
    scene.world.run_for(ms(3000));
    scene.backup = scene.job.back_up(&mut scene.world);
    // The reader of partition 1 gets its payment, and cannot reach its home.
    scene.world.pause(NodeId(3));
    scene.job.pay(&mut scene.world, 1, 0);
    scene.world.run_for(ms(50));
    scene.restore(&ALL_NODES);
    scene.pay_rounds(2);
    scene.finish();
}

#[test]
fn nor_is_that_of_a_task_that_was_busy_until_the_backup() {
    for busy_ms in [10, 100, 400] {
        let mut scene = Scene::new(Deployment::with_remote_input);
        scene.job.pay(&mut scene.world, 1, 1);
        scene.world.run_for(ms(busy_ms));
        scene.backup = scene.job.back_up(&mut scene.world);
        scene.world.pause(NodeId(3));
        scene.job.pay(&mut scene.world, 1, 0);
        scene.world.run_for(ms(50));
        scene.restore(&ALL_NODES);
        scene.pay_rounds(2);
        scene.finish();
    }
}

#[test]
fn tasks_keep_their_state_while_nodes_restart_in_turn_and_read_it_again_once_all_have_together() {
    let mut scene = Scene::shaped(Shape { replicas: 3, ..SHAPE }, Deployment::new);
    let instances = |scene: &mut Scene| [0, 1, 2, 3].map(|task| scene.report(task).instance);
    for node in ALL_NODES.into_iter().chain(ALL_NODES) {
        scene.world.stop(node, Stop::Kill);
        scene.world.run_for(ms(1500));
        scene.world.start(node).unwrap();
        scene.world.run_for(ms(3000));
    }
    scene.pay_rounds(2);
    assert_eq!(instances(&mut scene), [1; 4]);

    scene.backup = scene.job.back_up(&mut scene.world);
    scene.restore(&ALL_NODES);
    scene.pay_rounds(5);
    assert_eq!(instances(&mut scene), [2; 4]);
    scene.finish();
}

/// The worker is frozen with a second revision of the job, which a restore has undone.
fn with_an_undone_upgrade() -> Scene {
    let mut scene = Scene::new(Deployment::new);
    scene.job.upgrade(UNDONE_BALLAST_BYTES);
    scene.hand_all_to(scene.worker);
    scene.pay_rounds(4);
    let report = scene.report(OTHER_LEDGER);
    assert!(report.state_bytes > UNDONE_BALLAST_BYTES as u64, "{report:?}");
    scene.world.pause(scene.worker);
    scene.restore(&ALL_NODES);
    scene
}

#[test]
fn a_revision_whose_number_is_given_out_again_replaces_the_undone_one() {
    for is_claim_new in [false, true] {
        let mut scene = with_an_undone_upgrade();
        scene.job.upgrade(1);
        match is_claim_new {
            true => scene.hand_all_to(scene.worker),
            false => scene.job.brief(&mut scene.world, scene.worker),
        }
        scene.world.resume(scene.worker);
        scene.pay_rounds(8);
        assert!(scene.report(OTHER_LEDGER).state_bytes < UNDONE_BALLAST_BYTES as u64);
        scene.finish();
    }
}

#[test]
fn a_task_commits_nothing_by_an_undone_plan_while_it_has_not_heard_from_the_controller() {
    let mut scene = with_an_undone_upgrade();
    scene.job.renew_claims(&mut scene.world, scene.worker, false);
    scene.pay_rounds(2);
    scene.world.resume(scene.worker);
    scene.pay_rounds(10);
    assert_eq!(scene.job.progress(&mut scene.world).0, 2 * ACCOUNTS as usize);
    assert!((0..4).all(|task| scene.report(task).doubted_claim.is_some()));
    scene.hand_all_to(scene.worker);
    scene.finish();
}

#[test]
fn nor_by_one_that_it_had_not_begun_before_the_restore() {
    let mut scene = Scene::new(Deployment::new);
    scene.job.renew_claims(&mut scene.world, scene.worker, false);
    scene.world.pause(scene.worker);
    scene.job.upgrade(UNDONE_BALLAST_BYTES);
    scene.hand_all_to(scene.worker);
    scene.restore(&ALL_NODES);
    scene.pay_rounds(2);
    scene.world.resume(scene.worker);
    scene.pay_rounds(10);
    let entries = scene.job.progress(&mut scene.world).0;
    assert_eq!(entries, 2 * ACCOUNTS as usize, "tasks have committed by an undone plan");
    scene.hand_all_to(scene.worker);
    scene.finish();
}

#[test]
fn a_task_that_was_moved_to_a_shard_that_a_restore_undid_goes_on_at_its_old_home() {
    let mut scene = Scene::new(Deployment::new);
    scene.world.run_for(ms(3000));
    scene.backup = scene.job.back_up(&mut scene.world);
    let Scene { world, job, worker, .. } = &mut scene;
    let shard = job.add_shard(world, vec![RESTORED]);
    ALL_NODES.into_iter().for_each(|node| world.offer_topology(node));
    let number = job.decide_move(job.movables().remove(OTHER_LEDGER), shard).unwrap();
    job.dispatch(world, number);
    // A broken connection has it commit at its new home, without input whose loss would give the restore away.
    world.run_for(ms(2000));
    world.isolate(*worker);
    world.run_for(ms(5000));
    world.heal();
    world.run_for(ms(5000));
    assert!(world.replica(RESTORED, shard).unwrap().counters.records > 0);
    scene.restore(&ALL_NODES);
    scene.pay_rounds(2);
    scene.finish();
}

#[test]
fn a_standby_that_was_about_to_read_a_marker_that_a_restore_undid_starts_again() {
    for steps in (0..60).step_by(4) {
        let mut scene = Scene::new(Deployment::new);
        scene.pay_rounds(1);
        let standby = scene.job.hire(&mut scene.world);
        scene.job.tasks().into_iter().for_each(|task| scene.job.stand_by(task, standby));
        scene.job.brief(&mut scene.world, standby);
        (0..steps).for_each(|_| scene.world.step());
        scene.restore(&ALL_NODES);
        scene.pay_rounds(2);
        scene.finish();
    }
}
