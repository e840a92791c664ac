//! Frames the answer to a fetch around its records, which are not copied.
//!
//! The library encodes the answer without records. Each partition's are then put in their place,
//! which is found from the sizes of what precedes it.

use bytes::{Buf, BufMut, BytesMut};
use kafka_protocol::messages::FetchResponse;
use kafka_protocol::protocol::Encodable;

use crate::error::CloseReason;
use crate::rope::Rope;

/// The first version that has a session's id and an error code.
const SESSION_VERSION: i16 = 7;
/// The first version whose lengths are varints, and whose structures end with tagged fields.
const FLEXIBLE_VERSION: i16 = 12;

/// `records` has an element for each partition. One that has any must have no tagged field.
pub fn frame(
    correlation_id: i32,
    version: i16,
    response: &FetchResponse,
    records: Vec<Rope>,
) -> Result<Rope, CloseReason> {
    let bare = crate::api::encode(correlation_id, version, response)?;
    let is_flexible = version >= FLEXIBLE_VERSION;
    let tags_bytes = usize::from(is_flexible);
    let length_bytes =
        |len: usize| if is_flexible { (len + 1).ilog2() as usize / 7 + 1 } else { 4 };
    let size = |computed: Result<usize, _>| computed.expect("it has just been encoded");
    let added = records.iter().map(|it| it.len() + length_bytes(it.len()) - length_bytes(0));

    let mut frame = Rope::from(BytesMut::with_capacity(bare.len()));
    frame.end.put_u32((&bare[..]).get_u32() + added.sum::<usize>() as u32);
    // The frame's length, the header and the throttle time come first.
    let head_bytes = 12 + tags_bytes + if version >= SESSION_VERSION { 6 } else { 0 };
    let (mut copied, mut at) = (4, head_bytes + length_bytes(response.responses.len()));
    let mut records = records.into_iter();
    for topic in &response.responses {
        let topic_end = at + size(topic.compute_size(version));
        let sizes =
            Vec::from_iter(topic.partitions.iter().map(|it| size(it.compute_size(version))));
        at = topic_end - tags_bytes - sizes.iter().sum::<usize>();
        for (size, records) in sizes.into_iter().zip(&mut records) {
            at += size;
            if !records.is_empty() {
                frame.end.extend_from_slice(&bare[copied..at - tags_bytes - length_bytes(0)]);
                put_length(&mut frame.end, records.len(), is_flexible);
                frame.append(records);
                copied = at - tags_bytes;
            }
        }
        at = topic_end;
    }
    frame.push(bare.freeze().slice(copied..));
    Ok(frame)
}

fn put_length(out: &mut BytesMut, len: usize, is_flexible: bool) {
    if !is_flexible {
        return out.put_u32(len as u32);
    }
    let mut bits = len + 1;
    while bits >= 0x80 {
        out.put_u8(bits as u8 | 0x80);
        bits >>= 7;
    }
    out.put_u8(bits as u8);
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use kafka_protocol::messages::fetch_response::{FetchableTopicResponse, PartitionData};

    use super::*;

    #[test]
    fn the_frame_is_what_the_library_makes_of_the_whole_answer_in_every_version() {
        let lengths = [0, 1, 126, 127, 0, 5000, 16_383, 20_000, 3];
        for version in 4..=18 {
            let (mut whole, mut records) = (FetchResponse::default(), Vec::new());
            for width in [2, 0, 130, 9] {
                let partitions = (0..width).zip(lengths.iter().cycle()).map(|(index, &len)| {
                    let (data, mut rope) = (Bytes::from(vec![index as u8; len]), Rope::default());
                    rope.push(data.clone());
                    records.push(rope);
                    let mut partition = PartitionData::default().with_partition_index(index);
                    if len == 0 && version >= FLEXIBLE_VERSION {
                        partition.current_leader.leader_epoch = 7;
                    }
                    partition.with_records(Some(data))
                });
                whole
                    .responses
                    .push(FetchableTopicResponse::default().with_partitions(partitions.collect()));
            }
            let mut bare = whole.clone();
            for partition in bare.responses.iter_mut().flat_map(|topic| &mut topic.partitions) {
                partition.records = Some(Bytes::new());
            }
            let mut framed = frame(9, version, &bare, records).unwrap();
            let expected = crate::api::encode(9, version, &whole).unwrap();
            assert!(framed.copy_to_bytes(framed.len()) == expected, "version {version}");
        }
    }
}
