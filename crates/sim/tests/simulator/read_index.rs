//! A read index never confirms an end that is before a commit which was answered when it was asked for.

use tagline_log::read_index::{TermReport, confirmed_ends};
use tagline_log::{NodeId, Stamp};
use tagline_sim::ms;

use crate::harness::{HOME, NODES, ORDERS, Stage};

fn reports(stage: &Stage, nodes: &[NodeId]) -> Vec<(NodeId, TermReport)> {
    let ask = |&node| Some((node, stage.node(node)?.report_ends(&[(HOME, vec![ORDERS])]).pop()?));
    nodes.iter().filter_map(ask).collect()
}

fn end_by(stage: &Stage, nodes: &[NodeId]) -> Option<Stamp> {
    confirmed_ends(&reports(stage, nodes)).map(|stamps| stamps[0])
}

#[test]
fn a_deposed_leader_is_confirmed_neither_by_a_peer_nor_by_that_peer_on_an_old_disk() {
    let mut stage = Stage::group(3);
    let (writer, [old_leader, peer]) = (stage.writer(HOME), [NODES[0], NODES[1]]);
    let first = stage.save(writer, ORDERS);
    assert_eq!(end_by(&stage, &[old_leader]), None);
    assert_eq!(end_by(&stage, &[old_leader, peer]), Some(first.stamp));

    // A leader that was frozen would still give this answer.
    let old_disk = stage.disk(peer).snapshot();
    let stale = reports(&stage, &[old_leader]);
    stage.isolate(old_leader);
    let second = stage.save(writer, ORDERS);
    assert_eq!(end_by(&stage, &NODES[..3]), Some(second.stamp));
    assert_eq!(confirmed_ends(&[stale.clone(), reports(&stage, &[peer])].concat()), None);
    stage.restart(peer, |disk| disk.restore(&old_disk));
    for _ in 0..300 {
        assert_eq!(confirmed_ends(&[stale.clone(), reports(&stage, &[peer])].concat()), None);
        stage.run_for(ms(1));
    }
}

#[test]
fn no_set_of_answers_confirms_a_stale_end_while_leaders_change() {
    let (mut stage, mut confirmations) = (Stage::group(5), 0);
    let writer = stage.writer(HOME);
    for round in 0..40 {
        let victim = stage.leader(HOME).unwrap_or(NODES[0]);
        match round % 3 == 0 {
            true => stage.isolate(victim),
            false => stage.pause(victim),
        }
        let saved = stage.save(writer, ORDERS).stamp;
        stage.resume(victim);
        let all = reports(&stage, &NODES);
        for mask in 0..1 << all.len() {
            let some = (0..).zip(&all).filter(|(at, _)| mask >> at & 1 == 1).map(|it| it.1.clone());
            if let Some(stamps) = confirmed_ends(&Vec::from_iter(some)) {
                assert_eq!(stamps, [saved]);
                confirmations += 1;
            }
        }
        stage.heal();
        stage.run_for(ms(500));
    }
    assert!(confirmations > 100, "{confirmations}");
}
