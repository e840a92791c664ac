//! Calling on the nodes that the controller does not hear.
//!
//! A node that was off while all its peers were replaced knows no address at which anybody answers.
//! If it holds no replica, no peer has a reason to call it either. So the controller tells it where
//! the cluster is now, and it then fetches the catalog as any node does.

use std::time::Duration;

use tagline_log::{Client, Topology};
use tagline_metadata::Admin;
use tagline_metadata::protocol::Request;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::Controller;

const PERIOD: Duration = Duration::from_secs(2);
/// Silent nodes take turns, so many in each period.
const NODES_AT_ONCE: usize = 16;
/// A controller that is out of reach for this long is not merely being replaced.
const OUTAGE: Duration = Duration::from_secs(1);

pub(super) struct Redial {
    due: Instant,
    turn: usize,
}

impl Redial {
    /// Nodes that can find a new controller by themselves do so within a period of `called_by`.
    pub fn new(called_by: Instant) -> Self {
        Self { due: called_by + PERIOD, turn: 0 }
    }

    pub fn poll(&mut self, client: &Client, controller: &Controller) {
        if Instant::now() < self.due {
            return;
        }
        self.due = Instant::now() + PERIOD;
        let silent = Vec::from_iter(controller.silent_nodes());
        let count = silent.len().min(NODES_AT_ONCE);
        for &node in silent.iter().cycle().skip(self.turn % silent.len().max(1)).take(count) {
            let admin = Admin::new(client.lingering());
            let request = Request::Topology(controller.catalog().topology());
            tokio::spawn(async move { admin.ask(node, &request).await });
        }
        self.turn += count;
    }
}

/// Has this node's client go by `topology`. One of another history is ignored: its controller may
/// be left over from before a restore.
pub(super) async fn answer(client: Client, topology: Topology) {
    if !topology.conflicts_with(&client.topology().await) {
        client.learn(topology);
    }
}

/// Has this node call on the others by itself, for as long as it reaches no controller.
pub(super) async fn stand_in(
    mut is_in_touch: watch::Receiver<bool>,
    lacks_controller: watch::Sender<bool>,
) {
    while is_in_touch.wait_for(|is_in_touch| !is_in_touch).await.is_ok() {
        if timeout(OUTAGE, is_in_touch.wait_for(|&it| it)).await.is_err() {
            lacks_controller.send_replace(true);
        }
        if is_in_touch.wait_for(|&it| it).await.is_err() {
            return;
        }
        lacks_controller.send_replace(false);
    }
}
