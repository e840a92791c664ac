//! Finding one group's committed offsets, none of which is older than an answered commit.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use kafka_protocol::ResponseError::{self, CoordinatorLoadInProgress};
use kafka_protocol::messages::TopicName;
use tagline_log::Tag;
use tokio::time::{Instant, timeout, timeout_at};

use crate::api::RequestContext;
use crate::api::deleted_topic_check::doubted_spaces;
use crate::api::list_offsets::describe;
use crate::broker::tag_of;
use crate::groups::{Committed, CoordinatorHandle, GroupStore, Partition};
use crate::partitions::log_start;

/// How long an answer waits to learn where its partitions end, if it can do without.
const REWIND_PATIENCE: Duration = Duration::from_secs(2);

/// The partitions of each topic, in order and without repeats.
pub type Wanted = BTreeMap<TopicName, Vec<i32>>;
pub type Offsets = BTreeMap<Partition, Committed>;

/// A search for the offsets that are wanted, or all, whose topics have been checked.
pub struct Lookup<'a> {
    group: &'a str,
    wanted: Option<&'a Wanted>,
    coordinator_handle: Arc<CoordinatorHandle>,
    doubted: BTreeSet<u32>,
    /// About how much it will copy, besides what is in proportion to the request.
    pub bytes: usize,
}

impl<'a> Lookup<'a> {
    pub async fn begin(
        call: &RequestContext<'_>,
        group: &'a str,
        wanted: Option<&'a Wanted>,
    ) -> Result<Self, ResponseError> {
        let coordinator_handle = call.caller.settled_coordinator(group).await?;
        let spaces = spaces_to_check(call, &coordinator_handle, group, wanted)?;
        let doubted = doubted_spaces(call, group, spaces).await?;
        let bytes = coordinator_handle.hastily(|coordinator, _| match wanted {
            None => coordinator.group_store().offset_bytes_of(group),
            Some(wanted) => named(coordinator.group_store(), group, wanted)
                .map(|(_, it)| it.metadata.len())
                .sum(),
        })?;
        Ok(Self { group, wanted, coordinator_handle, doubted, bytes })
    }

    /// Copies the offsets, and has them confirmed by the deadline. Offsets in a deleted stream do not
    /// carry over to a new one of its name. It also gives the partitions for which a transaction has sent offsets.
    pub async fn finish(
        self,
        call: &RequestContext<'_>,
        deadline: Option<Instant>,
    ) -> Result<(Offsets, BTreeSet<Partition>), ResponseError> {
        let Self { group, wanted, coordinator_handle, doubted, .. } = self;
        // These are taken first, so that a commit in between leaves no old offset that passes for stable.
        let unstable = coordinator_handle.hastily(|coordinator, _| {
            BTreeSet::from_iter(
                coordinator
                    .group_store()
                    .pending(group)
                    .into_iter()
                    .flat_map(|it| it.unstable().cloned()),
            )
        })?;
        let mut offsets = coordinator_handle.hastily(|coordinator, _| match wanted {
            None => coordinator.group_store().offsets(group).cloned().unwrap_or_default(),
            Some(wanted) => named(coordinator.group_store(), group, wanted)
                .map(|(partition, it)| (partition.clone(), it.clone()))
                .collect(),
        })?;
        match deadline {
            Some(at) => timeout_at(at, coordinator_handle.confirm())
                .await
                .or(Err(CoordinatorLoadInProgress))??,
            None => coordinator_handle.confirm().await?,
        }
        let catalog = call.broker.catalog();
        offsets.retain(|(topic, _), committed| {
            call.caller.may_see(topic) && !catalog.is_dead_space(committed.space)
        });
        if offsets.values().any(|committed| doubted.contains(&committed.space)) {
            return Err(CoordinatorLoadInProgress);
        }
        if let Some(wanted) = wanted
            && coordinator_handle
                .hastily(|coordinator, _| coordinator.may_have_lost_offsets(group))?
        {
            add_starts(call, wanted, &mut offsets).await.ok_or(CoordinatorLoadInProgress)?;
        }
        if call.caller.library.lock().checks_offsets_against_the_end() {
            let floor = coordinator_handle.hastily(|coordinator, _| coordinator.offset_floor())?;
            // A shard that is down must not keep the group from its other partitions.
            drop(timeout(REWIND_PATIENCE, rewind_from_last_gaps(call, floor, &mut offsets)).await);
        }
        Ok((offsets, unstable))
    }
}

/// Gives an offset in the gap after a partition's last record as that gap's start, which is the latest
/// offset. Both lead to the same records.
async fn rewind_from_last_gaps(call: &RequestContext<'_>, floor: u64, offsets: &mut Offsets) {
    let mut by_home = BTreeMap::<_, BTreeMap<_, _>>::new();
    for ((topic, partition), Committed { offset, .. }) in offsets {
        if (1..=floor as i64).contains(offset)
            && let Ok(tag) = tag_of(&call.caller.visible_stream(topic), *partition)
        {
            by_home.entry(call.broker.home(tag)).or_default().insert(tag, offset);
        }
    }
    let rewind = async |mut offsets: BTreeMap<Tag, &mut i64>| {
        let infos = describe(call.broker, offsets.keys().copied().collect()).await;
        for (tag, offset) in &mut offsets {
            if let Some(info) = infos.get(tag).filter(|it| **offset <= it.end_offset() as i64) {
                **offset = (info.written_end() as i64).min(**offset);
            }
        }
    };
    join_all(by_home.into_values().map(rewind)).await;
}

/// Gives each wanted partition that has no offset its first one. None if a shard does not answer.
async fn add_starts(
    call: &RequestContext<'_>,
    wanted: &Wanted,
    offsets: &mut Offsets,
) -> Option<()> {
    let mut lacking = BTreeMap::new();
    for (topic, partitions) in wanted {
        let stream = call.caller.visible_stream(topic);
        let keys = partitions.iter().map(|&it| (topic.to_string(), it));
        let keys = keys.filter(|key| !offsets.contains_key(key));
        lacking.extend(keys.filter_map(|key| Some((tag_of(&stream, key.1).ok()?, key))));
    }
    let infos = describe(call.broker, lacking.keys().copied().collect()).await;
    for (tag, key) in lacking {
        let info = infos.get(&tag)?;
        let offset = info.gaps.rewind(log_start(&call.broker.host.client, info).await.ok()?) as i64;
        let (space, metadata) = (tag.space(), String::new());
        offsets.insert(key, Committed { space, offset, unused_epoch: None, metadata });
    }
    Some(())
}

/// The spaces that the wanted offsets are in, or that a commit might put them in meanwhile.
fn spaces_to_check(
    call: &RequestContext<'_>,
    coordinator_handle: &CoordinatorHandle,
    group: &str,
    wanted: Option<&Wanted>,
) -> Result<BTreeSet<u32>, ResponseError> {
    let catalog = call.broker.catalog();
    let mut spaces: BTreeSet<_> = coordinator_handle.hastily(|coordinator, _| {
        let group_store = coordinator.group_store();
        let space_of = |((topic, _), it): (&Partition, &Committed)| {
            call.caller.may_see(topic).then_some(it.space)
        };
        match wanted {
            None => group_store.offsets(group).into_iter().flatten().filter_map(space_of).collect(),
            Some(wanted) => named(group_store, group, wanted).filter_map(space_of).collect(),
        }
    })?;
    let topics = wanted.into_iter().flat_map(Wanted::keys);
    spaces.extend(topics.filter_map(|topic| Some(call.caller.visible_stream(topic).ok()?.space)));
    spaces.retain(|&space| !catalog.is_dead_space(space));
    Ok(spaces)
}

/// Those of the wanted offsets that the group has.
fn named<'a>(
    group_store: &'a GroupStore,
    group: &str,
    wanted: &'a Wanted,
) -> impl Iterator<Item = (&'a Partition, &'a Committed)> + use<'a> {
    let stored = group_store.offsets(group);
    wanted.iter().flat_map(move |(topic, partitions)| {
        let mut key = (topic.to_string(), 0);
        partitions.iter().filter_map(move |&partition| {
            key.1 = partition;
            stored?.get_key_value(&key)
        })
    })
}
