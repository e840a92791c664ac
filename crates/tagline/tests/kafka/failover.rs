//! Leaders that die, freeze or lose their followers.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::join_group_request::JoinGroupRequestProtocol;
use kafka_protocol::messages::*;
use tagline_batch::Producer;
use tagline_testbed::cluster::Process;

use crate::harness::{Cluster, freeze, persist, until};
use crate::wire::*;

/// Kills processes, and then runs `check`. The leader must be among them, which an election shows.
fn after_killing(cluster: &Cluster, victims: &[Process], check: impl FnOnce()) {
    let term = cluster.term();
    victims.iter().for_each(|process| process.kill().unwrap());
    check();
    until(|| Ok(victims.iter().all(|process| process.has_ended()) && cluster.term() > term));
}

fn leader(cluster: &Cluster) -> [Process; 1] {
    [cluster.processes()[cluster.leader_index()]]
}

/// Freezes the leader until another has taken over, and gives that one's index.
///
/// A node that has only just restarted may not vote until it has heard from the frozen one. If the
/// cluster says that this is why nobody takes over, the leader is let answer and is frozen again.
pub fn depose(cluster: &Cluster, leader: usize) -> usize {
    let (process, witness) = (cluster.processes()[leader], (leader + 1) % 3);
    freeze(process);
    let overdue = Instant::now() + Duration::from_secs(3);
    persist(|| {
        if Instant::now() > overdue && cluster.has_restart_waiting(witness) {
            process.resume().unwrap();
            until(|| Ok(cluster.is_in_sync()));
            freeze(process);
        }
        match cluster.leader_according_to(witness)? {
            same if same == leader => Err(LeaderNotAvailable),
            other => Ok(other),
        }
    })
}

#[test]
fn a_retry_is_stored_once_across_a_leader_change_and_a_full_restart() {
    let cluster = Cluster::start(&[]);
    let producer = cluster.with_leader(Wire::new_producer);
    let send = |sequence| {
        let batch = batch(&["a", "b"], Some(Producer { sequence, ..producer }));
        cluster.with_leader(|wire| wire.produce(batch.clone()))
    };
    let mut ids = BTreeSet::from([producer.id]);
    let mut expect_new_ids = || {
        for node in 0..3 {
            assert!(ids.insert(persist(|| cluster.connect(node).new_producer()).id));
        }
    };
    assert_eq!([send(0), send(2)], [0, 2]);
    expect_new_ids();
    after_killing(&cluster, &leader(&cluster), || assert_eq!([send(2), send(4)], [2, 4]));
    expect_new_ids();
    let resend = || assert_eq!([send(0), send(4), send(6)], [0, 4, 6]);
    after_killing(&cluster, &cluster.processes(), resend);
    expect_new_ids();
    assert_eq!(cluster.read_all().len(), 8);
}

#[test]
fn a_pipelining_producer_is_read_once_and_in_order_while_leaders_are_killed_and_paused() {
    let cluster = Cluster::start(&[]);
    let producer = cluster.with_leader(Wire::new_producer);
    let (is_over, first_term, mut failures) = (AtomicBool::new(false), cluster.term(), 0);
    // Five requests at a time, all sent again if any fails, as real producers do.
    let send_five = |wire: &mut Wire, first: i32| {
        for sequence in first..first + 5 {
            let batch = batch(&[&sequence.to_string()], Some(Producer { sequence, ..producer }));
            wire.send(&produce([(0, batch)])).map_err(lost)?;
        }
        (first..first + 5).try_for_each(|sequence| {
            let offset = offsets(wire.receive::<ProduceRequest>().map_err(lost)?)[0]?;
            assert_eq!(offset, i64::from(sequence));
            Ok(())
        })
    };
    let acknowledged = std::thread::scope(|scope| {
        let producing = scope.spawn(|| {
            let (mut wire, mut next) = (cluster.leader(), 0);
            while !is_over.load(Ordering::Relaxed) {
                persist(|| {
                    let sent = send_five(&mut wire, next);
                    sent.inspect_err(|_| (wire, failures) = (cluster.leader(), failures + 1))
                });
                next += 5;
            }
            i64::from(next)
        });
        let faults = scope.spawn(|| {
            let await_progress = || {
                let end = || cluster.with_leader(|wire| wire.list_offset(LATEST));
                let before = end();
                until(|| Ok(end() > before + 100));
            };
            for round in 0..4 {
                await_progress();
                let (processes, leader) = (cluster.processes(), cluster.leader_index());
                if round % 2 == 0 {
                    processes[leader].kill().unwrap();
                } else {
                    depose(&cluster, leader);
                    processes[leader].resume().unwrap();
                }
            }
            // A leader that wakes may still answer what it had committed. The next batches fail.
            await_progress();
        });
        let faults = faults.join();
        is_over.store(true, Ordering::Relaxed);
        faults.and(producing.join()).unwrap()
    });
    assert!(failures >= 4, "the producer met only {failures} of the faults");
    until(|| Ok(cluster.term() >= first_term + 4));
    assert!(cluster.read_all().into_iter().eq((0..acknowledged).map(|it| (it, it.to_string()))));
}

#[test]
fn a_leader_that_wakes_up_deposed_gives_no_stale_answer() {
    let cluster = Cluster::start(&[]);
    cluster.with_leader(|wire| wire.commit(&offset_commit(1, String::new())));
    let (processes, old) = (cluster.processes(), cluster.leader_index());
    let mut wires = [(); 5].map(|()| cluster.connect(old));
    wires.iter_mut().for_each(|wire| drop(wire.fetch(0)));

    depose(&cluster, old);
    let new_leader = || Ok(cluster.connect(cluster.leader_according_to((old + 1) % 3)?));
    let producer = persist(|| new_leader()?.new_producer());
    persist(|| new_leader()?.produce(batch(&["a", "b"], Some(producer))));
    persist(|| new_leader()?.commit(&offset_commit(2, String::new())));
    // These wait in its sockets, and are the first things that it sees.
    let [at_start, at_end, latest, offsets, commit] = &mut wires;
    at_start.send(&fetch([(0, 0)], Duration::ZERO)).unwrap();
    at_end.send(&fetch([(0, 2)], Duration::ZERO)).unwrap();
    latest.send(&list_offsets(LATEST)).unwrap();
    offsets.send(&offset_fetch()).unwrap();
    commit.send(&offset_commit(2, "again".into())).unwrap();
    processes[old].resume().unwrap();

    fn assert_right_or_retriable<T: PartialEq + std::fmt::Debug>(outcome: Outcome<T>, right: T) {
        match outcome {
            Ok(answer) => assert_eq!(answer, right),
            Err(error) => assert!(error.is_retriable(), "{error:?}"),
        }
    }
    for wire in [at_start, at_end] {
        let answer = fetched(wire.receive::<FetchRequest>().unwrap()).remove(0);
        assert_right_or_retriable(answer.map(|(_, end)| end), 2);
    }
    let answer = &latest.receive::<ListOffsetsRequest>().unwrap().topics[0].partitions[0];
    assert_right_or_retriable(outcome(answer.error_code, answer.offset), 2);
    assert_right_or_retriable(committed(offsets.receive::<OffsetFetchRequest>().unwrap()), Some(2));
    let code = commit.receive::<OffsetCommitRequest>().unwrap().topics[0].partitions[0].error_code;
    assert_right_or_retriable(outcome(code, ()), ());
    assert_eq!(cluster.with_leader(Wire::committed), Some(2));
}

#[test]
fn a_leader_without_followers_acknowledges_and_asserts_nothing() {
    let cluster = Cluster::start(&[]);
    let (mut followers, leader) = (cluster.processes(), cluster.leader_index());
    followers.remove(leader);
    let attempts: [fn(&mut Wire) -> Outcome<()>; 5] = [
        |wire| wire.produce(batch(&["a"], None)).map(drop),
        |wire| wire.fetch(0).map(drop),
        |wire| wire.fetch(9).map(drop),
        |wire| wire.list_offset(LATEST).map(drop),
        |wire| wire.committed().map(drop),
    ];
    followers.into_iter().for_each(freeze);
    std::thread::scope(|scope| {
        for attempt in attempts {
            let mut wire = cluster.connect(leader);
            scope.spawn(move || assert!(attempt(&mut wire).unwrap_err().is_retriable()));
        }
    });
}

#[test]
fn a_group_and_its_offsets_survive_snapshots_and_the_death_of_every_coordinator() {
    let cluster = Cluster::start(&[]);
    let range = JoinGroupRequestProtocol::default().with_name("range".into());
    let join = JoinGroupRequest::default()
        .with_group_id(group())
        .with_session_timeout_ms(600_000)
        .with_rebalance_timeout_ms(600_000)
        .with_protocol_type("consumer".into())
        .with_protocols(vec![range]);
    let mut wire = cluster.leader();
    let joined = wire.call(&join).unwrap();
    let sync = SyncGroupRequest::default()
        .with_group_id(group())
        .with_generation_id(joined.generation_id)
        .with_member_id(joined.member_id.clone());
    assert_eq!((joined.error_code, wire.call(&sync).unwrap().error_code), (0, 0));
    let commit = |offset, generation| {
        offset_commit(offset, "x".repeat(4000))
            .with_member_id(joined.member_id.clone())
            .with_generation_id_or_member_epoch(generation)
    };
    // Enough for the journal to be replaced by a snapshot three times.
    (0..=200).for_each(|offset| wire.commit(&commit(offset, joined.generation_id)).unwrap());

    let expect = |offset| assert_eq!(cluster.with_leader(Wire::committed), Some(offset));
    after_killing(&cluster, &leader(&cluster), || expect(200));
    cluster.with_leader(|wire| wire.commit(&commit(201, joined.generation_id)));
    after_killing(&cluster, &cluster.processes(), || expect(201));
    let stale = commit(0, joined.generation_id - 1);
    until(|| Ok(cluster.leader().commit(&stale) == Err(IllegalGeneration)));
}
