//! Each operator gets one hot key at two sizes. What it costs may grow no faster than the job needs.

use tagline_stream::{Budget, Job, Memory, Rehearsal, Sink, Sizes, Source, Stream, Time};

use crate::rehearse;
use crate::state::Pages;

/// A key and a time.
type Event = (u32, Time);

fn read(job: &mut Job, stream: &str) -> Stream<Event> {
    job.read(Source::json(stream).timed_by(|event: &Event| event.1))
}

/// Sends one batch with an event of the hot key at each of these times.
fn send(
    job: &mut Rehearsal,
    (stream, partition): (&str, u32),
    times: impl IntoIterator<Item = Time>,
) {
    let values = Vec::from_iter(times.into_iter().map(|time| format!("[7,{time}]")));
    job.send_batch(stream, partition, values.iter().map(|value| (None, Some(value.as_bytes()))));
}

/// The most memory that a job takes while so many events, in batches of this size, wait for a quiet partition.
fn memory_of_waiting(events: Time, batch: Time) -> u64 {
    let define = |job: &mut Job| {
        read(job, "in").key_by(|it| it.0).shuffled().split_late().0.write(Sink::json("out"));
    };
    let sizes = Sizes { decoded_bytes: 10_000, ..Sizes::USUAL };
    let memory = Memory::new(Budget::new(0), Box::<Pages>::default(), sizes, 7);
    let (mut job, mut most) = (rehearse(define, 2, 2).with_memory(memory), 0);
    (0..events / batch).for_each(|it| send(&mut job, ("in", 0), it * batch..(it + 1) * batch));
    while job.step() {
        most = most.max(job.memory_bytes());
    }
    job.crash();
    most = most.max(job.memory_bytes());
    (0..2).for_each(|partition| send(&mut job, ("in", partition), [events]));
    let times = job.take::<Event>("out").into_iter().map(|it| it.1);
    assert!(times.filter(|&time| time < events).eq(0..events));
    most
}

fn assert_waiting_takes_little_memory(batch: Time) {
    let [few, many] = [40_000, 400_000].map(|events| memory_of_waiting(events, batch));
    let each = many.saturating_sub(few) / 360_000;
    assert!(each < 20, "each further event took {each} bytes");
}

#[test]
fn events_that_wait_for_a_quiet_partition_take_a_few_bytes_of_memory_each() {
    assert_waiting_takes_little_memory(100);
}

#[test]
fn so_do_those_of_a_backlog_of_large_batches() {
    assert_waiting_takes_little_memory(40_000);
}
