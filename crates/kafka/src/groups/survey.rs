//! What the log has of a shard's groups, for the console and the metrics. It needs no coordinator, so
//! any node can show every group.

use tagline_log::transaction::TransactionId;
use tagline_log::{Client, ShardId, Tag};
use tagline_metadata::Catalog;

use super::group_log::{GroupLogError, read_committed};
use super::{Committed, GroupMetadata, GroupStore, Partition};

/// One consumer group, as of its last rebalance and its last commit.
pub struct GroupSummary {
    /// Its id.
    pub name: String,
    /// How many members it has.
    pub members: usize,
    /// Its offset in each partition that still exists.
    pub offsets: Vec<(Tag, u64)>,
    /// The transactions whose offsets are not among those. One that has committed is here for up to a second or so.
    pub pending: Vec<TransactionId>,
}

/// Reads the groups that are kept on `shard`.
pub async fn survey_groups(
    client: &Client,
    catalog: &Catalog,
    shard: ShardId,
) -> Result<Vec<GroupSummary>, GroupLogError> {
    Ok(summarise(&read_committed(client, shard).await?, catalog))
}

pub(super) fn summarise(store: &GroupStore, catalog: &Catalog) -> Vec<GroupSummary> {
    let locate = |((_, partition), committed): (&Partition, &Committed)| {
        let tag = catalog.stream_in(committed.space)?.tag((*partition).try_into().ok()?)?;
        Some((tag, committed.offset.try_into().ok()?))
    };
    let summary = |(name, group): (&String, &GroupMetadata)| GroupSummary {
        name: name.clone(),
        members: group.members.len(),
        offsets: store.offsets(name).into_iter().flatten().filter_map(locate).collect(),
        pending: store
            .pending(name)
            .into_iter()
            .flat_map(|it| &it.0)
            .filter(|it| !it.1.offsets.is_empty())
            .map(|it| *it.0)
            .collect(),
    };
    store.rosters().map(summary).collect()
}
