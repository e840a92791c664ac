//! Topics that are deleted and made again, while their producers are summarised, moved and forgotten.

use super::doubts::publish;
use super::*;
use crate::RetryEvidence;

/// The space of the helpers' tags, and the one that their topic has once it is made again.
const OLD: u32 = 100;
const NEW: u32 = 101;

fn delete(shard: &mut Shard) {
    shard.run(Command::Retire(Vec::from_iter([OLD..OLD + 1, 200..201]).into())).unwrap();
}

fn part(source: u64, first: u32) -> ProducerBatch {
    ProducerBatch::new(ProducerSequence { source, epoch: 0, first, owner: 0 }, 1)
}

/// Sends a batch of one record to the topic that was made again.
fn send_to_new(shard: &mut Shard, source: u64, first: u32) -> Fate {
    let (parts, time_ms) = (vec![part(source, first)], shard.declared_ms);
    publish(
        shard,
        PublishItem {
            parts,
            time_ms,
            ..PublishItem::new(Tag::local(HERE, NEW, 0), 1, None, &b"x"[..])
        },
    )
}

#[test]
fn the_pairs_of_a_deleted_topic_do_not_keep_its_producers_out_of_the_new_one() {
    let shard = &mut Shard::new(HERE);
    shard.serve(0..MAX_PAIRS as u64 / 1000, 1000);
    delete(shard);
    shard.restart();
    shard.now_ms += SWEEP_PAUSE_MS;
    assert_eq!([0, 9000].map(|source| send_to_new(shard, source, 0)), [Ok(0), Ok(1)]);
    shard.restart();
}

#[test]
fn no_producer_is_forgotten_for_room_that_those_of_a_deleted_topic_take() {
    let shard = &mut Shard::small(HERE);
    send_to_new(shard, 0, 0).unwrap();
    shard.now_ms += 1;
    shard.serve(1..90, 1);
    delete(shard);
    shard.now_ms += IDLE_MS;
    assert_eq!(send_to_new(shard, 0, 0), Err(Refusal::AlreadyStored));
    assert!(shard.state.producer_table_percent() <= ROOMY_PERCENT);
    shard.restart();
}

#[test]
fn the_times_in_a_deleted_topic_shut_nobody_out_of_the_new_one() {
    let shard = &mut Shard::small(HERE);
    shard.declared_ms = u64::MAX / 2;
    shard.serve(0..90, 1);
    delete(shard);
    (shard.now_ms, shard.declared_ms) = (IDLE_MS, 0);
    assert_eq!(send_to_new(shard, 10, 0), Ok(0));
}

/// Producer 0 replays old records. A newer producer is forgotten meanwhile, and its topic is deleted.
fn known_all_along() -> Shard {
    let mut shard = Shard::small(HERE);
    shard.serve(100..180, 1);
    shard.now_ms = IDLE_MS - 1;
    shard.send(0, 0).unwrap();
    shard.now_ms += SWEEP_PAUSE_MS;
    assert_eq!(shard.send(100, 0), Err(Refusal::MayBeStored));
    delete(&mut shard);
    (200..215).for_each(|source| _ = send_to_new(&mut shard, source, 0).unwrap());
    shard.restart();
    shard
}

#[test]
fn a_producer_is_not_forgotten_early_because_its_topic_was_made_again() {
    assert_eq!(send_to_new(&mut known_all_along(), 0, 0), Ok(15));
}

#[test]
fn nor_is_it_forgotten_when_its_first_batch_for_the_new_topic_is_sent_back_unmerged() {
    let shard = &mut known_all_along();
    let item = PublishItem::new(Tag::local(HERE, NEW, 0), 2, None, &b"x"[..]);
    let merged = PublishItem { parts: vec![part(0, 0), part(214, 0)], ..item };
    assert_eq!(publish(shard, merged), Err(Refusal::SendSingly));
    shard.restart();
    assert_eq!(send_to_new(shard, 0, 0), Ok(15));
}

#[test]
fn a_deletion_costs_no_producer_what_is_known_of_it_on_another_topic() {
    let shard = &mut Shard::small(HERE);
    for source in 0..80 {
        shard.declared_ms = source;
        shard.serve(source..source + 1, 2);
        send_to_new(shard, source, 0).unwrap();
    }
    delete(shard);
    for idle_ms in [SWEEP_PAUSE_MS, IDLE_MS] {
        shard.now_ms += idle_ms;
        for source in 0..80 {
            shard.declared_ms = source;
            _ = send_to_new(shard, source, 0);
        }
        assert_eq!(shard.state.counters.slices, 3 * 80);
        shard.restart();
    }
}

#[test]
fn a_topic_that_was_made_again_takes_no_batch_for_a_retry_and_none_out_of_order() {
    let shard = &mut Shard::small(HERE);
    (0..3).for_each(|batch| _ = shard.send(0, batch).unwrap());
    delete(shard);
    assert_eq!(shard.send(0, 3), Err(Refusal::Retired(tag(0))));
    assert_eq!([4, 6].map(|first| send_to_new(shard, 0, first)), [Err(Refusal::OutOfOrder); 2]);
    assert_eq!(send_to_new(shard, 0, 0), Ok(0));
}

#[test]
fn a_producer_that_began_midway_has_no_retry_acknowledged_until_its_earlier_batches_are_long_over()
{
    let send = |shard: &mut Shard, first| {
        let parts = vec![ProducerBatch {
            evidence: RetryEvidence { may_begin_midway: true, ..RetryEvidence::NONE },
            ..part(0, first)
        }];
        publish(shard, PublishItem { parts, ..PublishItem::new(tag(0), 1, None, &b"x"[..]) })
    };
    let shard = &mut Shard::small(HERE);
    assert_eq!([5, 6, 8].map(|it| send(shard, it)), [Ok(0), Ok(1), Err(Refusal::OutOfOrder)]);
    // The second time, it has been summarised.
    for others in [1..20, 20..21] {
        shard.restart();
        assert_eq!([0, 4].map(|it| send(shard, it)), [Err(Refusal::OutOfOrder); 2]);
        assert_eq!([5, 6].map(|it| send(shard, it)), [Err(Refusal::MayBeStored); 2]);
        shard.serve(others, 1);
    }
    shard.now_ms += IDLE_MS;
    assert_eq!([7, 7].map(|it| send(shard, it)), [Ok(42); 2]);
}
