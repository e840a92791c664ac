//! Nodes boot on any disk that they have ever had, or on an empty one, at any moment and in any number.
//!
//! No disk is lost or changed, so however the shard stops in between, it must lose nothing, and must go
//! on without an operator's word once the right disks are in place.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tagline_log::{NodeId, ReplicaStatus, Role};
use tagline_sim::{Coverage, Shape, Stop, World, ms};
use tagline_store::DiskSnapshot;

use crate::backfills::{BEGUN, fill};
use crate::harness::{HOME, ORDERS, Stage};

struct Site {
    stage: Stage,
    rng: SmallRng,
    /// The disks of each node that are not mounted.
    shelves: BTreeMap<NodeId, Vec<DiskSnapshot>>,
}

impl Site {
    fn any_node(&mut self) -> NodeId {
        self.stage.nodes().choose(&mut self.rng).unwrap()
    }

    /// Restarts `node` on a disk from its shelf, or else on an empty one.
    fn swap_disk(&mut self, node: NodeId, is_from_shelf: bool) {
        let shelf = self.shelves.entry(node).or_default();
        shelf.shuffle(&mut self.rng);
        let next = shelf.pop_if(|_| is_from_shelf);
        self.stage.restart(node, |disk| {
            shelf.push(disk.snapshot());
            next.map_or_else(|| disk.wipe(), |next| disk.restore(&next));
        });
    }

    fn inject_fault(&mut self) {
        let node = self.any_node();
        match self.rng.random_range(0..10) {
            0..2 => self.swap_disk(node, self.shelves.get(&node).is_some_and(|it| it.len() > 1)),
            2..5 => self.swap_disk(node, true),
            5 => self.stage.isolate(node),
            6 => self.stage.restart(node, |_| {}),
            7 => {
                self.stage.nodes().for_each(|node| self.stage.stop(node, Stop::PowerCut));
                self.stage.nodes().for_each(|node| self.stage.start(node).unwrap());
            }
            _ => self.find_the_right_disks(),
        }
    }

    /// Tries other disks in the nodes that `status` would name, until the shard has a leader.
    fn find_the_right_disks(&mut self) {
        self.stage.heal();
        for _ in 0..500 {
            self.stage.run_for(ms(1500));
            let is_whole = |node| matches!(self.stage.role(node), Role::Leader | Role::Follower);
            if self.stage.leader(HOME).is_some() && self.stage.nodes().all(is_whole) {
                return;
            }
            let stranded = self.stage.nodes().filter(|&it| self.stage.role(it) == Role::Stranded);
            if let Some(node) = stranded.choose(&mut self.rng) {
                self.swap_disk(node, true);
            }
        }
        panic!("no choice of disks lets the shard go on");
    }
}

fn run(replicas: u32, seed: u64) -> Coverage {
    println!("{replicas} replicas, seed {seed}");
    let stage = Stage::around(World::new(Shape { nodes: replicas, shards: 1, replicas }, seed));
    let mut site = Site { stage, rng: SmallRng::seed_from_u64(seed), shelves: BTreeMap::new() };
    for _ in 0..30 {
        let node = site.stage.leader(HOME).unwrap_or_else(|| site.any_node());
        let producer = site.stage.user_at(node);
        site.stage.client(producer).publish(&[((ORDERS, 1, 20), None)]);
        // An enrolment takes a few milliseconds, and the next fault is to strike at any step of it.
        match site.rng.random_range(0..3) {
            0 => (0..site.rng.random_range(0..100)).for_each(|_| site.stage.step()),
            _ => site.stage.run_for(ms(site.rng.random_range(0..1000))),
        }
        site.stage.kill(producer);
        site.inject_fault();
    }
    site.find_the_right_disks();
    let coverage = site.stage.coverage().clone();
    site.stage.finish();
    coverage
}

#[test]
fn no_order_of_missed_and_late_mounts_loses_a_record_or_needs_an_operators_word() {
    let seeds = std::env::var("SWAPPED_DISKS_SEEDS").map_or(40, |it| it.parse().unwrap());
    let mut coverage = Coverage::default();
    for seed in 0..seeds {
        coverage.merge(&run(if seed % 3 == 2 { 5 } else { 3 }, seed));
    }
    assert!(coverage.count("enrolling a disk") > 0, "{coverage}");
}

/// Moves the shard among two more nodes than it needs, while disks are swapped. It may stay stopped, so
/// this checks only that no leader has fewer records than one before it.
fn run_with_moves(replicas: u32, seed: u64) -> u64 {
    let shape = Shape { nodes: replicas + 2, shards: 1, replicas };
    let stage = Stage::around(World::new(shape, seed));
    let mut site = Site { stage, rng: SmallRng::seed_from_u64(seed), shelves: BTreeMap::new() };
    let mut committed = 0;
    for _ in 0..30 {
        let node = site.any_node();
        let mut wanted = site.stage.topology().shards[&HOME].replicas.clone();
        if !wanted.contains(&node) && site.rng.random() {
            wanted[site.rng.random_range(0..replicas as usize)] = node;
            site.stage.begin_move(&wanted);
        } else {
            site.swap_disk(node, true);
        }
        let (producer, until) = (site.stage.user(), site.stage.now() + ms(2000));
        site.stage.client(producer).publish(&[((ORDERS, 1, 20), None)]);
        site.stage.wait_for("two seconds to pass", |it| it.now() >= until);
        site.stage.kill(producer);
        let leader = site.stage.leader(HOME).and_then(|it| site.stage.replica(it, HOME));
        if let Some(leader) = leader.filter(|it| it.last_applied.end.term == it.term) {
            assert!(leader.counters.records >= committed, "{replicas} replicas, seed {seed}");
            committed = leader.counters.records;
        }
    }
    committed
}

#[test]
fn nor_does_one_lose_a_record_while_replicas_leave_and_are_asked_back() {
    let runs = (0..60).map(|seed| run_with_moves(if seed % 2 == 0 { 1 } else { 3 }, seed));
    assert!(runs.sum::<u64>() > 600, "the shard has hardly served");
}

/// Saves so much that a copy outlasts several restarts.
fn with_slow_copies(replicas: u32, seed: u64) -> Site {
    let shape = Shape { nodes: replicas, shards: 1, replicas };
    let mut stage = Stage::around(World::new(shape, seed));
    let writer = stage.writer(HOME);
    fill(&mut stage, writer, 1);
    stage.kill(writer.user);
    stage.nodes().for_each(|node| stage.slow_reads(node, ms(300)));
    Site { stage, rng: SmallRng::seed_from_u64(seed), shelves: BTreeMap::new() }
}

impl Site {
    /// Publishes a record each half second. Meanwhile some disk that counts must have the old records, and
    /// nobody may call a record lost.
    fn run_under_watch(&mut self, half_seconds: u32) {
        for _ in 0..half_seconds {
            let producer = self.stage.user();
            self.stage.client(producer).publish(&[((ORDERS, 1, 20), None)]);
            self.stage.run_for(ms(500));
            self.stage.kill(producer);
            let all =
                Vec::from_iter(self.stage.nodes().filter_map(|it| self.stage.replica(it, HOME)));
            assert!(all.iter().all(|it| it.lost.is_empty()), "records are called lost");
            let lacks = |it: &ReplicaStatus| it.is_enrolled && (it.applied == 0 || it.damaged > 0);
            assert!(!all.iter().all(lacks), "no disk that counts has the records");
        }
    }

    fn finish_at_full_speed(mut self) {
        self.stage.nodes().for_each(|node| self.stage.slow_reads(node, ms(0)));
        self.find_the_right_disks();
        self.stage.finish();
    }
}

#[test]
fn a_rolling_restart_with_missed_mounts_stops_the_shard_if_its_copies_have_not_ended() {
    let mut site = with_slow_copies(3, 1);
    for node in [3, 2, 1].map(NodeId) {
        site.swap_disk(node, false);
        site.run_under_watch(12);
    }
    assert_eq!(site.stage.coverage().count("enrolling a disk"), 1);
    assert_eq!(site.stage.leader(HOME), None);
    assert_eq!([1, 2].map(|it| site.stage.role(NodeId(it))), [Role::Stranded; 2]);
    site.finish_at_full_speed();
}

#[test]
fn a_disk_keeps_its_vote_until_a_voter_that_lags_has_copied_the_old_records() {
    let (mut stage, _) = crate::backfills::returning();
    stage.restart(NodeId(2), |disk| disk.wipe());
    let wiped_at = stage.now();
    stage.wait_for("the enrolment", |it| it.coverage().count("enrolling a disk") > 0);
    assert_eq!(stage.replica(NodeId(3), HOME).unwrap().uncopied, 0);
    assert!(stage.now() > wiped_at + ms(500), "the copy was not slow");
    stage.nodes().for_each(|node| stage.slow_reads(node, ms(0)));
    stage.finish();
}

/// The third node has missed the records, and the second is rolled back to before them. So only the first has them.
#[test]
fn a_disk_that_is_not_enrolled_does_not_call_records_lost_that_its_peers_never_copied() {
    let (mut stage, [first, second, third]) = (Stage::group(3), [1, 2, 3].map(NodeId));
    let writer = stage.writer(HOME);
    stage.run_for(ms(100));
    let old = stage.disk(second).snapshot();
    stage.isolate(third);
    fill(&mut stage, writer, 1);
    stage.nodes().for_each(|node| stage.slow_reads(node, ms(300)));
    stage.heal();
    stage.restart(second, |disk| disk.restore(&old));
    stage.append(writer, ORDERS);
    stage.wait_for("both to follow", |it| it.coverage().count(BEGUN) == 2);
    stage.run_for(ms(200));
    stage.kill(writer.user);

    let real = stage.disk(first).snapshot();
    stage.restart(first, |disk| disk.wipe());
    stage.run_for(ms(15_000));
    let leader = stage.replica(stage.leader(HOME).unwrap(), HOME).unwrap();
    assert!(leader.damaged > 0 && leader.lost.is_empty(), "{leader:?}");
    stage.restart(first, |disk| disk.restore(&real));
    stage.nodes().for_each(|node| stage.slow_reads(node, ms(0)));
    stage.finish();
}

#[test]
fn nor_does_any_order_of_mounts_lose_a_record_while_copies_are_slow() {
    let seeds = std::env::var("SWAPPED_DISKS_SEEDS").map_or(12, |it| it.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        let mut site = with_slow_copies(if seed % 3 == 2 { 5 } else { 3 }, seed);
        for _ in 0..8 {
            let (node, is_from_shelf) = (site.any_node(), site.rng.random_bool(0.3));
            site.swap_disk(node, is_from_shelf);
            let half_seconds = site.rng.random_range(1..16);
            site.run_under_watch(half_seconds);
        }
        site.finish_at_full_speed();
    }
}
