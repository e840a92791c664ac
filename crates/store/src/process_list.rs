//! The ids of the processes that have run on this folder, the latest last, and of those others that they have heard of.
//!
//! The list only spares its node a poll of its peers. So it has no checksum, since a damaged id is that of no process,
//! and a failure to read or write it is no error.

use std::io;

use tagline_log::ProcessId;

use super::{Disk, FileName, Store};

/// The list keeps so many, the oldest first.
const MAX_PROCESSES: usize = 512;
const ID_BYTES: usize = size_of::<u64>();

impl Store {
    /// The list as it is on disk. This blocks.
    pub fn listed_processes(&self) -> Vec<ProcessId> {
        load(&*self.pages.disk)
    }

    /// Adds `process` to the list as soon as the store [writes](Store::begin_writing). This blocks.
    pub fn add_process(&mut self, process: ProcessId) {
        self.unsaved_processes = self.listed_processes();
        self.unsaved_processes.push(process);
        if !self.is_read_only() {
            self.save_processes();
        }
    }

    /// Adds processes that have run as this node elsewhere, before the present one. This blocks.
    pub fn add_other_processes(&mut self, others: &[ProcessId]) {
        self.unsaved_processes = self.listed_processes();
        let present = self.unsaved_processes.pop();
        if present.is_some() {
            self.unsaved_processes.extend(others.iter().copied().chain(present));
            self.save_processes();
        }
    }

    pub(super) fn save_processes(&mut self) {
        let mut processes = std::mem::take(&mut self.unsaved_processes);
        processes.drain(..processes.len().saturating_sub(MAX_PROCESSES));
        if !processes.is_empty()
            && let Err(error) = save(&*self.pages.disk, &processes)
        {
            tracing::warn!(%error, "the folder's list of processes could not be saved");
        }
    }
}

fn load(disk: &dyn Disk) -> Vec<ProcessId> {
    let mut bytes = vec![0; MAX_PROCESSES * ID_BYTES];
    let len = disk.read(FileName::Processes, 0, &mut bytes).unwrap_or(0);
    let ids = bytes[..len].as_chunks::<ID_BYTES>().0.iter();
    ids.map(|id| ProcessId(u64::from_le_bytes(*id))).collect()
}

fn save(disk: &dyn Disk, processes: &[ProcessId]) -> io::Result<()> {
    let bytes = Vec::from_iter(processes.iter().flat_map(|it| it.0.to_le_bytes()));
    disk.write(FileName::Processes, 0, &bytes)?;
    disk.sync(FileName::Processes)?;
    if processes.len() == 1 { disk.sync_names() } else { Ok(()) }
}
