//! What `status` says about a disk that is full: whether producers are refused for it, and what takes its room.

use std::cmp::Reverse;

use bytesize::ByteSize;
use futures::future::try_join_all;
use tagline_log::{Client, NodeId, TagInfo};

use super::{NodeStatus, ShardStatus, Status};
use crate::Catalog;

/// A stream is named if it has at least one part in this many of what a full node stores.
const TELLING_SHARE: u64 = 8;

impl Status {
    /// The warning about a node whose disk is full. `job` is one whose state has a warning of its own for that node.
    pub(super) fn full_disk_warning(&self, node: &NodeStatus, job: Option<&str>) -> String {
        let effect = match stops_producers(NodeId(node.id), &self.shards, &self.nodes) {
            true => "producers are refused",
            false => "its replicas may fall behind, although the others still take records",
        };
        let advice = match (node.kept_bytes, job) {
            (kept @ 1.., _) if self.jobs.iter().any(|it| it.is_rescaling) => format!(
                "it keeps {} for a rescale that moves state, or for open transactions. Let those \
                 end, or add disk space",
                ByteSize(kept)
            ),
            (kept @ 1.., _) => format!(
                "it keeps {} for the batches of open transactions, so end those, or add disk space",
                ByteSize(kept)
            ),
            (0, Some(name)) => format!("see the warning about the state of job {name}"),
            (0, None) => "shorten retention, or let stopped jobs read their input".into(),
        };
        format!("node {}'s disk is full, so {effect}: {advice}", node.id)
    }

    /// What the least of the full disks holds.
    pub(super) fn least_full_disk_bytes(&self) -> Option<u64> {
        self.nodes.iter().filter(|it| it.disk_full).map(|it| it.disk_bytes).min()
    }
}

/// Whether one of a full node's shards refuses producers: its leader is full, or too few of its replicas are up and have room.
fn stops_producers(full: NodeId, shards: &[ShardStatus], nodes: &[NodeStatus]) -> bool {
    let has_room = |id: &&NodeId| nodes.iter().any(|it| it.id == id.0 && it.up && !it.disk_full);
    shards.iter().filter(|shard| shard.replicas.contains(&full)).any(|shard| {
        shard.leader == Some(full)
            || 2 * shard.replicas.iter().filter(has_room).count() <= shard.replicas.len()
    })
}

/// A warning that names the largest stream, if that could be much of a full disk that holds `disk_bytes`.
pub(super) async fn largest_stream_warning(
    client: &Client,
    catalog: &Catalog,
    disk_bytes: Option<u64>,
) -> Option<String> {
    let mut largest = (disk_bytes? / TELLING_SHARE, None);
    let tags = Vec::from_iter(catalog.streams.values().flat_map(|stream| stream.tags()));
    let infos = client.survey(&tags).await.ok()?;
    let written_bytes = |infos: &[TagInfo]| infos.iter().map(|it| it.total_bytes).sum::<u64>();
    let mut streams = Vec::from_iter(infos.chunk_by(|a, b| a.tag.space() == b.tag.space()));
    streams.sort_by_cached_key(|it| Reverse(written_bytes(it)));
    for partitions in streams {
        if written_bytes(partitions) <= largest.0 {
            break;
        }
        let firsts = try_join_all(partitions.iter().map(|it| client.first(it))).await.ok()?;
        let kept = partitions.iter().zip(firsts);
        let kept = kept.filter_map(|(it, first)| it.total_bytes.checked_sub(first?.bytes_before));
        largest = largest.max((kept.sum(), Some(partitions[0].tag.space())));
    }
    let (size, name) = (ByteSize(largest.0), &catalog.stream_in(largest.1?)?.name);
    Some(format!(
        "the largest stream is {name}, with {size}. `tagline stream alter {name} --retention TIME` \
         frees its older records, once jobs have read them"
    ))
}

#[cfg(test)]
mod tests {
    use tagline_log::ShardId;

    use super::*;
    use crate::status::room::tests::node;

    /// Whether the full node 1 stops a shard on nodes 1 to 3, which have room (`+`), are full (`0`) or are down (`-`).
    fn stops(states: &str, leader: u32) -> bool {
        let nodes = Vec::from_iter(states.chars().zip(1..).map(|(state, id)| NodeStatus {
            id,
            up: state != '-',
            ..node(0, u64::from(state != '0'))
        }));
        let shard = ShardStatus {
            id: ShardId(1),
            leader: Some(NodeId(leader)),
            replicas: [1, 2, 3].map(NodeId).into(),
            in_sync: Vec::new(),
            wanted: Vec::new(),
            format: None,
            term: 1,
            records: 0,
            bytes: 0,
            fenced_appends: 0,
            clock_skew: None,
            clock_notice: None,
            mended: Vec::new(),
        };
        stops_producers(NodeId(1), &[shard], &nodes)
    }

    #[test]
    fn a_full_disk_stops_producers_only_if_it_leads_or_no_majority_has_room() {
        assert!(!stops("0++", 2) && !stops("0++0", 2));
        assert!(stops("0++", 1) && stops("0+0", 2) && stops("0+-", 2));
    }
}
