//! A task that has its state: feeding it from the log, and appending its markers.

use std::time::Duration;

use tagline_batch::Unpacker;
use tagline_dataflow::graph::InputGroup;
use tagline_dataflow::task::{Task, TaskError, TruncationCheck, Urgency};
use tagline_log::phases::Phase;
use tagline_log::{
    Answer, AppendError, CallId, Failure, Order, ReadError, ReadKey, ReadSpec, Record, Slice,
    Start, WriterKey,
};

use super::clock_check::ClockCheck;
use super::earliest_read::{EarliestRead, Polled};
use super::gap_check::GapCheck;
use super::repeat_check::RepeatCheck;
use super::schema_fetch::SchemaFetch;
use super::start_offset_check::StartOffsetCheck;
use super::task_session::TaskSession;

/// What each shard may send a feed ahead of its processing, unless the task takes more in 200 ms. Beyond that, lag stays in the log.
/// It is less while the thread's reads together are [short of memory](tagline_log::Session::limit_unread_bytes).
const WINDOW_BYTES: usize = 512 << 10;
/// The packets a second that all senders of a shuffle together may push to one thread. A packet can
/// cost a small machine 50 µs, so this leaves it most of a core for the events in them.
const SHUFFLE_PACKETS_PER_SECOND: u32 = 5000;
/// Fewer nodes than this are not limited. Their commits are too few to swamp anyone.
const MIN_LIMITED_SENDERS: usize = 10;

struct Reading {
    feed: InputGroup,
    /// None while `earliest` does the reading.
    read: Option<ReadKey>,
    /// Set once a read from the task's cursor has failed as trimmed.
    earliest: Option<Box<EarliestRead>>,
    overlap: TruncationCheck,
    gap_check: GapCheck,
    /// Whether the session may have something for it.
    is_readable: bool,
    /// If so, when that is worth a turn.
    due: Duration,
    /// Slices that have been taken, and wait for the log to say what came before them.
    late_start: Option<StartOffsetCheck>,
    /// Slices that have been taken, and may repeat what a recovery has lost.
    repeat_check: Option<RepeatCheck>,
}

impl Reading {
    fn is_ready(&self) -> bool {
        let has_slices = match (&self.repeat_check, &self.late_start) {
            (Some(check), _) => check.due().is_some(),
            (None, Some(check)) => check.is_answered(),
            (None, None) => self.is_readable,
        };
        has_slices && self.gap_check.is_answered() || self.gap_check.lost().is_some()
    }

    /// The feed's next slices, once no [`RepeatCheck`] holds them back.
    fn take_checked(
        &mut self,
        now: Duration,
        link: &mut TaskSession<'_>,
        task: &mut Task,
    ) -> Result<Option<Vec<Slice>>, TaskError> {
        if self.repeat_check.is_some() {
            let check = self.repeat_check.take_if(|it| it.due().is_some_and(|due| due <= now));
            return check.map(|it| it.finish(link, task)).transpose();
        }
        let Some(slices) = self.take(link, task)? else { return Ok(None) };
        let records = self.overlap.poll_overtaken(&slices);
        if records.is_empty() {
            return Ok(Some(slices));
        }
        let may_have_moved = self.read.is_none_or(|read| link.session.has_met_barrier(read));
        self.repeat_check = Some(RepeatCheck::ask(now, link, records, slices, may_have_moved));
        Ok(None)
    }

    /// The feed's next slices, if there are any yet.
    fn take(
        &mut self,
        link: &mut TaskSession<'_>,
        task: &mut Task,
    ) -> Result<Option<Vec<Slice>>, TaskError> {
        match (self.read, &mut self.earliest) {
            (Some(read), earliest) => match link.session.take(read) {
                Ok(None) => self.is_readable = false,
                Ok(Some(batch)) => {
                    task.note_gaps(&batch.gaps);
                    task.note_moves(&batch.moves);
                    self.overlap.confirm(&batch.slices, task)?;
                    return Ok(Some(batch.slices));
                }
                // One cursor covers many tags, and some may have been trimmed or compacted before the job
                // started, or up to the last slice that it has read. The task skips what it has had.
                Err(error @ ReadError::Trimmed(_)) => {
                    link.close_read(read);
                    (self.read, self.overlap) = Default::default();
                    match earliest {
                        Some(earliest) => earliest.restart(link, error),
                        None => {
                            let spec =
                                ReadSpec { from: Start::Earliest, ..spec(link, task, self.feed) };
                            *earliest = Some(EarliestRead::start(link, self.feed, spec).into());
                        }
                    }
                }
                Err(error) => return Err(error.into()),
            },
            (None, earliest) => {
                let earliest = earliest.as_mut().expect("one of them reads");
                let (had_begun, polled) = (earliest.has_begun(), earliest.poll(link, task)?);
                if !had_begun {
                    self.overlap = task.overlap_after_trims(self.feed, earliest.partitions());
                }
                match polled {
                    Polled::Planned => self.gap_check = earliest.gap_check(link, task),
                    Polled::Pending => self.is_readable = false,
                    Polled::Slices(slices) => {
                        self.overlap.confirm(&slices, task)?;
                        return Ok(Some(slices));
                    }
                    Polled::Over(rest) => {
                        self.read = Some(link.read(rest));
                        self.gap_check = earliest.gap_check(link, task);
                    }
                }
            }
        }
        Ok(None)
    }
}

pub(super) struct RunningTask {
    readings: Vec<Reading>,
    urgency: Urgency,
    has_joined: bool,
    has_forwarded: bool,
    clock_check: Option<ClockCheck>,
    pub schema_fetch: Option<SchemaFetch>,
}

impl RunningTask {
    pub fn open(link: &mut TaskSession<'_>, task: &Task) -> Self {
        let readings = task.feeds().map(|feed| subscribe(link, task, feed)).collect();
        Self {
            readings,
            urgency: task.urgency(),
            has_joined: false,
            has_forwarded: false,
            clock_check: None,
            schema_fetch: None,
        }
    }

    /// Sees to it that the task's home may write all that the task shuffles to.
    pub fn join(&mut self, link: &mut TaskSession<'_>, task: &Task, writer: WriterKey) {
        link.session.prepare(writer, task.destinations());
        self.has_joined = true;
    }

    pub fn handle_readable(&mut self, now: Duration, link: &mut TaskSession<'_>, read: ReadKey) {
        let has_read = |it: &&mut Reading| {
            it.read == Some(read) || it.earliest.as_ref().is_some_and(|it| it.has_read(read))
        };
        let Some(reading) = self.readings.iter_mut().find(has_read) else { return };
        if reading.read.is_none()
            || !self.urgency.may_wait(now, reading.feed, link.session.peek(read))
        {
            reading.due = Duration::ZERO;
        } else if !reading.is_readable {
            reading.due = Urgency::deadline(now);
        }
        reading.is_readable = true;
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
        for it in &mut self.readings {
            it.repeat_check.iter_mut().for_each(|it| it.handle_answer(link, call, result));
            it.is_readable |=
                it.earliest.as_mut().is_some_and(|it| it.handle_answer(link, call, result));
        }
    }

    /// When the task next needs a turn, unless the session has news for it first.
    pub fn due(&self, task: &Task) -> Option<Duration> {
        let takeable = self.readings.iter().filter(|it| it.is_ready() && task.wants(it.feed));
        let has_question = || task.clock_question().is_some();
        let can_check =
            self.clock_check.as_ref().map_or_else(has_question, ClockCheck::is_answered);
        let due =
            |it: &Reading| it.repeat_check.as_ref().and_then(RepeatCheck::due).unwrap_or(it.due);
        match takeable.map(due).chain(can_check.then_some(Duration::ZERO)).min() {
            Some(Duration::ZERO) => Some(Duration::ZERO),
            later => {
                let fetch = self.schema_fetch.as_ref().map(SchemaFetch::due);
                later.into_iter().chain(task.due()).chain(fetch).min()
            }
        }
    }

    pub fn turn(
        &mut self,
        now: Duration,
        link: &mut TaskSession<'_>,
        task: &mut Task,
        writer: WriterKey,
        unpacker: &mut Unpacker,
    ) -> Result<(), TaskError> {
        self.refill(now, link, task)?;
        SchemaFetch::deliver(&mut self.schema_fetch, now, task);
        task.turn(now, unpacker)?;
        self.urgency.note_turn(now, task.outputs());
        if let Some(check) = self.clock_check.take_if(|it| it.is_answered()) {
            check.finish(task);
        }
        let check = self.clock_check.take().or_else(|| ClockCheck::ask(link, task));
        if task.poll_rewound() {
            std::mem::replace(self, Self::open(link, task)).close(link);
        }
        self.clock_check = check;
        SchemaFetch::advance(&mut self.schema_fetch, now, link, task);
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
        self.refill(now, link, task)
    }

    fn refill(
        &mut self,
        now: Duration,
        link: &mut TaskSession<'_>,
        task: &mut Task,
    ) -> Result<(), TaskError> {
        for reading in &mut self.readings {
            if !reading.is_ready() {
                continue;
            } else if !task.wants(reading.feed) {
                reading.read.inspect(|&read| link.session.note_progress(read));
                continue;
            } else if let Some(tag) = reading.gap_check.lost() {
                return Err(TaskError::Lost(tag));
            } else if let Some(start) = reading.late_start.take() {
                let slices = start.finish(task)?;
                task.offer(reading.feed, slices);
                continue;
            }
            reading.due = Duration::ZERO;
            let Some(slices) = reading.take_checked(now, link, task)? else { continue };
            self.urgency.note_taken(&slices);
            let is_shuffle = reading.feed == InputGroup::Ahead;
            let awaited = slices.iter().filter(|it| match it.tag.is_shared() {
                true => is_shuffle,
                false => self.urgency.is_urgent(it.tag),
            });
            let phase = if is_shuffle { Phase::ShuffleTaken } else { Phase::InputTaken };
            phase.observe_ages(awaited.map(|it| it.mark.stamp));
            let firsts = task.first_slices(&slices);
            if firsts.is_empty() {
                task.offer(reading.feed, slices);
            } else {
                reading.late_start = Some(StartOffsetCheck::ask(link, firsts, slices));
            }
        }
        Ok(())
    }

    pub fn close(self, link: &mut TaskSession<'_>) {
        self.schema_fetch.into_iter().for_each(|fetch| fetch.close(link));
        self.clock_check.into_iter().for_each(|check| check.close(link));
        for reading in self.readings {
            reading.read.into_iter().for_each(|read| link.close_read(read));
            reading.gap_check.close(link);
            reading.repeat_check.into_iter().for_each(|mut check| check.close(link));
            reading.earliest.into_iter().for_each(|mut earliest| earliest.close(link));
            reading.late_start.into_iter().for_each(|start| start.close(link));
        }
    }
}

/// The read of a feed from the task's cursor.
fn spec(link: &TaskSession<'_>, task: &Task, feed: InputGroup) -> ReadSpec {
    let (tags, cursor) = task.subscription(feed);
    let order = if feed.is_ordered() { Order::Ordered } else { Order::Ahead };
    let push_interval = push_interval(link, task);
    let tag_starts = task.separate_starts(feed);
    ReadSpec {
        from: if tag_starts.is_some() { Start::Earliest } else { Start::After(cursor) },
        tag_starts: tag_starts.unwrap_or_else(|| {
            task.announcement_starts(feed).chain(task.late_starts(feed)).collect()
        }),
        order,
        window_bytes: WINDOW_BYTES,
        may_window_grow: true,
        push_interval,
        barrier_tag: task.barrier_tag(feed),
        ..ReadSpec::new(tags)
    }
}

fn subscribe(link: &mut TaskSession<'_>, task: &Task, feed: InputGroup) -> Reading {
    Reading {
        feed,
        read: Some(link.read(spec(link, task, feed))),
        earliest: None,
        gap_check: GapCheck::default(),
        overlap: task.overlap(feed),
        is_readable: false,
        due: Duration::ZERO,
        late_start: None,
        repeat_check: None,
    }
}

/// Gives each node that can shuffle to the task an equal share of the packets.
fn push_interval(link: &TaskSession<'_>, task: &Task) -> Duration {
    match task.upstream_shards().min(link.session.topology().nodes.len()) {
        ..MIN_LIMITED_SENDERS => Duration::ZERO,
        senders => Duration::from_secs(senders as u64) / SHUFFLE_PACKETS_PER_SECOND,
    }
}
