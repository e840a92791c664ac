//! Batches that could be taken for what they are not: for new, for a retry, or for another owner's.

use std::num::NonZeroU32;

use super::*;
use crate::RetryEvidence;

#[test]
fn forgetting_some_producers_lets_no_other_begin_a_partition_with_its_second_batch() {
    let mut shard = Shard::small(HERE);
    shard.forget();
    assert_eq!(shard.send(7, 1), Err(Refusal::UnknownProducer), "its id is below a forgotten one");
    assert_eq!(shard.send(200, 1), Err(Refusal::OutOfOrder));
    assert!([7, 200].iter().all(|&id| shard.send(id, 0).is_ok() && shard.send(id, 1).is_ok()));
}

#[test]
fn the_retry_of_a_forgotten_producer_is_not_stored_under_any_epoch_nor_on_another_shard() {
    let (mut old, mut new) = (Shard::small(HERE), Shard::small(THERE));
    (0..2).for_each(|batch| assert!(old.send_all(0, batch, 0..2).iter().all(Result::is_ok)));
    old.forget();
    old.epoch = 1;
    assert!(old.send(0, 0).is_ok(), "it is known again, on the other partition");
    let retry = |shard: &mut Shard| {
        for (epoch, batch) in [(0, 0), (0, 1), (1, 0)] {
            (shard.epoch, shard.declared_ms) = (epoch, 0);
            assert_eq!(shard.send_all(0, batch, 1..2), [Err(Refusal::MayBeStored)]);
        }
    };
    old.restart();
    retry(&mut old);

    let serial = Some(ProducerSequence { source: 0, epoch: 0, first: 0, owner: 0 });
    let own = PublishItem::new(Tag::local(THERE, 100, 9), 1, serial, &b"x"[..]);
    new.run(Command::Publish(vec![own])).unwrap();
    new.run(Command::Expect(move_of(2))).unwrap();
    let Ok(Answer::Sealed(handover)) = old.run(Command::Seal(move_of(2))) else { panic!() };
    new.run(Command::Adopt(handover)).unwrap();
    retry(&mut new);
}

#[test]
fn the_retry_of_a_forgotten_producer_does_not_get_in_by_being_merged_with_a_newer_batch() {
    let mut shard = Shard::small(HERE);
    shard.send(0, 0).unwrap();
    shard.forget();
    let part =
        |source| ProducerBatch::new(ProducerSequence { source, epoch: 0, first: 0, owner: 0 }, 2);
    let (parts, time_ms) = (vec![part(200), part(0)], shard.declared_ms);
    let merged = PublishItem { parts, time_ms, ..PublishItem::new(tag(0), 4, None, &b"x"[..]) };
    let sent_back = Answer::Published(vec![Err(Refusal::SendSingly)]);
    assert_eq!(shard.run(Command::Publish(vec![merged])), Ok(sent_back));
}

#[test]
fn old_records_are_taken_from_a_producer_that_cannot_have_been_forgotten() {
    let mut shard = Shard::small(HERE);
    shard.serve(100..180, 1);
    shard.now_ms = IDLE_MS - 1;
    shard.send(0, 0).unwrap();
    shard.now_ms += SWEEP_PAUSE_MS;
    assert_eq!(shard.send(100, 0), Err(Refusal::MayBeStored));
    assert!(shard.send_all(0, 0, 1..2)[0].is_ok(), "it has been known all along");
    assert!(shard.send(200, 0).is_ok(), "it is newer than all that were forgotten");
    shard.owner = 1;
    assert!(shard.send(100, 0).is_ok(), "none of its owner's was forgotten");
}

#[test]
fn no_producer_is_forgotten_while_there_is_room() {
    let mut shard = Shard::new(HERE);
    shard.serve(0..4000, 64);
    shard.now_ms = 100 * IDLE_MS;
    assert_eq!(shard.send(0, 0), Err(Refusal::AlreadyStored));
}

#[test]
fn a_retry_is_recognised_however_far_back_it_is_but_new_records_under_old_numbers_are_not() {
    let mut shard = Shard::new(HERE);
    (0..50).for_each(|batch| assert!(shard.send(0, batch).is_ok()));
    (0..45).for_each(|batch| assert_eq!(shard.send(0, batch), Err(Refusal::AlreadyStored)));
    let before_the_first = (1 << 30) - 1;
    assert_eq!(shard.send(0, before_the_first), Err(Refusal::OutOfOrder));
    shard.declared_ms += 1;
    assert_eq!(shard.send(0, 0), Err(Refusal::OutOfOrder));
}

#[test]
fn a_retry_is_recognised_across_the_wrap_and_a_batch_that_is_ahead_is_not_taken_for_one() {
    let part = |first, count| {
        ProducerBatch::new(ProducerSequence { source: 0, epoch: 0, first, owner: 0 }, count)
    };
    let (mut window, at, last) =
        (Window::EMPTY, Published { offset: 0, logged_ms: 0 }, i32::MAX as u32);
    window.record(part(0, last), 0, at);
    window.record(part(last, 2), 0, at);
    (1..10).for_each(|first| window.record(part(first, 1), 0, at));
    assert!(matches!(window.check(part(last, 2), 0), Ok(Verdict::Repeat(None))));
    assert!(matches!(window.check(part(11, 1), 0), Err(Refusal::OutOfOrder)));
}

#[test]
fn a_batch_that_starts_at_zero_because_the_numbers_have_wrapped_is_not_taken_for_a_new_count() {
    let part = |first, count| {
        let serial = ProducerSequence { source: 0, epoch: 0, first, owner: 0 };
        ProducerBatch {
            evidence: RetryEvidence {
                checksum: NonZeroU32::new(count),
                may_restart: true,
                ..RetryEvidence::NONE
            },
            ..ProducerBatch::new(serial, count)
        }
    };
    let (mut window, at) = (Window::EMPTY, Published { offset: 0, logged_ms: 0 });
    for (first, count) in [(0, 1 << 30), (1 << 30, 1 << 30), (0, 10), (10, 5)] {
        window.record(part(first, count), 0, at);
    }
    assert!(matches!(window.check(part(0, 10), 0), Ok(Verdict::Repeat(Some(_)))));
    let other_contents = ProducerBatch {
        evidence: RetryEvidence { checksum: NonZeroU32::new(1), ..part(0, 10).evidence },
        ..part(0, 10)
    };
    assert!(matches!(window.check(other_contents, 0), Err(Refusal::OutOfOrder)));
}

#[test]
fn one_owner_can_neither_use_the_ids_of_another_nor_take_its_room() {
    let mut shard = Shard::small(HERE);
    shard.serve(0..100, 1);
    assert_eq!(shard.send(100, 0), Err(FULL));
    shard.owner = 1;
    assert_eq!(shard.send(99, 0), Ok(200), "it is no retry of the other owner's batch");
    shard.serve(0..30, 1);
    shard.owner = 2;
    shard.serve(0..10, 1);
    shard.restart();
}

/// Sends a batch of one record whose contents have this checksum, as franz-go would.
pub(super) fn send_contents(shard: &mut Shard, (epoch, first): (u16, u32), checksum: u32) -> Fate {
    let serial = ProducerSequence { source: 0, epoch, first, owner: 0 };
    let part = ProducerBatch {
        evidence: RetryEvidence {
            checksum: checksum.try_into().ok(),
            may_restart: true,
            ..RetryEvidence::NONE
        },
        ..ProducerBatch::new(serial, 1)
    };
    let (parts, time_ms) = (vec![part], shard.declared_ms);
    publish(shard, PublishItem { parts, time_ms, ..PublishItem::new(tag(0), 1, None, &b"x"[..]) })
}

/// Sends records as librdkafka would. Each number is a record's checksum, and its time.
fn send_records(shard: &mut Shard, (epoch, first): (u16, u32), records: Range<u32>) -> Fate {
    publish(shard, item_of((epoch, first), records))
}

fn item_of((epoch, first): (u16, u32), records: Range<u32>) -> PublishItem<&'static [u8]> {
    let (serial, count) =
        (ProducerSequence { source: 0, epoch, first, owner: 0 }, records.len() as u32);
    let (first_ms, time_ms) = (records.start.into(), u64::from(records.end - 1));
    let checksums = Vec::from_iter(records.filter_map(NonZeroU32::new));
    let parts = vec![ProducerBatch {
        evidence: RetryEvidence { checksum: checksums.last().copied(), ..RetryEvidence::NONE },
        ..ProducerBatch::new(serial, count)
    }];
    let opening = (epoch > 0 && first == 0).then(|| EpochStart { first_ms, checksums }.into());
    PublishItem { parts, time_ms, opening, ..PublishItem::new(tag(0), count, None, &b"x"[..]) }
}

pub(super) fn publish(shard: &mut Shard, item: PublishItem<&[u8]>) -> Fate {
    let Ok(Answer::Published(fates)) = shard.run(Command::Publish(vec![item])) else { panic!() };
    fates[0].map(|at| at.offset)
}

#[test]
fn a_stored_batch_that_comes_again_under_a_new_epoch_is_not_refused_as_one_that_never_was() {
    let mut shard = Shard::new(HERE);
    assert_eq!(send_records(&mut shard, (0, 0), 1..4), Ok(0));
    let as_question = |records| PublishItem { is_repeat: true, ..item_of((1, 0), records) };
    assert_eq!(publish(&mut shard, as_question(1..4)), Err(Refusal::MayBeStored));
    assert_eq!(publish(&mut shard, as_question(4..6)), Err(Refusal::Forbidden));
}

/// Java splits a batch that is called too large, and the pieces have other checksums.
#[test]
fn a_stored_batch_that_comes_second_under_a_new_epoch_is_not_refused_as_one_that_never_was() {
    let mut shard = Shard::new(HERE);
    assert_eq!(send_records(&mut shard, (0, 0), 1..4), Ok(0));
    assert_eq!(send_records(&mut shard, (0, 3), 4..7), Ok(3));
    let mut ask = |serial, records| {
        publish(&mut shard, PublishItem { is_repeat: true, ..item_of(serial, records) })
    };
    assert_eq!(ask((1, 3), 4..7), Err(Refusal::MayBeStored));
    assert_eq!(ask((1, 6), 7..9), Err(Refusal::Forbidden));
    assert_eq!(ask((0, 3), 4..7), Ok(3));
}

/// The shard can learn that a topic is a job's output before the Kafka node does.
#[test]
fn a_stored_batch_that_comes_second_under_a_new_epoch_is_not_refused_as_closed() {
    let mut shard = Shard::new(HERE);
    assert_eq!(send_records(&mut shard, (0, 0), 1..4), Ok(0));
    assert_eq!(send_records(&mut shard, (0, 3), 4..7), Ok(3));
    close(&mut shard);
    assert_eq!(send_records(&mut shard, (1, 0), 1..4), Err(Refusal::MayBeStored));
    assert_eq!(send_records(&mut shard, (1, 3), 4..7), Err(Refusal::OutOfOrder));
    assert_eq!(send_records(&mut shard, (2, 0), 4..7), Err(Refusal::MayBeStored));
    assert_eq!(send_records(&mut shard, (3, 0), 7..9), Err(Refusal::Closed));
}

/// librdkafka groups its records afresh, so no checksum of a later batch need be a stored one's.
#[test]
fn stored_records_that_are_regrouped_under_a_new_epoch_are_not_refused_as_closed() {
    for (is_forgotten, retry) in [(false, Refusal::OutOfOrder), (true, Refusal::UnknownProducer)] {
        let shard = &mut Shard::small(HERE);
        assert_eq!(send_records(shard, (0, 0), 1..4), Ok(0));
        assert_eq!(send_records(shard, (0, 3), 4..7), Ok(3));
        if is_forgotten {
            shard.forget();
        }
        close(shard);
        // The first record has timed out, and the last is new.
        let mut send = |serial, records| {
            publish(shard, PublishItem { time_ms: u64::MAX, ..item_of(serial, records) })
        };
        assert_eq!(send((1, 0), 2..5), Err(Refusal::MayBeStored));
        assert_eq!(send((1, 3), 5..8), Err(retry), "two of its records can be read");
        assert_eq!(send((2, 0), 5..8), Err(Refusal::MayBeStored));
    }
}

#[test]
fn a_question_behind_the_first_of_an_epoch_is_compared_record_by_record() {
    let shard = &mut Shard::new(HERE);
    assert_eq!(send_records(shard, (0, 0), 1..4), Ok(0));
    assert_eq!(send_records(shard, (0, 3), 4..7), Ok(3));
    let mut ask = |first, records: Range<u32>| {
        let opening = item_of((1, 0), records.clone()).opening;
        publish(shard, PublishItem { is_repeat: true, opening, ..item_of((1, first), records) })
    };
    assert_eq!(ask(3, 5..8), Err(Refusal::MayBeStored));
    assert_eq!(ask(6, 8..11), Err(Refusal::Forbidden));
}

fn close(shard: &mut Shard) {
    let space = tag(0).space();
    let closed = Vec::from_iter(std::iter::once(space..space + 1)).into();
    let policy = crate::CatalogPolicy { version: 1, closed, ..Default::default() };
    shard.run(Command::Enforce(policy.into())).unwrap();
}

/// Has a small shard summarise producer 0.
fn summarise(shard: &mut Shard) {
    shard.now_ms += 1;
    shard.serve(1..20, 1);
}

#[test]
fn batches_that_come_again_under_a_new_epoch_are_neither_stored_nor_acknowledged() {
    let shard = &mut Shard::new(HERE);
    assert_eq!([0, 1].map(|nth| send_contents(shard, (0, nth), 10 + nth)), [Ok(0), Ok(1)]);
    assert_eq!(send_contents(shard, (1, 0), 10), Err(Refusal::MayBeStored));
    assert_eq!(send_contents(shard, (1, 1), 11), Err(Refusal::OutOfOrder));
    assert_eq!(send_contents(shard, (2, 0), 11), Err(Refusal::MayBeStored));
    assert_eq!(send_contents(shard, (3, 0), 12), Ok(2));
    assert_eq!(send_contents(shard, (3, 1), 12), Ok(3), "within an epoch the numbers decide");
}

#[test]
fn a_summarised_producers_retry_under_a_new_epoch_is_not_stored_again() {
    let shard = &mut Shard::small(HERE);
    send_contents(shard, (0, 0), 10).unwrap();
    summarise(shard);
    assert!(send_contents(shard, (1, 0), 10).is_err(), "the retry was stored again");
    shard.declared_ms += 1;
    assert!(send_contents(shard, (1, 0), 11).is_ok());
}

#[test]
fn a_retry_under_a_new_epoch_is_not_stored_again_however_its_records_are_grouped() {
    for (start, len) in (1..12).flat_map(|start| (3..12).map(move |len| (start, len))) {
        let shard = &mut Shard::new(HERE);
        for first in [0, 3, 6] {
            send_records(shard, (0, first), first + 1..first + 4).unwrap();
        }
        // Those before `start` have timed out, and those from 10 on were never stored.
        let fate = send_records(shard, (1, 0), start..start + len);
        assert_eq!(fate, if start < 10 { Err(Refusal::MayBeStored) } else { Ok(9) });
        assert_eq!(send_records(shard, (1, 0), start..start + len), fate, "when it is retried");
    }
}

#[test]
fn a_regrouped_retry_is_judged_by_its_first_time_where_checksums_cannot_tell() {
    let forget = |shard: &mut Shard| shard.forget();
    let write_on = |shard: &mut Shard| {
        summarise(shard);
        send_records(shard, (0, 3), 4..5).unwrap();
    };
    for lose_checksums in [summarise, forget, write_on] {
        let shard = &mut Shard::small(HERE);
        send_records(shard, (0, 0), 1..4).unwrap();
        lose_checksums(shard);
        assert_eq!(send_records(shard, (1, 0), 2..4), Err(Refusal::MayBeStored));
        assert_eq!(send_records(shard, (1, 0), 2..9), Err(Refusal::MayBeStored));
        assert!(send_records(shard, (2, 0), 9..12).is_ok());
    }
    let shard = &mut Shard::new(HERE);
    send_records(shard, (0, 0), 1..9).unwrap();
    let mut long = item_of((1, 0), 2..20);
    long.opening.as_mut().unwrap().checksums.truncate(4);
    assert_eq!(publish(shard, long), Err(Refusal::MayBeStored));
}

#[test]
fn an_absurd_time_shuts_nobody_out_if_a_plausible_one_is_given_for_it() {
    let absurd =
        || PublishItem { time_ms: u64::MAX / 2, plausible_ms: Some(3), ..item_of((0, 0), 1..4) };
    let shard = &mut Shard::small(HERE);
    publish(shard, absurd()).unwrap();
    summarise(shard);
    assert_eq!(publish(shard, absurd()), Err(Refusal::AlreadyStored));
    assert_eq!(send_records(shard, (1, 0), 3..5), Err(Refusal::MayBeStored));
    assert!(send_records(shard, (2, 0), 5..6).is_ok());
}

#[test]
#[should_panic(expected = "it is shut out")]
fn known_issue_one_time_in_the_future_shuts_a_summarised_producer_out_at_its_next_epoch() {
    let shard = &mut Shard::small(HERE);
    send_records(shard, (0, 0), u32::MAX - 1..u32::MAX).unwrap();
    summarise(shard);
    let mut fates = (1..100).map(|nth| send_records(shard, (nth as u16, 0), nth..nth + 1));
    assert!(fates.any(|fate| fate.is_ok()), "it is shut out");
}

#[test]
fn other_contents_at_sequence_zero_are_not_taken_for_a_retry() {
    let shard = &mut Shard::new(HERE);
    assert_eq!([10, 10].map(|it| send_contents(shard, (0, 0), it)), [Ok(0); 2]);
    for nth in 1..20 {
        assert_eq!(send_contents(shard, (0, 0), 99), Err(Refusal::OutOfOrder));
        assert_eq!(send_contents(shard, (0, nth), 10 + nth), Ok(nth.into()));
    }
    assert_eq!(send_contents(shard, (1, 0), 99), Ok(20));
}

#[test]
fn a_summarised_producer_that_counts_again_with_old_times_loses_no_record() {
    let shard = &mut Shard::small(HERE);
    send_contents(shard, (0, 0), 10).unwrap();
    summarise(shard);
    assert_eq!(send_contents(shard, (0, 0), 99), Err(Refusal::MayBeStored));
}

#[test]
fn a_summarised_producer_that_never_counts_again_is_told_that_its_first_batch_is_stored() {
    let shard = &mut Shard::small(HERE);
    send_records(shard, (0, 0), 1..4).unwrap();
    summarise(shard);
    assert_eq!(send_records(shard, (0, 0), 1..4), Err(Refusal::AlreadyStored));
}

#[test]
fn other_contents_at_a_later_sequence_are_not_taken_for_a_retry() {
    let shard = &mut Shard::new(HERE);
    assert_eq!([0, 1].map(|nth| send_contents(shard, (0, nth), 10 + nth)), [Ok(0), Ok(1)]);
    assert_eq!(send_contents(shard, (0, 1), 99), Err(Refusal::OutOfOrder));
}

#[test]
fn an_equal_first_batch_is_no_retry_once_a_second_is_stored() {
    let shard = &mut Shard::new(HERE);
    assert_eq!([0, 1].map(|nth| send_contents(shard, (0, nth), 10 + nth)), [Ok(0), Ok(1)]);
    assert_eq!(send_contents(shard, (0, 0), 10), Err(Refusal::OutOfOrder));
    assert_eq!(send_contents(shard, (0, 1), 11), Ok(1), "the second may still be retried");
}

/// Producer 0 idles until it is forgotten, beside those of `ahead`, which have declared a far time.
fn forget_beside(ahead: Range<u64>) -> Shard {
    let mut shard = Shard::small(HERE);
    shard.send(0, 0).unwrap();
    shard.declared_ms = u64::MAX / 2;
    shard.serve(ahead, 1);
    shard.declared_ms = 0;
    shard.forget();
    shard
}

#[test]
fn a_few_producers_with_times_in_the_future_do_not_shut_out_those_that_were_forgotten() {
    let mut shard = forget_beside(1..5);
    assert_eq!(shard.send(0, 1), Err(Refusal::UnknownProducer));
    shard.epoch = 1;
    assert!(shard.send(0, 0).is_ok());
}

#[test]
#[should_panic(expected = "it is refused until it is restarted")]
fn known_issue_many_producers_with_times_in_the_future_shut_out_those_that_were_forgotten() {
    let fate = forget_beside(1..15).send(0, 1);
    assert!(fate != Err(Refusal::MayBeStored), "it is refused until it is restarted");
}

#[test]
fn the_retry_of_a_forgotten_batch_with_a_time_in_the_future_is_not_stored_again() {
    let mut shard = forget_beside(1..15);
    shard.declared_ms = u64::MAX / 2;
    let slices = shard.state.counters.slices;
    (1..15).for_each(|source| _ = shard.send(source, 0));
    assert_eq!(shard.state.counters.slices, slices);
}
