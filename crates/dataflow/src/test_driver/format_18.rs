//! Expiring state and an interval join that were logged in format 18 go on, and start to age.
//!
//! `format_18.bin` is the log of a rehearsal of the job below by the last release of that format. It was
//! sent the event `(key, key)` for each key, first to "left" and then to "seen".

use std::time::Duration;

use bytes::Bytes;
use tagline_log::{Slice, SliceMeta};
use tagline_state::encoding::recall;
use tagline_state::{Budget, Expiring, Memory, Sizes, Time, UnnamedFile};

use super::{Rehearsal, SHARD};
use crate::api::{Definition, Job, Out, Process, Sink, Source};

/// A key and a time.
type Event = (u32, Time);

const KEYS: u32 = 60;
const LIFE_MS: Time = 1_000;

/// Gives each event's key, and the time of the last event with that key that it can see.
struct Last(Expiring<u32, Time>);

impl Process for Last {
    type Key = u32;
    type In = Event;
    type Out = (u32, Option<Time>);

    fn on_event(&mut self, key: &u32, (_, time): Event, out: &mut Out<'_, Self::Out>) {
        out.emit((*key, self.0.get(key).map(|it| it.0)));
        self.0.insert(key, &time, time + LIFE_MS);
    }

    fn prefetch(&mut self, key: &u32, _: &Event) {
        self.0.prefetch(key);
    }
}

fn define(job: &mut Job) {
    let [seen, left, right] = ["seen", "left", "right"].map(|stream| {
        let events = job.read(Source::json(stream).timed_by(|event: &Event| event.1));
        events.key_by(|event| event.0).already_partitioned()
    });
    seen.process(|state| Last(state.expiring("last").on_demand())).write(Sink::json("lasts"));
    left.interval_join("pairs", right, 0..=LIFE_MS).write(Sink::json("pairs"));
}

fn new_job() -> Rehearsal {
    let cache = Box::new(UnnamedFile::new(std::env::temp_dir()));
    let memory = Memory::new(Budget::new(usize::MAX), cache, Sizes::TINY, 7);
    Rehearsal::new(Definition::new("test", define)).with_memory(memory)
}

fn recorded_job() -> Rehearsal {
    let mut job = new_job();
    let slices: Vec<(_, _, _, _, u64, Bytes)> = recall(include_bytes!("format_18.bin"));
    for (tag, stamp, offset, count, bytes_before, data) in slices {
        let mark = SliceMeta { stamp, offset, count, bytes_before, ..SliceMeta::default() };
        let tail = job.log.entry(tag).or_default();
        (tail.end_offset, tail.total_bytes) = (mark.end_offset(), bytes_before + data.len() as u64);
        tail.slices.push_back(Slice { tag, shard: SHARD, mark, data });
        job.stamp = job.stamp.max(stamp);
    }
    job.crash();
    job
}

#[test]
fn its_entries_are_held_for_the_grace_from_the_upgrade_and_then_go() {
    // The old events that show what is held would start the join's grace again, so each look has a job of its own.
    for (waits, is_held) in [(&[59][..], true), (&[59, 20], false)] {
        let mut job = recorded_job();
        ["seen", "left", "right"].iter().for_each(|stream| job.send(stream, "", &(KEYS, 100_000)));
        for minutes in waits {
            job.run();
            job.pass_age(Duration::from_secs(60 * minutes));
            job.run();
            job.crash();
        }
        job.take_records("lasts");
        job.take_records("pairs");
        for key in 0..KEYS {
            ["seen", "right"].iter().for_each(|stream| job.send(stream, "", &(key, 500)));
            let old = is_held.then_some(Time::from(key));
            assert_eq!(job.take::<(u32, Option<Time>)>("lasts"), [(key, old)]);
            let pair = old.map(|time| ((key, time), (key, 500)));
            assert_eq!(job.take::<(Event, Event)>("pairs"), pair.as_slice());
        }
    }
}
