//! A new version is refused if what the old one stored would mean something else to it.

use std::time::Duration;

use tagline_stream::{Data, Definition, Job, Out, Params, Process, Sink, Source, Time};

#[test]
fn a_release_fits_unless_what_is_stored_would_mean_something_else() {
    fn counts<V: Data + Default>(job: &mut Job, name: &str, seconds: u64) {
        job.param("label", 1_u8);
        job.adjustable("label");
        job.param("scale", 1_u8);
        let windows = job.read(Source::json("a")).key_by(u32::clone);
        let windows = windows.tumbling(Duration::from_secs(seconds));
        windows.aggregate(name, |_: &mut V, _| {}, |_, _| {}).write(Sink::json("b"));
    }
    let release = |define, param: Option<&str>| {
        let params = param.into_iter().map(|name| (name.into(), "2".into())).collect();
        Definition::new("counts", define).release(&params).unwrap()
    };
    let usual: fn(&mut Job) = |job| counts::<(u8, String)>(job, "n", 60);
    let verdict = |define, param| release(usual, None).check_successor(&release(define, param));
    assert_eq!(verdict(|job| counts::<(u8, Box<str>)>(job, "n", 60), Some("label")), Ok(()));
    let cases = [
        (verdict(usual, Some("scale")), "parameter scale was 1 and would be 2"),
        (
            verdict(|job| counts::<(i8, String)>(job, "n", 60), None),
            "value.0 was u8 and would be i8",
        ),
        (
            verdict(|job| counts::<(u8, String)>(job, "m", 60), None),
            "state \"m panes\" would be new",
        ),
        (verdict(|job| counts::<(u8, String)>(job, "n", 30), None), "would be panes of 30000 ms"),
    ];
    for (verdict, reason) in cases {
        assert!(verdict.as_ref().is_err_and(|it| it.contains(reason)), "{verdict:?}");
    }
}

fn verdict(old: fn(&mut Job), new: fn(&mut Job)) -> Result<(), String> {
    let release = |define| Definition::new("job", define).release(&Params::new()).unwrap();
    release(old).check_successor(&release(new))
}

#[test]
fn an_interval_join_keeps_its_interval_since_that_says_where_its_events_lie() {
    fn join(job: &mut Job, most: Time) {
        let mut read = |stream| job.read(Source::json(stream)).key_by(u32::clone);
        read("a").interval_join("pairs", read("b"), 0..=most).write(Sink::json("c"));
    }
    let verdict = verdict(|job| join(job, 1_000), |job| join(job, 2_000));
    assert!(verdict.is_err_and(|it| it.contains("0..=1000 ms and would be within 0..=2000 ms")));
}

#[test]
fn queues_keep_the_type_of_their_own_keys() {
    struct Idle;
    impl Process for Idle {
        type Key = u32;
        type In = u32;
        type Out = u32;

        fn on_event(&mut self, _: &u32, _: u32, _: &mut Out<'_, u32>) {}
    }
    fn queue<Q: Data + Clone>(job: &mut Job) {
        let idle = job.read(Source::json("a")).key_by(u32::clone).process(|state| {
            state.queues::<Q, u8>("waiting");
            Idle
        });
        idle.write(Sink::json("b"));
    }
    let verdict = verdict(queue::<u64>, queue::<i64>);
    assert!(verdict.is_err_and(|it| it.contains("key was u64 and would be i64")));
}
