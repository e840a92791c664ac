//! The operator who accepts the clocks of any shard that doubts them.

use std::time::Duration;

use tagline_log::protocol::{Request, RequestId};
use tagline_log::{Command, Role, ShardId};
use tagline_node::Node;

use super::hosts::CONSOLE;
use crate::history::Acceptance;

/// Does what `tagline clock accept` does, for the shards that `node` leads.
pub(super) fn accept_clocks(node: &mut Node, now: Duration) -> Vec<(ShardId, Acceptance)> {
    let mut accepted = Vec::new();
    for led in node.status().replicas.into_iter().filter(|it| it.role == Role::Leader) {
        let (shard, Some(skew)) = (led.shard, led.clock_skew) else { continue };
        let may_be_outdated = node.leading().all(|(it, _)| it != shard);
        accepted.push((shard, Acceptance { skew, when: now, may_be_outdated }));
        let call = Request::Call(RequestId(0), shard, Command::AcceptClocks(skew.wall_ms).into());
        node.handle_request(CONSOLE, call).expect("the command is well formed");
    }
    accepted
}
