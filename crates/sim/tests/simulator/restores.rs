//! Nodes that are restored from backups. A task whose input is no longer the one that it read
//! stops and says so.

use tagline_control::{Phase, TaskId, TaskReport};
use tagline_log::NodeId;
use tagline_sim::{Backup, Deployment, Setup, Shape, WorkerId, World, ms};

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

struct Scene {
    world: World,
    job: Deployment,
    worker: WorkerId,
    backup: Backup,
}

impl Scene {
    /// A running job that has had one round of payments before the backup.
    fn new(deploy: fn(&mut World, Setup) -> Deployment) -> Self {
        let mut world = World::new(SHAPE, 1);
        let mut job = deploy(&mut world, SETUP);
        let (worker, backup) = (job.hire(&mut world), job.back_up(&mut world));
        let mut scene = Self { world, job, worker, backup };
        scene.hand_all_to(worker);
        scene.pay_rounds(1);
        scene.backup = scene.job.back_up(&mut scene.world);
        scene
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
    assert_eq!(scene.job.finish(&mut scene.world), []);
}
