//! What `status` says about moves that the catalog lists as made, but that a shard has lost.

use std::collections::BTreeSet;

use tagline_log::{Client, ShardId, TagInfo};

use crate::Catalog;

/// One warning for each stream with such a partition. Shards that do not answer prove nothing.
pub(super) async fn warnings(client: &Client, catalog: &Catalog) -> Vec<String> {
    let tags = catalog.streams.values().flat_map(|stream| stream.tags());
    let moved = Vec::from_iter(tags.filter(|&tag| catalog.times_moved(tag) > 0));
    let trails = client.trace(&moved).await.unwrap_or_default();
    let broken = moved.iter().zip(trails).filter(|(tag, it)| !leads_to(it, catalog.home(**tag)));
    let streams = broken.filter_map(|(tag, _)| Some(&catalog.stream_in(tag.space())?.name));
    let warning = |name| {
        format!(
            "a partition of stream {name} was moved, and one of its shards has lost that move. Its \
             producers are refused until `tagline recover` has made the move again"
        )
    };
    BTreeSet::from_iter(streams).into_iter().map(warning).collect()
}

/// Whether the shards lead a reader to `home`, each going on at the offset where the last one ended.
fn leads_to(trail: &[(ShardId, TagInfo)], home: ShardId) -> bool {
    let Some(moves) = trail.iter().position(|&(shard, _)| shard == home) else { return false };
    let compacted_below = trail[moves].1.survivors.as_ref().map_or(0, |it| it.offsets.end);
    // Survivors, or their expiry, account for offsets whose slices a recovered home has lost.
    let accounted_below = compacted_below.max(trail[moves].1.expired_below);
    trail.windows(2).take(moves).all(|homes| {
        let [(_, old), (_, new)] = [&homes[0], &homes[1]];
        let end = old.last.map_or(0, |last| last.end_offset()).max(old.arrival_offset);
        (end..=old.gaps.skip(end.max(accounted_below))).contains(&new.arrival_offset)
    })
}
