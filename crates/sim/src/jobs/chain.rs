//! A second job that adds up the first one's windows, while both fail, move and are rescaled.
//!
//! It takes its time from the start of those windows, and allows no lateness. All payments are punctual, so each of its
//! windows must have one row, with the whole sum.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use tagline_log::Source;
use tagline_metadata::Edit;
use tagline_stream::{Definition, JobSpec, Sink, Time, Window};

use super::Deployment;
use super::consumer::Consumer;
use super::job::{WINDOW_MS, WINDOWS};
use super::rescale::Rescaler;
use super::trial::Manager;
use crate::final_check::expect;
use crate::{Breach, Promise, World};

const SUMS: &str = "sums";
const SUM_MS: Time = 3 * WINDOW_MS;

pub(super) const FOLLOWER: Definition = Definition::new("follower", |job| {
    let windows = tagline_stream::Source::json(WINDOWS).timed_by(|it: &Window<u32, u64>| it.start);
    job.read(windows)
        .key_by(|window| window.key % 2)
        .tumbling(Duration::from_millis(SUM_MS as u64))
        .aggregate("sums", |sum: &mut u64, window| *sum += window.value, |sum, more| *sum += more)
        .write(Sink::json(SUMS));
});

/// The second job, which has workers of its own, and shares the first one's catalog.
pub(super) struct Follower {
    manager: Manager,
    rescaler: Option<Rescaler>,
}

impl Follower {
    /// Its workers hear that its input is a job's output only some time after they have started it.
    pub fn start(world: &mut World, first: &mut Deployment) -> Self {
        let plan = FOLLOWER.plan(&JobSpec::default(), &first.catalog).expect("the defaults fit");
        let start =
            Edit::StartJob { plan, input_retention: None, keeps_standbys: false, reprocess: false };
        let changes = first.catalog.judge(&start).expect("the job is new");
        changes.iter().for_each(|change| first.catalog.apply(change));
        let job = first.catalog.job(FOLLOWER.kind()).expect("it was just started").clone();
        let consumer =
            world.launch(|it, seed| Consumer::with_windows(it, seed, &job, Source::Leader, SUMS));
        let deployment = Deployment { job, consumer, duties: BTreeMap::new(), ..first.clone() };
        let rescaler = world.rng.random_bool(0.5).then(|| Rescaler::new(world, false));
        Self { manager: Manager::new(world, deployment), rescaler }
    }

    pub fn meddle(&mut self, world: &mut World, first: &mut Deployment) {
        let deployment = &mut self.manager.deployment;
        deployment.catalog = first.catalog.clone();
        if world.rng.random_bool(0.02) {
            deployment.note_job_outputs();
        }
        self.rescaler.iter().for_each(|it| _ = it.meddle(world, deployment));
        first.catalog = deployment.catalog.clone();
        self.manager.meddle(world);
    }

    /// Meddles no more, and tells its workers all.
    pub fn settle(self, world: &mut World, first: &mut Deployment) -> Result<Deployment, Breach> {
        let mut deployment = self.manager.finish(world);
        deployment.catalog = first.catalog.clone();
        deployment.note_job_outputs();
        deployment.duties.keys().for_each(|&worker| deployment.brief(world, worker));
        deployment.finish_rescale(world)?;
        first.catalog = deployment.catalog.clone();
        Ok(deployment)
    }
}

impl Deployment {
    fn note_job_outputs(&mut self) {
        self.job_outputs.extend(self.catalog.stream(WINDOWS).map(|it| (it.space, true)));
    }

    /// Judges the second job's rows, once the first job has written all of its own.
    pub(super) fn check_sums(&self, world: &mut World) -> Result<(), Breach> {
        let (mut sums, mut last_start) = (BTreeMap::new(), Time::MIN);
        for payment in world.client(self.producer).sent.iter().flatten() {
            let Some(account) = payment.account else { continue };
            *sums.entry((payment.time / SUM_MS * SUM_MS, account % 2)).or_insert(0) += 1;
            last_start = last_start.max(payment.time / WINDOW_MS * WINDOW_MS);
        }
        let due = Vec::from_iter(sums.into_iter().filter(|it| it.0.0 + SUM_MS <= last_start));
        expect(world, "the second job to close its windows", |world| {
            self.progress(world).1 >= due.len()
        })?;
        let rows = world.client(self.consumer).output.windows.values();
        let mut rows = Vec::from_iter(rows.map(|it| ((it.start, it.key), it.value)));
        rows.sort_unstable();
        if rows != due {
            let story = format!("the second job wrote {rows:?}, and not {due:?}");
            return Err(Breach { promise: Promise::ExactlyOnce, story });
        }
        world.mark(self.consumer, "chain: sums checked", due.len());
        Ok(())
    }
}
