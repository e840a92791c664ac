//! The operator who accepts the clocks of any shard that doubts them.

use std::time::Duration;

use tagline_log::protocol::{Request, RequestId};
use tagline_log::{ClockSkew, Command, Node, Role, ShardId};

use super::hosts::CONSOLE;

/// Later than any time that a shard can have reached.
const UNKNOWN_LOGGED_MS: u64 = u64::MAX / 2;

/// Does what `tagline clock accept` does, for the shards that `node` leads.
pub(super) fn accept_clocks(node: &mut Node, now: Duration) -> Vec<(ShardId, ClockSkew, Duration)> {
    let led = node.status().replicas.into_iter().filter(|replica| replica.role == Role::Leader);
    let mut skews = Vec::from_iter(led.filter_map(|led| Some((led.shard, led.clock_skew?, now))));
    for &mut (shard, ref mut skew, _) in &mut skews {
        // A new leader shows an old doubt, but applies the command after the rest of its log.
        if node.leading().all(|(it, _)| it != shard) {
            skew.logged_ms = UNKNOWN_LOGGED_MS;
        }
        let call = Request::Call(RequestId(0), shard, Command::AcceptClocks(skew.wall_ms).into());
        node.handle_request(CONSOLE, call).expect("the command is well formed");
    }
    skews
}
