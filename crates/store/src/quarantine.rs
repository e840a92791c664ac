//! A folder so damaged that the store cannot tell what it has lost.
//!
//! The store goes on with what it can read, which may be nothing, under a new [`DiskId`](tagline_log::DiskId).
//! Files that it could not read are set aside under other names, and a note stays in the folder, until
//! its owner has found their contents elsewhere. The name of one empty file tells whose the folder
//! was, so no other owner does that.

use std::collections::BTreeMap;
use std::io;

use tagline_log::Identity;

use super::io_job::{IoFailure, synced};
use super::manifest::Manifest;
use super::page::checksum;
use super::{Disk, FileName, OpenError, Store, StoreConfig, WriteSeq};

/// Whether the store knows how far each of its logs once reached.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LossState {
    Kept,
    Lost,
    /// The note goes once this is synced.
    Regained(WriteSeq),
}

/// The note is an empty file, so it needs no room and no flipped bit can harm it.
pub(super) fn leave_note(disk: &dyn Disk) -> io::Result<()> {
    tracing::error!(folder = disk.location(), "the folder is damaged, and may have lost anything");
    disk.write(FileName::LossNote, 0, &[])?;
    disk.sync(FileName::LossNote)?;
    disk.sync_names()
}

/// A note that came back after a power cut would count a sound disk as damaged.
pub(super) fn remove_note(disk: &dyn Disk) -> Result<(), IoFailure> {
    disk.remove(FileName::LossNote)?;
    synced(disk.sync_names())
}

fn owner_mark(owner: &Identity) -> FileName {
    FileName::Owner(checksum(&tagline_log::format::encode(owner)))
}

/// The marks among `files` that are not `owner`'s.
fn foreign_marks(files: &BTreeMap<FileName, u64>, owner: &Identity) -> Vec<FileName> {
    let marks = files.range(FileName::Owner(0)..=FileName::Owner(u32::MAX));
    marks.map(|(&mark, _)| mark).filter(|&mark| mark != owner_mark(owner)).collect()
}

/// Leaves the mark of the owner that the manifest names, and no other.
pub(super) fn mark_owner(
    disk: &dyn Disk,
    files: &BTreeMap<FileName, u64>,
    owner: &Identity,
) -> io::Result<()> {
    foreign_marks(files, owner).into_iter().try_for_each(|mark| disk.remove(mark))?;
    disk.write(owner_mark(owner), 0, &[])?;
    disk.sync(owner_mark(owner))
}

fn set_aside(disk: &dyn Disk, room_bytes: u64) -> io::Result<()> {
    leave_note(disk)?;
    let files = disk.list()?;
    for (file, aside) in files.keys().filter_map(|&file| Some((file, file.aside()?))) {
        // What an earlier loss left is worth more than the little that came after it.
        if files.contains_key(&aside) { disk.remove(file) } else { disk.rename(file, aside) }?;
    }
    disk.sync_names()?;
    for file in disk.list()?.into_keys().rev().filter(|file| matches!(file, FileName::Aside(..))) {
        if disk.free_bytes()? < room_bytes {
            disk.remove(file)?;
        }
    }
    Ok(())
}

impl Store {
    /// Makes a folder that is [`OpenError::Damaged`] fit to be opened, as an empty store that has
    /// [lost track](Store::has_lost_track). It deletes files only if the disk has no room at all.
    pub fn set_aside(
        disk: &dyn Disk,
        owner: &Identity,
        config: &StoreConfig,
    ) -> Result<(), OpenError> {
        let refused = |error| OpenError::Io { folder: disk.location(), error };
        if !foreign_marks(&disk.list().map_err(refused)?, owner).is_empty() {
            return Err(OpenError::DamagedAndForeign { folder: disk.location() });
        }
        set_aside(disk, 2 * Manifest::least_bytes(config.page_bytes) as u64).map_err(refused)
    }

    /// Whether any write to any shard, even one that is absent here, may be lost without a trace.
    pub fn has_lost_track(&self) -> bool {
        self.track == LossState::Lost
    }

    /// Declares that the writes so far have made up for whatever was lost, and deletes the files that
    /// were set aside.
    pub fn regain_track(&mut self) {
        self.folder.doom_all(|file| matches!(file, FileName::Aside(..)));
        self.track = LossState::Regained(self.written());
    }

    pub(super) fn tick_track(&mut self) {
        if matches!(self.track, LossState::Regained(mark) if mark <= self.synced()) {
            self.folder.doom(FileName::LossNote);
            self.track = LossState::Kept;
        }
    }
}
