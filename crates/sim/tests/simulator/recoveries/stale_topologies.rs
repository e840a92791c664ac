//! Recoveries with nodes that have missed changes of the topology.

use tagline_log::Timeline;
use tagline_sim::{Shape, Stop, ms};

use crate::harness::{NODES, Stage};

/// Two such nodes hear each other, and so heed no node that they do not know.
#[test]
fn nodes_that_were_off_lead_a_survey_to_those_that_were_added_meanwhile() {
    let mut stage = Stage::new(Shape { nodes: 5, shards: 1, replicas: 3 }, None);
    // A spare node calls on the others until it has heard their clocks.
    stage.run_for(ms(1000));
    let (stale, newcomer, mut topology) = (&NODES[2..4], NODES[4], stage.topology().clone());
    let address = topology.nodes.remove(&newcomer).unwrap();
    topology.lineage.push(Timeline { since: topology.version + 1, id: 7 });
    stage.announce(topology);
    stage.nodes().for_each(|node| stage.offer_topology(node));
    stage.run_for(ms(2000));
    stale.iter().for_each(|&node| stage.stop(node, Stop::Kill));
    let mut topology = stage.topology().clone();
    topology.nodes.insert(newcomer, address);
    stage.announce(topology);
    stage.offer_topology(newcomer);
    NODES[..2].iter().for_each(|&node| stage.stop(node, Stop::PowerCut));

    stale.iter().for_each(|&node| stage.start_with(node, None).unwrap());
    let knows = |stage: &Stage, node| {
        stage.node(node).unwrap().survey().topology.nodes.contains_key(&newcomer)
    };
    stage.run_for(ms(2000));
    assert!(stale.iter().all(|&node| !knows(&stage, node)));
    stage.run_without_controller(ms(2000));
    assert!(stale.iter().all(|&node| knows(&stage, node)));
}

/// A move has ended just before the power cut, and no node has heard of that.
#[test]
fn a_node_that_has_left_the_group_is_not_made_a_voter_again() {
    use tagline_sim::{SeededRun, Subject};
    let outcome = SeededRun { subject: Subject::Recovery, ..SeededRun::new(880103556) }.run();
    assert!(outcome.breaches.is_empty(), "{:?}", outcome.breaches);
}
