//! Sorting a request's batches by stream and shard, and refusing those that cannot go to the log.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use bytes::Bytes;
use kafka_protocol::ResponseError::{self, *};
use smallvec::SmallVec;
use tagline_batch::{Batch, Compression, without_transaction};
use tagline_log::{ShardId, Tag};
use tagline_metadata::{Priority, Right, Stream};
use uuid::Uuid;

use super::answers::Answers;
use super::errors::invalid;
use super::request::{Request, TOPIC_ID_VERSION, Topic};
use super::validator::{UNPACKER, Validator, give_append_time};
use super::{MAX_BATCH_BYTES, keyless_records};
use crate::accumulator::ProducedBatch;
use crate::api::{ApiError, ClientContext};
use crate::broker::{Found, tag_of};
use crate::compat::{BatchAnswer, BatchSequence, Sender};
use crate::headroom::BACKGROUND_BYTES;
use crate::transactions::are_served;

/// After decompressing this much, other connections get a turn.
const TURN_BYTES: usize = 1 << 20;
/// The first format whose readers know a [recompressed](tagline_batch::Recompressor) batch.
const RECOMPRESSION_FORMAT: u32 = 22;

/// A partition's tag, and its shard if this node leads that.
type Route = Result<(Tag, Option<ShardId>), ResponseError>;

/// A request's batches for one stream on one shard.
pub struct Parcel {
    pub shard: ShardId,
    pub priority: Priority,
    pub max_batch_bytes: usize,
    pub batches: Vec<ProducedBatch>,
    pub places: Places,
}

/// The indexes of some batches' answers. They are one range unless the node leads several shards.
pub type Places = SmallVec<[Range<u32>; 2]>;

pub struct Packer<'a, 'f> {
    caller: &'a ClientContext<'a>,
    frame: &'a Bytes,
    request: &'a Request<'f>,
    validator: Validator,
    /// What it has decompressed in this turn.
    work_bytes: usize,
    pub parcels: Vec<Parcel>,
    pub answers: Answers,
    /// Whether a batch was refused or may be full, so that its producer has more to send.
    pub is_pressing: bool,
}

/// The topic whose batches are being packed.
struct Destination {
    stream: Found,
    priority: Priority,
    width: usize,
    first_parcel: usize,
    /// The last that the connection has used on it.
    codec: Compression,
}

impl<'a, 'f> Packer<'a, 'f> {
    pub fn new(caller: &'a ClientContext<'a>, frame: &'a Bytes, request: &'a Request<'f>) -> Self {
        // The first batch may show the caller's library better than its name did.
        let first = request.topics.iter().flat_map(Topic::partitions).next();
        let mut library = caller.library.lock();
        if let Some(batch) = first.and_then(|it| Batch::parse(it.1).ok()) {
            *library = library.having_sent(batch);
            caller.has_window_of_partitions.store(library.has_window_of_partitions(batch), Relaxed);
        }
        let pipeline = || caller.settled.lock().pipeline();
        let sender = match request.is_transactional {
            true => Sender::transactional(*library, caller.broker.host.catalog.borrow().format()),
            false => Sender::new(*library, request.has_version_of_kafkajs(), pipeline),
        };
        let validator = Validator { sender, owner: caller.user(), ..Validator::default() };
        let topics = request.topics.iter().map(|it| (frame.slice_ref(it.key), it.width));
        let batches = Vec::with_capacity(request.topics.iter().map(|it| it.width).sum());
        let answers = Answers { topics: topics.collect(), batches };
        let (work_bytes, parcels, is_pressing) = Default::default();
        Self { caller, frame, request, validator, work_bytes, parcels, answers, is_pressing }
    }

    /// Lays out the answers, reports in them what is refused at once, and packs the rest.
    pub async fn pack(&mut self) {
        let mut routes = Vec::with_capacity(self.answers.batches.capacity());
        for topic in &self.request.topics {
            let mut destination = self.look_up(topic, &mut routes);
            for ((index, data), &route) in topic.partitions().zip(&routes) {
                let mut answer = BatchAnswer::new(index);
                if let Err(ApiError(error, message)) =
                    self.admit(&mut destination, route, data, &mut answer)
                {
                    if let (NotLeaderOrFollower, Ok(stream)) = (error, &destination.stream) {
                        self.note_misrouted(&stream.name, index);
                    }
                    answer.fail(error, message);
                    self.is_pressing = true;
                }
                self.answers.batches.push(answer);
                if self.work_bytes >= TURN_BYTES {
                    self.work_bytes = 0;
                    tokio::task::yield_now().await;
                }
            }
        }
        self.parcels.retain(|it| !it.batches.is_empty());
        self.parcels.sort_by_key(|it| it.priority);
    }

    fn note_misrouted(&self, topic: &str, index: i32) {
        let (caller, now) = (self.caller, Instant::now());
        if self.request.acks == 0 && self.validator.sender.library.is_librdkafka() {
            let topic = (caller.address, caller.user(), topic);
            caller.broker.hung_up_on.lock().refuse(topic, index, now);
        } else {
            caller.misrouted.lock().refuse(topic, index, now);
        }
    }

    /// Finds each partition's route. All of the broker's threads share the catalog's lock, so it is
    /// not taken for each.
    fn look_up(&mut self, topic: &Topic, routes: &mut Vec<Route>) -> Destination {
        let (caller, host) = (self.caller, &self.caller.broker.host);
        let stream = if self.request.version >= TOPIC_ID_VERSION {
            let id = Uuid::from_slice(topic.key).expect("it was read as an id");
            caller.stream_by_id(Right::Write, id)
        } else {
            caller.stream(Right::Write, str::from_utf8(topic.key).expect("it was read as UTF-8"))
        };
        let (leading, catalog) = (host.leading.borrow(), host.catalog.borrow());
        routes.clear();
        routes.extend(topic.partitions().map(|(index, _)| {
            let tag = tag_of(&stream, index)?;
            Ok((tag, Some(catalog.home(tag)).filter(|home| leading.contains_key(home))))
        }));
        let found = stream.as_deref().ok();
        let input_priority = found.and_then(|it| catalog.input_priority(it));
        let priority = input_priority.unwrap_or(Priority::Urgent);
        caller.most_urgent.fetch_min(priority as u8, Relaxed);
        caller.feeds_job.fetch_or(input_priority.is_some(), Relaxed);
        self.validator.is_input = input_priority.is_some();
        self.validator.as_columns =
            priority != Priority::Urgent && found.is_some_and(|it| !it.has_append_time);
        self.validator.may_recompress =
            self.validator.as_columns && catalog.format() >= RECOMPRESSION_FORMAT;
        let codec =
            found.and_then(|it| caller.codecs.lock().get(&it.space).copied()).unwrap_or_default();
        Destination {
            stream,
            priority,
            width: topic.width,
            first_parcel: self.parcels.len(),
            codec,
        }
    }

    /// Adds a batch to its parcel. A numbered batch that the topic no longer takes may be the retry of
    /// one that it did take. Only the log can tell, so that goes there as a question, and also fails here.
    fn admit(
        &mut self,
        to: &mut Destination,
        route: Route,
        data: &[u8],
        answer: &mut BatchAnswer,
    ) -> Result<(), ApiError> {
        let ((tag, home), stream) = (route?, to.stream.as_deref().map_err(|error| *error)?);
        let mut objection = objection(stream, data);
        let is_numbered = || Batch::parse(data).is_ok_and(|batch| batch.producer().is_some());
        if !(-1..=1).contains(&self.request.acks) {
            return Err(InvalidRequiredAcks.into());
        } else if self.request.is_transactional
            && !are_served(&self.caller.broker.host.catalog.borrow())
        {
            return Err(TransactionalIdAuthorizationFailed.into());
        } else if let Some(objection) =
            objection.take_if(|_| data.len() > MAX_BATCH_BYTES || !is_numbered())
        {
            return Err(objection);
        }
        let parcel = self.find_parcel(to, stream, home.ok_or(NotLeaderOrFollower)?, data);
        let stored = match self.request.is_transactional {
            true => without_transaction(data).map_err(invalid)?.into(),
            false => self.frame.slice_ref(data),
        };
        let Parcel { batches, places, .. } = &mut self.parcels[parcel];
        let findings = self.validator.validate(tag, stored, objection.is_some(), batches);
        let unpacked_bytes = findings.as_ref().map_or(TURN_BYTES, |it| it.unpacked_bytes);
        self.work_bytes += unpacked_bytes;
        self.is_pressing |= self.validator.sender.library.may_fill_a_batch_with(unpacked_bytes);
        if findings.map_err(invalid)?.lacks_key && stream.cleanup.compacts() && objection.is_none()
        {
            answer.details().record_errors =
                UNPACKER.with_borrow_mut(|it| keyless_records::errors(it, data));
            objection =
                Some(ApiError::new(InvalidRecord, "each record of a compacted topic needs a key"));
        }
        let (batch, place) =
            (batches.last_mut().expect("it is valid"), self.answers.batches.len() as u32);
        match places.last_mut() {
            Some(last) if last.end == place => last.end += 1,
            _ => places.push(place..place + 1),
        }
        if ![Compression::None, to.codec].contains(&batch.compression) {
            to.codec = batch.compression;
            self.caller.codecs.lock().insert(stream.space, to.codec);
        }
        batch.compression = to.codec;
        if stream.has_append_time {
            give_append_time(batch);
            answer.log_append_time_ms = batch.max_timestamp_ms as i64;
        }
        answer.numbers = batch.serial.map(|it| (BatchSequence::new(tag, it), batch.count));
        if let Some((numbers, _)) = answer.numbers {
            let may_begin_midway = || may_begin_midway(self.caller, self.request, data, numbers);
            self.validator.sender.add_history(
                &mut batch.evidence,
                (data, numbers),
                &self.caller.settled,
                may_begin_midway,
            );
        }
        let Some(objection) = objection else { return Ok(()) };
        (batch.is_repeat, batch.data, batch.mergeable_bytes) = (true, Bytes::new(), None);
        Err(objection)
    }

    fn find_parcel(
        &mut self,
        to: &Destination,
        stream: &Stream,
        shard: ShardId,
        data: &[u8],
    ) -> usize {
        // Large batches of other topics are paced one by one.
        let is_alone = !self.validator.is_input && data.len() >= BACKGROUND_BYTES;
        let found =
            (to.first_parcel..self.parcels.len()).rfind(|&it| self.parcels[it].shard == shard);
        found.filter(|_| !is_alone).unwrap_or_else(|| {
            self.parcels.push(Parcel {
                shard,
                priority: to.priority,
                max_batch_bytes: max_batch_bytes(stream),
                batches: Vec::with_capacity(if is_alone { 1 } else { to.width.min(256) }),
                places: Places::new(),
            });
            self.parcels.len() - 1
        })
    }
}

fn may_begin_midway(
    caller: &ClientContext<'_>,
    request: &Request<'_>,
    batch: &[u8],
    numbers: BatchSequence,
) -> bool {
    let is_kafkajs = request.has_default_of_kafkajs()
        && Batch::parse(batch).is_ok_and(|it| it.leader_epoch() == 0);
    let is_remade = || caller.broker.may_be_remade_under_own_lead(numbers.tag);
    // Neither KafkaJS nor aiokafka has a second request open on a connection.
    Arc::strong_count(&caller.producing) <= 2
        && caller.midway_starts.lock().allows(numbers, is_kafkajs, is_remade, Instant::now())
}

fn max_batch_bytes(stream: &Stream) -> usize {
    stream.max_batch_bytes.map_or(MAX_BATCH_BYTES, |limit| MAX_BATCH_BYTES.min(limit as usize))
}

/// Why the topic does not take this batch now, if it does not.
fn objection(stream: &Stream, batch: &[u8]) -> Option<ApiError> {
    let limit = max_batch_bytes(stream);
    if stream.owner.is_some() {
        Some(ApiError::new(InvalidTopicException, "the topic is the output of a job"))
    } else if batch.len() > limit {
        let message = format!("a batch may take {limit} bytes, not {}", batch.len());
        Some(ApiError::new(MessageTooLarge, message))
    } else {
        None
    }
}
