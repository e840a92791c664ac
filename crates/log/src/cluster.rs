//! What tells one cluster from another.
//!
//! Every data folder records its [`ClusterIdentity`], and every connection names the one that it expects.

use crate::disk_id::DiskId;
use crate::position::NodeId;
use crate::topology::Topology;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Drawn at random when a cluster is created, and written as 32 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClusterId(pub u128);

/// The text is not a [`ClusterId`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a cluster id is 32 hexadecimal digits, as `tagline status` shows it")]
pub struct ClusterIdError;

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

impl FromStr for ClusterId {
    type Err = ClusterIdError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let id = u128::from_str_radix(text, 16).ok().filter(|_| text.len() == 32);
        id.map(Self).ok_or(ClusterIdError)
    }
}

/// One cluster. Another that is created later with the same name and addresses has another id.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterIdentity {
    /// What its operator calls it.
    pub name: String,
    /// What no other cluster has.
    pub id: ClusterId,
}

impl ClusterIdentity {
    /// The cluster with this name and id.
    pub fn new(name: impl Into<String>, id: u128) -> Self {
        Self { name: name.into(), id: ClusterId(id) }
    }
}

impl fmt::Display for ClusterIdentity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} (id {})", self.name, self.id)
    }
}

/// Whose data a folder holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// The cluster.
    pub cluster: ClusterIdentity,
    /// The node.
    pub node: NodeId,
}

/// What a data folder says about its owner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DataDirState {
    /// It has none of the store's data.
    Empty,
    /// It has an id, so that a new cluster can name it, and nothing else.
    Prepared(DiskId),
    /// It has been used, but neither manifest can be read.
    Damaged,
    /// It has an owner, which has not run on it long enough to record a topology.
    Formatted(Identity),
    /// A node has run on it, in a cluster of this shape.
    Used(Identity, Topology),
}

impl DataDirState {
    /// Whose it is, if it says.
    pub fn owner(&self) -> Option<&Identity> {
        match self {
            Self::Empty | Self::Prepared(_) | Self::Damaged => None,
            Self::Formatted(owner) | Self::Used(owner, _) => Some(owner),
        }
    }
}

/// One run of a node, from its start to its end. It is drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProcessId(pub u64);
