//! What waits for the grace goes on waiting while older events still arrive, for up to the horizon.

use std::time::Duration;

use tagline_stream::{
    AgedTimers, AsOf, Definition, Either, Expiring, Job, JobSpec, Keyed, Out, Process, Rehearsal,
    Side, Sink, Source, TableSource, Time,
};

use crate::rehearse;

/// A key and a time.
type Event = (u32, Time);

const GRACE: Duration = Duration::from_secs(100);
const HORIZON: Duration = Duration::from_secs(2_000);
/// So far ahead of the other events that a watermark holds nothing back.
const FAR_AHEAD: Time = 100_000_000;

fn read(job: &mut Job, stream: &str) -> Keyed<u32, Event> {
    job.grace(GRACE);
    job.horizon(HORIZON);
    job.read(Source::json(stream).timed_by(|event: &Event| event.1)).key_by(|event| event.0)
}

/// Gives up on each question after the time of its answer, and says whether it still had the question.
struct Questions {
    asked: Expiring<u32, ()>,
    deadlines: AgedTimers<u32>,
}

impl Process for Questions {
    type Key = u32;
    type In = Either<Event, Event>;
    type Out = (u32, bool);

    fn on_event(&mut self, key: &u32, event: Self::In, out: &mut Out<'_, Self::Out>) {
        if matches!(event, Either::Left(_)) && *key < 10 {
            self.asked.insert(key, &(), out.time() + 1);
            self.deadlines.set(key, out.time() + 1);
        }
    }

    fn on_timer(&mut self, key: &u32, out: &mut Out<'_, Self::Out>) {
        out.emit((*key, self.asked.get_held(key).is_some()));
    }
}

fn questions(job: &mut Job) {
    let [asked, answered] = ["left", "right"].map(|it| read(job, it).already_partitioned());
    let given_up = asked.connect(answered).process(|state| {
        let timers = state.timers_on("deadlines", Side::Right);
        Questions { asked: state.expiring("asked"), deadlines: state.aged_timers("young", timers) }
    });
    given_up.write(Sink::json("out"));
}

fn shuffled_questions(job: &mut Job) {
    let given_up = read(job, "left").connect(read(job, "right")).process(|state| {
        state.divide_by_key();
        let timers = state.timers("deadlines");
        Questions { asked: state.expiring("asked"), deadlines: state.aged_timers("young", timers) }
    });
    given_up.write(Sink::json("out"));
}

fn pairs(job: &mut Job) {
    let (left, right) = (read(job, "left"), read(job, "right"));
    let keys = left.interval_join("pairs", right, 0..=10).map(|(left, _)| left.0);
    keys.filter(|&key| key < 10).write(Sink::json("out"));
}

/// A punctual producer moves the watermarks of all partitions.
fn run_ahead(job: &mut Rehearsal, time: Time) {
    let value = serde_json::to_vec(&(99, time)).unwrap();
    for stream in ["left", "right"] {
        for partition in 0..job.partitions(stream) {
            job.send_batch(stream, partition, [(None, Some(&value[..]))]);
        }
    }
    job.run();
}

/// Lets so many half graces pass, each of which starts with these events on the right, and ends in a crash.
fn trickle(job: &mut Rehearsal, halves: u32, events: &[Event]) {
    for _ in 0..halves {
        events.iter().for_each(|event| job.send("right", "", event));
        job.pass_age(GRACE / 2);
        job.run();
        job.crash();
    }
}

fn given_up(job: &mut Rehearsal) -> Vec<(u32, bool)> {
    let mut rows = job.take("out");
    rows.sort_unstable();
    rows
}

#[test]
fn a_timer_fires_one_grace_after_the_last_older_event_even_before_an_upgrade_is_finished() {
    let spec = JobSpec { partitions: Some(1), ..JobSpec::default() };
    let mut job = Rehearsal::in_format(21, &[], Definition::new("test", questions), &spec).unwrap();
    [(1, 999), (2, 1_000), (3, 2_000)].iter().for_each(|event| job.send("left", "", event));
    run_ahead(&mut job, FAR_AHEAD);
    trickle(&mut job, 8, &[(50, 1_000)]);
    assert_eq!(given_up(&mut job), [(1, true)]);
    job.pass_age(GRACE / 2);
    assert_eq!(given_up(&mut job), []);
    job.send("right", "", &(50, 1_001));
    job.pass_age(Duration::from_millis(1));
    assert_eq!(given_up(&mut job), [(2, true)]);
    job.pass_age(GRACE);
    assert_eq!(given_up(&mut job), [(3, true)]);
}

#[test]
fn events_of_the_side_that_a_timer_does_not_follow_do_not_delay_it() {
    let mut job = rehearse(questions, 1, 1);
    job.send("left", "", &(1, 1_000));
    run_ahead(&mut job, FAR_AHEAD);
    job.pass_age(GRACE);
    job.send("left", "", &(50, 0));
    job.pass_age(Duration::from_millis(1));
    assert_eq!(given_up(&mut job), [(1, true)]);
}

#[test]
fn a_stuck_clock_delays_each_timer_by_the_horizon_from_its_own_birth() {
    let mut job = rehearse(questions, 1, 1);
    job.send("left", "", &(1, 2_000));
    run_ahead(&mut job, FAR_AHEAD);
    trickle(&mut job, 10, &[(50, 0)]);
    job.send("left", "", &(2, 1_000));
    for (halves, keys) in [(32, &[][..]), (1, &[1]), (9, &[]), (1, &[2])] {
        trickle(&mut job, halves, &[(50, 0)]);
        assert_eq!(Vec::from_iter(given_up(&mut job).iter().map(|it| it.0)), keys);
    }
}

#[test]
fn a_rescale_keeps_what_older_events_have_arrived() {
    for define in [questions, shuffled_questions] {
        let mut job = rehearse(define, 4, 2);
        (0..10).for_each(|key| job.send("left", &key.to_string(), &(key, 1_000)));
        run_ahead(&mut job, FAR_AHEAD);
        run_ahead(&mut job, FAR_AHEAD + 1);
        for (round, tasks) in (2..).zip([4, 3, 1, 4]) {
            (50..90).for_each(|key| job.send("right", &key.to_string(), &(key, 0)));
            run_ahead(&mut job, FAR_AHEAD + round);
            job.rescale(tasks).unwrap();
            trickle(&mut job, 1, &[]);
            assert_eq!(given_up(&mut job), [], "with {tasks} tasks");
        }
        trickle(&mut job, 2, &[]);
        assert_eq!(given_up(&mut job).len(), 10);
    }
}

#[test]
fn an_interval_join_keeps_punctual_and_late_events_for_a_producer_that_is_catching_up() {
    let mut job = rehearse(pairs, 1, 1);
    job.send("left", "", &(1, 5_000));
    run_ahead(&mut job, FAR_AHEAD);
    for time in 0..20 {
        trickle(&mut job, 1, &[(50, time)]);
    }
    job.send("right", "", &(1, 5_000));
    assert_eq!(job.take::<u32>("out"), [1]);

    trickle(&mut job, 6, &[]);
    job.send("left", "", &(2, 5_000));
    for time in 0..20 {
        trickle(&mut job, 1, &[(50, time)]);
    }
    [(1, 5_000), (2, 5_000)].iter().for_each(|event| job.send("right", "", event));
    assert_eq!(job.take::<u32>("out"), [2]);
}

#[test]
fn a_stuck_clock_keeps_the_events_of_an_interval_join_only_until_the_horizon() {
    let mut job = rehearse(pairs, 1, 1);
    [(1, 5_000), (2, 5_000)].iter().for_each(|event| job.send("left", "", event));
    run_ahead(&mut job, FAR_AHEAD);
    trickle(&mut job, 40, &[(50, 0)]);
    job.send("right", "", &(1, 5_000));
    trickle(&mut job, 10, &[(50, 0)]);
    job.send("right", "", &(2, 5_000));
    assert_eq!(job.take::<u32>("out"), [1]);
}

#[test]
fn a_table_keeps_an_old_version_while_events_from_its_time_still_arrive() {
    fn priced(job: &mut Job) {
        let prices = job.read_table(TableSource::json("prices").timed_by(|price: &Event| price.1));
        let priced = read(job, "right").left_join_as_of("prices", prices, AsOf::EventTime);
        let own = priced.filter(|(event, _)| event.0 == 1);
        own.map(|(_, price)| price.map(|it| it.0)).write(Sink::json("out"));
    }
    let mut job = rehearse(priced, 1, 1);
    [(250, 0), (300, 5_000)].iter().for_each(|price| job.send("prices", "1", price));
    job.send("right", "", &(99, FAR_AHEAD));
    trickle(&mut job, 10, &[(1, 1_000)]);
    assert_eq!(job.take::<Option<u32>>("out"), [Some(250); 10]);
    trickle(&mut job, 6, &[]);
    job.send("right", "", &(1, 1_000));
    assert_eq!(job.take::<Option<u32>>("out"), [None]);
}
