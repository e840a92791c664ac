//! State that a task does not hold itself: archives, and tables that a rescale has left in earlier changelogs.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use tagline_dataflow::inspect::InspectError;
use tagline_stream::{
    Budget, Definition, Job, JobSpec, Memory, Novelty, Once, Out, Partitioner, Process, Rehearsal,
    Sink, Sizes, Source, Table, Time,
};

use crate::state::Pages;

fn start(definition: Definition, partitions: u32) -> Rehearsal {
    let spec =
        JobSpec { partitions: Some(partitions), tasks: Some(partitions), ..JobSpec::default() };
    let memory = Memory::new(Budget::new(usize::MAX), Box::<Pages>::default(), Sizes::TINY, 7);
    Rehearsal::with(definition, &spec).unwrap().with_memory(memory)
}

/// Says of each key and time whether it is new, within a second.
struct Judge(Once<u32>);

impl Process for Judge {
    type Key = u32;
    type In = (u32, Time);
    type Out = String;

    fn prefetch(&mut self, key: &u32, _: &Self::In) {
        self.0.prefetch(key);
    }

    fn prefetch_archived(&mut self, key: &u32, _: &Self::In, time: Time) {
        self.0.prefetch_archived(key, time, 1_000);
    }

    fn on_event(&mut self, key: &u32, (_, time): Self::In, out: &mut Out<'_, String>) {
        let novelty = self.0.check_within(key, time, 1_000);
        if novelty == Novelty::New {
            self.0.insert(key, time, time);
        }
        out.emit(format!("{novelty:?}"));
    }

    fn answer(&mut self, key: &u32) -> Option<String> {
        Some((self.0.check(key, 0) == Novelty::Seen).to_string())
    }
}

fn judge(job: &mut Job, is_archived: bool) {
    job.horizon(Duration::from_hours(10));
    let events = job.read(Source::json("events").timed_by(|it: &(u32, Time)| it.1));
    let verdicts = events.key_by(|it| it.0).process(|state| {
        state.answers("seen");
        Judge(if is_archived { state.archived_once("seen") } else { state.once("seen") })
    });
    verdicts.write(Sink::json("verdicts"));
}

const PLAIN: Definition = Definition::new("judge", |job| judge(job, false));
const ARCHIVED: Definition = Definition::new("judge", |job| judge(job, true)).version(2);

fn verdict(job: &mut Rehearsal, key: u32, time: Time) -> String {
    job.send("events", "", &(key, time));
    job.take::<String>("verdicts").pop().unwrap()
}

/// Has it take the keys below 100 at time zero, and lets so many minutes pass amid other events.
fn take_and_wait(job: &mut Rehearsal, minutes: u32) {
    (0..100).for_each(|key| assert_eq!(verdict(job, key, 0), "New"));
    for minute in 1..=minutes {
        job.pass_age(Duration::from_mins(1));
        verdict(job, 100 + minute, Time::from(minute) * 60_000);
        job.idle(1);
    }
}

#[test]
fn a_repeat_within_the_tolerance_of_a_forgotten_event_is_not_new() {
    let mut job = start(PLAIN, 1);
    job.set_log_time(7_200_000);
    assert_eq!(verdict(&mut job, 1, 5_000), "New");
    for key in 2..10 {
        verdict(&mut job, key, Time::from(key) * 600_000);
        job.pass_age(Duration::from_hours(4));
        job.idle(10);
    }
    for key in 2..10 {
        assert_ne!(verdict(&mut job, key, Time::from(key) * 600_000 + 900), "New");
    }
    assert_eq!(verdict(&mut job, 1, 5_900), "TooOld");
    assert_eq!(verdict(&mut job, 1, 7_200_000), "New");
}

#[test]
fn an_upgrade_that_adds_an_archive_is_final_and_none_removes_one() {
    let mut job = start(PLAIN, 1);
    assert_eq!(job.upgrade(ARCHIVED).unwrap(), [r#"state "seen" gets an archive"#]);
    take_and_wait(&mut job, 15);
    assert!(job.roll_back().unwrap_err().to_string().contains("is final"));
    assert!(job.upgrade(PLAIN.version(3)).unwrap_err().to_string().contains("lose its archive"));
    job.upgrade(ARCHIVED.version(3)).unwrap();
    job.roll_back().unwrap();
    assert_eq!(verdict(&mut job, 7, 0), "Seen");
}

#[test]
fn a_task_stops_if_its_version_would_pass_over_an_archive() {
    thread_local!(static IS_ARCHIVED: std::cell::Cell<bool> = const { std::cell::Cell::new(true) });
    let mut job = start(Definition::new("judge", |job| judge(job, IS_ARCHIVED.get())), 1);
    take_and_wait(&mut job, 15);
    IS_ARCHIVED.set(false);
    let panic = catch_unwind(AssertUnwindSafe(|| job.crash())).unwrap_err();
    assert!(panic.downcast_ref::<String>().unwrap().contains("has an archive"));
}

#[test]
fn an_answer_finds_archived_state_that_it_has_not_announced() {
    let mut job = start(ARCHIVED, 1);
    take_and_wait(&mut job, 15);
    job.crash();
    assert_eq!(job.ask("seen", "7"), Ok(Some(true)));
}

/// Keeps a note for each key, and says whether it had one.
struct Notes(Table<u32, String>);

impl Process for Notes {
    type Key = u32;
    type In = u32;
    type Out = bool;

    fn prefetch(&mut self, key: &u32, _: &u32) {
        self.0.prefetch(key);
    }

    fn on_event(&mut self, key: &u32, _: u32, out: &mut Out<'_, bool>) {
        out.emit(self.0.get(key).is_some());
        self.0.insert(key, format!("note {key}"));
    }

    fn answer(&mut self, key: &u32) -> Option<String> {
        self.0.get(key).map(|note| format!("{:?}", *note))
    }
}

fn notes(job: &mut Job, is_seldom_read: bool) {
    let keys = job.read(Source::<u32>::json("keys")).key_by(u32::clone);
    let known = keys.partitioned_by(Partitioner::Murmur2).process(|state| {
        state.answers("note");
        let table = state.table("notes");
        Notes(if is_seldom_read { table.seldom_read() } else { table })
    });
    known.write(Sink::json("known"));
}

const SELDOM_READ: Definition = Definition::new("notes", |job| notes(job, true));
const OFTEN_READ: Definition = Definition::new("notes", |job| notes(job, false)).version(2);
const NOTES: u32 = 1_000;

/// Gives how many of the keys were known.
fn write_notes(job: &mut Rehearsal) -> usize {
    for key in 0..NOTES {
        job.send("keys", &key.to_string(), &key);
        (key % 10 == 0).then(|| job.run());
    }
    job.take::<bool>("known").into_iter().filter(|&it| it).count()
}

fn rescaled_notes() -> Rehearsal {
    let mut job = start(SELDOM_READ, 2);
    assert_eq!(write_notes(&mut job), 0);
    job.rescale(1).unwrap();
    job.run();
    job
}

#[test]
fn a_copy_of_a_table_denies_no_key_that_a_rescale_has_left_behind() {
    let mut job = rescaled_notes();
    for key in (0..NOTES).step_by(37) {
        let (key, note) = (key.to_string(), Ok(Some(format!("note {key}"))));
        let found = job.look_up("notes", &key);
        assert!(found == note || matches!(found, Err(InspectError::NeedsCode(_))), "{found:?}");
        assert_eq!(job.look_up_in_tasks("notes", &key), note);
    }
}

#[test]
fn an_answer_finds_state_on_demand_that_it_has_not_announced() {
    let mut job = rescaled_notes();
    job.crash();
    for key in (0..NOTES).step_by(37) {
        assert_eq!(job.ask("note", &key.to_string()), Ok(Some(format!("note {key}"))));
    }
}

#[test]
fn a_table_that_was_left_behind_goes_over_although_it_is_no_longer_seldom_read() {
    for is_replaced in [true, false] {
        let mut job = rescaled_notes();
        if is_replaced {
            assert_eq!(job.replace(OFTEN_READ).unwrap().losses, [""; 0]);
        } else {
            job.upgrade(OFTEN_READ).unwrap();
            job.run();
            job.rescale(2).unwrap();
        }
        job.run();
        assert!(!job.is_rescaling());
        job.crash();
        assert_eq!(write_notes(&mut job), NOTES as usize);
    }
}
