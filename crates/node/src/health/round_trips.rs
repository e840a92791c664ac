//! How long a message takes to a peer and back, from node to node.
//!
//! So a queue counts wherever it is: in a socket, a tunnel, a proxy or a switch. Each end notes how far its
//! clock is past the one in the other's messages, and tells that back. The clocks' offset cancels in the sum.
//! Only a period's quickest message counts, so a delay must be standing, and a pause or a burst is none.
//!
//! As with [loss](super::packet_loss), the worse half of a node's links are left out.

use std::collections::BTreeMap;

use tagline_log::NodeId;

/// A quicker round trip is not worth a change of leader.
pub(super) const SLOW_ROUND_TRIP_MS: u16 = 25;
/// A link says nothing once it has been silent for so many periods.
const FRESH_PERIODS: u8 = 10;

#[derive(Default)]
pub(crate) struct RoundTrips {
    links: BTreeMap<NodeId, Link>,
}

#[derive(Default)]
struct Link {
    /// The least lag of the peer's messages in this period.
    least_lag_ms: Option<i64>,
    /// The same in the last period that had any. Like the next, it wraps around.
    inward_ms: Option<u16>,
    /// What the peer last said of ours.
    outward_ms: Option<u16>,
    silent_periods: u8,
}

#[derive(Default)]
pub(super) struct Reading {
    /// The worst of the better half of the links.
    pub round_trip_ms: u16,
    /// Whether there are several links. With one, either end may be to blame.
    pub is_own: bool,
    /// The other end of the only link, if that is slow.
    pub suspect: Option<NodeId>,
}

impl RoundTrips {
    /// Notes a message that came so long after the time that it names, and what its sender has [`told`](Self::told).
    pub fn handle_message(&mut self, peer: NodeId, lag_ms: i64, told_ms: Option<u16>) {
        let link = self.links.entry(peer).or_default();
        link.least_lag_ms = Some(lag_ms.min(link.least_lag_ms.unwrap_or(lag_ms)));
        link.outward_ms = told_ms;
    }

    /// What to tell `peer` of its messages' lag.
    pub fn told(&self, peer: NodeId) -> Option<u16> {
        self.links.get(&peer)?.inward_ms
    }

    pub(super) fn end_period(&mut self) -> Reading {
        self.links.retain(|_, link| {
            link.silent_periods += 1;
            if let Some(lag_ms) = link.least_lag_ms.take() {
                (link.inward_ms, link.silent_periods) = (Some(lag_ms as u16), 0);
            }
            link.silent_periods < FRESH_PERIODS
        });
        let mut timed = Vec::from_iter(self.links.iter().filter_map(|(&peer, link)| {
            let sum_ms = link.inward_ms?.wrapping_add(link.outward_ms?) as i16;
            Some((sum_ms.max(0) as u16, peer))
        }));
        timed.sort_unstable();
        let Some(&(round_trip_ms, peer)) = timed.get(timed.len().saturating_sub(1) / 2) else {
            return Reading::default();
        };
        let is_own = timed.len() > 1;
        let suspect = (!is_own && round_trip_ms >= SLOW_ROUND_TRIP_MS).then_some(peer);
        Reading { round_trip_ms, is_own, suspect }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_a_wrong_clock_nor_one_late_message_is_taken_for_a_delay() {
        for offset_ms in [0, 40_000, -7_200_000] {
            let [mut near, mut far] = [(); 2].map(|()| RoundTrips::default());
            let readings = [(); 2].map(|()| {
                for delay_ms in [500, 3] {
                    near.handle_message(NodeId(2), offset_ms + delay_ms, far.told(NodeId(1)));
                    far.handle_message(NodeId(1), 30 - offset_ms, near.told(NodeId(2)));
                }
                [&mut near, &mut far].map(|it| it.end_period().round_trip_ms)
            });
            assert_eq!(readings, [[0, 0], [33, 33]]);
        }
    }
}
