//! `State::once` after a shuffle: no rescale or crash makes an old event new, or a young one too old.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tagline_stream::{
    Budget, Definition, Job, JobSpec, Memory, Novelty, Once, Out, Process, Rehearsal, Scheduler,
    Sink, Sizes, Source, Time,
};

use crate::state::Pages;

const MINUTE_MS: Time = 60_000;
const HORIZON_MINUTES: Time = 5;

/// A key and a time.
type Event = (u32, Time);

struct Judge(Once<u32>);

impl Process for Judge {
    type Key = u32;
    type In = Event;
    type Out = (Event, String);

    fn prefetch(&mut self, key: &u32, _: &Event) {
        self.0.prefetch(key);
    }

    fn prefetch_archived(&mut self, key: &u32, event: &Event, _: Time) {
        self.0.prefetch_archived(key, event.1, 0);
    }

    fn on_event(&mut self, key: &u32, event: Event, out: &mut Out<'_, Self::Out>) {
        let novelty = self.0.check(key, event.1);
        if novelty == Novelty::New {
            self.0.insert(key, event.1, event.1);
        }
        out.emit((event, format!("{novelty:?}")));
    }
}

fn define(job: &mut Job) {
    let is_archived = job.param("archived", false);
    job.horizon(Duration::from_mins(HORIZON_MINUTES as u64));
    job.read(Source::json("events").timed_by(|event: &Event| event.1))
        .key_by(|event| event.0)
        .process(|state| {
            state.divide_by_key();
            Judge(if is_archived {
                state.archived_once("seen")
            } else {
                state.once("seen").on_demand()
            })
        })
        .write(Sink::json("verdicts"));
}

#[test]
fn an_event_is_new_once_then_seen_for_the_horizon_and_then_too_old_through_any_rescales() {
    for seed in 0..16 {
        let (is_archived, mut most_archived) = (seed >= 8, 0);
        let params = [("archived".into(), is_archived.to_string())].into();
        let spec = JobSpec { partitions: Some(1), tasks: Some(3), params, ..JobSpec::default() };
        let mut job = Rehearsal::with(Definition::new("once", define), &spec).unwrap();
        if is_archived {
            job = job.with_memory(Memory::new(
                Budget::new(0),
                Box::<Pages>::default(),
                Sizes::TINY,
                seed,
            ));
        }
        let (mut cluster, mut rng) =
            (Scheduler::new(job, seed, 200), SmallRng::seed_from_u64(seed));
        let (mut taken, mut too_old) = (BTreeSet::<Event>::new(), 0);
        for minute in 0..30 {
            // Few keys are new in each minute, so that the tasks' floors differ.
            let now = minute * MINUTE_MS;
            let new = BTreeSet::from_iter([0, 1].map(|it| (rng.random(), now + it)));
            for event in taken.iter().chain(&new) {
                cluster.job().send("events", "", event);
            }
            if rng.random() {
                cluster.job().rescale(rng.random_range(2..8)).unwrap();
            }
            cluster.run(rng.random_range(0..2_000));
            let job = cluster.drained();
            let verdicts = job.take::<(Event, String)>("verdicts");
            assert_eq!(verdicts.len(), taken.len() + new.len());
            for (event, verdict) in verdicts {
                let allowed: &[&str] = match minute - event.1 / MINUTE_MS {
                    0 => &["New"],
                    1..HORIZON_MINUTES => &["Seen"],
                    age if age < HORIZON_MINUTES + 3 => &["Seen", "TooOld"],
                    _ => &["TooOld"],
                };
                assert!(
                    allowed.contains(&&*verdict),
                    "seed {seed}: {event:?} is {verdict} at {now}"
                );
                too_old += usize::from(verdict == "TooOld");
            }
            taken.extend(new);
            job.pass_age(Duration::from_mins(1));
            job.idle(10);
            most_archived = most_archived.max(job.archive_bytes());
        }
        assert!(too_old > 100 && is_archived == (most_archived > 0));
    }
}
