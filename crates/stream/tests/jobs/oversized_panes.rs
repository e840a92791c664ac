//! A window's partial aggregate may be larger than the 4 MiB that one shuffled event may take.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use tagline_stream::{Definition, Job, JobSpec, Rehearsal, Sink, Source, Time};

const MINUTE: Duration = Duration::from_secs(60);

/// A name and a time.
type Event = (String, Time);

thread_local! {
    static IS_MENDED: Cell<bool> = const { Cell::new(false) };
}

/// The first job of docs/writing-a-job.md. The next version drops long names wherever it can.
fn check_mended_job_after_a_key_of(bytes: usize) {
    fn define(job: &mut Job) {
        let is_wanted = |shop: &String| !IS_MENDED.get() || shop.len() < 100;
        job.read(Source::json("sales").timed_by(|sale: &Event| sale.1))
            .filter(move |sale| is_wanted(&sale.0))
            .key_by(|sale| sale.0.clone())
            .tumbling(MINUTE)
            .count("sums")
            .filter(move |row| is_wanted(&row.key))
            .map(|row| (row.key, row.value))
            .write(Sink::json("takings"));
    }
    IS_MENDED.set(false);
    let mut job = Rehearsal::new(Definition::new("takings", define));
    job.send("sales", "", &("north", 0));
    job.send("sales", "", &("x".repeat(bytes), 1));
    // The first version may stop at that record.
    _ = catch_unwind(AssertUnwindSafe(|| job.run()));
    IS_MENDED.set(true);
    job.crash();
    job.send("sales", "", &("north", 60_000));
    assert_eq!(job.take::<(String, u64)>("takings"), [("north".into(), 1)]);
}

fn check_count_of_distinct(users: usize) {
    fn define(job: &mut Job) {
        job.read(Source::json("visits").timed_by(|visit: &Event| visit.1))
            .key_by(|_| String::from("home page"))
            .tumbling(MINUTE)
            .aggregate(
                "users",
                |users: &mut BTreeSet<String>, visit| _ = users.insert(visit.0),
                |users, more| users.extend(more.iter().cloned()),
            )
            .map(|row| row.value.len())
            .write(Sink::json("counts"));
    }
    let mut job = Rehearsal::new(Definition::new("visits", define));
    let visits = Vec::from_iter((0..users).map(|user| format!("[\"{user:036}\",0]")));
    job.send_batch("visits", 0, visits.iter().map(|visit| (None, Some(visit.as_bytes()))));
    job.run();
    job.send("visits", "", &("someone", 60_000));
    assert_eq!(job.take::<usize>("counts"), [users]);
}

#[test]
fn panes_just_under_the_limit_are_shuffled() {
    check_mended_job_after_a_key_of(4_000_000);
    check_count_of_distinct(100_000);
}

#[test]
fn a_job_that_is_mended_gets_past_a_record_with_a_huge_key() {
    check_mended_job_after_a_key_of(5_000_000);
}

#[test]
fn the_distinct_users_of_a_hot_key_are_counted() {
    check_count_of_distinct(120_000);
}

#[test]
fn large_panes_of_several_senders_arrive_whole_and_once_wherever_a_takeover_comes() {
    fn define(job: &mut Job) {
        job.read(Source::json("words").timed_by(|word: &Event| word.1))
            .key_by(|word| word.0.len())
            .tumbling(MINUTE)
            .aggregate("text", |text: &mut String, word| *text += &word.0, |text, it| *text += it)
            .map(|row| ["a", "b"].map(|letter| row.value.matches(letter).count()))
            .write(Sink::json("letters"));
    }
    check_takeovers_among_large_panes(define);
}

#[test]
fn so_do_those_of_sessions_whose_pieces_wait_to_be_sorted() {
    check_takeovers_among_large_panes(|job| {
        job.read(Source::json("words").timed_by(|word: &Event| word.1))
            .key_by(|word| word.0.len())
            .sessions(MINUTE / 2)
            .aggregate("text", |text: &mut String, word| *text += &word.0, |text, it| *text += it)
            .map(|row| ["a", "b"].map(|letter| row.value.matches(letter).count()))
            .write(Sink::json("letters"));
    });
}

fn check_takeovers_among_large_panes(define: fn(&mut Job)) {
    const WORDS: usize = 5;
    const WORD_BYTES: usize = 900_000;
    let spec = JobSpec { partitions: Some(2), tasks: Some(3), ..JobSpec::default() };
    for steps in 0.. {
        let mut job = Rehearsal::with(Definition::new("words", define), &spec).unwrap();
        let send = |job: &mut Rehearsal, partition, word: &str, time| {
            let value = format!("[\"{word}\",{time}]");
            job.send_batch("words", partition, [(None, Some(value.as_bytes()))]);
        };
        for (partition, letter) in [(0, "a"), (1, "b")].repeat(WORDS) {
            send(&mut job, partition, &letter.repeat(WORD_BYTES), 0);
        }
        job.run();
        (0..2).for_each(|partition| send(&mut job, partition, "", 60_000));
        let is_over = !(0..steps).all(|_| job.step());
        job.crash();
        assert_eq!(job.take::<[usize; 2]>("letters"), [[WORDS * WORD_BYTES; 2]]);
        assert!(job.state_bytes() < 1_000);
        if is_over {
            break;
        }
    }
}

#[test]
fn the_pieces_of_two_tasks_that_share_a_partition_are_kept_apart() {
    const LETTERS: [&str; 4] = ["a", "b", "c", "d"];
    const WORD_BYTES: usize = 3_900_000;
    fn define(job: &mut Job) {
        job.read(Source::json("words").timed_by(|word: &Event| word.1))
            .key_by(|word| word.0.chars().next().unwrap_or('a'))
            .shuffled()
            .key_by(|word| word.0.len())
            .tumbling(MINUTE)
            .aggregate("text", |text: &mut String, word| *text += &word.0, |text, it| *text += it)
            .map(|row| LETTERS.map(|letter| row.value.matches(letter).count()))
            .write(Sink::json("letters"));
    }
    let spec = JobSpec { partitions: Some(1), tasks: Some(5), ..JobSpec::default() };
    let mut job = Rehearsal::with(Definition::new("words", define), &spec).unwrap();
    // Late panes are sent at once, so the two tasks' commits overlap.
    job.send("words", "", &("", 60_000));
    job.send("words", "", &("", 0));
    job.take::<[usize; 4]>("letters");
    for letter in LETTERS {
        job.send("words", "", &(letter.repeat(WORD_BYTES), 0));
    }
    let rows = job.take::<[usize; 4]>("letters");
    let sums = [0, 1, 2, 3].map(|letter| rows.iter().map(|row| row[letter]).sum::<usize>());
    assert_eq!(sums, [WORD_BYTES; 4]);
}

/// No code of the job lies between those stages, so no new version could get it past a second limit.
#[test]
fn a_record_that_has_been_committed_on_its_way_to_a_later_stage_is_not_too_large_there() {
    fn define(job: &mut Job) {
        let sink = || Sink::new("out", |&bytes: &usize, out| out.resize(bytes, b'1'));
        let (sizes, copies) = job.read(Source::json("sizes").timed_by(|_| 0)).branch(usize::clone);
        sizes.write(sink());
        let none = copies.filter(|_| false).key_by(usize::clone).shuffled();
        none.key_by(usize::clone).shuffled().write(sink());
    }
    for bytes in (4 << 20) - 40..=4 << 20 {
        let spec = JobSpec { partitions: Some(1), tasks: Some(3), ..JobSpec::default() };
        let mut job = Rehearsal::with(Definition::new("relay", define), &spec).unwrap();
        job.send("sizes", "", &bytes);
        if catch_unwind(AssertUnwindSafe(|| job.run())).is_err() {
            let is_committed = job.stored().any(|slice| slice.data.len() > 1 << 20);
            assert!(!is_committed, "a record of {bytes} bytes was committed and then refused");
        }
    }
}
