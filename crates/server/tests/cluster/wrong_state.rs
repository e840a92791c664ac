//! What bad memory or a bug can still do, although replicas halt and compare their states.

use std::cell::Cell;
use std::rc::Rc;

use tagline_log::*;

use crate::halts::{flip, harm_checkpoint, is_a, stopped_shard};
use crate::three_nodes::{NODES, TAG, Trio};

/// Stands out in a checkpoint.
const PRODUCER: u64 = 0x1234_5678_9abc_def0;

#[test]
#[should_panic(expected = "a retry was served as a second record")]
fn known_issue_a_replica_that_has_diverged_serves_until_digests_are_compared() {
    let (mut trio, victim) = (Trio::new(), NODES[2]);
    let serial = Some(ProducerSequence { source: PRODUCER, epoch: 0, first: 0, owner: 0 });
    let click = || Command::Publish(vec![PublishItem::new(TAG, 1, serial, "click".into())]);
    trio.call(click());
    trio.run(300);
    trio.network = Box::new(|_, envelope| !is_a("Digest", envelope));
    harm_checkpoint(&mut trio, victim, |state| {
        assert!(flip(state, &postcard::to_stdvec(&PRODUCER).unwrap()));
    });
    trio.wait_for("it to be back", |trio| trio.replica(victim).role == Role::Follower);
    trio.call(click());
    trio.run(10);
    let served = trio.read(victim).unwrap_or_default();
    assert!(served.len() <= 1, "a retry was served as a second record");
}

#[test]
#[should_panic(expected = "the shard waits for an operator")]
fn known_issue_an_entry_that_no_replica_can_decode_stops_its_shard() {
    let (mut trio, _) = stopped_shard(0, &[]);
    trio.run(3000);
    assert!(trio.leader().is_some(), "the shard waits for an operator");
}

/// A shard whose one record is in no Raft log any more.
fn shard_to_be_copied() -> Trio {
    let mut trio = Trio::new();
    trio.publish("click");
    trio.run(2000);
    NODES.into_iter().for_each(|node| trio.cut_power(node));
    NODES.into_iter().for_each(|node| trio.start(node));
    trio.expect_everywhere(&["click"]);
    trio
}

#[test]
fn a_page_that_changes_on_its_way_is_copied_from_another_peer() {
    let (mut trio, is_changed) = (shard_to_be_copied(), Rc::new(Cell::new(false)));
    let has_flipped = is_changed.clone();
    trio.network = Box::new(move |_, envelope| {
        let mut bytes = format::encode(envelope);
        if !has_flipped.get() && is_a("Copied", envelope) && flip(&mut bytes, b"click") {
            *envelope = format::decode(&bytes).unwrap();
            has_flipped.set(true);
        }
        true
    });
    let topology = trio.node(NODES[0]).topology().clone();
    let topology = Topology { version: 2, raised_format: FORMAT, ..topology };
    NODES.into_iter().for_each(|node| trio.node(node).set_topology(topology.clone()));
    trio.run(100);
    trio.wipe(NODES[2]);
    trio.start(NODES[2]);
    trio.node(NODES[2]).set_topology(topology);
    trio.wait_for("a page to be changed", |_| is_changed.get());
    trio.expect_everywhere(&["click"]);
}

#[test]
#[should_panic(expected = "a changed slice was served")]
fn known_issue_a_copied_slice_that_changes_just_before_it_is_written_is_served() {
    let (mut trio, victim) = (shard_to_be_copied(), NODES[2]);
    trio.cut_power(victim);
    trio.publish("second");
    let slice = trio.read_slices(trio.leader().unwrap()).unwrap().pop().unwrap();
    let changed = Slice { data: "secund".into(), ..slice };
    trio.edit_disk(victim, |store, _| store.import(vec![changed]));
    (0..100).for_each(|_| trio.publish(&".".repeat(1000)));
    trio.run(2000);
    trio.start(victim);
    trio.run(3000);
    let served = trio.read(victim).unwrap_or_default();
    assert!(!served.contains(&"secund".into()), "a changed slice was served");
}
