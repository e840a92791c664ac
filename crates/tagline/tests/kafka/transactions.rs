//! Transactions, request by request.

mod unruly_clients;

use std::thread;

use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::add_partitions_to_txn_request::AddPartitionsToTxnTopic;
use kafka_protocol::messages::join_group_request::JoinGroupRequestProtocol;
use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestTopic;
use kafka_protocol::messages::txn_offset_commit_request::{
    TxnOffsetCommitRequestPartition, TxnOffsetCommitRequestTopic,
};
use kafka_protocol::messages::*;
use tagline_batch::Producer;
use tagline_testbed::cluster::Status;

use crate::harness::{Cluster, PATIENCE, persist, until};
use crate::renumbering::connect_as;
use crate::wire::*;

const LONG_MS: i32 = 600_000;
const OUTSIDER: (&str, i32) = ("", -1);

/// One holder of a transactional id, which writes partition 0.
#[derive(Clone, Copy)]
pub struct Teller {
    name: &'static str,
    producer: Producer,
}

pub fn init_request(name: &'static str, timeout_ms: i32) -> InitProducerIdRequest {
    InitProducerIdRequest::default()
        .with_transactional_id(Some(TransactionalId(name.into())))
        .with_transaction_timeout_ms(timeout_ms)
}

impl Teller {
    pub fn new(wire: &mut Wire, name: &'static str, timeout_ms: i32) -> Outcome<Self> {
        Self::answering(wire, name, &init_request(name, timeout_ms))
    }

    fn answering(
        wire: &mut Wire,
        name: &'static str,
        request: &InitProducerIdRequest,
    ) -> Outcome<Self> {
        let it = wire.call_version(4, request)?;
        outcome(
            it.error_code,
            Self {
                name,
                producer: Producer { id: *it.producer_id, epoch: it.producer_epoch, sequence: 0 },
            },
        )
    }

    fn renew(self, wire: &mut Wire) -> Outcome<Self> {
        let request = init_request(self.name, LONG_MS).with_producer_id(self.producer.id.into());
        Self::answering(wire, self.name, &request.with_producer_epoch(self.producer.epoch))
    }

    fn id(&self) -> TransactionalId {
        TransactionalId(self.name.into())
    }

    pub fn add_request(&self, partitions: &[i32]) -> AddPartitionsToTxnRequest {
        let topic = AddPartitionsToTxnTopic::default()
            .with_name(topic())
            .with_partitions(partitions.into());
        AddPartitionsToTxnRequest::default()
            .with_v3_and_below_transactional_id(self.id())
            .with_v3_and_below_producer_id(self.producer.id.into())
            .with_v3_and_below_producer_epoch(self.producer.epoch)
            .with_v3_and_below_topics(vec![topic])
    }

    pub fn produce_request(&self, value: &str) -> ProduceRequest {
        let mut bytes = batch(&[value], Some(self.producer));
        bytes[22] |= 1 << 4;
        produce([(0, reseal(bytes))]).with_transactional_id(Some(self.id()))
    }

    pub fn add_offsets_request(&self) -> AddOffsetsToTxnRequest {
        let request = AddOffsetsToTxnRequest::default()
            .with_transactional_id(self.id())
            .with_group_id(group());
        request.with_producer_id(self.producer.id.into()).with_producer_epoch(self.producer.epoch)
    }

    pub fn offset_request(&self, offset: i64) -> TxnOffsetCommitRequest {
        let partition = TxnOffsetCommitRequestPartition::default().with_committed_offset(offset);
        let topics = vec![
            TxnOffsetCommitRequestTopic::default()
                .with_name(topic())
                .with_partitions(vec![partition]),
        ];
        let request = TxnOffsetCommitRequest::default()
            .with_transactional_id(self.id())
            .with_group_id(group());
        request
            .with_producer_id(self.producer.id.into())
            .with_producer_epoch(self.producer.epoch)
            .with_topics(topics)
    }

    pub fn end_request(&self, commits: bool) -> EndTxnRequest {
        let request =
            EndTxnRequest::default().with_transactional_id(self.id()).with_committed(commits);
        request.with_producer_id(self.producer.id.into()).with_producer_epoch(self.producer.epoch)
    }

    fn add(&self, wire: &mut Wire, partitions: &[i32]) -> Outcome<Vec<Outcome<()>>> {
        let mut topics =
            wire.call_version(3, &self.add_request(partitions))?.results_by_topic_v3_and_below;
        Ok(topics
            .remove(0)
            .results_by_partition
            .iter()
            .map(|it| outcome(it.partition_error_code, ()))
            .collect())
    }

    fn send(&mut self, wire: &mut Wire, value: &str) -> Outcome<i64> {
        offsets(wire.call_version(8, &self.produce_request(value))?)[0]
            .inspect(|_| self.producer.sequence += 1)
    }

    fn write(&mut self, wire: &mut Wire, value: &str) -> Outcome<i64> {
        self.add(wire, &[0])?[0]?;
        self.send(wire, value)
    }

    fn send_offset(
        &self,
        wire: &mut Wire,
        (member, generation): (&str, i32),
        offset: i64,
    ) -> Outcome<()> {
        outcome(wire.call_version(3, &self.add_offsets_request())?.error_code, ())?;
        let request = self.offset_request(offset).with_member_id(member.to_owned().into());
        let answer =
            wire.call_version(3, &request.with_generation_id_or_member_epoch(generation))?;
        outcome(answer.topics[0].partitions[0].error_code, ())
    }

    fn end(&self, wire: &mut Wire, commits: bool) -> Outcome<()> {
        outcome(wire.call_version(3, &self.end_request(commits))?.error_code, ())
    }
}

impl Cluster {
    fn teller(&self, name: &'static str, timeout_ms: i32) -> Teller {
        self.with_leader(|wire| Teller::new(wire, name, timeout_ms))
    }

    /// Ends it on new connections, for as long as a client would try.
    fn end(&self, teller: Teller, commits: bool) -> Outcome<()> {
        self.with_leader(|wire| match teller.end(wire, commits) {
            Err(error) if error.is_retriable() => Err(error),
            told => Ok(told),
        })
    }

    /// The group's offset, or -1, unless a transaction may yet change it.
    fn stable_offset(&self) -> Outcome<i64> {
        let wanted =
            OffsetFetchRequestTopic::default().with_name(topic()).with_partition_indexes(vec![0]);
        let request = offset_fetch().with_topics(Some(vec![wanted])).with_require_stable(true);
        self.with_leader(|wire| {
            let answer = wire.call_version(7, &request)?;
            outcome(answer.error_code, ())?;
            let partition = &answer.topics[0].partitions[0];
            Ok(outcome(partition.error_code, partition.committed_offset))
        })
    }

    fn kill(&self, nodes: impl IntoIterator<Item = usize>) {
        let (term, processes) = (self.term(), self.processes());
        let victims = Vec::from_iter(nodes.into_iter().map(|it| processes[it]));
        victims.iter().for_each(|process| process.kill().unwrap());
        until(|| {
            Ok(victims.iter().all(|process| process.has_ended())
                && self.term() > term
                && self.is_in_sync())
        });
    }
}

#[test]
fn readers_get_what_is_committed_in_order_of_commit_and_wait_for_nothing_that_is_open() {
    let cluster = Cluster::start(&[]);
    let [mut first, mut second] = ["first", "second"].map(|it| cluster.teller(it, LONG_MS));
    assert_eq!(first.producer.epoch, 0);
    assert_eq!(["a", "b"].map(|it| cluster.with_leader(|wire| first.write(wire, it))), [0, 1]);
    cluster.with_leader(|wire| second.write(wire, "aborted"));
    cluster.with_leader(|wire| wire.produce(batch(&["plain"], None)));
    assert_eq!(cluster.read_all(), rows(0, &["plain"]));

    assert_eq!(
        [false, false, true].map(|it| cluster.end(second, it)),
        [Ok(()), Ok(()), Err(InvalidTxnState)]
    );
    cluster.with_leader(|wire| second.write(wire, "c"));
    cluster.end(second, true).unwrap();
    assert_eq!(
        [true, true, false].map(|it| cluster.end(first, it)),
        [Ok(()), Ok(()), Err(InvalidTxnState)]
    );
    assert_eq!(cluster.read_all(), rows(0, &["plain", "c", "a", "b"]));
}

#[test]
fn an_open_transaction_and_its_offsets_outlive_a_failover_and_a_restart_of_every_node() {
    let cluster = Cluster::start(&[]);
    let mut teller = cluster.teller("teller", LONG_MS);
    let mut retry = teller;
    cluster.with_leader(|wire| teller.write(wire, "a"));
    cluster.with_leader(|wire| teller.send_offset(wire, OUTSIDER, 7));
    cluster.kill([cluster.leader_index()]);
    assert_eq!(cluster.with_leader(|wire| retry.send(wire, "a")), 0);
    cluster.with_leader(|wire| teller.write(wire, "b"));
    cluster.kill(0..3);
    assert_eq!(
        (cluster.stable_offset(), cluster.with_leader(Wire::committed)),
        (Err(UnstableOffsetCommit), None)
    );

    cluster.end(teller, true).unwrap();
    cluster.kill([cluster.leader_index()]);
    assert_eq!((cluster.read_all(), cluster.stable_offset()), (rows(0, &["a", "b"]), Ok(7)));
}

#[test]
fn offsets_are_committed_with_their_transaction_and_only_then() {
    let cluster = Cluster::start(&[]);
    let teller = cluster.teller("teller", LONG_MS);
    for (offset, commits, expected) in [(1, false, -1), (2, true, 2), (3, false, 2), (4, true, 4)] {
        cluster.with_leader(|wire| teller.send_offset(wire, OUTSIDER, offset));
        cluster.end(teller, commits).unwrap();
        assert_eq!(cluster.stable_offset(), Ok(expected));
    }
    // Nobody asks between these, so their home has forgotten the first by the time that the group looks.
    for (offset, commits) in [(5, true), (6, false)] {
        cluster.with_leader(|wire| teller.send_offset(wire, OUTSIDER, offset));
        cluster.end(teller, commits).unwrap();
    }
    assert_eq!(cluster.stable_offset(), Ok(5));
}

#[test]
fn a_successor_fences_its_predecessor_and_aborts_what_that_had_open() {
    let cluster = Cluster::start(&[]);
    let mut zombie = cluster.teller("teller", LONG_MS);
    cluster.with_leader(|wire| zombie.write(wire, "a"));
    cluster.with_leader(|wire| zombie.send_offset(wire, OUTSIDER, 7));
    let mut successor = cluster.teller("teller", LONG_MS);
    assert_eq!((successor.producer.id, cluster.stable_offset()), (zombie.producer.id, Ok(-1)));

    let wire = &mut cluster.leader();
    assert_eq!(zombie.send(wire, "b"), Err(InvalidProducerEpoch));
    assert_eq!(
        [zombie.write(wire, "b").err(), zombie.renew(wire).err(), cluster.end(zombie, true).err()],
        [Some(ProducerFenced); 3]
    );
    assert_eq!(
        wire.call_version(1, &zombie.end_request(true)).unwrap().error_code,
        InvalidProducerEpoch.code()
    );
    cluster.with_leader(|wire| successor.write(wire, "c"));
    assert_eq!(cluster.end(zombie, true), Err(ProducerFenced));
    cluster.end(successor, true).unwrap();
    assert_eq!(cluster.read_all(), rows(0, &["c"]));
}

#[test]
fn one_that_times_out_is_aborted_with_nobodys_help_and_its_producer_may_renew_its_epoch() {
    let cluster = Cluster::start(&[]);
    let mut teller = cluster.teller("teller", 1);
    // It may time out at any of these steps.
    let wire = &mut cluster.leader();
    _ = teller.write(wire, "a").and_then(|_| teller.send_offset(wire, OUTSIDER, 7));
    until(|| Ok(teller.add(&mut cluster.leader(), &[0])? == [Err(ProducerFenced)]));
    assert_eq!((cluster.end(teller, true), cluster.stable_offset()), (Err(ProducerFenced), Ok(-1)));

    let mut renewed = cluster.with_leader(|wire| teller.renew(wire));
    cluster.with_leader(|wire| renewed.write(wire, "b"));
    cluster.end(renewed, true).unwrap();
    assert_eq!(cluster.read_all(), rows(0, &["b"]));
}

#[test]
fn a_commit_that_comes_late_on_an_old_connection_does_not_end_the_next_transaction() {
    let cluster = Cluster::start(&[]);
    let (mut teller, mut abandoned) = (cluster.teller("teller", LONG_MS), cluster.leader());
    let silent = cluster.leader();
    persist(|| teller.write(&mut abandoned, "a"));
    cluster.end(teller, true).unwrap();
    cluster.with_leader(|wire| teller.write(wire, "aborted"));
    assert_eq!(
        [abandoned, silent].map(|mut it| teller.end(&mut it, true)),
        [Err(NetworkException); 2]
    );
    cluster.end(teller, false).unwrap();
    assert_eq!(cluster.read_all(), rows(0, &["a"]));
}

#[test]
fn a_coordinator_that_wakes_from_a_pause_does_not_fence_a_producer_with_its_old_request() {
    let cluster = Cluster::start(&[]);
    let paused = cluster.leader_index();
    let names = Vec::from_iter((0..50).map(|it| &*format!("teller-{it}").leak()));
    let mut old = Vec::from_iter(names.iter().map(|_| cluster.connect(paused)));
    for (wire, name) in old.iter_mut().zip(&names) {
        persist(|| Teller::new(wire, name, LONG_MS));
    }
    let (process, successor) =
        (cluster.processes()[paused], crate::failover::depose(&cluster, paused));
    let mut tellers = Vec::new();
    for (wire, name) in old.iter_mut().zip(&names) {
        wire.send(&init_request(name, LONG_MS)).unwrap();
        let mut teller = persist(|| Teller::new(&mut cluster.connect(successor), name, LONG_MS));
        persist(|| teller.write(&mut cluster.connect(successor), "a"));
        tellers.push(teller);
    }
    process.resume().unwrap();
    old.iter_mut().for_each(|wire| _ = wire.receive::<InitProducerIdRequest>());
    assert!(tellers.into_iter().all(|teller| cluster.end(teller, true).is_ok()));
}

#[test]
fn a_client_that_never_repeats_its_commit_can_make_it_on_an_old_connection_after_a_failover() {
    let cluster = Cluster::start(&[]);
    let (mut teller, paused) = (cluster.teller("teller", LONG_MS), cluster.leader_index());
    let mut old = [0, 1, 2].map(|it| cluster.connect(it));
    cluster.with_leader(|wire| teller.write(wire, "a"));
    let (process, successor) =
        (cluster.processes()[paused], crate::failover::depose(&cluster, paused));
    persist(|| match old[successor].call_version(1, &teller.end_request(true)) {
        Ok(answer) => outcome(answer.error_code, ()),
        Err(_) => panic!("the node has hung up"),
    });
    process.resume().unwrap();
    assert_eq!(cluster.read_all(), rows(0, &["a"]));
}

#[test]
fn librdkafka_is_not_told_that_a_committed_transaction_is_aborted() {
    let cluster = Cluster::start(&[]);
    let mut teller = cluster.teller("teller", LONG_MS);
    cluster.with_leader(|wire| teller.write(wire, "a"));
    cluster.end(teller, true).unwrap();
    assert_eq!(teller.end(&mut connect_as(&cluster, "librdkafka"), false), Err(InvalidTxnState));
}

#[test]
fn after_an_abort_librdkafka_is_believed_on_its_newest_connection_and_on_no_other() {
    let cluster = Cluster::start(&[]);
    let mut teller = cluster.teller("teller", LONG_MS);
    let [mut older, mut newer] = [(); 2].map(|()| connect_as(&cluster, "librdkafka"));
    cluster.with_leader(|wire| teller.add(wire, &[0])?[0]);
    cluster.end(teller, false).unwrap();
    cluster.with_leader(|wire| teller.add(wire, &[0])?[0]);
    let told = [teller.send(&mut newer, "a"), teller.send(&mut older, "aborted")];
    assert_eq!(told, [Ok(0), Err(NotEnoughReplicas)]);
}

#[test]
fn a_request_that_may_be_late_gets_an_error_after_which_its_client_repeats_it() {
    let cluster = Cluster::start(&[]);
    let (mut sarama, mut kafkajs) = (cluster.leader(), cluster.leader());
    let teller = cluster.teller("teller", LONG_MS);
    cluster.with_leader(|wire| teller.send_offset(wire, OUTSIDER, 1));
    let told = [(); 2].map(|()| {
        let answer = kafkajs.call_version(1, &teller.offset_request(2))?;
        outcome(answer.topics[0].partitions[0].error_code, ())
    });
    assert_eq!(told, [Err(UnknownTopicOrPartition), Ok(())]);
    let told = [(); 2].map(|()| Teller::new(&mut sarama, "teller", LONG_MS).err());
    assert_eq!(told, [Some(CoordinatorLoadInProgress), None]);
}

#[test]
fn sarama_and_kafkajs_are_not_asked_to_repeat_a_batch_after_an_abort() {
    let cluster = Cluster::start(&[]);
    let (mut teller, mut old) = (cluster.teller("teller", LONG_MS), cluster.leader());
    cluster.with_leader(|wire| teller.write(wire, "aborted"));
    cluster.end(teller, false).unwrap();
    cluster.with_leader(|wire| teller.add(wire, &[0])?[0]);
    let told = [("a", -1), ("b", 0)].map(|(value, leader_epoch)| {
        let mut request = teller.produce_request(value).with_timeout_ms(30_000);
        let records = &mut request.topic_data[0].partition_data[0].records;
        let mut bytes = records.take().unwrap().to_vec();
        tagline_batch::set_leader_epoch(&mut bytes, leader_epoch);
        *records = Some(bytes.into());
        offsets(old.call(&request).unwrap())[0]
    });
    assert_eq!(told, [Err(NotEnoughReplicas), Ok(0)]);
}

#[test]
fn offsets_that_are_deleted_just_after_their_commit_stay_deleted() {
    let cluster = Cluster::start(&[]);
    let teller = cluster.teller("teller", LONG_MS);
    cluster.with_leader(|wire| teller.send_offset(wire, OUTSIDER, 7));
    cluster.end(teller, true).unwrap();
    let request = DeleteGroupsRequest::default().with_groups_names(vec![group()]);
    cluster.with_leader(|wire| outcome(wire.call_version(2, &request)?.results[0].error_code, ()));
    assert_eq!(cluster.stable_offset(), Ok(-1));
}

#[test]
fn requests_that_are_out_of_turn_or_out_of_bounds_are_refused_and_store_nothing() {
    let cluster = Cluster::start(&[]);
    let (mut teller, wire) = (cluster.teller("teller", LONG_MS), &mut cluster.leader());
    for timeout_ms in [-1, 0, 86_400_001] {
        assert_eq!(Teller::new(wire, "other", timeout_ms).err(), Some(InvalidTransactionTimeout));
    }
    assert_eq!(
        Teller::new(wire, "x".repeat(1025).leak(), 1).err(),
        Some(TransactionalIdAuthorizationFailed)
    );
    assert_eq!(
        Teller { name: "unknown", ..teller }.write(wire, "a"),
        Err(InvalidProducerIdMapping)
    );
    assert_eq!(
        teller.add(wire, &[0, 999]),
        Ok(vec![Err(OperationNotAttempted), Err(UnknownTopicOrPartition)])
    );
    assert_eq!(
        (teller.send(wire, "a"), teller.end(wire, true)),
        (Err(InvalidProducerEpoch), Err(InvalidTxnState))
    );
    assert_eq!(
        teller.write(&mut cluster.connect((cluster.leader_index() + 1) % 3), "a"),
        Err(NotCoordinator)
    );

    teller.add(wire, &[0]).unwrap();
    let (mut damaged, unmarked) =
        (teller.produce_request("a"), produce([(0, batch(&["a"], Some(teller.producer)))]));
    let records = &mut damaged.topic_data[0].partition_data[0].records;
    *records = records.as_ref().map(|it| [&it[..it.len() - 2], b"b\0"].concat().into());
    for (request, error) in [
        (damaged, CorruptMessage),
        (unmarked.with_transactional_id(Some(teller.id())), InvalidRecord),
    ] {
        assert_eq!(offsets(wire.call(&request).unwrap()), [Err(error)]);
    }
    cluster.end(teller, true).unwrap();
    assert_eq!(cluster.read_all(), []);
}

/// Joins as the static member "one", in place of any earlier one, and waits for its assignment.
fn take_over(cluster: &Cluster) -> (String, i32) {
    let join = JoinGroupRequest::default()
        .with_group_id(group())
        .with_group_instance_id(Some("one".into()))
        .with_session_timeout_ms(LONG_MS)
        .with_rebalance_timeout_ms(LONG_MS)
        .with_protocol_type("test".into())
        .with_protocols(vec![JoinGroupRequestProtocol::default().with_name("range".into())]);
    cluster.with_leader(|wire| {
        let joined = wire.call_version(5, &join)?;
        outcome(joined.error_code, ())?;
        let sync = SyncGroupRequest::default()
            .with_group_id(group())
            .with_generation_id(joined.generation_id);
        let synced = wire.call_version(3, &sync.with_member_id(joined.member_id.clone()))?;
        outcome(synced.error_code, (joined.member_id.to_string(), joined.generation_id))
    })
}

#[test]
fn a_member_that_takes_over_is_assigned_nothing_until_its_predecessors_transaction_is_aborted() {
    let cluster = Cluster::start(&[]);
    let (mut teller, (member, generation)) =
        (cluster.teller("teller", LONG_MS), take_over(&cluster));
    cluster.with_leader(|wire| teller.write(wire, "a"));
    assert_eq!(
        teller.send_offset(&mut cluster.leader(), (&member, generation + 1), 7),
        Err(IllegalGeneration)
    );
    cluster.with_leader(|wire| teller.send_offset(wire, (&member, generation), 7));

    take_over(&cluster);
    assert_eq!((cluster.stable_offset(), cluster.end(teller, true)), (Ok(-1), Err(ProducerFenced)));
    let other = cluster.teller("other", LONG_MS);
    assert_eq!(
        other.send_offset(&mut cluster.leader(), (&member, generation), 7),
        Err(UnknownMemberId)
    );
}

#[test]
fn or_can_be_read_if_its_commit_came_first() {
    let cluster = Cluster::start(&[]);
    let mut committed = 0;
    for round in 0..10 {
        let (mut teller, (member, generation)) =
            (cluster.teller("teller", LONG_MS), take_over(&cluster));
        cluster.with_leader(|wire| teller.write(wire, "a"));
        cluster.with_leader(|wire| teller.send_offset(wire, (&member, generation), committed + 1));
        let (end_at_takeover, told) = thread::scope(|scope| {
            let commit = scope.spawn(|| cluster.end(teller, true));
            // Reading delays the takeover by a little more in each round.
            (0..round / 3).for_each(|_| _ = cluster.leader_index());
            take_over(&cluster);
            (cluster.with_leader(|wire| wire.list_offset(LATEST)), commit.join().unwrap())
        });
        committed += i64::from(told.is_ok());
        assert_eq!(
            (end_at_takeover, cluster.stable_offset().map(|it| it.max(0))),
            (committed, Ok(committed))
        );
    }
}

#[test]
fn a_job_does_not_start_on_an_output_to_which_a_transaction_may_still_commit() {
    let cluster = Cluster::with_workers(1, &[]);
    cluster.cli().run(&["stream", "create", "charges"]).unwrap();
    let (teller, charges) = (cluster.teller("teller", LONG_MS), TopicName("charges".into()));
    let (mut add, mut write) = (teller.add_request(&[0]), teller.produce_request("a"));
    (add.v3_and_below_topics[0].name, write.topic_data[0].name) = (charges.clone(), charges);
    cluster.with_leader(|wire| {
        wire.call_version(3, &add)?;
        offsets(wire.call_version(8, &write)?)[0]
    });
    let is_placed = |it: &Status| it.tasks.iter().any(|task| task.worker.is_some());
    let refusal = cluster.cli().run(&["job", "start", "billing"]).unwrap_err().to_string();
    assert!(
        refusal.contains("transaction") && !is_placed(&cluster.cli().status().unwrap()),
        "{refusal}"
    );
    for verb in ["create", "delete", "create"] {
        cluster.cli().run(&["stream", verb, "other"]).expect("other edits do not wait");
    }
    assert!(!is_placed(&cluster.cli().status().unwrap()));
    cluster.end(teller, false).unwrap();
    cluster.cli().wait_until("its tasks are placed", PATIENCE, is_placed).unwrap();
}

pub fn describe_producers() -> DescribeProducersRequest {
    let wanted = describe_producers_request::TopicRequest::default().with_name(topic());
    DescribeProducersRequest::default()
        .with_topics(vec![wanted.with_partition_indexes(vec![0, 1, 999])])
}

#[test]
fn tools_find_an_open_transaction_by_its_partition_its_producer_or_its_id() {
    let cluster = Cluster::start(&["--partitions", "2"]);
    let [mut open, mut done, _] = ["open", "done", "unused"].map(|it| cluster.teller(it, LONG_MS));
    cluster.with_leader(|wire| done.write(wire, "a"));
    cluster.end(done, true).unwrap();
    cluster.with_leader(|wire| open.write(wire, "b"));

    let partitions = cluster
        .with_leader(|wire| wire.call_version(0, &describe_producers()))
        .topics
        .remove(0)
        .partitions;
    let found = partitions.iter().map(|it| {
        outcome(
            it.error_code,
            Vec::from_iter(
                it.active_producers.iter().map(|it| (*it.producer_id, it.current_txn_start_offset)),
            ),
        )
    });
    assert_eq!(
        Vec::from_iter(found),
        [Ok(vec![(open.producer.id, 1)]), Ok(vec![]), Err(UnknownTopicOrPartition)]
    );

    let list = |request: ListTransactionsRequest| {
        let answer = cluster.leader().call_version(2, &request)?;
        let states = answer
            .transaction_states
            .iter()
            .map(|it| format!("{} {}", *it.transactional_id, it.transaction_state));
        outcome(answer.error_code, Vec::from_iter(states).join(", "))
    };
    let all = ListTransactionsRequest::default;
    until(|| Ok(list(all())? == "done CompleteCommit, open Ongoing, unused Empty"));
    for request in [
        all().with_state_filters(vec!["Ongoing".into()]),
        all().with_producer_id_filters(vec![open.producer.id.into()]),
        all().with_transactional_id_pattern(Some("o.*".into())),
    ] {
        assert_eq!(list(request), Ok("open Ongoing".into()));
    }
    assert_eq!(list(all().with_duration_filter(LONG_MS.into())), Ok("".into()));
    assert_eq!(
        list(all().with_transactional_id_pattern(Some(")(".into()))),
        Err(InvalidRegularExpression)
    );

    let request = DescribeTransactionsRequest::default()
        .with_transactional_ids(vec![open.id(), TransactionalId("other".into())]);
    let states = cluster.with_leader(|wire| wire.call_version(0, &request)).transaction_states;
    assert_eq!(
        (states[0].topics[0].partitions.clone(), states[0].transaction_timeout_ms),
        (vec![0], LONG_MS)
    );
    assert!(
        states[0].transaction_start_time_ms > 0
            && states[1].error_code == TransactionalIdNotFound.code()
    );
}
