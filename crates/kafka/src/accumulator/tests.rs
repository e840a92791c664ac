//! A queue's decisions, as its commands and its submissions' fates show them.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::quality::FixedState;
use tagline_batch::{Batch, BatchBuilder, Compression, Unpacker};
use tagline_log::{Failure, ProducerSequence, PublishItem, Published, Refusal, ShardId, Tag};
use tagline_metadata::Priority::{self, Bulk, Normal, Urgent};

use super::ProducedBatch;
use super::queue::{AppendResult, Queue, Submission};

pub(super) fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// One record, whose value starts with the producer's number and is `len` bytes long.
pub(super) fn batch(partition: u32, source: u64, len: usize) -> ProducedBatch {
    let (mut builder, mut data) = (BatchBuilder::default(), Vec::new());
    let mut value = source.to_string().into_bytes();
    value.resize(len, b' ');
    let headers = [("from", Some(&b"fleet"[..])), ("none", None)];
    builder.push_with_headers(1000 - source as i64, None, Some(&value), &headers);
    builder.finish(None, &mut data);
    ProducedBatch {
        tag: Tag::local(ShardId(1), 70, partition),
        count: 1,
        max_timestamp_ms: 1000 - source,
        evidence: tagline_log::RetryEvidence::NONE,
        opening: None,
        plausible_ms: None,
        serial: Some(ProducerSequence { source, epoch: 0, first: 0, owner: 0 }),
        is_repeat: false,
        is_input: false,
        may_recompress: false,
        compression: Compression::None,
        mergeable_bytes: Some(data.len()),
        data: data.into(),
    }
}

pub(super) fn submission(
    priority: Priority,
    batches: impl IntoIterator<Item = ProducedBatch>,
) -> Submission {
    let batches = batches.into_iter().collect();
    let (max_batch_bytes, patience) = (1 << 20, None);
    Submission {
        batches,
        priority,
        max_batch_bytes,
        patience,
        is_blocking: false,
        is_mixed: false,
        connection: 0,
    }
}

/// A queue in which producers 0 to `count` each have a batch for partition 0.
fn fleet(priority: Priority, count: u64) -> Queue<u64> {
    let mut queue = Queue::default();
    (0..count)
        .for_each(|source| queue.push(ms(0), submission(priority, [batch(0, source, 9)]), source));
    queue
}

pub(super) fn stored(offset: u64) -> Result<Published, Refusal> {
    Ok(Published { offset, logged_ms: 0 })
}

fn finished(queue: &mut Queue<u64>) -> Vec<(u64, AppendResult)> {
    std::iter::from_fn(|| queue.poll_finished()).map(|(source, fates)| (source, fates[0])).collect()
}

pub(super) fn sources(items: &[PublishItem]) -> Vec<Vec<u64>> {
    items.iter().map(|item| item.parts.iter().map(|part| part.serial.source).collect()).collect()
}

#[test]
fn merged_records_keep_all_that_they_had_and_each_producer_learns_its_own_offset() {
    let mut queue = fleet(Normal, 3);
    let items = queue.poll_command(ms(0)).unwrap();
    assert_eq!((sources(&items), items[0].count, items[0].time_ms), (vec![vec![0, 1, 2]], 3, 1000));
    let (merged, mut unpacker) = (Batch::parse(&items[0].data).unwrap(), Unpacker::new());
    unpacker.validate(merged).unwrap();
    for (source, record) in (0..).zip(unpacker.records(merged).unwrap().map(Result::unwrap)) {
        assert_eq!((record.timestamp_ms, record.key), (1000 - source, None));
        assert_eq!(record.value, Some(format!("{source:<9}").as_bytes()));
        assert_eq!(
            Vec::from_iter(record.headers()),
            [("from", Some(&b"fleet"[..])), ("none", None)]
        );
    }
    queue.handle_answer(ms(1), Ok(vec![stored(40)]));
    assert_eq!(finished(&mut queue), [(0, Ok(40)), (1, Ok(41)), (2, Ok(42))]);
}

#[test]
fn a_merged_batch_is_compressed_only_with_a_codec_that_all_its_producers_use() {
    use Compression::{Lz4, None, Zstd};
    let mut queue = Queue::default();
    for (partition, codecs) in (0..).zip([[Lz4, Lz4], [None, None], [Zstd, None], [Zstd, Lz4]]) {
        let batches =
            codecs.map(|compression| ProducedBatch { compression, ..batch(partition, 0, 9) });
        queue.push(ms(0), submission(Normal, batches), 0);
    }
    let items = queue.poll_command(ms(0)).unwrap();
    let codecs = items.iter().map(|item| Batch::parse(&item.data).unwrap().compression().unwrap());
    assert_eq!(Vec::from_iter(codecs), [Lz4, None, None, None]);
}

#[test]
fn small_batches_are_recompressed_together_only_if_each_may_be() {
    let merged = |may_recompress: [bool; 3]| {
        let batches =
            may_recompress.map(|it| ProducedBatch { may_recompress: it, ..batch(0, 0, 2000) });
        let mut queue = Queue::default();
        queue.push(ms(0), submission(Normal, batches), 0);
        queue.poll_command(ms(0)).unwrap().remove(0).data
    };
    let (stored, plain) = (merged([true; 3]), merged([true, false, true]));
    assert!(stored.len() < 500 && plain.len() > 6000, "{} and {}", stored.len(), plain.len());
    let restored = Unpacker::new().restore(Batch::parse(&stored).unwrap());
    assert_eq!(restored, Ok(Some(plain.to_vec())));
}

#[test]
fn only_a_jobs_input_that_is_not_urgent_and_is_all_json_becomes_columns() {
    let is_columnar = |priority, is_input, last: &str| {
        let batches = [r#"{"n":1}"#; 4].into_iter().chain([last]).map(|value| {
            let (mut builder, mut data) = (BatchBuilder::default(), Vec::new());
            builder.push(1000, None, Some(value.as_bytes()));
            builder.finish(None, &mut data);
            ProducedBatch { data: data.into(), is_input, ..batch(0, 0, 9) }
        });
        let mut queue = Queue::default();
        queue.push(ms(0), submission(priority, batches), 0);
        Batch::parse(&queue.poll_command(ms(0)).unwrap()[0].data).unwrap().is_columnar()
    };
    assert_eq!(
        [Urgent, Normal, Bulk].map(|it| is_columnar(it, true, r#"{"n":2}"#)),
        [false, true, true]
    );
    assert!(!is_columnar(Normal, false, r#"{"n":2}"#) && !is_columnar(Normal, true, r#"{"n":2"#));
}

#[test]
fn large_batches_and_those_without_numbers_are_not_merged_with_others_and_keep_their_places() {
    let mut queue = fleet(Normal, 2);
    let plain = ProducedBatch { serial: None, ..batch(0, 3, 9) };
    let batches = [batch(1, 9, 9), batch(0, 2, 5000), plain, batch(0, 4, 9), batch(0, 5, 9)];
    queue.push(ms(0), submission(Normal, batches), 2);
    let items = queue.poll_command(ms(0)).unwrap();
    assert_eq!(sources(&items), [vec![0, 1], vec![2], vec![], vec![4, 5], vec![9]]);
}

#[test]
fn parts_that_the_log_sends_back_go_singly_and_nothing_overtakes_them() {
    let mut queue = fleet(Normal, 2);
    queue.poll_command(ms(0)).unwrap();
    queue.push(ms(1), submission(Normal, [batch(0, 2, 9)]), 2);
    assert_eq!(queue.poll_command(ms(100)), None);
    queue.handle_answer(ms(100), Ok(vec![Err(Refusal::SendSingly)]));
    assert_eq!(sources(&queue.poll_command(ms(100)).unwrap()), [[0], [1], [2]]);
    queue.handle_answer(ms(101), Ok(vec![stored(7), stored(3), stored(8)]));
    assert_eq!(finished(&mut queue), [(0, Ok(7)), (1, Ok(3)), (2, Ok(8))]);
}

fn blocking(partition: u32, source: u64) -> Submission {
    Submission { is_blocking: true, ..submission(Normal, [batch(partition, source, 9)]) }
}

#[test]
fn a_blocked_producer_waits_for_a_merged_command_only_if_it_could_overtake_itself() {
    let is_sent = |partition, source| {
        let mut queue = fleet(Normal, 2);
        queue.poll_command(ms(0)).unwrap();
        queue.push(ms(1), blocking(partition, source), 2);
        queue.poll_command(ms(1)).is_some()
    };
    assert_eq!([is_sent(0, 2), is_sent(1, 1), is_sent(0, 1)], [true, true, false]);
}

/// The log sends back some merged items with the rest of their partitions' items, as it does for a retry.
#[test]
fn each_producers_batches_are_stored_in_order_whatever_is_hurried_or_sent_back() {
    let mut overtaking_commands = 0;
    for seed in 0..200_u64 {
        let mut draws = (0..).map(|it| FixedState::with_seed(seed).hash_one(it));
        let mut below = |limit: u64| draws.next().unwrap() % limit;
        let (mut queue, mut sent) = (Queue::default(), VecDeque::<Vec<PublishItem>>::new());
        let (mut numbered, mut next_to_store) = (BTreeMap::new(), BTreeMap::new());
        for now in (0..400).map(ms) {
            for _ in 0..if now < ms(200) { below(4) } else { 0 } {
                let (source, len) = (below(12), if below(8) == 0 { 5000 } else { 9 });
                let mut batch = batch(below(2) as u32, source, len);
                let count = numbered.entry((source, batch.tag)).or_insert(0);
                batch.serial.as_mut().unwrap().first = std::mem::replace(count, *count + 1);
                let is_blocking = below(2) == 0;
                queue.push(now, Submission { is_blocking, ..submission(Normal, [batch]) }, 0);
            }
            while let Some(items) = queue.poll_command(now) {
                overtaking_commands += sent.iter().flatten().any(|it| it.parts.len() > 1) as u32;
                sent.push_back(items);
            }
            let Some(items) = sent.pop_front_if(|_| below(2) == 0) else { continue };
            let mut sent_back = Vec::new();
            let fates = items.iter().map(|item| {
                if sent_back.contains(&item.tag) || item.parts.len() > 1 && below(3) == 0 {
                    sent_back.push(item.tag);
                    return Err(Refusal::SendSingly);
                }
                for ProducerSequence { source, first, .. } in item.parts.iter().map(|it| it.serial)
                {
                    let expected = next_to_store.insert((source, item.tag), first + 1);
                    assert_eq!(first, expected.unwrap_or(0), "seed {seed}");
                }
                stored(0)
            });
            queue.handle_answer(now, Ok(fates.collect()));
        }
        assert!(queue.is_empty() && next_to_store == numbered, "seed {seed}");
    }
    assert!(overtaking_commands > 1000, "{overtaking_commands}");
}

#[test]
fn a_command_that_may_have_been_stored_leaves_every_part_in_doubt() {
    let mut queue = fleet(Normal, 2);
    queue.poll_command(ms(0)).unwrap();
    queue.handle_answer(ms(1), Err(Failure::Unknown));
    assert_eq!(finished(&mut queue), [0, 1].map(|source| (source, Err(Failure::Unknown))));
    assert!(queue.is_empty());
}

#[test]
fn only_a_busy_stream_that_is_not_urgent_lingers_and_not_for_a_producer_that_it_blocks() {
    let due = |priority, earlier, is_blocking| {
        let mut queue = fleet(priority, earlier);
        let items = queue.poll_command(ms(0)).unwrap();
        queue.handle_answer(ms(1), Ok(vec![stored(0); items.len()]));
        queue.push(ms(1), Submission { is_blocking, ..submission(priority, [batch(0, 0, 9)]) }, 0);
        queue.due().unwrap()
    };
    assert_eq!(
        [Urgent, Normal, Bulk].map(|priority| due(priority, 100, false)),
        [0, 5, 10].map(ms)
    );
    assert_eq!([due(Bulk, 2, false), due(Bulk, 100, true)], [ms(0); 2]);
}

/// Producers each keep one large batch open, and send it again if it fails or takes 30 s. The log
/// takes a batch a second. Gives how many were acknowledged in the last five minutes of ten.
fn acknowledged_under_overload(producers: u64) -> usize {
    let (mut queue, large, patience) = (Queue::default(), batch(0, 0, 1_100_000), ms(30_000));
    let send = |queue: &mut Queue<(u64, Duration)>, producer, now| {
        let submission =
            Submission { patience: Some(patience), ..submission(Bulk, [large.clone()]) };
        queue.push(now, submission, (producer, now));
        now
    };
    let mut sent = Vec::from_iter((0..producers).map(|producer| send(&mut queue, producer, ms(0))));
    let (mut acknowledged, mut in_flight) = (0, 0);
    for now in (1..600).map(|second| ms(1000 * second)) {
        if in_flight > 0 {
            queue.handle_answer(now, Ok(vec![stored(0); in_flight]));
        }
        in_flight = queue.poll_command(now).map_or(0, |items| items.len());
        while let Some(((producer, at), fates)) = queue.poll_finished() {
            if sent[producer as usize] == at {
                acknowledged += usize::from(fates[0].is_ok() && now >= ms(300_000));
                sent[producer as usize] = send(&mut queue, producer, now);
            }
        }
        for (producer, at) in (0..).zip(&mut sent).filter(|(_, at)| now >= **at + patience) {
            *at = send(&mut queue, producer, now);
        }
    }
    acknowledged
}

#[test]
fn an_overloaded_log_is_not_kept_busy_with_batches_that_their_producers_have_given_up() {
    assert_eq!([10, 100].map(acknowledged_under_overload), [300; 2]);
}

#[test]
fn a_batch_that_has_waited_too_long_is_refused_unless_nobody_awaits_its_answer() {
    let mut queue = Queue::default();
    for (source, patience) in (0..).zip([Some(1000), None, Some(1000), Some(30_000)]) {
        let batches = [batch(0, source, 5000)];
        queue.push(
            ms(0),
            Submission { patience: patience.map(ms), ..submission(Normal, batches) },
            source,
        );
    }
    assert_eq!(sources(&queue.poll_command(ms(900)).unwrap()), [[1], [3]]);
    assert_eq!(finished(&mut queue), [0, 2].map(|source| (source, Err(Refusal::Busy.into()))));
}

#[test]
fn a_command_merges_a_bounded_amount_however_well_its_batches_were_compressed() {
    let (mut builder, mut data) = (BatchBuilder::new(Compression::Zstd), Vec::new());
    builder.push(0, None, Some(&[b' '; 4000]));
    let mergeable_bytes = Some(builder.size());
    builder.finish(None, &mut data);
    let tiny = ProducedBatch { data: data.into(), mergeable_bytes, ..batch(0, 0, 9) };
    let mut queue = Queue::default();
    queue.push(ms(0), submission(Normal, vec![tiny; 10_000]), 0);
    let records: u32 = queue.poll_command(ms(0)).unwrap().iter().map(|item| item.count).sum();
    assert!(records * 4000 <= 4 << 20, "{records} records of 4,000 bytes were merged at once");
}

#[test]
fn an_input_with_timestamps_far_ahead_is_not_merged_with_other_producers() {
    let mut queue = Queue::default();
    for (source, max_timestamp_ms) in (0..).zip([5, 9, 7_200_000, 7, 8]) {
        let batch = ProducedBatch { max_timestamp_ms, is_input: true, ..batch(0, source, 9) };
        queue.push(ms(0), submission(Normal, [batch]), source);
    }
    let items = queue.poll_command(ms(0)).unwrap();
    assert_eq!(sources(&items), [vec![0, 1], vec![2], vec![3, 4]]);
    assert!(items.iter().all(|item| item.is_input));
}

#[test]
fn a_numbered_batch_does_not_take_on_another_producers_time_in_the_future() {
    let mut queue = Queue::default();
    for (source, max_timestamp_ms) in (0..).zip([5, 9, u64::MAX / 2, 7, 8]) {
        let batch = ProducedBatch { max_timestamp_ms, ..batch(0, source, 9) };
        queue.push(ms(0), submission(Normal, [batch]), source);
    }
    assert_eq!(sources(&queue.poll_command(ms(0)).unwrap()), [vec![0, 1], vec![2], vec![3, 4]]);
}

#[test]
fn a_jobs_urgent_input_waits_behind_no_merge_unless_it_is_heavy() {
    let is_merged = |count| {
        let (mut queue, click) =
            (Queue::default(), ProducedBatch { is_input: true, ..batch(0, 0, 9) });
        queue.push(ms(0), submission(Urgent, vec![click; count]), 0);
        (queue.poll_command(ms(0)).unwrap().len() < count, queue.paused_until(ms(0)).is_some())
    };
    assert_eq!([100, 1000].map(is_merged), [(false, false), (true, true)]);
}
