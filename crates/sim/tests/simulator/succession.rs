//! Who takes over from a leader, and where that leader sends its clients.

use tagline_log::{NodeId, Position, ReadSpec, Role, Source};
use tagline_sim::{Shape, Stop, World, ms};

use crate::harness::{HOME, NODES, ORDERS, Stage};

#[test]
fn the_most_preferred_survivor_replaces_a_silent_leader() {
    for (replicas, seed) in [3, 5].into_iter().flat_map(|it| (1..=10).map(move |seed| (it, seed))) {
        let mut stage =
            Stage::around(World::new(Shape { nodes: replicas, shards: 1, replicas }, seed));
        stage.run_for(ms(3000 + 7 * seed));
        stage.pause(NODES[0]);
        let survivors = &NODES[1..replicas as usize];
        stage
            .wait_for("a leader", |it| survivors.iter().any(|&node| it.role(node) == Role::Leader));
        assert_eq!(stage.role(NODES[1]), Role::Leader, "{replicas} replicas, seed {seed}");
    }
}

/// Whom the node names at the moment at which it stops leading.
fn successor_of(stage: &mut Stage, node: NodeId) -> Option<NodeId> {
    stage.step_until(|it| it.role(node) != Role::Leader);
    stage.node(node).unwrap().likely_leader(HOME)
}

#[test]
fn a_leader_that_hands_over_names_its_heir_and_not_a_dead_replica_that_is_preferred() {
    let mut stage = Stage::group(5);
    NODES[..2].iter().for_each(|&node| stage.stop(node, Stop::Kill));
    stage.wait_for("the third to lead", |it| it.leader(HOME) == Some(NODES[2]));
    stage.start(NODES[1]).unwrap();
    assert_eq!(successor_of(&mut stage, NODES[2]), Some(NODES[1]));
}

#[test]
fn a_leader_that_is_cut_off_does_not_name_a_replica_that_died_before() {
    let mut stage = Stage::group(5);
    stage.stop(NODES[1], Stop::Kill);
    stage.run_for(ms(1000));
    NODES[2..].iter().for_each(|&node| stage.pause(node));
    assert_eq!(successor_of(&mut stage, NODES[0]), Some(NODES[2]));
}

/// A group that has a record, and whose first leader has frozen and been replaced.
fn after_a_silent_death() -> (Stage, Position) {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    let position = stage.save(writer, ORDERS);
    stage.pause(NODES[0]);
    stage.wait_for("a leader", |it| it.role(NODES[1]) == Role::Leader);
    stage.run_for(ms(100));
    (stage, position)
}

#[test]
fn a_newcomer_reads_and_fences_without_waiting_to_find_a_node_dead_for_itself() {
    let (mut stage, position) = after_a_silent_death();
    for source in [Source::Leader, Source::Follower, Source::AnyReplica] {
        let user = stage.user_at(if source == Source::Leader { NODES[0] } else { NODES[1] });
        let spec = ReadSpec { source, through: Some(position.stamp), ..ReadSpec::new([ORDERS]) };
        // Successive reads begin at different replicas.
        let reads = [(); 3].map(|()| stage.client(user).read(spec.clone()));
        stage.run_for(ms(70));
        assert_eq!(reads.map(|read| stage.seen(read)), [[position]; 3], "{source:?}");
    }
    let began = stage.now();
    stage.writer(HOME);
    assert!(stage.now() - began < ms(70));
    stage.resume(NODES[0]);
    stage.finish();
}

#[test]
fn a_leader_that_is_only_far_away_is_not_left_for_a_near_follower_again_and_again() {
    let mut stage = Stage::group(3);
    stage.slow_link(NODES[0], ms(40));
    let began = stage.now();
    let writer = stage.writer(HOME);
    assert!(stage.now() - began < ms(400));
    stage.save(writer, ORDERS);
    stage.slow_link(NODES[0], ms(0));
    stage.finish();
}

#[test]
fn all_reads_from_the_next_leader_go_to_the_most_preferred_follower() {
    let mut stage = Stage::group(3);
    let (writer, user) = (stage.writer(HOME), stage.user());
    let spec = ReadSpec { source: Source::NextLeader, ..ReadSpec::new([ORDERS]) };
    let reads = [(); 2].map(|()| stage.client(user).read(spec.clone()));
    stage.run_for(ms(100));
    stage.cut(user, NODES[2]);
    let position = stage.save(writer, ORDERS);
    stage.run_for(ms(100));
    assert_eq!(reads.map(|read| stage.seen(read)), [[position]; 2]);
    stage.finish();
}
