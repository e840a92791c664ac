//! Applies a stopped replica's whole log without Raft, as if the replica had been elected and had
//! committed all of it. It must change a shard's state just as [`ready`](super::write::ready) does.

use raft::eraftpb::Entry;
use tagline_log::shard::{ShardState, Stored};
use tagline_log::{LogEnd, Placement, ShardId, StoredSnapshot};
use tagline_store::{RecoveredShard, Store};

use super::repair::skipped_entry::{self, Remains};
use super::write::entry::{self, Decoded, Payload};
use crate::deferred_apply::locate;
use crate::peer::message;

/// Gives the state after the log's last entry, and that entry. The slices are indexed in `store`.
/// None if the checkpoint cannot be decoded, or an entry that no operator has had skipped.
pub(crate) fn replay(
    shard: ShardId,
    placement: &Placement,
    disk: RecoveredShard,
    store: &mut Store,
) -> Option<(ShardState, LogEnd)> {
    let (mut state, end) = match disk.checkpoint {
        Some(StoredSnapshot { end, state }) => (ShardState::decode(&state, shard)?, end),
        None => (ShardState::new(shard, &placement.founders).placed(placement), LogEnd::default()),
    };
    let entries = Vec::from_iter(disk.entries.into_iter().map(message::from_stored));
    let end = apply_entries(&mut state, end, &entries, |entry, slices| {
        store.index(shard, entry.index, slices[0].tag, locate(slices, &entry.data));
    })?;
    Some((state, end))
}

/// Applies the entries that follow `end`, and gives the last of them. None if it has met one that cannot be applied.
pub(crate) fn apply_entries(
    state: &mut ShardState,
    mut end: LogEnd,
    entries: &[Entry],
    mut index: impl FnMut(&Entry, &[Stored]),
) -> Option<LogEnd> {
    for entry in entries {
        if entry.term != end.term {
            state.begin_term();
            state.lineage.push(entry::start(entry));
        }
        end = LogEnd { term: entry.term, index: entry.index };
        match entry::decode(entry) {
            None if entries.iter().any(|later| entry::skips(later, entry.index)) => {
                skipped_entry::skip(state, entry.index, Remains::logged(entry.index, entries));
            }
            None => return None,
            Some(Decoded::Change(change, version)) => {
                if let Some(members) = state.members.after(&change, version) {
                    state.members = members;
                }
            }
            Some(Decoded::Payload(payload)) => {
                apply(state, payload, end, |slices| index(entry, slices))?;
            }
        }
    }
    Some(end)
}

fn apply(
    state: &mut ShardState,
    payload: Payload<&[u8]>,
    at: LogEnd,
    mut index: impl FnMut(&[Stored]),
) -> Option<()> {
    match payload {
        Payload::Proposal(proposal) | Payload::Values(_, proposal) => {
            state.apply(proposal, |_, slices| index(slices));
        }
        Payload::ColdStart(proposal) => {
            state.start_cold();
            state.apply(proposal, |_, slices| index(slices));
        }
        Payload::Format(format) => {
            state.format = Some(format).filter(|&it| it <= tagline_log::format::newest())?
        }
        Payload::Begin(_) | Payload::Compare | Payload::Skip(_) => {}
        Payload::Remains(remains) => remains.apply(state),
        Payload::Enrol((node, disk)) => state.disks.enrol(node, disk, at),
    }
    Some(())
}
