//! A leader reports the replicas that do not keep up, whatever they take themselves for, and their
//! copies catch up.

use tagline_log::{NodeId, Role, Tag};
use tagline_node::Tuning;
use tagline_sim::{Shape, Stop, World, ms};
use tagline_store::{FileName, MemoryDisk};

use crate::harness::{HOME, NODES, ORDERS, Stage};

fn lagging(stage: &Stage) -> Vec<NodeId> {
    stage.replica(stage.leader(HOME).unwrap(), HOME).unwrap().lagging
}

#[test]
fn a_follower_whose_disk_hangs_is_reported_until_it_has_caught_up() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    stage.run_for(ms(500));
    let work = |stage: &mut Stage| {
        stage.save(writer, ORDERS);
        stage.run_for(ms(100));
    };
    for _ in 0..30 {
        work(&mut stage);
        assert_eq!(lagging(&stage), []);
    }
    stage.slow_disk(NODES[2], ms(10_000));
    (0..30).for_each(|_| work(&mut stage));
    assert_eq!((stage.role(NODES[2]), lagging(&stage)), (Role::Follower, vec![NODES[2]]));
    stage.slow_disk(NODES[2], ms(0));
    stage.wait_for("it to catch up", |it| lagging(it).is_empty());
    stage.finish();
}

/// A node's `/readyz` and `tagline_replica_in_sync` are worked out from this.
#[test]
fn a_follower_whose_disk_hangs_does_not_take_itself_for_ready() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    stage.run_for(ms(500));
    stage.slow_disk(NODES[2], ms(10_000));
    for _ in 0..30 {
        stage.save(writer, ORDERS);
        stage.run_for(ms(100));
    }
    assert_eq!(lagging(&stage), [NODES[2]]);
    let own = stage.replica(NODES[2], HOME).unwrap();
    assert!(own.is_disk_hung, "its own status shows nothing wrong");
    assert!(NODES[..2].iter().all(|&node| !stage.replica(node, HOME).unwrap().is_disk_hung));
    stage.slow_disk(NODES[2], ms(0));
    stage.wait_for("it to recover", |it| !it.replica(NODES[2], HOME).unwrap().is_disk_hung);
}

/// Has a follower miss three seconds of writes to 20,000 tags in turn, which then go on.
fn catches_up_under_load(page_bytes: usize, sync_ms: u64, slices_each_tick: usize) {
    catches_up_despite(20_000, page_bytes, sync_ms, slices_each_tick, None);
}

/// The same with so many tags, and a `fault` after the copy's first three seconds.
fn catches_up_despite(
    tag_count: u32,
    page_bytes: usize,
    sync_ms: u64,
    slices_each_tick: usize,
    fault: Option<fn(&mut Stage)>,
) {
    let mut stage = Stage::around(World::full_size(Shape { nodes: 3, shards: 1, replicas: 3 }, 1));
    stage.retune(Tuning { backlog_bytes: 512 << 10, page_bytes, ..Tuning::default() });
    stage.nodes().for_each(|node| stage.slow_disk(node, ms(sync_ms)));
    let (writer, mut tags) = (stage.writer(HOME), (0..tag_count).cycle());
    let mut work_for = |stage: &mut Stage, ticks: u32| {
        for _ in 0..ticks {
            let some = tags.by_ref().take(slices_each_tick);
            let slices = Vec::from_iter(some.map(|index| (Tag::local(HOME, 100, index), 1, 40)));
            for record in slices.chunks(tag_count as usize) {
                stage.client(writer.user).append(writer.instance, record);
            }
            stage.run_for(ms(10));
        }
    };
    work_for(&mut stage, 300);
    assert_eq!((stage.leader(HOME), lagging(&stage)), (Some(NODES[0]), vec![]));
    stage.pause(NODES[2]);
    work_for(&mut stage, 300);
    stage.resume(NODES[2]);
    if let Some(fault) = fault {
        work_for(&mut stage, 300);
        fault(&mut stage);
    }
    work_for(&mut stage, 1500);
    let rounds = stage.coverage().count("catching up from a snapshot");
    assert!(rounds > 0);
    assert_eq!(lagging(&stage), [], "after {rounds} rounds");
}

#[test]
fn a_copy_gains_on_a_shard_whose_writes_are_spread_over_many_tags() {
    catches_up_under_load(1 << 20, 10, 140);
}

#[test]
fn a_copy_gains_on_a_shard_that_grows_by_more_than_two_pages_in_each_sync() {
    catches_up_under_load(8 << 10, 30, 80);
}

/// Pages are so small here that the shard grows by more than the largest request in each sync.
#[test]
fn a_copy_gains_on_a_shard_that_outgrows_its_largest_pages() {
    catches_up_under_load(256, 30, 80);
}

#[test]
fn a_copy_gains_on_that_shard_although_all_its_writes_go_to_one_tag() {
    catches_up_despite(1, 256, 30, 80, None);
}

#[test]
fn a_copy_with_many_requests_out_turns_to_another_peer_when_its_source_is_cut_off() {
    catches_up_despite(20_000, 256, 30, 80, Some(|stage| stage.cut(NODES[1], NODES[2])));
}

#[test]
fn a_copy_gains_on_a_shard_that_grows_faster_than_its_peers_may_serve_readers() {
    let mut stage = Stage::around(World::full_size(Shape { nodes: 3, shards: 1, replicas: 3 }, 1));
    stage.retune(Tuning { replay_bytes_per_second: 16 << 10, ..Tuning::tiny() });
    let writer = stage.writer(HOME);
    let work_for = |stage: &mut Stage, ticks: u32| {
        for _ in 0..ticks {
            stage.client(writer.user).append(writer.instance, &[(ORDERS, 1, 1000)]);
            stage.run_for(ms(10));
        }
    };
    work_for(&mut stage, 300);
    stage.isolate(NODES[2]);
    work_for(&mut stage, 300);
    stage.heal();
    work_for(&mut stage, 1500);
    assert!(stage.coverage().count("catching up from a snapshot") > 0);
    assert_eq!(lagging(&stage), []);
}

/// The largest window is 128 KiB here, and the shard grows by several times that during each read.
#[test]
fn a_replica_catches_up_with_a_shard_that_grows_faster_than_it_can_be_copied() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    NODES[..2].iter().for_each(|&node| stage.slow_reads(node, ms(1500)));
    stage.isolate(NODES[2]);
    let snapshots = |it: &Stage| it.coverage().count("catching up from a snapshot");
    let mut early_snapshots = 0;
    for tick in 0..4000 {
        if tick == 100 {
            stage.heal();
        } else if tick == 1000 {
            early_snapshots = snapshots(&stage);
        }
        stage.client(writer.user).append(writer.instance, &[(ORDERS, 1, 4000)]);
        stage.run_for(ms(10));
    }
    assert!(stage.coverage().count("catching up from a snapshot") > 0);
    assert!(!lagging(&stage).contains(&NODES[2]), "the replica has not caught up");
    assert_eq!(snapshots(&stage), early_snapshots, "it still races the leader's log");
    NODES[..2].iter().for_each(|&node| stage.slow_reads(node, ms(0)));
    stage.wait_for("the old records", |it| it.role(NODES[2]) == Role::Follower);
}

/// It copies its first snapshot before it follows, however far its shard gets ahead meanwhile.
#[test]
fn so_does_a_voter_that_has_lost_its_disks_contents() {
    let ruin = |disk: &MemoryDisk| {
        [0, 1].into_iter().for_each(|copy| disk.flip_bit_at(FileName::Manifest(copy), 20))
    };
    for harm in [MemoryDisk::wipe, ruin] {
        let mut stage = Stage::group(3);
        let writer = stage.writer(HOME);
        NODES[..2].iter().for_each(|&node| stage.slow_reads(node, ms(400)));
        let snapshots = |it: &Stage| it.coverage().count("catching up from a snapshot");
        let mut early_snapshots = 0;
        for tick in 0..1200 {
            if tick == 10 {
                stage.restart(NODES[2], harm);
            } else if tick == 800 {
                early_snapshots = snapshots(&stage);
            }
            stage.client(writer.user).append(writer.instance, &[(ORDERS, 1, 4000)]);
            stage.run_for(ms(10));
        }
        assert!(early_snapshots > 1, "its first copy was not outrun");
        assert!(!lagging(&stage).contains(&NODES[2]), "the replica has not caught up");
        assert_eq!(snapshots(&stage), early_snapshots, "it still races the leader's log");
        NODES[..2].iter().for_each(|&node| stage.slow_reads(node, ms(0)));
        stage.wait_for("the old records", |it| it.role(NODES[2]) == Role::Follower);
    }
}

/// A group of five whose last node has just been offered a snapshot, and has copied nothing of it.
fn group_with_a_copy_beginning() -> Stage {
    let mut stage = Stage::group(5);
    let writer = stage.writer(HOME);
    stage.isolate(NODES[4]);
    (0..300).for_each(|_| _ = stage.save(writer, ORDERS));
    stage.heal();
    stage.step_until(|it| it.coverage().count("catching up from a snapshot") > 0);
    stage
}

#[test]
fn a_copy_that_commits_need_does_not_wait_long_for_peers_that_are_gone() {
    // Peers are asked in turn, so the outage ends at each point of a round.
    for outage_ms in (10_000..40_000).step_by(4100) {
        let mut stage = group_with_a_copy_beginning();
        NODES[1..3].iter().for_each(|&node| stage.stop(node, Stop::PowerCut));
        stage.isolate(NODES[4]);
        stage.run_for(ms(outage_ms));
        assert_eq!(stage.role(NODES[4]), Role::CatchingUp);
        stage.heal();
        let healed_at = stage.now();
        stage.writer(HOME);
        let waited = stage.now() - healed_at;
        assert!(waited < ms(5000), "a commit took {waited:?} after an outage of {outage_ms} ms");
    }
}

#[test]
fn a_copy_still_waits_for_followers_that_are_only_slow_to_read() {
    let mut stage = group_with_a_copy_beginning();
    stage.slow_reads(NODES[0], ms(60_000));
    NODES[1..4].iter().for_each(|&node| stage.slow_reads(node, ms(1500)));
    let deadline = stage.now() + ms(120_000);
    while stage.role(NODES[4]) == Role::CatchingUp {
        assert!(stage.now() < deadline, "the copy never ended");
        stage.run_for(ms(100));
    }
}

#[test]
fn a_copy_ends_whichever_way_each_follower_is_cut_off_from_it() {
    for cuts in 0..27 {
        let mut stage = group_with_a_copy_beginning();
        for (follower, way) in NODES[1..4].iter().zip([cuts % 3, cuts / 3 % 3, cuts / 9]) {
            match way {
                0 => stage.cut(*follower, NODES[4]),
                1 => stage.cut(NODES[4], *follower),
                _ => {}
            }
        }
        let missed = stage.replica(NODES[0], HOME).unwrap().applied;
        stage.run_for(ms(5000));
        assert!(stage.replica(NODES[4], HOME).unwrap().applied >= missed, "with cuts {cuts}");
    }
}

/// The third replica has been wiped, and needs over a minute for its copy. `lost` has just failed.
fn group_that_needs_a_wiped_replica(lost: NodeId) -> Stage {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    for _ in 0..400 {
        let record = stage.client(writer.user).append(writer.instance, &[(ORDERS, 1, 1000)]);
        stage.outcome(record);
    }
    NODES[..2].iter().for_each(|&node| stage.slow_reads(node, ms(1000)));
    stage.restart(NODES[2], |disk| disk.wipe());
    stage.wait_for("the copy", |it| it.coverage().count("catching up from a snapshot") > 0);
    stage.run_for(ms(3000));
    stage.stop(lost, Stop::PowerCut);
    stage
}

#[test]
fn commits_do_not_wait_for_the_whole_copy_of_a_wiped_replica() {
    for &lost in &NODES[..2] {
        let mut stage = group_that_needs_a_wiped_replica(lost);
        let (lost_at, writer) = (stage.now(), stage.writer(HOME));
        stage.save(writer, ORDERS);
        let waited = stage.now() - lost_at;
        assert!(waited < ms(2000), "a commit took {waited:?} without node {lost}");
        assert!(stage.replica(NODES[2], HOME).unwrap().damaged > 0);

        NODES[..2].iter().for_each(|&node| stage.slow_reads(node, ms(0)));
        stage.start(lost).unwrap();
        stage.finish();
    }
}

/// The wiped replica then has the only copy of the new records, and the third that of the old.
#[test]
fn no_record_is_lost_with_the_leader_that_counted_on_a_wiped_replica() {
    let mut stage = group_that_needs_a_wiped_replica(NODES[1]);
    let writer = stage.writer(HOME);
    let last = stage.save(writer, ORDERS);
    stage.slow_reads(NODES[1], ms(0));
    stage.start(NODES[1]).unwrap();
    stage.step_until(|it| it.role(NODES[1]) != Role::Returning);
    stage.stop(NODES[0], Stop::PowerCut);

    let read = stage.read(tagline_log::ReadSpec::new([ORDERS]));
    stage.wait_for("every record", |it| it.seen(read).last() == Some(&last));
    assert_eq!(stage.seen(read).len(), 401);
    stage.slow_reads(NODES[0], ms(0));
    stage.start(NODES[0]).unwrap();
    stage.finish();
}

/// Together they would not fit in the queue of the link to it. One shard's alone does.
#[test]
fn a_follower_that_was_away_is_not_sent_the_long_tails_of_many_shards_at_once() {
    for (shards, is_copied) in [(1, false), (12, true)] {
        let mut stage = Stage::new(Shape { nodes: 3, shards, replicas: 3 }, None);
        let writer = stage.writer(HOME);
        stage.run_for(ms(100));
        stage.stop(NODES[2], Stop::Kill);
        stage.run_for(ms(1500));
        for _ in 0..10 {
            let record = stage.client(writer.user).append(writer.instance, &[(ORDERS, 1, 1000)]);
            stage.outcome(record);
        }
        stage.run_for(ms(100));
        stage.start(NODES[2]).unwrap();
        stage.wait_for("it to catch up", |it| it.operator.is_content(it));
        assert_eq!(stage.coverage().count("catching up from a snapshot") > 0, is_copied);
        stage.finish();
    }
}
