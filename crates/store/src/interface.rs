//! What goes into a [`Store`](super::Store), and what comes out.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tagline_log::{
    CommitPoint, Identity, LogEnd, ShardId, Slice, SliceMeta, Stamp, StoredSnapshot, Tag,
};

/// One entry of a shard's Raft log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The term of the leader that made it.
    pub term: u64,
    /// Counts from 1.
    pub index: u64,
    /// Means nothing to the store.
    pub kind: u8,
    /// The bytes, among which are those of the entry's slices.
    pub data: Bytes,
}

/// What a replica has promised in elections, and what else it must remember before it acts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DurableRaftState {
    /// The highest term that it has seen.
    pub term: u64,
    /// Whom it voted for in that term, or zero.
    pub vote: u64,
    /// The newest entry whose slices or trims may be here although no checkpoint covers it.
    pub committed: Option<CommitPoint>,
    /// How often the replica has given up the entry that it named, on an operator's word.
    pub losses: u32,
    /// Whether some of its damage is a copy that it put off, and may be more than the disk holds.
    pub has_deferred_copy: bool,
}

impl DurableRaftState {
    /// Takes the entry that `other` names, if that was named later.
    pub(super) fn catch_up_with(&mut self, other: Self) {
        let order = |it: &Self| (it.losses, it.committed.map(|entry| entry.end.index));
        if order(&other) > order(self) {
            (self.losses, self.committed) = (other.losses, other.committed);
        }
    }
}

/// What a folder held when it was opened. All of it is on disk.
#[derive(Debug, Default)]
pub struct Recovered {
    /// The last topology set.
    pub topology: Option<Bytes>,
    /// Every shard that was written and not removed.
    pub shards: BTreeMap<ShardId, RecoveredShard>,
}

/// One shard's Raft state.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecoveredShard {
    /// The last ballot set. Damage to entries does not lose it.
    pub ballot: DurableRaftState,
    /// The last checkpoint that reached the disk.
    pub checkpoint: Option<StoredSnapshot>,
    /// The entries after the checkpoint, or from index 1, with no gap.
    pub entries: Vec<Entry>,
    /// Set if synced entries were damaged: the log once reached this far. In a folder of format 18
    /// it may be [`LogEnd::MAX`].
    pub lost_through: Option<LogEnd>,
}

/// A point in the store's one stream of writes. Comparable only within one opening.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WriteSeq(pub(super) u64);

impl WriteSeq {
    /// Beyond every write.
    pub const MAX: Self = Self(u64::MAX);

    pub(super) fn segment(self) -> u32 {
        (self.0 >> 32) as u32
    }
}

/// Ties a read or a seek to its [`Event`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StoreReadId(pub(super) u64);

/// How much room the disk has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DiskSpace {
    /// Enough for everyone.
    #[default]
    Plenty,
    /// Producers should be refused, to leave room for markers.
    Low,
    /// Half of the room for markers is gone, so what is not needed should not be stored here.
    VeryLow,
    /// All but trims and the catalog should be refused, to leave room for the store's own rewrites.
    Critical,
    /// What is left is for those rewrites, so not even a replica that is needed should catch up.
    Exhausted,
}

/// Figures for an operator. The counters start from zero at each opening.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// The size of all the store's files.
    pub disk_bytes: u64,
    /// How much more it may write, counting segments that wait to be reused.
    pub free_bytes: u64,
    /// Bytes written to segments.
    pub written_bytes: u64,
    /// Bytes written to tables: the index, and slices that were moved.
    pub rewritten_bytes: u64,
    /// Bytes checked by scrubbing.
    pub scrubbed_bytes: u64,
    /// Group commits.
    pub syncs: u64,
    /// Segments in use.
    pub segments: u64,
    /// Tables in use.
    pub tables: u64,
    /// Ranges of slices that wait to be mended.
    pub damaged_ranges: u64,
}

/// Part of what a read asked for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    /// In order of stamp, then tag.
    pub slices: Vec<Slice>,
    /// No slice at or below this stamp was left out. The read's own limit if it is finished.
    pub through: Stamp,
}

/// Why slices cannot be served. A read never skips them silently.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadFailure {
    /// The read starts below the tag's trim point.
    #[error("tag {0} has been trimmed past the start of the read")]
    Trimmed(Tag),
    /// This disk's copy is damaged. [`Event::Damaged`] has said where, or soon will.
    #[error("this replica's copy is damaged")]
    Damaged,
}

/// Something that the store has to tell its owner.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A read has ended.
    Read {
        /// The read.
        ticket: StoreReadId,
        /// What it found.
        result: Result<Page, ReadFailure>,
    },
    /// A seek has ended.
    Found {
        /// The seek.
        ticket: StoreReadId,
        /// The first retained slice that meets its condition.
        result: Result<Option<SliceMeta>, ReadFailure>,
    },
    /// A checkpoint of this shard, given before the next tick, would shorten the next restart.
    WantsCheckpoint(ShardId),
    /// Slices are unreadable until they are imported and the range is declared mended. It is
    /// told again after a restart, or, if only reads failed, once they fail again.
    Damaged {
        /// Their shard.
        shard: ShardId,
        /// Their tag.
        tag: Tag,
        /// Their stamps are above this.
        after: Stamp,
        /// Their stamps are at or below this.
        through: Stamp,
    },
    /// Withdraws one [`Event::Damaged`] that came of failed reads. The range needs no mending.
    Readable {
        /// Its shard.
        shard: ShardId,
        /// Its tag.
        tag: Tag,
        /// The stamp that was reported, or the tag's trim point if that is higher.
        after: Stamp,
        /// The stamp that was reported.
        through: Stamp,
    },
    /// The disk cannot be trusted. Nothing more will be synced, and the process should exit.
    Failed(String),
}

/// Why a data folder cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// Another process has it.
    #[error("{folder} is in use by another process; stop that one or choose another folder")]
    InUse {
        /// The folder.
        folder: String,
    },
    /// It is another node's.
    #[error(
        "{folder} belongs to node {} of cluster {}; start that node on it, or use another folder",
        owner.node,
        owner.cluster
    )]
    Foreign {
        /// The folder.
        folder: String,
        /// Whose it is.
        owner: Identity,
    },
    /// A release with another format wrote it.
    #[error(
        "{folder} was written by another build of Tagline, in format {version}, and this one reads \
         formats {} to {}. The folder is unchanged; {}",
        tagline_log::OLDEST_FORMAT,
        tagline_log::FORMAT,
        match version {
            14 | 15 => "convert the cluster's folders with `tagline migrate OLD... --to NEW`",
            _ => "use the build that wrote it",
        }
    )]
    OtherFormat {
        /// The folder.
        folder: String,
        /// Its format.
        version: u32,
    },
    /// Neither manifest can be read, so the folder says neither whose it is nor what it holds.
    /// [`Store::set_aside`](super::Store::set_aside) gets past that.
    #[error(
        "{folder} is damaged, and no longer says which cluster it is of. Start the node with \
         --join or --create; it will copy its shards from its peers"
    )]
    Damaged {
        /// The folder.
        folder: String,
    },
    /// Its manifests are damaged too, but it is known to be another node's.
    #[error(
        "{folder} is damaged, and belongs to another node or another cluster. It is unchanged; move \
         it away, or use another folder"
    )]
    DamagedAndForeign {
        /// The folder.
        folder: String,
    },
    /// The operating system refused.
    #[error("cannot use {folder}: {error}")]
    Io {
        /// The folder.
        folder: String,
        /// What it said.
        error: io::Error,
    },
}
