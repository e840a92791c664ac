//! Leaving in the log an input that is far ahead of its partner: see
//! [`Job::pace`](crate::Job::pace).
//!
//! A feed is read in one order, so to stop at one of its partitions would stop the very heartbeat
//! that is waited for. Instead the partition moves to a feed of its own, with its own cursor and
//! hold, and only that feed waits. The move is part of the task's state, and is never undone.

use tagline_log::Tag;

use super::Task;
use super::inputs::Input;
use crate::Time;
use crate::flow::Feed;

/// Inputs that are this close in event time are in step, however large the state is.
const LEEWAY_MS: Time = 60_000;

impl Task {
    /// Whether nothing more of this input is to be processed for now.
    pub(super) fn must_wait(&self, tag: Tag) -> bool {
        let Input::Source { lane, inlet } = self.inputs.roles[&tag].1 else { return false };
        let graph = &self.lanes[lane].graph;
        let leads = |other: usize, reach: Time| {
            let other = &graph.inlets[other];
            let latest = other.clock.get().saturating_add(other.lateness);
            graph.inlets[inlet].clock.get() > latest.saturating_add(reach).saturating_add(LEEWAY_MS)
        };
        let state_bytes =
            || graph.stores.iter().map(|it| it.store.borrow().live_bytes()).sum::<u64>();
        graph.pairings.iter().any(|pairing| {
            let [first, second] = pairing.inlets;
            let is_ahead = inlet == first && leads(second, 0)
                || inlet == second && leads(first, pairing.reach);
            is_ahead && state_bytes() > pairing.state_bytes
        })
    }

    /// Whether it was offered anything that it may process now.
    pub(super) fn has_work(&self) -> bool {
        let waits = |feed| matches!(feed, Feed::Apart(tag) if self.must_wait(tag));
        self.inputs.queues.iter().any(|(&feed, queue)| !queue.is_empty() && !waits(feed))
    }

    /// Whether its [feeds](Task::feeds) have changed since this was last asked. If so it has
    /// dropped all that it was offered, and every feed must be subscribed to afresh.
    pub fn poll_regrouped(&mut self) -> bool {
        std::mem::take(&mut self.inputs.is_regrouped)
    }
}
