//! How far a user's reader may push a shard's stamps.
//!
//! A reader of several shards asks the quiet ones to pass the stamps that it has seen on the others. Jobs take stamps
//! for the time, so a user, who might name any stamp, must not take them past [`MAX_STAMP_LEAD`](tagline_log::MAX_STAMP_LEAD).
//! Such a push waits until the clock is near, or one of this node's shards has got there by itself.

use std::collections::BTreeMap;

use tagline_log::protocol::{Request, RequestId};
use tagline_log::{Command, Operation, RESERVED_STAMP_LEAD, Refusal, Stamp, Violation};

use crate::Node;
use crate::interface::{ClientRequest, ConnectionId};

/// The stamp that each subscription waits to be nudged to.
pub(crate) type HeldNudges = BTreeMap<(ConnectionId, RequestId), Stamp>;

impl Node {
    /// As [`Self::handle_request`], for a client that has logged in as a user, and is no member of the cluster.
    pub fn handle_user_request(
        &mut self,
        connection: ConnectionId,
        request: Request,
    ) -> Result<(), Violation> {
        match request {
            Request::Nudge(id, stamp) if stamp > self.highest_push() => {
                if self.shard_of(ClientRequest { connection, id }).is_some() {
                    self.held_nudges.insert((connection, id), stamp);
                }
            }
            Request::Call(id, _, Operation::Command(Command::Advance(stamp)))
                if stamp > self.highest_push() =>
            {
                self.context.answer(ClientRequest { connection, id }, Err(Refusal::Busy.into()))
            }
            request => self.handle_request(connection, request)?,
        }
        Ok(())
    }

    /// Carries out the nudges whose time has come, and forgets those whose subscriptions have ended.
    pub(crate) fn release_nudges(&mut self) {
        if self.held_nudges.is_empty() {
            return;
        }
        let highest = self.highest_push();
        for ((connection, id), stamp) in std::mem::take(&mut self.held_nudges) {
            let asker = ClientRequest { connection, id };
            if stamp <= highest {
                self.nudge(asker, stamp);
            } else if self.shard_of(asker).is_some() {
                self.held_nudges.insert((connection, id), stamp);
            }
        }
    }

    fn highest_push(&self) -> Stamp {
        let cx = &self.context;
        let logs = self.replicas.values().map(|replica| replica.log());
        // A clock that is ahead on this node alone must not open the way.
        let now_ns =
            logs.clone().next().map_or(0, |it| cx.trusted_time_ns(it.shard(), it.logged_ms()));
        let reserved = Stamp(now_ns).plus(RESERVED_STAMP_LEAD.as_nanos() as u64);
        logs.map(|log| log.last_stamp()).fold(reserved, Stamp::max)
    }
}
