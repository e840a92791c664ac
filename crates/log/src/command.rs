//! What can be asked of a shard, and what it answers.
//!
//! A [`Command`] is judged when it is applied, in log order, by every replica alike. So a refusal
//! is as durable and as final as a success, and a deposed leader cannot give a wrong one.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::format::VariantSince;
use crate::transaction::{
    HomeStep, NameState, Overdue, SlotFilter, SlotState, SlotStep, Stage, StagedTag, TransactionId,
    TransactionRefusal,
};
use crate::{
    CatalogPolicy, ClockNotice, ClockSkew, EpochStart, MovedState, NodeId, OffsetGaps, Position,
    RetryEvidence, Seek, ShardClocks, ShardId, ShardLimit, Slice, SliceMeta, Spaces, Stamp, Tag,
    Tick, Ticked, Violation,
};

/// The lasting name of a writer, such as a task. Unique within its home shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WriterId(pub u64);

impl WriterId {
    /// On [`ShardId::CONTROL`], the writer of what governs the cluster. Trims follow from what it
    /// saves, so a full disk no more refuses it than them. It must keep what it has saved small.
    pub const CONTROL: Self = Self(0);

    /// The family that it is [retired](Command::RetireWriters) with: the upper half of its name.
    pub const fn space(self) -> u32 {
        (self.0 >> 32) as u32
    }
}

/// Whoever needs a tag's slices kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HolderId(pub u64);

/// A change to a shard. All are safe to repeat, unless they have [items](Command::items) without serials.
///
/// `B` holds payloads: owned on the wire, borrowed from the log entry when applied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command<B = Bytes> {
    /// Starts a writer's next instance and ends all earlier ones. Gives [`Answer::Fenced`].
    Fence {
        /// The writer.
        writer: WriterId,
        /// The right to the writer. A claim lower than one seen before is refused.
        claim: u64,
        /// Tells a repeat, which gets the same instance again, from a new attempt.
        token: u64,
    },
    /// Saves a writer's next records. Gives [`Answer::Saved`].
    Append(Append<B>),
    /// Saves one record that has no writer, judging each slice alone. Gives [`Answer::Published`].
    Publish(Vec<PublishItem<B>>),
    /// Asks the anchor of shared tags to let `guest` write them. Gives [`Answer::Admitted`].
    Admit {
        /// The shard that wants to write.
        guest: ShardId,
        /// Shared tags anchored on this shard.
        tags: Vec<Tag>,
    },
    /// Tells a shard that it was admitted to these tags. Gives [`Answer::Done`].
    Join {
        /// Shared tags anchored elsewhere.
        tags: Vec<Tag>,
        /// The stamp of the admission. The shard stamps above it from now on.
        above: Stamp,
    },
    /// Keeps each tag's slices above its stamp from being trimmed on this shard. A holder's stamps
    /// only rise, so a late or repeated hold is harmless. Gives [`Answer::Done`].
    Hold(Vec<(HolderId, Tag, Stamp)>),
    /// Ends holds. Gives [`Answer::Done`].
    Release(Vec<(HolderId, Tag)>),
    /// Drops each tag's slices up to its stamp, or as far as holds allow. Gives [`Answer::Done`].
    Trim(Vec<(Tag, Stamp)>),
    /// Raises the frontier to this stamp on every replica. Gives [`Answer::Done`].
    Advance(Stamp),
    /// The first step of a [`Move`], on the new home. Gives [`Answer::Done`], or [`Answer::Reached`]
    /// with the time of the shard's last recovery.
    Expect(Move),
    /// The second, on the old home. Gives [`Answer::Sealed`].
    Seal(Move),
    /// The third, on the new home. Gives [`Answer::Done`].
    Adopt(Box<MovedState>),
    /// Deletes every tag of these spaces on this shard for good, held or not, and forgets them.
    /// They cannot be written, and a read of one fails as trimmed. Gives [`Answer::Done`].
    Retire(Spaces),
    /// Has the new home forget the [`Move`] of this number, whose seal was refused. Gives
    /// [`Answer::Done`].
    Withdraw(u64),
    /// Ends every writer of these spaces on this shard for good, and forgets them. They are refused
    /// as [replaced](Refusal::Replaced). Space 0 cannot be named: it is for writers that last as
    /// long as the cluster. Gives [`Answer::Done`].
    RetireWriters(Spaces),
    /// An operator's word that the nodes' clocks are right to show this
    /// [time](ClockSkew::wall_ms). It has no effect once they show another. Gives [`Answer::Done`].
    AcceptClocks(u64),
    /// Replaces the shard's policy, unless that has a higher version. Gives [`Answer::Done`] or
    /// [`Answer::StillStaged`].
    Enforce(Box<CatalogPolicy>),
    /// A [trim](Command::Trim) for the sake of retention. Gives [`Answer::Done`].
    Expire {
        /// The version of the catalog whose limits call for it. It is refused if the shard's
        /// [`CatalogPolicy`] has a higher one.
        version: u64,
        /// Each tag, the last stamp that is to go, and an offset below which no slice has a later
        /// stamp. That becomes its [`TagInfo::expired_below`], unless a hold keeps the trim back.
        /// The leader therefore leaves such a trim out altogether, if its offset is above zero.
        trims: Vec<(Tag, Stamp, u64)>,
    },
    /// Gives up slices, so that reads pass over them. The leader takes it only for ranges that it
    /// reports as [lost](crate::ReplicaStatus::lost). Gives [`Answer::Done`].
    AcceptLoss(Vec<crate::SliceRange>),
    /// Repeats a [seal](Command::Seal) whose handover comes in pieces, for the next piece. All
    /// earlier ones must have been adopted. Gives [`Answer::Sealed`].
    SealRest {
        /// The move.
        what: Move,
        /// The [owner](ProducerSequence::owner) and id of the producer that the piece begins with.
        first_producer: (u64, u64),
    },
    /// Has every local tag of the shard, even one that is written later, go on at this offset or
    /// above. See [`offset_floor`](crate::offset_floor). Gives [`Answer::Done`].
    #[serde(with = "VariantSince::<19>")]
    SkipOffsets(u64),
    /// Stores a reading of a clock, and asks how the shard has treated producers. Gives
    /// [`Answer::Ticked`].
    #[serde(with = "VariantSince::<19>")]
    Tick(Tick<B>),
    /// One step of a [backup](crate::backup).
    #[serde(with = "VariantSince::<19>")]
    Backup((crate::BackupId, crate::BackupStep)),
    /// Replaces a tag's oldest slices by a smaller copy. Gives [`Answer::Done`].
    #[serde(with = "VariantSince::<19>")]
    Compact(Box<crate::Compact>),
    /// Says that a [recovery](crate::recovery) may take the seals of these shards away. No handover that a mover
    /// holds by now is adopted, and each mover starts again. Open transactions that have written to those shards
    /// are aborted. Gives [`Answer::Done`].
    #[serde(with = "VariantSince::<22>")]
    DoubtSeals(Vec<ShardId>),
    /// Changes a [transaction](crate::transaction)'s name, on its home. Gives [`Answer::Name`].
    #[serde(with = "VariantSince::<22>")]
    Home(Box<(String, HomeStep)>),
    /// Changes a transaction's slot. Gives [`Answer::Slot`].
    #[serde(with = "VariantSince::<22>")]
    Slot(Box<(TransactionId, SlotStep<B>)>),
    /// Stores batches in a transaction's slot. Gives [`Answer::Published`].
    #[serde(with = "VariantSince::<22>")]
    Stage(Stage<B>),
}

impl<B> Command<B> {
    /// What it brings from producers, whose causes the log cannot see, and who are the first to be refused room.
    pub fn items(&self) -> Option<&[PublishItem<B>]> {
        match self {
            Self::Publish(items) | Self::Stage(Stage { items, .. }) => Some(items),
            _ => None,
        }
    }

    /// The same, for leaving some out.
    pub fn items_mut(&mut self) -> Option<&mut Vec<PublishItem<B>>> {
        match self {
            Self::Publish(items) | Self::Stage(Stage { items, .. }) => Some(items),
            _ => None,
        }
    }
}

/// Writers and local tags that are to change their home shard together, under their old names.
///
/// Instances, numbers, offsets, holds and serials carry on. What was stored stays where it is, and
/// writers and readers find the new home by asking the old. Nothing can go where it has been
/// before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// Higher than that of any earlier move. Once a move is refused, so is its number, for good.
    pub number: u64,
    /// Where they are.
    pub from: ShardId,
    /// Where they go.
    pub to: ShardId,
    /// Every writer that writes any of the tags.
    pub writers: Vec<WriterId>,
    /// Every local tag that any of the writers writes.
    pub tags: Vec<Tag>,
}

/// The end of a local tag's stay on a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moved {
    /// The tag.
    pub tag: Tag,
    /// Its next home.
    pub to: ShardId,
    /// Its slices on the shard that it left are below this, and all later ones above.
    pub stamp: Stamp,
}

/// How many runs a writer may have unanswered, and so how many a shard remembers for it.
pub(crate) const RUNS_IN_FLIGHT: usize = 16;

/// A run of consecutive records of one writer. They get consecutive stamps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Append<B> {
    /// The writer.
    pub writer: WriterId,
    /// Taken only from the writer's current instance.
    pub instance: u64,
    /// The token of that instance's fence. A shard that is restored from a backup gives out the
    /// same instance numbers again, and this tells their holders apart.
    pub token: u64,
    /// The first record's number: 1 after a fence, and taken only if it is the next.
    pub first: u64,
    /// The highest stamp that the writer has seen. The records are stamped above it.
    pub after: Stamp,
    /// Whether the run may use the disk space that is kept back from ordinary appends.
    pub reserved: bool,
    /// The packed records.
    pub run: B,
    /// Whether the run follows from what the writer has read in the log since its fence. If every
    /// replica of the shard has restarted since then, those records may have been undone by a restore,
    /// and the run is refused as [out of order](Refusal::OutOfOrder).
    pub is_bound: bool,
}

/// One slice of a [`Command::Publish`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublishItem<B = Bytes> {
    /// A local tag of this shard. If it comes again in the command, that starts another record.
    pub tag: Tag,
    /// How many offsets the slice takes. At least one.
    pub count: u32,
    /// The time that its source declares for it: see [`SliceMeta::peak_ms`].
    pub time_ms: u64,
    /// Makes a retry safe, unless it is empty. The counts add up to `count`. An item that was
    /// merged from several is stored only if all are new: see [`Refusal::SendSingly`].
    pub parts: Vec<ProducerBatch>,
    /// Set to ask only whether it was stored before. If not, it is [forbidden](Refusal::Forbidden).
    pub is_repeat: bool,
    /// The bytes.
    pub data: B,
    /// Set if a job will judge its events by the logged time: see [`Refusal::AheadOfLog`].
    pub is_input: bool,
    /// Set if its only part may hold records that were sent in other parts before, and either begins
    /// an epoch or [only asks](PublishItem::is_repeat).
    pub opening: Option<Box<EpochStart>>,
    /// If set, its only part is told from a retry by this time and not by `time_ms`, which is absurd.
    /// A retry must give the same.
    pub plausible_ms: Option<u64>,
}

impl<B> PublishItem<B> {
    /// An item that is not merged from others, and declares no time.
    pub fn new(tag: Tag, count: u32, serial: Option<ProducerSequence>, data: B) -> Self {
        let parts = Vec::from_iter(serial.map(|serial| ProducerBatch::new(serial, count)));
        Self {
            tag,
            count,
            time_ms: 0,
            parts,
            is_repeat: false,
            data,
            is_input: false,
            opening: None,
            plausible_ms: None,
        }
    }
}

/// What one source sent as one batch, and may send again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProducerBatch {
    /// Its place in the source's numbering.
    pub serial: ProducerSequence,
    /// How many offsets it takes. At least one.
    pub count: u32,
    /// What tells its retries apart where its numbers do not.
    pub evidence: RetryEvidence,
}

impl ProducerBatch {
    /// One whose numbers alone tell a retry.
    pub fn new(serial: ProducerSequence, count: u32) -> Self {
        Self { serial, count, evidence: RetryEvidence::NONE }
    }
}

/// An item's place in its source's own numbering of one tag.
///
/// A source numbers items from 0 in each epoch, wrapping to 0 after `i32::MAX`. A repeat of one
/// of its slices must declare the same [time](PublishItem::time_ms), and is not stored again. It is answered
/// with the first one's offset or, if it is not one of the last five or very many other sources have
/// written since, with [`Refusal::AlreadyStored`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProducerSequence {
    /// Who sent it.
    pub source: u64,
    /// A higher epoch ends the lower ones.
    pub epoch: u16,
    /// The number of the slice's first item.
    pub first: u32,
    /// Whose source it is. The same source of two owners is two sources, and each owner has a share
    /// of a shard's room for them. A node sets it for a user, whatever the user has sent.
    pub owner: u64,
}

/// A question to a shard's leader. The answer reflects every command answered before it was asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// Gives [`Answer::Tags`] for these tags, in order, whether or not they were ever written.
    Describe(Vec<Tag>),
    /// Gives [`Answer::Tags`] for every tag of which this shard has slices that are not trimmed.
    List,
    /// Gives [`Answer::Found`]. A session goes on with the search wherever the tag has moved.
    Seek(Tag, Seek),
    /// Gives [`Answer::Last`].
    Last(Tag),
    /// Gives [`Answer::Time`].
    Time,
    /// Gives [`Answer::Aged`] for this age in milliseconds. Age counts only the time for which the
    /// shard had a leader, as in [`Answer::Uptime`].
    OlderThan(u64),
    /// Gives [`Answer::Leader`].
    Leader,
    /// Gives [`Answer::Uptime`].
    Uptime,
    /// Gives [`Answer::Found`] with the tag's last retained slice on this shard that is at or below
    /// the stamp. It is refused while damage may hide a later one, but not for damage beyond the stamp.
    LastThrough(Tag, Stamp),
    /// Gives [`Answer::Clocks`].
    Clocks,
    /// Gives [`Answer::OnEveryReplica`].
    OnEveryReplica,
    /// Gives [`Answer::Name`] for a name of [transactions](crate::transaction) whose home this is.
    #[serde(with = "VariantSince::<22>")]
    Name(String),
    /// Gives [`Answer::Overdue`].
    #[serde(with = "VariantSince::<22>")]
    Overdue(()),
    /// Gives [`Answer::Names`] for the names after this one: all, or if it is set only those with an unfinished transaction.
    #[serde(with = "VariantSince::<22>")]
    Names((String, bool)),
    /// Gives [`Answer::Staged`].
    #[serde(with = "VariantSince::<22>")]
    Staged(SlotFilter),
    /// Gives [`Answer::Slot`] with only what the transaction's slot would publish next, were it committed now.
    #[serde(with = "VariantSince::<22>")]
    Unpublished(TransactionId),
    /// Gives [`Answer::Time`] of the shard's last recovery that may have lost acknowledged entries, or zero.
    #[serde(with = "VariantSince::<23>")]
    LastLoss(()),
}

/// Anything that a shard can be asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// A change.
    Command(Command),
    /// A question.
    Query(Query),
}

impl From<Command> for Operation {
    fn from(command: Command) -> Self {
        Self::Command(command)
    }
}

impl From<Query> for Operation {
    fn from(query: Query) -> Self {
        Self::Query(query)
    }
}

/// What came of an [`Operation`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// It is committed.
    Done,
    /// The writer has a new instance.
    Fenced(Fence),
    /// The run is on a majority of disks. This is its first record's stamp.
    Saved(Stamp),
    /// Each item's fate, in order.
    Published(Vec<Result<Published, Refusal>>),
    /// The guest may write above this stamp.
    Admitted(Stamp),
    /// The state of tags.
    Tags(Vec<TagInfo>),
    /// The retained slice that was searched for, if there is one.
    Found(Option<SliceMeta>),
    /// The tag's last slice on this shard, unless it has none or that one was trimmed or given up.
    Last(Option<Slice>),
    /// The shard's wall clock, as in [`SliceMeta::logged_ms`]. No one replica's bad clock can move it.
    Time(u64),
    /// What the new home must adopt.
    Sealed(Box<MovedState>),
    /// Every record at or below this stamp has reached the age. A few above it may have too.
    Aged(Stamp),
    /// Who has just committed the question.
    Leader(Leader),
    /// For how many milliseconds the shard has had a running leader. No jump of clocks adds to it.
    Uptime(u64),
    /// What the nodes' clocks showed when the question was committed.
    Clocks(ShardClocks),
    /// How things stood when the tick was committed.
    Ticked(Ticked),
    /// How far the shard's stamps have come.
    Reached(Stamp),
    /// Whether every voter has synced all that was committed before the question. The leader waits a
    /// moment for those that lag. What they all have, no recovery from a current disk can undo.
    OnEveryReplica(bool),
    /// What the home knows of the name, if anything.
    #[serde(with = "VariantSince::<22>")]
    Name(Option<Box<NameState>>),
    /// What is left to do for the slot.
    #[serde(with = "VariantSince::<22>")]
    Slot(Box<SlotState>),
    /// Up to a thousand transactions that somebody should settle.
    #[serde(with = "VariantSince::<22>")]
    Overdue(Vec<Overdue>),
    /// The policy is taken, but transactions have batches staged for spaces that it closes. They may still publish those.
    #[serde(with = "VariantSince::<22>")]
    StillStaged(()),
    /// Up to a thousand names, in order.
    #[serde(with = "VariantSince::<22>")]
    Names(Vec<(String, NameState)>),
    /// The tags of the shard's slots that the filter takes, including those that have moved on.
    #[serde(with = "VariantSince::<22>")]
    Staged(Vec<StagedTag>),
}

/// A shard's leader, and the Raft term in which it leads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leader {
    /// The node.
    pub node: NodeId,
    /// No other node leads the shard in this term.
    pub term: u64,
}

/// The start of a writer's instance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    /// Counts from 1.
    pub instance: u64,
    /// Above every record of earlier instances, and below every record of this one.
    pub position: Position,
    /// The last record of the earlier instances, if they saved any.
    pub last: Option<Position>,
    /// The position of the fence before this one, if the shard knows of any.
    pub previous: Option<Position>,
    /// Names the last time that all of the shard's replicas restarted together, as they do in a
    /// restore from a backup. Two restores from one backup have different names. A shard that was added
    /// to a running cluster has one from the start.
    pub cold_start: Option<ColdStart>,
}

/// See [`Fence::cold_start`]. It is named after the first fence that followed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColdStart {
    /// That fence's stamp.
    pub stamp: Stamp,
    /// That fence's random token.
    pub token: u64,
}

/// Where an [`PublishItem`] is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Published {
    /// Its first offset.
    pub offset: u64,
    /// When it was logged.
    pub logged_ms: u64,
}

/// One tag on one shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TagInfo {
    /// The tag.
    pub tag: Tag,
    /// Its last slice, even if that was trimmed since.
    pub last: Option<SliceMeta>,
    /// The sum of the lengths of all its slices, trimmed ones too.
    pub total_bytes: u64,
    /// Slices at or below this stamp are gone. So are, for readers, those on a tag's earlier homes.
    pub trimmed: Stamp,
    /// Who keeps slices above which stamp from being trimmed.
    pub holds: Vec<(HolderId, Stamp)>,
    /// On the anchor: the other shards that may write the tag.
    pub guests: Vec<ShardId>,
    /// Elsewhere: whether this shard is one of those, and knows it.
    pub is_joined: bool,
    /// The offset at which the tag came to this shard. Zero unless it was moved here.
    pub arrival_offset: u64,
    /// Where it has gone from here.
    pub moved_to: Option<ShardId>,
    /// The lowest stamp above `trimmed` that an operator has [given up](Command::AcceptLoss).
    pub first_lost: Option<Stamp>,
    /// All offsets below this have been trimmed, and later ones may have been too. It tells them
    /// from those of a loss that follows the trim, for which no search finds a slice either.
    pub expired_below: u64,
    /// The offsets that were skipped, including any between the last slice and the next.
    pub gaps: OffsetGaps,
    /// The copy that last replaced its oldest slices. See [`TagInfo::live_survivors`].
    pub survivors: Option<Box<crate::Survivors>>,
}

impl TagInfo {
    /// Whether the tag has been deleted for good. Only such a tag has a trim point and no last slice.
    pub fn is_retired(&self) -> bool {
        self.last.is_none() && self.trimmed > Stamp::ZERO
    }

    /// This home's state and the next one's, as if the tag had had one home all along.
    pub fn followed_by(self, mut later: Self) -> Self {
        later.gaps.merge(&self.gaps);
        // The later home may still be waiting for it, or point to a copy that this one has lost in a recovery.
        let is_inherited =
            |it: &crate::Survivors| self.moved_to.is_some_and(|to| to != it.tag.anchor());
        let knows_best =
            later.last.is_some() && !later.survivors.as_deref().is_some_and(is_inherited);
        let survivors = if knows_best { later.survivors.take() } else { self.survivors };
        Self {
            last: later.last.or(self.last),
            total_bytes: later.total_bytes.max(self.total_bytes),
            trimmed: later.trimmed.max(self.trimmed),
            expired_below: later.expired_below.max(self.expired_below),
            first_lost: later.first_lost_since(self.first_lost),
            survivors,
            ..later
        }
    }

    /// The copy that stands for its oldest slices, unless all that it stands for has expired.
    pub fn live_survivors(&self) -> Option<&crate::Survivors> {
        let survivors = self.survivors.as_deref();
        survivors.filter(|it| self.trimmed <= it.through && self.expired_below < it.offsets.end)
    }

    /// See [`Survivors::tombstones_dropped_below`](crate::Survivors::tombstones_dropped_below).
    pub fn tombstones_dropped_below(&self) -> u64 {
        self.survivors.as_ref().map_or(0, |it| it.tombstones_dropped_below)
    }

    /// The first offset that has neither expired nor been skipped, given the state over all homes and the
    /// oldest retained slice. As in Kafka, compaction does not raise it.
    pub fn start_offset(&self, first: Option<SliceMeta>) -> u64 {
        let retained = match self.live_survivors() {
            Some(copy) => copy.offsets.start,
            None if self.gone_through() == Stamp::ZERO => 0,
            None => first.map_or(self.end_offset(), |it| it.offset),
        };
        self.gaps.skip(retained.max(self.expired_below))
    }

    /// Slices at or below this stamp have been trimmed or replaced. The trim of those that were
    /// replaced may be waiting for a backup, or for an earlier home.
    pub fn gone_through(&self) -> Stamp {
        self.survivors.as_ref().map_or(self.trimmed, |it| it.through.max(self.trimmed))
    }

    /// The offset that the next slice will get.
    pub fn end_offset(&self) -> u64 {
        self.gaps.skip(self.written_end())
    }

    /// The offset after its last slice. It is below [`Self::end_offset`] if a gap follows that slice.
    pub fn written_end(&self) -> u64 {
        self.last.map_or(0, |mark| mark.end_offset())
    }

    /// The sum of the counts of all its slices, trimmed ones too.
    pub fn total_count(&self) -> u64 {
        self.gaps.count(0..self.end_offset())
    }

    /// The `first_lost` of this home and all earlier ones, given that of the earlier ones.
    pub fn first_lost_since(&self, earlier: Option<Stamp>) -> Option<Stamp> {
        earlier.filter(|&stamp| stamp > self.trimmed).or(self.first_lost)
    }
}

/// Why something certainly did not happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The node does not lead the shard. It may know who does.
    #[error("the node does not lead the shard")]
    NotLeader(Option<NodeId>),
    /// The leader has too much waiting to be replicated, a [`Move`] has yet to arrive, or a backup
    /// is taking its cut.
    #[error("the shard is overloaded; try again")]
    Busy,
    /// The leader's disk has too little room.
    #[error("the shard's disk is full; free space or shorten retention")]
    DiskFull,
    /// A later instance, claim or epoch has taken over.
    #[error("a newer instance has replaced this writer")]
    Replaced,
    /// The number is not the next one.
    #[error("an earlier append of this writer is missing")]
    OutOfOrder,
    /// The tag is local to another shard, or shared but not joined.
    #[error("tag {0} cannot be written on this shard")]
    ForeignTag(Tag),
    /// The shard has as much of something as it can keep track of.
    #[error("{0}")]
    NoRoom(ShardLimit),
    /// The client is a visitor, and its pass does not allow this. Or an item that
    /// [had to be a repeat](PublishItem::is_repeat) is none.
    #[error("this login has no right to that")]
    Forbidden,
    /// The writer or the tag has another home now.
    #[error("it has moved to shard {0}")]
    Moved(ShardId),
    /// Some of a [`Move`] is not on the shard that it is to leave, or has been where it is to go.
    #[error("it is not where the move starts, or has been where the move ends")]
    Unmovable,
    /// The tag's space was retired.
    #[error("tag {0} was deleted")]
    Retired(Tag),
    /// No shard would take it.
    #[error("{0}")]
    Invalid(Violation),
    /// A step of this [`Move`] has been refused before.
    #[error("the move was given up")]
    GivenUp,
    /// The item is a retry, and was stored the first time. The shard no longer knows where.
    #[error("it was stored before")]
    AlreadyStored,
    /// The shard cannot tell at what time to log an [`PublishItem`]. It may be sent again later.
    #[error("{0}")]
    ClockSkew(ClockSkew),
    /// An item has several parts, and they would not all be stored: one may be a retry. Later items
    /// of its tag in the command get this too, so that they stay behind it.
    #[error("the parts of a merged item must be sent one by one")]
    SendSingly,
    /// A fence came with a lower claim than this one, which the shard has seen for the writer.
    #[error("the writer has been claimed with {0}, which is higher")]
    StaleClaim(u64),
    /// The shard may have forgotten the item's source, and the item is too new to be a retry. It can
    /// be sent again as the first of a new epoch.
    #[error("the shard may have forgotten this producer, which must number its records afresh")]
    UnknownProducer,
    /// The item could be a retry that its serial does not show to be one, because the shard may have
    /// forgotten its source, or because its epoch is new. It was not stored this time, and sending it
    /// under another serial could store it twice.
    #[error(
        "these records may have been stored before, under an earlier epoch or by a producer that the \
         shard has forgotten; a new producer can send them, at the risk of storing them twice"
    )]
    MayBeStored,
    /// An [input](PublishItem::is_input) declares a time far ahead of the shard's. Either may be wrong, and
    /// a job would reject valid events for good if it is the shard's. It may be sent again later.
    #[error("{}", ClockNotice::ProducerAhead(*.0))]
    AheadOfLog(ClockSkew),
    /// The command follows from a lower version of the catalog than this one, which the shard's
    /// [`CatalogPolicy`] has.
    #[error("the shard goes by version {0} of the catalog, which is newer")]
    StalePolicy(u64),
    /// The item's space is [closed](CatalogPolicy::closed).
    #[error("the stream is the output of a job, and only that writes it")]
    Closed,
    /// A [step](crate::backup::BackupStep) of a backup came too late.
    #[error("the shard has given up the backup")]
    BackupLapsed,
    /// The tag of a [`Compact`](crate::Compact) has changed since it was copied, or the copy has.
    #[error("the tag has been moved, held or compacted since it was copied")]
    CopyOutdated,
    /// A step of a transaction is out of turn, or beyond a limit.
    #[error("{0}")]
    #[serde(with = "VariantSince::<22>")]
    Transaction(TransactionRefusal),
}

/// Why an operation has no [`Answer`]. "Did not happen" and "may have happened" are kept apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    /// It did not happen and never will.
    #[error("refused: {0}")]
    Refused(Refusal),
    /// It may have happened, or may yet.
    #[error("no answer from the shard: the outcome is unknown")]
    Unknown,
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}
