//! OffsetCommit: answered once the offsets are on a majority of disks.
//!
//! A position that a restore has undone is saved as the offset at which the log was cut. Not every
//! consumer checks a position that it takes over, and one that did not would skip records.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::time::Instant;

use futures::StreamExt;
use kafka_protocol::ResponseError::{self, CoordinatorLoadInProgress, OffsetMetadataTooLarge};
use kafka_protocol::messages::offset_commit_response::{
    OffsetCommitResponsePartition, OffsetCommitResponseTopic,
};
use kafka_protocol::messages::{OffsetCommitRequest, OffsetCommitResponse};
use tagline_control::Right;
use tagline_log::{ShardId, Stamp, Tag};

use super::deletions::doubted_spaces;
use super::list_offsets::describe;
use super::{Call, Library, code_of};
use crate::door::{PATIENCE, tag_of};
use crate::groups::{Committed, Identity, Partition, Seat};
use crate::leader_epoch::{batch_epoch, is_a_batchs};
use crate::partitions::end_of_epoch;

const MAX_METADATA_BYTES: usize = 4096;
const CONCURRENT_SEARCHES: usize = 256;
/// How far the stamps of a partition's shard may be ahead of those of the group's.
const SKEW_S: i32 = 60;

type Positions = BTreeMap<Partition, (Tag, Committed)>;

/// When each shard last left one of a connection's checks unanswered. A check holds up all that comes
/// after it, heartbeats too, so such a shard is not asked again for as long as a check can wait.
#[derive(Default)]
pub struct SilentShards(BTreeMap<ShardId, Instant>);

impl SilentShards {
    pub fn may_ask(&self, shard: ShardId, now: Instant) -> bool {
        self.0.get(&shard).is_none_or(|&since| now >= since + PATIENCE)
    }

    /// The pauses of other shards begin again too, or two of them could take turns for ever.
    pub fn note(&mut self, shard: ShardId, asked: Instant, now: Instant) {
        self.0.retain(|_, since| asked < *since + PATIENCE);
        self.0.values_mut().for_each(|since| *since = now);
        self.0.insert(shard, now);
    }
}

pub async fn serve(call: &Call<'_>, request: OffsetCommitRequest) -> OffsetCommitResponse {
    // With too early an epoch, a successor would go back and read records again.
    let keeps_epochs = call.caller.library.lock().commits_true_epochs();
    // Of a partition that is named several times, only the last offset is saved.
    let (mut offsets, mut checks) = (BTreeMap::new(), Vec::new());
    for topic in &request.topics {
        let stream = call.caller.stream(Right::Read, &topic.name);
        for partition in &topic.partitions {
            let metadata = partition.committed_metadata.as_deref().unwrap_or_default();
            let tag = match metadata.len() {
                ..=MAX_METADATA_BYTES => tag_of(&stream, partition.partition_index),
                _ => Err(OffsetMetadataTooLarge),
            };
            if let Ok(tag) = tag {
                let (space, offset) = (tag.space(), partition.committed_offset);
                // A leader's epoch may be from before a restore. Java would then ignore every leader.
                let batch_epoch = Some(partition.committed_leader_epoch)
                    .filter(|&it| keeps_epochs && is_a_batchs(it));
                let committed = Committed { space, offset, batch_epoch, metadata: metadata.into() };
                let key = (topic.name.to_string(), partition.partition_index);
                offsets.insert(key, (tag, committed));
            }
            checks.push(tag);
        }
    }
    let committed = commit(call, &request, offsets).await;
    let outcome = |tag: Tag| match &committed {
        // Every client tries again after this, and stays with its coordinator.
        Ok(unchecked) if unchecked.contains(&tag) => Err(CoordinatorLoadInProgress),
        Ok(_) => Ok(()),
        Err(error) => Err(*error),
    };

    let mut checks = checks.into_iter();
    let topics = request.topics.into_iter().map(|topic| {
        let answers = topic.partitions.iter().zip(&mut checks).map(|(partition, check)| {
            OffsetCommitResponsePartition::default()
                .with_partition_index(partition.partition_index)
                .with_error_code(code_of(&check.and_then(outcome)))
        });
        OffsetCommitResponseTopic::default()
            .with_partitions(answers.collect())
            .with_name(topic.name)
    });
    OffsetCommitResponse::default().with_topics(topics.collect())
}

/// Gives the partitions whose offsets were left out, because they could not be checked.
async fn commit(
    call: &Call<'_>,
    request: &OffsetCommitRequest,
    mut offsets: Positions,
) -> Result<BTreeSet<Tag>, ResponseError> {
    let who = Identity {
        member: &request.member_id,
        instance: request.group_instance_id.as_deref(),
        generation: request.generation_id_or_member_epoch,
    };
    let (group, user) = (&request.group_id, call.caller.user());
    let seat = call.caller.seat(group)?;
    // kafka-python's tool for resetting a group changes only the offset in what OffsetFetch gave it.
    // A consumer that has run through a restore keeps its position, and does not ask on its new connection.
    if who.generation < 0
        && *call.caller.library.lock() == Library::KafkaPython
        && call.caller.has_asked_for_offsets.load(Ordering::Relaxed)
    {
        drop_inherited_epochs(&seat, group, &mut offsets)?;
    }
    let mut unchecked = move_back_to_cuts(call, &seat, group, &mut offsets).await?;
    let tags = || offsets.values().map(|&(tag, _)| tag);
    let doubted = doubted_spaces(call, group, tags().map(|tag| tag.space()).collect()).await?;
    unchecked.extend(tags().filter(|tag| doubted.contains(&tag.space())));
    seat.surely(|coordinator, now| {
        // If the topic has been deleted since the check, its successor may have an offset by now.
        let catalog = call.door.catalog();
        let tags = offsets.values().map(|&(tag, _)| tag);
        unchecked.extend(tags.filter(|tag| catalog.is_dead_space(tag.space())));
        let checked = offsets.into_iter().filter(|(_, (tag, _))| !unchecked.contains(tag));
        let offsets = checked.map(|(partition, (_, committed))| (partition, committed)).collect();
        coordinator.commit(now, group, user, who, offsets)
    })
    .await??;
    Ok(unchecked)
}

/// Takes the epoch off each position that is ahead of the saved one, and yet names the same epoch.
fn drop_inherited_epochs(
    seat: &Seat,
    group: &str,
    offsets: &mut Positions,
) -> Result<(), ResponseError> {
    seat.hastily(|coordinator, _| {
        let saved = coordinator.ledger().offsets(group);
        for (partition, (_, new)) in offsets {
            let Some(old) = saved.and_then(|it| it.get(partition)) else { continue };
            if old.batch_epoch == new.batch_epoch && old.offset < new.offset {
                new.batch_epoch = None;
            }
        }
    })
}

/// Lowers each offset that a restore may have undone to the end of its epoch. Gives the partitions
/// whose leaders did not say where that is.
async fn move_back_to_cuts(
    call: &Call<'_>,
    seat: &Seat,
    group: &str,
    offsets: &mut Positions,
) -> Result<BTreeSet<Tag>, ResponseError> {
    let Some(cold_start) = seat.cold_start else { return Ok(BTreeSet::new()) };
    let doubted: Vec<_> = seat.hastily(|coordinator, _| {
        let saved = coordinator.ledger().offsets(group);
        let doubted = offsets.iter_mut().filter_map(|(partition, (tag, new))| {
            let epoch = epoch_in_doubt(new, saved.and_then(|it| it.get(partition)), cold_start)?;
            Some((*tag, epoch, &mut new.offset))
        });
        doubted.collect()
    })?;
    let (silent, now) = (&call.caller.silent_shards, Instant::now());
    let may_ask = |tag: &Tag| silent.lock().may_ask(call.door.home(*tag), now);
    let asked = BTreeSet::from_iter(doubted.iter().map(|it| it.0).filter(may_ask));
    let infos = &describe(call.door, asked.clone()).await;
    let questions = Vec::from_iter(doubted.iter().map(|&(tag, epoch, _)| (tag, epoch)));
    let searches = questions.into_iter().map(|(tag, epoch)| async move {
        end_of_epoch(&call.door.host.client, infos.get(&tag)?, epoch).await.ok()
    });
    let ends: Vec<_> =
        futures::stream::iter(searches).buffered(CONCURRENT_SEARCHES).collect().await;
    let mut unchecked = BTreeSet::new();
    for ((tag, _, offset), end) in doubted.into_iter().zip(ends) {
        match end {
            Some(end) => *offset = (*offset).min(end as i64),
            None => _ = unchecked.insert(tag),
        }
    }
    for &tag in unchecked.intersection(&asked) {
        silent.lock().note(call.door.home(tag), now, Instant::now());
    }
    Ok(unchecked)
}

/// The epoch of a position, if a restore may have undone it. One that is saved already is sound,
/// since a restore that undid it would have undone its commit too.
fn epoch_in_doubt(new: &Committed, saved: Option<&Committed>, cold_start: Stamp) -> Option<i32> {
    let position = |it: &Committed| (it.space, it.offset, it.batch_epoch);
    let is_saved = saved.map(position) == Some(position(new));
    new.batch_epoch.filter(|&epoch| !is_saved && epoch <= batch_epoch(cold_start) + SKEW_S)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Otherwise commits that come more often than a check gives up would queue without end.
    #[test]
    fn a_shard_that_left_a_check_unanswered_is_left_alone_for_as_long_as_that_took() {
        let (mut silent, start) = (SilentShards::default(), Instant::now());
        silent.note(ShardId(1), start, start);
        let may_ask = |(shard, later)| silent.may_ask(ShardId(shard), start + later);
        let asked = [(1, PATIENCE / 2), (2, PATIENCE / 2), (1, PATIENCE)].map(may_ask);
        assert_eq!(asked, [false, true, true]);
    }

    /// The second lost its leader while the first was being asked.
    #[test]
    fn two_silent_shards_do_not_take_turns_at_holding_up_a_connection() {
        let (mut silent, start) = (SilentShards::default(), Instant::now());
        let at = |turn| start + PATIENCE * turn;
        let may_ask = |it: &SilentShards, turn| [1, 2].map(|id| it.may_ask(ShardId(id), at(turn)));
        silent.note(ShardId(1), at(0), at(1));
        silent.note(ShardId(2), at(1), at(2));
        assert_eq!(may_ask(&silent, 2), [false, false]);
        assert_eq!(may_ask(&silent, 3), [true, true]);
        silent.note(ShardId(1), at(3), at(4));
        assert_eq!(may_ask(&silent, 4), [false, true], "one that is back is held off");
    }

    /// Any other commit must not wait for its partition's leader, which may be down.
    #[test]
    fn only_a_new_position_among_records_from_before_the_cold_start_is_checked() {
        let cold_start = Stamp(1_800_000_000 * 1_000_000_000);
        let at = |offset, seconds_later: i32| {
            let batch_epoch = Some(batch_epoch(cold_start) + seconds_later);
            Committed { space: 70, offset, batch_epoch, metadata: String::new() }
        };
        let is_checked = |new| epoch_in_doubt(&new, Some(&at(5, -9)), cold_start).is_some();
        assert_eq!([at(6, -9), at(5, -10), at(6, SKEW_S)].map(is_checked), [true; 3]);
        let without_epoch = Committed { batch_epoch: None, ..at(6, 0) };
        assert_eq!([at(5, -9), at(6, SKEW_S + 1), without_epoch].map(is_checked), [false; 3]);
    }
}
