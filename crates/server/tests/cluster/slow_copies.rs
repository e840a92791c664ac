//! Catching up from a snapshot when the bulk connection takes long to carry the shard's state.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tagline_log::*;
use tagline_node::Envelope;

use crate::halts::is_a;
use crate::three_nodes::{NODES, SHARD, Trio};

const LEADER: NodeId = NODES[0];
const OTHER: NodeId = NODES[1];
const LAGGARD: NodeId = NODES[2];
/// A driver gives word of a frame that is still arriving after so many ticks, and then as often.
const PROGRESS_TICKS: usize = 5;
/// A driver drops what it would have to queue behind so much. Scaled down as the tuning is.
const MAX_BACKLOG_BYTES: usize = 256 << 10;

/// The bulk connection from the leader to the laggard. All others are fast.
#[derive(Default)]
struct SlowLink {
    bytes_per_tick: usize,
    /// Each envelope with its length.
    queue: VecDeque<(Envelope, usize)>,
    /// For how long the first has been arriving.
    ticks: usize,
    snapshots: usize,
}

impl SlowLink {
    fn run_tick(&mut self, trio: &mut Trio) {
        trio.run(1);
        for (from, to, envelope) in trio.bulk.replace(Vec::new()).unwrap_or_default() {
            if (from, to) != (LEADER, LAGGARD) {
                trio.node(to).handle_envelope(from, envelope);
            } else if self.queue.iter().map(|it| it.1).sum::<usize>() < MAX_BACKLOG_BYTES {
                let len = tagline_log::format::encode(&envelope).len();
                self.queue.push_back((envelope, len));
            }
        }
        self.ticks = if self.queue.is_empty() { 0 } else { self.ticks + 1 };
        let arrived_bytes = self.ticks * self.bytes_per_tick;
        if let Some((envelope, _)) = self.queue.pop_front_if(|it| it.1 <= arrived_bytes) {
            self.snapshots += usize::from(is_a("Snapshot", &envelope));
            self.ticks = 0;
            trio.node(LAGGARD).handle_envelope(LEADER, envelope);
        } else if self.ticks > 0 && self.ticks.is_multiple_of(PROGRESS_TICKS) {
            trio.node(LAGGARD).handle_trickle(LEADER, Route::Bulk);
        }
    }
}

/// A shard with some 70 KB of state and 200 KB of records, all of which the laggard has missed.
/// The other follower is dead, so nothing commits until the laggard has caught up.
fn shard_that_needs_the_laggard() -> Trio {
    let mut trio = Trio::new();
    trio.network = Box::new(|to, _| to != LAGGARD);
    let hold = |nth| (HolderId(u64::MAX), Tag::local(SHARD, 101, nth), Stamp::ZERO);
    trio.call(Command::Hold((0..2000).map(hold).collect()));
    for _ in 0..200 {
        trio.publish(&"x".repeat(1000));
        trio.run(1);
    }
    trio.network = Box::new(|_, _| true);
    trio.cut_power(OTHER);
    trio.bulk = Some(Vec::new());
    trio
}

/// Runs until the laggard has caught up, and gives how many snapshots it was sent.
fn catch_up(trio: &mut Trio, bytes_per_tick: usize) -> usize {
    let mut link = SlowLink { bytes_per_tick, ..SlowLink::default() };
    let missed = trio.replica(LEADER).applied;
    let has_caught_up = (0..6000).any(|_| {
        link.run_tick(trio);
        let laggard = trio.replica(LAGGARD);
        laggard.applied >= missed && laggard.damaged == 0 && laggard.role == Role::Follower
    });
    assert!(has_caught_up, "it has not caught up after {} snapshots", link.snapshots);
    link.snapshots
}

#[test]
fn a_copy_that_asks_a_dead_peer_turns_to_the_leader_although_a_state_takes_a_while_to_arrive() {
    let mut trio = shard_that_needs_the_laggard();
    catch_up(&mut trio, 5000);
    trio.publish("after");
    assert_eq!(trio.read(LAGGARD).unwrap().len(), 201);
}

#[test]
fn pages_do_not_queue_behind_repeats_of_a_snapshot_that_has_arrived() {
    let mut trio = shard_that_needs_the_laggard();
    let snapshots = catch_up(&mut trio, 500);
    assert!(snapshots <= 5, "it was sent {snapshots} snapshots");
    trio.publish("after");
    assert_eq!(trio.read(LAGGARD).unwrap().len(), 201);
}

/// Runs with word from `peer` at every tick that something long is arriving, as pages of another
/// shard would give. Says whether the laggard has caught up within so many ticks.
fn catches_up_beside_a_trickle(peer: NodeId, ticks: u32) -> bool {
    let mut trio = shard_that_needs_the_laggard();
    trio.bulk = None;
    let missed = trio.replica(LEADER).applied;
    (0..ticks).any(|_| {
        trio.node(LAGGARD).handle_trickle(peer, Route::Bulk);
        trio.run(1);
        trio.replica(LAGGARD).applied >= missed
    })
}

#[test]
fn long_messages_from_one_peer_do_not_prolong_the_wait_for_another() {
    assert!(catches_up_beside_a_trickle(LEADER, 500));
}

#[test]
fn long_messages_from_the_peer_that_was_asked_do_not_prolong_the_wait_for_ever() {
    assert!(catches_up_beside_a_trickle(OTHER, 4000));
}

#[test]
fn a_copy_ends_although_its_messages_are_lost_late_and_repeated_and_any_node_restarts() {
    let mut confirmed = 0;
    for seed in 0..20 {
        let (mut trio, mut rng) = (shard_that_needs_the_laggard(), SmallRng::seed_from_u64(seed));
        trio.start(OTHER);
        // Each confirmation is kept, to be delivered again at any later time, and to any node.
        let confirmations = Rc::new(RefCell::new(Vec::new()));
        let kept = confirmations.clone();
        trio.network = Box::new(move |_, envelope| {
            if is_a("HasSnapshot", envelope) {
                kept.borrow_mut().push(envelope.clone());
            }
            true
        });
        let (mut in_flight, mut texts) = (Vec::new(), vec!["x".repeat(1000); 200]);
        for tick in 0..900 {
            // All must fit in what one read of the trio returns, which is some 350 KB.
            let text = format!("{tick:100}");
            texts.extend(trio.try_to_publish(&text).then_some(text));
            for sent in trio.bulk.replace(Vec::new()).unwrap() {
                for _ in 0..[0, 1, 1, 1, 2][rng.random_range(0..5)] {
                    in_flight.push((tick + rng.random_range(0..70), sent.clone()));
                }
            }
            for (_, (from, to, envelope)) in in_flight.extract_if(.., |it| it.0 <= tick) {
                trio.node(to).handle_envelope(from, envelope);
            }
            let nth = rng.random_range(0..200);
            if let Some(stale) = confirmations.borrow().get(nth) {
                trio.node([LEADER, OTHER][nth % 2]).handle_envelope(LAGGARD, stale.clone());
            }
            if rng.random_ratio(1, 200) {
                let victim = NODES[rng.random_range(0..3)];
                trio.cut_power(victim);
                trio.start(victim);
            }
        }
        confirmed += confirmations.borrow().len();
        trio.bulk = None;
        trio.network = Box::new(|_, _| true);
        for (_, (from, to, envelope)) in in_flight {
            trio.node(to).handle_envelope(from, envelope);
        }
        trio.publish("after");
        let end = trio.replica(trio.leader().unwrap()).applied;
        let has_all = |it: ReplicaStatus| it.applied >= end && it.role != Role::CatchingUp;
        trio.wait_for("all to catch up", |it| NODES.iter().all(|&n| has_all(it.replica(n))));
        let stored = trio.read(trio.leader().unwrap()).unwrap();
        assert!(texts.iter().all(|text| stored.contains(text)), "seed {seed}");
        trio.expect_everywhere(&Vec::from_iter(stored.iter().map(String::as_str)));
    }
    assert!(confirmed > 100, "only {confirmed} confirmations were sent");
}
