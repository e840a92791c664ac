//! What the stream is made of.
//!
//! ```text
//! batch = frame+, zeros to the end of the page         the first frame is a roll call
//! frame = head length: u32, data length: u32, head, data
//! ```
//!
//! A batch is one group commit. It starts on a fresh page, so no write ever touches a page that
//! was synced, and it is written only after the batch before it was synced. Each of its pages is
//! labelled with its number. So any one valid label proves that all earlier batches were synced,
//! which is how damage is told from a torn tail.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};
use tagline_log::{LogEnd, ShardId, SliceMeta, Stamp, Tag};

use super::page::Place;
use super::{DurableRaftState, FileName};

const LENGTHS_BYTES: usize = 8;

/// What a frame means. Its data is described with each kind that has any.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Head {
    /// Where every shard stood before this batch, so that the extent of a loss can be known.
    RollCall(RaftSummaries),
    /// Replaces the log from this entry on. The data is the entry's.
    Entry {
        shard: ShardId,
        end: LogEnd,
        kind: u8,
    },
    /// From format 22 on, the data may be ranges of slices that the replica has yet to copy.
    Ballot(ShardId, DurableRaftState),
    /// The data is the topology.
    Topology,
    /// The data is a slice that came from a peer.
    Import {
        shard: ShardId,
        tag: Tag,
        mark: SliceMeta,
    },
    /// The data is the checkpoint's state.
    Reset {
        shard: ShardId,
        end: LogEnd,
    },
    /// The data is packed items that were indexed and may be in no table yet. Indexing is
    /// otherwise not in the stream, since applying the entries again repeats it; but an import or
    /// a reset builds on what was indexed before it, and must not outlive that.
    Indexed {
        shard: ShardId,
        tag: Tag,
        trimmed: Stamp,
    },
    Remove(ShardId),
    ForgetLoss(ShardId),
    /// As `Entry`, but the entry's data is at this address in a value log.
    Pointer {
        shard: ShardId,
        end: LogEnd,
        kind: u8,
        address: u64,
        len: u32,
    },
    /// In a value log. The data is an entry's.
    Value,
    /// The shard's log may have lost anything, although this disk shows no damage. Only format 18 wrote it.
    NoteLoss(ShardId),
}

pub(super) type RaftSummaries = BTreeMap<ShardId, RaftSummary>;

/// What a replica must know about itself even if its entries are damaged.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct RaftSummary {
    pub ballot: DurableRaftState,
    pub end: LogEnd,
}

/// Proof that all batches below a number were synced, and where every shard stood after them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct SyncProof {
    pub next_batch: u64,
    pub standings: RaftSummaries,
}

/// What a segment's page says about its batch.
#[derive(Clone, Copy)]
pub(super) struct Label {
    pub batch: u64,
    pub is_first: bool,
    pub is_last: bool,
}

impl Label {
    pub fn to_bits(self) -> u64 {
        self.batch << 2 | u64::from(self.is_first) << 1 | u64::from(self.is_last)
    }

    pub fn from_bits(bits: u64) -> Self {
        Self { batch: bits >> 2, is_first: bits & 2 != 0, is_last: bits & 1 != 0 }
    }
}

impl Head {
    /// Where its data is, if that is in a value log.
    pub fn value(&self) -> Option<Place> {
        let &Self::Pointer { address, len, .. } = self else { return None };
        Some(Place::at(FileName::Segment, address, len))
    }

    /// Appends all of a frame but its data.
    pub fn encode(&self, data_len: usize, output: &mut Vec<u8>) {
        let start = output.len();
        output.put_u32_le(0);
        output.put_u32_le(u32::try_from(data_len).expect("a frame is under 4 GiB"));
        tagline_log::format::append(self, output);
        let head_len = output.len() - start - LENGTHS_BYTES;
        (&mut output[start..]).put_u32_le(head_len as u32);
    }
}

/// Whether a batch's payload is frames, and nothing but padding after them.
pub(super) fn is_decodable(payload: &[u8]) -> bool {
    let end = frames(payload).last().map_or(0, |(_, data)| data.end);
    payload[end..].iter().all(|&byte| byte == 0)
}

/// The whole frames at the start of a batch's payload, each with the range of its data.
pub(super) fn frames(payload: &[u8]) -> impl Iterator<Item = (Head, Range<usize>)> {
    let mut start = 0;
    std::iter::from_fn(move || {
        let mut rest = &payload[start..];
        let head_len = rest.try_get_u32_le().ok()? as usize;
        let data_len = rest.try_get_u32_le().ok()? as usize;
        let head =
            tagline_log::format::decode(&rest.get(..head_len + data_len)?[..head_len]).ok()?;
        start += LENGTHS_BYTES + head_len + data_len;
        Some((head, start - data_len..start))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_that_cannot_be_decoded_is_not_taken_for_the_end_of_its_batch() {
        let mut payload = Vec::new();
        (0..2).for_each(|shard| Head::Remove(ShardId(shard)).encode(0, &mut payload));
        let second_head = payload.len() / 2 + LENGTHS_BYTES;
        payload.resize(100, 0);
        assert!(is_decodable(&payload));
        payload[second_head] = 0x7f;
        assert!(!is_decodable(&payload));
    }
}
