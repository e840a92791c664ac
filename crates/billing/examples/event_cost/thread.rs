//! All of a job's tasks, with the least that can stand in for the log between them.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tagline_batch::{Batch, Unpacker};
use tagline_dataflow::graph::InputGroup;
use tagline_dataflow::task::Task;
use tagline_log::{Position, ShardId, Slice, SliceMeta, Stamp, Tag};
use tagline_metadata::Job;
use tagline_metadata::ticker::Reading;
use tagline_stream::schema::{SchemaId, SchemaTexts};
use tagline_stream::{Definition, JobSpec, Rehearsal};

const SHARD: ShardId = ShardId::CONTROL;
/// A minute ends four seconds after this.
pub const START_MS: u64 = 1_800_000_056_000;

/// A task, and the slices that wait for each of its feeds.
struct Reader {
    task: Task,
    feeds: Vec<(InputGroup, Vec<Slice>)>,
    due: Option<Duration>,
}

#[derive(Default)]
struct Tail {
    offset: u64,
    /// The index of each task that reads the tag, and of its feed.
    readers: Vec<(usize, usize)>,
}

pub struct Thread {
    pub job: Job,
    pub schemas: FxHashMap<SchemaId, SchemaTexts>,
    readers: Vec<Reader>,
    tails: FxHashMap<Tag, Tail>,
    stamp: Stamp,
    next_tick: Duration,
    unpacker: Unpacker,
    output: Vec<Slice>,
    pub markers: u64,
    pub marker_bytes: usize,
    pub rows: u64,
    /// It does not depend on the order of the rows.
    pub digest: u32,
}

impl Thread {
    pub fn new(definition: Definition, spec: &JobSpec) -> Self {
        let (job, tasks) = Rehearsal::with(definition, spec).expect("the job fits").into_tasks();
        let (mut tails, mut readers) = (FxHashMap::<Tag, Tail>::default(), Vec::new());
        for task in tasks {
            let feeds = Vec::from_iter(task.feeds().map(|feed| (feed, Vec::new())));
            for (at, (feed, _)) in feeds.iter().enumerate() {
                for tag in task.subscription(*feed).0 {
                    tails.entry(tag).or_default().readers.push((readers.len(), at));
                }
            }
            readers.push(Reader { task, feeds, due: Some(Duration::ZERO) });
        }
        let (stamp, unpacker) = (Stamp::ZERO, Unpacker::new());
        let (next_tick, output, markers, marker_bytes, rows, digest) = Default::default();
        Self {
            job,
            schemas: FxHashMap::default(),
            readers,
            tails,
            stamp,
            next_tick,
            unpacker,
            output,
            markers,
            marker_bytes,
            rows,
            digest,
        }
    }

    /// Logs a record that has one slice.
    pub fn send(&mut self, now: Duration, tag: Tag, count: u32, data: Vec<u8>) {
        self.stamp = self.stamp.plus(1);
        self.deliver(Slice { tag, shard: SHARD, mark: self.mark(now, count), data: data.into() });
    }

    fn mark(&self, now: Duration, count: u32) -> SliceMeta {
        let logged_ms = START_MS + now.as_millis() as u64;
        SliceMeta { stamp: self.stamp, count, logged_ms, ..SliceMeta::default() }
    }

    fn deliver(&mut self, mut slice: Slice) {
        let Some(tail) = self.tails.get_mut(&slice.tag) else {
            return self.output.push(slice);
        };
        slice.mark.offset = tail.offset;
        tail.offset = slice.mark.end_offset();
        for &(task, feed) in &tail.readers {
            self.readers[task].feeds[feed].1.push(slice.clone());
            self.readers[task].due = Some(Duration::ZERO);
        }
    }

    /// Runs each task until it has nothing to do at this time.
    #[inline(never)]
    pub fn run(&mut self, now: Duration) {
        if now >= self.next_tick {
            let (passed_ms, mut data) = (now.as_millis() as u64, Vec::new());
            tagline_state::encoding::put(
                &mut data,
                &Reading { passed_ms, bound_ms: passed_ms + 1000 },
            );
            self.send(now, self.job.ticks(), 1, data);
            self.next_tick += Duration::from_secs(1);
        }
        for index in 0..self.readers.len() {
            while self.readers[index].due.is_some_and(|due| due <= now) {
                self.turn(index, now);
            }
        }
    }

    fn turn(&mut self, index: usize, now: Duration) {
        let Reader { task, feeds, .. } = &mut self.readers[index];
        for (feed, slices) in feeds.iter_mut().filter(|(_, slices)| !slices.is_empty()) {
            task.offer(*feed, std::mem::take(slices));
        }
        task.turn(now, &mut self.unpacker).expect("the input is sound");
        if let Some(id) = task.schemas().wanted() {
            task.schemas().learn(id, self.schemas.get(&id)).expect("the schema compiles");
        }
        while let Some(marker) = self.readers[index].task.poll_marker(now) {
            (self.stamp, self.markers) = (self.stamp.plus(1), self.markers + 1);
            for part in marker {
                self.marker_bytes += part.data.len();
                let mark = self.mark(now, part.count);
                self.deliver(Slice { tag: part.tag, shard: SHARD, mark, data: part.data });
            }
            self.readers[index].task.saved(Position { stamp: self.stamp, shard: SHARD });
        }
        self.readers[index].due = self.readers[index].task.due();
    }

    /// Counts the rows that the job has written, and forgets its changelogs.
    pub fn read_output(&mut self) {
        let is_stream = |slice: &Slice| {
            self.job.stream_spaces.contains(&slice.tag.space()) && !slice.tag.is_announcements()
        };
        for slice in self.output.drain(..).filter(is_stream) {
            let batch = Batch::parse(&slice.data).expect("tasks write sound batches");
            for record in self.unpacker.records(batch).into_iter().flatten().flatten() {
                self.rows += 1;
                self.digest = self.digest.wrapping_add(record.payload_checksum());
            }
        }
    }
}
