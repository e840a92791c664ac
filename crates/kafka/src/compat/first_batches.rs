//! Tells a new count of franz-go from a retry, if both begin with the same batch and come on a new connection.
//!
//! franz-go closes a connection that has been idle for a while. If it then purges a topic and makes its first batch
//! again, the log takes that for a retry. But a client that waits in vain for an answer seldom keeps its connection
//! for long after the answer was sent. So such a batch is called out of order, as on the connection that it first came on.
//! A true retry is then not stored again either: it fails under the next epoch, with an unknown outcome.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use kafka_protocol::ResponseError::OutOfOrderSequenceNumber;
use parking_lot::Mutex;
use tagline_log::Tag;

use super::BatchAnswer;

/// An answer counts as received if its connection stayed open for this long. franz-go keeps an idle one for at least 20 s.
const RECEIPT_TIME: Duration = Duration::from_secs(10);
/// The older half is forgotten at this size.
const MAX_BATCHES: usize = 100_000;

/// The batches numbered 0 that one node has acknowledged, by tag, producer and epoch.
#[derive(Default)]
pub struct FirstBatches(Mutex<HashMap<(Tag, Run), Acknowledgement>>);

/// See [`BatchSequence::run`](super::BatchSequence::run).
type Run = (u64, u16);

struct Acknowledgement {
    offset: i64,
    sent: Instant,
    closed: Arc<OnceLock<Instant>>,
}

/// When a connection was closed, which is when this is dropped.
#[derive(Default)]
pub struct ClosingTime(Arc<OnceLock<Instant>>);

impl Drop for ClosingTime {
    fn drop(&mut self) {
        _ = self.0.set(Instant::now());
    }
}

impl FirstBatches {
    /// Notes the answers that are about to be sent on a connection, and refuses the batches whose like was answered before.
    pub fn refuse_restarts(&self, answers: &mut [BatchAnswer], via: &ClosingTime) {
        for answer in answers.iter_mut().filter(|it| it.error_code == 0) {
            let Some((batch, _)) = answer.numbers.filter(|it| it.0.first == 0) else { continue };
            let (mut known, key, now) = (self.0.lock(), (batch.tag, batch.run), Instant::now());
            let was_received = |it: &Acknowledgement| {
                it.offset == answer.base_offset
                    && *it.closed.get().unwrap_or(&now) >= it.sent + RECEIPT_TIME
            };
            if known.get(&key).is_some_and(was_received) {
                let message = "these sequence numbers were used before";
                answer.fail(OutOfOrderSequenceNumber, Some(message.into()));
                continue;
            } else if known.len() >= MAX_BATCHES {
                let mut times = Vec::from_iter(known.values().map(|it| it.sent));
                let median = *times.select_nth_unstable(MAX_BATCHES / 2).1;
                known.retain(|_, it| it.sent > median);
            }
            let (offset, closed) = (answer.base_offset, Arc::clone(&via.0));
            known.insert(key, Acknowledgement { offset, sent: now, closed });
        }
    }
}
