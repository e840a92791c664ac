//! What keeps a large cluster's messages in step with its size. `simulate --crowd` runs larger
//! ones.

use tagline_log::protocol::NodeQuery;
use tagline_log::{Order, ReadSpec, ShardId, Tag};
use tagline_sim::{LargeCluster, Program, Shape, ms};

use crate::harness::{HOME, NODES, Stage};

#[test]
fn no_process_needs_to_grow_faster_than_the_cluster() {
    // Three log nodes and twelve shards, and twice that.
    let [small, large] = [187, 374].map(|workers| LargeCluster { workers, seed: 1 }.run().unwrap());

    assert!(large.start < ms(10_000) && large.recovery < ms(10_000), "{large}");
    for (kind, less) in &small.most {
        let more = large.most[kind];
        let is_in_step = more.connections <= 2 * less.connections
            && more.messages <= 2 * less.messages
            && more.bytes <= 2 * less.bytes;
        assert!(is_in_step, "{kind} grew too fast\n{small}{large}");
    }
}

#[test]
fn starved_workers_keep_their_tasks_and_dead_ones_are_still_replaced_at_once() {
    for seed in 1..=3 {
        let starved = LargeCluster { workers: 60, seed }.starve(ms(2000)).unwrap();
        assert!(starved.needless_takeovers == 0 && starved.replacement < ms(150), "{starved:?}");
    }
}

#[test]
fn a_worker_that_is_often_paused_loses_its_tasks_within_two_seconds_unless_all_are() {
    let [alone, all] =
        [1, 10].map(|slow| LargeCluster { workers: 10, seed: 1 }.throttle(slow).unwrap());
    assert!(alone[0] > 0 && alone[2..].iter().all(|&count| count == 0), "{alone:?}");
    assert!(all.iter().all(|&count| count == 10), "{all:?}");
}

#[test]
fn a_task_whose_thread_hangs_commits_again_within_two_seconds() {
    for seed in 1..=3 {
        let hung = LargeCluster { workers: 10, seed }.hang(false).unwrap();
        assert!(hung.replacement < ms(2000) && hung.attempts == 1, "{hung:?}");
    }
}

#[test]
fn a_worker_that_cannot_reach_one_leader_loses_its_tasks_and_is_not_given_them_again() {
    for seed in 1..=3 {
        let tasks = LargeCluster { workers: 10, seed }.cut_links(1, false).unwrap();
        assert!(tasks[0] > 0 && tasks[8..].iter().all(|&count| count == 0), "{tasks:?}");
    }
}

#[test]
fn a_job_goes_on_if_every_worker_is_cut_off_from_a_leader_that_its_peers_reach() {
    let tasks = LargeCluster { workers: 10, seed: 1 }.cut_links(10, true).unwrap();
    assert!(tasks.iter().all(|&count| count == 10), "{tasks:?}");
}

#[test]
fn a_task_that_hangs_everywhere_is_tried_a_few_times_and_then_disturbs_no_other() {
    let hung = LargeCluster { workers: 10, seed: 1 }.hang(true).unwrap();
    assert!((3..=4).contains(&hung.attempts) && hung.late_disturbances == 0, "{hung:?}");
}

#[test]
fn a_reader_of_every_node_seldom_pings_and_yet_follows_a_frozen_leaders_heir_at_once() {
    let mut stage = Stage::new(Shape { nodes: 3, shards: 3, replicas: 3 }, None);
    let (reader, tags) = (stage.user(), [0, 1, 2].map(|it| Tag::local(ShardId(it), 100, 0)));
    let spec = ReadSpec { order: Order::Ahead, ..ReadSpec::new(tags) };
    let read = stage.client(reader).read(spec);
    stage.run_for(ms(100));
    let before = stage.census()[&reader.into()].messages;
    stage.run_for(ms(10_000));
    assert!(stage.census()[&reader.into()].messages - before <= 3 * 2 * 5);

    let writer = stage.writer(HOME);
    stage.pause(NODES[0]);
    let position = stage.save(writer, tags[0]);
    stage.run_for(ms(20));
    assert_eq!(stage.seen(read), [position]);
    stage.resume(NODES[0]);
    stage.finish();
}

#[test]
fn a_new_writer_needs_nothing_from_the_anchor_of_a_tag_that_its_shard_has_joined() {
    let mut stage = Stage::new(Shape { nodes: 2, shards: 2, replicas: 1 }, None);
    let (shared, guest) = (Tag::shared(HOME, 101, 0), ShardId(1));
    let [first, second] = [(); 2].map(|()| stage.writer(guest));
    stage.save(first, shared);

    stage.cut(second.user, NODES[0]);
    stage.client(second.user).session().join(guest, [shared]);
    stage.save(second, shared);
    stage.heal();
    stage.finish();
}

#[test]
fn a_connection_that_was_made_only_for_a_question_is_closed_and_does_not_count_as_lost() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    stage.client(writer.user).session().inquire(NODES[2], NodeQuery::Status);
    let connections = [1000, 10_000].map(|time_ms| {
        stage.run_for(ms(time_ms));
        stage.census()[&writer.user.into()].connections
    });
    assert_eq!(connections, [2, 1]);
    let session = stage.client(writer.user).session();
    assert!(session.connections_lost() == 0 && !session.is_suspect(NODES[2]));
    stage.finish();
}
