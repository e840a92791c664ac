//! What `status` says about records that no replica can read.

use std::collections::BTreeSet;

use tagline_log::{NodeId, Placement, ReplicaStatus, Role, ShardId};

use crate::Catalog;

/// The warnings about one shard, given the replicas that answered.
pub(super) fn warnings(
    shard: ShardId,
    place: &Placement,
    replicas: &[(NodeId, &ReplicaStatus)],
    catalog: &Catalog,
) -> Vec<String> {
    let leaders = replicas.iter().filter(|(_, it)| it.role == Role::Leader);
    let Some((_, leader)) = leaders.max_by_key(|(_, it)| it.term) else { return Vec::new() };
    let tags = BTreeSet::from_iter(leader.lost.iter().map(|it| it.tag));
    let streams = BTreeSet::from_iter(
        tags.iter().map(|tag| catalog.stream_in(tag.space()).map(|it| it.name.as_str())),
    );
    let mut warnings = Vec::from_iter(streams.into_iter().map(|stream| match stream {
        Some(name) => format!(
            "every replica of shard {shard} has lost some records of stream {name} to damage, and \
             readers stop before them. Back up the folders. To go on without those records, run \
             `tagline recover`"
        ),
        None => format!(
            "every replica of shard {shard} has lost some of a job's state, or of the cluster's own, \
             to damage. Going on without it would give wrong answers: restore a backup, or remove \
             the job that cannot start"
        ),
    }));
    if warnings.is_empty() && replicas.iter().all(|(_, it)| it.damaged > 0) {
        let silent = place.holders().filter(|&holder| replicas.iter().all(|it| it.0 != holder));
        warnings.extend(silent.map(|silent| {
            format!(
                "every replica of shard {shard} that answers is damaged, and node {silent} may have \
                 the only copy of some records. Bring it back. If its disk is lost, start it on an \
                 empty folder"
            )
        }));
    }
    warnings
}
