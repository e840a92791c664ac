//! Produce: each batch is validated in full, and handed to the [accumulator](crate::accumulator), or
//! [staged](staging) if it is part of a transaction.
//!
//! Whatever `acks` says, an answer means that a majority has synced the batch. Retries are
//! recognised by the log, not here.

mod answers;
mod doubted_batches;
mod errors;
mod keyless_records;
mod packer;
mod request;
mod staging;
mod validator;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Either};
use kafka_protocol::ResponseError::{NotLeaderOrFollower, UnknownTopicId, UnknownTopicOrPartition};
use tagline_log::{Failure, Refusal};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use self::answers::Answers;
pub(super) use self::doubted_batches::DoubtedBatches;
use self::packer::{Packer, Parcel, Places};
use self::request::Request;
pub(super) use self::request::TOPIC_ID_VERSION;
use super::{Answer, ApiError, ClientContext, MAX_PRODUCE_BYTES, MAX_WIDTH, leader_hints, millis};
use crate::accumulator::{AppendResult, Submission};
use crate::compat::CLIENT_WINDOW;
use crate::compat::sequence_errors::{ErrorContext, SequenceErrors};
use crate::error::CloseReason;
use crate::headroom::WriteTurns;
use crate::rope::Rope;

/// The most that one batch may take, as it is sent.
pub const MAX_BATCH_BYTES: usize = 4 << 20;

/// About what is made for each topic and partition of a request, until that is answered.
const PARTITION_BYTES: usize = 384;
/// The most that any one request counts for in a budget of memory.
pub const MAX_PRODUCE_MEMORY_BYTES: usize = MAX_PRODUCE_BYTES + MAX_WIDTH * PARTITION_BYTES;
/// Batches may keep so much else of their request in memory, however small they are.
const SLACK_BYTES: usize = 4 << 10;

/// A request of this size would be no cheaper, for each byte, if it were fuller.
const FULL_REQUEST_BYTES: usize = 64 << 10;

const MIN_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_TIMEOUT: Duration = Duration::from_secs(30);

type Fates = Result<Vec<AppendResult>, Failure>;

/// Queues the request's batches in the log. What it returns waits for their fates.
pub async fn start<'a>(
    caller: &'a ClientContext<'a>,
    frame: Bytes,
) -> Result<Answer<'a>, CloseReason> {
    let request = Request::parse(&frame)?;
    let Request { version, correlation_id, acks, timeout_ms, is_transactional, .. } = request;
    let things: usize = request.topics.iter().map(|it| 1 + it.width).sum();
    caller.request_bytes.store(frame.len() + things * PARTITION_BYTES, Relaxed);
    caller.moves_records.store(true, Relaxed);
    let producing = Arc::clone(&caller.producing);

    let mut packer = Packer::new(caller, &frame, &request);
    packer.pack().await;
    let Packer { mut parcels, mut answers, is_pressing, .. } = packer;
    caller.is_pressing.store(is_pressing || frame.len() >= FULL_REQUEST_BYTES, Relaxed);
    let timeout = millis(timeout_ms).clamp(MIN_TIMEOUT, MAX_TIMEOUT);
    let now = Instant::now();
    for batch in parcels.iter().flat_map(|it| &it.batches).filter(|it| it.is_input) {
        let timestamp_ms = batch.plausible_ms.unwrap_or(batch.max_timestamp_ms);
        caller.backlog.lock().note_batch(now, batch.tag, timestamp_ms);
    }
    if caller.has_window_of_partitions.load(Relaxed) {
        let batches = parcels.iter().flat_map(|it| &it.batches);
        batches.for_each(|batch| caller.recent_partitions.lock().note(batch.tag, batch.count));
    }
    let sent = if is_transactional {
        let sent = Box::pin(staging::submit(caller, &request, parcels, timeout)).await;
        sent.into_iter().map(|(places, fates)| (places, Either::Right(fates))).collect()
    } else {
        let rest_bytes = hand_over(caller, &mut parcels);
        let sent = submit(caller, parcels, frame.len(), timeout, acks != 0).await;
        caller.request_bytes.store(rest_bytes, Relaxed);
        sent
    };
    let (deadline, library) = (Instant::now() + timeout, *caller.library.lock());
    // KafkaJS repeats a request that has timed out on the same connection, so only a new one shows that it is alive.
    let keeps_connections = library.may_be_unnamed() && request.has_version_of_kafkajs();
    let host = &caller.broker.host;
    let (moves, nodes) = {
        let catalog = host.catalog.borrow();
        (catalog.moves_made(), catalog.nodes.len())
    };
    let (to_next, from_this) = oneshot::channel();
    let from_last = caller.sequence_errors.lock().replace(from_this);

    let answer = async move {
        // The least urgent batches are stored last, so waiting for those first takes one wake-up.
        for (places, fates) in sent.into_iter().rev() {
            let fates = timeout_at(deadline, fates).await.unwrap_or(Err(Failure::Unknown));
            if is_transactional && keeps_connections && staging::may_be_aborted(&fates) {
                return Err(CloseReason::MayBeLate);
            }
            report(caller, &mut answers, places, fates);
        }
        drop(producing);
        let mut errors = match from_last {
            Some(from_last) => from_last.await.unwrap_or_default(),
            None => Box::<SequenceErrors>::default(),
        };
        errors.amend(
            answers.by_topic(),
            ErrorContext { leading: &host.leading.borrow(), moves, library, is_transactional },
        );
        _ = to_next.send(errors);
        if acks == 0 {
            // Hanging up is the only way to make such a producer look for the leader.
            let misdirected =
                [NotLeaderOrFollower, UnknownTopicOrPartition, UnknownTopicId].map(|it| it.code());
            let is_misdirected =
                answers.batches.iter().any(|it| misdirected.contains(&it.error_code));
            return if is_misdirected {
                Err(CloseReason::Misdirected)
            } else {
                Ok(Rope::default())
            };
        }
        caller.settled.lock().note(&answers.batches, library.most_renumbered(nodes));
        if let Some(frame) = answers.encode_success(correlation_id, version) {
            return Ok(frame.into());
        }
        // In a box, so that it adds nothing to the size of every request's future.
        Box::pin(encode_failure(caller, answers, correlation_id, version)).await
    };
    Ok(answer.boxed())
}

/// Gives what the request counts for once its batches have gone to the accumulator. They may outlast
/// its connection, so they are copied if they would keep far more than themselves in memory.
fn hand_over(caller: &ClientContext<'_>, parcels: &mut [Parcel]) -> usize {
    let batches = parcels.iter().flat_map(|parcel| &parcel.batches);
    let bytes = batches.map(|batch| batch.data.len() + 2 * PARTITION_BYTES).sum();
    let rest_bytes = caller.request_bytes().saturating_sub(bytes);
    if rest_bytes > SLACK_BYTES.max(bytes) {
        for batch in parcels.iter_mut().flat_map(|parcel| &mut parcel.batches) {
            batch.data = Bytes::copy_from_slice(&batch.data);
        }
    }
    rest_bytes
}

async fn submit(
    caller: &ClientContext<'_>,
    parcels: Vec<Parcel>,
    request_bytes: usize,
    timeout: Duration,
    wants_answer: bool,
) -> Vec<(Places, Either<impl Future<Output = Fates> + use<>, BoxFuture<'static, Fates>>)> {
    let (broker, connection) = (caller.broker, caller.connection.number());
    // librdkafka needs its window for its other partitions, and spins if this one's next batch must wait.
    let is_blocking = !caller.is_paced.load(Relaxed)
        && (Arc::strong_count(&caller.producing) > CLIENT_WINDOW
            || caller.has_window_of_partitions.load(Relaxed));
    let patience = wants_answer.then_some(timeout);
    let mut turns = (!caller.feeds_job.load(Relaxed))
        .then(|| WriteTurns::new(Instant::now().into_std(), timeout));
    let mut sent = Vec::with_capacity(parcels.len());
    for Parcel { shard, priority, max_batch_bytes, batches, places } in parcels {
        if let Some(turns) = &mut turns {
            turns.wait(&broker.headroom, batches.iter().map(|it| it.data.len()).sum()).await;
        }
        let now = Instant::now();
        let is_mixed = caller.most_urgent.load(Relaxed) < priority as u8;
        let submission = Submission {
            batches,
            priority,
            max_batch_bytes,
            patience,
            is_blocking,
            is_mixed,
            connection,
        };
        sent.push((
            places,
            Either::Left(broker.accumulator.submit(now, shard, submission, request_bytes)),
        ));
    }
    sent
}

fn report(caller: &ClientContext<'_>, answers: &mut Answers, places: Places, fates: Fates) {
    for (index, place) in places.into_iter().flatten().enumerate() {
        let answer = &mut answers.batches[place as usize];
        match fates.as_ref().map_or_else(|failure| Err(*failure), |fates| fates[index]) {
            Ok(offset) => answer.succeed(offset as i64),
            // It is no retry, so its topic's objection stands.
            Err(Failure::Refused(Refusal::Forbidden)) if answer.error_code != 0 => {}
            Err(failure) => {
                if matches!(failure, Failure::Unknown | Failure::Refused(Refusal::Busy)) {
                    caller.backlog.lock().note_refusal();
                }
                let ApiError(error, message) = errors::explain(failure);
                answer.fail(error, message);
            }
        }
    }
}

async fn encode_failure(
    caller: &ClientContext<'_>,
    answers: Answers,
    correlation_id: i32,
    version: i16,
) -> Result<Rope, CloseReason> {
    caller.midway_starts.lock().note(&answers.batches, Instant::now().into_std());
    let mut response = answers.into_response(version);
    leader_hints::add_to_produce(caller, version, &mut response).await;
    super::encode(correlation_id, version, &response).map(Rope::from)
}
