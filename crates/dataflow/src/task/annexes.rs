//! A task's part in its operators' [annexes](crate::graph::annex).

use std::time::Duration;

use tagline_state::{Changelog, SharedStore};

use super::operator_chain::OperatorChain;
use super::{Task, TaskError};
use crate::graph::annex::{Annex, AnnexKind, FIRST_SLOT};
use crate::task::lanes::Lanes;

/// Besides those of its operators, the task has one of its own, which is given after its host.
pub(super) fn with_annexes(
    changelog: Changelog,
    lanes: &[OperatorChain],
    [host, own]: [SharedStore; 2],
) -> Changelog {
    let hosts = lanes.iter().flat_map(|lane| &lane.graph.stores);
    let annexes =
        hosts.flat_map(|host| host.annexes.iter().map(|it| (&host.store, it.slot, &it.store)));
    changelog.with_annexes(annexes.chain([(&host, 0, &own)]))
}

/// An archive is no part of a job's shape, so an upgrade can be judged by it only with both versions' code. This stops
/// a version that would pass over one, and take all that is in it for forgotten.
pub(super) fn check_archives(
    changelog: &Changelog,
    lanes: &[OperatorChain],
) -> Result<(), TaskError> {
    let mut hosts =
        lanes.iter().flat_map(|lane| &lane.graph.stores).filter(|it| it.annexes.is_empty());
    match hosts.find(|it| it.can_be_archived() && changelog.lacks_annex(&it.store, FIRST_SLOT)) {
        Some(host) => Err(TaskError::Reshaped(format!(
            "state {:?} has an archive, which this version does not read; go on with one that does",
            host.name
        ))),
        None => Ok(()),
    }
}

impl Lanes {
    fn annexes(&self) -> impl Iterator<Item = &Annex> {
        self.iter().flat_map(|lane| lane.graph.annexes())
    }

    /// Whether it, or its last commit, is in the middle of overdue work.
    pub(super) fn has_work_under_way(&self) -> bool {
        self.annexes().any(|it| it.kind == AnnexKind::Transient && it.has_entries())
    }
}

impl Task {
    /// Takes note that the cluster uses this format or a later one. Its operators may have work that waited for that.
    pub fn note_format(&mut self, format: u32) {
        for lane in self.lanes.iter_mut().filter(|it| !it.graph.cluster_format.has(format)) {
            lane.graph.cluster_format.raise(format);
            lane.wake = Some(Duration::ZERO);
        }
    }
}
