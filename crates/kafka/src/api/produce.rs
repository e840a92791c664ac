//! Produce: each batch is validated in full, and handed to the [accumulator](crate::accumulator).
//!
//! Whatever `acks` says, an answer means that a majority has synced the batch. Retries are
//! recognised by the log, not here.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use kafka_protocol::ResponseError::{self, *};
use kafka_protocol::messages::produce_request::PartitionProduceData;
use kafka_protocol::messages::produce_response::{PartitionProduceResponse, TopicProduceResponse};
use kafka_protocol::messages::{ProduceRequest, ProduceResponse};
use tagline_batch::{Batch, BatchError, ColumnBuilder, Compression, Unpacker, set_append_time};
use tagline_log::{Failure, ProducerSequence, Refusal, ShardId, ShardLimit, Tag};
use tagline_metadata::{Priority, Right};
use tokio::sync::oneshot;
use tokio::time::timeout_at;

use super::{ApiError, ClientContext, FIELD_BYTES, millis};
use crate::FIRST_SOURCE;
use crate::accumulator::{ProducedBatch, Submission};
use crate::broker::{Broker, Found, tag_of};
use crate::compat::batch_fingerprint::Fingerprint;
use crate::compat::sequence_errors::{BatchSequence, ErrorContext, SequenceErrors};
use crate::compat::{CLIENT_WINDOW, Library};
use crate::error::CloseReason;
use crate::headroom::{BACKGROUND_BYTES, WriteTurns};
use crate::producer_ids::ANONYMOUS_OWNER;

/// The most that one batch may take, as it is sent.
pub const MAX_BATCH_BYTES: usize = 4 << 20;

/// After decompressing this much, other connections get a turn.
const TURN_BYTES: usize = 1 << 20;

/// The most fields that one partition has in a request.
const PARTITION_FIELDS: usize = 8;
/// Batches may keep so much else of their request in memory, however small they are.
const SLACK_BYTES: usize = 4 << 10;

/// A batch of so many records, or bytes, needs no company to be worth storing as columns. It becomes
/// those while it is validated, so that it is decompressed only once.
const COLUMN_RECORDS: u32 = 32;
const COLUMN_BYTES: usize = 2 << 10;

const MIN_PATIENCE: Duration = Duration::from_secs(1);
const MAX_PATIENCE: Duration = Duration::from_secs(30);

thread_local! {
    static UNPACKER: RefCell<Unpacker> = RefCell::default();
    static COLUMNS: RefCell<ColumnBuilder> = RefCell::default();
}

/// The indices of a topic in the request, and of a partition in that.
type Place = (usize, usize);

/// A partition's tag, and its shard if this node leads that.
type Route = Result<(Tag, Option<ShardId>), ResponseError>;

/// A request's batches for one stream on one shard.
struct ShardBatches {
    submission: Submission,
    /// Each batch's place, and what to say if it turns out not to be a repeat.
    places: Vec<(Place, Option<ApiError>)>,
}

/// Queues the request's batches in the log. What it returns waits for their fates.
pub async fn start(
    caller: &ClientContext<'_>,
    request: ProduceRequest,
) -> impl Future<Output = Result<Option<ProduceResponse>, CloseReason>> + use<> {
    let (broker, mut response) = (caller.broker, ProduceResponse::default());
    caller.moves_records.store(true, Ordering::Relaxed);
    let producing = Arc::clone(&caller.producing);
    let (mut parcels, numbers) = pack(caller, &request, &mut response).await;
    let rest_bytes = hand_over(caller, &mut parcels);
    let patience = millis(request.timeout_ms).clamp(MIN_PATIENCE, MAX_PATIENCE);
    let wants_answer = request.acks != 0;
    let mut turns = (!caller.feeds_job.load(Ordering::Relaxed))
        .then(|| WriteTurns::new(Instant::now(), patience));
    let mut sent = Vec::with_capacity(parcels.len());
    for (shard, ShardBatches { submission, places }) in parcels {
        if let Some(turns) = &mut turns {
            turns
                .wait(&broker.headroom, submission.batches.iter().map(|it| it.data.len()).sum())
                .await;
        }
        let submission = Submission { patience: wants_answer.then_some(patience), ..submission };
        let now = tokio::time::Instant::now();
        sent.push((places, broker.accumulator.submit(now, shard, submission)));
    }
    caller.request_bytes.store(rest_bytes, Ordering::Relaxed);
    let deadline = tokio::time::Instant::now() + patience;
    let (leading, moves) = (broker.host.leading.clone(), broker.host.catalog.borrow().moves_made());
    let library = *caller.library.lock();
    let (to_next, from_this) = oneshot::channel();
    let (settled, nodes) = (caller.settled.clone(), broker.host.catalog.borrow().nodes.len());
    let from_last = caller.setbacks.lock().replace(from_this);

    async move {
        // The least urgent batches are stored last, so waiting for those first takes one wake-up.
        for (places, fates) in sent.into_iter().rev() {
            let fates = timeout_at(deadline, fates).await.unwrap_or(Err(Failure::Unknown));
            for (index, ((topic, partition), objection)) in places.into_iter().enumerate() {
                let fate =
                    fates.as_ref().map_or_else(|failure| Err(*failure), |fates| fates[index]);
                let result = fate.map(|offset| offset as i64).map_err(|failure| {
                    let is_new = failure == Refusal::Forbidden.into();
                    objection.filter(|_| is_new).unwrap_or_else(|| explain(failure))
                });
                report(&mut response.responses[topic].partition_responses[partition], result);
            }
        }
        drop(producing);
        let mut setbacks = match from_last {
            Some(from_last) => from_last.await.unwrap_or_default(),
            None => SequenceErrors::default(),
        };
        setbacks.amend(
            &mut response,
            &numbers,
            ErrorContext { leading: &leading.borrow(), moves, library },
        );
        _ = to_next.send(setbacks);
        if wants_answer {
            settled.lock().note(&response, &numbers, library.most_renumbered(nodes));
            return Ok(Some(response));
        }
        // Hanging up is the only way to make such a producer look for the leader.
        let mut answers = response.responses.iter().flat_map(|topic| &topic.partition_responses);
        let misdirected = [NotLeaderOrFollower.code(), UnknownTopicOrPartition.code()];
        let is_misdirected = answers.any(|answer| misdirected.contains(&answer.error_code));
        if is_misdirected { Err(CloseReason::Misdirected) } else { Ok(None) }
    }
}

/// Lays out the response, reports in it what is refused at once, and packs the rest. It also
/// gives the numbers and the count of each batch in the request.
async fn pack(
    caller: &ClientContext<'_>,
    request: &ProduceRequest,
    response: &mut ProduceResponse,
) -> (Vec<(ShardId, ShardBatches)>, Vec<Option<(BatchSequence, u32)>>) {
    let width = request.topic_data.iter().map(|topic| topic.partition_data.len()).sum();
    let mut parcels = Vec::<(ShardId, ShardBatches)>::new();
    let (mut numbers, mut routes, mut work_bytes) =
        (Vec::with_capacity(width), Vec::with_capacity(width), 0);
    let library = library_of(caller, request);
    let owner = caller.login.as_ref().map_or(ANONYMOUS_OWNER, |login| login.kafka_owner());
    let via = library.overtakes_unanswered_batches().then(|| caller.settled.lock().pipeline());
    let is_blocking = Arc::strong_count(&caller.producing) > CLIENT_WINDOW;
    for (topic_index, topic) in request.topic_data.iter().enumerate() {
        let stream = caller.stream(Right::Write, &topic.name);
        let input_priority = route(caller.broker, &stream, &topic.partition_data, &mut routes);
        let (priority, is_input) =
            (input_priority.unwrap_or(Priority::Urgent), input_priority.is_some());
        caller.most_urgent.fetch_min(priority as u8, Ordering::Relaxed);
        caller.feeds_job.fetch_or(is_input, Ordering::Relaxed);
        let (max_batch_bytes, first_parcel) = (max_batch_bytes(&stream), parcels.len());
        let space = stream.as_ref().map_or(0, |it| it.space);
        let mut codec = caller.codecs.lock().get(&space).copied().unwrap_or_default();
        let mut answers = Vec::with_capacity(topic.partition_data.len());
        for (partition, &route) in topic.partition_data.iter().zip(&routes) {
            let mut answer = PartitionProduceResponse::default().with_index(partition.index);
            match admit(
                route,
                library,
                request,
                &stream,
                partition,
                priority != Priority::Urgent,
                &mut work_bytes,
            ) {
                Ok((mut batch, shard, objection)) => {
                    if ![Compression::None, codec].contains(&batch.compression) {
                        codec = batch.compression;
                        caller.codecs.lock().insert(space, codec);
                    }
                    batch.compression = codec;
                    batch.serial = batch.serial.map(|serial| ProducerSequence { owner, ..serial });
                    if let (Some(ApiError(InvalidRecord, _)), Some(data)) =
                        (&objection, &partition.records)
                    {
                        answer.record_errors =
                            UNPACKER.with_borrow_mut(|it| super::keyless_records::errors(it, data));
                    }
                    if stream.as_ref().is_ok_and(|it| it.has_append_time) {
                        answer.log_append_time_ms = batch.max_timestamp_ms as i64;
                    }
                    let own = batch.serial.map(|it| BatchSequence::new(batch.tag, it));
                    numbers.push(own.map(|it| (it, batch.count)));
                    (batch.settled, batch.exact_before) =
                        own.map_or((None, None), |it| caller.settled.lock().hints(it, library));
                    let found = (first_parcel..parcels.len()).rfind(|&it| parcels[it].0 == shard);
                    // Large batches of other topics are paced one by one.
                    let found = found.filter(|_| is_input || batch.data.len() < BACKGROUND_BYTES);
                    let index = found.unwrap_or_else(|| {
                        let batches = Vec::with_capacity(topic.partition_data.len().min(256));
                        let places = Vec::with_capacity(batches.capacity());
                        let submission = Submission {
                            batches,
                            priority,
                            max_batch_bytes,
                            patience: None,
                            is_blocking,
                            is_mixed: false,
                            connection: caller.connection,
                        };
                        parcels.push((shard, ShardBatches { submission, places }));
                        parcels.len() - 1
                    });
                    let parcel = &mut parcels[index].1;
                    parcel.submission.batches.push(ProducedBatch { is_input, via, ..batch });
                    parcel.places.push(((topic_index, answers.len()), objection));
                }
                Err(complaint) => {
                    numbers.push(None);
                    if complaint.0 == NotLeaderOrFollower {
                        caller.misrouted.lock().refuse(
                            &topic.name,
                            partition.index,
                            Instant::now(),
                        );
                    }
                    report(&mut answer, Err(complaint));
                }
            }
            answers.push(answer);
            if work_bytes >= TURN_BYTES {
                work_bytes = 0;
                tokio::task::yield_now().await;
            }
        }
        let topic = TopicProduceResponse::default().with_name(topic.name.clone());
        response.responses.push(topic.with_partition_responses(answers));
    }
    parcels.sort_by_key(|(_, parcel)| parcel.submission.priority);
    for (_, ShardBatches { submission, .. }) in &mut parcels {
        submission.is_mixed =
            caller.most_urgent.load(Ordering::Relaxed) < submission.priority as u8;
    }
    (parcels, numbers)
}

/// Finds each partition's route, and the stream's priority if a job reads it. It takes the catalog's
/// lock once, since all of the broker's threads share that.
fn route(
    broker: &Broker,
    stream: &Found,
    partitions: &[PartitionProduceData],
    routes: &mut Vec<Route>,
) -> Option<Priority> {
    let (leading, catalog) = (broker.host.leading.borrow(), broker.host.catalog.borrow());
    routes.clear();
    routes.extend(partitions.iter().map(|partition| {
        let tag = tag_of(stream, partition.index)?;
        Ok((tag, Some(catalog.home(tag)).filter(|home| leading.contains_key(home))))
    }));
    catalog.input_priority(stream.as_ref().ok()?)
}

/// Gives what the request counts for once its batches have gone to the accumulator. They may outlast
/// its connection, so they are copied if they would keep far more than themselves in memory.
fn hand_over(caller: &ClientContext<'_>, parcels: &mut [(ShardId, ShardBatches)]) -> usize {
    let batches = parcels.iter().flat_map(|(_, parcel)| &parcel.submission.batches);
    let bytes = batches.map(|batch| batch.data.len() + PARTITION_FIELDS * FIELD_BYTES).sum();
    let rest_bytes = caller.request_bytes().saturating_sub(bytes);
    if rest_bytes > SLACK_BYTES.max(bytes) {
        for batch in parcels.iter_mut().flat_map(|(_, parcel)| &mut parcel.submission.batches) {
            batch.data = Bytes::copy_from_slice(&batch.data);
        }
    }
    rest_bytes
}

/// The caller's library, which its first batch may show better than its name did.
fn library_of(caller: &ClientContext, request: &ProduceRequest) -> Library {
    let mut partitions = request.topic_data.iter().flat_map(|topic| &topic.partition_data);
    let first = partitions.next().and_then(|it| Batch::parse(it.records.as_ref()?).ok());
    let mut library = caller.library.lock();
    *library = first.map_or(*library, |batch| library.having_sent(batch));
    *library
}

fn serial_of(batch: Batch) -> Option<ProducerSequence> {
    batch.producer().map(|producer| ProducerSequence {
        source: FIRST_SOURCE + producer.id as u64,
        epoch: producer.epoch as u16,
        first: producer.sequence as u32,
        owner: ANONYMOUS_OWNER,
    })
}

/// A batch for the log, and its shard. A numbered batch that the topic no longer takes may be the
/// retry of one that it did take. Only the log can tell, so the objection waits for its answer.
fn admit(
    route: Route,
    library: Library,
    request: &ProduceRequest,
    stream: &Found,
    partition: &PartitionProduceData,
    as_columns: bool,
    work_bytes: &mut usize,
) -> Result<(ProducedBatch, ShardId, Option<ApiError>), ApiError> {
    let ((tag, home), data) = (route?, partition.records.clone().unwrap_or_default());
    let objection = objection(stream, &data);
    let is_numbered = || Batch::parse(&data).is_ok_and(|batch| batch.producer().is_some());
    if !(-1..=1).contains(&request.acks) {
        Err(InvalidRequiredAcks.into())
    } else if request.transactional_id.as_ref().is_some_and(|id| !id.is_empty()) {
        Err(invalid(BatchError::Transactional))
    } else if let Some(objection) =
        objection.clone().filter(|_| data.len() > MAX_BATCH_BYTES || !is_numbered())
    {
        Err(objection)
    } else {
        let home = home.ok_or(NotLeaderOrFollower)?;
        let stream = stream.as_ref().map_err(|error| *error)?;
        let (batch, lacks_key) = validate(
            tag,
            data,
            library,
            objection.is_some(),
            as_columns && !stream.has_append_time,
            work_bytes,
        )?;
        let keyless =
            || ApiError::new(InvalidRecord, "each record of a compacted topic needs a key");
        let objection =
            objection.or_else(|| (lacks_key && stream.cleanup.compacts()).then(keyless));
        let batch = if stream.has_append_time { with_append_time(batch) } else { batch };
        let question = |batch| ProducedBatch {
            is_repeat: true,
            data: Bytes::new(),
            mergeable_bytes: None,
            ..batch
        };
        Ok((if objection.is_some() { question(batch) } else { batch }, home, objection))
    }
}

fn max_batch_bytes(stream: &Found) -> usize {
    let limit = stream.as_ref().ok().and_then(|stream| stream.max_batch_bytes);
    limit.map_or(MAX_BATCH_BYTES, |limit| MAX_BATCH_BYTES.min(limit as usize))
}

/// Why the topic does not take this batch now, if it does not.
fn objection(stream: &Found, batch: &[u8]) -> Option<ApiError> {
    let (limit, stream) = (max_batch_bytes(stream), stream.as_ref().ok()?);
    if stream.owner.is_some() {
        Some(ApiError::new(InvalidTopicException, "the topic is the output of a job"))
    } else if batch.len() > limit {
        let message = format!("a batch may take {limit} bytes, not {}", batch.len());
        Some(ApiError::new(MessageTooLarge, message))
    } else {
        None
    }
}

/// Gives a batch this node's time. A retry is still told by the times that its producer gave.
fn with_append_time(batch: ProducedBatch) -> ProducedBatch {
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let (mut data, plausible_ms) =
        (batch.data.to_vec(), batch.plausible_ms.or(Some(batch.max_timestamp_ms)));
    set_append_time(&mut data, now_ms as i64);
    ProducedBatch {
        data: data.into(),
        max_timestamp_ms: now_ms,
        plausible_ms,
        mergeable_bytes: None,
        ..batch
    }
}

/// Validates a batch, adding what that cost to `work_bytes`. Also says whether any record lacks a key.
fn validate(
    tag: Tag,
    data: Bytes,
    library: Library,
    has_objection: bool,
    as_columns: bool,
    work_bytes: &mut usize,
) -> Result<(ProducedBatch, bool), ApiError> {
    let batch = Batch::parse(&data).map_err(invalid)?;
    let mut fingerprint = Fingerprint::new(batch, library, has_objection);
    let mut lacks_key = false;
    let as_columns = as_columns
        && batch.common_timestamp_ms().is_none()
        && (batch.count() >= COLUMN_RECORDS || data.len() >= COLUMN_BYTES);
    let (validated, columns) = COLUMNS.with_borrow_mut(|builder| {
        let validated = UNPACKER.with_borrow_mut(|unpacker| {
            unpacker.validate_with(batch, |it| {
                lacks_key |= it.key.is_none();
                fingerprint.add(it);
                if as_columns {
                    builder.push(it);
                }
            })
        });
        (validated, as_columns.then(|| finish_columns(builder, batch)).flatten())
    });
    *work_bytes += validated.map_or(TURN_BYTES, |it| it.unpacked_bytes);
    let validated = validated.map_err(invalid)?;
    let max_timestamp_ms = validated.max_timestamp_ms.max(0) as u64;
    let plausible_ms = Some(fingerprint.latest_ms).filter(|&it| it != max_timestamp_ms);
    // Merged records would lose a broker's kind of timestamp, and "none" is no base for the others'.
    let is_mergeable = batch.common_timestamp_ms().is_none()
        && validated.max_timestamp_ms >= 0
        && plausible_ms.is_none()
        && columns.is_none()
        && !fingerprint.begins_epoch;
    let produced = ProducedBatch {
        tag,
        count: batch.count(),
        max_timestamp_ms,
        serial: serial_of(batch),
        checksum: fingerprint.checksum,
        second_checksum: fingerprint.second_checksum,
        may_restart: library.may_restart_numbering(),
        may_reuse_numbers: !library.never_reuses_numbers(),
        via: None,
        settled: None,
        exact_before: None,
        opening: fingerprint.opening,
        plausible_ms,
        is_repeat: false,
        is_input: false,
        compression: batch.compression().map_err(invalid)?,
        mergeable_bytes: is_mergeable.then_some(validated.unpacked_bytes),
        data: columns.map_or(data, Bytes::from),
    };
    Ok((produced, lacks_key))
}

/// The batch as columns, if its records fit and that takes less room.
fn finish_columns(builder: &mut ColumnBuilder, batch: Batch) -> Option<Vec<u8>> {
    let mut columns = Vec::with_capacity(batch.as_bytes().len() / 2);
    let fits =
        builder.finish(batch.compression().unwrap_or_default(), batch.producer(), &mut columns);
    (fits && columns.len() < batch.as_bytes().len()).then_some(columns)
}

fn invalid(error: BatchError) -> ApiError {
    let code = match error {
        // Most clients send these again. For the others, `SequenceErrors` changes the code.
        BatchError::Truncated | BatchError::Checksum => CorruptMessage,
        BatchError::OldFormat(_) => UnsupportedForMessageFormat,
        BatchError::UnknownCompression(_) => UnsupportedCompressionType,
        BatchError::TooLarge => MessageTooLarge,
        BatchError::Transactional => TransactionalIdAuthorizationFailed,
        BatchError::TrailingBytes | BatchError::Undecodable(_) | BatchError::Malformed(_) => {
            InvalidRecord
        }
    };
    ApiError::new(code, error)
}

fn explain(failure: Failure) -> ApiError {
    let code = match failure {
        // The one retriable error that no client takes as proof that nothing was stored.
        Failure::Unknown => RequestTimedOut,
        Failure::Refused(Refusal::NotLeader(_) | Refusal::ForeignTag(_) | Refusal::Moved(_)) => {
            NotLeaderOrFollower
        }
        Failure::Refused(
            Refusal::Busy
            | Refusal::SendSingly
            | Refusal::ClockSkew(_)
            | Refusal::AheadOfLog(_)
            | Refusal::NoRoom(ShardLimit::Producers),
        ) => NotEnoughReplicas,
        // Clients take this for success.
        Failure::Refused(Refusal::AlreadyStored) => DuplicateSequenceNumber,
        Failure::Refused(Refusal::DiskFull) => KafkaStorageError,
        Failure::Refused(Refusal::Retired(_)) => UnknownTopicOrPartition,
        Failure::Refused(Refusal::Closed) => InvalidTopicException,
        Failure::Refused(Refusal::Invalid(_) | Refusal::StalePolicy(_)) => InvalidRequest,
        Failure::Refused(Refusal::Replaced | Refusal::StaleClaim(_)) => InvalidProducerEpoch,
        Failure::Refused(Refusal::OutOfOrder) => OutOfOrderSequenceNumber,
        Failure::Refused(Refusal::UnknownProducer) => UnknownProducerId,
        // No client sends the batch again after this, and none takes it to mean more than that.
        Failure::Refused(Refusal::MayBeStored) => UnknownServerError,
        Failure::Refused(
            Refusal::NoRoom(_)
            | Refusal::Forbidden
            | Refusal::Unmovable
            | Refusal::BackupLapsed
            | Refusal::CopyOutdated
            | Refusal::GivenUp,
        ) => PolicyViolation,
    };
    ApiError::new(code, failure)
}

fn report(answer: &mut PartitionProduceResponse, result: Result<i64, ApiError>) {
    (answer.error_code, answer.error_message) = ApiError::of(&result);
    answer.base_offset = result.unwrap_or(-1);
}

#[cfg(test)]
mod tests {
    use tagline_batch::{BatchBuilder, Producer};

    use super::*;

    const NOW_MS: i64 = 1_800_000_000_000;

    /// The times by which the log judges a batch that begins an epoch: its first, and its latest.
    fn judged_times(timestamps: &[i64]) -> [i64; 2] {
        let (mut builder, mut data) = (BatchBuilder::new(Compression::None), Vec::new());
        timestamps.iter().for_each(|&it| builder.push(it, None, None));
        builder.finish(Some(Producer { id: 1, epoch: 1, sequence: 0 }), &mut data);
        let tag = Tag::local(ShardId(1), 100, 0);
        let library = Library::Librdkafka;
        let item =
            validate(tag, data.into(), library, false, false, &mut 0).ok().unwrap().0.to_item();
        assert_eq!(Some(&(item.time_ms as i64)), timestamps.iter().max());
        [item.opening.unwrap().first_ms, item.plausible_ms.unwrap_or(item.time_ms)]
            .map(|it| it as i64)
    }

    #[test]
    fn a_timestamp_in_the_wrong_unit_does_not_put_its_producer_in_the_future() {
        assert_eq!(judged_times(&[NOW_MS * 1000, NOW_MS * 1_000_000]), [NOW_MS; 2]);
        assert_eq!(judged_times(&[NOW_MS, i64::MAX, NOW_MS + 1]), [NOW_MS, NOW_MS + 1]);
    }
}
