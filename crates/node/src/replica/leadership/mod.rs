//! Elections, and which replica leads.

mod abstention;
pub(crate) mod election;
mod election_timeout;
mod quiescence;
pub(crate) mod reconcile;
mod stalled_quorum;
mod takeover;

use tagline_log::NodeId;

use self::abstention::Abstention;
use self::election_timeout::ElectionTimeout;
use self::quiescence::Quiescence;
use self::takeover::Takeover;
use crate::context::Context;

/// When a replica campaigns, and when a leader steps down.
pub(crate) struct Elections {
    /// After how many ticks without a leader the replica campaigns. Drawn anew each time.
    campaign_ticks: usize,
    timeout: ElectionTimeout,
    quiescence: Quiescence,
    abstention: Abstention,
    pub takeover: Takeover,
}

impl Elections {
    pub fn new(cx: &mut Context) -> Self {
        let (timeout, quiescence, abstention, takeover) = Default::default();
        Self {
            campaign_ticks: election::draw_timeout(cx),
            timeout,
            quiescence,
            abstention,
            takeover,
        }
    }

    pub fn note_restart(&mut self, peer: NodeId, me: NodeId) {
        self.timeout.note_restart(peer, me);
    }

    /// A quiescent group counts as calm.
    pub fn handle_quiescent_tick(&mut self, term: u64) {
        self.timeout.handle_tick(term, Some(0));
    }

    pub fn reset_timeout(&mut self) {
        self.timeout = ElectionTimeout::default();
    }
}
