//! Losses after which a group of three cannot both go on and be sure of its records.

use tagline_log::store::{DiskSnapshot, MemoryDisk};
use tagline_log::{NodeId, ReadSpec};
use tagline_sim::{Shape, Stop, ms};

use crate::stage::{HOME, NODES, ORDERS, Stage};

const GONE: NodeId = NODES[0];
const RESTARTED: NodeId = NODES[1];
const LAGGARD: NodeId = NODES[2];

/// Saves a record without the laggard. One of its two holders is then destroyed, and the other
/// loses power. Before that one starts again, `harm` gets its disk and a backup without the record.
fn lose_one_and_restart_another(harm: fn(&MemoryDisk, &DiskSnapshot)) -> Stage {
    let mut stage = Stage::new(Shape { nodes: 4, shards: 1, replicas: 3 }, None);
    let (writer, backup) = (stage.writer(HOME), stage.disk(RESTARTED).snapshot());
    stage.isolate(LAGGARD);
    stage.save(writer, ORDERS);
    stage.kill(writer.user);
    stage.stop(RESTARTED, Stop::PowerCut);
    stage.destroy(GONE);
    stage.restart(RESTARTED, |disk| harm(disk, &backup));
    stage.heal();
    stage.run_for(ms(5000));
    stage
}

fn is_record_kept_after_a_vouch(mut stage: Stage) -> bool {
    assert_eq!(stage.leader(HOME), None, "the shard went on by itself");
    stage.vouch(RESTARTED);
    stage.wait_for("a leader", |it| it.leader(HOME).is_some());
    let (writer, read) = (stage.writer(HOME), stage.read(ReadSpec::new([ORDERS])));
    let last = stage.save(writer, ORDERS);
    stage.wait_for("the last record", |it| it.seen(read).contains(&last));
    stage.seen(read).len() == 2
}

#[test]
fn vouching_for_a_current_disk_keeps_the_record_that_only_it_has() {
    assert!(is_record_kept_after_a_vouch(lose_one_and_restart_another(|_, _| {})));
}

#[test]
#[should_panic(expected = "the shard waits for an operator")]
fn known_issue_a_group_of_three_stops_if_one_replica_is_gone_and_another_crashes() {
    let stage = lose_one_and_restart_another(|_, _| {});
    assert!(stage.leader(HOME).is_some(), "the shard waits for an operator");
}

#[test]
#[should_panic(expected = "the record is lost")]
fn known_issue_vouching_for_a_disk_that_was_rolled_back_loses_records() {
    let stage = lose_one_and_restart_another(MemoryDisk::restore);
    assert!(is_record_kept_after_a_vouch(stage), "the record is lost");
}

#[test]
#[should_panic(expected = "the record is lost")]
fn known_issue_a_record_is_lost_with_the_majority_of_disks_that_had_it() {
    let stage = lose_one_and_restart_another(|disk, _| disk.wipe());
    assert!(is_record_kept_after_a_vouch(stage), "the record is lost");
}
