//! The rules for raising the cluster's format, and for edits that need a later one.

use tagline_log::format;

use super::Rejection;
use crate::{Catalog, Change, WorkerId};

/// A refusal names no more processes than this.
const MOST_NAMED: usize = 8;

impl Catalog {
    /// Every log node must have said that it knows the format, since even one that is down has replicas. So
    /// must each worker that `may_be_up`. The others hold nothing, and are turned away if they come back.
    pub fn raise_format(
        &self,
        format: u32,
        may_be_up: impl Fn(WorkerId) -> bool,
    ) -> Result<Vec<Change>, Rejection> {
        if format <= self.format() {
            return Ok(Vec::new());
        }
        let nodes = self.nodes.iter().filter(|(_, node)| node.newest_format < format);
        let workers =
            self.workers.iter().filter(|&(&id, it)| it.newest_format < format && may_be_up(id));
        let names = (nodes.map(|(id, _)| format!("node {id}")))
            .chain(workers.map(|(id, worker)| format!("worker {id} ({})", worker.name)));
        match Vec::from_iter(names.take(MOST_NAMED)).join(", ") {
            names if names.is_empty() => Ok(vec![Change::Format(format)]),
            names => Err(Rejection::OldBuilds(format, names)),
        }
    }

    /// Passes changes on if the format in use can express them. So a feature that adds to the catalog needs
    /// no check of its own.
    pub fn within_format(&self, changes: Vec<Change>) -> Result<Vec<Change>, Rejection> {
        match format::needed_for(&changes) {
            needed if needed <= self.format() => Ok(changes),
            needed => Err(Rejection::NeedsFormat(needed)),
        }
    }
}
