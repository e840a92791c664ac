//! A task that has its state: feeding it from the log, and appending its markers.

use std::time::Duration;

use tagline_batch::Unpacker;
use tagline_dataflow::graph::InputGroup;
use tagline_dataflow::task::{Task, TaskError, TruncationCheck};
use tagline_log::{
    Answer, AppendError, CallId, Failure, Order, ReadError, ReadKey, ReadSpec, Record, Start,
    WriterKey,
};

use super::clock_check::ClockCheck;
use super::gap_check::GapCheck;
use super::start_offset_check::StartOffsetCheck;
use super::task_session::TaskSession;

/// What each shard may send a feed ahead of its processing. Beyond that, lag stays in the log.
const WINDOW_BYTES: usize = 512 << 10;
/// The packets a second that all senders of a shuffle together may push to one thread. A packet can
/// cost a small machine 50 µs, so this leaves it most of a core for the events in them.
const SHUFFLE_PACKETS_PER_SECOND: u32 = 5000;
/// Fewer nodes than this are not limited. Their commits are too few to swamp anyone.
const MIN_LIMITED_SENDERS: usize = 10;

struct Reading {
    feed: InputGroup,
    read: ReadKey,
    /// Whether it started at the task's cursor, and not at the oldest slices retained.
    is_resumed: bool,
    overlap: TruncationCheck,
    gap_check: GapCheck,
    /// Whether the session may have something for it.
    is_readable: bool,
    /// Slices that have been taken, and wait for the log to say what came before them.
    late_start: Option<StartOffsetCheck>,
}

impl Reading {
    fn is_ready(&self) -> bool {
        let has_slices =
            self.late_start.as_ref().map_or(self.is_readable, StartOffsetCheck::is_answered);
        has_slices && self.gap_check.is_answered() || self.gap_check.lost().is_some()
    }
}

pub(super) struct RunningTask {
    readings: Vec<Reading>,
    has_joined: bool,
    has_forwarded: bool,
    clock_check: Option<ClockCheck>,
}

impl RunningTask {
    pub fn open(link: &mut TaskSession<'_>, task: &Task) -> Self {
        let readings = task.feeds().map(|feed| subscribe(link, task, feed, true)).collect();
        Self { readings, has_joined: false, has_forwarded: false, clock_check: None }
    }

    /// Sees to it that the task's home may write all that the task shuffles to.
    pub fn join(&mut self, link: &mut TaskSession<'_>, task: &Task, writer: WriterKey) {
        link.session.prepare(writer, task.destinations());
        self.has_joined = true;
    }

    pub fn handle_readable(&mut self, read: ReadKey) {
        self.readings.iter_mut().filter(|it| it.read == read).for_each(|it| it.is_readable = true);
    }

    pub fn handle_answer(
        &mut self,
        link: &mut TaskSession<'_>,
        call: CallId,
        result: &Result<Answer, Failure>,
    ) {
        self.clock_check.iter_mut().for_each(|check| check.handle_answer(call, result));
        self.readings.iter_mut().for_each(|it| it.gap_check.handle_answer(link, call, result));
        let starts = self.readings.iter_mut().filter_map(|it| it.late_start.as_mut());
        starts.for_each(|start| start.handle_answer(link, call, result));
    }

    /// When the task next needs a turn, unless the session has news for it first.
    pub fn due(&self, task: &Task) -> Option<Duration> {
        let can_take = self.readings.iter().any(|it| it.is_ready() && task.wants(it.feed));
        let has_question = || task.clock_question().is_some();
        let can_check =
            self.clock_check.as_ref().map_or_else(has_question, ClockCheck::is_answered);
        if can_take || can_check { Some(Duration::ZERO) } else { task.due() }
    }

    pub fn turn(
        &mut self,
        now: Duration,
        link: &mut TaskSession<'_>,
        task: &mut Task,
        writer: WriterKey,
        unpacker: &mut Unpacker,
    ) -> Result<(), TaskError> {
        self.refill(link, task)?;
        task.turn(now, unpacker)?;
        if let Some(check) = self.clock_check.take_if(|it| it.is_answered()) {
            check.finish(task);
        }
        let check = self.clock_check.take().or_else(|| ClockCheck::ask(link, task));
        if task.poll_rewound() {
            std::mem::replace(self, Self::open(link, task)).close(link);
        }
        self.clock_check = check;
        while let Some(marker) = task.poll_marker(now) {
            if !self.has_joined && marker.iter().any(|part| part.tag.is_shared()) {
                self.join(link, task, writer);
            }
            if !self.has_forwarded
                && let Some(tags) = task.forwarding_destinations(&marker)
            {
                link.session.prepare(writer, tags);
                self.has_forwarded = true;
            }
            let mut record = Record::new();
            marker.into_iter().for_each(|part| {
                record.push_timed(part.tag, part.count, part.time_ms(), part.data)
            });
            // If the writer has ended, the event that says so is on its way.
            if let Err(AppendError::Invalid(error)) = link.session.append(writer, record) {
                unreachable!("a marker is always a sound record, but {error}");
            }
        }
        self.refill(link, task)
    }

    fn refill(&mut self, link: &mut TaskSession<'_>, task: &mut Task) -> Result<(), TaskError> {
        for reading in &mut self.readings {
            if !reading.is_ready() || !task.wants(reading.feed) {
                continue;
            } else if let Some(tag) = reading.gap_check.lost() {
                return Err(TaskError::Lost(tag));
            } else if let Some(start) = reading.late_start.take() {
                task.offer(reading.feed, start.finish(task)?);
                continue;
            }
            match link.session.take(reading.read) {
                Ok(None) => reading.is_readable = false,
                Ok(Some(batch)) => {
                    task.note_gaps(&batch.gaps);
                    reading.overlap.confirm(&batch.slices, task)?;
                    let firsts = task.late_starts(&batch.slices);
                    if firsts.is_empty() {
                        task.offer(reading.feed, batch.slices);
                    } else {
                        reading.late_start =
                            Some(StartOffsetCheck::ask(link, firsts, batch.slices));
                    }
                }
                // One cursor covers many tags, and some may have been trimmed before the job
                // started. The task skips what it has had.
                Err(ReadError::Trimmed(_)) if reading.is_resumed => {
                    link.close_read(reading.read);
                    *reading = subscribe(link, task, reading.feed, false);
                }
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    pub fn close(self, link: &mut TaskSession<'_>) {
        self.clock_check.into_iter().for_each(|check| check.close(link));
        for reading in self.readings {
            link.close_read(reading.read);
            reading.gap_check.close(link);
            reading.late_start.into_iter().for_each(|start| start.close(link));
        }
    }
}

fn subscribe(
    link: &mut TaskSession<'_>,
    task: &Task,
    feed: InputGroup,
    is_resumed: bool,
) -> Reading {
    let (tags, cursor) = task.subscription(feed);
    let from = if is_resumed { Start::After(cursor) } else { Start::Earliest };
    let order = if feed.is_ordered() { Order::Ordered } else { Order::Ahead };
    let push_interval = push_interval(link, task);
    let spec = ReadSpec {
        from,
        order,
        window_bytes: WINDOW_BYTES,
        push_interval,
        barrier_tag: task.barrier_tag(feed),
        ..ReadSpec::new(tags.clone())
    };
    let overlap = if is_resumed { task.overlap(feed) } else { TruncationCheck::default() };
    let read = link.read(spec);
    let begun =
        task.offsets().into_iter().filter(|(it, offset)| *offset > 0 && tags.contains(&it.0));
    Reading {
        feed,
        read,
        gap_check: GapCheck::ask(link, begun.filter(|_| !is_resumed)),
        is_resumed,
        overlap,
        is_readable: false,
        late_start: None,
    }
}

/// Gives each node that can shuffle to the task an equal share of the packets.
fn push_interval(link: &TaskSession<'_>, task: &Task) -> Duration {
    match task.upstream_shards().min(link.session.topology().nodes.len()) {
        ..MIN_LIMITED_SENDERS => Duration::ZERO,
        senders => Duration::from_secs(senders as u64) / SHUFFLE_PACKETS_PER_SECOND,
    }
}
