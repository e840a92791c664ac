//! A limit on how many packets of pushed slices go to one client.
//!
//! A reader of hundreds of shards gets a packet from each for nearly every event, and on a small
//! machine the packets alone can take all of its CPU. Credit is no brake on that, since it counts
//! bytes. So a subscription can name a [`push_interval_us`](tagline_log::protocol::Subscription), and its
//! connection then gets a token bucket: a quiet link sends at once, and a busy one sends fuller
//! packets. Nothing is dropped or reordered, so to the client this is only a slower link.
//!
//! There is no timer. Deliveries are held only on a node that has just been busy, and they leave
//! with the first flush after they are due, which is at worst the next tick.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tagline_log::protocol::{RequestId, Response};

use crate::interface::{ConnectionId, Output};

/// How many packets a link that has been quiet may send in a row.
const BURST_PACKETS: u32 = 4;
/// This much is worth a packet at any time, so a reader that is catching up is not slowed.
const FULL_BYTES: usize = 32 << 10;
/// A link that has sent keeps room for so many.
const SPARE_RESPONSES: usize = 256;
/// A longer silence would make the client ping.
const MAX_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct PushLimiter {
    /// The connections that have, or have had, a subscription with an interval.
    links: FxHashMap<ConnectionId, LimitedLink>,
    /// Those of them that have been given a response since they last sent.
    pending: Vec<ConnectionId>,
}

#[derive(Default)]
struct LimitedLink {
    intervals: foldhash::HashMap<RequestId, Duration>,
    /// Responses that are not sent yet, in order.
    held: Vec<Response>,
    held_bytes: usize,
    /// The shortest interval of those in `held`. Zero if any of them may not wait.
    interval: Duration,
    /// Each packet adds one interval to this, and the bucket is full again when it has passed.
    refilled_at: Duration,
}

impl PushLimiter {
    pub fn limit(&mut self, connection: ConnectionId, id: RequestId, interval: Duration) {
        if !interval.is_zero() {
            let link = self.links.entry(connection).or_default();
            link.intervals.insert(id, interval.min(MAX_INTERVAL));
        }
    }

    pub fn forget_subscription(&mut self, connection: ConnectionId, id: RequestId) {
        if let Some(link) = self.links.get_mut(&connection) {
            link.intervals.remove(&id);
            // Only the subscriptions that it still has are counted against the node's budget.
            if link.intervals.capacity() > 1024.max(8 * link.intervals.len()) {
                link.intervals.shrink_to_fit();
            }
        }
    }

    pub fn forget_connection(&mut self, connection: ConnectionId) {
        self.links.remove(&connection);
    }

    /// Sends a response, at once if its link has no limit.
    #[inline]
    pub fn send(&mut self, to: ConnectionId, response: Response, outputs: &mut VecDeque<Output>) {
        if let Some(response) = self.hold(to, response) {
            outputs.push_back(Output::Respond(to, response));
        }
    }

    /// Takes a response for [`PushLimiter::release`], or gives it back if its link has no limit.
    #[inline]
    fn hold(&mut self, connection: ConnectionId, response: Response) -> Option<Response> {
        let Some(link) = self.links.get_mut(&connection) else { return Some(response) };
        let mut interval = Duration::ZERO;
        if let Response::Deliver(id, delivery) = &response {
            interval = link.intervals.get(id).copied().unwrap_or_default();
            link.held_bytes += delivery.slices.encoded_bytes();
        }
        if link.held.is_empty() {
            self.pending.push(connection);
            link.interval = interval;
        }
        link.interval = link.interval.min(interval);
        link.held.push(response);
        None
    }

    /// Sends all that is held on each link that may have a packet now.
    pub fn release(&mut self, now: Duration, outputs: &mut VecDeque<Output>) {
        self.pending.retain(|&connection| {
            let Some(link) = self.links.get_mut(&connection) else { return false };
            if !link.interval.is_zero() && link.held_bytes < FULL_BYTES && !link.take_token(now) {
                return true;
            }
            link.held_bytes = 0;
            outputs
                .extend(link.held.drain(..).map(|response| Output::Respond(connection, response)));
            link.held.shrink_to(SPARE_RESPONSES);
            false
        });
    }
}

impl LimitedLink {
    fn take_token(&mut self, now: Duration) -> bool {
        // A debt from a subscription with a longer interval must not delay one with a shorter.
        let empty = now + self.interval * BURST_PACKETS;
        self.refilled_at = self.refilled_at.clamp(now, empty);
        let has_token = self.refilled_at + self.interval <= empty;
        if has_token {
            self.refilled_at += self.interval;
        }
        has_token
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tagline_log::protocol::Delivery;

    const CONNECTION: ConnectionId = ConnectionId(1);
    const LIMITED: RequestId = RequestId(1);

    fn limiter() -> PushLimiter {
        let mut limiter = PushLimiter::default();
        limiter.limit(CONNECTION, LIMITED, Duration::from_millis(10));
        limiter
    }

    /// How many responses leave when `response` is given at this time.
    fn send(limiter: &mut PushLimiter, now_ms: u64, response: Response) -> usize {
        let mut outputs = VecDeque::new();
        assert!(limiter.hold(CONNECTION, response).is_none());
        limiter.release(Duration::from_millis(now_ms), &mut outputs);
        outputs.len()
    }

    fn delivery() -> Response {
        Response::Deliver(LIMITED, Delivery::default())
    }

    #[test]
    fn a_busy_link_sends_one_packet_each_interval_and_a_quiet_one_sends_at_once() {
        let mut limiter = limiter();
        let sent = Vec::from_iter((0..=1000).map(|now| send(&mut limiter, now, delivery())));
        assert_eq!(sent.iter().filter(|&&count| count > 0).count(), 100 + BURST_PACKETS as usize);
        assert_eq!(sent.iter().sum::<usize>(), 1001);
        assert!((1100..2000).step_by(10).all(|now| send(&mut limiter, now, delivery()) == 1));
    }

    #[test]
    fn any_other_response_takes_the_held_deliveries_along() {
        let mut limiter = limiter();
        let sent: usize = (0..10).map(|_| send(&mut limiter, 0, delivery())).sum();
        assert_eq!((sent, send(&mut limiter, 0, Response::Pong)), (4, 7));
    }
}
