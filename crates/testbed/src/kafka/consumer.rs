//! A `read_committed` consumer of one topic, with a thread for each broker.
//!
//! It delivers each committed record once, in the order of its partition, whatever happens to the
//! leaders. Batches are decoded by the protocol library, and not by the code that wrote them.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::fetch_response::PartitionData;
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::{BrokerId, FetchRequest, ListOffsetsRequest};
use kafka_protocol::records::RecordBatchDecoder;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::directory::Address;
use super::{Directory, check, topic_name};

const READ_COMMITTED: i8 = 1;
const MAX_WAIT: Duration = Duration::from_millis(250);
/// A fetch this old starts a search for a new leader.
const SUSPICIOUS: Duration = Duration::from_millis(350);
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_GAP: Duration = Duration::from_millis(10);

#[derive(Serialize, Deserialize)]
pub(crate) struct Record {
    pub offset: i64,
    pub key: Option<Bytes>,
    pub value: Option<Bytes>,
}

/// Consecutive committed records of one partition.
pub(crate) struct Delivery {
    pub partition: u32,
    pub records: Vec<Record>,
    /// When the consumer held them.
    pub at: Instant,
}

pub(crate) struct Consumer {
    topic: &'static str,
    directory: Directory,
    partitions: Vec<u32>,
    /// The next offset of each partition. It is locked while delivering, since an old leader and
    /// a new one may both answer.
    positions: Vec<Mutex<i64>>,
    last_trouble: Mutex<Option<String>>,
}

impl Consumer {
    /// A consumer that starts at these offsets, one for each partition.
    pub fn new(directory: &Directory, topic: &'static str, offsets: &[i64]) -> Self {
        let positions = offsets.iter().copied().map(Mutex::new).collect();
        let (directory, partitions) = (directory.clone(), (0..offsets.len() as u32).collect());
        Self { topic, directory, partitions, positions, last_trouble: Mutex::new(None) }
    }

    /// Leaves the other partitions to other consumers.
    pub fn only(self, partitions: Vec<u32>) -> Self {
        Self { partitions, ..self }
    }

    /// Whether it has read up to these offsets.
    pub fn has_reached(&self, offsets: &[i64]) -> bool {
        self.positions.iter().zip(offsets).all(|(position, offset)| *position.lock() >= *offset)
    }

    /// What last made it retry.
    pub fn last_trouble(&self) -> Option<String> {
        self.last_trouble.lock().clone()
    }

    /// Delivers records until `stop` is set.
    pub fn run(&self, stop: &AtomicBool, deliver: impl Fn(Delivery) + Sync) {
        let deliver = &deliver;
        thread::scope(|scope| {
            let mut brokers = BTreeSet::new();
            while !stop.load(Ordering::Relaxed) {
                for (_, leader) in self.leaders() {
                    match leader {
                        None => self.directory.refresh(),
                        Some(broker) if brokers.insert(broker.clone()) => {
                            scope.spawn(move || self.follow(&broker, stop, deliver));
                        }
                        Some(_) => {}
                    }
                }
                thread::sleep(2 * RETRY_GAP);
            }
        });
    }

    fn follow(&self, broker: &Address, stop: &AtomicBool, deliver: &impl Fn(Delivery)) {
        while !stop.load(Ordering::Relaxed) {
            if let Err(trouble) = self.fetch_while_unchanged(broker, stop, deliver) {
                self.note(&trouble);
            }
            thread::sleep(RETRY_GAP);
        }
    }

    fn led_by(&self, broker: &Address) -> Vec<usize> {
        let led = self.leaders().filter(|(_, leader)| leader.as_ref() == Some(broker));
        led.map(|(partition, _)| partition).collect()
    }

    fn leaders(&self) -> impl Iterator<Item = (usize, Option<Address>)> {
        let leaders = self.directory.leaders(self.topic);
        let partitions = self.partitions.iter().map(|&it| it as usize);
        partitions.map(move |it| (it, leaders.get(it).cloned().flatten()))
    }

    /// Fetches from `broker` until the set of partitions that it leads changes.
    fn fetch_while_unchanged(
        &self,
        broker: &Address,
        stop: &AtomicBool,
        deliver: &impl Fn(Delivery),
    ) -> Result<()> {
        let mut version = self.directory.version();
        let partitions = self.led_by(broker);
        if partitions.is_empty() {
            return Ok(());
        }
        let mut connection = self.directory.connect(broker)?;
        let mut session = Session { id: 0, epoch: 0, told: vec![None; partitions.len()] };
        loop {
            connection.send(&self.request(&partitions, &mut session))?;
            let sent_at = Instant::now();
            let response = loop {
                let seen = std::mem::replace(&mut version, self.directory.version());
                if stop.load(Ordering::Relaxed)
                    || seen != version && self.led_by(broker) != partitions
                {
                    return Ok(());
                }
                if let Some(response) = connection.poll::<FetchRequest>()? {
                    break response;
                }
                ensure!(sent_at.elapsed() < FETCH_TIMEOUT, "{broker} does not answer");
                if sent_at.elapsed() > SUSPICIOUS {
                    self.directory.refresh();
                }
            };
            check(response.error_code)?;
            session.advance(response.session_id);
            let (mut progress, mut trouble) = (false, false);
            for data in response.responses.iter().flat_map(|topic| &topic.partitions) {
                match self.take(data, deliver) {
                    Ok(moved) => progress |= moved,
                    Err(error) => {
                        trouble = true;
                        self.note(&error.context(format!("partition {}", data.partition_index)));
                    }
                }
            }
            if trouble && !progress {
                thread::sleep(RETRY_GAP);
            }
        }
    }

    fn request(&self, partitions: &[usize], session: &mut Session) -> FetchRequest {
        let news = partitions.iter().zip(&mut session.told).filter_map(|(&index, told)| {
            let offset = *self.positions[index].lock();
            (told.replace(offset) != Some(offset)).then(|| {
                FetchPartition::default()
                    .with_partition(index as i32)
                    .with_fetch_offset(offset)
                    .with_partition_max_bytes(1 << 20)
            })
        });
        let topic = FetchTopic::default().with_topic(topic_name(self.topic));
        let topic = topic.with_partitions(news.collect());
        FetchRequest::default()
            .with_isolation_level(READ_COMMITTED)
            .with_max_wait_ms(MAX_WAIT.as_millis() as i32)
            .with_min_bytes(1)
            .with_max_bytes(16 << 20)
            .with_session_id(session.id)
            .with_session_epoch(session.epoch)
            .with_topics(if topic.partitions.is_empty() { Vec::new() } else { vec![topic] })
    }

    /// Delivers what is new in `data`, and returns whether there was any.
    fn take(&self, data: &PartitionData, deliver: &impl Fn(Delivery)) -> Result<bool> {
        check(data.error_code)?;
        let (mut records, Some(end)) = committed(data)? else { return Ok(false) };
        let partition = data.partition_index as u32;
        let mut position = self.positions.get(partition as usize).context("not asked for")?.lock();
        records.retain(|record| record.offset >= *position);
        if !records.is_empty() {
            deliver(Delivery { partition, records, at: Instant::now() });
        }
        *position = end.max(*position);
        Ok(true)
    }

    fn note(&self, trouble: &anyhow::Error) {
        *self.last_trouble.lock() = Some(format!("reading {}: {trouble:#}", self.topic));
        self.directory.refresh();
    }
}

/// An incremental fetch session, in which a request names only the partitions that have moved.
struct Session {
    /// 0 if the broker keeps none.
    id: i32,
    epoch: i32,
    /// The offset that the broker remembers for each partition.
    told: Vec<Option<i64>>,
}

impl Session {
    fn advance(&mut self, id: i32) {
        self.id = id;
        if id == 0 {
            self.epoch = 0;
            self.told.fill(None);
        } else {
            self.epoch = self.epoch.checked_add(1).unwrap_or(1);
        }
    }
}

/// The records in `data` less control records and aborted ones, and the offset after them all.
fn committed(data: &PartitionData) -> Result<(Vec<Record>, Option<i64>)> {
    let bytes: Bytes = data.records.clone().unwrap_or_default();
    let mut aborts: Vec<_> = data.aborted_transactions.iter().flatten().collect();
    aborts.sort_unstable_by_key(|abort| std::cmp::Reverse(abort.first_offset));
    let (mut records, mut end, mut aborting) = (Vec::new(), None, BTreeSet::new());
    for batch in tagline_batch::batches(&bytes) {
        for record in RecordBatchDecoder::decode(&mut bytes.slice_ref(batch.as_bytes()))?.records {
            end = Some(record.offset + 1);
            while let Some(abort) = aborts.pop_if(|abort| abort.first_offset <= record.offset) {
                aborting.insert(abort.producer_id.0);
            }
            if record.control {
                aborting.remove(&record.producer_id);
            } else if !(record.transactional && aborting.contains(&record.producer_id)) {
                records.push(Record {
                    offset: record.offset,
                    key: record.key,
                    value: record.value,
                });
            }
        }
    }
    Ok((records, end))
}

/// An end of a partition.
#[derive(Clone, Copy)]
pub(crate) enum Edge {
    Earliest = -2,
    Latest = -1,
}

/// The offset at one end of each partition of `topic`.
pub(crate) fn offsets(directory: &Directory, topic: &'static str, edge: Edge) -> Result<Vec<i64>> {
    let ask = |broker: &Address, partitions: Vec<i32>| {
        let wanted = ListOffsetsPartition::default().with_timestamp(edge as i64);
        let wanted = partitions.into_iter().map(|it| wanted.clone().with_partition_index(it));
        let topic = ListOffsetsTopic::default().with_name(topic_name(topic));
        let request = ListOffsetsRequest::default()
            .with_replica_id(BrokerId(-1))
            .with_isolation_level(READ_COMMITTED)
            .with_topics(vec![topic.with_partitions(wanted.collect())]);
        directory.connect(broker)?.call(&request)
    };
    let found = directory.insist(|| {
        let leaders = directory.leaders(topic);
        let mut offsets = vec![None; leaders.len()];
        for broker in leaders.iter().flatten().collect::<BTreeSet<_>>() {
            let led = (0..).zip(&leaders).filter(|(_, leader)| leader.as_ref() == Some(broker));
            let response = ask(broker, led.map(|(index, _)| index).collect())?;
            for answer in response.topics.iter().flat_map(|topic| &topic.partitions) {
                check(answer.error_code)?;
                let offset = offsets.get_mut(answer.partition_index as usize);
                *offset.context("a partition that was not asked for")? = Some(answer.offset);
            }
        }
        match offsets.into_iter().collect::<Option<Vec<_>>>() {
            None => bail!("a partition has no leader"),
            Some(offsets) if offsets.is_empty() => bail!("there is no such topic"),
            Some(offsets) => Ok(offsets),
        }
    });
    found.with_context(|| format!("listing the offsets of {topic}"))
}

#[cfg(test)]
mod tests {
    use bytes::BytesMut;
    use kafka_protocol::messages::ProducerId;
    use kafka_protocol::messages::fetch_response::AbortedTransaction;
    use kafka_protocol::records::{
        Compression, Record, RecordBatchEncoder, RecordEncodeOptions, TimestampType,
    };

    use super::*;

    #[test]
    fn control_records_aborted_records_and_a_cut_batch_are_left_out() {
        // Producer 7 aborts at offset 2, and commits at 5. Producer 8 commits at 4.
        let log = [(7, false), (8, false), (7, true), (7, false), (8, true), (7, true), (8, false)];
        let mut bytes = BytesMut::new();
        for (offset, (producer_id, control)) in (0..).zip(log) {
            let record = Record {
                transactional: true,
                control,
                delete_horizon: false,
                partition_leader_epoch: 0,
                producer_id,
                producer_epoch: 0,
                timestamp_type: TimestampType::Creation,
                offset,
                sequence: 0,
                timestamp: 0,
                key: None,
                value: None,
                headers: Default::default(),
            };
            let options = RecordEncodeOptions { version: 2, compression: Compression::None };
            RecordBatchEncoder::encode(&mut bytes, [&record], &options).unwrap();
        }
        bytes.truncate(bytes.len() - 1);
        let abort = AbortedTransaction::default().with_producer_id(ProducerId(7));
        let data = PartitionData::default()
            .with_records(Some(bytes.freeze()))
            .with_aborted_transactions(Some(vec![abort.with_first_offset(0)]));

        let (records, end) = committed(&data).unwrap();
        assert_eq!(records.iter().map(|record| record.offset).collect::<Vec<_>>(), [1, 3]);
        assert_eq!(end, Some(6));
    }
}
