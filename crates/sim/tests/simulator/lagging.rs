//! A leader reports the replicas that do not keep up, whatever they take themselves for.

use tagline_log::{NodeId, Role};
use tagline_sim::ms;

use crate::stage::{HOME, NODES, ORDERS, Stage};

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

/// A node's `/readyz` and `tagline_replica_in_sync` are worked out from these fields.
#[test]
#[should_panic(expected = "its own status shows nothing wrong")]
fn known_issue_a_follower_whose_disk_hangs_takes_itself_for_ready() {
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
    let seems_ready = own.role == Role::Follower && own.leader.is_some() && own.damaged == 0;
    assert!(!seems_ready, "its own status shows nothing wrong");
}
