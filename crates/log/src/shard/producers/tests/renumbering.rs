//! What the door knows of a batch's connection, and how that tells a renumbered retry from a new batch.

use std::num::NonZeroU32;

use super::doubts::{publish, send_contents};
use super::*;
use crate::ProducerConnection;
use crate::RetryEvidence;

/// Sends a batch of one record whose contents have this checksum, as Java would through this pipeline.
fn send_via(shard: &mut Shard, pipeline: u32, (epoch, first): (u16, u32), checksum: u32) -> Fate {
    let (serial, via) = (
        ProducerSequence { source: 0, epoch, first, owner: 0 },
        Some(ProducerConnection(pipeline)),
    );
    let parts = vec![ProducerBatch {
        evidence: RetryEvidence { checksum: checksum.try_into().ok(), via, ..RetryEvidence::NONE },
        ..ProducerBatch::new(serial, 1)
    }];
    publish(
        shard,
        PublishItem {
            parts,
            time_ms: shard.declared_ms,
            ..PublishItem::new(tag(0), 1, None, &b"x"[..])
        },
    )
}

/// Java goes on at a new leader while its earlier batches wait for an answer from the old one.
#[test]
fn the_last_five_batches_through_each_of_three_nodes_are_not_stored_again_under_a_new_epoch() {
    for (turns, len) in (1..7).flat_map(|turns| (1..8).map(move |len| (turns, len))) {
        let shard = &mut Shard::new(HERE);
        let later = (0..turns).flat_map(|turn| vec![2 + turn % 2; len]);
        let nodes = Vec::from_iter([1; 7].into_iter().chain(later));
        for (first, &node) in (0..).zip(&nodes) {
            send_via(shard, node, (0, first), 100 + first).unwrap();
        }
        for (first, node) in nodes.iter().enumerate() {
            if nodes[first..].iter().filter(|it| *it == node).count() <= 5 {
                let fate = send_via(shard, 3, (1, 0), 100 + first as u32);
                assert_eq!(fate, Err(Refusal::MayBeStored), "batch {first} of {nodes:?}");
            }
        }
        assert!(send_via(shard, 3, (1, 0), 101).is_ok(), "that one has had its answer");
    }
}

#[test]
fn a_batch_is_not_stored_again_however_many_other_pipelines_later_ones_have_gone_through() {
    for (batches, step_ms) in [(20, 0), (20, 1), (1000, 0), (1000, 1)] {
        let shard = &mut Shard::new(HERE);
        for first in 0..batches {
            shard.declared_ms = u64::from(first * step_ms);
            send_via(shard, 1 + first / 5, (0, first), 100 + first).unwrap();
        }
        shard.restart();
        for first in 0..batches {
            shard.declared_ms = u64::from(first * step_ms);
            let fate = send_via(shard, 4, (1, 0), 100 + first);
            assert_eq!(fate, Err(Refusal::MayBeStored), "it was stored twice");
        }
    }
}

/// The answer to the second was `REQUEST_TIMED_OUT`, which ended its pipeline. Up to four more were in it.
#[test]
fn a_batch_whose_tries_time_out_is_not_stored_again_however_many_are_stored_behind_it() {
    for (last_in_pipeline, batches) in (1..6).flat_map(|last| [7, 100].map(|it| (last, it))) {
        let shard = &mut Shard::new(HERE);
        for first in 0..batches {
            send_via(shard, u32::from(first > last_in_pipeline), (0, first), 100 + first).unwrap();
        }
        assert_eq!(send_via(shard, 1, (1, 0), 101), Err(Refusal::MayBeStored));
    }
}

#[test]
fn a_batch_is_not_stored_again_if_its_producer_was_summarised_and_has_stored_more() {
    let shard = &mut Shard::small(HERE);
    shard.declared_ms = 10;
    send_via(shard, 1, (0, 0), 100).unwrap();
    shard.now_ms += 1;
    shard.serve(1..20, 1);
    shard.declared_ms = 20;
    (1..9).for_each(|first| _ = send_via(shard, 2, (0, first), 100 + first).unwrap());
    shard.declared_ms = 10;
    assert_eq!(send_via(shard, 2, (1, 0), 100), Err(Refusal::MayBeStored), "it was stored twice");
    shard.declared_ms = 11;
    assert!(send_via(shard, 2, (1, 0), 200).is_ok());
}

/// A batch of one record whose checksum is as good as random.
fn distinct((epoch, first): (u16, u32), pipeline: u32) -> ProducerBatch {
    let checksum = crc_fast::crc32_iscsi(format!("{epoch} {first} {pipeline}").as_bytes());
    let (checksum, via) = (NonZeroU32::new(checksum), Some(ProducerConnection(pipeline)));
    ProducerBatch {
        evidence: RetryEvidence { checksum, via, ..RetryEvidence::NONE },
        ..ProducerBatch::new(ProducerSequence { source: 0, epoch, first, owner: 0 }, 1)
    }
}

/// How many of 1,000 new batches of this time could not begin an epoch.
fn refusals(window: &Window, time_ms: u64) -> usize {
    (0..1000).filter(|&nth| window.check(distinct((1, 0), nth), time_ms).is_err()).count()
}

/// The same, after each pipeline has had 20 batches, whose time is its number.
fn refusals_after(pipelines: u32, time_ms: u64) -> usize {
    let (mut window, at) = (Window::EMPTY, Published { offset: 0, logged_ms: 0 });
    for first in 0..20 * pipelines {
        window.record(distinct((0, first), 1 + first / 20), (1 + first / 20).into(), at);
    }
    refusals(&window, time_ms)
}

/// It reconnects every hour, and its times are those of its events. A few of those are years ahead.
#[test]
fn a_few_times_in_the_future_do_not_have_a_long_lived_producers_new_batches_taken_for_retries() {
    let logged_ms = |first: u32| u64::from(first) * 12 * 60_000;
    let time_ms = |first| logged_ms(first) + if first % 1000 == 7 { 1 << 38 } else { 0 };
    let mut window = Window::EMPTY;
    for first in 0..5000 {
        let at = Published { offset: first.into(), logged_ms: logged_ms(first) };
        window.record(distinct((0, first), first / 5), time_ms(first), at);
    }
    assert!(refusals(&window, logged_ms(5000)) < 10, "new batches are refused");
    // A batch that was merged with others was recorded with the latest of their times.
    for (first, own_ms) in (0..5000).flat_map(|it| [(it, time_ms(it)), (it, logged_ms(it))]) {
        let stored = distinct((0, first), first / 5);
        let retry = ProducerBatch {
            serial: ProducerSequence { epoch: 1, first: 0, ..stored.serial },
            ..stored
        };
        assert!(window.check(retry, own_ms).is_err(), "it was stored twice");
    }
}

#[test]
fn a_new_batch_is_taken_for_a_retry_only_after_many_pipelines_and_if_it_is_as_old_as_theirs() {
    assert_eq!(refusals_after(3, 0), 0);
    assert!(refusals_after(5, 0) < 10);
    assert_eq!(refusals_after(1000, 998), 0, "it is later than all but the last three pipelines");
}

#[test]
#[should_panic(expected = "new batches are refused")]
fn known_issue_a_new_batch_with_old_times_is_taken_for_a_retry_after_many_pipelines() {
    assert_eq!(refusals_after(100, 0), 0, "new batches are refused");
}

#[test]
fn an_equal_batch_begins_an_epoch_only_if_its_producer_is_done_with_all_that_is_stored() {
    let fate = |settled| {
        let shard = &mut Shard::new(HERE);
        assert_eq!([0, 1].map(|first| send_contents(shard, (3, first), 10)), [Ok(0), Ok(1)]);
        let serial = ProducerSequence { source: 0, epoch: 9, first: 0, owner: 0 };
        let parts = vec![ProducerBatch {
            evidence: RetryEvidence {
                checksum: NonZeroU32::new(10),
                settled,
                ..RetryEvidence::NONE
            },
            ..ProducerBatch::new(serial, 1)
        }];
        publish(shard, PublishItem { parts, ..PublishItem::new(tag(0), 1, None, &b"x"[..]) })
    };
    assert_eq!([Some((3, 2)), Some((4, 0))].map(fate), [Ok(2); 2]);
    let too_early = [None, Some((2, 2)), Some((3, 0)), Some((3, 1))];
    assert_eq!(too_early.map(fate), [Err(Refusal::MayBeStored); 4]);
}

#[test]
fn after_one_refusal_an_unnamed_clients_batch_is_a_retry_only_if_it_is_equal_in_full() {
    let fate = |whole, exact_before| {
        let shard = &mut Shard::new(HERE);
        let mut send = |epoch, whole, exact_before| {
            let part =
                ProducerBatch::new(ProducerSequence { source: 0, epoch, first: 0, owner: 0 }, 1);
            let (checksum, second_checksum) = (NonZeroU32::new(10), NonZeroU32::new(whole));
            let parts = vec![ProducerBatch {
                evidence: RetryEvidence {
                    checksum,
                    second_checksum,
                    exact_before,
                    ..RetryEvidence::NONE
                },
                ..part
            }];
            publish(shard, PublishItem { parts, ..PublishItem::new(tag(0), 1, None, &b"x"[..]) })
        };
        assert_eq!(send(3, 20, None), Ok(0));
        send(9, whole, exact_before)
    };
    assert_eq!(fate(21, Some(4)), Ok(1));
    assert_eq!(
        [fate(21, None), fate(21, Some(3)), fate(20, Some(4))],
        [Err(Refusal::MayBeStored); 3]
    );
}
