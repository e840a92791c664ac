//! What a forced skip does to the entries after the one that it gives up. The first tests have a shard of format 22.

use tagline_log::protocol::NodeQuery;
use tagline_log::transaction::*;
use tagline_log::*;
use tagline_store::Entry;

use crate::halts::{flip, halted_at, is_a, poisoning};
use crate::three_nodes::{NODES, SHARD, TAG, Trio};

#[test]
fn a_forced_skip_loses_records_that_were_numbered_after_those_of_its_entry() {
    let (mut trio, [leader, second, third]) = (Trio::new(), NODES);
    trio.network = poisoning(&[NODES[1], NODES[2]], false);
    for (first, text) in (0..).zip(["before", "poison", "after"]) {
        let serial = Some(ProducerSequence { source: 7, epoch: 0, first, owner: 0 });
        trio.call(Command::Publish(vec![PublishItem::new(TAG, 1, serial, text.into())]));
    }
    trio.publish("unnumbered");
    assert_eq!(trio.read(leader).unwrap(), ["before", "poison", "after", "unnumbered"]);
    trio.run(200);
    trio.cut_power(leader);
    trio.network = Box::new(|_, _| true);
    let index = halted_at(&trio, second).unwrap();
    [second, third].into_iter().for_each(|node| trio.inquire(node, NodeQuery::Skip(SHARD, index)));
    trio.call(Command::Advance(Stamp::ZERO));
    trio.run(100);
    let kept = trio.read(second).unwrap();
    assert_eq!(kept, ["before", "unnumbered"]);
}

fn publish_numbered(trio: &mut Trio, texts: [&'static str; 3]) {
    for (first, text) in (0..).zip(texts) {
        let serial = Some(ProducerSequence { source: 7, epoch: 0, first, owner: 0 });
        trio.call(Command::Publish(vec![PublishItem::new(TAG, 1, serial, text.into())]));
    }
}

fn spoil_on_disk(trio: &mut Trio, node: NodeId) {
    rewrite_poison(trio, node, |_| {});
}

/// Flips a bit of the entry that holds "poison", and lets `harm` do more to it.
fn rewrite_poison(trio: &mut Trio, node: NodeId, harm: fn(&mut [u8])) {
    trio.edit_disk(node, |store, mut found| {
        let is_harmed = |entry: &mut Entry| {
            let mut data = entry.data.to_vec();
            let is_found = flip(&mut data, b"poison");
            if is_found {
                harm(&mut data);
            }
            entry.data = data.into();
            is_found
        };
        let first = found.entries.iter_mut().position(is_harmed).unwrap();
        store.append(SHARD, found.entries.split_off(first));
    });
}

/// No check of an entry as it arrives can prevent this.
#[test]
fn it_does_so_too_if_the_entry_was_damaged_between_its_arrival_and_the_disk() {
    let (mut trio, [leader, second, third]) = (Trio::new(), NODES);
    trio.run(300);
    publish_numbered(&mut trio, ["before", "poison", "after"]);
    NODES.into_iter().for_each(|node| trio.cut_power(node));
    for node in [second, third] {
        spoil_on_disk(&mut trio, node);
    }
    // The leader stays only to answer the polls of the others.
    trio.network = Box::new(|_, envelope| !is_a("State", envelope));
    NODES.into_iter().for_each(|node| trio.start(node));
    trio.wait_for("both to halt", |it| [second, third].iter().all(|&n| halted_at(it, n).is_some()));
    trio.cut_power(leader);
    let index = halted_at(&trio, second).unwrap();
    [second, third].into_iter().for_each(|node| trio.inquire(node, NodeQuery::Skip(SHARD, index)));
    trio.publish("unnumbered");
    let kept = trio.read(trio.leader().unwrap()).unwrap();
    assert_eq!(kept, ["before", "unnumbered"]);
}

/// Followers that refused every bad entry would leave this shard stuck, with nothing to skip.
#[test]
fn an_entry_that_is_bad_on_the_leader_before_anyone_else_has_it_can_be_skipped() {
    let (mut trio, leader) = (Trio::new(), NODES[0]);
    trio.publish("before");
    trio.run(300);
    let (term, index) = (trio.replica(leader).term, trio.replica(leader).applied + 1);
    NODES.into_iter().for_each(|node| trio.cut_power(node));
    let entry = Entry { term, index, kind: 0, data: "nonsense".into() };
    trio.edit_disk(leader, |store, _| store.append(SHARD, vec![entry]));
    NODES.into_iter().for_each(|node| trio.start(node));
    // The leader halts as soon as one follower has the entry, so the other may never get it.
    let halted = |trio: &Trio| NODES.iter().filter(|&&it| halted_at(trio, it).is_some()).count();
    trio.wait_for("a majority to halt", |trio| halted(trio) >= 2);
    NODES.into_iter().for_each(|node| trio.inquire(node, NodeQuery::Skip(SHARD, index)));
    trio.publish("after");
    trio.expect_everywhere(&["before", "after"]);
}

/// For each replica, once all have halted at one entry, whether it calls for `--force`.
fn doubts_once_all_halt(trio: &mut Trio) -> [bool; 3] {
    trio.wait_for("all to halt", |it| NODES.iter().all(|&node| halted_at(it, node).is_some()));
    assert!(NODES.iter().all(|&node| halted_at(trio, node) == halted_at(trio, NODES[0])));
    trio.run(500);
    NODES.map(|node| trio.replica(node).may_have_applied_more)
}

/// A restart goes back to a checkpoint, so that replica stops at the entry like the others.
#[test]
fn a_replica_that_halts_at_an_entry_from_before_its_restart_says_that_it_may_have_applied_it() {
    let mut trio = Trio::new();
    trio.run(300);
    publish_numbered(&mut trio, ["before", "poison", "after"]);
    for node in NODES {
        trio.cut_power(node);
        spoil_on_disk(&mut trio, node);
    }
    NODES.into_iter().for_each(|node| trio.start(node));
    assert_eq!(doubts_once_all_halt(&mut trio), [true; 3]);
}

#[test]
fn so_does_one_that_has_lost_its_disk_and_is_sent_the_bad_entry_by_a_peer() {
    let (mut trio, leader) = (Trio::new(), NODES[0]);
    trio.run(300);
    publish_numbered(&mut trio, ["before", "poison", "after"]);
    NODES.into_iter().for_each(|node| trio.cut_power(node));
    trio.wipe(leader);
    NODES[1..].iter().for_each(|&node| spoil_on_disk(&mut trio, node));
    NODES.into_iter().for_each(|node| trio.start(node));
    assert!(doubts_once_all_halt(&mut trio)[0]);
}

#[test]
fn replicas_that_halt_at_an_entry_from_after_their_restart_do_not() {
    let mut trio = Trio::new();
    trio.publish("before");
    NODES.into_iter().for_each(|node| trio.cut_power(node));
    NODES.into_iter().for_each(|node| trio.start(node));
    trio.publish("between");
    trio.run(300);
    let followers = match NODES.iter().position(|&node| trio.leader() == Some(node)).unwrap() {
        0 => &[NODES[1], NODES[2]],
        1 => &[NODES[0], NODES[2]],
        _ => &[NODES[0], NODES[1]],
    };
    trio.network = poisoning(followers, false);
    trio.publish("poison");
    trio.wait_for("both to halt", |it| followers.iter().all(|&node| halted_at(it, node).is_some()));
    assert!(NODES.iter().all(|&node| !trio.replica(node).may_have_applied_more));
}

#[test]
fn a_recovery_prefers_a_log_that_can_be_decoded_and_otherwise_names_the_entry_that_it_skips() {
    for (spoilt, kept) in [(1, &["before", "poison", "after"][..]), (2, &["before"])] {
        let mut trio = Trio::new();
        trio.run(300);
        publish_numbered(&mut trio, ["before", "poison", "after"]);
        NODES.into_iter().for_each(|node| trio.cut_power(node));
        NODES[1..=spoilt].iter().for_each(|&node| spoil_on_disk(&mut trio, node));
        NODES[1..].iter().for_each(|&node| trio.start(node));
        trio.run(100);
        assert_eq!(trio.recover().shards[0].undecodable.len(), spoilt - 1);
        trio.call(Command::Advance(Stamp::ZERO));
        assert_eq!(trio.read(trio.leader().unwrap()).unwrap(), kept);
    }
}

fn in_newest_format() -> Trio {
    let mut trio = Trio::new();
    let topology = trio.node(NODES[0]).topology().clone();
    let topology = Topology { version: 2, raised_format: FORMAT, ..topology };
    NODES.into_iter().for_each(|node| trio.node(node).set_topology(topology.clone()));
    trio.call(Command::Advance(Stamp::ZERO));
    trio.run(300);
    trio
}

fn numbered(first: u32, text: &'static str) -> PublishItem {
    let serial = Some(ProducerSequence { source: 7, epoch: 0, first, owner: 0 });
    PublishItem::new(TAG, 1, serial, text.into())
}

/// The leader carries out these commands and is lost. Each that holds "poison" is damaged on both followers, and is skipped.
fn after_forced_skips(commands: impl IntoIterator<Item = Command>) -> Trio {
    let (mut trio, [leader, second, third]) = (in_newest_format(), NODES);
    trio.network = poisoning(&[NODES[1], NODES[2]], false);
    commands.into_iter().for_each(|it| trio.call(it));
    trio.run(200);
    trio.cut_power(leader);
    trio.network = Box::new(|_, _| true);
    while let Some(index) = halted_at(&trio, second) {
        for node in [second, third] {
            trio.inquire(node, NodeQuery::SkipAcknowledged((SHARD, index)));
        }
        let is_past = |trio: &Trio, node| trio.replica(node).applied >= index;
        trio.wait_for("the skip", |trio| is_past(trio, second) && is_past(trio, third));
    }
    trio.call(Command::Advance(Stamp::ZERO));
    trio.run(100);
    trio
}

fn publishes(batches: &[(u32, &'static str)]) -> Vec<Command> {
    batches.iter().map(|&(first, text)| Command::Publish(vec![numbered(first, text)])).collect()
}

#[test]
fn a_forced_skip_keeps_the_later_records_of_a_producer_that_its_entry_still_names() {
    let batches = [(0, "before"), (1, "poison"), (2, "poison"), (3, "after"), (4, "last")];
    let mut trio = after_forced_skips(publishes(&batches));
    NODES[1..].iter().for_each(|&node| trio.cut_power(node));
    NODES.into_iter().for_each(|node| trio.start(node));
    trio.call(Command::Publish(vec![numbered(5, "new")]));
    trio.expect_everywhere(&["before", "after", "last", "new"]);
}

#[test]
fn a_retry_of_the_batch_that_it_gave_up_is_not_acknowledged() {
    let mut trio = after_forced_skips(publishes(&[(0, "poison"), (1, "after")]));
    let answer = trio.answer(Command::Publish(vec![numbered(0, "poison")]));
    assert_eq!(answer, Answer::Published(vec![Err(Refusal::MayBeStored)]));
}

#[test]
fn a_producer_that_has_not_gone_on_or_has_sent_the_batch_again_loses_nothing() {
    let mut trio = after_forced_skips(publishes(&[(0, "before"), (1, "poison")]));
    trio.call(Command::Publish(vec![numbered(1, "retry")]));
    assert_eq!(trio.read(trio.leader().unwrap()).unwrap(), ["before", "retry"]);

    let batches = [(0, "poison"), (1, "after"), (0, "retry"), (1, "after")];
    let mut trio = after_forced_skips(publishes(&batches));
    assert_eq!(trio.read(trio.leader().unwrap()).unwrap(), ["retry", "after"]);
}

#[test]
fn a_recovery_that_skips_an_entry_keeps_those_later_records_too() {
    let mut trio = in_newest_format();
    publish_numbered(&mut trio, ["before", "poison", "after"]);
    NODES.into_iter().for_each(|node| trio.cut_power(node));
    NODES[1..].iter().for_each(|&node| spoil_on_disk(&mut trio, node));
    NODES[1..].iter().for_each(|&node| trio.start(node));
    trio.run(100);
    trio.recover();
    trio.call(Command::Advance(Stamp::ZERO));
    assert_eq!(trio.read(trio.leader().unwrap()).unwrap(), ["before", "after"]);
}

#[test]
fn a_forced_skip_aborts_open_transactions_only_if_its_entry_had_a_part_of_one() {
    let (owner, timeout_ms, producer) = (0, 60_000, Producer { source: 7, epoch: 0 });
    let id = TransactionId { producer, number: 0 };
    let home = |step| Command::Home(Box::new(("teller".into(), step)));
    for (staged, plain, phase) in
        [("poison", "plain", Phase::Aborting), ("staged", "poison", Phase::Committing)]
    {
        let header = SlotHeader {
            home: SHARD,
            name: "teller".into(),
            owner,
            timeout_ms,
            last_aborted: None,
        };
        let mut trio = after_forced_skips([
            home(HomeStep::Register { owner, fresh_source: 7, timeout_ms, renews: None }),
            home(HomeStep::Open { owner, id, shards: vec![SHARD] }),
            Command::Slot(Box::new((id, SlotStep::Open { header, tags: vec![TAG] }))),
            Command::Stage(Stage::new(owner, producer, vec![numbered(0, staged)])),
            Command::Publish(vec![PublishItem::new(TAG, 1, None, plain.into())]),
        ]);
        let answer = trio.answer(home(HomeStep::Decide { owner, id, commits: true }));
        let Answer::Name(Some(name)) = answer else { panic!("{answer:?}") };
        assert_eq!(name.last.unwrap().phase, phase);
    }
}

/// Nothing then tells the producer's gap from one that made the leader refuse the later batch.
#[test]
#[should_panic(expected = "an acknowledged record after the entry is lost")]
fn known_issue_a_forced_skip_loses_later_records_if_its_entry_cannot_be_parsed_at_all() {
    let mut trio = in_newest_format();
    publish_numbered(&mut trio, ["before", "poison", "after"]);
    NODES.into_iter().for_each(|node| trio.cut_power(node));
    for node in NODES {
        rewrite_poison(&mut trio, node, |data| data.fill(0xff));
    }
    NODES.into_iter().for_each(|node| trio.start(node));
    doubts_once_all_halt(&mut trio);
    let order = (SHARD, halted_at(&trio, NODES[0]).unwrap());
    NODES.into_iter().for_each(|node| trio.inquire(node, NodeQuery::SkipAcknowledged(order)));
    trio.call(Command::Advance(Stamp::ZERO));
    let kept = trio.read(trio.leader().unwrap()).unwrap();
    assert!(kept == ["before", "after"], "an acknowledged record after the entry is lost");
}
