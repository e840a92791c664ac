//! A client that writes down everything that it does and sees. It has no will of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tagline_log::{
    self as log, Answer, Command, Cursor, Event, Failure, Operation, Position, ProducerSequence,
    PublishItem, ReadKey, ReadSpec, Record, Refusal, Session, ShardId, Stamp, Start, Tag, Topology,
    WriterKey, WriterSpec,
};

use crate::history::{Call, Instance, Read, Sent};
use crate::{CallId, Fate, InstanceId, Program, ReadId, RecordId, SharedHistory};

/// A slice to be made up: its tag, and how many items and bytes it has.
pub type Outline = (Tag, u32, usize);

/// A [`Session`] whose every exchange goes into a history.
pub struct RecordingClient {
    session: Session,
    history: SharedHistory,
    now: Duration,
    /// The highest stamp that it has read or saved.
    seen: Stamp,
    writers: BTreeMap<WriterKey, InstanceId>,
    reads: BTreeMap<ReadKey, ReadId>,
    readable: BTreeSet<ReadKey>,
    stalled: BTreeSet<ReadId>,
    calls: BTreeMap<log::CallId, CallId>,
    publishes: BTreeMap<log::CallId, Publish>,
    /// Items with serials that failed. They are sent again until they are saved, as Kafka's are.
    retries: Vec<(RecordId, PublishItem)>,
}

type Publish = Vec<(RecordId, PublishItem)>;

impl RecordingClient {
    /// For [`World::launch`](crate::World::launch).
    pub fn new(history: &SharedHistory, topology: Topology, seed: u64) -> Self {
        Self {
            session: Session::new(topology, seed),
            history: history.clone(),
            now: Duration::ZERO,
            seen: Stamp::ZERO,
            writers: BTreeMap::new(),
            reads: BTreeMap::new(),
            readable: BTreeSet::new(),
            stalled: BTreeSet::new(),
            calls: BTreeMap::new(),
            publishes: BTreeMap::new(),
            retries: Vec::new(),
        }
    }

    /// Opens a writer.
    pub fn open(&mut self, spec: WriterSpec) -> InstanceId {
        let instances = &mut self.history.borrow_mut().instances;
        let id = InstanceId(instances.len());
        instances.push(Instance { spec, fence: None, records: Vec::new(), ended: None });
        self.writers.insert(self.session.open_writer(spec), id);
        id
    }

    /// Appends a record.
    pub fn append(&mut self, writer: InstanceId, slices: &[Outline]) -> RecordId {
        let home = self.history.borrow()[writer].spec.home;
        let id = self.draft(home, slices, self.seen);
        let (mut history, mut record) = (self.history.borrow_mut(), Record::new());
        for (tag, count, data) in &history[id].slices {
            record.push(*tag, *count, data.clone());
        }
        self.session.append(key_of(&self.writers, writer), record).expect("the writer is open");
        history.instances[writer.0].records.push(id);
        id
    }

    /// Drops a writer, whatever it has on its way.
    pub fn close(&mut self, writer: InstanceId) {
        let key = key_of(&self.writers, writer);
        self.session.close_writer(key);
        self.writers.remove(&key);
    }

    /// Publishes slices of one shard's local tags in one command. Each is a record of its own.
    pub fn publish(&mut self, items: &[(Outline, Option<ProducerSequence>)]) -> Vec<RecordId> {
        self.publish_as(false, items)
    }

    /// The same, saying whether the items are [a job's input](PublishItem::is_input).
    pub fn publish_as(
        &mut self,
        is_input: bool,
        items: &[(Outline, Option<ProducerSequence>)],
    ) -> Vec<RecordId> {
        let draft = |&(slice @ (tag, count, _), serial): &(Outline, _)| {
            let id = self.draft(tag.anchor(), &[slice], Stamp::ZERO);
            let data = self.history.borrow()[id].slices[0].2.clone();
            (
                id,
                PublishItem {
                    time_ms: id.0 as u64,
                    is_input,
                    ..PublishItem::new(tag, count, serial, data)
                },
            )
        };
        let publish: Publish = items.iter().map(draft).collect();
        let ids = publish.iter().map(|&(id, _)| id).collect();
        self.send_publish(publish);
        ids
    }

    /// Holds, releases, trims or asks.
    pub fn call(&mut self, shard: ShardId, operation: impl Into<Operation>) -> CallId {
        let (calls, operation) = (&mut self.history.borrow_mut().calls, operation.into());
        let id = CallId(calls.len());
        self.calls.insert(self.session.call(shard, operation.clone()), id);
        calls.push(Call { shard, operation, asked: self.now, answer: None });
        id
    }

    /// Starts a read, and takes from it whenever it has something.
    pub fn read(&mut self, spec: ReadSpec) -> ReadId {
        let reads = &mut self.history.borrow_mut().reads;
        let id = ReadId(reads.len());
        self.reads.insert(self.session.read(spec.clone()), id);
        let cursor = match &spec.from {
            Start::Earliest => Cursor::default(),
            Start::After(cursor) => cursor.clone(),
        };
        reads.push(Read {
            spec,
            began: self.now,
            batches: Vec::new(),
            cursor,
            failure: None,
            told: self.now,
        });
        id
    }

    /// Stops taking from a read, or goes on.
    pub fn stall(&mut self, read: ReadId, is_stalled: bool) {
        match is_stalled {
            true => self.stalled.insert(read),
            false => self.stalled.remove(&read),
        };
    }

    /// Ends a read.
    pub fn stop_reading(&mut self, read: ReadId) {
        let key = key_of(&self.reads, read);
        self.session.close_read(key);
        self.reads.remove(&key);
    }

    /// The writers that have not ended, and how much each has unsaved.
    pub fn writers(&self) -> impl Iterator<Item = (InstanceId, usize)> {
        self.writers.iter().map(|(&key, &id)| (id, self.session.unsaved_bytes(key)))
    }

    /// The reads that have not ended.
    pub fn reads(&self) -> impl Iterator<Item = ReadId> {
        self.reads.values().copied()
    }

    /// How many calls and publishes have no outcome yet.
    pub fn open_calls(&self) -> usize {
        self.calls.len() + self.publishes.len() + self.retries.len()
    }

    /// Whether it has been told the outcome of all that it sent.
    pub fn is_settled(&self) -> bool {
        let is_open = |writer| self.history.borrow()[writer as InstanceId].fence.is_some();
        self.open_calls() == 0 && self.writers().all(|(id, unsaved)| unsaved == 0 && is_open(id))
    }

    pub(crate) fn seen(&self) -> Stamp {
        self.seen
    }

    fn draft(&self, home: ShardId, slices: &[Outline], cause: Stamp) -> RecordId {
        let records = &mut self.history.borrow_mut().records;
        let id = RecordId(records.len());
        let slices = slices.iter().map(|&(tag, n, len)| (tag, n, id.payload(tag, len))).collect();
        let (sent, fate) = (self.now, Fate::Unknown);
        records.push(Sent { home, slices, cause, sent, fate, settled: None });
        id
    }

    fn send_publish(&mut self, publish: Publish) {
        let items: Vec<_> = publish.iter().map(|(_, item)| item.clone()).collect();
        let call = self.session.call(items[0].tag.anchor(), Command::Publish(items));
        self.publishes.insert(call, publish);
    }

    fn settle(&self, record: RecordId, fate: Fate) {
        let sent = &mut self.history.borrow_mut().records[record.0];
        assert_eq!(sent.settled, None, "a record's fate is told once");
        (sent.fate, sent.settled) = (fate, Some(self.now));
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Readable(read) => drop(self.readable.insert(read)),
            Event::Told { .. } => {}
            Event::Answered { call, result } => match self.calls.remove(&call) {
                Some(id) => self.history.borrow_mut().calls[id.0].answer = Some((self.now, result)),
                None => self.handle_published(call, &result),
            },
            Event::Opened { writer, fence } => {
                self.history.borrow_mut().instances[self.writers[&writer].0].fence = Some(fence);
            }
            Event::Saved { writer, numbers, first } => {
                for number in numbers.clone() {
                    let record =
                        self.history.borrow()[self.writers[&writer]].records[number as usize - 1];
                    let stamp = first.stamp.plus(number - numbers.start);
                    self.seen = self.seen.max(stamp);
                    self.settle(record, Fate::Saved(Position { stamp, ..first }));
                }
            }
            Event::Ended { writer, refusal, unknown, .. } => {
                let id = self.writers.remove(&writer).expect("a writer ends once");
                self.history.borrow_mut().instances[id.0].ended = Some(refusal);
                let records = self.history.borrow()[id].records.clone();
                for (number, record) in (1..).zip(records) {
                    if self.history.borrow()[record].settled.is_none() {
                        let is_unknown = unknown.contains(&number);
                        self.settle(record, if is_unknown { Fate::Unknown } else { Fate::Refused });
                    }
                }
            }
        }
    }

    fn handle_published(&mut self, call: log::CallId, result: &Result<Answer, Failure>) {
        let publish = self.publishes.remove(&call).expect("the call is a publish");
        for (nth, (record, item)) in publish.into_iter().enumerate() {
            let outcome = match result {
                Ok(Answer::Published(outcomes)) => outcomes[nth].map_err(Failure::from),
                Ok(other) => panic!("a publish was answered with {other:?}"),
                Err(failure) => Err(*failure),
            };
            match outcome {
                Ok(at) => self.settle(record, Fate::Published(at)),
                Err(Failure::Refused(Refusal::Retired(_))) => self.settle(record, Fate::Refused),
                Err(_) if !item.parts.is_empty() => self.retries.push((record, item)),
                Err(Failure::Refused(_)) => self.settle(record, Fate::Refused),
                Err(Failure::Unknown) => self.settle(record, Fate::Unknown),
            }
        }
    }

    fn take(&mut self, key: ReadKey) {
        let Some(id) = self.reads.get(&key) else { return };
        let read = &mut self.history.borrow_mut().reads[id.0];
        match self.session.take(key) {
            Ok(None) => {}
            Ok(Some(batch)) => {
                for slice in &batch.slices {
                    self.seen = self.seen.max(slice.mark.stamp);
                    read.cursor.advance(slice.position());
                }
                if batch.ended {
                    self.reads.remove(&key);
                }
                read.batches.push(batch);
                read.told = self.now;
            }
            Err(failure) => {
                (read.failure, read.told) = (Some(failure), self.now);
                self.reads.remove(&key);
            }
        }
    }
}

impl Program for RecordingClient {
    fn session(&mut self) -> &mut Session {
        &mut self.session
    }

    fn advance(&mut self, now: Duration, is_tick: bool) -> bool {
        self.now = now;
        if is_tick {
            std::mem::take(&mut self.retries)
                .into_iter()
                .for_each(|it| self.send_publish(vec![it]));
        }
        loop {
            while let Some(event) = self.session.poll_event() {
                self.handle_event(event);
            }
            let is_wanted =
                |key: &ReadKey| self.reads.get(key).is_none_or(|id| !self.stalled.contains(id));
            let Some(key) = self.readable.extract_if(.., is_wanted).next() else { return false };
            self.take(key);
        }
    }
}

fn key_of<K: Copy, V: PartialEq>(open: &BTreeMap<K, V>, id: V) -> K {
    *open.iter().find(|(_, other)| **other == id).expect("it is open").0
}
