//! What a replica that has restarted, or lost its disk, must learn before it counts again.

pub(crate) mod clean_stop;
mod cold_start;
pub(crate) mod enrolment;
mod history_check;
pub(crate) mod poll;
mod poll_messages;
pub(crate) mod recovery;
pub(crate) mod vm_rollback;

use std::collections::BTreeMap;

use tagline_log::{CommitPoint, NodeId};

use self::clean_stop::{Stopping, Witness};
use self::vm_rollback::Counts;
use crate::peer::message::Incarnation;

/// What a replica keeps to tell whether it, or a peer, has stopped or gone back in time.
#[derive(Default)]
pub(crate) struct Continuity {
    counts: Counts,
    /// The last term that this process began as the leader, or zero.
    last_led_term: u64,
    /// The last incarnation of each peer that was found to be of another history.
    conflicts: BTreeMap<NodeId, Incarnation>,
    past: Option<CommitPoint>,
    stopping: Option<Stopping>,
    /// Until this tick it is to stop as soon as its voters have finished changing.
    stop_deferred_until: Option<u64>,
    witness: Witness,
    /// Whether it has seen its shard at work since the node started: see [`cold_start`].
    is_warm: bool,
    /// Whether this process made it, empty, when the cluster was created.
    is_original: bool,
}

impl Continuity {
    pub fn new(past: Option<CommitPoint>, is_original: bool) -> Self {
        Self { past, is_original, ..Self::default() }
    }

    /// What an earlier incarnation knew to have committed, until this one has come as far.
    pub fn past(&self) -> Option<CommitPoint> {
        self.past
    }

    pub fn is_stopping(&self) -> bool {
        self.stopping.is_some()
    }

    pub fn witness(&mut self) -> &mut Witness {
        &mut self.witness
    }
}
