//! What the door knows of a batch's connection, and how that tells a renumbered retry from a new batch.

use std::num::NonZeroU32;

use super::doubts::{publish, send_contents};
use super::*;

/// Sends a batch of one record whose contents have this checksum, as Java would through this node.
fn send_via(shard: &mut Shard, node: u32, (epoch, first): (u16, u32), checksum: u32) -> Fate {
    let (serial, via) = (Serial { source: 0, epoch, first, owner: 0 }, Some(NodeId(node)));
    let parts = vec![Part { checksum: checksum.try_into().ok(), via, ..Part::new(serial, 1) }];
    publish(shard, Item { parts, ..Item::new(tag(0), 1, None, &b"x"[..]) })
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
#[should_panic(expected = "it was stored twice")]
fn known_issue_a_batch_is_stored_again_if_later_ones_have_gone_through_three_other_nodes() {
    let shard = &mut Shard::new(HERE);
    for first in 0..20 {
        send_via(shard, 1 + first / 5, (0, first), 100 + first).unwrap();
    }
    assert!(send_via(shard, 4, (1, 0), 104).is_err(), "it was stored twice");
}

/// Java's answer to the second may have been `REQUEST_TIMED_OUT`, while those behind it were acknowledged.
#[test]
#[should_panic(expected = "it was stored twice")]
fn known_issue_a_batch_is_stored_again_if_five_later_ones_have_gone_through_its_node() {
    let shard = &mut Shard::new(HERE);
    for first in 0..7 {
        send_via(shard, 1, (0, first), 100 + first).unwrap();
    }
    assert!(send_via(shard, 1, (1, 0), 101).is_err(), "it was stored twice");
}

#[test]
fn an_equal_batch_begins_an_epoch_only_if_its_producer_is_done_with_all_that_is_stored() {
    let fate = |settled| {
        let shard = &mut Shard::new(HERE);
        assert_eq!([0, 1].map(|first| send_contents(shard, (3, first), 10)), [Ok(0), Ok(1)]);
        let serial = Serial { source: 0, epoch: 9, first: 0, owner: 0 };
        let parts = vec![Part { checksum: NonZeroU32::new(10), settled, ..Part::new(serial, 1) }];
        publish(shard, Item { parts, ..Item::new(tag(0), 1, None, &b"x"[..]) })
    };
    assert_eq!([Some((3, 2)), Some((4, 0))].map(fate), [Ok(2); 2]);
    let too_early = [None, Some((2, 2)), Some((3, 0)), Some((3, 1))];
    assert_eq!(too_early.map(fate), [Err(Refusal::MayBeStored); 4]);
}
