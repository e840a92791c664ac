//! The warning about drains that cannot end, because nothing is up that could take over.

use tagline_log::NodeId;

use crate::{Catalog, Worker};

/// How the warning begins.
pub(crate) const SUBJECT: &str = "the drain of";

pub(super) fn warnings(
    catalog: &Catalog,
    is_node_up: impl Fn(NodeId) -> bool,
    is_worker_up: impl Fn(&Worker) -> bool,
) -> Vec<String> {
    let stays = |id: u32| !catalog.draining.contains(&id);
    let nodes = catalog.nodes.keys().filter(|&&id| stays(id.0) && is_node_up(id)).count();
    let has_heir = |job| {
        let code = catalog.jobs.get(&job).filter(|it| it.running).map(|it| &it.plan.release.code);
        let mut heirs = catalog.workers.iter().filter(|(id, it)| stays(id.0) && is_worker_up(it));
        code.is_none_or(|code| heirs.any(|(_, it)| it.codes.contains(code)))
    };
    let warning = |&id: &u32| {
        let has_replicas = catalog.shards.values().any(|it| it.holders().any(|it| it.0 == id));
        let mut tasks = catalog.assignments.iter().filter(|(_, it)| it.worker.0 == id);
        let lack = if has_replicas && nodes < catalog.data_replicas() {
            "too few other nodes are up to hold its replicas"
        } else if tasks.any(|(task, _)| !has_heir(task.job)) {
            "no other worker is up that can run its tasks"
        } else {
            return None;
        };
        Some(format!(
            "{SUBJECT} {id} cannot end, because {lack}: start one, or run `tagline drain {id} --undo`"
        ))
    };
    catalog.draining.iter().filter_map(warning).collect()
}
