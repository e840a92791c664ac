//! Restores from copies of stopped nodes' disks.

use tagline_backup::BackupError;
use tagline_sim::{Stop, World, ms};

use crate::backups::restored;
use crate::harness::{NODES, ORDERS, Stage};

#[test]
fn any_majority_of_a_shards_disks_has_every_record_and_fewer_are_refused() {
    let (mut stage, writer, mut orders) = Stage::with_orders(100);
    stage.stop(NODES[1], Stop::Kill);
    orders.extend(stage.save_many(writer, ORDERS, 30));
    for nodes in [&NODES[..3], &NODES[..2], &NODES[1..3]] {
        assert_eq!(restored(&stage.cold_copy(nodes).unwrap(), ORDERS), orders, "{nodes:?}");
    }
    for nodes in [&NODES[..1], &NODES[1..2], &[NODES[1]; 2]] {
        assert!(matches!(stage.cold_copy(nodes), Err(BackupError::Incomplete { .. })));
    }
}

#[test]
fn a_new_disk_that_has_not_caught_up_makes_no_majority_with_one_that_lags() {
    let (mut stage, writer, _) = Stage::with_orders(10);
    stage.stop(NODES[1], Stop::Kill);
    stage.save_many(writer, ORDERS, 10);
    stage.stop(NODES[0], Stop::Kill);
    stage.restart(NODES[2], |disk| disk.wipe());
    stage.start(NODES[1]).unwrap();
    stage.run_for(ms(2000));
    assert!(matches!(stage.cold_copy(&NODES[1..3]), Err(BackupError::Incomplete { .. })));
}

#[test]
fn damaged_copies_are_mended_from_each_other_or_refused_and_never_lose_a_record() {
    let mut mended = 0;
    for flips in 1..40 {
        let (mut stage, _, orders) = Stage::with_orders(100 + flips);
        stage.run_for(ms(100));
        stage.nodes().for_each(|node| stage.stop(node, Stop::Kill));
        (0..flips / 4).for_each(|flip| _ = stage.disk(NODES[flip % 3]).flip_bit());
        let copy = stage.cold_copy(&NODES[..3]);
        if let Ok(copy) = copy.and_then(|it| World::restored(&it, (1, 1), 0, 1).map(|_| it)) {
            assert_eq!(restored(&copy, ORDERS), orders, "{flips}");
            mended += 1;
        }
    }
    assert!(mended > 20, "only {mended} could be restored");
}
