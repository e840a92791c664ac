//! A group commit that a driver can start without blocking, since it is one direct, synced write.

use std::fs::File;
use std::io;
use std::sync::Arc;

use rustix::io::Errno;

use super::io_job::{IoFailure, Outcome, Work};
use super::page::Pages;
use super::wal::Batch;
use super::{IoJob, IoResult};

/// Bytes that must be written to a file and made durable, as with `RWF_DSYNC`.
pub struct DirectWrite {
    file: Arc<File>,
    batch: Box<Batch>,
    pages: Pages,
}

impl IoJob {
    /// The job as one direct write, if it is no more than that. This never waits for the disk.
    pub fn into_direct(self) -> Result<DirectWrite, Box<Self>> {
        let Work::Write(mut batch) = self.work else { return Err(self.into()) };
        match batch.prepare_direct(&self.pages) {
            Some(file) => Ok(DirectWrite { file, batch, pages: self.pages }),
            None => Err(Self { pages: self.pages, work: Work::Write(batch) }.into()),
        }
    }
}

impl DirectWrite {
    /// The file, which is open for direct writes.
    pub fn file(&self) -> &File {
        &self.file
    }

    /// Where in the file.
    pub fn offset(&self) -> u64 {
        self.batch.extent(&self.pages).1.start
    }

    /// What to write.
    pub fn bytes(&self) -> &[u8] {
        self.batch.packed()
    }

    /// Takes what came of the write. If it was cut short or turned down, the job must be run as usual.
    /// That writes all of it again, so nothing rests on a sync that failed.
    pub fn finish(self, written: io::Result<usize>) -> Result<IoResult, Box<IoJob>> {
        const REFUSALS: [Errno; 7] = [
            Errno::NOSPC,
            Errno::DQUOT,
            Errno::INVAL,
            Errno::OPNOTSUPP,
            Errno::AGAIN,
            Errno::INTR,
            Errno::CANCELED,
        ];
        let Self { batch, pages, .. } = self;
        match written {
            Ok(len) if len == batch.packed().len() => {
                let (file, range) = batch.extent(&pages);
                pages.disk.end_direct_write(file, range);
                Ok(IoResult(Outcome::Written(batch, Ok(()))))
            }
            Err(error)
                if !Errno::from_io_error(&error).is_some_and(|it| REFUSALS.contains(&it)) =>
            {
                Ok(IoResult(Outcome::Written(batch, Err(IoFailure::Fatal(error)))))
            }
            _ => Err(IoJob { pages, work: Work::Write(batch) }.into()),
        }
    }
}
