//! Rescales that lose a worker or a leader at every step. Each ends by judging the job's whole output.

use tagline_control::Phase;
use tagline_log::ShardId;
use tagline_sim::{Deployment, Setup, Shape, Stop, WorkerId, World, ms};

/// Two data shards, each with two partitions.
const SHAPE: Shape = Shape { nodes: 3, shards: 3, replicas: 3 };
const PARTITIONS: u32 = 4;
/// Up from a task of each stage on each shard, down again, and to tasks that each have two parents.
const SIZES: [(u32, u32); 3] = [(4, 8), (8, 4), (8, 10)];

#[derive(Clone, Copy, Debug)]
enum Loss {
    OldWorker,
    NewWorker,
    /// It wakes as a zombie once the rescale is over.
    FrozenOldWorker,
    FrozenNewWorker,
    Leader,
}

const LOSSES: [Loss; 5] =
    [Loss::OldWorker, Loss::NewWorker, Loss::FrozenOldWorker, Loss::FrozenNewWorker, Loss::Leader];

struct Scene {
    world: World,
    job: Deployment,
    old: WorkerId,
    new: WorkerId,
}

impl Scene {
    /// The job with some state, much of which a task that takes over finds only in the log.
    fn new(tasks: u32) -> Self {
        let mut world = World::new(SHAPE, 1);
        let setup = Setup { partitions: PARTITIONS, tasks, is_ahead: true, ballast_bytes: 100 };
        let mut job = Deployment::new(&mut world, setup);
        job.cramp_memory(0.0);
        let [old, new] = [(); 2].map(|()| job.hire(&mut world));
        job.tasks().into_iter().for_each(|task| job.assign(task, old));
        job.brief(&mut world, old);
        let mut scene = Self { world, job, old, new };
        for _ in 0..3 {
            let due = scene.entries() + 12 * PARTITIONS as usize;
            scene.pay(12);
            scene.wait_until(|it| it.entries() >= due);
        }
        scene
    }

    fn pay(&mut self, accounts: u32) {
        for partition in 0..PARTITIONS {
            (0..accounts).for_each(|account| self.job.pay(&mut self.world, partition, account));
        }
    }

    fn entries(&mut self) -> usize {
        self.job.progress(&mut self.world).0
    }

    fn new_tasks_are(&mut self, phase: Phase) -> bool {
        let mut tasks = self.job.tasks().into_iter();
        tasks.all(|it| {
            self.job.report(&mut self.world, self.new, it).is_some_and(|it| it.phase == phase)
        })
    }

    #[track_caller]
    fn wait_until(&mut self, mut is_done: impl FnMut(&mut Self) -> bool) {
        let deadline = self.world.now() + ms(30_000);
        while !is_done(self) {
            assert!(self.world.now() < deadline, "it never happened");
            self.world.run_for(ms(1));
        }
    }

    fn start_children(&mut self, tasks: u32) {
        assert!(self.job.begin_rescale(tasks));
        self.job.tasks().into_iter().for_each(|task| self.job.assign(task, self.new));
        self.job.brief(&mut self.world, self.new);
        self.pay(3);
    }

    /// Closes all parents at once, with payments on their way through both stages.
    fn close_parents(&mut self) {
        self.wait_until(|it| it.new_tasks_are(Phase::Following));
        let before = self.entries();
        self.pay(12);
        self.wait_until(|it| it.entries() > before);
        self.pay(12);
        self.job.old_tasks().into_iter().for_each(|task| self.job.close(task));
        self.job.brief(&mut self.world, self.old);
    }

    fn lose(mut self, loss: Loss) {
        let heir = self.job.hire(&mut self.world);
        let orphans = match loss {
            Loss::OldWorker | Loss::FrozenOldWorker => self.job.old_tasks(),
            Loss::NewWorker | Loss::FrozenNewWorker => self.job.tasks(),
            Loss::Leader => Vec::new(),
        };
        match loss {
            Loss::OldWorker => self.job.kill(&mut self.world, self.old),
            Loss::NewWorker => self.job.kill(&mut self.world, self.new),
            Loss::FrozenOldWorker => self.world.pause(self.old),
            Loss::FrozenNewWorker => self.world.pause(self.new),
            Loss::Leader => self.world.stop(self.world.leader(ShardId(1)).unwrap(), Stop::PowerCut),
        }
        orphans.into_iter().for_each(|task| self.job.assign(task, heir));
        self.pay(12);
        self.finish(heir, &format!("{loss:?}"));
    }

    fn finish(mut self, worker: WorkerId, what: &str) {
        assert_eq!(self.job.finish_rescale(&mut self.world, worker), Ok(()), "{what}");
        self.world.parties().into_iter().for_each(|party| self.world.resume(party));
        self.pay(12);
        assert_eq!(self.job.finish(&mut self.world), [], "{what}");
    }
}

/// A stretch of a rescale: what starts it, and what shows that it is over.
type Stretch = (fn(&mut Scene, u32), fn(&mut Scene) -> bool);

const CATCHING_UP: Stretch = (Scene::start_children, |it| it.new_tasks_are(Phase::Following));
const HANDING_OVER: Stretch = (
    |scene, tasks| {
        scene.start_children(tasks);
        scene.close_parents();
    },
    |scene| scene.world.coverage().count("has settled") >= scene.job.tasks().len() as u64,
);

/// Suffers a loss after every `stride` events of the stretch. `losses` take turns.
fn sweep((begin, is_over): Stretch, (from, to): (u32, u32), stride: usize, losses: &[Loss]) {
    for (steps, &loss) in (0..).step_by(stride).zip(losses.iter().cycle()) {
        let mut scene = Scene::new(from);
        begin(&mut scene, to);
        (0..steps).for_each(|_| scene.world.step());
        if is_over(&mut scene) {
            return assert!(steps > 20, "there were only {steps} steps");
        }
        scene.lose(loss);
    }
}

#[test]
fn a_worker_or_a_leader_may_be_lost_while_children_catch_up() {
    sweep(CATCHING_UP, SIZES[0], 7, &LOSSES);
}

#[test]
fn a_worker_or_a_leader_may_be_lost_at_any_step_from_closing_to_settling() {
    sweep(HANDING_OVER, SIZES[1], 1, &LOSSES);
}

#[test]
#[ignore = "takes some minutes"]
fn every_kind_of_loss_at_every_step_of_every_kind_of_rescale() {
    for (stretch, sizes) in SIZES.into_iter().flat_map(|it| [(CATCHING_UP, it), (HANDING_OVER, it)])
    {
        std::thread::scope(|scope| {
            for loss in LOSSES {
                scope.spawn(move || sweep(stretch, sizes, 1, &[loss]));
            }
        });
    }
}

#[test]
fn a_handoff_waits_for_no_task_outside_it() {
    let mut scene = Scene::new(4);
    scene.start_children(8);
    scene.wait_until(|it| it.new_tasks_are(Phase::Following));
    // Later stages first, and one task at a time. Every payment gets through after each.
    let mut due = (3 * 12 + 3) * PARTITIONS as usize;
    for task in scene.job.old_tasks().into_iter().rev() {
        scene.job.close(task);
        scene.job.brief(&mut scene.world, scene.old);
        let windows = scene.job.progress(&mut scene.world).1;
        for _ in 0..2 {
            scene.world.run_for(ms(600));
            scene.pay(12);
            due += 12 * PARTITIONS as usize;
            scene.wait_until(|it| it.entries() == due);
        }
        scene.wait_until(|it| it.job.progress(&mut it.world).1 >= windows + 12);
    }
    let new = scene.new;
    scene.finish(new, "");
}

#[test]
fn a_standby_of_a_child_follows_its_parents_and_then_the_child() {
    for takes_over_early in [true, false] {
        let mut scene = Scene::new(8);
        scene.start_children(4);
        let standby = scene.job.hire(&mut scene.world);
        scene.job.tasks().into_iter().for_each(|task| scene.job.stand_by(task, standby));
        scene.job.brief(&mut scene.world, standby);
        scene.world.run_for(ms(300));
        if !takes_over_early {
            scene.close_parents();
            scene.wait_until(|it| it.job.let_go(&mut it.world));
            scene.pay(12);
            scene.world.run_for(ms(300));
        }
        scene.job.kill(&mut scene.world, scene.new);
        scene.job.tasks().into_iter().for_each(|task| scene.job.assign(task, standby));
        scene.finish(standby, "");
    }
}
