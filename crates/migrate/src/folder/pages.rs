//! Segments and tables, as rows of checksummed pages.
//!
//! ```text
//! page = payload, label: u64, checksum of the label: u32, checksum of the page: u32
//! ```

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use bytes::{Buf, Bytes};
use crc_fast::crc32_iscsi;

const TRAILER_BYTES: usize = 16;

#[derive(Clone, Copy)]
pub enum FileKind {
    Segment,
    Table,
}

/// Some bytes of a file. The address has the file's number above an offset that counts only payload.
#[derive(Clone, Copy)]
pub struct Place {
    pub kind: FileKind,
    pub address: u64,
    pub len: u32,
}

pub struct Pages {
    pub dir: PathBuf,
    pub page_bytes: usize,
    pub salt: u32,
}

impl Pages {
    pub fn path(&self, kind: FileKind, number: u32) -> PathBuf {
        self.dir.join(match kind {
            FileKind::Segment => format!("{number:010}.segment"),
            FileKind::Table => format!("{number:010}.table"),
        })
    }

    pub fn payload_bytes(&self) -> usize {
        self.page_bytes - TRAILER_BYTES
    }

    /// The label and the payload of a file's page, each if it is valid.
    pub fn verify<'a>(
        &self,
        (kind, file, number): (FileKind, u32, usize),
        page: &'a [u8],
    ) -> (Option<u64>, Option<&'a [u8]>) {
        let kind = if matches!(kind, FileKind::Table) { u32::MAX } else { 0 };
        let key = self.salt ^ kind ^ file ^ (number as u32).wrapping_mul(0x9E37_79B1);
        let (payload, mut trailer) = page.split_at(self.payload_bytes());
        let label = trailer.get_u64_le();
        let has_label = trailer.get_u32_le() == crc32_iscsi(&label.to_le_bytes()) ^ key;
        let is_whole = trailer.get_u32_le() == crc32_iscsi(&page[..page.len() - 4]) ^ key;
        (has_label.then_some(label), is_whole.then_some(payload))
    }

    pub fn read(&self, Place { kind, address, len }: Place) -> Result<Bytes> {
        if len == 0 {
            return Ok(Bytes::new());
        }
        let (file, offset) = ((address >> 32) as u32, address as u32 as usize);
        let (first, skip) = (offset / self.payload_bytes(), offset % self.payload_bytes());
        let (end, path) = (skip + len as usize, self.path(kind, file));
        let mut pages = vec![0; end.div_ceil(self.payload_bytes()) * self.page_bytes];
        File::open(&path)
            .and_then(|it| it.read_exact_at(&mut pages, (first * self.page_bytes) as u64))
            .with_context(|| format!("reading {}", path.display()))?;
        let mut bytes = Vec::with_capacity(pages.len());
        for (number, page) in (first..).zip(pages.chunks(self.page_bytes)) {
            let (_, payload) = self.verify((kind, file, number), page);
            bytes.extend(payload.with_context(|| super::damaged(&path))?);
        }
        Ok(Bytes::copy_from_slice(&bytes[skip..end]))
    }
}
