//! The state of a replica that has [halted](crate::replica::repair::halt).

use std::collections::VecDeque;

use raft::eraftpb::Entry;
use tagline_log::{Halt, LogEnd};

use super::ReplicatedLog;
use crate::context::Context;
use crate::replica::repair::halt::SKIP_ORDER_TICKS;
use crate::replica::write::entry;

pub(crate) struct Halted {
    pub reason: Halt,
    /// The committed entries that wait, starting with the one that cannot be decoded.
    pub backlog: VecDeque<Entry>,
    pub backlog_bytes: usize,
    /// The tick at which an operator said to skip the entry.
    pub skip_ordered_at: Option<u64>,
    /// Whether that order says that the entry may have been acknowledged.
    pub may_be_acknowledged: bool,
    /// Whether the store has slices from a peer that applied the entry. They cannot be taken back.
    pub has_imported: bool,
}

impl Halted {
    pub fn new(reason: Halt) -> Self {
        let (backlog, backlog_bytes, skip_ordered_at, has_imported) = Default::default();
        Self {
            reason,
            backlog,
            backlog_bytes,
            skip_ordered_at,
            may_be_acknowledged: false,
            has_imported,
        }
    }
}

impl ReplicatedLog {
    /// The index of the entry that it has halted at, if that is why it has.
    pub fn undecodable(&self) -> Option<u64> {
        match self.halted.as_ref()?.reason {
            Halt::Undecodable { index } => Some(index),
            Halt::Diverged { .. } => None,
        }
    }

    pub fn has_diverged(&self) -> bool {
        self.halted.is_some() && self.undecodable().is_none()
    }

    /// A halted replica leads only to have a skip committed.
    pub fn may_lead(&self, cx: &Context) -> bool {
        let Some(halted) = &self.halted else { return true };
        let is_ordered =
            halted.skip_ordered_at.is_some_and(|at| SKIP_ORDER_TICKS.contains(&(cx.ticks - at)));
        // It must not count majorities in a group that is two changes old.
        let changes = self.unapplied().filter_map(entry::decode_change);
        !halted.has_imported && (is_ordered || self.has_skip_in_log()) && changes.count() < 2
    }

    pub fn has_skip_in_log(&self) -> bool {
        self.undecodable().is_some_and(|index| self.unapplied().any(|it| entry::skips(it, index)))
    }

    /// Whether the entries that wait reach `end`, so that a state as of there can be installed.
    pub fn backlog_reaches(&self, end: LogEnd) -> bool {
        let last = self.halted.as_ref().and_then(|halted| halted.backlog.back());
        last.is_some_and(|last| last.index >= end.index)
    }

    /// Notes that a peer's state has taken it past the entry, if it had halted.
    pub fn end_halt(&mut self) -> Option<Halted> {
        let halted = self.halted.take()?;
        tracing::warn!(shard = %self.shard, "this replica has been mended from a peer");
        self.mends += 1;
        Some(halted)
    }

    /// Whether it has diverged, and another replica leads, which so has every committed entry.
    pub fn wants_rebuild(&self, cx: &Context) -> bool {
        self.has_diverged() && self.leader().is_some_and(|leader| leader != cx.me)
    }
}
