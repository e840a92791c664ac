//! The job's input: an idempotent producer, and retention as eager as it may be.
//!
//! It sends two batches at a time, merged into one item as the Kafka door would. If the log sends
//! that back, as it does with a retry, they go singly.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_batch::{BatchBuilder, ColumnBuilder, Compression, Unpacker};
use tagline_log::{
    Answer, CallId, Command, Event, ProducerSequence, PublishItem, Query, Refusal, Session, Stamp,
    Tag, Topology,
};
use tagline_stream::Time;

use super::job::{MEMORY_MS, Payment, amount_of};
use crate::{Program, ms};

const BATCH_PAYMENTS: usize = 700;
/// Later than any payment.
const END_OF_TIME: Time = 1_000_000_000;

pub(super) struct Producer {
    session: Session,
    /// Each partition's payments.
    pub sent: Vec<Vec<Payment>>,
    /// Those of the payments, and then those of their copies if the job reads any.
    partitions: Vec<Partition>,
    publishes: BTreeMap<CallId, usize>,
    is_closed: bool,
    /// Otherwise it sends only when it is [told to](Producer::send).
    pub sends_on_ticks: bool,
    pub retention_period: Duration,
    /// Set if the check reads the whole input.
    pub keeps_all: bool,
    next_retention: Duration,
}

struct Partition {
    tag: Tag,
    /// How many events are saved.
    saved: usize,
    /// The batch after those. It is sent unchanged until it is saved too.
    batch: Option<Batch>,
    is_sending: bool,
    /// How many events an earlier producer has sent, under another id.
    base: usize,
}

struct Batch {
    /// Unset once it has been sent back, or if there is only one part.
    merged: Option<PublishItem>,
    parts: Vec<PublishItem>,
}

impl Producer {
    pub fn new(topology: Topology, seed: u64, tags: Vec<Tag>, copies: Vec<Tag>) -> Self {
        Self {
            session: Session::new(topology, seed),
            sent: vec![Vec::new(); tags.len()],
            partitions: tags
                .iter()
                .chain(&copies)
                .map(|&tag| Partition { tag, saved: 0, batch: None, is_sending: false, base: 0 })
                .collect(),
            publishes: BTreeMap::new(),
            is_closed: false,
            sends_on_ticks: true,
            retention_period: ms(300),
            keeps_all: false,
            next_retention: Duration::ZERO,
        }
    }

    pub fn pay(&mut self, now: Duration, partition: u32, account: u32) {
        let (sent, time) = (&mut self.sent[partition as usize], now.as_millis() as Time);
        let (number, account) = (sent.len() as u64, Some(account));
        // The oldest that must still be remembered is the likeliest to have been lost.
        let recalls = sent.partition_point(|it| it.time + MEMORY_MS < time) as u64;
        let amount = amount_of(partition, number);
        sent.push(Payment { partition, number, account, amount, time, recalls });
    }

    /// Takes up the partitions that the payments have gained. The job must read no copies.
    pub fn grow_to(&mut self, tags: impl Iterator<Item = Tag>) {
        for tag in tags.skip(self.sent.len()) {
            self.sent.push(Vec::new());
            self.partitions.push(Partition {
                tag,
                saved: 0,
                batch: None,
                is_sending: false,
                base: 0,
            });
        }
    }

    /// Forgets all but the first payments of a partition, as its shard has.
    pub fn rewind(&mut self, partition: usize, kept: usize) {
        self.sent[partition].truncate(kept);
        self.partitions[partition].saved = kept;
    }

    /// How many events of each partition have been acknowledged.
    pub fn acknowledged(&self) -> impl Iterator<Item = (Tag, u64)> {
        self.partitions.iter().map(|partition| (partition.tag, partition.saved as u64))
    }

    /// Takes over these payments, of which a restored cluster has `count` in each partition.
    pub fn resume(&mut self, sent: Vec<Vec<Payment>>, count: impl Fn(Tag) -> u64) {
        self.sent = sent;
        self.partitions.iter_mut().for_each(|it| it.saved = count(it.tag) as usize);
    }

    /// Goes on after these payments as a new producer, whichever of them the log has.
    pub fn begin_after(&mut self, sent: Vec<Vec<Payment>>) {
        self.resume(sent.clone(), |tag| sent[tag.index() as usize].len() as u64);
        self.partitions.iter_mut().for_each(|it| it.base = it.saved);
    }

    pub fn has_saved_all(&self) -> bool {
        self.partitions.iter().all(|it| it.saved >= self.sent[it.tag.index() as usize].len())
    }

    /// The time of the oldest payment that is not known to be saved.
    pub fn oldest_unsaved(&self) -> Option<Time> {
        let next = |it: &Partition| Some(self.sent[it.tag.index() as usize].get(it.saved)?.time);
        self.partitions.iter().filter_map(next).min()
    }

    pub fn close(&mut self) {
        self.is_closed = true;
    }

    fn next_batch(&self, partition: usize) -> Option<Batch> {
        let Partition { tag, saved, base, .. } = self.partitions[partition];
        let (partition, sent) = (tag.index(), &self.sent[tag.index() as usize]);
        let last = Payment {
            partition,
            number: 0,
            account: None,
            amount: 0,
            time: END_OF_TIME,
            recalls: 0,
        };
        let events = sent.iter().chain(self.is_closed.then_some(&last));
        let events = Vec::from_iter(events.skip(saved).take(BATCH_PAYMENTS));
        let item = |first: usize, events: &[&Payment]| {
            let (mut batch, mut data) = (BatchBuilder::default(), Vec::new());
            for event in events {
                batch.push(0, None, Some(&serde_json::to_vec(event).expect("a payment is JSON")));
            }
            batch.finish(None, &mut data);
            // A partition has batches of both forms.
            if first % 2 == 1 {
                data = as_columns(&data).unwrap_or(data);
            }
            let serial = ProducerSequence {
                source: 1 + u64::from(base > 0),
                epoch: 0,
                first: (first - base) as u32,
                owner: 0,
            };
            PublishItem::new(tag, events.len() as u32, Some(serial), data.into())
        };
        (!events.is_empty()).then(|| {
            let half = events.len().div_ceil(2);
            let halves = (saved..).step_by(half).zip(events.chunks(half));
            let parts = Vec::from_iter(halves.map(|(first, events)| item(first, events)));
            let merged = (parts.len() > 1).then(|| PublishItem {
                parts: parts.iter().map(|single| single.parts[0]).collect(),
                ..item(saved, &events)
            });
            Batch { merged, parts }
        })
    }

    /// Sends a partition's next batch, unless it has one in flight.
    pub fn send(&mut self, partition: usize) {
        if self.partitions[partition].is_sending {
            return;
        }
        let batch = self.partitions[partition].batch.take().or_else(|| self.next_batch(partition));
        if let Some(Batch { merged, parts }) = &batch {
            let items = merged.clone().map_or_else(|| parts.clone(), |item| vec![item]);
            let call = self.session.call(parts[0].tag.anchor(), Command::Publish(items));
            self.publishes.insert(call, partition);
            self.partitions[partition].is_sending = true;
        }
        self.partitions[partition].batch = batch;
    }

    fn handle_answer(&mut self, partition: Option<usize>, answer: Answer) {
        match (answer, partition) {
            (Answer::Published(outcomes), Some(partition))
                if outcomes.iter().all(Result::is_ok) =>
            {
                let Partition { saved, batch, .. } = &mut self.partitions[partition];
                let parts = batch.take().expect("it was being sent").parts;
                *saved += parts.iter().map(|part| part.count as usize).sum::<usize>();
            }
            (Answer::Published(outcomes), Some(partition))
                if outcomes[0] == Err(Refusal::SendSingly) =>
            {
                self.partitions[partition].batch.as_mut().expect("it was being sent").merged = None;
                self.send(partition);
            }
            // Once the job has a hold, nothing else keeps its input.
            (Answer::Tags(infos), _) if !infos[0].holds.is_empty() && !self.keeps_all => {
                let tag = infos[0].tag;
                self.session.call(tag.anchor(), Command::Trim(vec![(tag, Stamp::MAX)]));
            }
            _ => {}
        }
    }
}

impl Program for Producer {
    fn session(&mut self) -> &mut Session {
        &mut self.session
    }

    fn advance(&mut self, now: Duration, is_tick: bool) -> bool {
        while let Some(event) = self.session.poll_event() {
            if let Event::Answered { call, result } = event {
                let partition = self.publishes.remove(&call);
                partition.into_iter().for_each(|it| self.partitions[it].is_sending = false);
                result.into_iter().for_each(|answer| self.handle_answer(partition, answer));
            }
        }
        if is_tick && self.sends_on_ticks {
            (0..self.partitions.len()).for_each(|partition| self.send(partition));
        }
        if now >= self.next_retention {
            self.next_retention = now + self.retention_period;
            for &Partition { tag, .. } in &self.partitions {
                self.session.call(tag.anchor(), Query::Describe(vec![tag]));
            }
        }
        false
    }
}

/// A batch as a broker stores it for a job, if it fits.
fn as_columns(batch: &[u8]) -> Option<Vec<u8>> {
    let (mut columns, mut data) = (ColumnBuilder::default(), Vec::new());
    Unpacker::new()
        .validate_with(tagline_batch::Batch::parse(batch).ok()?, |it| columns.push(it))
        .ok()?;
    columns.finish(Compression::None, None, &mut data).then_some(data)
}
