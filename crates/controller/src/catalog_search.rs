//! The catalog that the first controller goes on from, after a recovery of the control shard. It does no I/O.
//!
//! That shard may have lost changes, and among them the nodes that remember those. So the controller asks
//! every node that the recovery, its own topology or any answer names. It keeps its own node's topology if that
//! is newer than every catalog, since nodes and shards that a catalog does not list are lost.

use std::collections::BTreeSet;
use std::time::Duration;

use tagline_log::recovery::{Recovery, Survey};
use tagline_log::{NodeId, ShardId, Topology};
use tagline_metadata::Catalog;
use tagline_metadata::protocol::Request;

/// How long it waits for a node that the recovery went on with, and which has therefore just been running.
const SURVIVOR_WAIT: Duration = Duration::from_secs(30);
/// The same for a node that the recovery does not name.
const BYSTANDER_WAIT: Duration = Duration::from_secs(5);
/// The same for a lost node, and for every node if the control shard was to lose nothing.
const BRIEF_WAIT: Duration = Duration::from_secs(1);

/// A search for the latest catalog that any node remembers. It is over when no question is open or due.
pub struct CatalogSearch {
    survey: Survey,
    recovery: Recovery,
    inherited: Topology,
    question: Request,
    latest: Catalog,
    asked: BTreeSet<NodeId>,
}

impl CatalogSearch {
    /// None unless the control shard has been recovered since `catalog` was written. The survey is of its leader.
    pub fn begin(survey: Survey, catalog: &Catalog) -> Option<Self> {
        let recoveries = survey.recoveries.iter().filter(|it| it.shard == ShardId::CONTROL);
        let last = recoveries.max_by_key(|it| it.at_ms);
        let recovery = last.filter(|it| !catalog.has_branch(it.at_ms))?.clone();
        Some(Self {
            question: Request::CatalogBeyond { version: catalog.version, branch: recovery.at_ms },
            survey,
            recovery,
            inherited: catalog.topology(),
            latest: catalog.clone(),
            asked: BTreeSet::new(),
        })
    }

    /// The next node to ask, what to ask it, and for how long to go on trying.
    pub fn poll_question(&mut self) -> Option<(NodeId, Request, Duration)> {
        let mut named = self.latest.nodes.keys().chain(self.survey.topology.nodes.keys());
        let node = *named.find(|&&node| self.asked.insert(node))?;
        Some((node, self.question.clone(), self.wait_for(node)))
    }

    /// Takes a node's answer, and says whether that is the latest catalog so far.
    pub fn handle_answer(&mut self, later: &Catalog) -> bool {
        let is_latest = later.version > self.latest.version && follows(later, &self.inherited);
        if is_latest {
            tracing::warn!(version = later.version, "a node remembers a later catalog");
            self.latest = later.clone();
        }
        is_latest
    }

    /// Gives the catalog to go on from, and the id of the branch that must be begun. `topology` is the leader's by now.
    pub fn finish(mut self, topology: &Topology) -> (Catalog, u64) {
        self.latest.catch_up_with(topology);
        (self.latest, self.recovery.at_ms)
    }

    fn wait_for(&self, node: NodeId) -> Duration {
        let recoveries =
            || self.survey.recoveries.iter().filter(|it| it.plan == self.recovery.plan);
        if !self.recovery.accepts_loss {
            BRIEF_WAIT
        } else if recoveries().flat_map(|it| it.survivors()).any(|it| it.node == node) {
            SURVIVOR_WAIT
        } else if recoveries().flat_map(|it| &it.lost).any(|it| it.0 == node) {
            BRIEF_WAIT
        } else {
            BYSTANDER_WAIT
        }
    }
}

/// Whether `catalog` has grown from the one whose topology is `own`, and not beside it.
pub(crate) fn follows(catalog: &Catalog, own: &Topology) -> bool {
    catalog.topology_version() >= own.version && !catalog.topology().conflicts_with(own)
}
