//! How nodes tell each other which cluster they are of, before they have opened their stores.
//!
//! A node that is starting uses its port only for this and for `tagline init`. It takes no part in replication, and
//! writes nothing, until its owner has decided from the answers that it is in the right place.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::connection::{FramedConnection, Hello, HelloReply};
use super::connection_limit::ADMISSION_TIME;
use super::relay::open_tunnel;
use crate::cluster::DataDirState;
use crate::{ClusterId, ConnectError, Credentials, DiskId, NodeId, Topology, WireError};

/// Enough to name the disk of every node that a cluster can have.
pub const MAX_INIT_BYTES: usize = 256 << 10;

/// What a node says of itself to whoever asks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    /// Which node it is.
    pub node: NodeId,
    /// What its data folder holds.
    pub folder: DataDirState,
    /// Whether it has opened its store, and serves peers and clients.
    pub is_running: bool,
    /// The cluster that its command line describes, if it is a founder that is still starting.
    pub founding: Option<Box<Founding>>,
}

/// What a founder was told about its cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Founding {
    /// The cluster's name.
    pub name: String,
    /// Its id, if it is known to exist already.
    pub cluster_id: Option<ClusterId>,
    /// Its first shape, without disks.
    pub topology: Topology,
}

/// A step in creating a cluster, which a member asks of a founder that is starting.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InitRequest {
    /// Store an id for the empty folder.
    Prepare,
    /// Store the cluster.
    Create {
        /// Its id.
        id: ClusterId,
        /// The id that each founder has stored.
        disks: BTreeMap<NodeId, DiskId>,
    },
}

/// A request, and where to say that it is accepted, or why not.
pub type InitCall = (InitRequest, oneshot::Sender<Result<(), String>>);

impl InitRequest {
    /// Has the founder at `address` accept it. Its next introduction shows whether it was carried out.
    pub async fn send(&self, address: &str, credentials: &Credentials) -> Result<(), ConnectError> {
        let (mut stream, _) =
            FramedConnection::dial(address, &Hello::default(), credentials).await?;
        let exchange = tokio::time::timeout(ADMISSION_TIME, async {
            stream.greet(self).await?;
            stream.be_greeted::<Result<(), String>>(MAX_INIT_BYTES).await
        });
        match exchange.await.unwrap_or(Err(WireError::Stalled)) {
            Ok(outcome) => outcome.map_err(|why| ConnectError::Refused(address.into(), why)),
            Err(error) => Err(ConnectError::Unreachable(address.into(), error)),
        }
    }
}

impl NodeInfo {
    /// Asks the node at `address`, whether it is running or only starting.
    pub async fn ask(address: String, credentials: Credentials) -> Result<Self, ConnectError> {
        match FramedConnection::dial(&address, &Hello::default(), &credentials).await?.1 {
            HelloReply::Introduction(introduction) => Ok(introduction),
            _ => Err(ConnectError::Unreachable(address, WireError::Malformed)),
        }
    }

    /// Asks `target` through this node, in case only the caller's link to it is cut. The answer comes
    /// from `target` itself, whichever cluster that is of.
    pub async fn ask_peer(&self, target: NodeId, credentials: &Credentials) -> Option<Self> {
        let DataDirState::Used(owner, topology) = &self.folder else { return None };
        let listed = |node| Some((node, topology.nodes.get(&node)?.clone()));
        let (cluster, relay) = (owner.cluster.clone(), listed(self.node)?);
        let tunnel = open_tunnel(cluster, &relay, listed(target)?, credentials).await?;
        match FramedConnection::open(tunnel.into_stream(), &Hello::default(), credentials).await {
            Ok((_, HelloReply::Introduction(introduction))) => Some(introduction),
            _ => None,
        }
    }
}
