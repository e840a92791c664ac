//! Bounds the memory that decoding a request can take.
//!
//! A field of one byte can decode to a hundred bytes, so a limit on a request's size is not enough.
//! The decoder is given a buffer that runs dry after a number of fields.

use std::ops::Range;

use bytes::{Buf, Bytes};
use kafka_protocol::protocol::Decodable;
use kafka_protocol::protocol::buf::{ByteBuf, NotEnoughBytesError};

use super::{MAX_WIDTH, undecodable};
use crate::error::CloseReason;

/// Enough for the widest request that is served. Each byte of a varint counts as a field.
const MAX_FIELDS: usize = 8 * MAX_WIDTH;

/// Decodes the start of `bytes`, and leaves the rest there. It also gives the number of fields.
pub fn decode<R: Decodable>(bytes: &mut Bytes, version: i16) -> Result<(R, usize), CloseReason> {
    let mut metered = LimitedBuf { bytes, fields_left: MAX_FIELDS };
    let decoded = R::decode(&mut metered, version).map_err(|error| {
        let is_limited = metered.fields_left < metered.bytes.len();
        let advice = format!("; if it has over {MAX_FIELDS} fields, split it");
        undecodable(format_args!("{error}{}", if is_limited { &advice } else { "" }))
    })?;
    Ok((decoded, MAX_FIELDS - metered.fields_left))
}

struct LimitedBuf<'a> {
    bytes: &'a mut Bytes,
    fields_left: usize,
}

impl Buf for LimitedBuf<'_> {
    /// The decoder checks each array's length against this, before it makes room for the array.
    fn remaining(&self) -> usize {
        self.bytes.len().min(self.fields_left)
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes[..self.remaining()]
    }

    fn advance(&mut self, len: usize) {
        self.fields_left = self.fields_left.saturating_sub(1);
        self.bytes.advance(len);
    }
}

/// Strings and records are not copied, so each counts as one field, however long it is.
impl ByteBuf for LimitedBuf<'_> {
    fn peek_bytes(&mut self, range: Range<usize>) -> Bytes {
        self.bytes.peek_bytes(range)
    }

    fn get_bytes(&mut self, len: usize) -> Bytes {
        self.fields_left = self.fields_left.saturating_sub(1);
        self.bytes.get_bytes(len)
    }

    fn try_get_bytes(&mut self, len: usize) -> Result<Bytes, NotEnoughBytesError> {
        if len <= self.bytes.len() { Ok(self.get_bytes(len)) } else { Err(NotEnoughBytesError) }
    }
}

#[cfg(test)]
mod tests {
    use bytes::BytesMut;
    use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
    use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
    use kafka_protocol::messages::{FetchRequest, ProduceRequest};
    use kafka_protocol::protocol::Encodable;

    use super::*;

    fn is_decoded<R: Encodable + Decodable + PartialEq>(request: &R, version: i16) -> bool {
        let mut bytes = BytesMut::new();
        request.encode(&mut bytes, version).unwrap();
        decode::<R>(&mut bytes.freeze(), version).is_ok_and(|it| it.0 == *request)
    }

    fn produce(partitions: usize, record_bytes: usize) -> ProduceRequest {
        let records = Some(Bytes::from(vec![0; record_bytes]));
        let partitions = vec![PartitionProduceData::default().with_records(records); partitions];
        let topic = TopicProduceData::default().with_partition_data(partitions);
        ProduceRequest::default().with_topic_data(vec![topic])
    }

    #[test]
    fn the_widest_and_the_largest_requests_are_decoded() {
        let topic =
            FetchTopic::default().with_partitions(vec![FetchPartition::default(); MAX_WIDTH]);
        assert!(is_decoded(&FetchRequest::default().with_topics(vec![topic]), 16));
        for version in [3, 10] {
            assert!(is_decoded(&produce(MAX_WIDTH, 200), version));
            assert!(is_decoded(&produce(2, 30 << 20), version));
        }
    }

    #[test]
    fn a_long_list_of_next_to_nothing_is_refused() {
        let topics = vec![TopicProduceData::default(); MAX_FIELDS / 3];
        assert!(!is_decoded(&ProduceRequest::default().with_topic_data(topics), 9));
    }
}
