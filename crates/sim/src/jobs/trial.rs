//! One seed's run of the job: all the log's faults, and workers that die, freeze, hang, come back as
//! zombies, and hear of their duties late.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use tagline_log::{Answer, Query, ShardId, Stamp, Tag};
use tagline_metadata::AssignedTask;

use super::chain::Follower;
use super::growth::Grower;
use super::releases::Releaser;
use super::rescale::Rescaler;
use super::{Deployment, Setup, WorkerId};
use crate::final_check::expect;
use crate::nemesis::Nemesis;
use crate::{Breach, RecordingClient, SharedHistory, Subject, World, ms};

const WORKERS: usize = 3;
/// What [`Subject::Rescale`] adds rescales to.
const RESCALED: [Subject; 9] = [
    Subject::Age,
    Subject::Backup,
    Subject::Job,
    Subject::Growth,
    Subject::Bulk,
    Subject::State,
    Subject::Forwarding,
    Subject::Grace,
    Subject::Releases,
];

/// What [`Subject::Replace`] adds replacements to, besides those.
const ALSO_REPLACED: [Subject; 4] =
    [Subject::Archive, Subject::Chain, Subject::Tables, Subject::Repartition];

pub(crate) fn play(world: &mut World, subject: Subject) -> Result<Vec<Breach>, Breach> {
    world.replaces_jobs = subject == Subject::Replace;
    let is_rescaled = subject == Subject::Rescale || world.replaces_jobs;
    let subjects = [&RESCALED[..], if world.replaces_jobs { &ALSO_REPLACED } else { &[] }].concat();
    let subject =
        if is_rescaled { subjects[world.rng.random_range(0..subjects.len())] } else { subject };
    let is_rescaled = is_rescaled
        || subject == Subject::Repartition
        || matches!(subject, Subject::Chain | Subject::Archive | Subject::Rejects)
            && world.rng.random();
    let is_growing = match subject {
        Subject::Age => return super::age::play(world, is_rescaled),
        Subject::Tables => return super::tables::play(world),
        Subject::Backup => return super::live_backup::play(world, is_rescaled),
        Subject::Archive if world.rng.random_ratio(1, 3) => {
            return super::live_backup::play_variant(world, is_rescaled, Some("archiving"));
        }
        Subject::Rejects if world.rng.random_ratio(1, 3) => {
            return super::live_backup::play_variant(world, is_rescaled, Some("rejecting"));
        }
        Subject::State
        | Subject::Forwarding
        | Subject::Releases
        | Subject::Repartition
        | Subject::Chain => world.rng.random_ratio(1, 3),
        _ => !matches!(subject, Subject::Job | Subject::Grace),
    };
    let mut nemesis = Nemesis::new(world);
    // Age stands still during most faults, and archives need some.
    if world.rng.random() || subject == Subject::Archive {
        nemesis.go_easy(world);
    }
    let setup = draw_setup(world);
    let mut deployment = match subject {
        Subject::Bulk => Deployment::with_bulk_input(world, setup),
        Subject::Forwarding => Deployment::with_forwarding(world, setup),
        Subject::Releases => Deployment::with_releases(world, setup),
        Subject::Repartition => {
            let variant = world.rng.random_ratio(2, 3).then_some("growing");
            Deployment::planned_from(world, super::job::MOVING, setup, variant, |_| {})
        }
        Subject::Grace => Deployment::planned(world, setup, Some("late"), |_| {}),
        Subject::Archive => Deployment::planned(world, setup, Some("archiving"), |_| {}),
        Subject::Rejects => Deployment::planned(world, setup, Some("rejecting"), |_| {}),
        _ => Deployment::new(world, setup),
    };
    if matches!(subject, Subject::State | Subject::Grace | Subject::Archive)
        || (matches!(subject, Subject::Forwarding | Subject::Releases | Subject::Repartition)
            && world.rng.random())
    {
        deployment.cramp_memory([0.0, 0.0001, 0.001][world.rng.random_range(0..3)]);
    }
    let mut follower = (subject == Subject::Chain).then(|| Follower::start(world, &mut deployment));
    let mut manager = Manager::new(world, deployment);
    if subject == Subject::Archive {
        // Each takeover starts a segment again.
        manager.zeal /= 4.0;
    }
    let accounts = *[3, 40, 2000].choose(&mut world.rng).expect("there are choices");
    let mut grower = Grower::default();
    let mut releaser = (subject == Subject::Releases).then(|| Releaser::new(world));
    let rescaler = is_rescaled.then(|| Rescaler::new(world, true));
    let ticker = matches!(subject, Subject::Grace | Subject::Archive)
        .then(|| manager.deployment.start_ticker(world));

    // State goes some seconds after its age is over.
    let stretch = match subject {
        Subject::Grace => 3,
        Subject::Archive => 2,
        _ => 1,
    };
    let end = ms(world.rng.random_range(3000..7000)) * stretch;
    while world.now() < end {
        if let Some(ticker) = ticker.filter(|_| subject == Subject::Grace) {
            manager.deployment.stay_within_grace(world, ticker);
        }
        nemesis.torment(world);
        manager.meddle(world);
        follower.iter_mut().for_each(|it| it.meddle(world, &mut manager.deployment));
        releaser.iter_mut().for_each(|it| it.meddle(world, &mut manager.deployment));
        if rescaler.as_ref().is_some_and(|it| it.meddle(world, &mut manager.deployment))
            || subject == Subject::Archive
        {
            ticker
                .iter()
                .for_each(|&it| world.client(it).catalog = manager.deployment.catalog.clone());
        }
        if is_growing {
            let nodes = nemesis.operator.survivors(world).collect();
            grower.meddle(world, &mut manager.deployment, nodes);
        }
        // A burst takes a task several turns, so commits fall in the middle of slices.
        let is_burst = world.rng.random_bool(0.002) && subject != Subject::Archive;
        let most = if is_burst { 1200 } else { 4 };
        let partitions = manager.deployment.partitions(world);
        let partition = world.rng.random_range(0..partitions);
        for _ in 0..world.rng.random_range(0..most) {
            let account = world.rng.random_range(0..accounts);
            manager.deployment.pay(world, partition, account);
        }
    }
    ticker.iter().for_each(|&ticker| world.client(ticker).is_held = true);
    let mut deployment = manager.finish(world);
    releaser.into_iter().for_each(|it| it.finish(world, &mut deployment));
    nemesis.calm_down(world)?;
    grower.finish(world, &mut deployment)?;
    count_trims(world, &deployment)?;
    let second = follower.map(|it| it.settle(world, &mut deployment)).transpose()?;
    let mut breaches = deployment.finish(world);
    breaches.extend(second.and_then(|it| it.check_sums(world).err()));
    Ok(breaches)
}

pub(super) fn draw_setup(world: &mut World) -> Setup {
    let (shards, rng) = (u32::from(world.shape().shards - 1).max(1), &mut world.rng);
    let partitions = shards + rng.random_range(0..=2);
    let tasks = [2 * shards, partitions + shards, 2 * partitions][rng.random_range(0..3)];
    let ballast_bytes = [0, 100, 1500][rng.random_range(0..3)];
    Setup { partitions, tasks, is_ahead: rng.random(), ballast_bytes }
}

/// A controller with poor judgement.
pub(super) struct Manager {
    pub deployment: Deployment,
    /// How often it does something, as a share of its chances.
    zeal: f64,
    pub hangs_threads: bool,
    /// When each frozen worker wakes. It hears nothing until some time after that.
    frozen: BTreeMap<WorkerId, Duration>,
}

impl Manager {
    pub fn new(world: &mut World, mut deployment: Deployment) -> Self {
        let workers = [(); WORKERS].map(|()| deployment.hire(world));
        for task in deployment.tasks() {
            deployment.assign(task, workers[world.rng.random_range(0..WORKERS)]);
        }
        let zeal = [0.005, 0.02, 0.1][world.rng.random_range(0..3)];
        Self { deployment, zeal, hangs_threads: true, frozen: BTreeMap::new() }
    }

    /// Wakes every worker that is frozen, and meddles no more.
    pub fn finish(self, world: &mut World) -> Deployment {
        self.frozen.into_keys().for_each(|worker| world.resume(worker));
        self.deployment
    }

    pub fn meddle(&mut self, world: &mut World) {
        let now = world.now();
        self.frozen.extract_if(.., |_, until| *until <= now).for_each(|it| world.resume(it.0));
        let worker = self.anyone(world);
        if !self.frozen.contains_key(&worker) && world.rng.random_bool(0.4) {
            self.deployment.brief(world, worker);
        }
        if !world.rng.random_bool(self.zeal) {
            return;
        }
        let task = *self.deployment.tasks().choose(&mut world.rng).expect("a job has tasks");
        match world.rng.random_range(0..7) {
            0 => {
                self.deployment.hire(world);
                self.relieve(world, worker);
                self.frozen.remove(&worker);
                self.deployment.kill(world, worker);
            }
            1 => {
                // It freezes with its latest duties in hand, which are about to be out of date.
                world.pause(worker);
                self.deployment.brief(world, worker);
                self.frozen.insert(worker, now + world.up_to(ms(3000)));
                self.relieve(world, worker);
            }
            6 if self.hangs_threads => {
                let time = world.up_to(ms(4000));
                self.deployment.hang(world, worker, task, time);
                if world.rng.random() {
                    self.relieve(world, worker);
                }
            }
            2 | 3 => self.deployment.stand_by(task, worker),
            _ => self.deployment.assign(task, worker),
        }
    }

    /// Gives a worker's tasks to others, to their standbys if they have any.
    fn relieve(&mut self, world: &mut World, worker: WorkerId) {
        for (task, duty) in std::mem::take(self.deployment.duties_of(worker)) {
            let others = self.deployment.duties.iter().filter(|(other, _)| **other != worker);
            let standby = others.clone().find(|(_, duties)| duties.contains_key(&task));
            let (&heir, _) = standby.or(others.choose(&mut world.rng)).expect("there are others");
            if duty != AssignedTask::Standby {
                self.deployment.assign(task, heir);
            }
        }
    }

    fn anyone(&self, world: &mut World) -> WorkerId {
        *self.deployment.duties.keys().choose(&mut world.rng).expect("there are workers")
    }
}

/// Notes in the coverage which of the job's tags were trimmed while it ran.
fn count_trims(world: &mut World, deployment: &Deployment) -> Result<(), Breach> {
    let history = SharedHistory::default();
    let user = world.launch(|topology, seed| RecordingClient::new(&history, topology, seed));
    for shard in (0..world.shape().shards).map(ShardId) {
        world.client(user).call(shard, Query::List);
    }
    expect(world, "shards to list their tags", |world| world.client(user).is_settled())?;
    for call in &history.borrow().calls {
        let Some((_, Ok(Answer::Tags(infos)))) = &call.answer else { continue };
        // A changelog is trimmed to just before its first marker at once, which drops nothing.
        for info in infos.iter().filter(|it| it.trimmed > Stamp::ZERO) {
            let is_own = deployment.job.spaces().contains(&info.tag.space());
            match (is_own, info.tag.is_shared()) {
                (false, _) => world.mark(user, "job: inputs trimmed", info.tag),
                (true, true) if info.tag.index() > Tag::MAX_INDEX / 2 && !info.tag.is_ticks() => {
                    world.mark(user, "job: archives trimmed", info.tag);
                }
                (true, true) if info.tag.space() == deployment.job.first_space => {
                    world.mark(user, "job: forwarded input trimmed", info.tag);
                }
                (true, true) => world.mark(user, "job: shuffles trimmed", info.tag),
                (true, false) if info.total_bytes > 400 << 10 => {
                    world.mark(user, "job: changelogs long enough to be renewed", info.tag);
                }
                (true, false) => {}
            }
        }
    }
    Ok(())
}
