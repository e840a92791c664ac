//! Making sure that a topic in this node's catalog has not been deleted, before a group's offsets in
//! it are saved or given out. The client may mean a new topic of that name.
//!
//! A deletion is confirmed only once it is in the control shard's log, and *every* shard of the topic
//! has retired it. So any one of those shards can say that none has been confirmed, and the check
//! fails only if they are all silent.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use kafka_protocol::ResponseError::{self, NotCoordinator};
use parking_lot::Mutex;
use tagline_log::{ShardId, Tag, TagInfo};
use tagline_metadata::Catalog;
use tokio::time::timeout;

use super::RequestContext;
use super::silent_shards::SilentShards;
use crate::Host;
use crate::groups::shard_of;
use crate::host::PATIENCE;
use crate::partitions::ask_in_lots;

/// How long a shard other than the group's own gets to answer.
const OTHER_SHARD_PATIENCE: Duration = Duration::from_secs(1);

/// Those of the streams' spaces that may have been deleted before this was called.
pub async fn doubted_spaces(
    call: &RequestContext<'_>,
    group: &str,
    spaces: BTreeSet<u32>,
) -> Result<BTreeSet<u32>, ResponseError> {
    let (host, catalog) = (&call.broker.host, call.broker.catalog());
    let own = shard_of(&catalog, group);
    let ask = |shard, tags| async move {
        let patience = if shard == own { PATIENCE } else { OTHER_SHARD_PATIENCE };
        timeout(patience, are_deleted(host, shard, tags)).await.ok()?
    };
    tokio::select! {
        doubted = check(&catalog, own, &call.caller.silent_shards, spaces, ask) => Ok(doubted),
        () = call.broker.lead_lost(own) => Err(NotCoordinator),
    }
}

/// For each tag, whether `shard` knows that its stream has been deleted.
async fn are_deleted(host: &Host, shard: ShardId, tags: Vec<Tag>) -> Option<Vec<bool>> {
    if shard != ShardId::CONTROL {
        let infos = host.client.describe(shard, tags).await.ok()?;
        return Some(infos.iter().map(TagInfo::is_retired).collect());
    }
    let catalog = host.confirmed_catalog().await.ok()?;
    Some(tags.iter().map(|tag| catalog.is_dead_space(tag.space())).collect())
}

/// Asks one shard about each space, and all the others about a space whose first shard was silent.
async fn check<F: Future<Output = Option<Vec<bool>>>>(
    catalog: &Catalog,
    own: ShardId,
    silent: &Mutex<SilentShards>,
    mut unanswered: BTreeSet<u32>,
    ask: impl Fn(ShardId, Vec<Tag>) -> F,
) -> BTreeSet<u32> {
    let (mut deleted, mut failed) = (BTreeSet::new(), BTreeSet::new());
    for shards_at_once in [1, usize::MAX] {
        let asked = Instant::now();
        let may_ask = |&(shard, _): &(ShardId, Tag)| {
            !failed.contains(&shard) && (shard == own || silent.lock().may_ask(shard, asked))
        };
        let questions = Vec::from_iter(unanswered.iter().flat_map(|&space| {
            witnesses(catalog, own, space).into_iter().filter(may_ask).take(shards_at_once)
        }));
        let ask_lot = |shard, lot: Vec<(ShardId, Tag)>| {
            let answer = ask(shard, lot.iter().map(|it| it.1).collect());
            async move { (shard, lot, answer.await) }
        };
        for (shard, lot, answer) in ask_in_lots(questions, |it| it.0, ask_lot).await {
            let Some(answer) = answer else {
                failed.insert(shard);
                silent.lock().note(shard, asked, Instant::now());
                continue;
            };
            for ((_, tag), is_deleted) in lot.into_iter().zip(answer) {
                unanswered.remove(&tag.space());
                deleted.extend(is_deleted.then_some(tag.space()));
            }
        }
    }
    &deleted | &unanswered
}

/// The shards that would know of a space's deletion, each with a tag to ask it about. The group's own
/// comes first, since the request needs that one anyway, and the control shard last.
fn witnesses(catalog: &Catalog, own: ShardId, space: u32) -> Vec<(ShardId, Tag)> {
    let tags = catalog.stream_in(space).into_iter().flat_map(|stream| stream.tags());
    let mut homes = BTreeMap::new();
    for tag in tags {
        homes.entry(catalog.home(tag)).or_insert(tag);
    }
    let control = (ShardId::CONTROL, Tag::local(ShardId::CONTROL, space, 0));
    homes.remove_entry(&own).into_iter().chain(homes).chain([control]).collect()
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::future::ready;

    use futures::FutureExt;
    use tagline_metadata::{Change, Retention, Stream};

    use super::*;

    const OWN: u16 = 1;
    const CONTROL: u16 = ShardId::CONTROL.0;
    /// The spaces of a topic on shards 2 and 3, of one on shard 2, and of one on shard 2 and the group's.
    const WIDE: u32 = 100;
    const NARROW: u32 = 101;
    const NEAR: u32 = 102;

    fn catalog() -> Catalog {
        let mut catalog = Catalog::default();
        for (space, homes) in [(WIDE, &[2, 3][..]), (NARROW, &[2]), (NEAR, &[2, OWN])] {
            let stream = Stream {
                cleanup: Default::default(),
                has_append_time: false,
                inert_settings: Default::default(),
                name: format!("topic-{space}"),
                space,
                homes: homes.iter().copied().map(ShardId).collect(),
                retention: Retention::DEFAULT,
                max_batch_bytes: None,
                owner: None,
                former_owner: None,
                is_size_asked_for: false,
                bare_type: None,
                filled_tables: Default::default(),
            };
            catalog.apply(&Change::Stream(stream.into()));
        }
        catalog
    }

    /// The spaces that are doubted, and the shards that were asked.
    fn checked(
        silent: &Mutex<SilentShards>,
        spaces: &[u32],
        deleted: &[u32],
        down: &[u16],
    ) -> (Vec<u32>, Vec<u16>) {
        let asked = RefCell::new(Vec::new());
        let ask = |shard: ShardId, tags: Vec<Tag>| {
            asked.borrow_mut().push(shard.0);
            let answers = tags.iter().map(|tag| deleted.contains(&tag.space())).collect();
            ready((!down.contains(&shard.0)).then_some(answers))
        };
        let (catalog, spaces) = (catalog(), spaces.iter().copied().collect());
        let doubted = check(&catalog, ShardId(OWN), silent, spaces, ask).now_or_never().unwrap();
        (Vec::from_iter(doubted), asked.take())
    }

    fn doubted(deleted: &[u32], down: &[u16]) -> Vec<u32> {
        checked(&Mutex::default(), &[WIDE, NARROW, NEAR], deleted, down).0
    }

    #[test]
    fn a_deleted_topic_never_passes_whichever_shards_are_silent() {
        for bits in 0..16 {
            let down = Vec::from_iter((0..4).filter(|shard| bits >> shard & 1 == 1));
            for space in [WIDE, NARROW, NEAR] {
                assert!(doubted(&[space], &down).contains(&space), "{space} without {down:?}");
            }
        }
    }

    #[test]
    fn a_live_topic_is_doubted_only_if_all_its_shards_and_the_control_shard_are_silent() {
        for down in [&[][..], &[CONTROL], &[2], &[2, 3], &[CONTROL, 3]] {
            assert_eq!(doubted(&[], down), [0; 0], "without {down:?}");
        }
        assert_eq!(doubted(&[], &[CONTROL, 2]), [NARROW]);
        assert_eq!(doubted(&[NARROW], &[2]), [NARROW]);
    }

    #[test]
    fn only_the_groups_own_shard_is_asked_if_it_has_a_partition_of_the_topic() {
        assert_eq!(checked(&Mutex::default(), &[NEAR], &[], &[2]), (vec![], vec![OWN]));
    }

    /// The previous coordinator had a newer catalog.
    #[test]
    fn the_control_shard_is_asked_about_a_topic_that_this_node_has_never_heard_of() {
        assert_eq!(checked(&Mutex::default(), &[200], &[200], &[]), (vec![200], vec![CONTROL]));
    }

    /// Otherwise heartbeats would wait behind a queue of commits that each take a second.
    #[test]
    fn a_silent_shard_is_passed_over_for_a_while_unless_it_is_the_groups_own() {
        let (mut silent, far_ahead) = (SilentShards::default(), Instant::now() + 1000 * PATIENCE);
        [OWN, 2].into_iter().for_each(|shard| silent.note(ShardId(shard), far_ahead, far_ahead));
        let (doubted, asked) = checked(&silent.into(), &[WIDE, NARROW, NEAR], &[], &[]);
        assert_eq!((doubted, asked), (vec![], vec![CONTROL, OWN, 3]));

        let (silent, start) = (Mutex::default(), Instant::now());
        checked(&silent, &[NARROW], &[], &[2]);
        assert!(!silent.lock().may_ask(ShardId(2), start));
    }
}
