//! What a Raft entry held. `M` is the form in which a move carried producers.

use anyhow::{Context, Result, ensure};
use bytes::Buf;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tagline_log::{
    FieldSince, HolderId, Move, ShardId, SliceMeta, Spaces, Stamp, Tag, WriterId, varint,
};

use super::state::Writer;
use crate::old_format::{OldFormat, OldSliceMeta};

/// Format 14 had nothing but proposals, with no kind before them and no checksum after.
#[derive(Deserialize)]
enum Payload<P> {
    Proposal(P),
    Compare,
    Skip { _index: u64 },
    Values { _space: u32, proposal: P },
}

#[derive(Deserialize)]
pub struct Proposal<'a, M> {
    pub floor: Stamp,
    pub ceiling: Stamp,
    /// In milliseconds in format 14, and in nanoseconds in 15.
    pub wall_clock: u64,
    #[serde(with = "FieldSince::<15>")]
    pub elapsed_ns: Option<u64>,
    #[serde(borrow)]
    pub commands: Vec<Command<'a, M>>,
}

#[derive(Deserialize)]
pub enum Command<'a, M> {
    Fence { writer: WriterId, claim: u64, token: u64 },
    Append(#[serde(borrow)] Append<'a>),
    Publish(#[serde(borrow)] Vec<Item<'a>>),
    Admit { guest: ShardId, tags: Vec<Tag> },
    Join { tags: Vec<Tag>, above: Stamp },
    Hold(Vec<(HolderId, Tag, Stamp)>),
    Release(Vec<(HolderId, Tag)>),
    Trim(Vec<(Tag, Stamp)>),
    Advance(Stamp),
    Expect(Move),
    Seal(Move),
    Adopt(Handover<M>),
    Retire(Spaces),
    Withdraw(u64),
    RetireWriters(Spaces),
    AcceptClocks(u64),
}

#[derive(Deserialize)]
pub struct Append<'a> {
    pub writer: WriterId,
    pub instance: u64,
    #[serde(with = "FieldSince::<15>")]
    pub token: u64,
    pub first: u64,
    pub after: Stamp,
    _reserved: bool,
    run: &'a [u8],
}

#[derive(Deserialize)]
pub struct Item<'a> {
    pub tag: Tag,
    pub count: u32,
    pub time_ms: u64,
    /// Format 14 had an optional one, which is encoded like a list.
    pub parts: Vec<Part>,
    pub is_repeat: bool,
    pub data: &'a [u8],
}

/// One batch of an idempotent producer.
#[derive(Clone, Copy, Deserialize)]
pub struct Part {
    pub producer: u64,
    pub epoch: u16,
    pub first: u32,
    #[serde(with = "FieldSince::<15>")]
    pub count: u32,
}

#[derive(Deserialize)]
pub struct Handover<M> {
    pub from: ShardId,
    pub stamp: Stamp,
    pub logged_ms: u64,
    pub writers: Vec<(WriterId, Writer)>,
    pub tags: Vec<(Tag, MovedTag)>,
    pub producers: M,
}

#[derive(Deserialize)]
pub struct MovedTag {
    #[serde(with = "OldSliceMeta")]
    pub last: SliceMeta,
    pub total_bytes: u64,
    pub holds: Vec<(HolderId, Stamp)>,
}

/// The tag, the count and the bytes of each of a record's slices.
pub type Record<'a> = Vec<(Tag, u32, &'a [u8])>;

impl<'a, M: DeserializeOwned> Proposal<'a, M> {
    /// The proposal in an entry's data, if it has one.
    pub fn decode(format: OldFormat, data: &'a [u8]) -> Result<Option<Self>> {
        if format == OldFormat::V14 {
            return format.decode(data).map(Some);
        }
        let (body, sum) = data.split_last_chunk().context("an entry is cut short")?;
        ensure!(crc_fast::crc32_iscsi(body).to_le_bytes() == *sum, "an entry fails its checksum");
        Ok(match format.decode(body)? {
            Payload::Proposal(proposal) | Payload::Values { proposal, .. } => Some(proposal),
            Payload::Compare | Payload::Skip { .. } => None,
        })
    }
}

impl<'a> Append<'a> {
    /// None if they are malformed.
    pub fn records(&self, format: OldFormat) -> Option<Vec<Record<'a>>> {
        let (mut rest, mut records) = (self.run, Vec::new());
        while records.is_empty() || !rest.is_empty() {
            records.push(match format {
                OldFormat::V14 => take_record_of_14(&mut rest)?,
                OldFormat::V15 => take_record_of_15(&mut rest)?,
            });
        }
        Some(records)
    }
}

/// `length: u32, (tag: u64, count: u32, length: u32, bytes)+`
fn take_record_of_14<'a>(input: &mut &'a [u8]) -> Option<Record<'a>> {
    let len = input.try_get_u32_le().ok()? as usize;
    let (mut rest, mut record) = (input.split_off(..len)?, Vec::new());
    while !rest.is_empty() {
        let mut header = rest.split_off(..16)?;
        let (tag, count) = (Tag::from_bits(header.get_u64_le()), header.get_u32_le());
        record.push((tag, count, rest.split_off(..header.get_u32_le() as usize)?));
    }
    Some(record)
}

/// `slices, (step of the tag's name, 2 * anchor + is shared, 2 * length + has count, [count], bytes)+`
fn take_record_of_15<'a>(input: &mut &'a [u8]) -> Option<Record<'a>> {
    let (mut name, mut record) = (0, Vec::new());
    for _ in 0..varint::take(input)? {
        name += varint::take(input)?;
        let (route, size) = (varint::take(input)?, varint::take(input)?);
        let count = if size & 1 == 0 { 1 } else { varint::take(input)? as u32 };
        let tag = Tag::from_bits(name << 13 | (route & 1) << 12 | route >> 1);
        record.push((tag, count, input.split_off(..(size >> 1) as usize)?));
    }
    Some(record)
}
