//! Replicas that cannot decode an entry, or whose state has diverged, stop serving and are mended.

use std::cell::Cell;
use std::rc::Rc;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tagline_log::protocol::NodeQuery;
use tagline_log::{StoredSnapshot, *};
use tagline_node::{Envelope, StartError};
use tagline_store::Entry;

use crate::three_nodes::{NODES, Network, SHARD, TAG, Trio};

const FIRST: NodeId = NODES[0];
const SECOND: NodeId = NODES[1];
const THIRD: NodeId = NODES[2];
/// Stands out in a checkpoint.
const HOLDER: u64 = 0x1234_5678_9abc_def0;

/// Flips the lowest bit of the first occurrence of `part`, and says whether there was one.
pub fn flip(bytes: &mut [u8], part: &[u8]) -> bool {
    let found = bytes.windows(part.len()).position(|window| window == part);
    found.inspect(|&at| bytes[at] ^= 1).is_some()
}

pub fn is_a(kind: &str, envelope: &Envelope) -> bool {
    format!("{envelope:?}").contains(&format!("message: {kind}"))
}

/// Damages the entry that holds "poison" on its way to `victims`. Unless `allows_mending`, no
/// peer's state reaches anyone.
pub fn poisoning(victims: &'static [NodeId], allows_mending: bool) -> Network {
    Box::new(move |to, envelope| {
        let mut bytes = tagline_log::format::encode(envelope);
        if victims.contains(&to) && is_a("Raft", envelope) && flip(&mut bytes, b"poison") {
            *envelope = tagline_log::format::decode(&bytes).unwrap();
        }
        allows_mending || !is_a("State", envelope)
    })
}

pub fn halted_at(trio: &Trio, node: NodeId) -> Option<u64> {
    match trio.replica(node).halt? {
        Halt::Undecodable { index } => Some(index),
        Halt::Diverged { .. } => None,
    }
}

fn mends(trio: &Trio) -> [u64; 3] {
    NODES.map(|node| trio.replica(node).mends)
}

fn restart_all(trio: &mut Trio) {
    NODES.into_iter().for_each(|node| trio.cut_power(node));
    NODES.into_iter().for_each(|node| trio.start(node));
}

/// A shard that has stopped at an entry which is bad on every disk, and that entry's index.
/// `then` are the kind and the data of the entries after it.
pub fn stopped_shard(kind: u8, then: &[(u8, &'static str)]) -> (Trio, u64) {
    let mut trio = Trio::new();
    trio.publish("before");
    trio.run(300);
    let (term, index) = (trio.replica(FIRST).term, trio.replica(FIRST).applied + 1);
    for node in NODES {
        trio.cut_power(node);
        let entries = (index..).zip([(kind, "nonsense")].into_iter().chain(then.iter().copied()));
        let entries =
            entries.map(|(index, (kind, data))| Entry { term, index, kind, data: data.into() });
        trio.edit_disk(node, |store, _| store.append(SHARD, entries.collect()));
    }
    NODES.into_iter().for_each(|node| trio.start(node));
    trio.wait_for("all to halt", |trio| NODES.iter().all(|&it| halted_at(trio, it) == Some(index)));
    (trio, index)
}

/// The leader has acknowledged an entry that neither follower can decode, and is down.
fn lone_reader_is_down() -> (Trio, u64) {
    let mut trio = Trio::new();
    trio.publish("before");
    trio.network = poisoning(&[SECOND, THIRD], false);
    trio.publish("poison");
    trio.run(200);
    trio.cut_power(FIRST);
    trio.network = Box::new(|_, _| true);
    let index = halted_at(&trio, SECOND).unwrap();
    assert_eq!(halted_at(&trio, THIRD), Some(index));
    (trio, index)
}

#[test]
fn a_replica_that_cannot_decode_an_entry_serves_nothing_until_a_peer_has_mended_it() {
    let mut trio = Trio::new();
    trio.publish("before");
    trio.network = poisoning(&[THIRD], false);
    trio.publish("poison");
    trio.publish("after");
    trio.run(100);
    assert_eq!((trio.replica(THIRD).role, trio.read(THIRD)), (Role::Halted, None));

    trio.network = poisoning(&[], true);
    trio.expect_everywhere(&["before", "poison", "after"]);
    assert_eq!(mends(&trio), [0, 0, 1]);
    restart_all(&mut trio);
    trio.expect_everywhere(&["before", "poison", "after"]);
}

#[test]
fn a_halted_replica_still_votes_and_acknowledges_but_never_leads() {
    let mut trio = Trio::new();
    trio.network = poisoning(&[SECOND], false);
    trio.publish("poison");
    trio.cut_power(FIRST);
    trio.publish("after");
    trio.run(500);
    assert_eq!((trio.leader(), trio.replica(SECOND).role), (Some(THIRD), Role::Halted));

    trio.network = poisoning(&[], true);
    trio.start(FIRST);
    trio.expect_everywhere(&["poison", "after"]);
}

#[test]
fn one_replica_that_can_decode_an_entry_mends_both_others_under_load() {
    let mut trio = Trio::new();
    trio.network = poisoning(&[SECOND, THIRD], true);
    let texts = Vec::from_iter((0..300).map(|n| format!("{}{n:200}", ["poison", ""][n % 30 / 29])));
    for text in &texts {
        trio.publish(text);
        trio.run(1);
    }
    trio.expect_everywhere(&Vec::from_iter(texts.iter().map(String::as_str)));
    assert!(matches!(mends(&trio), [0, (1..), (1..)]));
}

#[test]
fn a_halted_replica_that_has_fallen_far_behind_is_mended_too() {
    let mut trio = Trio::new();
    trio.network = poisoning(&[THIRD], false);
    trio.publish("poison");
    trio.wait_for("it to halt", |trio| halted_at(trio, THIRD).is_some());
    trio.network = Box::new(|to, _| to != THIRD);
    let long = "x".repeat(1000);
    for _ in 0..100 {
        trio.publish(&long);
        trio.run(1);
    }
    trio.network = poisoning(&[], true);
    trio.expect_everywhere(&[&["poison"], &[&*long; 100][..]].concat());
}

#[test]
fn a_mended_replica_counts_majorities_among_the_members_that_it_has_missed() {
    let mut trio = Trio::new();
    trio.network = poisoning(&[SECOND], false);
    trio.publish("poison");
    trio.place(&[FIRST, SECOND]);
    trio.wait_for("the third to go", |trio| {
        let ReplicaStatus { voters, learners, .. } = trio.replica(FIRST);
        voters.len() + learners.len() == 2
    });
    trio.network = poisoning(&[], true);
    trio.place(&[SECOND, FIRST]);
    trio.wait_for("the mended one to lead", |trio| trio.leader() == Some(SECOND));
    trio.cut_power(FIRST);
    assert!(!(0..100).any(|_| trio.try_to_publish("on no majority")));
}

#[test]
fn nothing_acknowledged_is_lost_when_bad_entries_meet_power_cuts_and_lost_messages() {
    let mut mended = 0;
    for seed in 0..40 {
        let (mut trio, mut rng) = (Trio::new(), SmallRng::seed_from_u64(seed));
        let (mut poison, mut fate) = (poisoning(&NODES, true), SmallRng::seed_from_u64(!seed));
        trio.network = Box::new(move |to, envelope| match fate.random_range(0..100) {
            0..3 => false,
            3..6 => poison(to, envelope),
            _ => true,
        });
        let mut acknowledged = Vec::new();
        for round in 0..8 {
            let victim = NODES[rng.random_range(0..3)];
            let (down_at, up_at) = (rng.random_range(0..100), rng.random_range(100..200));
            for step in 0..200 {
                let text = format!("poison {round} {step:100}");
                acknowledged.extend(trio.try_to_publish(&text).then_some(text));
                if step == down_at {
                    mended += trio.replica(victim).mends;
                    trio.cut_power(victim);
                } else if step == up_at {
                    trio.start(victim);
                }
            }
        }
        trio.network = poisoning(&[], true);
        trio.run(500);
        let Some(texts) = trio.read(FIRST) else {
            panic!("seed {seed} did not recover: {:#?}", NODES.map(|node| trio.replica(node)));
        };
        assert!(acknowledged.iter().all(|text| texts.contains(text)), "seed {seed}");
        assert!(texts.iter().all(|text| text.starts_with("poison")), "seed {seed}");
        trio.expect_everywhere(&Vec::from_iter(texts.iter().map(String::as_str)));
    }
    assert!(mended > 200, "only {mended} replicas were mended");
}

#[test]
fn a_shard_that_nobody_can_mend_stands_still_through_restarts_until_the_entry_is_skipped() {
    for kind in [0, 1] {
        let (mut trio, index) = stopped_shard(kind, &[]);
        restart_all(&mut trio);
        trio.run(500);
        let term = trio.replica(FIRST).term;
        NODES.into_iter().for_each(|node| trio.inquire(node, NodeQuery::Skip(SHARD, index + 1)));
        trio.run(500);
        for node in NODES {
            assert_eq!((halted_at(&trio, node), trio.read(node)), (Some(index), None));
        }
        assert_eq!((trio.leader(), trio.replica(FIRST).term), (None, term));

        NODES.into_iter().for_each(|node| trio.inquire(node, NodeQuery::Skip(SHARD, index)));
        trio.publish("after");
        restart_all(&mut trio);
        trio.expect_everywhere(&["before", "after"]);
    }
}

#[test]
fn a_skip_gives_up_only_the_entry_that_it_names() {
    let (mut trio, index) = stopped_shard(0, &[(0, "more nonsense")]);
    trio.inquire(SECOND, NodeQuery::Skip(SHARD, index));
    trio.wait_for("all to halt at the next", |trio| {
        NODES.iter().all(|&node| halted_at(trio, node) == Some(index + 1))
    });
    NODES.into_iter().for_each(|node| trio.inquire(node, NodeQuery::Skip(SHARD, index + 1)));
    trio.publish("after");
    trio.expect_everywhere(&["before", "after"]);
}

#[test]
fn a_skip_reaches_a_replica_that_was_down() {
    let (mut trio, index) = stopped_shard(0, &[]);
    trio.cut_power(FIRST);
    [SECOND, THIRD].into_iter().for_each(|node| trio.inquire(node, NodeQuery::Skip(SHARD, index)));
    trio.publish("after");
    trio.start(FIRST);
    trio.expect_everywhere(&["before", "after"]);
}

#[test]
fn a_replica_that_had_applied_a_skipped_entry_is_copied_anew_and_never_serves_it() {
    // After many records it gets a snapshot, and never sees the entry that orders the skip.
    for count in [1, 100] {
        let (mut trio, index) = lone_reader_is_down();
        [SECOND, THIRD].into_iter().for_each(|it| trio.inquire(it, NodeQuery::Skip(SHARD, index)));
        let long = "x".repeat(1000);
        for _ in 0..count {
            trio.publish(&long);
            trio.run(1);
        }
        trio.start(FIRST);
        for _ in 0..20 {
            assert!(!trio.read(FIRST).unwrap_or_default().contains(&"poison".into()));
        }
        trio.expect_everywhere(&[vec!["before"], vec![&*long; count]].concat());
        assert_eq!(mends(&trio), [1, 0, 0]);
    }
}

#[test]
fn an_order_to_skip_has_no_effect_while_a_replica_that_can_decode_the_entry_answers() {
    let (mut trio, index) = lone_reader_is_down();
    trio.start(FIRST);
    [SECOND, THIRD].into_iter().for_each(|node| trio.inquire(node, NodeQuery::Skip(SHARD, index)));
    trio.expect_everywhere(&["before", "poison"]);
}

#[test]
fn whenever_that_replica_returns_during_a_skip_all_end_up_alike() {
    let mut outcomes = Vec::new();
    for ticks in 80..150 {
        let (mut trio, index) = lone_reader_is_down();
        [SECOND, THIRD].into_iter().for_each(|it| trio.inquire(it, NodeQuery::Skip(SHARD, index)));
        trio.run(ticks);
        trio.start(FIRST);
        trio.run(500);
        let texts = trio.read(SECOND).unwrap();
        trio.expect_everywhere(&Vec::from_iter(texts.iter().map(String::as_str)));
        outcomes.push(texts.len());
    }
    assert!(outcomes.contains(&1) && outcomes.contains(&2), "{outcomes:?}");
}

/// Writes a record and a hold, and restarts `victim` with a checkpoint that `harm` has changed.
fn with_harmed_checkpoint(victim: NodeId, harm: fn(&mut Vec<u8>)) -> Trio {
    let mut trio = Trio::new();
    trio.publish("before");
    trio.call(Command::Hold(vec![(HolderId(HOLDER), TAG, Stamp::ZERO)]));
    trio.run(300);
    harm_checkpoint(&mut trio, victim, harm);
    trio
}

pub fn harm_checkpoint(trio: &mut Trio, victim: NodeId, harm: fn(&mut Vec<u8>)) {
    trio.cut_power(victim);
    trio.edit_disk(victim, |store, found| {
        let StoredSnapshot { end, state } = found.checkpoint.unwrap();
        assert!(found.entries.is_empty());
        let mut state = state.to_vec();
        harm(&mut state);
        store.reset(SHARD, StoredSnapshot { end, state: state.into() });
    });
    trio.start(victim);
}

fn change_holder(state: &mut [u8]) {
    assert!(flip(state, &postcard::to_stdvec(&HOLDER).unwrap()));
}

#[test]
fn a_replica_whose_digest_is_outvoted_halts_and_is_copied_anew_even_if_it_leads() {
    for victim in [FIRST, THIRD] {
        let mut trio = with_harmed_checkpoint(victim, |state| change_holder(state));
        if victim == FIRST {
            trio.network = Box::new(|_, envelope| !is_a("Digest", envelope));
            trio.wait_for("it to lead again", |trio| trio.leader() == Some(FIRST));
            trio.network = Box::new(|_, _| true);
            trio.call(Command::Advance(Stamp::ZERO));
        }
        trio.wait_for("it to halt", |trio| trio.replica(victim).role == Role::Halted);
        assert!(matches!(trio.replica(victim).halt, Some(Halt::Diverged { .. })));
        assert_ne!(trio.leader(), Some(victim));
        trio.publish("after");
        trio.expect_everywhere(&["before", "after"]);
        assert_eq!(mends(&trio), NODES.map(|node| u64::from(node == victim)));
    }
}

#[test]
fn two_replicas_that_differ_say_so_and_keep_their_data_until_a_third_decides() {
    let mut trio = with_harmed_checkpoint(THIRD, |state| change_holder(state));
    trio.wait_for("it to be back", |trio| trio.replica(THIRD).role == Role::Follower);
    trio.cut_power(SECOND);
    trio.run(300);
    assert_eq!([FIRST, THIRD].map(|node| trio.replica(node).differs_from), [[THIRD], [FIRST]]);
    assert_eq!([FIRST, THIRD].map(|node| trio.replica(node).mends), [0, 0]);

    trio.start(SECOND);
    trio.expect_everywhere(&["before"]);
    assert_eq!(mends(&trio), [0, 0, 1]);
    assert!(NODES.iter().all(|&node| trio.replica(node).differs_from.is_empty()));
}

#[test]
fn a_checkpoint_that_cannot_be_decoded_does_not_crash_its_node() {
    let mut trio = with_harmed_checkpoint(THIRD, |state| state.truncate(5));
    trio.expect_everywhere(&["before"]);
    assert_eq!(mends(&trio), [0, 0, 1]);
}

#[test]
fn a_node_that_cannot_decode_its_topology_refuses_to_start_on_an_older_one() {
    let mut trio = Trio::new();
    trio.cut_power(THIRD);
    trio.edit_disk(THIRD, |store, _| store.set_topology("nonsense".into()));
    assert!(matches!(trio.try_to_start(THIRD), Err(StartError::UndecodableTopology)));
}

#[test]
fn an_idle_shard_appends_and_sends_nothing_for_comparisons() {
    let mut trio = Trio::new();
    trio.publish("before");
    trio.expect_everywhere(&["before"]);
    let (applied, digests) = (trio.replica(FIRST).applied, Rc::new(Cell::new(0)));
    let counter = digests.clone();
    trio.network = Box::new(move |_, envelope| {
        counter.update(|count| count + u32::from(is_a("Digest", envelope)));
        true
    });
    trio.run(2000);
    assert_eq!((trio.replica(FIRST).applied, digests.get()), (applied, 0));
    trio.publish("after");
    trio.run(200);
    assert!(digests.get() >= 6);
}

/// The shard grows by 20 times what its leader keeps in the time that each page takes.
#[test]
fn a_halted_replica_catches_up_with_a_shard_that_grows_faster_than_it_can_be_copied() {
    let mut trio = Trio::new();
    (trio.network, trio.bulk) = (poisoning(&[THIRD], true), Some(Vec::new()));
    trio.publish("poison");
    for tick in 1..=1500 {
        trio.publish(&"x".repeat(4000));
        trio.run(1);
        let is_due = |it: &mut (_, _, Envelope)| tick % 150 == 0 || !is_a("Copied", &it.2);
        for (from, to, envelope) in
            Vec::from_iter(trio.bulk.as_mut().unwrap().extract_if(.., is_due))
        {
            trio.node(to).handle_envelope(from, envelope);
        }
    }
    assert_eq!(mends(&trio), [0, 0, 1]);
    let [leader, mended] = [FIRST, THIRD].map(|node| trio.replica(node).applied);
    assert!(mended + 10 > leader, "it has applied {mended} of {leader} entries");
}
