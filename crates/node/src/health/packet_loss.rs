//! How many packets the node's links lose, from what TCP has had to send again.
//!
//! A lossy link has two ends, and either may be to blame. So the worse half of a node's links are
//! left out: one with a bad network loses packets on all of them, and its peers on only one.
//!
//! A peer that has seen no loss may only have seen few packets, and two followers exchange none. So
//! a node tells the most that its loss may be, and one that sees loss on a link sends probes over
//! others until it knows how those fare.
//!
//! Each end knows only what it has sent again itself, so it tells the other.

use std::collections::BTreeMap;

use tagline_log::NodeId;

/// What is left of the counts after each period. They cover about the last second.
const DECAY: f32 = 0.9;
/// A link with fewer packets than this in its counts says nothing.
const LEAST_PACKETS: f32 = 100.0;
/// A link with this many needs no probes.
const ENOUGH_PACKETS: f32 = 3000.0;
/// Fewer losses than this may be chance.
const CERTAIN_LOSSES: f32 = 2.5;
/// A link may have been spared this many losses by chance.
const SPARED_LOSSES: f32 = 4.0;
/// Less loss than this is not worth a change of leader.
pub(super) const LOSSY_PER_MILLE: u16 = 5;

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
    /// The most that it may be, unless no link is busy.
    pub most_per_mille: Option<u16>,
    /// The other end of the worst link, if that loses packets and the better ones are not known to.
    pub suspect: Option<NodeId>,
}

impl Counts {
    fn per_mille(self) -> u16 {
        (1000.0 * self.lost / self.packets) as u16
    }

    fn is_lossy(self, least_losses: f32) -> bool {
        self.lost >= least_losses && self.per_mille() >= LOSSY_PER_MILLE
    }
}

impl PacketLoss {
    /// Adds to what the link with `peer` has carried and lost.
    pub fn count(&mut self, peer: NodeId, packets: u32, lost: u32) {
        let link = self.links.entry(peer).or_default();
        link.packets += packets as f32;
        link.lost += lost as f32;
    }

    /// Whether the link with `peer` carries too few packets to show that it loses none.
    pub fn needs_probes(&self, peer: NodeId) -> bool {
        self.links.get(&peer).is_none_or(|link| link.packets < ENOUGH_PACKETS)
    }

    /// The loss on the better half of the busy links. With only one, either end may be to blame,
    /// unless this one `was_lossy`. A node that has handed over may be left with only its leader's.
    pub(super) fn end_period(&mut self, was_lossy: bool) -> Loss {
        let links = self.links.iter().map(|(&peer, &link)| (peer, link));
        let mut busy = Vec::from_iter(links.filter(|(_, link)| link.packets >= LEAST_PACKETS));
        self.links.retain(|_, link| {
            (link.packets, link.lost) = (link.packets * DECAY, link.lost * DECAY);
            link.packets + link.lost >= 0.1
        });
        busy.sort_by(|(_, a), (_, b)| (a.lost / a.packets).total_cmp(&(b.lost / b.packets)));
        let Some(&(worst_peer, worst)) = busy.last() else { return Loss::default() };
        let better_half = || busy[..busy.len().div_ceil(2)].iter().map(|(_, link)| link);
        let better = Counts {
            packets: better_half().map(|link| link.packets).sum(),
            lost: better_half().map(|link| link.lost).sum(),
        };
        let is_own = was_lossy || busy.len() > 1;
        let is_explained = is_own && better.is_lossy(CERTAIN_LOSSES);
        Loss {
            per_mille: if is_own { better.per_mille() } else { 0 },
            is_certain: is_own && better.lost >= CERTAIN_LOSSES,
            most_per_mille: Some(
                Counts { lost: better.lost + SPARED_LOSSES, ..better }.per_mille(),
            ),
            suspect: (worst.is_lossy(CERTAIN_LOSSES / 2.0) && !is_explained).then_some(worst_peer),
        }
    }
}
