//! Groups whose only majority has a disk in it that is slow, or that refuses writes.

use tagline_log::{Command, Stamp};
use tagline_sim::{Stop, ms};

use crate::full_disks::{SMALL_BYTES, bulk, pour};
use crate::harness::{HOME, NODES, Stage};

#[test]
fn a_leader_keeps_the_lead_while_two_of_five_are_dead_and_a_third_is_slow_but_still_writes() {
    for delay_ms in [1000, 5000] {
        let mut stage = Stage::group(5);
        let user = stage.user();
        pour(&mut stage, user, &[bulk(0)], 5);
        NODES[3..].iter().for_each(|&node| stage.stop(node, Stop::Kill));
        stage.slow_disk(NODES[2], ms(delay_ms));
        let term = |stage: &Stage| stage.replica(NODES[0], HOME).unwrap().term;
        let first_term = term(&stage);
        pour(&mut stage, user, &[bulk(0)], 20);
        assert_eq!(term(&stage), first_term, "no other leader could do better");

        stage.slow_disk(NODES[2], ms(1));
        NODES[3..].iter().for_each(|&node| stage.start(node).unwrap());
        stage.finish();
    }
}

/// Whether a group of three has a leader, a minute after one of the two replicas that had its latest
/// entries was wiped and the other's disk, of this size, was left with so much free.
fn does_recover(size_bytes: u64, free_bytes: u64) -> bool {
    let mut stage = Stage::group(3);
    stage.disk(NODES[0]).set_capacity(size_bytes);
    let user = stage.user();
    stage.isolate(NODES[1]);
    pour(&mut stage, user, &[bulk(0)], 100);
    stage.disk(NODES[0]).set_capacity(stage.disk(NODES[0]).used_bytes() + free_bytes);
    // This entry is larger than what is left of the segment that is being filled.
    stage.client(user).call(HOME, Command::Trim(vec![(bulk(0), Stamp::ZERO); 1000]));
    stage.run_for(ms(1000));
    stage.restart(NODES[2], |disk| disk.wipe());
    stage.run_for(ms(2000));
    stage.heal();
    stage.run_for(ms(60_000));
    let has_leader = stage.leader(HOME).is_some();

    stage.disk(NODES[0]).set_capacity(100 * SMALL_BYTES);
    stage.finish();
    has_leader
}

#[test]
fn the_ballast_lets_the_only_complete_log_lead_on_a_disk_with_no_byte_left() {
    assert!(does_recover(2 * SMALL_BYTES, 0));
}

#[test]
fn so_it_does_if_a_roomy_disk_is_filled_at_one_stroke() {
    assert!(
        does_recover(1 << 40, 100 * SMALL_BYTES),
        "a replica with room brings the others up to date"
    );
    assert!(does_recover(1 << 40, 0), "the only replica that may lead cannot write");
}
