//! The messages between a client and a node.
//!
//! They travel over a connection that delivers in order or breaks. All that a node keeps for a
//! client ends with the connection.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use crate::packed_slices::PackedSlices;
use crate::recovery::{Order, Progress, Survey};
use crate::{
    Answer, Failure, Moved, NodeId, NodeStatus, Operation, ShardId, Stamp, Tag, Topology,
    VariantSince,
};

/// The most that a subscription may have on its way or unread, in [weight](crate::Slice::weight).
pub const MAX_WINDOW_BYTES: usize = 8 << 20;
/// The most tags that one connection may be subscribed to, counting each subscription's.
pub const MAX_SUBSCRIBED_TAGS: usize = 1_000_000;

/// Names a request or a subscription. A client never uses one twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId(pub u64);

/// From a client to a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Gets one [`Response::Answer`].
    Call(RequestId, ShardId, Operation),
    /// Gets one [`Response::Reply`].
    Inquire(RequestId, NodeQuery),
    /// Gets [`Response::Deliver`]s, and perhaps at last a [`Response::Ended`].
    Subscribe(RequestId, Subscription),
    /// Lets a subscription send this much more.
    Credit(RequestId, u32),
    /// Asks to be told when a subscription's frontier has reached this stamp. A leader sees to it.
    Nudge(RequestId, Stamp),
    /// Ends a subscription.
    Unsubscribe(RequestId),
    /// Gets a [`Response::Pong`].
    Ping,
    /// Comes just before this call. If that succeeds, its answer may wait for the connection's next
    /// response, or for the next tick.
    DeferAnswer(RequestId),
    /// Says that producers are kept waiting in front of the log. For a few seconds, the node answers the
    /// [ticks](crate::Tick) of these spaces as if it refused them. The node's own process does not encode it,
    /// and so can send it in any format. From a user who has logged in, only the last space counts. It must be
    /// a stream's, and the node finds that stream's jobs.
    #[serde(with = "VariantSince::<21>")]
    PauseAge(Vec<u32>),
}

/// From a node to a client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    /// The outcome of a call.
    Answer(RequestId, Result<Answer, Failure>),
    /// The outcome of an inquiry.
    Reply(RequestId, Reply),
    /// News on a subscription.
    Deliver(RequestId, Delivery),
    /// The node has dropped a subscription.
    Ended(RequestId, EndReason),
    /// The node is alive.
    Pong,
    /// The node has begun to lead this shard. Told unasked to each client that has subscribed or
    /// pinged on its connection, so that those need not keep pinging the leaders that they read from.
    Leading(ShardId),
}

/// A wish for the slices of some tags on one shard, in stamp order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscription {
    /// The shard.
    pub shard: ShardId,
    /// Distinct tags, each with the stamp to start after, or none for the oldest retained slice.
    pub tags: Vec<(Tag, Option<Stamp>)>,
    /// Nothing above this is wanted.
    pub through: Stamp,
    /// Whether the subscription should end when this node does not lead.
    pub leader_only: bool,
    /// The first credit.
    pub window_bytes: u32,
    /// Deliveries may be held back, so that the connection carries about one packet of them in each
    /// such interval. With zero they never are.
    pub push_interval_us: u32,
}

/// News on a subscription.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    /// The next slices. A record's slices are never split between deliveries.
    pub slices: PackedSlices,
    /// Every slice at or below this stamp has now been delivered, and no more will ever commit.
    pub frontier: Stamp,
    /// Other shards that write the tags. Told before any frontier that they could write below.
    pub guests: Vec<ShardId>,
    /// Where the tags that asked for their oldest retained slice start after. Told once.
    pub starts: Vec<(Tag, Stamp)>,
    /// Local tags that have left this shard. Told as early as guests are.
    pub moves: Vec<Moved>,
    /// The offsets that tags have skipped. Told before any slice that follows them.
    pub gaps: Vec<(Tag, crate::OffsetGaps)>,
    /// When the shard last adopted writers or tags, whose earlier records are on other shards.
    /// Even a read that runs ahead must keep position order up to here.
    pub barrier: Stamp,
}

/// Why a node dropped a subscription.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EndReason {
    /// Ask again, elsewhere or later. The node may know the leader.
    Moved(Option<NodeId>),
    /// Slices that the subscription has not had are gone.
    Trimmed(Tag),
    /// The client is a visitor, and its pass does not allow this.
    Forbidden,
    /// With it, the connection would have more than [`MAX_SUBSCRIBED_TAGS`]. Or the node has too
    /// many subscriptions, and this connection had the most.
    TooManyTags,
}

/// A question to one node rather than to a shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeQuery {
    /// Gets [`Reply::Topology`].
    Topology,
    /// Gets [`Reply::Status`].
    Status,
    /// Reads what the node's replica of a shard has for a backup. Gets [`Reply::Backup`].
    Backup(ShardId, crate::BackupId, crate::BackupRead),
    /// Gets [`Reply::Survey`].
    Survey,
    /// Passed to the program that embeds the node. Gets [`Reply::Owner`].
    Owner(Bytes),
    /// Has the node hand over whatever it leads, now or in the next second. Gets [`Reply::Status`].
    StepDown,
    /// An operator's order to give up the shard's entry at this index. It has an effect only on a
    /// replica that cannot [decode](crate::Halt::Undecodable) that entry, and to which no peer
    /// offers a later state, and it lapses after ten seconds. Gets [`Reply::Status`].
    Skip(ShardId, u64),
    /// Says that the node is about to stop. Its replicas leave their groups in such a way that each
    /// can return with only one of two peers up. They return by themselves if the node still runs
    /// after five seconds. Gets [`Reply::Status`], in which none waits for a peer once that is done.
    PrepareToStop,
    /// The owner's word of an entry that each of these shards has committed. A leader whose log lacks
    /// it refuses all calls until the shard is recovered. Gets [`Reply::Status`].
    Milestones(Vec<(ShardId, crate::position::CommitPoint)>),
    /// The owner's word that no shard from `shard` on had been made at some moment after the node
    /// gave a status with this count of [other processes](NodeStatus::other_processes). As a founder
    /// of one it has nothing to forget, and waits for no silent peer. Gets [`Reply::Status`].
    NoShardsFrom {
        /// The id that the next shard was to get.
        shard: ShardId,
        /// The word has no effect if the node has heard of more since.
        other_processes: u64,
    },
    /// One step of a recovery that an operator has confirmed. Gets [`Reply::Recovery`].
    Recover(Order),
    /// Asks the replicas of these shards where these tags [end](crate::read_index). Gets [`Reply::Ends`].
    Ends(Vec<(ShardId, Vec<Tag>)>),
    /// As [`NodeQuery::Skip`], for an entry that may have been acknowledged. Its producers' later batches are kept.
    #[serde(with = "crate::VariantSince::<23>")]
    SkipAcknowledged((ShardId, u64)),
}

/// The outcome of an [`NodeQuery`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// The newest topology that the node has.
    Topology(Topology),
    /// The node's state.
    Status(NodeStatus),
    /// The owner's answer, or none if it dropped the question.
    Owner(Option<Bytes>),
    /// Part of a backup.
    Backup(crate::BackupPart),
    /// What a recovery must know of the node.
    Survey(Box<Survey>),
    /// What has come of a step of a recovery.
    Recovery(Progress),
    /// What the replicas say that can vouch for their terms.
    Ends(Vec<crate::read_index::TermReport>),
}

/// Which of the two connections to a peer a message takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Route {
    /// Whatever an append may be waiting for.
    Live,
    /// History, which must not get in its way.
    Bulk,
}
