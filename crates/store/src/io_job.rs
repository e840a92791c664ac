//! The store's blocking work, packed so that any thread can do it.

use std::io;
use std::sync::Arc;

use rustix::io::Errno;

use super::disk::{is_full, tend_ballast};
use super::manifest::Manifest;
use super::page::{Pages, Unreadable};
use super::query::QueryError;
use super::reads::{Query, Reply};
use super::reserve::Reserve;
use super::scrub::Stretch;
use super::shard_meta::Trims;
use super::table::{Table, Weights};
use super::table_compaction::TableCompaction;
use super::value_log::LogId;
use super::wal::Batch;
use super::{FileName, preallocate, quarantine, table_set};

/// Which thread should run a job, so that slow work never waits in front of urgent work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum IoClass {
    /// Group commits of the write-ahead log. There is one at a time.
    Log,
    /// Those of the value logs, for which the write-ahead log may be waiting. Each has one at a time.
    Values,
    /// Reads, seeks, and the warming of a new file. There may be many at a time.
    Read,
    /// Everything else. There is one at a time.
    Background,
}

/// Work that blocks on the disk. Its [`IoResult`] must be handed back to the store that gave it.
pub struct IoJob {
    pub(super) pages: Pages,
    pub(super) work: Work,
}

/// What came of a [`IoJob`].
pub struct IoResult(pub(super) Outcome);

pub(super) enum Work {
    Write(Box<Batch>),
    Query(Box<Query>),
    /// Makes a blank of this length.
    Blank {
        len: u64,
        is_cached: bool,
    },
    Chore(MaintenanceJob),
}

pub(super) enum Outcome {
    Written(Box<Batch>, Result<(), IoFailure>),
    Queried(Box<Query>, Result<Reply, QueryError>),
    /// The blank's length, unless it could not be made.
    Blank(Option<u64>),
    Chore(MaintenanceJob, Result<(), IoFailure>),
}

/// Background work. Each kind has room for its own findings.
pub(super) enum MaintenanceJob {
    /// A step of filing a cut.
    File(Box<TableCompaction>),
    /// A step of replacing tables.
    Rewrite(Box<TableCompaction>),
    Save {
        manifest: Box<Manifest>,
        weaker_copy: u32,
        len: u64,
    },
    Remove(FileName),
    Survey(SpaceScan),
    Scrub {
        stretch: Stretch,
        is_intact: bool,
    },
}

/// A look at the disk's free space, and at what is live in some tables.
pub(super) struct SpaceScan {
    pub trims: Trims,
    pub trims_version: u64,
    /// What is live in each, or `None` if it is damaged.
    pub tables: Vec<(Arc<Table>, Option<Weights>)>,
    pub reserve: Reserve,
    pub used_bytes: u64,
    pub free_bytes: u64,
}

/// Why a job did not get done.
#[derive(Debug)]
pub(super) enum IoFailure {
    /// The disk is full, or the process has too many files open. It is worth trying again.
    NoRoom(io::Error),
    /// A table cannot be made yet, since it would lack slices that may be intact.
    Unreadable(Unreadable),
    Fatal(io::Error),
}

impl IoFailure {
    pub fn into_error(self) -> io::Error {
        match self {
            Self::NoRoom(error) | Self::Fatal(error) => error,
            Self::Unreadable(error) => io::Error::other(error),
        }
    }
}

impl From<io::Error> for IoFailure {
    fn from(error: io::Error) -> Self {
        let error = match error.downcast() {
            Ok(unreadable) => return Self::Unreadable(unreadable),
            Err(error) => error,
        };
        let is_crowded = matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::NFILE));
        if is_full(&error) || is_crowded { Self::NoRoom(error) } else { Self::Fatal(error) }
    }
}

/// A failed sync is fatal whatever its cause: trying again would report success and save nothing.
pub(super) fn synced(result: io::Result<()>) -> Result<(), IoFailure> {
    result.map_err(IoFailure::Fatal)
}

impl IoJob {
    /// The kind of thread that should run it.
    pub fn class(&self) -> IoClass {
        match &self.work {
            Work::Write(batch) if LogId::of_segment(batch.segment()) == LogId::WAL => IoClass::Log,
            Work::Write(_) => IoClass::Values,
            Work::Query(_) | Work::Blank { .. } => IoClass::Read,
            Work::Chore(_) => IoClass::Background,
        }
    }

    /// Does the work, blocking until it is done or has failed.
    pub fn run(self) -> IoResult {
        IoResult(match self.work {
            Work::Write(mut batch) => {
                let result = batch.write(&self.pages);
                Outcome::Written(batch, result)
            }
            Work::Query(query) => {
                let result = query.run(&self.pages);
                Outcome::Queried(query, result)
            }
            Work::Blank { len, is_cached } => {
                Outcome::Blank(preallocate::make(&self.pages, len, is_cached).ok().map(|()| len))
            }
            Work::Chore(mut chore) => {
                let result = chore.run(&self.pages);
                Outcome::Chore(chore, result)
            }
        })
    }
}

impl MaintenanceJob {
    pub fn run(&mut self, pages: &Pages) -> Result<(), IoFailure> {
        match self {
            Self::File(rewrite) | Self::Rewrite(rewrite) => rewrite.step(pages)?,
            Self::Save { manifest, weaker_copy, len } => {
                *len = manifest.save(&*pages.disk, weaker_copy)?
            }
            Self::Remove(FileName::LossNote) => quarantine::remove_note(&*pages.disk)?,
            Self::Remove(file) => pages.disk.remove(*file)?,
            Self::Survey(survey) => {
                for (table, live) in &mut survey.tables {
                    *live = table_set::survey(pages, table, &survey.trims)?;
                }
                survey.free_bytes = pages.disk.free_bytes()?;
                tend_ballast(&*pages.disk, survey.reserve, survey.used_bytes, survey.free_bytes);
            }
            Self::Scrub { stretch, is_intact } => *is_intact = stretch.is_intact(pages)?,
        }
        Ok(())
    }
}
