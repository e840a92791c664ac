//! Handing the replicas' [crash notes](crate::replica::rejoin::crash_note) from one process to the next.

use serde::{Deserialize, Serialize};
use tagline_log::{ProcessId, ShardId, format};

use crate::replica::rejoin::crash_note::CrashNote;
use crate::{Node, Output, PeerProcesses};

/// From this format on, peers' answers show a note that was restored with its machine.
const FORMAT: u32 = 23;
/// So many processes in a row may end before they have written to the folder.
const MAX_UNLISTED: usize = 64;

/// What a process has left in its machine's memory.
#[derive(Serialize, Deserialize)]
pub(crate) struct CrashNotes {
    /// The one that the folder listed last, and those that have started since. It lists one only once it is written to.
    processes: Vec<ProcessId>,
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
    /// Gives the id by which peers will know this process, and returns what it knows of processes at first. `inherited`
    /// begins with the last [`Output::CrashNotes`] on this machine, if any, and `save` carries out the first. Call it
    /// once, before any peer is answered. It may block.
    pub fn begin_process(
        &mut self,
        process: ProcessId,
        inherited: &[u8],
        save: impl FnOnce(&[u8]),
    ) -> PeerProcesses {
        let listed = self.context.store.listed_processes();
        let mut processes = Vec::from_iter(listed.last().copied());
        if let Some(inherited) = CrashNotes::decode(inherited) {
            // Otherwise the folder is an older copy, or has been in use elsewhere.
            let last_listed = inherited.processes.iter().position(|it| listed.last() == Some(it));
            let last_listed = last_listed.filter(|_| self.context.topology.format() >= FORMAT);
            if let Some(at) = last_listed {
                let unlisted = inherited.processes[at + 1..].iter().copied();
                self.unlisted_processes.extend(unlisted.rev().take(MAX_UNLISTED).rev());
                processes.extend(&self.unlisted_processes);
            }
            for (shard, mut note) in inherited.shards {
                note.is_void |= last_listed.is_none();
                self.replicas
                    .get_mut(&shard)
                    .into_iter()
                    .for_each(|it| it.inherit_crash_note(note));
            }
        }
        let earlier = [&listed[..], &self.unlisted_processes].concat();
        processes.push(process);
        // The notes name this process before the folder or any peer does, or a crash in between would void them.
        self.crash_notes = Some(CrashNotes { processes, shards: Vec::new() });
        self.renew_crash_notes().inspect(|notes| save(notes));
        self.context.store.add_process(process);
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
        if let Some(notes) = self.renew_crash_notes() {
            self.context.outputs.retain(|it| !matches!(it, Output::CrashNotes(_)));
            self.context.outputs.push_front(Output::CrashNotes(notes));
        }
    }

    fn renew_crash_notes(&mut self) -> Option<Vec<u8>> {
        let cx = &self.context;
        let saved = self.crash_notes.as_mut().filter(|_| cx.topology.format() >= FORMAT)?;
        let replicas = self.replicas.iter_mut();
        let notes = replicas.filter_map(|(&shard, it)| Some((shard, it.renew_crash_note(cx)?)));
        let earlier = std::mem::replace(&mut saved.shards, notes.collect());
        (earlier != saved.shards).then(|| saved.encode())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn notes_are_read_before_the_rest_of_longer_ones_and_never_if_they_are_torn() {
        let bytes =
            CrashNotes { processes: vec![ProcessId(u64::MAX)], shards: Vec::new() }.encode();
        assert!(CrashNotes::decode(&[&bytes[..], b"older"].concat()).is_some());
        for at in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[at] ^= 1;
            assert!(CrashNotes::decode(&changed).is_none());
            assert!(CrashNotes::decode(&bytes[..at]).is_none());
        }
    }
}
