//! What bad memory or a bug can still do, although replicas halt and compare their states.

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
