//! Finding the compacted partitions that a plan may cost records from before their move.
//!
//! A partition's earlier homes keep those records until every replica of its new home has a copy. So only
//! a best log on an empty disk, or on an old copy of one, can lack them.

use std::collections::BTreeSet;

use futures::future::join_all;
use tagline_log::recovery::{Hop, MovedItem, Plan};
use tagline_log::{Client, Failure, ShardId, Stamp, Tag, TagInfo};
use tagline_metadata::Catalog;

/// Each such partition, behind the stopped shard that has lost its copy.
pub(super) async fn find(
    client: &Client,
    plan: &Plan,
    catalog: &Catalog,
) -> BTreeSet<(ShardId, Tag)> {
    let mut checks = Vec::new();
    for trail in plan.moves.trails() {
        for (nth, hop) in trail.iter().enumerate() {
            if let MovedItem::Tag(tag) = hop.item
                && catalog.stream_in(tag.space()).is_some_and(|it| it.cleanup.was_ever_compacted)
                && let Some(home) =
                    plan.shards.iter().find(|it| it.shard == hop.to && it.may_lose_tail)
            {
                let (hops, copied) = (trail[..=nth].to_vec(), home.compacted_arrivals.get(&tag));
                checks.push(async move {
                    let is_kept = is_kept(client, tag, &hops, copied.copied()).await;
                    (is_kept != Ok(true)).then_some((home.shard, tag))
                });
            }
        }
    }
    join_all(checks).await.into_iter().flatten().collect()
}

/// Whether the homes that `hops` have left still have all that is above `copied`.
async fn is_kept(
    client: &Client,
    tag: Tag,
    hops: &[Hop],
    copied: Option<Stamp>,
) -> Result<bool, Failure> {
    let mut whole = describe(client, hops[0].from, tag).await?;
    for hop in &hops[1..] {
        whole = whole.followed_by(describe(client, hop.from, tag).await?);
    }
    Ok(match (copied, whole.survivors.as_deref()) {
        (Some(through), _) => whole.trimmed <= through,
        (None, None) => whole.trimmed == Stamp::ZERO,
        (None, Some(copy)) => {
            whole.trimmed <= copy.through
                && describe(client, copy.tag.anchor(), copy.tag).await?.trimmed < copy.last
        }
    })
}

async fn describe(client: &Client, shard: ShardId, tag: Tag) -> Result<TagInfo, Failure> {
    client.describe(shard, vec![tag]).await?.pop().ok_or(Failure::Unknown)
}
