//! Feeds the oracle: the script up to the moment at which outputs were read, then those outputs.

use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use super::Shared;
use crate::kafka::Delivery;
use crate::oracle::CLOCK_ERROR;
use crate::stream::Stream;

/// While nothing is read, the script is played this far behind the clock, so that a delivery on
/// its way here is still judged by the input of its own time.
const IDLE_LAG: Duration = Duration::from_millis(100);

/// How many deliveries may wait for the judge.
pub(super) const INBOX_LIMIT: usize = 1 << 14;

/// Runs until the consumers have stopped.
pub(super) fn run(shared: &Shared, inbox: &Receiver<(Stream, Delivery)>) {
    let skew = if shared.plan.spread.is_some() { CLOCK_ERROR } else { Duration::ZERO };
    let (mut script, mut beat) = (shared.script.clone(), 0);
    loop {
        let (at, delivery) = match inbox.recv_timeout(IDLE_LAG / 4) {
            Ok((stream, it)) => (it.at.saturating_duration_since(shared.start), Some((stream, it))),
            Err(RecvTimeoutError::Timeout) => (shared.now().saturating_sub(IDLE_LAG), None),
            Err(RecvTimeoutError::Disconnected) => return,
        };
        script.end_at(shared.end());
        let mut oracle = shared.oracle.lock();
        while beat <= script.last_beat() && script.due(beat) <= at + skew {
            oracle.play(&mut script, beat);
            beat += 1;
        }
        let Some((stream, delivery)) = delivery else { continue };
        for record in &delivery.records {
            let [key, value] =
                [&record.key, &record.value].map(|it| it.as_deref().unwrap_or_default());
            oracle.read(at, stream, delivery.partition, key, value);
        }
        if shared.plan.audits {
            shared.history.lock().note(stream, &delivery);
        }
    }
}
