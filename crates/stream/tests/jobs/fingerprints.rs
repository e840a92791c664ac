//! A job that is only rebuilt with a later engine must still fit the state that it has stored.
//!
//! Workers get a job's tasks only if their fingerprint is the one in the catalog. These were recorded with
//! the engine of format 18, and a change to one strands every running job that uses that operator.

use std::time::Duration;

use tagline_stream::{Definition, Job, Keyed, Out, Packed, Process, Side, Sink, Source, Time};

type Event = (u32, Time);

const SECOND: Duration = Duration::from_secs(1);

fn events(job: &mut Job, stream: &str) -> Keyed<u32, Event> {
    job.read(Source::json(stream).timed_by(|it: &Event| it.1)).key_by(|it| it.0)
}

struct Idle;

impl Process for Idle {
    type Key = u32;
    type In = tagline_stream::Either<Event, Event>;
    type Out = ();

    fn on_event(&mut self, _: &u32, _: Self::In, _: &mut Out<'_, ()>) {}
}

const JOBS: [Definition; 6] = [
    Definition::new("windows", |job| {
        events(job, "a").hopping(2 * SECOND, SECOND).count("n").write(Sink::json("out"));
    }),
    Definition::new("sessions", |job| {
        events(job, "a").sessions(SECOND).count("n").write(Sink::json("out"));
    }),
    Definition::new("interval join", |job| {
        events(job, "a").interval_join("n", events(job, "b"), 0..=1_000).write(Sink::json("out"));
    }),
    Definition::new("table join", |job| {
        events(job, "a").table_join("n", events(job, "b")).write(Sink::json("out"));
    }),
    Definition::new("shuffled process", |job| {
        let idle = events(job, "a").connect(events(job, "b")).process(|state| {
            state.expiring::<Packed, (Packed, u64)>("expiring");
            Idle
        });
        idle.write(Sink::json("out"));
    }),
    Definition::new("partitioned process", |job| {
        let [left, right] = ["a", "b"].map(|it| events(job, it).already_partitioned());
        let idle = left.connect(right).process(|state| {
            state.table::<u32, String>("table");
            state.queues::<u32, Event>("queues");
            state.expiring::<u32, u64>("expiring");
            state.timers_on("timers", Side::Left);
            state.chores("chores");
            Idle
        });
        idle.write(Sink::json("out"));
    }),
];

#[test]
fn no_operator_changes_the_fingerprint_of_a_job_that_uses_it() {
    let recorded = [
        10571160854155693726,
        7914379105415015655,
        4882207718352622254,
        1652933135047278545,
        7149591072019568868,
        6664242924326159679,
    ];
    assert_eq!(JOBS.map(|job| job.code().fingerprint), recorded);
}
