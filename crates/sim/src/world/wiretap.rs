//! A note of every fence that a node has granted, for judging programs that keep no history.

use std::collections::BTreeMap;

use tagline_log::protocol::{Request, RequestId, Response};
use tagline_log::{Answer, Command, Operation, Position, WriterId};

/// The client that each fence of each writer was granted to.
pub(crate) type Fences = BTreeMap<(WriterId, Position), usize>;

#[derive(Default)]
pub(super) struct Wiretap {
    asked: BTreeMap<(usize, RequestId), WriterId>,
    pub fences: Fences,
}

impl Wiretap {
    pub fn hear_request(&mut self, client: usize, request: &Request) {
        if let Request::Call(id, _, Operation::Command(Command::Fence { writer, .. })) = request {
            self.asked.insert((client, *id), *writer);
        }
    }

    pub fn hear_response(&mut self, client: usize, response: &Response) {
        if let Response::Answer(id, Ok(Answer::Fenced(fence))) = response {
            self.fences.insert((self.asked[&(client, *id)], fence.position), client);
        }
    }
}
