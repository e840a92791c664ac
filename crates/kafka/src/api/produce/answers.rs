//! The answer to a produce request. The usual one, in which all is stored, is written directly.

use bytes::{BufMut, Bytes, BytesMut};
use kafka_protocol::messages::produce_response::TopicProduceResponse;
use kafka_protocol::messages::{ProduceResponse, TopicName};
use kafka_protocol::protocol::StrBytes;
use smallvec::SmallVec;
use uuid::Uuid;

use super::request::{FLEXIBLE_VERSION, TOPIC_ID_VERSION};
use crate::compat::BatchAnswer;

/// The first versions that give a partition's first offset, and that give words with an error.
const LOG_START_VERSION: i16 = 5;
const MESSAGE_VERSION: i16 = 8;
/// The most that a stored batch's answer takes, and that the rest of a topic's or a request's does.
const BATCH_BYTES: usize = 36;
const FRAMING_BYTES: usize = 20;

pub struct Answers {
    /// Each topic's [key](super::request::Topic::key), and how many of the batches are its own.
    pub topics: SmallVec<[(Bytes, usize); 3]>,
    pub batches: Vec<BatchAnswer>,
}

impl Answers {
    pub fn by_topic(&mut self) -> impl Iterator<Item = (&[u8], &mut [BatchAnswer])> {
        let mut rest = &mut self.batches[..];
        self.topics
            .iter()
            .map_while(move |(name, width)| Some((&name[..], rest.split_off_mut(..*width)?)))
    }

    /// The framed answer, unless a batch has failed.
    pub fn encode_success(&mut self, correlation_id: i32, version: i16) -> Option<BytesMut> {
        if self.batches.iter().any(|it| it.error_code != 0) {
            return None;
        }
        // No first offset, no errors of records, no message and no tagged fields.
        let ending: &[u8] = match version {
            ..LOG_START_VERSION => b"",
            LOG_START_VERSION..MESSAGE_VERSION => b"\xff\xff\xff\xff\xff\xff\xff\xff",
            MESSAGE_VERSION => b"\xff\xff\xff\xff\xff\xff\xff\xff\0\0\0\0\xff\xff",
            FLEXIBLE_VERSION.. => b"\xff\xff\xff\xff\xff\xff\xff\xff\x01\0\0",
        };
        let is_flexible = version >= FLEXIBLE_VERSION;
        let no_tags = &[0][..usize::from(is_flexible)];
        let put_length = |out: &mut Vec<u8>, len: usize, fixed_bytes: usize| match is_flexible {
            true => put_varint(out, len + 1),
            false => out.put_uint(len as u64, fixed_bytes),
        };
        let topic_bytes =
            self.topics.iter().map(|it| FRAMING_BYTES + it.0.len() + BATCH_BYTES * it.1);
        let mut out = Vec::with_capacity(FRAMING_BYTES + topic_bytes.sum::<usize>());
        out.put_u32(0);
        out.put_i32(correlation_id);
        out.put_slice(no_tags);
        put_length(&mut out, self.topics.len(), 4);
        for (key, batches) in self.by_topic() {
            if version < TOPIC_ID_VERSION {
                put_length(&mut out, key.len(), 2);
            }
            out.put_slice(key);
            put_length(&mut out, batches.len(), 4);
            for batch in batches {
                out.put_i32(batch.index);
                out.put_i16(0);
                out.put_i64(batch.base_offset);
                out.put_i64(batch.log_append_time_ms);
                out.put_slice(ending);
            }
            out.put_slice(no_tags);
        }
        // The client is not throttled.
        out.put_i32(0);
        out.put_slice(no_tags);
        let len = out.len() as u32 - 4;
        out[..4].copy_from_slice(&len.to_be_bytes());
        Some(BytesMut::from_iter(out))
    }

    pub fn into_response(self, version: i16) -> ProduceResponse {
        let mut batches = self.batches.into_iter().map(Into::into);
        let topics = self.topics.into_iter().map(|(key, width)| {
            let mut topic = TopicProduceResponse::default();
            if version >= TOPIC_ID_VERSION {
                topic.topic_id = Uuid::from_slice(&key).expect("it was read as an id");
            } else {
                topic.name = TopicName(StrBytes::from_utf8(key).expect("it was read as UTF-8"));
            }
            topic.with_partition_responses(batches.by_ref().take(width).collect())
        });
        ProduceResponse::default().with_responses(topics.collect())
    }
}

fn put_varint(out: &mut Vec<u8>, mut value: usize) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_success_is_written_as_the_library_writes_it_in_every_version() {
        for version in 3..=13 {
            let topics = [("b", 4, 200), ("n", 130, 0), ("c", 6, 1)].map(|(letter, len, width)| {
                (letter.repeat(if version >= TOPIC_ID_VERSION { 16 } else { len }).into(), width)
            });
            let batches = (0..201).map(|index| {
                let mut answer = BatchAnswer::new(index);
                answer.succeed(i64::from(index) << 40);
                answer.log_append_time_ms = i64::from(index) - 1;
                answer
            });
            let mut answers = Answers { topics: topics.into(), batches: batches.collect() };
            let ours = answers.encode_success(77, version);
            assert_eq!(ours, crate::api::encode(77, version, &answers.into_response(version)).ok());
        }
    }
}
