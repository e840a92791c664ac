//! A job that reads only a part of its input, and writes under other names.

use std::time::{Duration, UNIX_EPOCH};

use tagline_stream::{
    Definition, Job, JobSpec, PlanError, Rehearsal, Replay, Scheduler, Sink, Source, Time, Window,
};

fn define(job: &mut Job) {
    let (times, copies) = job.read(Source::<Time>::json("times")).branch(Time::clone);
    copies.write(Sink::json("copies"));
    let windows = times.key_by(|_| 0).tumbling(Duration::from_secs(10));
    windows.count("counts").write(Sink::json("counts"));
}

fn start(replay: &Replay) -> Result<Rehearsal, PlanError> {
    let spec = JobSpec { partitions: Some(3), params: replay.params(), ..JobSpec::default() };
    Rehearsal::with(Definition::new("test", define), &spec)
}

#[test]
fn only_what_was_logged_between_the_two_times_counts_and_the_end_closes_every_window() {
    let [from, until] = [5, 25].map(|it| Some(UNIX_EPOCH + Duration::from_secs(it)));
    let (outputs, output_suffix) = (vec![("counts".into(), "sums".into())], Some("-2".into()));
    let replay = Replay { from, until, outputs, output_suffix };
    for seed in 0..20 {
        let mut cluster = Scheduler::new(start(&replay).unwrap(), seed, 300);
        // Partition 1 goes quiet before the end, and partition 2 never has anything.
        for second in 0..40 {
            cluster.job().set_log_time(1000 * second);
            let value = if (5..25).contains(&second) { second.to_string() } else { "bad".into() };
            let partition = u32::from(second < 12);
            cluster.job().send_batch("times", partition, [(None, Some(value.as_bytes()))]);
            cluster.run(30);
        }
        cluster.job().pass_age(Duration::from_secs(1));
        let job = cluster.drained();
        job.crash();
        let mut copies = job.take::<Time>("copies-2");
        copies.sort_unstable();
        assert_eq!(copies, Vec::from_iter(5..25), "seed {seed}");
        let counts = job.take::<Window<u8, u64>>("sums").into_iter().map(|it| it.value);
        assert_eq!(Vec::from_iter(counts), [5, 10, 5], "seed {seed}");
    }
}

#[test]
fn another_name_for_an_output_that_the_job_lacks_is_refused() {
    let outputs = vec![("count".into(), "sums".into())];
    let refusal = start(&Replay { outputs, ..Replay::default() }).err();
    assert!(matches!(refusal, Some(PlanError::UnknownParameter { .. })), "{refusal:?}");
}

#[test]
fn no_upgrade_can_have_a_job_pass_over_its_input() {
    let mut job = start(&Replay::default()).unwrap();
    for name in ["replay.from", "replay.until"] {
        let refusal =
            job.upgrade_with(Definition::new("test", define), &[(name, "2027-01-01T00:00:00Z")]);
        assert!(refusal.unwrap_err().to_string().contains("are set when it first starts"));
    }
}
