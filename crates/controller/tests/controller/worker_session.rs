//! What a worker does when the controller's node stops answering.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_controller::{InitialNode, genesis};
use tagline_log::protocol::{self as log, NodeQuery, Request, RequestId, Response};
use tagline_log::{NodeId, Session, ShardId, TICK, Topology, Transmit};
use tagline_metadata::protocol::{self, Reply, WorkerHeartbeat, decode, encode};
use tagline_metadata::{
    AssignedTask, AssignedTasks, Catalog, Edit, HandoverReport, HandoverStep, TaskReport, Worker,
    WorkerSession,
};

use crate::world::{World, millis};

const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

/// A worker, and all that it has done on the network.
struct Caller {
    now: Duration,
    attendant: WorkerSession,
    session: Session,
    beats: BTreeMap<NodeId, RequestId>,
    last_beat: Option<WorkerHeartbeat>,
    /// What the nodes say of the topology, if not what the worker knows.
    topology: Option<Topology>,
    pings: usize,
    hung_up: Vec<NodeId>,
}

impl Caller {
    /// One whose beats the first node has been keeping for so long each.
    fn paced(hold_ms: u64) -> Self {
        Self::among(NODES.len(), hold_ms)
    }

    fn among(nodes: usize, hold_ms: u64) -> Self {
        let founders =
            (1..=nodes).map(|id| format!("{id}=host:{id}").parse::<InitialNode>().unwrap());
        let founders = Vec::from_iter(founders);
        let mut caller = Self {
            now: Duration::ZERO,
            attendant: WorkerSession::new(Duration::ZERO, Worker::default()),
            session: Session::new(genesis(&founders, 1, 3).unwrap(), 1),
            beats: BTreeMap::new(),
            last_beat: None,
            topology: None,
            pings: 0,
            hung_up: Vec::new(),
        };
        caller.run(10);
        caller.answer(NODES[0], &Reply::Noted);
        for node in Vec::from_iter(caller.beats.keys().copied()) {
            caller.answer(node, &Reply::NotController);
        }
        for _ in 0..10 {
            caller.run(hold_ms);
            caller.answer(NODES[0], &Reply::Noted);
        }
        caller
    }

    fn answer(&mut self, node: NodeId, reply: &Reply) {
        let (id, body) = (self.beats.remove(&node).unwrap(), Some(encode(reply)));
        self.session.handle_response(node, Response::Reply(id, log::Reply::Owner(body)));
    }

    fn run(&mut self, time_ms: u64) {
        let end = self.now + millis(time_ms);
        while self.now < end {
            while let Some(event) = self.session.poll_event() {
                self.attendant.handle_event(self.now, &event);
            }
            self.attendant.poll(self.now, &mut self.session);
            while let Some(transmit) = self.session.poll_transmit() {
                self.carry_out(transmit);
            }
            self.now += TICK;
            self.session.handle_tick();
        }
    }

    fn carry_out(&mut self, transmit: Transmit) {
        match transmit {
            Transmit::HangUp(node) => self.hung_up.push(node),
            Transmit::Send(_, Request::Ping) => self.pings += 1,
            Transmit::Send(node, Request::Inquire(id, NodeQuery::Owner(question))) => {
                let Some(protocol::Request::Worker(beat)) = decode(&question) else { panic!() };
                self.last_beat = Some(beat);
                self.beats.insert(node, id);
            }
            Transmit::Send(node, Request::Inquire(id, _)) => {
                let topology = self.topology.as_ref().unwrap_or(self.session.topology());
                let topology = log::Reply::Topology(topology.clone());
                self.session.handle_response(node, Response::Reply(id, topology));
            }
            Transmit::Send(..) => {}
        }
    }
}

#[test]
fn a_beat_that_is_kept_is_not_pinged() {
    for hold_ms in [100, 200, 500] {
        let caller = Caller::paced(hold_ms);
        assert_eq!((caller.pings, caller.beats.len()), (0, 0));
    }
}

#[test]
fn a_worker_soon_looks_beyond_a_silent_controller_but_hangs_up_only_when_it_has_another() {
    let mut caller = Caller::paced(100);
    caller.run(330);
    assert!(caller.beats.keys().eq(&NODES));

    caller.run(8500);
    assert_eq!(caller.hung_up, []);

    caller.answer(NODES[2], &Reply::NotController);
    caller.answer(NODES[1], &Reply::Noted);
    caller.run(10);
    assert_eq!(caller.hung_up, [NODES[0]]);
}

#[test]
fn in_a_crowd_a_worker_calls_on_the_next_controller_first_and_on_the_other_replicas_one_by_one() {
    let mut caller = Caller::among(200, 100);
    let replicas = caller.session.topology().shards[&ShardId::CONTROL].replicas.clone();
    for called in 2..=5 {
        caller.run(800);
        let asked = Vec::from_iter(replicas.iter().filter(|it| caller.beats.contains_key(it)));
        assert_eq!(asked, Vec::from_iter(&replicas[..called]));
    }
}

#[test]
fn in_a_crowd_a_spare_waits_quietly_for_seconds_but_calls_as_soon_as_it_hears_of_an_election() {
    let mut caller = Caller::among(500, 100);
    let next = caller.session.topology().shards[&ShardId::CONTROL].replicas[1];
    caller.session.handle_response(next, Response::Pong);
    let duties = AssignedTasks { format: 23, ..AssignedTasks::default() };
    caller.run(10);
    caller.answer(NODES[0], &Reply::Duties { version: 1, duties });
    caller.run(2100);
    assert_eq!((caller.pings, caller.beats.len()), (1, 1));
    caller.session.handle_response(next, Response::Leading(ShardId::CONTROL));
    caller.run(10);
    assert!(caller.beats.keys().eq(&[NODES[0], next]));
    caller.run(5000);
    assert_eq!(caller.beats.len(), 3, "no node is called beyond the control shard");
}

#[test]
fn a_worker_that_hears_from_nobody_gives_up_its_connection_after_ten_seconds() {
    let mut caller = Caller::paced(100);
    caller.run(10_000);
    assert_eq!(caller.hung_up, []);
    caller.run(800);
    assert_eq!(caller.hung_up, [NODES[0]]);
}

/// One beat without the failure would be enough to set a halted rollout going.
#[test]
fn a_failure_stays_in_the_beats_while_its_tasks_claim_is_renewed() {
    let mut duties = World::with_job(1, 1, 0).workers[0].duties.clone();
    let (&task, &AssignedTask::Run { claim }) = duties.tasks.first_key_value().unwrap() else {
        panic!()
    };
    let mut caller = Caller::paced(100);
    let mut errors_after = |report: Option<TaskReport>, claim| {
        report.into_iter().for_each(|report| caller.attendant.report(task, report));
        duties.tasks.insert(task, AssignedTask::Run { claim });
        caller.run(10);
        caller.answer(NODES[0], &Reply::Duties { version: claim, duties: duties.clone() });
        caller.run(10);
        caller.last_beat.take().unwrap().reports.iter().filter(|it| it.1.error.is_some()).count()
    };
    assert_eq!(errors_after(None, claim), 0);
    let failed = TaskReport { error: Some("it panicked".into()), ..TaskReport::default() };
    let doubting = TaskReport { doubted_claim: Some(claim), ..failed.clone() };
    assert_eq!(errors_after(Some(doubting), claim + 1), 1);
    assert_eq!(errors_after(Some(failed), claim + 2), 0);
}

#[test]
fn a_worker_learns_where_the_control_shard_has_gone_while_its_controller_stays() {
    let mut world = World::new(1);
    let follower = world.catalog.shards[&ShardId::CONTROL].replicas[1];
    world.edit(Edit::Drain(follower.0, true)).unwrap();
    world.run(millis(60_000));
    let (mut caller, duties) = (Caller::paced(100), world.workers[0].duties.clone());
    let told = world.log.iter().scan(Catalog::default(), |catalog, draft| {
        catalog.follow(decode(&draft.data).unwrap());
        Some(catalog.topology())
    });
    caller.topology = told.filter(|it| it.version <= duties.topology_version).last();
    caller.run(10);
    caller.answer(NODES[0], &Reply::Duties { version: world.catalog.version, duties });
    caller.run(10);
    let control = caller.session.topology().shards[&ShardId::CONTROL].clone();
    assert_eq!(control, world.catalog.shards[&ShardId::CONTROL]);
}

#[test]
fn a_controller_that_may_have_been_restored_hears_of_a_settled_task_only_once_that_has_checked() {
    let duties = World::with_job(1, 1, 0).workers[0].duties.clone();
    let task = *duties.tasks.keys().next().unwrap();
    let mut caller = Caller::paced(100);
    let step_after = |caller: &mut Caller, reconnections| {
        let handover = HandoverReport::at(HandoverStep::Settled);
        let report =
            TaskReport { handover: Some(handover), reconnections, ..TaskReport::default() };
        caller.attendant.report(task, report);
        caller.answer(NODES[0], &Reply::Noted);
        caller.run(10);
        caller.last_beat.take().unwrap().reports[0].1.handover.as_ref().unwrap().step
    };
    caller.run(10);
    caller.answer(NODES[0], &Reply::Duties { version: 1, duties });
    caller.run(10);
    assert_eq!(step_after(&mut caller, 0), HandoverStep::Settled);

    caller.session.handle_disconnect(NODES[0]);
    caller.run(200);
    let (_, first) = caller.last_beat.take().unwrap().reports.remove(0);
    assert_eq!(first.handover.unwrap().step, HandoverStep::Draining);
    assert_eq!(step_after(&mut caller, 0), HandoverStep::Draining);
    let reconnections = caller.attendant.take_duties().unwrap().reconnections;
    assert_eq!(step_after(&mut caller, reconnections), HandoverStep::Settled);
}
