//! A blocking connection to one node, and the requests that most tests need.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use kafka_protocol::ResponseError;
use kafka_protocol::error::ParseResponseErrorCode;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::*;
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request};
use tagline_batch::{BatchBuilder, Compression, Producer, Unpacker, batches};
use uuid::Uuid;

use crate::harness::PATIENCE;

/// Every test has its own cluster, so these names will do for all.
pub const TOPIC: &str = "clicks";
pub const GROUP: &str = "readers";

pub type Outcome<T> = Result<T, ResponseError>;
/// Records' offsets and values.
pub type Rows = Vec<(i64, String)>;

pub fn outcome<T>(code: i16, value: T) -> Outcome<T> {
    code.err().map_or(Ok(value), Err)
}

pub fn topic() -> TopicName {
    TopicName(TOPIC.into())
}

pub fn group() -> GroupId {
    GroupId(GROUP.into())
}

/// A request as it is sent, but for the length before it.
pub fn encode<R: Request>(version: i16, request: &R) -> Option<Vec<u8>> {
    let header =
        RequestHeader::default().with_request_api_key(R::KEY).with_request_api_version(version);
    let mut frame = Vec::new();
    header.encode(&mut frame, R::header_version(version)).ok()?;
    request.encode(&mut frame, version).ok()?;
    Some(frame)
}

/// The version in which tests speak, unless they say otherwise.
fn usual_version<R: Request>() -> i16 {
    match ApiKey::try_from(R::KEY) {
        Ok(ApiKey::Produce | ApiKey::Metadata) => 8,
        Ok(ApiKey::Fetch) => 11,
        Ok(ApiKey::DeleteRecords) => 2,
        _ => 3,
    }
}

pub struct Wire(pub TcpStream);

impl Wire {
    pub fn connect(address: &str) -> io::Result<Self> {
        let stream = TcpStream::connect(address)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(PATIENCE))?;
        Ok(Self(stream))
    }

    pub fn send_frame(&mut self, frame: &[u8]) -> io::Result<()> {
        let mut bytes = Vec::new();
        bytes.put_u32(frame.len() as u32);
        bytes.put_slice(frame);
        self.0.write_all(&bytes)
    }

    pub fn receive_frame(&mut self) -> io::Result<Bytes> {
        let mut len = [0; 4];
        self.0.read_exact(&mut len)?;
        let mut frame = vec![0; u32::from_be_bytes(len) as usize];
        self.0.read_exact(&mut frame)?;
        Ok(frame.into())
    }

    pub fn send<R: Request>(&mut self, request: &R) -> io::Result<()> {
        self.send_frame(&encode(usual_version::<R>(), request).expect("it suits the version"))
    }

    pub fn receive<R: Request>(&mut self) -> io::Result<R::Response> {
        self.receive_version::<R>(usual_version::<R>())
    }

    pub fn receive_version<R: Request>(&mut self, version: i16) -> io::Result<R::Response> {
        let mut frame = self.receive_frame()?;
        ResponseHeader::decode(&mut frame, R::Response::header_version(version)).unwrap();
        let response = R::Response::decode(&mut frame, version).unwrap();
        assert!(frame.is_empty(), "bytes follow the answer");
        Ok(response)
    }

    pub fn call<R: Request>(&mut self, request: &R) -> io::Result<R::Response> {
        self.send(request)?;
        self.receive::<R>()
    }

    pub fn call_version<R: Request>(&mut self, version: i16, request: &R) -> Outcome<R::Response> {
        self.send_frame(&encode(version, request).expect("it suits the version")).map_err(lost)?;
        self.receive_version::<R>(version).map_err(lost)
    }

    /// The id that the topic has now.
    pub fn topic_id(&mut self) -> Outcome<Uuid> {
        let all = self.call_version(13, &MetadataRequest::default().with_topics(None))?.topics;
        let own = all.into_iter().find(|it| it.name == Some(topic()));
        own.map(|it| it.topic_id).ok_or(ResponseError::UnknownTopicOrPartition)
    }

    /// Writes a batch to partition 0, and gives its offset.
    pub fn produce(&mut self, batch: Vec<u8>) -> Outcome<i64> {
        offsets(self.call(&produce([(0, batch)])).map_err(lost)?)[0]
    }

    /// What partition 0 has now from `offset` on, and its end.
    pub fn fetch(&mut self, offset: i64) -> Outcome<(Rows, i64)> {
        fetched(self.call(&fetch([(0, offset)], Duration::ZERO)).map_err(lost)?).remove(0)
    }

    pub fn list_offset(&mut self, timestamp: i64) -> Outcome<i64> {
        let response = self.call(&list_offsets(timestamp)).map_err(lost)?;
        let answer = &response.topics[0].partitions[0];
        outcome(answer.error_code, answer.offset)
    }

    pub fn new_producer(&mut self) -> Outcome<Producer> {
        let request = InitProducerIdRequest::default().with_transactional_id(None);
        let it = self.call(&request).map_err(lost)?;
        outcome(it.error_code, Producer { id: *it.producer_id, epoch: 0, sequence: 0 })
    }

    pub fn commit(&mut self, request: &OffsetCommitRequest) -> Outcome<()> {
        outcome(self.call(request).map_err(lost)?.topics[0].partitions[0].error_code, ())
    }

    /// The group's offset in partition 0.
    pub fn committed(&mut self) -> Outcome<Option<i64>> {
        committed(self.call(&offset_fetch()).map_err(lost)?)
    }
}

pub fn lost(_: io::Error) -> ResponseError {
    ResponseError::NetworkException
}

/// Each record's timestamp is its index, unless its value is a number.
pub fn batch(values: &[&str], producer: Option<Producer>) -> Vec<u8> {
    let (mut builder, mut bytes) = (BatchBuilder::new(Compression::None), Vec::new());
    for (index, value) in (0..).zip(values) {
        builder.push(value.parse().unwrap_or(index), None, Some(value.as_bytes()));
    }
    builder.finish(producer, &mut bytes);
    bytes
}

/// Makes a batch's length and CRC right again.
pub fn reseal(mut batch: Vec<u8>) -> Vec<u8> {
    let (length, crc) = (batch.len() as u32 - 12, crc_fast::crc32_iscsi(&batch[21..]));
    batch[8..12].copy_from_slice(&length.to_be_bytes());
    batch[17..21].copy_from_slice(&crc.to_be_bytes());
    batch
}

pub fn produce(batches: impl IntoIterator<Item = (i32, Vec<u8>)>) -> ProduceRequest {
    let partitions = batches.into_iter().map(|(index, batch)| {
        PartitionProduceData::default().with_index(index).with_records(Some(batch.into()))
    });
    let topic = TopicProduceData::default().with_name(topic());
    let topics = vec![topic.with_partition_data(partitions.collect())];
    ProduceRequest::default().with_acks(-1).with_timeout_ms(30_000).with_topic_data(topics)
}

pub fn offsets(response: ProduceResponse) -> Vec<Outcome<i64>> {
    let answers = response.responses.iter().flat_map(|topic| &topic.partition_responses);
    answers.map(|it| outcome(it.error_code, it.base_offset)).collect()
}

pub fn fetch(places: impl IntoIterator<Item = (i32, i64)>, wait: Duration) -> FetchRequest {
    let partitions = places.into_iter().map(|(index, offset)| {
        let partition = FetchPartition::default().with_partition(index).with_fetch_offset(offset);
        partition.with_partition_max_bytes(1 << 20)
    });
    let topic = FetchTopic::default().with_topic(topic()).with_partitions(partitions.collect());
    FetchRequest::default()
        .with_isolation_level(1)
        .with_min_bytes(1)
        .with_max_wait_ms(wait.as_millis() as i32)
        .with_topics(vec![topic])
}

/// Each partition's records and end. Every batch must be valid.
pub fn fetched(response: FetchResponse) -> Vec<Outcome<(Rows, i64)>> {
    let mut unpacker = Unpacker::new();
    let answers = response.responses.iter().flat_map(|topic| &topic.partitions).map(|answer| {
        let mut rows = Vec::new();
        for batch in batches(answer.records.as_deref().unwrap()) {
            unpacker.validate(batch).unwrap();
            for record in unpacker.records(batch).unwrap().map(Result::unwrap) {
                let value = String::from_utf8_lossy(record.value.unwrap_or_default());
                rows.push((batch.base_offset() + i64::from(record.index), value.into()));
            }
        }
        assert_eq!(answer.last_stable_offset, answer.high_watermark);
        outcome(answer.error_code, (rows, answer.high_watermark))
    });
    answers.collect()
}

pub fn rows(first: i64, values: &[&str]) -> Rows {
    (first..).zip(values.iter().map(|&value| value.into())).collect()
}

pub const LATEST: i64 = -1;
pub const EARLIEST: i64 = -2;

pub fn list_offsets(timestamp: i64) -> ListOffsetsRequest {
    let partitions = vec![ListOffsetsPartition::default().with_timestamp(timestamp)];
    let topic = ListOffsetsTopic::default().with_name(topic()).with_partitions(partitions);
    ListOffsetsRequest::default().with_topics(vec![topic])
}

/// A commit for partition 0, from outside the group.
pub fn offset_commit(offset: i64, metadata: String) -> OffsetCommitRequest {
    let partition = OffsetCommitRequestPartition::default()
        .with_committed_offset(offset)
        .with_committed_metadata(Some(metadata.into()));
    let topic = OffsetCommitRequestTopic::default().with_name(topic());
    let topics = vec![topic.with_partitions(vec![partition])];
    OffsetCommitRequest::default().with_group_id(group()).with_topics(topics)
}

pub fn offset_fetch() -> OffsetFetchRequest {
    OffsetFetchRequest::default().with_group_id(group()).with_topics(None)
}

/// An OffsetFetch of version 8 or later, for all of these groups' offsets.
pub fn offset_fetch_of(groups: &[&str]) -> OffsetFetchRequest {
    let groups = groups.iter().map(|&name| {
        let group = offset_fetch_request::OffsetFetchRequestGroup::default().with_topics(None);
        group.with_group_id(GroupId(name.to_owned().into()))
    });
    OffsetFetchRequest::default().with_groups(groups.collect())
}

pub fn committed(response: OffsetFetchResponse) -> Outcome<Option<i64>> {
    let offset = response.topics.first().map(|topic| topic.partitions[0].committed_offset);
    outcome(response.error_code, offset)
}

pub fn delete_records(offset: i64) -> DeleteRecordsRequest {
    let partition = delete_records_request::DeleteRecordsPartition::default().with_offset(offset);
    let topic = delete_records_request::DeleteRecordsTopic::default().with_name(topic());
    DeleteRecordsRequest::default().with_topics(vec![topic.with_partitions(vec![partition])])
}

pub fn offset_delete() -> OffsetDeleteRequest {
    let topic = offset_delete_request::OffsetDeleteRequestTopic::default().with_name(topic());
    let topics = vec![topic.with_partitions(vec![Default::default()])];
    OffsetDeleteRequest::default().with_group_id(group()).with_topics(topics)
}
