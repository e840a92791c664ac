//! Which replicas are not handed the lead for now, although they are preferred.
//!
//! A replica can keep up as a follower and still stall whenever it leads, and each such stall costs
//! two changes of leader. So one that keeps losing the lead waits longer each time to get it back.
//! One loss costs nothing, and a restart or a long reign clears the record. Every replica keeps its
//! own, from the leaders that it sees.

use std::collections::BTreeMap;

use crate::NodeId;

/// The wait after each loss in a row. The last is repeated.
const WAIT_TICKS: [u64; 5] = [0, 400, 800, 1600, 3200];
/// Whoever leads for this long has proved itself.
const LONG_REIGN_TICKS: u64 = 3000;

#[derive(Default)]
pub(super) struct Probation {
    /// The last leader that was seen, and the tick since which it has led.
    reign: Option<(NodeId, u64)>,
    records: BTreeMap<NodeId, Record>,
}

#[derive(Default)]
struct Record {
    losses: usize,
    until_tick: u64,
}

impl Probation {
    /// Notes who leads now. `wanted` is in order of preference.
    pub fn note_leader(&mut self, leader: NodeId, wanted: &[NodeId], tick: u64) {
        let (last, since) = *self.reign.get_or_insert((leader, tick));
        if leader == last {
            if tick >= since + LONG_REIGN_TICKS {
                self.records.remove(&leader);
            }
            return;
        }
        self.reign = Some((leader, tick));
        // To make way for a more preferred replica is no loss.
        if wanted.iter().find(|&&it| it == last || it == leader) == Some(&last) {
            let record = self.records.entry(last).or_default();
            record.until_tick = tick + WAIT_TICKS[record.losses];
            record.losses = (record.losses + 1).min(WAIT_TICKS.len() - 1);
        }
    }

    pub fn note_restart(&mut self, node: NodeId) {
        self.records.remove(&node);
    }

    pub fn bars(&self, node: NodeId, tick: u64) -> bool {
        self.records.get(&node).is_some_and(|it| tick < it.until_tick)
    }
}
