//! What a forced skip does to the entries after the one that it gives up.

use tagline_log::protocol::Inquiry;
use tagline_log::*;

use crate::halts::{halted_at, poisoning};
use crate::trio::{NODES, SHARD, TAG, Trio};

#[test]
#[should_panic(expected = "a record of a later entry is lost")]
fn known_issue_a_forced_skip_loses_records_that_were_numbered_after_those_of_its_entry() {
    let (mut trio, [leader, second, third]) = (Trio::new(), NODES);
    trio.network = poisoning(&[NODES[1], NODES[2]], false);
    for (first, text) in (0..).zip(["before", "poison", "after"]) {
        let serial = Some(Serial { source: 7, epoch: 0, first, owner: 0 });
        trio.call(Command::Publish(vec![Item::new(TAG, 1, serial, text.into())]));
    }
    trio.publish("unnumbered");
    assert_eq!(trio.read(leader).unwrap(), ["before", "poison", "after", "unnumbered"]);
    trio.run(200);
    trio.cut_power(leader);
    trio.network = Box::new(|_, _| true);
    let index = halted_at(&trio, second).unwrap();
    [second, third].into_iter().for_each(|node| trio.inquire(node, Inquiry::Skip(SHARD, index)));
    trio.call(Command::Advance(Stamp::ZERO));
    trio.run(100);
    let kept = trio.read(second).unwrap();
    assert_eq!(kept.last().unwrap(), "unnumbered");
    assert!(kept.contains(&"after".into()), "a record of a later entry is lost");
}
