//! Names for places: nodes, shards, and points in the total order.

use bytes::Bytes;
use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A log node. Never zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u32);

/// One replicated piece of the log.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ShardId(pub u16);

impl ShardId {
    /// The shard that holds the catalog. Every cluster has it.
    pub const CONTROL: Self = Self(0);
    /// The highest shard that a [`Tag`](crate::Tag) can name.
    pub const MAX: Self = Self((1 << 12) - 1);
}

/// While the nodes' clocks are right, no [`Stamp`] is further ahead of them than this, however often leaders change.
/// So a record is never ordered after one of another shard that was sent this much later.
pub const MAX_STAMP_LEAD: Duration = Duration::from_secs(2);
/// How far ahead of its clock a leader reserves stamps for its promises, and a user's reader may push them. The rest
/// of [`MAX_STAMP_LEAD`] is for the differences between clocks, and for a backup's cut.
pub const RESERVED_STAMP_LEAD: Duration = Duration::from_millis(1800);

/// Hybrid logical time: close to nanoseconds since the Unix epoch, but above everything that the
/// shard stamped before and everything that the record's writer had seen.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Stamp(pub u64);

impl Stamp {
    /// Below every record.
    pub const ZERO: Self = Self(0);
    /// Above every record.
    pub const MAX: Self = Self(u64::MAX);

    /// The stamp `steps` above this one.
    pub fn plus(self, steps: u64) -> Self {
        Self(self.0.saturating_add(steps))
    }

    /// The stamp just below this one.
    pub fn previous(self) -> Self {
        Self(self.0.saturating_sub(1))
    }
}

/// A record's place in the total order: unique, permanent, the same for every reader, and
/// consistent with cause and effect. Unrelated records need not be in wall-clock order.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    /// Compared first.
    pub stamp: Stamp,
    /// The shard that stores the record. Breaks ties.
    pub shard: ShardId,
}

/// How far a reader has come, on every shard.
///
/// ```
/// # use tagline_log::{Cursor, Position, ShardId, Stamp};
/// let mut cursor = Cursor::default();
/// cursor.advance(Position { stamp: Stamp(7), shard: ShardId(2) });
/// assert_eq!(cursor.on(ShardId(2)), Stamp(7));
/// assert_eq!(cursor.on(ShardId(3)), Stamp::ZERO);
/// ```
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// Everything at or below this position is behind the reader.
    base: Position,
    /// Shards on which the reader is further than `base`.
    ahead: BTreeMap<ShardId, Stamp>,
}

impl Cursor {
    /// A reader that has passed everything up to and including `position`, on all shards.
    pub fn after(position: Position) -> Self {
        Self { base: position, ahead: BTreeMap::new() }
    }

    /// The highest stamp of `shard` that the reader has passed.
    pub fn on(&self, shard: ShardId) -> Stamp {
        match self.ahead.get(&shard) {
            Some(&stamp) => stamp,
            None if shard <= self.base.shard => self.base.stamp,
            None => self.base.stamp.previous(),
        }
    }

    /// Notes that the reader has passed `position` on that position's shard.
    pub fn advance(&mut self, position: Position) {
        if position.stamp > self.on(position.shard) {
            self.ahead.insert(position.shard, position.stamp);
        }
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Display for ShardId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Display for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.stamp, self.shard)
    }
}

/// Text that is not a [`Position`].
#[derive(Debug, thiserror::Error)]
#[error("a position is written STAMP.SHARD, such as 1798761600000000000.3")]
pub struct ParsePositionError;

impl FromStr for Position {
    type Err = ParsePositionError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (stamp, shard) = text.split_once('.').ok_or(ParsePositionError)?;
        match (stamp.parse(), shard.parse()) {
            (Ok(stamp), Ok(shard)) => Ok(Self { stamp: Stamp(stamp), shard: ShardId(shard) }),
            _ => Err(ParsePositionError),
        }
    }
}

/// Names a committed entry in a way that no other history of its shard shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitPoint {
    /// The entry.
    pub end: LogEnd,
    /// The random id of its term, if that is known.
    pub term_id: Option<u32>,
}

/// The last entry of a Raft log. The greater of two is the newer log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogEnd {
    /// The entry's term.
    pub term: u64,
    /// The entry's index.
    pub index: u64,
}

impl LogEnd {
    /// Beyond every log.
    pub const MAX: Self = Self { term: u64::MAX, index: u64::MAX };
}

/// A shard's state after some entry, which makes the entries up to there unnecessary.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredSnapshot {
    /// The last entry applied.
    pub end: LogEnd,
    /// Means nothing to the store.
    pub state: Bytes,
}
