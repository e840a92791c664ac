//! One client's connection: frames in, answers out in the same order.
//!
//! Produce requests overlap, so that many share one fsync. Any other request waits for those
//! before it and holds up those after it, as on a Kafka broker, so it sees all their effects.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use tagline_log::{ConnectionPermit, RequestReader, Socket};
use tokio::io::{AsyncRead, AsyncWriteExt};
use tokio::time::{Instant, interval_at, sleep_until, timeout};

use crate::answer_pacer::{AnswerPace, Spacing};
use crate::api::{self, ClientContext};
use crate::broker::Broker;
use crate::compat::CLIENT_WINDOW;
use crate::error::CloseReason;
use crate::request_budget::Share;
use crate::request_times::RequestTimer;
use crate::response_budget::evicted;
use crate::rope::Rope;
use crate::threads::{Seat, Threads};

const LENGTH_BYTES: usize = 4;
/// A request other than Produce takes several times its size once it is decoded.
const MAX_OTHER_REQUEST_BYTES: usize = 8 << 20;

const MAX_REQUESTS_IN_FLIGHT: usize = 1024;
const MAX_BYTES_IN_FLIGHT: usize = 8 << 20;

/// A connection on which nothing happens is closed after one to two of these.
const IDLE: Duration = Duration::from_secs(10 * 60);
const WRITE_PATIENCE: Duration = Duration::from_secs(60);

/// Bytes that have arrived and are not yet being served.
struct Inbox {
    bytes: BytesMut,
    reader: RequestReader,
}

/// What is known of the next request before it is decoded.
struct Frame {
    len: usize,
    is_produce: bool,
}

impl Inbox {
    /// The next request, once its start is here.
    fn peek(&self) -> Result<Option<Frame>, CloseReason> {
        let Some(mut start) = self.bytes.get(..LENGTH_BYTES + 2) else { return Ok(None) };
        let (len, is_produce) = (start.get_u32() as usize, start.get_i16() == api::PRODUCE);
        if len > if is_produce { api::MAX_PRODUCE_BYTES } else { MAX_OTHER_REQUEST_BYTES } {
            return Err(CloseReason::TooLarge(len));
        }
        Ok(Some(Frame { len, is_produce }))
    }

    fn has_all_of(&self, frame: &Frame) -> bool {
        self.bytes.len() >= LENGTH_BYTES + frame.len
    }

    fn take(&mut self, frame: &Frame) -> Bytes {
        self.bytes.advance(LENGTH_BYTES);
        let request = self.bytes.split_to(frame.len).freeze();
        self.reader.finish(&mut self.bytes);
        request
    }

    /// False at the end of the stream. Cancel-safe.
    async fn fill(&mut self, stream: &mut (impl AsyncRead + Unpin)) -> Result<bool, CloseReason> {
        let len = LENGTH_BYTES + self.peek()?.map_or(0, |frame| frame.len);
        Ok(self.reader.read(stream, &mut self.bytes, len).await? > 0)
    }
}

/// Starts on a request. One that takes several turns to validate is counted meanwhile, beside what
/// the connection held before. Nothing of it has gone to the log if it is evicted then.
async fn start<'a>(
    caller: &'a ClientContext<'a>,
    request: Bytes,
    share: &mut Share<'_>,
    held_bytes: usize,
) -> Result<api::Answer<'a>, CloseReason> {
    let evicted = async {
        share.set(held_bytes + caller.request_bytes());
        share.evicted().await;
    };
    tokio::select! {
        biased;
        answer = api::start(caller, request) => answer,
        () = evicted => Err(CloseReason::Largest),
    }
}

/// Goes on at the place that suits a request or an answer of this size, with the socket.
async fn take_turn(
    stream: &mut Socket,
    coordinator_handle: &mut Seat,
    threads: &Threads,
    bytes: usize,
) -> Result<(), CloseReason> {
    if let Some(place) = coordinator_handle.next_turn(bytes) {
        stream.leave_runtime()?;
        threads.move_to(place).await;
    }
    Ok(())
}

/// Stops the age of the jobs whose input the connection keeps waiting. Gives the time to look again.
fn note_backlog(
    caller: &ClientContext<'_>,
    broker: &Broker,
    pace: &mut AnswerPace,
    open: usize,
    is_unread: bool,
) -> Option<Instant> {
    let mut backlog = caller.backlog.lock();
    let verdict = backlog.update(Instant::now(), open, is_unread);
    if !verdict.kept_waiting.is_empty() {
        broker.pause_age(&verdict.kept_waiting);
    }
    if verdict.is_behind {
        pace.note_backlog(Instant::now());
    }
    backlog.due()
}

/// How a producer's answers are spaced from the one that goes now, if they are. `open` includes that one.
fn spacing(
    caller: &ClientContext<'_>,
    broker: &Broker,
    pace: &mut AnswerPace,
    open: usize,
) -> Option<Spacing> {
    let (pacer, feeds_job) = (&broker.answer_pacer, caller.feeds_job.load(Relaxed));
    if !caller.library.lock().is_librdkafka() {
        pacer.spacing(pace, feeds_job, open)
    } else if feeds_job && caller.has_window_of_partitions.load(Relaxed) {
        pacer.spacing_for_librdkafka(pace, &mut caller.recent_partitions.lock(), open)
    } else {
        None
    }
}

pub async fn serve(
    mut stream: Socket,
    slot: ConnectionPermit,
    caller: &ClientContext<'_>,
    broker: &Broker,
) -> Result<std::convert::Infallible, CloseReason> {
    let Broker { answers, requests, host, .. } = broker;
    let (mut share, mut coordinator_handle) = (requests.share(), Seat::new());
    let mut inbox = Inbox { bytes: BytesMut::new(), reader: RequestReader::new(slot) };
    let mut in_flight = FuturesOrdered::new();
    let (mut bytes_in_flight, mut only_produces) = (0, true);
    // What its fetch session and its open requests take of the node's budget for them.
    let mut held_bytes = 0;
    let mut idle_check = interval_at(Instant::now() + IDLE, IDLE);
    let (mut was_active, mut pace, mut next_answer) = (false, AnswerPace::default(), None);
    let mut backlog_check = std::pin::pin!(sleep_until(Instant::now()));
    loop {
        let open_before = in_flight.len();
        // A request that could not start is not read on, so it never waits with a reservation.
        let is_backed_up = loop {
            let Some(frame) = inbox.peek()? else { break false };
            let has_room = in_flight.len() < MAX_REQUESTS_IN_FLIGHT
                && bytes_in_flight < MAX_BYTES_IN_FLIGHT
                && share.may_produce();
            if !(in_flight.is_empty() || frame.is_produce && only_produces && has_room) {
                break true;
            }
            if !inbox.has_all_of(&frame) {
                break false;
            } else if frame.is_produce {
                coordinator_handle.note_producer(&host.threads);
            }
            take_turn(&mut stream, &mut coordinator_handle, &host.threads, frame.len).await?;
            let request = inbox.take(&frame);
            let timer = RequestTimer::start(&request);
            caller.is_paced.store(next_answer.is_some(), Relaxed);
            let answer = start(caller, request, &mut share, held_bytes).await?;
            let answer = answer.inspect(move |_| timer.stop());
            let request_bytes = caller.request_bytes();
            held_bytes += request_bytes;
            share.set(held_bytes);
            in_flight.push_back(answer.map(move |answer| (frame.len, request_bytes, answer)));
            (bytes_in_flight, only_produces) = (bytes_in_flight + frame.len, frame.is_produce);
            if only_produces {
                share.set_producing(in_flight.len(), bytes_in_flight);
            }
            was_active = true;
            if caller.is_pressing.swap(false, Relaxed) && next_answer.take().is_none() {
                pace.note_pressing_request();
            }
        };
        let open = if only_produces { in_flight.len() } else { 0 };
        // Older librdkafka leaves Nagle's algorithm on, so its next request waits until TCP acknowledges this one.
        // With a full window, it has nothing to send until an answer comes, and that carries the acknowledgement.
        if (open_before + 1..CLIENT_WINDOW).contains(&open)
            && caller.has_window_of_partitions.load(Relaxed)
        {
            stream.acknowledge_now();
        }
        let due = note_backlog(caller, broker, &mut pace, open, is_backed_up && only_produces);
        if let Some(due) = due.filter(|&due| due != backlog_check.deadline()) {
            backlog_check.as_mut().reset(due);
        }
        tokio::select! {
            biased;
            () = share.evicted() => return Err(CloseReason::Largest),
            () = async { sleep_until(next_answer.unwrap_or_else(Instant::now)).await }, if next_answer.is_some() => {
                next_answer = None;
            }
            Some(first) = answers.within(in_flight.next()), if next_answer.is_none() => {
                let spacing = only_produces.then(|| spacing(caller, broker, &mut pace, 1 + in_flight.len())).flatten();
                let (mut output, mut next, mut count) = (Rope::default(), Some(first), 0);
                while let Some((len, request_bytes, answer)) = next {
                    bytes_in_flight -= len;
                    held_bytes -= request_bytes;
                    output.append(answer?);
                    count += 1;
                    let may_add = spacing.is_none_or(|it| count < it.at_once);
                    next = may_add.then(|| in_flight.next().now_or_never()?).flatten();
                }
                next_answer = spacing.map(|it| pace.pause(Instant::now(), it, count));
                if only_produces {
                    share.set_producing(in_flight.len(), bytes_in_flight);
                    note_backlog(caller, broker, &mut pace, in_flight.len(), is_backed_up);
                } else {
                    held_bytes = caller.session_bytes();
                }
                share.set(held_bytes);
                let mut unread = answers.hold(output.len());
                take_turn(&mut stream, &mut coordinator_handle, &host.threads, output.len()).await?;
                let written = async { stream.write_all_buf(&mut output).await.and(stream.flush().await) };
                tokio::select! {
                    biased;
                    written = timeout(WRITE_PATIENCE, written) => written.map_err(|_| CloseReason::Idle)??,
                    error = inbox.reader.overdue() => return Err(error.into()),
                    () = evicted(&mut unread) => return Err(CloseReason::Unread),
                    () = share.evicted() => return Err(CloseReason::Largest),
                }
            }
            is_open = inbox.fill(&mut stream), if !is_backed_up => if !is_open? {
                return Err(CloseReason::Closed);
            },
            () = &mut backlog_check, if due.is_some() => {}
            _ = idle_check.tick() => if !std::mem::take(&mut was_active) && in_flight.is_empty() {
                return Err(CloseReason::Idle);
            },
        }
    }
}
