//! Producers that never take a new epoch and give each try a new time, as KafkaJS does.

use super::doubts::publish;
use super::*;
use crate::RetryEvidence;

fn send(shard: &mut Shard, first: u32) -> Fate {
    shard.declared_ms += 1;
    let part = ProducerBatch::new(ProducerSequence { source: 0, epoch: 0, first, owner: 0 }, 1);
    let (parts, time_ms) = (
        vec![ProducerBatch {
            evidence: RetryEvidence { may_begin_midway: true, ..RetryEvidence::NONE },
            ..part
        }],
        shard.declared_ms,
    );
    publish(shard, PublishItem { parts, time_ms, ..PublishItem::new(tag(0), 1, None, &b"x"[..]) })
}

fn shard_that_has(first: u32) -> Shard {
    let mut shard = Shard::small(HERE);
    assert_eq!(send(&mut shard, first), Ok(0));
    shard
}

#[test]
fn the_retry_of_one_that_was_forgotten_is_not_stored_again() {
    let shard = &mut shard_that_has(0);
    assert_eq!(send(shard, 1), Ok(1));
    shard.forget();
    assert_eq!(send(shard, 1), Err(Refusal::UnknownProducer));
}

#[test]
#[should_panic(expected = "it is refused until it is restarted")]
fn known_issue_nor_is_the_next_batch_of_one_that_was_forgotten() {
    let shard = &mut shard_that_has(0);
    shard.forget();
    assert!(send(shard, 1).is_ok(), "it is refused until it is restarted");
}

#[test]
fn a_batch_does_not_overtake_one_that_is_late() {
    let shard = &mut shard_that_has(0);
    assert_eq!([2, 1, 2].map(|it| send(shard, it)), [Err(Refusal::OutOfOrder), Ok(1), Ok(2)]);
}

#[test]
#[should_panic(expected = "it is refused until it is restarted")]
fn known_issue_one_is_refused_by_a_shard_that_was_restored_without_its_later_batches() {
    let shard = &mut shard_that_has(0);
    let backup = crate::format::encode(&shard.state);
    assert_eq!(send(shard, 1), Ok(1));
    shard.state = crate::format::decode(&backup).unwrap();
    assert!(send(shard, 2).is_ok(), "it is refused until it is restarted");
}

#[test]
#[should_panic(expected = "it is refused until it is restarted")]
fn known_issue_a_retry_is_refused_soon_after_beginning_midway() {
    assert_eq!(send(&mut shard_that_has(5), 5), Ok(0), "it is refused until it is restarted");
}
