//! A produce request, read in place. Nothing is made for a partition until it is asked for.

use std::ops::RangeInclusive;

use smallvec::SmallVec;
use tagline_batch::Batch;
use uuid::Uuid;

use crate::api::{check_width, undecodable};
use crate::error::CloseReason;

/// Older versions have another format of batches.
const VERSIONS: RangeInclusive<i16> = 3..=13;
/// The first version whose lengths are varints, and whose structures end with tagged fields.
pub const FLEXIBLE_VERSION: i16 = 9;
/// The first version that names topics by id.
pub const TOPIC_ID_VERSION: i16 = 13;

pub struct Request<'a> {
    pub version: i16,
    pub correlation_id: i32,
    pub client_id: &'a [u8],
    pub is_transactional: bool,
    pub acks: i16,
    pub timeout_ms: i32,
    pub topics: SmallVec<[Topic<'a>; 3]>,
}

pub struct Topic<'a> {
    /// Its name, which is UTF-8, or from [`TOPIC_ID_VERSION`] on the 16 bytes of its id.
    pub key: &'a [u8],
    pub width: usize,
    partitions: Reader<'a>,
}

impl<'a> Request<'a> {
    /// Reads a whole frame, with its header.
    pub fn parse(frame: &'a [u8]) -> Result<Self, CloseReason> {
        let mut things = 0;
        let request = Self::read(Reader { rest: frame, is_flexible: false }, &mut things);
        check_width(things)?;
        request.ok_or_else(|| undecodable("it is no produce request of version 3 to 13"))
    }

    /// Whether it has the version in which KafkaJS, aiokafka and Sarama send one.
    pub fn has_version_of_kafkajs(&self) -> bool {
        self.version == 7
    }

    /// Whether it has KafkaJS's default client id or its default timeout.
    pub fn has_default_of_kafkajs(&self) -> bool {
        self.client_id == b"kafkajs" || self.timeout_ms == 30_000 && self.client_id != b"sarama"
    }

    /// Whether its first batch has the leader epoch that Sarama and KafkaJS write. Other libraries without a name write -1.
    pub fn has_leader_epoch_of_zero(&self) -> bool {
        let first = self.topics.iter().flat_map(Topic::partitions).next();
        first.is_some_and(|it| Batch::parse(it.1).is_ok_and(|it| it.leader_epoch() == 0))
    }

    /// It counts topics and partitions in `things`, and stops at too many.
    fn read(mut reader: Reader<'a>, things: &mut usize) -> Option<Self> {
        let (_key, version) = (reader.i16()?, reader.i16().filter(|it| VERSIONS.contains(it))?);
        let (correlation_id, client_id) = (reader.i32()?, reader.string()?);
        reader.is_flexible = version >= FLEXIBLE_VERSION;
        reader.skip_tagged_fields()?;
        let is_transactional = !reader.string()?.is_empty();
        let (acks, timeout_ms, mut topics) = (reader.i16()?, reader.i32()?, SmallVec::new());
        for _ in 0..reader.length()? {
            let key = match version {
                TOPIC_ID_VERSION.. => reader.rest.split_off(..size_of::<Uuid>())?,
                _ => reader.string().filter(|name| str::from_utf8(name).is_ok())?,
            };
            let width = reader.length()?;
            topics.push(Topic { key, width, partitions: reader });
            (0..width).try_for_each(|_| reader.partition().map(drop))?;
            reader.skip_tagged_fields()?;
            *things += 1 + width;
            check_width(*things).ok()?;
        }
        reader.skip_tagged_fields()?;
        Some(Self {
            version,
            correlation_id,
            client_id,
            is_transactional,
            acks,
            timeout_ms,
            topics,
        })
    }
}

impl<'a> Topic<'a> {
    /// Each partition's index and batch.
    pub fn partitions(&self) -> impl Iterator<Item = (i32, &'a [u8])> + use<'a> {
        let mut reader = self.partitions;
        (0..self.width).map(move |_| reader.partition().expect("it was read before"))
    }
}

/// Whatever is null counts as empty.
#[derive(Clone, Copy)]
struct Reader<'a> {
    rest: &'a [u8],
    is_flexible: bool,
}

impl<'a> Reader<'a> {
    #[inline]
    fn partition(&mut self) -> Option<(i32, &'a [u8])> {
        let (index, len) = (self.i32()?, self.length()?);
        let batch = self.rest.split_off(..len)?;
        self.skip_tagged_fields().map(|()| (index, batch))
    }

    #[inline]
    fn take<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.rest.split_off(..N)?.try_into().ok()
    }

    fn i16(&mut self) -> Option<i16> {
        self.take().map(i16::from_be_bytes)
    }

    #[inline]
    fn i32(&mut self) -> Option<i32> {
        self.take().map(i32::from_be_bytes)
    }

    #[inline]
    fn varint(&mut self) -> Option<usize> {
        let mut value = 0;
        for shift in [0, 7, 14, 21, 28] {
            let byte = *self.rest.split_off_first()?;
            value |= usize::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(value);
            }
        }
        None
    }

    /// Of an array or a batch.
    #[inline]
    fn length(&mut self) -> Option<usize> {
        if self.is_flexible {
            Some(self.varint()?.saturating_sub(1))
        } else {
            nullable(self.i32()?)
        }
    }

    fn string(&mut self) -> Option<&'a [u8]> {
        let len = if self.is_flexible { self.length()? } else { nullable(self.i16()?.into())? };
        self.rest.split_off(..len)
    }

    #[inline]
    fn skip_tagged_fields(&mut self) -> Option<()> {
        for _ in 0..if self.is_flexible { self.varint()? } else { 0 } {
            let (_tag, len) = (self.varint()?, self.varint()?);
            self.rest.split_off(..len)?;
        }
        Some(())
    }
}

fn nullable(length: i32) -> Option<usize> {
    (length >= -1).then_some(length.max(0) as usize)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use bytes::Bytes;
    use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
    use kafka_protocol::messages::{ProduceRequest, RequestHeader, TopicName, TransactionalId};
    use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion};
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn any_frame(version: i16, rng: &mut SmallRng) -> Vec<u8> {
        let has_tags = version >= FLEXIBLE_VERSION && rng.random();
        let tags = || BTreeMap::from_iter(has_tags.then_some((300, Bytes::from("tag"))));
        let topics = (0..rng.random_range(0..5)).map(|_| {
            let id = Uuid::from_u128(rng.random());
            let partitions = (0..rng.random_range(0..4)).map(|_| {
                let records =
                    rng.random_bool(0.9).then(|| vec![7; rng.random_range(0..150)].into());
                let partition = PartitionProduceData::default().with_index(rng.random());
                partition.with_records(records).with_unknown_tagged_fields(tags())
            });
            let topic = TopicProduceData::default().with_name(TopicName("bids".into()));
            let topic = topic.with_topic_id(id);
            topic.with_partition_data(partitions.collect()).with_unknown_tagged_fields(tags())
        });
        let request = ProduceRequest::default()
            .with_topic_data(topics.collect())
            .with_acks(rng.random())
            .with_timeout_ms(rng.random())
            .with_transactional_id(rng.random_bool(0.2).then(|| TransactionalId("t".into())));
        let header = RequestHeader::default().with_request_api_version(version);
        let header = header.with_correlation_id(rng.random()).with_unknown_tagged_fields(tags());
        let mut frame = Vec::new();
        header.encode(&mut frame, ProduceRequest::header_version(version)).unwrap();
        request.encode(&mut frame, version).unwrap();
        frame
    }

    #[test]
    fn whatever_the_library_decodes_is_read_alike_damaged_or_not() {
        let (mut rng, mut compared) = (SmallRng::seed_from_u64(1), 0);
        for version in VERSIONS.cycle().take(20_000) {
            let mut frame = any_frame(version, &mut rng);
            for _ in 0..rng.random_range(0..3) {
                let at = rng.random_range(4..frame.len());
                frame[at] = rng.random_range(0..4);
            }
            let (ours, mut bytes) = (Request::parse(&frame), Bytes::from(frame.clone()));
            let header = RequestHeader::decode(&mut bytes, ProduceRequest::header_version(version));
            let theirs = crate::api::decode_limit::decode::<ProduceRequest>(&mut bytes, version);
            let (Ok(header), Ok((theirs, _))) = (header, theirs) else { continue };
            let ours = ours.ok().unwrap();
            assert_eq!(
                ours.is_transactional,
                theirs.transactional_id.is_some_and(|it| !it.is_empty())
            );
            assert_eq!(
                (ours.correlation_id, ours.acks, ours.timeout_ms, ours.topics.len()),
                (header.correlation_id, theirs.acks, theirs.timeout_ms, theirs.topic_data.len())
            );
            for (ours, theirs) in ours.topics.iter().zip(&theirs.topic_data) {
                let partitions = theirs.partition_data.iter();
                let partitions =
                    partitions.map(|it| (it.index, it.records.as_deref().unwrap_or_default()));
                let key = match version {
                    TOPIC_ID_VERSION.. => theirs.topic_id.as_bytes(),
                    _ => theirs.name.as_bytes(),
                };
                assert!(ours.key == key && ours.partitions().eq(partitions));
            }
            compared += 1;
        }
        assert!((10_000..19_000).contains(&compared), "{compared}");
    }
}
