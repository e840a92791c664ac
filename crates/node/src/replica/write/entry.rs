//! What a Raft entry holds, and how it is encoded.
//!
//! ```text
//! data = payload as in crate::format, [packed items], CRC-32C of those bytes: u32
//! ```
//!
//! The wire and the disk have checksums of their own, but an entry also passes through the memory
//! of several processes. This one is made by the leader and checked just before the entry is
//! applied, so no replica applies other bytes than the leader proposed.

use protobuf::Message as _;
use raft::eraftpb::{ConfChangeV2, Entry, EntryType};
use serde::{Deserialize, Serialize};
use tagline_log::shard::{Change, ClockReading, Proposal, TermStart};
use tagline_log::{Command, DiskId, LogEnd, NodeId, PublishItem, Stamp, VariantSince, format};
use tagline_store::READ_ONCE;

use super::packed_items::{self, SINCE_FORMAT};
use crate::replica::repair::skipped_entry::Remains;

#[derive(Serialize, Deserialize)]
pub(crate) enum Payload<B> {
    Proposal(Proposal<B>),
    /// Every replica takes a digest of its state here: see [`comparison`](crate::replica::repair::consistency_check).
    Compare,
    /// An operator has given up the entry at this index: see [`halt`](crate::replica::repair::halt).
    Skip(u64),
    /// A proposal that only publishes to this space, and is large enough for a value log. From format 20
    /// on, the number is the whole [key](value_log_key).
    Values(u32, Proposal<B>),
    /// A proposal before which every replica may have been restored from a backup: see
    /// [`cold_start`](crate::replica::rejoin::cold_start).
    ColdStart(Proposal<B>),
    /// The first entry of a term, with its leader's id: see [`history`](crate::replica::rejoin::history_check).
    Begin(u32),
    /// Later entries are applied by the rules of this format: see [`ShardState::format`](tagline_log::shard::ShardState::format).
    #[serde(with = "VariantSince::<19>")]
    Format(u32),
    /// From here on, this disk counts for this node: see [`enrolment`](crate::replica::rejoin::enrolment).
    #[serde(with = "VariantSince::<19>")]
    Enrol((NodeId, DiskId)),
    /// What is known of an entry that is about to be skipped.
    #[serde(with = "VariantSince::<23>")]
    Remains(Remains),
}

impl<B> Payload<B> {
    fn commands(&mut self) -> &mut [Command<B>] {
        match self {
            Self::Proposal(it) | Self::Values(_, it) | Self::ColdStart(it) => &mut it.commands,
            _ => &mut [],
        }
    }
}

/// The start of a [`Payload`], with the same kinds in the same order.
#[derive(Deserialize)]
enum Prefix {
    Proposal,
    Compare,
    Skip,
    Values(u32),
    ColdStart,
    Begin,
}

/// How a [`Proposal`] that only publishes begins: its own fields, the number of commands, the first one's
/// kind and number of items, and its first item.
type FirstItem<'a> = ((Stamp, Stamp, ClockReading), (usize, u32, usize), PublishItem<&'a [u8]>);

/// The key under which an entry belongs in a value log, if it does. That affects only its place.
pub(crate) fn value_log_key(entry: &Entry) -> Option<u32> {
    match (entry.entry_type, format::decode(&entry.data)) {
        (EntryType::EntryNormal, Ok(Prefix::Values(key)))
            if format::of(&entry.data) >= SINCE_FORMAT =>
        {
            Some(key)
        }
        (EntryType::EntryNormal, Ok(Prefix::Values(space))) => {
            let start = format::decode::<(Prefix, FirstItem)>(&entry.data);
            Some(if start.is_ok_and(|(_, (.., item))| item.is_input) {
                space | READ_ONCE
            } else {
                space
            })
        }
        _ => None,
    }
}

/// Whether an entry says that it holds only clients' commands.
pub(crate) fn is_proposal(entry: &Entry) -> bool {
    entry.entry_type == EntryType::EntryNormal
        && matches!(format::decode(&entry.data), Ok(Prefix::Proposal | Prefix::Values(_)))
}

/// Whether an entry says that it changes nothing about the replica itself, so that it may be [applied early](super::early_apply).
pub(crate) fn may_apply_unsynced(entry: &Entry) -> bool {
    is_proposal(entry)
        || entry.entry_type == EntryType::EntryNormal
            && matches!(format::decode(&entry.data), Ok(Prefix::Compare))
}

/// A decoded entry.
pub(crate) enum Decoded<'a> {
    /// With the version of the topology that it follows from.
    Change(Change, u64),
    Payload(Payload<&'a [u8]>),
}

/// `size_hint` is about how many bytes the payload takes.
pub(crate) fn encode(payload: &Payload<bytes::Bytes>, size_hint: usize) -> Vec<u8> {
    encode_with(format::WIRE_VERSION, payload, &[], size_hint)
}

/// The same, as tightly as the format allows that the shard has switched to.
pub(crate) fn encode_in(
    shard_format: u32,
    mut payload: Payload<bytes::Bytes>,
    size_hint: usize,
) -> Vec<u8> {
    if shard_format < SINCE_FORMAT {
        return encode(&payload, size_hint);
    }
    let items = packed_items::take_out(payload.commands());
    if let Payload::Values(key, _) = &mut payload
        && items.iter().flatten().next().is_some_and(|item| item.is_input)
    {
        *key |= READ_ONCE;
    }
    encode_with(shard_format, &payload, &items, size_hint)
}

fn encode_with(
    format: u32,
    payload: &Payload<bytes::Bytes>,
    items: &[Vec<PublishItem>],
    size_hint: usize,
) -> Vec<u8> {
    let mut data = Vec::with_capacity(size_hint + 80);
    format::append_in(format, payload, &mut data);
    packed_items::pack(items, &mut data);
    let checksum = crc_fast::crc32_iscsi(&data);
    data.extend_from_slice(&checksum.to_le_bytes());
    // The log's memory is limited by the length of its entries, and queries add nothing to that.
    if data.capacity() > 2 * data.len() + 128 { data.to_vec() } else { data }
}

/// None if no leader wrote these bytes.
pub(crate) fn decode(entry: &Entry) -> Option<Decoded<'_>> {
    if entry.entry_type == EntryType::EntryConfChangeV2 {
        return decode_change(entry).map(|(change, version)| Decoded::Change(change, version));
    }
    let (body, checksum) = entry.data.split_last_chunk()?;
    if crc_fast::crc32_iscsi(body) != u32::from_le_bytes(*checksum) {
        return None;
    }
    decode_body(body).map(Decoded::Payload)
}

/// The commands that an entry seems to have, whatever its checksum says. None if it cannot be parsed at all.
pub(crate) fn commands_despite_damage(entry: &Entry) -> Option<Vec<Command<&[u8]>>> {
    if entry.entry_type == EntryType::EntryConfChangeV2 {
        return Some(Vec::new());
    }
    Some(match decode_body(entry.data.split_last_chunk::<4>()?.0)? {
        Payload::Proposal(it) | Payload::Values(_, it) | Payload::ColdStart(it) => it.commands,
        _ => Vec::new(),
    })
}

fn decode_body(body: &[u8]) -> Option<Payload<&[u8]>> {
    let (mut payload, mut rest) = format::take::<Payload<&[u8]>>(body).ok()?;
    if format::of(body) >= SINCE_FORMAT {
        packed_items::unpack(&mut rest, payload.commands())?;
    }
    rest.is_empty().then_some(payload)
}

/// Raft encodes a change of members itself, so ours travels in the context field, with a checksum.
/// Of the rest, Raft needs to know only whether it ends a joint group, which an empty list says.
pub(crate) fn seal_change(change: &Change, topology_version: u64) -> ConfChangeV2 {
    let mut bytes = format::encode(&(change, topology_version));
    bytes.extend(crc_fast::crc32_iscsi(&bytes).to_le_bytes());
    let changes = (*change != Change::LeaveJoint).then(Default::default).into_iter().collect();
    ConfChangeV2 { changes, context: bytes.into(), ..Default::default() }
}

pub(crate) fn decode_change(entry: &Entry) -> Option<(Change, u64)> {
    let is_change = entry.entry_type == EntryType::EntryConfChangeV2;
    let sealed = is_change.then(|| ConfChangeV2::parse_from_bytes(&entry.data).ok())??;
    let (change, topology_version) = format::decode(&sealed.context).ok()?;
    (seal_change(&change, topology_version) == sealed).then_some((change, topology_version))
}

/// Whether `entry` says to skip the entry at `index`.
pub(crate) fn skips(entry: &Entry, index: u64) -> bool {
    // Spares the checksums of all that is too long to be one.
    const LONGEST_SKIP_BYTES: usize = 17;
    entry.data.len() <= LONGEST_SKIP_BYTES
        && matches!(decode(entry), Some(Decoded::Payload(Payload::Skip(of))) if of == index)
}

/// The node and the disk that `entry` enrols, if it is an enrolment, and its place in the log.
pub(crate) fn decode_enrolment(entry: &Entry) -> Option<(NodeId, DiskId, LogEnd)> {
    // Every entry that a follower gets comes here, and nearly all are longer.
    const LONGEST_ENROLMENT_BYTES: usize = 22;
    match (entry.data.len() <= LONGEST_ENROLMENT_BYTES).then(|| decode(entry))?? {
        Decoded::Payload(Payload::Enrol((node, disk))) => {
            Some((node, disk, LogEnd { term: entry.term, index: entry.index }))
        }
        _ => None,
    }
}

/// Describes an entry that is the first of its term.
pub(crate) fn start(entry: &Entry) -> TermStart {
    let id = match decode(entry) {
        Some(Decoded::Payload(Payload::Begin(id))) => Some(id),
        _ => None,
    };
    TermStart { term: entry.term, index: entry.index, id }
}

#[cfg(test)]
mod tests {
    use tagline_log::{ShardId, Tag};

    use super::*;

    #[test]
    fn only_the_input_of_jobs_bypasses_the_page_cache() {
        let key = |format, is_input| {
            let item = PublishItem::new(Tag::local(ShardId(1), 70, 0), 1, None, "x".into());
            let commands = vec![Command::Publish(vec![PublishItem { is_input, ..item }])];
            let (floor, ceiling, clock) = (Stamp(1 << 60), Stamp(9), ClockReading::default());
            let data = encode_in(
                format,
                Payload::Values(70, Proposal { floor, ceiling, clock, commands }),
                0,
            );
            value_log_key(&Entry { data: data.into(), ..Entry::default() })
        };
        for format in [19, 20] {
            assert_eq!([key(format, false), key(format, true)], [Some(70), Some(70 | READ_ONCE)]);
        }
    }

    #[test]
    fn the_longest_enrolment_is_recognised() {
        let (node, disk) = (NodeId(u32::MAX), DiskId::drawn(u64::MAX));
        let data = encode(&Payload::Enrol((node, disk)), 0).into();
        let found = decode_enrolment(&Entry { data, ..Entry::default() });
        assert_eq!(found, Some((node, disk, LogEnd::default())));
    }

    /// This is the only protobuf that is parsed. RUSTSEC-2024-0437 says that nested groups overflow the stack.
    #[test]
    fn a_change_with_a_million_nested_groups_is_refused_on_a_small_stack() {
        const UNKNOWN_GROUP: u8 = 15 << 3 | 3;
        let groups = vec![UNKNOWN_GROUP; 1 << 20];
        let in_changes = [&[2 << 3 | 2, 0x80, 0x80, 0x40], &groups[..]].concat();
        for data in [groups, in_changes] {
            let entry_type = EntryType::EntryConfChangeV2;
            let entry = Entry { entry_type, data: data.into(), ..Entry::default() };
            let thread = std::thread::Builder::new().stack_size(128 << 10);
            assert!(thread.spawn(move || decode_change(&entry).is_none()).unwrap().join().unwrap());
        }
    }
}
