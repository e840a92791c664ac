//! The rule for archives in an upgrade. A version without a store's archive would take all that is in it for forgotten,
//! so no store may lose its archive, and an upgrade that gives one an archive cannot be rolled back.
//!
//! Archives are no part of a job's shape, so only both versions' code shows them. If the program lacks the present
//! version, it is left to the tasks, which stop rather than pass over an archive.

use std::collections::BTreeSet;

use crate::graph::Graph;

/// The changes that make an upgrade from the `present` graph final, or else why it is refused.
pub(super) fn compare_archives(present: &Graph, graph: &Graph) -> Result<Vec<String>, String> {
    let [was, would_be] = [present, graph].map(Graph::archived_stores);
    let [before, after] =
        [present, graph].map(|it| BTreeSet::from_iter(it.stores.iter().map(|it| it.name.as_str())));
    if let Some(name) = was.difference(&would_be).find(|&it| after.contains(it)) {
        return Err(format!(
            "state {name:?} would lose its archive, with all that is in it; keep it archived, or drop the state with \
             Job::drop_state and start an empty one under another name"
        ));
    }
    let gained = would_be.difference(&was).filter(|&it| before.contains(it));
    Ok(gained.map(|name| format!("state {name:?} gets an archive")).collect())
}
