//! Timers that wait for age as well as for the watermark, before and after shuffles.

use std::time::Duration;

use tagline_stream::{AgedTimers, Job, Keyed, Out, Process, Scheduler, Sink, Source, Table, Time};

use crate::rehearse;

/// A key and a time.
type Event = (u32, Time);

const GRACE: Duration = Duration::from_secs(60);
const SECOND: Duration = Duration::from_secs(1);

/// Reports each key that comes once, and not again in time.
struct Unanswered {
    counts: Table<u32, u32>,
    deadlines: AgedTimers<u32>,
}

impl Process for Unanswered {
    type Key = u32;
    type In = Event;
    type Out = u32;

    fn on_event(&mut self, key: &u32, (_, time): Event, _: &mut Out<'_, u32>) {
        *self.counts.entry(key) += 1;
        self.deadlines.set(key, time + 1);
    }

    fn on_timer(&mut self, key: &u32, out: &mut Out<'_, u32>) {
        if self.counts.remove(key) == Some(1) {
            out.emit(*key);
        }
    }
}

fn read(job: &mut Job) -> Keyed<u32, Event> {
    job.grace(GRACE);
    job.read(Source::json("in").timed_by(|event: &Event| event.1)).key_by(|event| event.0)
}

fn report(events: Keyed<u32, Event>) {
    let unanswered = events.process(|state| {
        let timers = state.timers("deadlines");
        Unanswered { counts: state.table("counts"), deadlines: state.aged_timers("young", timers) }
    });
    unanswered.write(Sink::json("out"));
}

/// The process after no shuffle, after one and after two.
const JOBS: [fn(&mut Job); 3] = [
    |job| report(read(job).already_partitioned()),
    |job| report(read(job)),
    |job| report(read(job).shuffled().unordered().key_by(|event| event.0)),
];

#[test]
fn neither_the_watermark_alone_nor_age_alone_fires_one() {
    for define in JOBS {
        let mut job = rehearse(define, 1, 1);
        [(1, 10), (2, 1_000_000)].iter().for_each(|event| job.send("in", "", event));
        job.pass_age(GRACE);
        assert!(job.take::<u32>("out").is_empty());
        job.crash();
        job.pass_age(10 * SECOND);
        assert_eq!(job.take::<u32>("out"), [1]);
        job.send("in", "", &(3, 1_000_001));
        job.pass_age(2 * GRACE);
        assert_eq!(job.take::<u32>("out"), [2]);
    }
}

#[test]
fn a_backlog_gives_each_key_just_the_grace_that_it_had_in_the_log() {
    let mut job = rehearse(JOBS[0], 1, 1);
    [(1, 0), (2, 0), (9, 1_000)].iter().for_each(|event| job.send("in", "", event));
    job.pass_age(GRACE);
    job.send("in", "", &(1, 1));
    job.pass_age(Duration::from_millis(1));
    job.send("in", "", &(2, 1));
    assert_eq!(job.take::<u32>("out"), [2]);
}

/// The watermarks are far ahead, so only age tells the receiver that a sender is behind.
#[test]
fn an_answer_within_the_grace_is_waited_for_however_far_its_task_is_behind() {
    for seed in 0..40 {
        let mut cluster = Scheduler::new(rehearse(JOBS[1 + seed as usize % 2], 2, 6), seed, 100);
        let send = |cluster: &mut Scheduler, partition: u32, event: Event| {
            let value = serde_json::to_vec(&event).unwrap();
            cluster.job().send_batch("in", partition % 2, [(None, Some(&value[..]))]);
        };
        for n in 0..40 {
            send(&mut cluster, n, (n, 0));
            // Those with even numbers are answered in the other partition, at the last moment.
            if n >= 3 && n % 2 == 1 {
                send(&mut cluster, n, (n - 3, 0));
            }
            // One partition is quiet for two graces, and all events wait for it meanwhile.
            for partition in 0..if (10..16).contains(&n) { 1 } else { 2 } {
                send(&mut cluster, partition, (99, 1_000_000 + Time::from(n)));
            }
            cluster.job().pass_age(GRACE / 3);
            cluster.run(seed as u32 * 10);
        }
        let mut reported = cluster.drained().take::<u32>("out");
        reported.retain(|&key| key < 36);
        assert!(reported.iter().all(|key| key % 2 == 1), "seed {seed}: {reported:?}");
        for time in 2_000_000..2_000_004 {
            (0..2).for_each(|partition| send(&mut cluster, partition, (99, time)));
            cluster.job().pass_age(2 * GRACE);
            reported
                .extend(cluster.drained().take::<u32>("out").into_iter().filter(|&key| key < 36));
        }
        assert_eq!(reported.len(), 18, "seed {seed}");
    }
}

#[test]
fn ticks_alone_cause_a_commit_only_once_in_minutes() {
    let mut job = rehearse(JOBS[0], 1, 1);
    for _ in 0..1_000 {
        job.pass_age(SECOND);
        job.run();
    }
    assert_eq!(job.stored().filter(|slice| !slice.tag.is_ticks()).count(), 3);
}
