//! The rules for raising the cluster's format, and for edits that need a later one.

use serde::Serialize;
use tagline_log::format;

use super::Rejection;
use crate::{Catalog, Change, WorkerId};

/// An error names no more processes than this.
const MOST_NAMED: usize = 8;

impl Catalog {
    /// Every log node must have said that it reads the format, since even one that is down has replicas.
    pub(super) fn raise_format(&self, format: u32) -> Result<Change, Rejection> {
        let nodes = self.nodes.iter().filter(|(_, node)| node.format < format);
        refuse_outdated(format, nodes.map(|(id, _)| format!("node {id}")))?;
        Ok(Change::Format(format))
    }

    /// The same for the workers that `may_be_up`. The others hold nothing that would be missed, and
    /// are turned away if they come back.
    pub(crate) fn check_workers_read(
        &self,
        format: u32,
        may_be_up: impl Fn(WorkerId) -> bool,
    ) -> Result<(), Rejection> {
        let old =
            self.workers.iter().filter(|&(&id, worker)| worker.format < format && may_be_up(id));
        refuse_outdated(format, old.map(|(id, worker)| format!("worker {id} ({})", worker.name)))
    }

    /// Refuses whatever cannot be expressed in the format that the cluster uses. So a feature that
    /// adds to an [`Edit`](crate::Edit) or a [`Change`] needs no check of its own.
    pub fn check_format_of(&self, value: &impl Serialize) -> Result<(), Rejection> {
        match format::needed(value) {
            needed if needed <= self.format.max(format::OLDEST_FORMAT) => Ok(()),
            needed => Err(Rejection::NeedsFormat { needed, in_use: self.format }),
        }
    }
}

fn refuse_outdated(format: u32, processes: impl Iterator<Item = String>) -> Result<(), Rejection> {
    let processes = Vec::from_iter(processes.take(MOST_NAMED));
    processes.is_empty().then_some(()).ok_or(Rejection::OldBuilds { format, processes })
}
