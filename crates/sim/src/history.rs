//! All that clients sent and all that they saw. The checkers know nothing else.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Index;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tagline_log::{
    Answer, Batch, ClockSkew, Command, Cursor, Failure, Fence, Operation, Position, Published,
    ReadError, ReadSpec, Refusal, ShardId, Slice, Spaces, Stamp, Start, Tag, TagInfo, WriterSpec,
};

/// An operator's word that the clocks which a leader doubted are right.
#[derive(Clone, Copy, Debug)]
pub struct Acceptance {
    /// What the leader showed.
    pub skew: ClockSkew,
    /// When the command was given.
    pub when: Duration,
    /// Whether that leader had yet to apply its log, which may hold a later logged time.
    pub may_be_outdated: bool,
}

/// One history, written by every [`User`](crate::RecordingClient) of a world.
pub type SharedHistory = Rc<RefCell<History>>;

/// What clients did and saw, with the true time of each.
#[derive(Default)]
pub struct History {
    /// Every record and published item, whatever became of it.
    pub records: Vec<Sent>,
    /// Every attempt to open a writer.
    pub instances: Vec<Instance>,
    /// Every read.
    pub reads: Vec<Read>,
    /// Every hold, release, trim and query.
    pub calls: Vec<Call>,
    /// What the log held in the end, if it got far enough to say.
    pub(crate) audit: Option<Audit>,
    /// Set once half of some group's clocks have been far off, which the log cannot make up for.
    pub clocks_were_wild: bool,
    /// The furthest that a clock has been ahead without being far off. Stamps are checked only if it is set.
    pub good_clock_lead: Option<Duration>,
    /// The clocks that an operator has accepted, each with the shard that doubted them.
    pub accepted_clocks: Vec<(ShardId, Acceptance)>,
    /// The times to which a replica was seen to set its shard's time back, and when.
    pub lows: Vec<(ShardId, u64, Duration)>,
    /// The recoveries that an operator has confirmed.
    pub recoveries: Vec<tagline_log::recovery::Recovery>,
}

macro_rules! index {
    ($id:ident, $field:ident, $entry:ident) => {
        #[doc = concat!("A place in [`History::", stringify!($field), "`].")]
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub struct $id(pub(crate) usize);

        impl Index<$id> for History {
            type Output = $entry;

            fn index(&self, id: $id) -> &$entry {
                &self.$field[id.0]
            }
        }
    };
}

index!(RecordId, records, Sent);
index!(InstanceId, instances, Instance);
index!(ReadId, reads, Read);
index!(CallId, calls, Call);

/// A record, or one item of a publish.
pub struct Sent {
    pub home: ShardId,
    /// Each slice's tag, count and bytes. The bytes begin with the record's id.
    pub slices: Vec<(Tag, u32, Bytes)>,
    /// The highest stamp that its sender had read or saved. Zero for a published item.
    pub cause: Stamp,
    pub sent: Duration,
    pub fate: Fate,
    /// When its sender was told its fate.
    pub settled: Option<Duration>,
}

/// What the sender of a record was told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// Nothing, or that nobody knows.
    Unknown,
    /// That it will never be saved.
    Refused,
    /// That it was appended here.
    Saved(Position),
    /// That it was published here.
    Published(Published),
}

/// One attempt to be a writer.
pub struct Instance {
    pub spec: WriterSpec,
    pub fence: Option<Fence>,
    /// In the order of their numbers.
    pub records: Vec<RecordId>,
    pub ended: Option<Refusal>,
}

/// One read.
pub struct Read {
    pub spec: ReadSpec,
    pub began: Duration,
    pub batches: Vec<Batch>,
    /// Its start, moved past every slice taken.
    pub cursor: Cursor,
    pub failure: Option<ReadError>,
    /// When it was last given a batch, or its failure.
    pub told: Duration,
}

/// One operation that stores no slice.
pub struct Call {
    pub shard: ShardId,
    pub operation: Operation,
    pub asked: Duration,
    pub answer: Option<(Duration, Result<Answer, Failure>)>,
}

/// The log's last word, after all faults and all writing.
pub(crate) struct Audit {
    pub tags: BTreeMap<(Tag, ShardId), TagInfo>,
    /// Between them, they have read everything from every replica.
    pub reads: Vec<ReadId>,
}

impl History {
    /// The calls that retire spaces.
    pub(crate) fn retirements(&self) -> impl Iterator<Item = (&Spaces, &Call)> {
        self.calls.iter().filter_map(|call| match &call.operation {
            Operation::Command(Command::Retire(spaces)) => Some((spaces, call)),
            _ => None,
        })
    }

    /// Whether `shard` has said that it has retired `tag`.
    pub(crate) fn has_retired(&self, tag: Tag, shard: ShardId) -> bool {
        let is_done = |call: &Call| call.answer.as_ref().is_some_and(|it| it.1.is_ok());
        self.retirements().any(|(it, call)| it.has(tag) && call.shard == shard && is_done(call))
    }
}

impl RecordId {
    /// The bytes of one of this record's slices, which differ from those of any other slice.
    pub(crate) fn payload(self, tag: Tag, len: usize) -> Bytes {
        let pattern = [(self.0 as u64).to_le_bytes(), tag.to_bits().to_le_bytes()];
        pattern.as_flattened().iter().copied().cycle().take(len.max(16)).collect()
    }

    /// The record that a slice's bytes claim to be from.
    pub fn of(slice: &Slice) -> Option<Self> {
        slice.data.first_chunk().map(|&bytes| Self(u64::from_le_bytes(bytes) as usize))
    }
}

impl Read {
    /// All that it was given, in order.
    pub fn slices(&self) -> impl Iterator<Item = &Slice> {
        self.batches.iter().flat_map(|batch| &batch.slices)
    }

    /// The stamp that it asked to start after.
    pub(crate) fn start(&self, shard: ShardId) -> Option<Stamp> {
        match &self.spec.from {
            Start::Earliest => None,
            Start::After(cursor) => Some(cursor.on(shard)),
        }
    }

    /// Whether it has got to the end of every one of `tags` that it follows.
    pub(crate) fn has_reached(&self, tags: &BTreeMap<(Tag, ShardId), TagInfo>) -> bool {
        let mut followed = tags.iter().filter(|((tag, _), _)| self.spec.tags.contains(tag));
        followed.all(|(&(_, shard), info)| {
            let last = info.last.map_or(Stamp::ZERO, |mark| mark.stamp);
            last <= info.trimmed.max(self.cursor.on(shard))
        })
    }
}
