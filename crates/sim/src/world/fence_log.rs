//! A note of every fence that a node has granted, and of what successors have appended, for
//! judging programs that keep no history.

use std::collections::BTreeMap;

use bytes::Bytes;
use tagline_log::protocol::{Request, RequestId, Response};
use tagline_log::{Answer, Command, Operation, Position, WriterId};

/// The client that each fence of each writer was granted to.
pub(crate) type Fences = BTreeMap<(WriterId, Position), usize>;

/// The records that each client has sent as each writer.
pub(crate) type Appends = BTreeMap<(usize, WriterId), Vec<Bytes>>;

#[derive(Default)]
pub(super) struct FenceLog {
    asked: BTreeMap<(usize, RequestId), WriterId>,
    pub fences: Fences,
    pub appends: Appends,
}

impl FenceLog {
    pub fn hear_request(&mut self, client: usize, request: &Request) {
        if let Request::Call(id, _, Operation::Command(Command::Fence { writer, .. })) = request {
            self.asked.insert((client, *id), *writer);
        } else if let Request::Call(_, _, Operation::Command(Command::Append(append))) = request {
            self.appends.entry((client, append.writer)).or_default().push(append.run.clone());
        }
    }

    pub fn hear_response(&mut self, client: usize, response: &Response) {
        if let Response::Answer(id, Ok(Answer::Fenced(fence))) = response {
            self.fences.insert((self.asked[&(client, *id)], fence.position), client);
        }
    }
}
