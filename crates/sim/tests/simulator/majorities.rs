//! Losses after which a group of three cannot both go on and be sure of its records.

use tagline_log::{NodeId, ReadSpec};
use tagline_sim::{Shape, Stop, ms};
use tagline_store::{DiskSnapshot, MemoryDisk};

use crate::harness::{HOME, NODES, ORDERS, Stage};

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

/// Whether the plan warns of a loss, and whether the record is kept.
fn recover(mut stage: Stage) -> (bool, bool) {
    assert_eq!(stage.leader(HOME), None, "the shard went on by itself");
    let warns = stage.recover().may_lose_records();
    stage.wait_for("a leader", |it| it.leader(HOME).is_some());
    let (writer, read) = (stage.writer(HOME), stage.read(ReadSpec::new([ORDERS])));
    let last = stage.save(writer, ORDERS);
    stage.wait_for("the last record", |it| it.seen(read).contains(&last));
    (warns, stage.seen(read).len() == 2)
}

#[test]
fn a_recovery_keeps_the_record_that_only_the_restarted_disk_has() {
    assert_eq!(recover(lose_one_and_restart_another(|_, _| {})), (false, true));
}

#[test]
#[should_panic(expected = "the shard waits for an operator")]
fn known_issue_a_group_of_three_stops_if_one_replica_is_gone_and_another_loses_power() {
    let stage = lose_one_and_restart_another(|_, _| {});
    assert!(stage.leader(HOME).is_some(), "the shard waits for an operator");
}

/// No node can tell this from the run in which the record was never sent. Every plan names the condition.
#[test]
fn an_operator_who_is_wrong_that_no_survivors_disk_is_old_loses_the_record() {
    assert_eq!(recover(lose_one_and_restart_another(MemoryDisk::restore)), (false, false));
}

#[test]
fn a_record_is_lost_with_the_majority_of_disks_that_had_it_only_after_a_warning() {
    assert_eq!(recover(lose_one_and_restart_another(|disk, _| disk.wipe())), (true, false));
}
