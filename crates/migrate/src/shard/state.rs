//! A shard's replicated state, as it is read from an old checkpoint and written for format 18.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tagline_log::{
    FieldSince, HolderId, NodeId, Position, ShardId, SliceMeta, Spaces, Stamp, Tag, WriterId,
    format,
};

use super::clock::Clock;
use super::moves::Stays;
use super::producers::{Producers, Table};
use crate::old_format::{OldFormat, OldSliceMeta};

#[derive(Default, Deserialize)]
pub struct State {
    pub shard: ShardId,
    pub last_stamp: Stamp,
    pub ceiling: Stamp,
    pub barrier: Stamp,
    pub clock: Clock,
    #[serde(with = "FieldSince::<15>")]
    ages: Vec<(u64, Stamp)>,
    _members: (Vec<NodeId>, Vec<NodeId>, u64, u64),
    pub tags: Tags,
    pub writers: Writers,
    #[serde(skip)]
    pub producers: Producers,
    /// The numbers of the moves that must not be made.
    #[serde(skip)]
    pub given_up: BTreeSet<u64>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Tags {
    pub states: BTreeMap<Tag, TagState>,
    pub stays: Stays<Tag>,
    /// How many holds and guests there are in all.
    ties: usize,
    pub retired: Spaces,
    pub retired_through: Stamp,
}

#[derive(Default, Serialize, Deserialize)]
pub struct TagState {
    #[serde(with = "OldSliceMeta")]
    pub last: SliceMeta,
    pub total_bytes: u64,
    pub is_joined: bool,
    pub trimmed: Stamp,
    pub holds: BTreeMap<HolderId, Stamp>,
    pub guests: Vec<ShardId>,
    /// The stamp and the offset at which it came from another shard.
    pub arrival: (Stamp, u64),
    #[serde(skip_deserializing)]
    expired_below: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Writers {
    pub states: BTreeMap<WriterId, Writer>,
    pub forgotten_instance: u64,
    pub stays: Stays<WriterId>,
    pub retired: Spaces,
    #[serde(skip_deserializing)]
    last_cold_start: Option<()>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Writer {
    pub claim: u64,
    pub token: u64,
    pub instance: u64,
    pub fenced_at: Position,
    pub last_before_fence: Option<Position>,
    #[serde(skip_deserializing)]
    pub earlier_fence_and_cold_start: [Option<()>; 2],
    pub next_number: u64,
    pub last: Option<Position>,
    /// Served only to answer repeats, and no old process is left to send one.
    pub recent: Vec<(u64, Stamp)>,
    #[serde(skip_deserializing)]
    pub is_interrupted: bool,
}

impl Tags {
    pub fn of(&mut self, tag: Tag) -> &mut TagState {
        self.states.entry(tag).or_default()
    }

    pub fn hold(&mut self, tag: Tag, holder: HolderId, stamp: Stamp) {
        let held = self.of(tag).holds.entry(holder).or_default();
        *held = stamp.max(*held);
    }
}

impl State {
    pub fn new(shard: ShardId) -> Self {
        Self { shard, ..Self::default() }
    }

    pub fn decode<T: Table>(format: OldFormat, bytes: &[u8]) -> Result<Self> {
        let (mut state, table, given_up): (Self, T, _) = format.decode(bytes)?;
        if format == OldFormat::V14 {
            state.clock.scale_from_14();
        }
        Ok(Self { producers: table.into(), given_up, ..state })
    }

    pub fn next_stamp(&mut self) -> Stamp {
        self.last_stamp = self.last_stamp.plus(1);
        self.last_stamp
    }

    pub fn raise_stamp(&mut self, stamp: Stamp) {
        self.last_stamp = self.last_stamp.max(stamp);
    }

    pub fn may_write(&self, tag: Tag) -> bool {
        let is_here = match self.tags.stays.get(tag) {
            Some(stay) => stay.is_here(),
            None if tag.anchor() == self.shard => true,
            None => self.tags.states.get(&tag).is_some_and(|it| it.is_joined),
        };
        is_here && !self.tags.retired.has(tag)
    }

    /// Its bytes in format 18, with these voters. Its counters start again from zero.
    pub fn encode(&mut self, voters: &[NodeId], producer_owners: &[u64]) -> Vec<u8> {
        self.tags.ties = self.tags.states.values().map(|it| it.holds.len() + it.guests.len()).sum();
        let Self { shard, last_stamp, ceiling, barrier, clock, ages, tags, writers, .. } = &*self;
        let none: &[()] = &[];
        let (learners, changes, topology_version, joint, generation) = (none, 0, 0, None::<()>, 0);
        let members = (voters, learners, changes, topology_version, joint, generation);
        let now = (clock.uptime_ms(), clock.logged_ms());
        let peak_ms = |tag| Some(tags.states.get(&tag)?.last.peak_ms);
        let producers = self.producers.in_format_18(producer_owners, now, peak_ms);
        let (counters, skipped, digests, has_proposal) = ([0; 7], none, 0, false);
        let (policy, terms, losses) = ((0, none), none, none);
        format::encode(&(
            (shard, last_stamp, ceiling, barrier, clock.in_format_18(), ages, members),
            (tags, writers, producers, &self.given_up),
            (counters, skipped, digests, has_proposal, policy, terms, losses),
        ))
    }
}
