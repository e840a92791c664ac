//! A disk that hangs or fills, or a link that is cut, on a node that still answers its clients.

use std::time::Duration;

use tagline_log::{NodeId, Position, Query, ReadSpec, Role, Source, Symptom};
use tagline_node::ClientContact;
use tagline_sim::{Fate, ReadId, ms};

use crate::harness::{HOME, NODES, ORDERS, Stage, Writer};

const FOR_GOOD: Duration = Duration::from_secs(3600);

fn work_for(stage: &mut Stage, writer: Writer, time: Duration) {
    for _ in 0..time.as_millis() / 10 {
        stage.append(writer, ORDERS);
        stage.run_for(ms(10));
    }
}

fn symptom(stage: &Stage, node: NodeId) -> Option<Symptom> {
    stage.node(node).unwrap().status().symptom
}

/// Makes the second node sick by `fault`, and then hangs the leader's disk.
fn hang_leader_beside(fault: fn(&mut Stage), expected: Symptom) -> Stage {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    fault(&mut stage);
    work_for(&mut stage, writer, ms(3000));
    assert_eq!(symptom(&stage, NODES[1]), Some(expected));
    stage.slow_disk(NODES[0], FOR_GOOD);
    work_for(&mut stage, writer, ms(3000));
    assert_ne!(stage.leader(HOME), Some(NODES[0]));
    let record = stage.append(writer, ORDERS);
    assert!(matches!(stage.outcome(record), Fate::Saved(_)));
    work_for(&mut stage, writer, ms(10_000));
    assert_ne!(stage.leader(HOME), Some(NODES[0]));
    stage
}

#[test]
fn a_hung_leader_hands_over_beside_a_node_that_has_lost_its_clients() {
    let fault = |stage: &mut Stage| {
        stage.set_client_contact(NODES[1], ClientContact::Lost);
        stage.set_client_contact(NODES[0], ClientContact::Serving);
        stage.set_client_contact(NODES[2], ClientContact::Serving);
    };
    let stage = hang_leader_beside(fault, Symptom::UnreachableByClients);
    assert_eq!(stage.leader(HOME), Some(NODES[2]), "clients can reach only that one");
}

#[test]
fn a_hung_leader_hands_over_beside_a_node_that_is_only_slow_or_lossy() {
    hang_leader_beside(|stage| stage.slow_disk(NODES[1], ms(20)), Symptom::SlowDisk);
    hang_leader_beside(|stage| stage.lose_packets(NODES[1], 0.03), Symptom::LossyLinks);
}

/// Reads that start at each of the followers, as a takeover's do.
fn read_from_followers(stage: &mut Stage, last: Position) -> [ReadId; 4] {
    let (reader, through) = (stage.user(), Some(last.stamp));
    let spec = ReadSpec { through, source: Source::Follower, ..ReadSpec::new([ORDERS]) };
    [(); 4].map(|()| stage.client(reader).read(spec.clone()))
}

fn await_reads(stage: &mut Stage, reads: &[ReadId], last: Position) {
    let began = stage.now();
    let has_ended = |it: &mut Stage| reads.iter().all(|&read| it.seen(read).last() == Some(&last));
    stage.wait_for("the reads to end", has_ended);
    assert!(stage.now() < began + ms(5000));
}

#[test]
fn a_read_leaves_a_follower_whose_syncs_hang() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    stage.run_for(ms(500));
    stage.slow_disk(NODES[2], FOR_GOOD);
    let last = stage.save(writer, ORDERS);
    let reads = read_from_followers(&mut stage, last);
    await_reads(&mut stage, &reads, last);
}

#[test]
fn a_read_leaves_a_follower_whose_reads_hang() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    let last = stage.save(writer, ORDERS);
    stage.run_for(ms(500));
    stage.slow_reads(NODES[2], FOR_GOOD);
    let reads = read_from_followers(&mut stage, last);
    await_reads(&mut stage, &reads, last);
}

#[test]
fn a_leader_whose_reads_hang_hands_over_and_its_readers_follow() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    let last = stage.save(writer, ORDERS);
    stage.slow_reads(NODES[0], FOR_GOOD);
    let read = stage.read(ReadSpec::new([ORDERS]));
    await_reads(&mut stage, &[read], last);
    stage.run_for(ms(10_000));
    assert_eq!(symptom(&stage, NODES[0]), Some(Symptom::SlowDisk));
    assert_ne!(stage.leader(HOME), Some(NODES[0]));
}

#[test]
fn a_query_that_waits_for_a_hung_read_goes_to_the_next_leader() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    stage.save(writer, ORDERS);
    stage.slow_reads(NODES[0], FOR_GOOD);
    let call = stage.client(writer.user).call(HOME, Query::Last(ORDERS));
    stage.run_for(ms(5000));
    assert!(matches!(stage.history.borrow()[call].answer, Some((_, Ok(_)))));
}

#[test]
fn a_read_leaves_a_follower_that_hears_its_leader_but_is_not_heard() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    stage.cut(NODES[2], NODES[0]);
    // Until then, the leader has room in its window for more entries.
    work_for(&mut stage, writer, ms(5000));
    let last = stage.save(writer, ORDERS);
    let reads = read_from_followers(&mut stage, last);
    await_reads(&mut stage, &reads, last);
    stage.finish();
}

#[test]
fn a_leader_whose_disk_alone_is_full_hands_over_until_it_has_room() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    stage.disk(NODES[0]).set_capacity(stage.disk(NODES[0]).used_bytes() + (48 << 10));
    stage.save(writer, ORDERS);
    stage.run_for(ms(10_000));
    stage.save(writer, ORDERS);
    assert_ne!(stage.leader(HOME), Some(NODES[0]));
    stage.disk(NODES[0]).set_capacity(1 << 40);
    stage.wait_for("it to lead again", |it| it.leader(HOME) == Some(NODES[0]));
    stage.finish();
}

#[test]
fn every_append_is_saved_while_the_leaders_disk_alone_fills() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    stage.disk(NODES[0]).set_capacity(400 << 10);
    for _ in 0..3000 {
        stage.save(writer, ORDERS);
    }
    assert_ne!(stage.leader(HOME), Some(NODES[0]));
}

#[test]
fn a_preferred_leader_that_reaches_only_one_peer_is_handed_the_lead_less_and_less_often() {
    let mut stage = Stage::group(5);
    let writer = stage.writer(HOME);
    for &peer in &NODES[2..] {
        stage.cut(NODES[0], peer);
        stage.cut(peer, NODES[0]);
    }
    let mut attempts_in = |seconds| {
        let before = stage.coverage().count("handing over");
        for _ in 0..seconds {
            stage.append(writer, ORDERS);
            stage.run_for(ms(1000));
        }
        stage.coverage().count("handing over") - before
    };
    assert!(attempts_in(60) > 0);
    let later = attempts_in(100);
    assert!(later <= 8, "{later} handovers");
}

/// The first of five nodes leads, and the third fills up while `cut` parts the leader from the others.
fn save_beside_a_full_disk_and(cut: fn(&mut Stage, NodeId)) {
    let mut stage = Stage::group(5);
    let writer = stage.writer(HOME);
    NODES[3..].iter().for_each(|&peer| cut(&mut stage, peer));
    stage.disk(NODES[2]).set_capacity(400 << 10);
    for _ in 0..3000 {
        let (record, deadline) = (stage.append(writer, ORDERS), stage.now() + ms(20_000));
        stage.step_until(|it| it.fate(record) != Fate::Unknown || it.now() > deadline);
        let is_saved = matches!(stage.fate(record), Fate::Saved(_));
        assert!(is_saved, "three sound nodes reach each other, and yet nothing is saved");
    }
}

#[test]
fn a_leader_whose_only_majority_has_a_full_disk_hands_over() {
    save_beside_a_full_disk_and(|stage, peer| {
        stage.cut(NODES[0], peer);
        stage.cut(peer, NODES[0]);
    });
}

#[test]
fn a_leader_whose_only_majority_has_a_full_disk_hands_over_although_it_hears_the_others() {
    save_beside_a_full_disk_and(|stage, peer| stage.cut(NODES[0], peer));
}

#[test]
fn the_lead_is_seldom_passed_around_when_no_node_has_a_majority_with_room() {
    let mut stage = Stage::group(5);
    let writer = stage.writer(HOME);
    NODES[3..].iter().for_each(|&node| stage.pause(node));
    stage.disk(NODES[2]).set_capacity(stage.disk(NODES[2]).used_bytes() + (48 << 10));
    stage.append(writer, ORDERS);
    stage.run_for(ms(60_000));
    let before = stage.coverage().count("handing over");
    stage.run_for(ms(100_000));
    let later = stage.coverage().count("handing over") - before;
    assert!(later <= 8, "{later} handovers");
}

#[test]
fn a_read_of_many_pages_leaves_a_follower_whose_disk_crawls() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    work_for(&mut stage, writer, ms(3000));
    stage.slow_disk(NODES[2], ms(300));
    let last = stage.save(writer, ORDERS);
    stage.run_for(ms(1000));
    let (reader, through) = (stage.user(), Some(last.stamp));
    let spec = ReadSpec { through, source: Source::Follower, ..ReadSpec::new([ORDERS]) };
    let spec = ReadSpec { window_bytes: 256, ..spec };
    let reads = [(); 4].map(|()| stage.client(reader).read(spec.clone()));
    await_reads(&mut stage, &reads, last);
}

/// A node's `/readyz` and `tagline_replica_in_sync` are worked out from its role.
#[test]
fn a_follower_that_is_not_heard_does_not_take_itself_for_ready() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    let role = |stage: &Stage| stage.replica(NODES[2], HOME).unwrap().role;
    stage.cut(NODES[2], NODES[0]);
    work_for(&mut stage, writer, ms(8000));
    assert_eq!(role(&stage), Role::CatchingUp);
    stage.heal();
    stage.wait_for("it to be ready", |it| role(it) == Role::Follower);
}

#[test]
fn a_preferred_leader_with_cut_links_is_not_handed_the_lead_until_they_are_mended() {
    let mut stage = Stage::group(5);
    let writer = stage.writer(HOME);
    for &peer in &NODES[2..] {
        stage.cut(NODES[0], peer);
        stage.cut(peer, NODES[0]);
    }
    let [earlier, later] = [(); 2].map(|()| {
        for _ in 0..150 {
            stage.append(writer, ORDERS);
            stage.run_for(ms(1000));
        }
        stage.coverage().count("handing over")
    });
    assert!(later == earlier, "the lead is still handed over in vain");
    stage.heal();
    stage.run_for(ms(40_000));
    assert_eq!(stage.leader(HOME), Some(NODES[0]));
}

#[test]
#[should_panic(expected = "a read stays on the slow follower")]
fn known_issue_a_follower_whose_disk_is_slow_only_on_reads_keeps_its_readers() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    work_for(&mut stage, writer, ms(3000));
    let last = stage.save(writer, ORDERS);
    stage.slow_reads(NODES[2], ms(500));
    let (reader, through) = (stage.user(), Some(last.stamp));
    let spec = ReadSpec { through, source: Source::Follower, ..ReadSpec::new([ORDERS]) };
    let spec = ReadSpec { window_bytes: 256, ..spec };
    let reads = [(); 8].map(|()| stage.client(reader).read(spec.clone()));
    stage.run_for(ms(20_000));
    let have_ended = reads.map(|read| stage.seen(read).last() == Some(&last));
    assert!(have_ended.contains(&true));
    assert!(!have_ended.contains(&false), "a read stays on the slow follower");
}
