//! Topics that clients are using when a job takes them over as its outputs.

use std::thread;

use kafka_protocol::ResponseError::{InvalidTopicException, NetworkException};
use kafka_protocol::messages::{MetadataRequest, TopicName};
use tagline_batch::Producer;
use tagline_testbed::cluster::{Layout, LocalCluster, Role};

use crate::harness::{PATIENCE, persist};
use crate::wire::*;

const OUTPUTS: [&str; 5] = ["charges", "cutoffs", "rejects", "spend", "unbilled"];

/// A client of one topic's first partition, which tries node after node to find it.
struct Roamer {
    topic: TopicName,
    wires: Vec<Wire>,
}

impl Roamer {
    fn new(topic: &'static str, addresses: &[String]) -> Self {
        let wires = addresses.iter().map(|it| Wire::connect(it).unwrap()).collect();
        Self { topic: TopicName(topic.into()), wires }
    }

    fn anywhere<T>(&mut self, attempt: impl Fn(&mut Wire) -> Outcome<T>) -> T {
        persist(|| self.wires.iter_mut().find_map(|it| attempt(it).ok()).ok_or(NetworkException))
    }

    fn await_first_change(&mut self) {
        let everything = MetadataRequest::default().with_topics(None);
        let began = std::time::Instant::now();
        while self.wires[0]
            .call(&everything)
            .unwrap()
            .topics
            .iter()
            .all(|it| it.partitions.len() < 2)
        {
            assert!(began.elapsed() < PATIENCE, "no topic grows");
        }
    }

    /// The record's offset, or none once the topic is the job's.
    fn produce(&mut self, producer: Producer) -> Option<i64> {
        let mut request = produce([(0, batch(&[&producer.sequence.to_string()], Some(producer)))]);
        request.topic_data[0].name = self.topic.clone();
        self.anywhere(|wire| match offsets(wire.call(&request).map_err(lost)?)[0] {
            Err(InvalidTopicException) => Ok(None),
            outcome => outcome.map(Some),
        })
    }

    /// Sends every batch twice, for as long as it may. Gives what was acknowledged.
    fn produce_until_refused(&mut self, mut producer: Producer) -> Rows {
        let mut acknowledged = Rows::new();
        while let Some(offset) = self.produce(producer) {
            acknowledged.push((offset, producer.sequence.to_string()));
            assert_eq!(self.produce(producer), Some(offset), "it is stored once");
            producer.sequence += 1;
        }
        if let Some((offset, _)) = acknowledged.last() {
            let last = Producer { sequence: producer.sequence - 1, ..producer };
            assert_eq!(self.produce(last), Some(*offset), "what was stored is never refused");
        }
        acknowledged
    }

    fn read_all(&mut self) -> Rows {
        let mut rows = Rows::new();
        loop {
            let mut request = fetch([(0, rows.len() as i64)], Default::default());
            request.topics[0].topic = self.topic.clone();
            let (more, end) =
                self.anywhere(|it| fetched(it.call(&request).map_err(lost)?).remove(0));
            if more.is_empty() && rows.len() as i64 == end {
                return rows;
            }
            rows.extend(more);
        }
    }
}

#[test]
fn what_is_acknowledged_while_a_job_rearranges_its_outputs_is_kept_once() {
    let layout = Layout { shards: 3, workers: 1, ..Layout::default() };
    let cluster = LocalCluster::start(env!("CARGO_BIN_EXE_tagline"), &layout).unwrap();
    let status = cluster.cli().wait_until("it answers", PATIENCE, |_| true).unwrap();
    let addresses = Vec::from_iter(status.nodes_of(Role::Log).map(|node| node.address.clone()));
    for topic in OUTPUTS {
        cluster.cli().run(&["stream", "create", topic, "--partitions", "1"]).unwrap();
    }
    thread::scope(|scope| {
        for topic in OUTPUTS {
            let mut client = Roamer::new(topic, &addresses);
            let producer = client.anywhere(Wire::new_producer);
            scope.spawn(move || {
                // The topic is empty when the start looks at it, and written as soon as that acts.
                client.await_first_change();
                let acknowledged = client.produce_until_refused(producer);
                assert_eq!(client.read_all(), acknowledged, "{topic}");
            });
        }
        cluster.cli().run(&["job", "start", "billing", "--partitions", "3"]).unwrap();
    });
}
