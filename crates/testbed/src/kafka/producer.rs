//! An idempotent, `acks=all`, lz4 producer that never blocks, for one topic.
//!
//! A batch is resent until it is acknowledged. A producer that is the only writer of its
//! partitions, which start empty, knows the offset that each batch is owed: an acknowledgement
//! with another one proves a lost or doubled record. One of a fleet knows only that offsets rise.

use std::collections::VecDeque;
use std::ops::Range;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{InitProducerIdRequest, ProduceRequest, ProduceResponse};
use tagline_batch::{BatchBuilder, Compression};

use super::connection::Connection;
use super::directory::Address;
use super::{Directory, check, topic_name};

/// Brokers remember a producer's last five batches in each partition.
const MAX_IN_FLIGHT: usize = 5;
/// Before compression.
const MAX_BATCH_BYTES: usize = 256 << 10;
const MAX_REQUEST_BYTES: usize = 1 << 20;
const MAX_QUEUED_BYTES: usize = 64 << 20;
const RETRY_GAP: Duration = Duration::from_millis(10);
/// A request this old starts a search for a new leader.
const SUSPICIOUS: Duration = Duration::from_millis(150);
/// Silence this long ends a connection. A slow one is kept: resending would only add to the load.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// A batch this old ends the producer.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(90);

pub(crate) struct Producer {
    topic: &'static str,
    directory: Directory,
    /// The directory's version that `links` reflect.
    routed: u64,
    identity: tagline_batch::Producer,
    linger: Duration,
    is_only_writer: bool,
    partitions: Vec<Partition>,
    links: Vec<Link>,
    queued_bytes: usize,
    acknowledged: u64,
    /// The partition and offsets of each batch that was acknowledged, if somebody wants them.
    receipts: Option<Vec<(u32, Range<u64>)>>,
    last_trouble: anyhow::Error,
}

struct Partition {
    open: BatchBuilder,
    /// When the oldest record in `open` was due.
    opened_at: Instant,
    /// The offset owed to the first record of `open`, if there is no other writer.
    offset: i64,
    /// How many records of other writers are known to precede the next batch.
    others: i64,
    /// Unacknowledged batches, of which the first `in_flight` have been sent.
    sealed: VecDeque<Sealed>,
    in_flight: usize,
    /// Grows when sending starts over, which makes answers to earlier attempts meaningless.
    attempt: u64,
    retry_at: Instant,
    leader: Option<Address>,
}

struct Sealed {
    bytes: Bytes,
    offset: i64,
    count: u32,
    opened_at: Instant,
}

/// The way to one broker.
struct Link {
    address: Address,
    /// The partitions that it leads, in the order in which they get into a request.
    partitions: VecDeque<usize>,
    state: LinkState,
    requests: VecDeque<Sent>,
    answered_at: Instant,
}

enum LinkState {
    Down { retry_at: Instant },
    Connecting(JoinHandle<Result<Connection>>),
    Up(Connection),
}

struct Sent {
    at: Instant,
    /// Each partition in the request, and its attempt.
    partitions: Vec<(usize, u64)>,
}

impl Producer {
    /// A producer that holds a record back for up to `linger`, to batch it with later ones.
    pub fn open(directory: &Directory, topic: &'static str, linger: Duration) -> Result<Self> {
        let request = InitProducerIdRequest::default().with_transactional_id(None);
        let identity = directory.insist(|| {
            let response = directory.connect(&directory.next_broker())?.call(&request)?;
            check(response.error_code)?;
            let (id, epoch) = (response.producer_id.0, response.producer_epoch);
            Ok(tagline_batch::Producer { id, epoch, sequence: 0 })
        });
        let count = directory.partitions(topic).with_context(|| format!("no topic {topic}"))?;
        Ok(Self {
            topic,
            directory: directory.clone(),
            routed: 0,
            identity: identity.context("asking for a producer id")?,
            linger,
            is_only_writer: true,
            partitions: (0..count).map(|_| Partition::new(Instant::now())).collect(),
            links: Vec::new(),
            queued_bytes: 0,
            acknowledged: 0,
            receipts: None,
            last_trouble: anyhow!("it has no leader"),
        })
    }

    /// Lets other producers write to the same partitions.
    pub fn in_a_fleet(self) -> Self {
        Self { is_only_writer: false, ..self }
    }

    /// The same, and keeps [receipts](Self::take_receipts).
    pub fn with_receipts(self) -> Self {
        Self { receipts: Some(Vec::new()), ..self.in_a_fleet() }
    }

    /// The partition and offsets of each batch that was acknowledged since the last call.
    pub fn take_receipts(&mut self) -> Vec<(u32, Range<u64>)> {
        self.receipts.as_mut().map(std::mem::take).unwrap_or_default()
    }

    /// Whether more may be pushed. If not, the cluster is far behind.
    pub fn has_room(&self) -> bool {
        self.queued_bytes < MAX_QUEUED_BYTES
    }

    /// Whether everything pushed has been acknowledged.
    pub fn is_idle(&self) -> bool {
        self.partitions.iter().all(|it| it.open.is_empty() && it.sealed.is_empty())
    }

    /// How many records were acknowledged since the last call.
    pub fn take_acknowledged(&mut self) -> u64 {
        std::mem::take(&mut self.acknowledged)
    }

    /// Queues a record. Its linger counts from `due`.
    pub fn push(
        &mut self,
        partition: u32,
        due: Instant,
        timestamp_ms: i64,
        (key, value): (Option<&[u8]>, Option<&[u8]>),
    ) {
        let partition = &mut self.partitions[partition as usize];
        if partition.open.is_empty() {
            partition.opened_at = due;
        }
        partition.open.push(timestamp_ms, key, value);
        if partition.open.size() >= MAX_BATCH_BYTES {
            self.queued_bytes += partition.seal(self.identity);
        }
    }

    /// Takes in answers and sends what is ready. Call it often.
    pub fn pump(&mut self) -> Result<()> {
        let now = Instant::now();
        self.route(now);
        let mut links = std::mem::take(&mut self.links);
        for link in &mut links {
            let mut answers = Vec::new();
            let health = link.receive(now, &self.directory, &mut answers);
            for (sent, response) in answers {
                self.settle(now, &sent, &response)?;
            }
            if let Err(trouble) = health.and_then(|()| self.send(now, link)) {
                link.state = LinkState::Down { retry_at: now + RETRY_GAP };
                link.requests.clear();
                link.partitions.iter().for_each(|&it| self.partitions[it].start_over(now));
                self.note(trouble);
            } else if link.requests.front().is_some_and(|sent| now - sent.at > SUSPICIOUS) {
                self.directory.refresh();
            }
        }
        self.links = links;
        for (index, partition) in self.partitions.iter().enumerate() {
            let waited = partition.oldest().map_or(Duration::ZERO, |oldest| now - oldest);
            if waited > self.linger + SUSPICIOUS && partition.in_flight == 0 {
                self.directory.refresh();
            }
            let (topic, trouble) = (self.topic, &self.last_trouble);
            ensure!(
                waited < DELIVERY_TIMEOUT,
                "{topic}/{index} is {waited:.0?} behind: {trouble:#}"
            );
        }
        Ok(())
    }

    /// Moves partitions to the links of their leaders.
    fn route(&mut self, now: Instant) {
        let version = self.directory.version();
        if std::mem::replace(&mut self.routed, version) == version {
            return;
        }
        self.links.iter_mut().for_each(|link| link.partitions.clear());
        for (index, leader) in self.directory.leaders(self.topic).into_iter().enumerate() {
            let Some(address) = leader else { continue };
            let partition = &mut self.partitions[index];
            if partition.leader.replace(address.clone()).is_some_and(|old| old != address) {
                partition.start_over(now);
            }
            match self.links.iter_mut().find(|link| link.address == address) {
                Some(link) => link.partitions.push_back(index),
                None => self.links.push(Link::new(address, index, now)),
            }
        }
        self.links.retain(|link| !link.partitions.is_empty());
    }

    /// Once one of a broker's partitions is ready, sends a batch for each of them.
    fn send(&mut self, now: Instant, link: &mut Link) -> Result<()> {
        let LinkState::Up(connection) = &mut link.state else { return Ok(()) };
        while link.requests.len() < MAX_IN_FLIGHT
            && link.partitions.iter().any(|&it| self.partitions[it].is_ready(now, self.linger))
        {
            let (mut batches, mut partitions, mut size) = (Vec::new(), Vec::new(), 0);
            for _ in 0..link.partitions.len() {
                let index = link.partitions[0];
                link.partitions.rotate_left(1);
                let partition = &mut self.partitions[index];
                if partition.is_ready(now, Duration::ZERO) {
                    if partition.in_flight == partition.sealed.len() {
                        self.queued_bytes += partition.seal(self.identity);
                    }
                    let bytes = partition.sealed[partition.in_flight].bytes.clone();
                    partition.in_flight += 1;
                    size += bytes.len();
                    partitions.push((index, partition.attempt));
                    let batch = PartitionProduceData::default().with_index(index as i32);
                    batches.push(batch.with_records(Some(bytes)));
                }
                if size >= MAX_REQUEST_BYTES {
                    break;
                }
            }
            link.requests.push_back(Sent { at: now, partitions });
            let topic = TopicProduceData::default().with_name(topic_name(self.topic));
            let request = ProduceRequest::default()
                .with_acks(-1)
                .with_timeout_ms(REQUEST_TIMEOUT.as_millis() as i32)
                .with_topic_data(vec![topic.with_partition_data(batches)]);
            connection.send(&request)?;
        }
        Ok(())
    }

    /// Fails only if the cluster has broken a promise.
    fn settle(&mut self, now: Instant, sent: &Sent, response: &ProduceResponse) -> Result<()> {
        let mut answers: Vec<_> =
            response.responses.iter().flat_map(|topic| &topic.partition_responses).collect();
        answers.sort_unstable_by_key(|answer| answer.index);
        for &(index, attempt) in &sent.partitions {
            let partition = &mut self.partitions[index];
            if partition.attempt != attempt {
                continue;
            }
            let found = answers.binary_search_by_key(&(index as i32), |answer| answer.index);
            let answer = answers[found.ok().context("a partition's batch went unanswered")?];
            match check(answer.error_code) {
                outcome @ (Ok(()) | Err(ResponseError::DuplicateSequenceNumber)) => {
                    let batch = partition.sealed.pop_front().expect("it was in flight");
                    partition.in_flight -= 1;
                    self.queued_bytes -= batch.bytes.len();
                    self.acknowledged += u64::from(batch.count);
                    let (topic, owed, given) = (self.topic, batch.offset, answer.base_offset);
                    if outcome.is_ok() && !self.is_only_writer {
                        partition.others = partition.others.max(given - owed);
                    }
                    ensure!(
                        outcome.is_err() || given == owed + partition.others,
                        "record {owed} of {topic}/{index} was acknowledged at offset {given}"
                    );
                    if let Some(receipts) = &mut self.receipts {
                        // Brokers remember where as many batches went as can be in flight.
                        ensure!(outcome.is_ok(), "record {owed} of {topic}/{index} got no offset");
                        let first = given as u64;
                        receipts.push((index as u32, first..first + u64::from(batch.count)));
                    }
                }
                Err(refusal) => {
                    partition.start_over(now + RETRY_GAP);
                    self.note(refusal.into());
                }
            }
        }
        Ok(())
    }

    fn note(&mut self, trouble: anyhow::Error) {
        self.last_trouble = trouble;
        self.directory.refresh();
    }
}

impl Partition {
    fn new(now: Instant) -> Self {
        Self {
            open: BatchBuilder::new(Compression::Lz4),
            opened_at: now,
            offset: 0,
            others: 0,
            sealed: VecDeque::new(),
            in_flight: 0,
            attempt: 0,
            retry_at: now,
            leader: None,
        }
    }

    /// When its oldest unacknowledged record was due.
    fn oldest(&self) -> Option<Instant> {
        let open = (!self.open.is_empty()).then_some(self.opened_at);
        self.sealed.front().map(|batch| batch.opened_at).or(open)
    }

    fn is_ready(&self, now: Instant, linger: Duration) -> bool {
        // Kafka takes any sequence number from a producer it has not seen, so if the first batch
        // were refused, the second could overtake it.
        let is_first = self.sealed.front().is_some_and(|batch| batch.offset == 0);
        let window = if is_first { 1 } else { MAX_IN_FLIGHT };
        let has_lingered = !self.open.is_empty() && self.opened_at + linger <= now;
        (self.in_flight < self.sealed.len() || has_lingered)
            && self.in_flight < window
            && self.retry_at <= now
    }

    /// Compresses the open batch, and returns its size.
    fn seal(&mut self, identity: tagline_batch::Producer) -> usize {
        let (offset, count, opened_at) = (self.offset, self.open.count(), self.opened_at);
        let sequence = (offset & i64::from(i32::MAX)) as i32;
        let mut bytes = Vec::new();
        self.open.finish(Some(tagline_batch::Producer { sequence, ..identity }), &mut bytes);
        self.offset += i64::from(count);
        let size = bytes.len();
        self.sealed.push_back(Sealed { bytes: bytes.into(), offset, count, opened_at });
        size
    }

    fn start_over(&mut self, at: Instant) {
        (self.in_flight, self.retry_at) = (0, at);
        self.attempt += 1;
    }
}

impl Link {
    fn new(address: Address, partition: usize, now: Instant) -> Self {
        let state = LinkState::Down { retry_at: now };
        Self {
            address,
            partitions: [partition].into(),
            state,
            requests: VecDeque::new(),
            answered_at: now,
        }
    }

    /// Keeps the connection up, and collects the answers that have come on it.
    fn receive(
        &mut self,
        now: Instant,
        directory: &Directory,
        answers: &mut Vec<(Sent, ProduceResponse)>,
    ) -> Result<()> {
        self.state = match std::mem::replace(&mut self.state, LinkState::Down { retry_at: now }) {
            LinkState::Down { retry_at } if retry_at <= now => {
                let (directory, address) = (directory.clone(), self.address.clone());
                LinkState::Connecting(thread::spawn(move || directory.connect(&address)))
            }
            LinkState::Connecting(thread) if thread.is_finished() => {
                LinkState::Up(thread.join().expect("connecting does not panic")?.nonblocking()?)
            }
            state => state,
        };
        while let LinkState::Up(connection) = &mut self.state
            && let Some(oldest) = self.requests.front()
        {
            let Some(response) = connection.poll::<ProduceRequest>()? else {
                let silence = now - oldest.at.max(self.answered_at);
                ensure!(silence < REQUEST_TIMEOUT, "{} does not answer", self.address);
                break;
            };
            self.answered_at = now;
            answers.extend(self.requests.pop_front().map(|sent| (sent, response)));
        }
        Ok(())
    }
}

/// The partition that the Java client would choose for `key`.
pub(crate) fn partition_of(key: &[u8], partitions: u32) -> u32 {
    (murmur2::murmur2(key, murmur2::KAFKA_SEED) & 0x7fff_ffff) % partitions
}
