//! How many packets the node's links lose, from what TCP has had to send again.
//!
//! A lossy link has two ends, and either may be to blame. So the worse half of a node's links are
//! left out: one with a bad network loses packets on all of them, and its peers on only one.
//!
//! Each end knows only what it has sent again itself, so it tells the other.

use std::collections::BTreeMap;

use crate::NodeId;

/// What is left of the counts after each period. They cover about the last second.
const DECAY: f32 = 0.9;
/// A link with fewer packets than this in its counts says nothing.
const LEAST_PACKETS: f32 = 100.0;
/// Fewer losses than this may be chance.
const CERTAIN_LOSSES: f32 = 2.5;

#[derive(Default)]
pub(crate) struct PacketLoss {
    links: BTreeMap<NodeId, Counts>,
}

/// Both directions together.
#[derive(Clone, Copy, Default)]
struct Counts {
    packets: f32,
    lost: f32,
}

#[derive(Default)]
pub(super) struct Loss {
    pub per_mille: u16,
    pub is_certain: bool,
}

impl PacketLoss {
    /// Adds to what the link with `peer` has carried and lost.
    pub fn count(&mut self, peer: NodeId, packets: u32, lost: u32) {
        let link = self.links.entry(peer).or_default();
        link.packets += packets as f32;
        link.lost += lost as f32;
    }

    /// The loss on the better half of the busy links. With only one, either end may be to blame,
    /// unless this one `was_lossy`. A node that has handed over may be left with only its leader's.
    pub(super) fn end_period(&mut self, was_lossy: bool) -> Loss {
        let busy = self.links.values().filter(|link| link.packets >= LEAST_PACKETS);
        let mut busy = Vec::from_iter(busy.copied());
        self.links.retain(|_, link| {
            (link.packets, link.lost) = (link.packets * DECAY, link.lost * DECAY);
            link.packets + link.lost >= 0.1
        });
        if busy.len() < if was_lossy { 1 } else { 2 } {
            return Loss::default();
        }
        busy.sort_by(|a, b| (a.lost / a.packets).total_cmp(&(b.lost / b.packets)));
        let better = &busy[..busy.len().div_ceil(2)];
        let packets: f32 = better.iter().map(|link| link.packets).sum();
        let lost: f32 = better.iter().map(|link| link.lost).sum();
        Loss { per_mille: (1000.0 * lost / packets) as u16, is_certain: lost >= CERTAIN_LOSSES }
    }
}
