//! Answers that wait for another message to share a packet with.
//!
//! A task does not wait to hear that its marker was saved. Telling it at once costs the node a write, and
//! the worker a wake-up. So a client may [ask](tagline_log::protocol::Request::DeferAnswer) for the answer
//! to go with the next response on its connection, or at the next tick. Nothing is reordered.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use tagline_log::protocol::{RequestId, Response};

use crate::ConnectionId;

/// A connection's wishes beyond this number are ignored, which only has it answered sooner.
const MAX_DEFERRED: usize = 1024;

#[derive(Default)]
pub(crate) struct DeferredAnswers {
    connections: FxHashMap<ConnectionId, Deferrals>,
    /// Those that have had an answer held since the last tick.
    holding: Vec<ConnectionId>,
}

#[derive(Default)]
struct Deferrals {
    /// The calls whose answers may wait. They are mostly answered in this order.
    calls: VecDeque<RequestId>,
    held: Vec<Response>,
}

impl DeferredAnswers {
    pub fn defer(&mut self, connection: ConnectionId, call: RequestId) {
        let Deferrals { calls, held } = self.connections.entry(connection).or_default();
        if calls.len() + held.len() < MAX_DEFERRED {
            calls.push_back(call);
        }
    }

    pub fn forget_connection(&mut self, connection: ConnectionId) {
        self.connections.remove(&connection);
    }

    /// Holds the response, or else sends it behind all that its connection has held.
    #[inline]
    pub fn pass(&mut self, to: ConnectionId, response: Response, mut send: impl FnMut(Response)) {
        let Some(Deferrals { calls, held }) = self.connections.get_mut(&to) else {
            return send(response);
        };
        if let Response::Answer(id, outcome) = &response
            && let Some(at) = calls.iter().position(|call| call == id)
        {
            calls.remove(at);
            if outcome.is_ok() {
                self.holding.extend(held.is_empty().then_some(to));
                return held.push(response);
            }
        }
        held.drain(..).chain([response]).for_each(send);
    }

    /// Sends all that is held.
    pub fn release(&mut self, mut send: impl FnMut(ConnectionId, Response)) {
        for to in self.holding.drain(..) {
            let held = self.connections.get_mut(&to).into_iter().flat_map(|it| it.held.drain(..));
            held.for_each(|response| send(to, response));
        }
    }
}

#[cfg(test)]
mod tests {
    use tagline_log::{Answer, Refusal};

    use super::*;

    const CONNECTION: ConnectionId = ConnectionId(1);

    fn pass(answers: &mut DeferredAnswers, response: &Response) -> Vec<Response> {
        let mut sent = Vec::new();
        answers.pass(CONNECTION, response.clone(), |it| sent.push(it));
        sent
    }

    #[test]
    fn an_answer_goes_before_the_next_response_or_at_a_tick_and_a_refusal_does_not_wait() {
        let (mut answers, mut at_tick) = (DeferredAnswers::default(), Vec::new());
        (1..=3).for_each(|id| answers.defer(CONNECTION, RequestId(id)));
        let [first, third] = [1, 3].map(|id| Response::Answer(RequestId(id), Ok(Answer::Done)));
        let refusal = Response::Answer(RequestId(2), Err(Refusal::Busy.into()));
        assert_eq!(pass(&mut answers, &first), []);
        assert_eq!(pass(&mut answers, &refusal), [first, refusal]);
        assert_eq!(pass(&mut answers, &third), []);
        answers.release(|_, response| at_tick.push(response));
        assert_eq!(at_tick, [third]);
    }
}
