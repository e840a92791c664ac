//! Fetch: a long poll that is woken by the commit.
//!
//! Only committed records exist here, so both isolation levels read alike, and data is right even
//! from a deposed leader. What such a leader could get wrong is an absence. So "there is nothing
//! new" and "that offset is out of range" are said only once the shard's true leader has agreed.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use kafka_protocol::ResponseError::{self, *};
use kafka_protocol::messages::fetch_response::{FetchableTopicResponse, PartitionData};
use kafka_protocol::messages::{FetchRequest, FetchResponse};
use tagline_batch::batches;
use tagline_log::{ShardId, Tag};
use tokio::time::sleep;

use super::{Call, code_of, millis};
use crate::door::{Door, tag_of};
use crate::partitions::{Allowance, Standing, read_from};

const MAX_ANSWER_BYTES: usize = 16 << 20;
const MAX_PARTITION_BYTES: usize = 4 << 20;
const MAX_WAIT: Duration = Duration::from_secs(30);
/// How many partitions' history one fetch reads at a time.
const CONCURRENT_READS: usize = 8;

/// One partition of a request.
struct Want {
    tag: Result<Tag, ResponseError>,
    offset: u64,
    max_bytes: usize,
    /// None until the partition has a tail.
    standing: Option<Standing>,
    /// The end, as the shard's leader gave it during this request.
    confirmed_end: Option<u64>,
    records: Bytes,
}

pub async fn serve(call: &Call<'_>, request: FetchRequest) -> FetchResponse {
    // Session 0 in every answer declines fetch sessions, so no client should name one.
    if request.session_id != 0 {
        return FetchResponse::default().with_error_code(FetchSessionIdNotFound.code());
    }
    let mut wants = resolve(call.door, &request);
    let max_wait = millis(request.max_wait_ms).min(MAX_WAIT);
    wait(call, &mut wants, request.min_bytes.max(0) as usize, max_wait).await;
    let max_bytes = (request.max_bytes.max(0) as usize).min(MAX_ANSWER_BYTES);
    gather(call.door, &mut wants, Budget { bytes: max_bytes, is_untouched: true }).await;

    let mut wants = wants.into_iter();
    let topics = request.topics.into_iter().map(|topic| {
        let answers = topic.partitions.iter().zip(&mut wants);
        let answers = answers.map(|(it, want)| want.answer().with_partition_index(it.partition));
        FetchableTopicResponse::default().with_partitions(answers.collect()).with_topic(topic.topic)
    });
    FetchResponse::default().with_responses(topics.collect())
}

fn resolve(door: &Door, request: &FetchRequest) -> Vec<Want> {
    let mut wants = Vec::new();
    for topic in &request.topics {
        let stream = door.stream(&topic.topic);
        wants.extend(topic.partitions.iter().map(|partition| {
            let offset = u64::try_from(partition.fetch_offset).map_err(|_| OffsetOutOfRange);
            Want {
                tag: tag_of(stream.as_deref(), partition.partition)
                    .and_then(|it| offset.and(Ok(it))),
                offset: offset.unwrap_or(0),
                max_bytes: (partition.partition_max_bytes.max(0) as usize).min(MAX_PARTITION_BYTES),
                standing: None,
                confirmed_end: None,
                records: Bytes::new(),
            }
        }));
    }
    wants
}

/// Returns once there is something to tell: enough data, an error, or that time is up.
async fn wait(call: &Call<'_>, wants: &mut [Want], min_bytes: usize, max_wait: Duration) {
    let (door, news) = (call.door, &call.caller.news);
    let mut leading = door.host.leading.clone();
    let mut time_up = std::pin::pin!(sleep(max_wait));
    let mut is_time_up = min_bytes == 0;
    loop {
        {
            let (led, mut tails) = (leading.borrow_and_update(), door.tails.view());
            for want in wants.iter_mut() {
                match want.tag {
                    Ok(tag) if led.contains_key(&tag.anchor()) => {
                        want.standing = tails.watch(tag, want.offset, news);
                    }
                    Ok(_) => want.tag = Err(NotLeaderOrFollower),
                    Err(_) => {}
                }
            }
        }
        if wants.iter().any(Want::is_in_doubt) {
            confirm(door, wants, Want::is_in_doubt).await;
            continue;
        }
        let ready = wants.iter().map(|want| want.tag.ok().and(want.standing?.ready_bytes));
        // An error, history to read, or a tail that has just ended is no reason to wait.
        let Some(ready_bytes) = ready.sum::<Option<usize>>() else { return };
        let is_confirmed = || wants.iter().all(|want| want.confirmed_end.is_some());
        if ready_bytes >= min_bytes.max(1) || is_time_up && (ready_bytes > 0 || is_confirmed()) {
            return;
        }
        tokio::select! {
            biased;
            () = news.notified() => {}
            Ok(()) = leading.changed() => {}
            () = &mut time_up, if !is_time_up => {
                is_time_up = true;
                // What was confirmed before the wait is old news by now.
                wants.iter_mut().for_each(|want| want.confirmed_end = None);
            }
            () = confirm(door, wants, |want| want.confirmed_end.is_none()), if is_time_up => {}
        }
    }
}

/// Asks each shard's leader where the chosen partitions end.
async fn confirm(door: &Door, wants: &mut [Want], is_chosen: impl Fn(&Want) -> bool) {
    let mut shards = BTreeMap::<ShardId, Vec<(Tag, &mut Want)>>::new();
    for want in wants.iter_mut().filter(|want| is_chosen(want)) {
        if let Ok(tag) = want.tag {
            shards.entry(tag.anchor()).or_default().push((tag, want));
        }
    }
    join_all(shards.into_iter().map(|(shard, wants)| confirm_on(door, shard, wants))).await;
}

async fn confirm_on(door: &Door, shard: ShardId, wants: Vec<(Tag, &mut Want)>) {
    let ends = door.tails.confirm(shard, wants.iter().map(|(tag, _)| *tag).collect()).await;
    let mut ends = ends.into_iter().flatten();
    for (_, want) in wants {
        want.confirmed_end = ends.next();
        match want.confirmed_end {
            None => want.tag = Err(NotLeaderOrFollower),
            Some(end) if want.offset > end => want.tag = Err(OffsetOutOfRange),
            Some(_) => {}
        }
    }
}

/// What is left of the size of an answer.
struct Budget {
    bytes: usize,
    /// The first batch is sent whatever its size, or its reader could never pass it.
    is_untouched: bool,
}

impl Budget {
    fn allowance(&self, want: &Want) -> Allowance {
        let first_batch_bytes = if self.is_untouched { usize::MAX } else { self.bytes };
        Allowance { bytes: want.max_bytes.min(self.bytes), first_batch_bytes }
    }

    fn spend(&mut self, bytes: usize) {
        self.bytes = self.bytes.saturating_sub(bytes);
        self.is_untouched &= bytes == 0;
    }
}

/// History goes first. A tail that gets no turn becomes history, so nothing starves.
async fn gather(door: &Door, wants: &mut [Want], mut budget: Budget) {
    let mut reads = Vec::new();
    for (index, want) in wants.iter().enumerate() {
        if let (Ok(tag), Some(Standing { end, ready_bytes: None })) = (want.tag, want.standing) {
            let max_bytes = want.max_bytes.min(budget.bytes);
            let read = read_from(&door.host.client, tag, want.offset, end, max_bytes);
            reads.push(async move { (index, read.await) });
        }
    }
    let mut reads = futures::stream::iter(reads).buffered(CONCURRENT_READS);
    while let Some((index, read)) = reads.next().await {
        let want = &mut wants[index];
        let Ok(mut records) = read.inspect_err(|&error| want.tag = Err(error)) else { continue };
        let (allowance, mut taken) = (budget.allowance(want), 0);
        for len in batches(&records).map(|batch| batch.as_bytes().len()) {
            if !allowance.admits(taken, len) {
                break;
            }
            taken += len;
        }
        records.truncate(taken);
        want.records = records.into();
        budget.spend(taken);
        if taken == 0 || budget.bytes == 0 {
            break;
        }
    }

    let tails = door.tails.view();
    for want in wants {
        let allowance = budget.allowance(want);
        if let (Ok(tag), Some(Standing { end, ready_bytes: Some(1..) })) =
            (want.tag, &mut want.standing)
            && let Some((records, newer_end)) = tails.copy(tag, want.offset, allowance)
        {
            budget.spend(records.len());
            (want.records, *end) = (records, newer_end.max(*end));
        }
    }
}

impl Want {
    /// Whether it has no tail yet, or asks for more than the tail knows of.
    fn is_in_doubt(&self) -> bool {
        let is_known = self.standing.is_some_and(|standing| self.offset <= standing.end);
        self.tag.is_ok() && !is_known && self.confirmed_end.is_none()
    }

    fn answer(self) -> PartitionData {
        let end = self.standing.map(|standing| standing.end).max(self.confirmed_end);
        let end = end.filter(|_| self.tag.is_ok()).map_or(-1, |end| end as i64);
        PartitionData::default()
            .with_error_code(code_of(&self.tag))
            .with_high_watermark(end)
            .with_last_stable_offset(end)
            .with_records(Some(self.records))
    }
}
