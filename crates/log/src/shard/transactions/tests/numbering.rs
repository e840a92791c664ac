//! Producers that use their sequence numbers again, skip some, or send a batch late.

use std::num::NonZeroU32;

use super::*;
use crate::RetryEvidence;

const MAY_NOT_BE_FIRST: Refusal = Refusal::Transaction(TransactionRefusal::MayNotBeFirst(()));

impl Shard {
    /// Stages one letter for `A`, as a broker does. `is_retry` says that it has come again after a refusal.
    fn offer(
        &mut self,
        first: u32,
        text: &'static str,
        is_retry: bool,
        not_before: u64,
    ) -> Result<u64, Refusal> {
        let serial = ProducerSequence { source: 1, epoch: 0, first, owner: OWNER };
        let mut item = PublishItem::new(A, 1, Some(serial), text.into());
        item.parts[0].evidence = RetryEvidence {
            checksum: NonZeroU32::new(text.as_bytes()[0].into()),
            may_reuse_numbers: true,
            may_begin_midway: is_retry,
            ..RetryEvidence::NONE
        };
        self.send(Command::Stage(
            Stage::new(OWNER, FIRST.producer, vec![item]).not_before(not_before),
        ))
    }

    /// One whose first transaction has staged "a" and "b", and whose second is open.
    fn in_second(is_first_committed: bool) -> Self {
        let mut shard = Self::with_slot(&[A]);
        assert_eq!([shard.offer(0, "a", false, 0), shard.offer(1, "b", false, 0)], [Ok(0), Ok(1)]);
        _ = if is_first_committed { shard.publish(FIRST) } else { shard.abort(FIRST) };
        let header =
            SlotHeader { last_aborted: (!is_first_committed).then_some(0), ..header(OWNER) };
        shard.slot(SECOND, SlotStep::Open { header, tags: vec![A] }).unwrap();
        shard
    }
}

#[test]
fn after_an_abort_a_batch_is_staged_whatever_its_numbers_and_even_if_it_has_the_same_records() {
    for (first, text) in [(0, "a"), (1, "b"), (1, "x"), (7, "x")] {
        let mut shard = Shard::in_second(false);
        assert_eq!(shard.offer(first, text, false, 1), Err(MAY_NOT_BE_FIRST));
        assert_eq!([true, false].map(|is_retry| shard.offer(first, text, is_retry, 1)), [Ok(0); 2]);
        shard.publish(SECOND);
        assert_eq!(shard.text(A), text);
    }
}

#[test]
fn but_only_if_it_was_sent_after_that_abort() {
    let mut shard = Shard::in_second(false);
    assert_eq!(shard.offer(2, "c", false, 0), Err(TransactionRefusal::MayBeAborted(0).into()));
    assert_eq!(shard.offer(2, "d", false, 1), Ok(0));
}

#[test]
fn after_a_commit_neither_a_late_copy_nor_a_batch_that_has_overtaken_another_is_taken() {
    let mut shard = Shard::in_second(true);
    assert_eq!(shard.offer(1, "b", false, 0), Err(MAY_NOT_BE_FIRST));
    assert_eq!(shard.offer(3, "d", true, 0), Err(Refusal::OutOfOrder));
    assert_eq!(shard.offer(2, "c", false, 0), Ok(2));
}

#[test]
fn other_records_under_the_numbers_of_a_staged_batch_are_refused() {
    let mut shard = Shard::with_slot(&[A]);
    let told = ["a", "x", "a"].map(|text| shard.offer(0, text, false, 0));
    assert_eq!(told, [Ok(0), Err(Refusal::OutOfOrder), Ok(0)]);
}

#[test]
fn a_producer_that_the_shard_does_not_know_goes_on_with_its_count() {
    let mut shard = Shard::with_slot(&[A]);
    let told = [false, true].map(|is_retry| shard.offer(9, "a", is_retry, 0));
    assert_eq!(told, [Err(MAY_NOT_BE_FIRST), Ok(0)]);
}

#[test]
fn a_transaction_goes_on_through_the_change_to_format_23() {
    let mut shard = Shard::with_slot(&[A]);
    shard.state.format = 22;
    shard.register(1, None).unwrap();
    shard.open(FIRST).unwrap();
    shard.stage(A, 0, "a").unwrap();
    shard.decide(FIRST, false);
    assert_eq!(format::needed_for(&shard.state), 22);

    shard.state.format = 23;
    let told =
        [(0, "a"), (1, "b"), (1, "b")].map(|(first, text)| shard.offer(first, text, false, 0));
    assert_eq!(told, [Ok(0), Ok(1), Ok(1)]);
    shard.publish(FIRST);
    shard.open_slot(SECOND, &[A]).unwrap();
    assert_eq!((shard.text(A), shard.offer(2, "c", false, 0)), ("ab".into(), Ok(2)));
}
