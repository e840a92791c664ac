//! How many nodes are out, among a node's peers and theirs.
//!
//! A node hears only those with which it shares a shard, and so none of its own rack. Going by them alone, a whole
//! rack could give way. So while any peer is out, a node passes on whom it hears, and who of those is out.
//!
//! A set of nodes is a bit for each id, modulo 64. Two that share a bit count as one, which costs only precision.

use tagline_log::NodeId;

use super::{FRESH_TICKS, HealthReport};

#[derive(Default)]
pub(crate) struct Neighbourhood {
    own: u64,
    /// The peers that were heard in the present span of [`FRESH_TICKS`], and in the last.
    heard: [u64; 2],
    span: u64,
    /// Those that were out when they were last heard.
    out: u64,
}

fn bit(node: NodeId) -> u64 {
    1 << (node.0 % u64::BITS)
}

impl Neighbourhood {
    /// Call it for each message, from format 23 on.
    pub fn hear(&mut self, me: NodeId, peer: NodeId, report: &HealthReport) {
        self.own = bit(me);
        self.heard[0] |= bit(peer);
        self.out = self.out & !bit(peer) | if report.is_out() { bit(peer) } else { 0 };
    }

    /// The peers that it hears and those that are out, to be passed on. Both are empty if none is out.
    pub(super) fn end_period(&mut self, tick: u64) -> (u64, u64) {
        if std::mem::replace(&mut self.span, tick / FRESH_TICKS) != self.span {
            self.heard = [0, self.heard[0]];
        }
        self.out &= self.heard();
        if self.out == 0 { (0, 0) } else { (self.heard(), self.out) }
    }

    fn heard(&self) -> u64 {
        self.heard[0] | self.heard[1]
    }

    /// How many other nodes are out, and how many there are, as far as it knows.
    pub(super) fn count(&self, peers: &[HealthReport]) -> (usize, usize) {
        let told = peers.iter().map(|peer| peer.neighbourhood);
        let (heard, out) = told.fold((0, 0), |all, it| (all.0 | it.0, all.1 | it.1));
        let beyond = |nodes: u64| (nodes & !self.heard() & !self.own).count_ones() as usize;
        (
            peers.iter().filter(|peer| peer.is_out()).count() + beyond(out),
            peers.len() + beyond(heard),
        )
    }
}
