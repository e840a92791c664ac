//! The rule for archives in an upgrade. A version without a store's archive would take all that is in it for forgotten,
//! so no store may lose its archive, and an upgrade that gives one an archive cannot be rolled back.
//!
//! Archives are no part of a job's shape, so only the code shows them.

use tagline_metadata::Release;
use tagline_state::schema::facts::{escaped, states};

use super::wording::given_names;
use crate::graph::Graph;

/// The changes that make an upgrade from the release `now` final, or else why it is refused. Without the `present`
/// graph, each archive that the job's author has asked for counts as new.
pub(super) fn compare_archives(
    now: &Release,
    present: Option<&Graph>,
    graph: &Graph,
) -> Result<Vec<String>, String> {
    let (was, would_be) =
        (present.map(Graph::archived_stores).unwrap_or_default(), graph.archived_stores());
    let is_kept = |name: &&&str| graph.stores.iter().any(|it| it.name == **name);
    if let Some(name) = was.difference(&would_be).find(is_kept) {
        return Err(format!(
            "state {name:?} would lose its archive, with all that is in it; keep it archived, or drop the state with \
             Job::drop_state and start an empty one under another name"
        ));
    }
    let old_states = states(&now.shape);
    let is_old = |name: &&&str| old_states.iter().any(|it| it.name == escaped(name));
    // A join always has its archives.
    let is_of_join =
        |name: &str| given_names(name).any(|it| now.shape.contains_key(&format!("join {it:?}")));
    let gained = would_be.difference(&was).filter(is_old).filter(|it| !is_of_join(it));
    let version = now.code.version;
    let describe = |name| match present {
        Some(_) => format!("state {name:?} gets an archive"),
        None => format!(
            "state {name:?} may get an archive (list version {version} too, to show that it has one)"
        ),
    };
    Ok(gained.map(describe).collect())
}
