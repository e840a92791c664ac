//! Messages between nodes. They may be lost, delayed, reordered or repeated.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tagline_log::recovery::Recovery;
use tagline_log::{ShardId, Topology};
use tagline_store::{DiskSpace, Room};

use super::message::{Message, PeerMessage};
use super::processes::VerifiedProcess;
use crate::health::HealthReport;

/// One message from a node to another, with a few facts about the sender.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub(crate) wall_ns: u64,
    pub(crate) space: DiskSpace,
    /// The same in bytes, unless there is so much that no burst could use it up.
    #[serde(with = "tagline_log::FieldSince::<23>")]
    pub(crate) room: Option<Room>,
    /// Whether its disk is not even nearly full.
    #[serde(with = "tagline_log::FieldSince::<23>")]
    pub(crate) has_room: bool,
    /// Whether its disk is nearly full of the log's own files.
    #[serde(with = "tagline_log::FieldSince::<23>")]
    pub(crate) is_outgrown: bool,
    pub(crate) vitals: HealthReport,
    /// How many segments the sender has had to send to the receiver again since it last said.
    pub(crate) losses: u8,
    /// How late the receiver's messages reach the sender, by their two clocks.
    #[serde(with = "tagline_log::FieldSince::<22>")]
    pub(crate) lag_ms: Option<u16>,
    pub(crate) topology_version: u64,
    /// The digest of the recoveries that the sender knows of.
    pub(crate) recoveries: u64,
    /// The sender's [`Topology::raised_format`]. The receiver takes that up before the contents.
    #[serde(with = "tagline_log::FieldSince::<20>")]
    pub(crate) raised_format: u32,
    pub(crate) contents: Contents,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Contents {
    Letter(ShardId, PeerMessage),
    /// For a peer whose topology differs. An older one makes the peer send its own.
    Topology(Topology),
    /// Says only that the bulk connection carries what is written to it.
    Receipt,
    /// For the receiver's [`PeerProcesses`](super::processes::PeerProcesses), which its driver keeps.
    Sightings(Vec<VerifiedProcess>),
    /// Only a packet to count. The receiver sends one back, unless no echoes are left.
    Probe {
        echoes: u8,
    },
    /// The last of each shard.
    Recoveries(Vec<Recovery>),
    /// Asks for a new connection, by which the sender [checks its port](crate::port_check).
    #[serde(with = "tagline_log::VariantSince::<23>")]
    CallMe(()),
}

impl Envelope {
    /// Whether it only says that the bulk connection works.
    pub fn is_receipt(&self) -> bool {
        matches!(self.contents, Contents::Receipt)
    }

    /// Whether its sender asks to be greeted on a new connection, which is then closed.
    pub fn asks_for_call(&self) -> bool {
        matches!(self.contents, Contents::CallMe(()))
    }

    /// An envelope to go just before this one.
    pub fn with_sightings(&self, sightings: Vec<VerifiedProcess>) -> Self {
        Self { losses: 0, contents: Contents::Sightings(sightings), ..*self }
    }

    /// The processes that its sender has found at nodes' addresses, if it tells of those.
    pub fn sightings(&self) -> Option<&[VerifiedProcess]> {
        match &self.contents {
            Contents::Sightings(sightings) => Some(sightings),
            _ => None,
        }
    }

    /// The data of the Raft entries that it carries, in order.
    pub fn payloads(&self) -> impl Iterator<Item = &Bytes> {
        let entries = match &self.contents {
            Contents::Letter(_, PeerMessage { message: Message::Raft(raft), .. }) => {
                &raft.entries[..]
            }
            _ => &[],
        };
        entries.iter().map(|entry| &entry.data)
    }

    /// Whether silence after it means that the connection is broken.
    pub fn expects_answer(&self) -> bool {
        match &self.contents {
            Contents::Letter(_, letter) => !letter.may_go_unanswered(),
            Contents::Topology(_) => true,
            Contents::Receipt | Contents::Sightings(_) | Contents::Recoveries(_) => false,
            Contents::CallMe(()) => false,
            Contents::Probe { echoes } => *echoes > 0,
        }
    }
}
