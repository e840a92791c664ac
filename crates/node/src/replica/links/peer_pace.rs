//! Noticing that a peer has run for longer than this machine's clock allows.
//!
//! A machine that is restored with its memory gets its monotonic clock back too, so to itself no time has passed. But
//! its peers have run on, and any one of them shows that, even if it has heard nothing of the time that was undone.
//! A machine that was only suspended, with its clock, looks just the same.
//!
//! Each message says for how long its sender has run. An answer bounds that from above by this machine's clock, and any
//! later message from below. So no delay of a message or pause of a process can raise the alarm.

use std::time::Duration;

use crate::peer::message::Incarnation;

/// No machine is saved and restored within this time.
const TOLERANCE_MS: u64 = 2000;
/// A peer's clock may be faster by one part in this many, as while a time server slews it.
const DRIFT_DIVISOR: u64 = 10;

/// The tightest bound on how long one peer has run.
#[derive(Default)]
pub(super) struct PeerPace(Option<Bound>);

#[derive(Clone, Copy)]
struct Bound {
    peer: Incarnation,
    /// At this time by this machine's clock, it had run for at most `running_ms`.
    at: Duration,
    running_ms: u64,
}

impl PeerPace {
    /// Takes in a message that was sent no earlier than `asked_at`.
    pub fn note_answer(&mut self, peer: Incarnation, running_ms: u64, asked_at: Duration) {
        if self.most_ms(peer, asked_at).is_none_or(|most_ms| running_ms < most_ms) {
            self.0 = Some(Bound { peer, at: asked_at, running_ms });
        }
    }

    /// Whether a message that has arrived by `now` is from further in the future than that.
    pub fn is_outrun(&self, peer: Incarnation, running_ms: u64, now: Duration) -> bool {
        self.most_ms(peer, now)
            .is_some_and(|most_ms| running_ms.saturating_sub(most_ms) > TOLERANCE_MS)
    }

    fn most_ms(&self, peer: Incarnation, time: Duration) -> Option<u64> {
        let bound = self.0.filter(|it| it.peer == peer)?;
        let since_ms = time.saturating_sub(bound.at).as_millis() as u64;
        Some(bound.running_ms.saturating_add(since_ms + since_ms / DRIFT_DIVISOR))
    }
}
