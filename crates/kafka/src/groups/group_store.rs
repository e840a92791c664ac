//! What outlives a coordinator: each group's last settled roster, and its committed offsets.
//!
//! Every [`Change`] overwrites, so a snapshot needs no format of its own. It is the whole ledger
//! written out again as changes, and one that a crash cuts short does no harm.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tagline_log::transaction::TransactionId;

use super::pending::{PendingOffsets, PendingTable};
use crate::producer_ids::ANONYMOUS_OWNER;

/// Offsets in one change. With the limit on their metadata, this keeps a change to about a MiB.
const OFFSETS_PER_CHANGE: usize = 256;
/// About what an offset takes in memory, besides its topic's name and its metadata.
const OFFSET_OVERHEAD_BYTES: usize = 160;
/// About what a member or an invitation takes in memory, besides its profile and its assignment.
pub const MEMBER_OVERHEAD_BYTES: usize = 384;
/// A piece of a snapshot takes no further group once it has about this size in memory.
const PIECE_BYTES: usize = 4 << 20;

/// A topic's name and a partition of it.
pub type Partition = (String, i32);

/// How far a group has come in one partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Committed {
    /// The stream's space, which tells it from a later stream of the same name.
    pub space: u32,
    pub offset: i64,
    /// Format 18 stored an epoch here. Nothing reads it.
    pub unused_epoch: Option<i32>,
    pub metadata: String,
}

impl Committed {
    fn weight(&self, (topic, _): &Partition) -> usize {
        OFFSET_OVERHEAD_BYTES + topic.len() + self.metadata.len()
    }
}

/// About how much memory these offsets take.
pub fn offset_bytes(offsets: &[(Partition, Committed)]) -> usize {
    offsets.iter().map(|(partition, committed)| committed.weight(partition)).sum()
}

/// A group's members, once they have all been given their assignments.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupMetadata {
    pub generation: i32,
    pub protocol_type: String,
    pub protocol: String,
    pub leader: String,
    pub members: BTreeMap<String, (MemberMetadata, Bytes)>,
}

impl GroupMetadata {
    /// About how much memory its members take.
    pub fn member_bytes(&self) -> usize {
        self.members.values().map(|(profile, share)| profile.memory_bytes() + share.len()).sum()
    }

    /// Gives a static member's place to the process with this id. Says whether another had it.
    pub fn hand_over(&mut self, instance: Option<&str>, id: &str) -> bool {
        let is_former = |former: &String, (profile, _): &mut (MemberMetadata, Bytes)| {
            instance.is_some() && profile.instance.as_deref() == instance && former != id
        };
        let Some((former, place)) = self.members.extract_if(.., is_former).next() else {
            return false;
        };
        self.members.insert(id.into(), place);
        if self.leader == former {
            self.leader = id.into();
        }
        true
    }
}

/// What a member said of itself when it joined.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberMetadata {
    /// Set by a static member, which keeps its place across its own restarts.
    pub instance: Option<String>,
    pub client_id: String,
    pub host: String,
    pub session_timeout: Duration,
    pub rebalance_timeout: Duration,
    /// Names and metadata, the preferred first.
    pub protocols: Vec<(String, Bytes)>,
}

impl MemberMetadata {
    /// The member's metadata for a protocol, if it speaks that one.
    pub fn metadata(&self, protocol: &str) -> Option<&Bytes> {
        self.protocols.iter().find(|(name, _)| name == protocol).map(|(_, metadata)| metadata)
    }

    /// About how much memory a member with this profile takes, without its assignment.
    pub fn memory_bytes(&self) -> usize {
        MEMBER_OVERHEAD_BYTES + 64 * self.protocols.len() + self.weight()
    }

    /// About how many bytes it takes in the log.
    pub fn weight(&self) -> usize {
        let protocols = self.protocols.iter().map(|(name, data)| name.len() + data.len() + 8);
        let instance = self.instance.as_ref().map_or(0, String::len);
        64 + instance + self.client_id.len() + self.host.len() + protocols.sum::<usize>()
    }
}

/// A moment by two of a shard's clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    /// For how long it has had a running leader. Offsets lapse by this.
    pub uptime: Duration,
    /// Its logged time, which also counts outages and pauses, whether they were real or not.
    pub logged: Duration,
}

/// One step of the ledger, as it is logged. Each names its group first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Roster(String, GroupMetadata),
    Offsets(String, Vec<(Partition, Committed)>),
    Deleted(String),
    /// The group has not been used since this moment. Any other change undoes that.
    Unused(String, Moment),
    /// This user founded the group, and it counts as theirs.
    Founder(String, u64),
    #[serde(with = "tagline_log::VariantSince::<19>")]
    OffsetDeleted((String, Partition)),
    /// Whether the group counts as one whose consumers have outlived a restore or a recovery.
    #[serde(with = "tagline_log::VariantSince::<21>")]
    Outlived((String, bool)),
    /// What a transaction has sent to the group, or that it is over.
    #[serde(with = "tagline_log::VariantSince::<22>")]
    Pending((String, TransactionId, Option<PendingOffsets>)),
}

impl Change {
    /// About how much memory it takes.
    pub fn memory_bytes(&self) -> usize {
        match self {
            Self::Roster(_, group_metadata) => group_metadata.member_bytes(),
            Self::Offsets(_, offsets) => offset_bytes(offsets),
            Self::Pending((.., entry)) => entry.as_ref().map_or(0, PendingOffsets::bytes),
            Self::Deleted(_)
            | Self::Unused(..)
            | Self::Founder(..)
            | Self::OffsetDeleted(_)
            | Self::Outlived(_) => 0,
        }
    }

    /// The change that says who founded a group, if one is needed.
    pub fn founding(group: &str, user: u64) -> Option<Self> {
        (user != ANONYMOUS_OWNER).then(|| Self::Founder(group.into(), user))
    }

    /// Changes of bounded size that together commit all these offsets.
    pub fn committing(
        group: &str,
        offsets: impl IntoIterator<Item = (Partition, Committed)>,
    ) -> impl Iterator<Item = Self> {
        let mut offsets = offsets.into_iter();
        std::iter::from_fn(move || {
            let some: Vec<_> = offsets.by_ref().take(OFFSETS_PER_CHANGE).collect();
            (!some.is_empty()).then(|| Self::Offsets(group.into(), some))
        })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct StoredGroup {
    group_metadata: GroupMetadata,
    offsets: BTreeMap<Partition, Committed>,
    pending: PendingTable,
    /// Those that are pending count too.
    offset_bytes: usize,
    unused_since: Option<Moment>,
    founder: Option<u64>,
}

/// Consecutive groups of a snapshot, each of them whole.
#[derive(Debug, Default)]
pub struct Piece {
    pub changes: Vec<Change>,
    /// The group that the next piece starts with, unless this is the last.
    pub next: Option<String>,
}

/// The lasting state of all the groups of one shard.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GroupStore {
    accounts: BTreeMap<String, StoredGroup>,
    /// The sum over all accounts.
    offset_bytes: usize,
    outlived: BTreeSet<String>,
}

impl GroupStore {
    pub fn apply(&mut self, change: Change) {
        match change {
            Change::Roster(group, group_metadata) => {
                self.touch(group).group_metadata = group_metadata;
            }
            Change::Offsets(group, offsets) => {
                let (account, mut added, mut freed) = (self.touch(group), 0, 0);
                for (partition, new) in offsets {
                    added += new.weight(&partition);
                    freed += account.offsets.get(&partition).map_or(0, |it| it.weight(&partition));
                    account.offsets.insert(partition, new);
                }
                account.offset_bytes = account.offset_bytes + added - freed;
                self.offset_bytes = self.offset_bytes + added - freed;
            }
            Change::Deleted(group) => {
                self.offset_bytes -= self.accounts.remove(&group).map_or(0, |it| it.offset_bytes);
            }
            Change::OffsetDeleted((group, partition)) => {
                let account = self.touch(group);
                let freed =
                    account.offsets.remove(&partition).map_or(0, |it| it.weight(&partition));
                account.offset_bytes -= freed;
                self.offset_bytes -= freed;
            }
            Change::Pending((group, id, entry)) => {
                let (account, added) =
                    (self.touch(group), entry.as_ref().map_or(0, PendingOffsets::bytes));
                let freed = account.pending.0.remove(&id).map_or(0, |it| it.bytes());
                account.pending.0.extend(entry.map(|it| (id, it)));
                account.offset_bytes = account.offset_bytes + added - freed;
                self.offset_bytes = self.offset_bytes + added - freed;
            }
            Change::Unused(group, since) => self.touch(group).unused_since = Some(since),
            Change::Founder(group, user) => self.touch(group).founder = Some(user),
            Change::Outlived((group, true)) => _ = self.outlived.insert(group),
            Change::Outlived((group, false)) => _ = self.outlived.remove(&group),
        }
    }

    fn touch(&mut self, group: String) -> &mut StoredGroup {
        let account = self.accounts.entry(group).or_default();
        account.unused_since = None;
        account
    }

    /// See [`Change::Unused`].
    pub fn unused_since(&self, group: &str) -> Option<Moment> {
        self.accounts.get(group)?.unused_since
    }

    /// See [`Change::Founder`]. Without one, the group counts for the user of an open cluster.
    pub fn founder(&self, group: &str) -> u64 {
        self.accounts.get(group).and_then(|account| account.founder).unwrap_or(ANONYMOUS_OWNER)
    }

    /// See [`Change::Outlived`]. These groups need not exist.
    pub fn outlived(&self) -> &BTreeSet<String> {
        &self.outlived
    }

    pub fn rosters(&self) -> impl Iterator<Item = (&String, &GroupMetadata)> {
        self.accounts.iter().map(|(group, account)| (group, &account.group_metadata))
    }

    pub fn offsets(&self, group: &str) -> Option<&BTreeMap<Partition, Committed>> {
        self.accounts.get(group).map(|account| &account.offsets)
    }

    /// None unless the group has any.
    pub fn pending(&self, group: &str) -> Option<&PendingTable> {
        self.accounts.get(group).map(|account| &account.pending).filter(|it| !it.0.is_empty())
    }

    /// The group, the id and the name of each transaction that is pending, in one group or in all.
    pub fn pending_transactions(
        &self,
        group: Option<&str>,
    ) -> Vec<(String, TransactionId, String)> {
        let bound = group.map_or(Bound::Unbounded, Bound::Included);
        let entries = self.accounts.range::<str, _>((bound, bound)).flat_map(|(group, account)| {
            account.pending.0.iter().map(|(&id, entry)| (group.clone(), id, entry.name.clone()))
        });
        entries.collect()
    }

    /// About how much memory the offsets of all groups take.
    pub fn offset_bytes(&self) -> usize {
        self.offset_bytes
    }

    /// The same for one group.
    pub fn offset_bytes_of(&self, group: &str) -> usize {
        self.accounts.get(group).map_or(0, |account| account.offset_bytes)
    }

    /// The most that committing these offsets would add to that.
    pub fn growth(&self, group: &str, offsets: &[(Partition, Committed)]) -> usize {
        let stored = self.offsets(group);
        let growth = |(partition, new): &(Partition, Committed)| {
            let old = stored.and_then(|it| it.get(partition)).map_or(0, |it| it.weight(partition));
            new.weight(partition).saturating_sub(old)
        };
        offsets.iter().map(growth).sum()
    }

    /// Forgets the offsets in streams that are gone. This need not be logged: they stay gone.
    pub fn forget_spaces(&mut self, is_dead: impl Fn(u32) -> bool) {
        for account in self.accounts.values_mut() {
            let dead = account.offsets.extract_if(.., |_, committed| is_dead(committed.space));
            let freed: usize = dead.map(|(partition, it)| it.weight(&partition)).sum();
            account.offset_bytes -= freed;
            self.offset_bytes -= freed;
        }
    }

    /// Changes that rebuild some groups from nothing, starting at the name `first`.
    ///
    /// Other changes may be logged between two pieces. A group that exists throughout is in one of
    /// the pieces, and any other has all its changes logged after the first piece.
    pub fn piece(&self, first: &str) -> Piece {
        let (mut changes, mut bytes) = (Vec::new(), 0);
        if first.is_empty() {
            changes.extend(self.outlived.iter().map(|it| Change::Outlived((it.clone(), true))));
        }
        let rest = (Bound::Included(first), Bound::Unbounded);
        for (group, account) in self.accounts.range::<str, _>(rest) {
            if bytes >= PIECE_BYTES {
                return Piece { changes, next: Some(group.clone()) };
            }
            let members = account.group_metadata.members.values();
            bytes += members.map(|(profile, share)| profile.weight() + share.len()).sum::<usize>();
            bytes += size_of::<Change>() + group.len() + account.offset_bytes;
            changes.push(Change::Roster(group.clone(), account.group_metadata.clone()));
            changes.extend(account.founder.and_then(|user| Change::founding(group, user)));
            changes.extend(Change::committing(group, account.offsets.clone()));
            let pending = account.pending.0.iter();
            changes.extend(
                pending.map(|(&id, it)| Change::Pending((group.clone(), id, Some(it.clone())))),
            );
            changes.extend(account.unused_since.map(|since| Change::Unused(group.clone(), since)));
        }
        Piece { changes, next: None }
    }
}
