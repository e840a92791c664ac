//! Generated producers that lose answers, give up on requests which arrive much later, and then use their sequence
//! numbers again or skip some. Each committed transaction must equal its acknowledged records and offsets.

use std::collections::BTreeMap;

use kafka_protocol::ResponseError;
use kafka_protocol::protocol::Request;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;

const SEEDS: u64 = 12;
const TRANSACTIONS: usize = 30;

/// The coordinator, the partition's leader and the group's coordinator may be three nodes, so each has a connection.
#[derive(Clone, Copy)]
enum Peer {
    Coordinator,
    Partition,
    Group,
}

struct Client<'a> {
    cluster: &'a Cluster,
    rng: SmallRng,
    wires: [Option<Wire>; 3],
    /// KafkaJS's version makes the node hang up where the others are told to try again.
    produce_version: i16,
    /// The requests that the network still has, each with the connection that its client has given up.
    delayed: Vec<(Wire, Vec<u8>)>,
    tally: &'a mut BTreeMap<&'static str, usize>,
}

impl Client<'_> {
    fn count(&mut self, event: &'static str) {
        *self.tally.entry(event).or_default() += 1;
    }

    /// Tries until it has an answer, or until it gives up after a fault.
    fn ask<R: Request>(
        &mut self,
        peer: Peer,
        (version, request): (i16, &R),
        code: impl Fn(&R::Response) -> i16,
    ) -> Option<R::Response> {
        let frame = encode(version, request).unwrap();
        persist(|| {
            self.deliver_some();
            let mut wire =
                self.wires[peer as usize].take().unwrap_or_else(|| self.cluster.leader());
            match self.rng.random_range(0..10) {
                0 => _ = wire.call_version(version, request),
                1 => self.delayed.push((wire, frame.clone())),
                _ => {
                    let answer = wire
                        .call_version(version, request)
                        .inspect_err(|_| self.count("hung up on"))?;
                    self.wires[peer as usize] = Some(wire);
                    return match outcome(code(&answer), Some(answer)) {
                        Err(ConcurrentTransactions) => Err(CoordinatorLoadInProgress),
                        told => told.inspect_err(|_| self.count("told to try again")),
                    };
                }
            }
            let gives_up = !matches!(peer, Peer::Coordinator) && self.rng.random();
            if gives_up { Ok(None) } else { Err(ResponseError::NetworkException) }
        })
    }

    fn deliver_some(&mut self) {
        while !self.delayed.is_empty() && self.rng.random_bool(0.15) {
            let (mut wire, frame) =
                self.delayed.swap_remove(self.rng.random_range(0..self.delayed.len()));
            _ = wire.send_frame(&frame).and_then(|()| wire.receive_frame());
            self.count("late requests");
        }
    }

    /// Gives the records and the offset that were acknowledged, if it has committed.
    fn transact(&mut self, teller: &mut Teller, offset: i64) -> Option<(Vec<String>, Option<i64>)> {
        let acknowledged = self.send_all(teller, offset);
        let commits = acknowledged.is_some() && self.rng.random_bool(0.8);
        self.ask(Peer::Coordinator, (3, &teller.end_request(commits)), |it| it.error_code);
        self.count(if commits { "commits" } else { "aborts" });
        acknowledged.filter(|_| commits)
    }

    fn send_all(&mut self, teller: &mut Teller, offset: i64) -> Option<(Vec<String>, Option<i64>)> {
        self.ask(Peer::Coordinator, (3, &teller.add_request(&[0])), |it| {
            it.results_by_topic_v3_and_below[0].results_by_partition[0].partition_error_code
        });
        let mut values = Vec::new();
        for _ in 0..self.rng.random_range(1..4) {
            // There are so few that the same record often comes again under the same number.
            let value = ["a", "b", "c"][self.rng.random_range(0..3)];
            let request = (self.produce_version, &teller.produce_request(value));
            let answer = self.ask(Peer::Partition, request, |it| {
                it.responses[0].partition_responses[0].error_code
            });
            teller.producer.sequence += i32::from(answer.is_some() || self.rng.random_bool(0.3));
            answer?;
            values.push(value.to_owned());
        }
        if self.rng.random() {
            return Some((values, None));
        }
        self.ask(Peer::Coordinator, (3, &teller.add_offsets_request()), |it| it.error_code);
        self.ask(Peer::Group, (3, &teller.offset_request(offset)), |it| {
            it.topics[0].partitions[0].error_code
        })?;
        Some((values, Some(offset)))
    }
}

#[test]
fn each_committed_transaction_equals_what_was_acknowledged() {
    let cluster = Cluster::start(&[]);
    let (mut records, mut committed_offset, mut tally) = (Vec::new(), -1, BTreeMap::new());
    let mut offsets = 0..;
    for seed in 0..SEEDS {
        let mut client = Client {
            cluster: &cluster,
            rng: SmallRng::seed_from_u64(seed),
            wires: Default::default(),
            produce_version: 7 + (seed % 2) as i16,
            delayed: Vec::new(),
            tally: &mut tally,
        };
        let name = "teller";
        let it = client
            .ask(Peer::Coordinator, (4, &init_request(name, LONG_MS)), |it| it.error_code)
            .unwrap();
        let producer = Producer { id: *it.producer_id, epoch: it.producer_epoch, sequence: 0 };
        let mut teller = Teller { name, producer };
        for offset in offsets.by_ref().take(TRANSACTIONS) {
            if let Some((values, offset)) = client.transact(&mut teller, offset) {
                records.extend(values);
                committed_offset = offset.unwrap_or(committed_offset);
            }
            assert_eq!(cluster.stable_offset(), Ok(committed_offset), "seed {seed}");
        }
        let stored = Vec::from_iter(cluster.read_all().into_iter().map(|it| it.1));
        assert_eq!(stored, records, "seed {seed}");
    }
    for event in ["commits", "aborts", "late requests", "hung up on", "told to try again"] {
        assert!(tally.get(event) >= Some(&10), "{tally:?}");
    }
}
