//! Switching a shard to a new format, by an entry in its log.
//!
//! Replicas judge commands independently, so whatever a format changes in how they do that must begin
//! at the same index on each. Until a [`Payload::Format`] is applied, the shard's entries, state and
//! behaviour are exactly those of the builds that know nothing of that format.
//!
//! The leader appends it once its node has heard that the cluster uses the format. Every replica can
//! read it by then: a node takes nothing from a peer without taking up that peer's format first, and
//! stops if it cannot.

use super::Replica;
use super::entry::{self, Payload};
use crate::node::Context;
use crate::{FORMAT, Operation, format};

impl Replica {
    pub(super) fn tick_format(&mut self, cx: &Context) {
        let format = cx.store.format_in_use();
        if format > self.state.format
            && let Some(leadership) = &mut self.leadership
            && format > leadership.proposed_format
            && leadership.steering.heir.is_none()
            && self.raft.propose(Vec::new(), entry::encode(&Payload::Format(format), 0)).is_ok()
        {
            leadership.proposed_format = format;
        }
    }

    /// Applies a [`Payload::Format`].
    pub(super) fn switch_format(&mut self, format: u32) {
        if format > self.state.format {
            tracing::info!(shard = %self.shard, format, index = self.applied.index, "switched to a new format");
            self.state.format = format;
        }
    }

    /// Whether an operation must wait until the shard has been switched.
    pub(super) fn is_ahead_of_format(&self, operation: &Operation) -> bool {
        self.state.format < FORMAT && format::needed(operation) > self.state.format
    }
}
