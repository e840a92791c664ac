//! Handing the replicas' [crash notes](crate::replica::rejoin::crash_note) from one process to the next.

use serde::{Deserialize, Serialize};
use tagline_log::{ProcessId, ShardId, format};

use crate::replica::rejoin::crash_note::CrashNote;
use crate::{Node, Output, PeerProcesses};

/// From this format on, peers' answers show a note that was restored with its machine.
const FORMAT: u32 = 23;

/// What a process has left in its machine's memory.
#[derive(Serialize, Deserialize)]
pub(crate) struct CrashNotes {
    /// That process, and the one that the folder listed last before it. It lists this one only once it is written to.
    processes: [Option<ProcessId>; 2],
    shards: Vec<(ShardId, CrashNote)>,
}

impl CrashNotes {
    fn encode(&self) -> Vec<u8> {
        let mut bytes = format::encode(self);
        bytes.extend(checksum(&bytes));
        bytes
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (notes, rest) = format::take(bytes).ok()?;
        rest.starts_with(&checksum(&bytes[..bytes.len() - rest.len()])).then_some(notes)
    }
}

fn checksum(bytes: &[u8]) -> [u8; 4] {
    (crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, bytes) as u32).to_le_bytes()
}

impl Node {
    /// Gives the id by which peers will know this process, and returns what it knows of processes at first.
    /// `crash_notes` begin with the last [`Output::CrashNotes`] on this machine, if there was one. Call it once. It may block.
    pub fn begin_process(&mut self, process: ProcessId, crash_notes: &[u8]) -> PeerProcesses {
        let earlier = self.context.store.add_process(process);
        let last = earlier.last().copied();
        if let Some(inherited) = CrashNotes::decode(crash_notes) {
            // Otherwise the folder is an older copy, or has been in use elsewhere.
            let is_last = last.is_some() && inherited.processes.contains(&last);
            for (shard, mut note) in inherited.shards {
                note.is_void |= !is_last || self.context.topology.format() < FORMAT;
                self.replicas
                    .get_mut(&shard)
                    .into_iter()
                    .for_each(|it| it.inherit_crash_note(note));
            }
        }
        self.crash_notes =
            Some(CrashNotes { processes: [Some(process), last], shards: Vec::new() });
        PeerProcesses::new(self.context.me, process).after(earlier)
    }

    /// Spares later processes the news of those that peers have named, for which they would poll again. That news
    /// must void the notes, so call this only when the driver has saved those.
    pub(super) fn list_other_processes(&mut self) {
        if !self.unlisted_processes.is_empty() && !self.context.store.is_read_only() {
            self.context.store.add_other_processes(&std::mem::take(&mut self.unlisted_processes));
        }
    }

    /// Has the notes saved before any other output, if they have changed.
    pub(super) fn save_crash_notes(&mut self) {
        let cx = &mut self.context;
        let is_due = cx.topology.format() >= FORMAT;
        let Some(saved) = self.crash_notes.as_mut().filter(|_| is_due) else { return };
        let replicas = self.replicas.iter_mut();
        let notes = replicas.filter_map(|(&shard, it)| Some((shard, it.renew_crash_note(cx)?)));
        let notes = Vec::from_iter(notes);
        if notes != saved.shards {
            saved.shards = notes;
            cx.outputs.retain(|it| !matches!(it, Output::CrashNotes(_)));
            cx.outputs.push_front(Output::CrashNotes(saved.encode()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn notes_are_read_before_the_rest_of_longer_ones_and_never_if_they_are_torn() {
        let bytes = CrashNotes { processes: [Some(ProcessId(u64::MAX)), None], shards: Vec::new() }
            .encode();
        assert!(CrashNotes::decode(&[&bytes[..], b"older"].concat()).is_some());
        for at in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[at] ^= 1;
            assert!(CrashNotes::decode(&changed).is_none());
            assert!(CrashNotes::decode(&bytes[..at]).is_none());
        }
    }
}
