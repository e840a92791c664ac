//! Restarting shards that have stopped because disks are gone, on an operator's word.
//!
//! 1. Every node that answers gives a [`Survey`] of its logs, and a [`Plan`] is made from those.
//! 2. Once the plan is confirmed, each surviving replica is [held](Order::Hold) out of Raft, if it
//!    is still exactly as it was surveyed.
//! 3. The survivor with the best log [rewrites](Order::Rewrite) the shard in one durable write: a
//!    snapshot of its whole log in a much later term, whose voters are the survivors, and which
//!    contains the [`Recovery`]. Nothing is stored before that write, and nothing has to follow it.
//! 4. Nodes tell each other of recoveries before they heed anything else. The other survivors then
//!    copy the snapshot, and a node that has any other log from before it exits.
//!
//! `journal/recovery.md` has the argument for why this is safe.

mod guests;
mod known;
mod moves;
mod plan;
mod survey;

use std::collections::BTreeSet;
use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::position::LogEnd;
use crate::validation::MAX_COUNT;
use crate::{DiskId, NodeId, ShardId};

pub use known::KnownRecoveries;
pub(crate) use moves::Departure;
pub use moves::{Hop, KnownMoves, LostMoves, MovedItem};
pub use plan::{Obstacle, Plan, ShardPlan, TERM_JUMP, UnplannedShard};
pub use survey::{LogSurvey, Survey, is_stopped};

/// A checksum of all that a [`Plan`] depends on and would give up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PlanId(u64);

impl fmt::Display for PlanId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for PlanId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

/// A replica that a shard goes on with, as it was surveyed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survivor {
    /// Its node.
    pub node: NodeId,
    /// Its disk.
    pub disk: DiskId,
    /// Drawn anew whenever the replica starts, and after every hold or recovery.
    pub incarnation: u64,
    /// The end of its log.
    pub end: LogEnd,
}

/// The record of one shard's recovery, which stays in the shard's state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    /// The shard.
    pub shard: ShardId,
    /// The plan that was confirmed.
    pub plan: PlanId,
    /// When, in Unix time. It is later than every recovery that the surveyed nodes knew of.
    pub at_ms: u64,
    /// The term of the snapshot.
    pub term: u64,
    /// The survivor whose log was kept.
    pub source: Survivor,
    /// The other new voters.
    pub others: Vec<Survivor>,
    /// The nodes that did not answer, each with its disk if the kept log names one.
    pub lost: Vec<(NodeId, Option<DiskId>)>,
    /// Whether the operator gave up acknowledged entries beyond the end of the kept log.
    pub accepts_loss: bool,
}

impl Recovery {
    /// The new voters, beginning with the source.
    pub fn survivors(&self) -> impl Iterator<Item = &Survivor> {
        [&self.source].into_iter().chain(&self.others)
    }

    /// Where the snapshot stands. Its term has two entries, so it is *confirmed*, and any log that
    /// reaches that term in another way is [of another history](crate::shard::TermHistory).
    pub fn end(&self) -> LogEnd {
        LogEnd { term: self.term, index: self.source.end.index + 2 }
    }

    /// Of two recoveries, the one with the higher rank prevails.
    pub fn rank(&self) -> (u64, PlanId) {
        (self.at_ms, self.plan)
    }

    /// Whether a plan could have made it.
    pub fn is_sound(&self) -> bool {
        let nodes = BTreeSet::from_iter(self.survivors().map(|it| it.node).filter(|it| it.0 != 0));
        nodes.len() == self.survivors().count()
            && self.survivors().all(|it| it.end.term < self.term)
            && self.term.max(self.source.end.index).max(self.at_ms) < MAX_COUNT / 2
    }
}

/// One step of a confirmed plan, for one node. It may be repeated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// Takes the replica out of Raft for ten seconds, if it is as it was surveyed. It answers no peer
    /// meanwhile, and then returns as after a restart.
    Hold(ShardId, Survivor),
    /// Has the source store the recovery, if it has been held since before the others were.
    Rewrite(Box<Recovery>, LostMoves),
}

/// What has come of an [`Order`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    /// It was carried out.
    Done,
    /// The node waits for its disk. Send the order again.
    Pending,
    /// The replica has changed since it was surveyed, so nothing was done.
    Outdated,
}
