//! Segments and tables as rows of checksummed pages. Nothing is read from them any other way.
//!
//! ```text
//! page = payload, label: u64, checksum of the label: u32, checksum of the page: u32
//! ```
//!
//! The checksums depend on the folder's salt, the file's name and the page's number, so a page left
//! from a file's earlier use, written to the wrong place, or from before a wipe, is never valid.
//! That of the page also depends on the [salt of the opening](super::salts) that made the file.
//! That of the label does not, so a manifest that is older than the files still sees that it is.
//! Labels and checksums lie at fixed offsets that payload never reaches, so no payload can forge
//! them.

use std::array::from_fn;
use std::io;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use bytes::{Buf, BufMut, Bytes};
use rustix::io::Errno;

use super::salts::Salts;
use super::{Disk, FileName};

const CHECKSUM_BYTES: usize = 4;
const TRAILER_BYTES: usize = 8 + 2 * CHECKSUM_BYTES;
/// Neighbouring places are fetched by one read of up to this many pages.
const WINDOW_PAGES: u32 = 64;
/// A device has failed as a whole if so many reads of the manifests fail in a row.
const PROBES: u32 = 32;

/// Some bytes of a file. The offset counts payload only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    pub file: FileName,
    pub offset: u32,
    pub len: u32,
}

impl Place {
    /// The file's number and the offset as one figure, which rises along the stream.
    #[inline]
    pub fn address(self) -> u64 {
        u64::from(self.file.number()) << 32 | u64::from(self.offset)
    }

    pub fn end_address(self) -> u64 {
        self.address() + u64::from(self.len)
    }

    /// The inverse of [`Place::address`], given the kind of file.
    #[inline]
    pub fn at(kind: fn(u32) -> FileName, address: u64, len: u32) -> Self {
        Self { file: kind((address >> 32) as u32), offset: address as u32, len }
    }
}

/// The parts of a page that are valid. A label can outlive its payload, but not the reverse.
#[derive(Clone, Copy, Default)]
pub(super) struct Content<'a> {
    pub label: Option<u64>,
    pub payload: Option<&'a [u8]>,
}

/// A disk, seen as pages.
#[derive(Clone)]
pub(super) struct Pages {
    pub disk: Arc<dyn Disk>,
    pub page_bytes: u32,
    pub salts: Arc<Salts>,
    /// Whether a page that cannot be read fails the read with [`Unreadable`], and does not look damaged.
    /// Whoever would give anything up because of damage must set this.
    pub is_strict: bool,
}

/// The disk has failed to read a part of this file, which may yet be intact.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("{0} cannot be read")]
pub(super) struct Unreadable(pub FileName);

/// What a page's two checksums are masked with.
#[derive(Clone, Copy)]
struct Keys {
    label: u32,
    page: u32,
}

pub(super) fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

fn label_checksum(label: u64) -> u32 {
    checksum(&label.to_le_bytes())
}

impl<'a> Content<'a> {
    fn of(page: &'a [u8], keys: Keys) -> Self {
        let (payload, mut trailer) = page.split_at(page.len() - TRAILER_BYTES);
        let (label, label_sum) = (trailer.get_u64_le(), trailer.get_u32_le());
        let is_whole =
            trailer.get_u32_le() == checksum(&page[..page.len() - CHECKSUM_BYTES]) ^ keys.page;
        let has_label = is_whole || label_sum == label_checksum(label) ^ keys.label;
        let label = has_label.then_some(label).or_else(|| mended_label(page, keys));
        Self { label, payload: is_whole.then_some(payload) }
    }
}

/// The label of a page whose only fault is one bit of the label or of its checksum. It may be all
/// that proves an earlier batch to have been synced.
#[cold]
fn mended_label(page: &[u8], keys: Keys) -> Option<u64> {
    /// What each bit of a label changes in its checksum.
    static EFFECTS: LazyLock<[u32; 64]> =
        LazyLock::new(|| from_fn(|bit| label_checksum(1 << bit) ^ label_checksum(0)));

    let (payload, mut trailer) = page.split_at(page.len() - TRAILER_BYTES);
    let found = trailer.get_u64_le();
    let label = match trailer.get_u32_le() ^ keys.label ^ label_checksum(found) {
        error if error.is_power_of_two() => found,
        error => found ^ 1 << EFFECTS.iter().position(|&effect| effect == error)?,
    };
    let sum = label_checksum(label) ^ keys.label;
    let mended = [payload, &label.to_le_bytes(), &sum.to_le_bytes()].concat();
    (trailer.get_u32_le() == checksum(&mended) ^ keys.page).then_some(label)
}

impl Pages {
    /// The keys of each page of a file. For any one page number, no two segments of an opening
    /// share a key, and no two of its tables.
    fn keys(&self, file: FileName) -> impl Fn(u32) -> Keys + use<> {
        let kind = if matches!(file, FileName::Table(_)) { u32::MAX } else { 0 };
        let of_file = self.salts.folder ^ kind ^ file.number();
        // Spread out, so that salts which are close do not make up for numbers which are.
        let of_opening = self.salts.of_opening(file).wrapping_mul(0x85EB_CA6B);
        move |page| {
            let label = of_file ^ page.wrapping_mul(0x9E37_79B1);
            Keys { label, page: label ^ of_opening }
        }
    }

    pub fn payload_bytes(&self) -> u32 {
        self.page_bytes - TRAILER_BYTES as u32
    }

    /// How many pages hold this much payload.
    pub fn count_for(&self, payload_bytes: usize) -> u32 {
        payload_bytes.div_ceil(self.payload_bytes() as usize) as u32
    }

    /// Where a page starts in its file.
    pub fn start_of(&self, page: u32) -> u64 {
        u64::from(page) * u64::from(self.page_bytes)
    }

    /// Adds to `buffer` the pages from `first` on that hold the pieces, the last one padded.
    pub fn pack<'a>(
        &self,
        (file, first): (FileName, u32),
        pieces: impl IntoIterator<Item = &'a [u8]>,
        label_of: impl Fn(u32) -> u64,
        buffer: &mut Vec<u8>,
    ) {
        let (page_bytes, payload_bytes) = (self.page_bytes as usize, self.payload_bytes() as usize);
        let (keys, base) = (self.keys(file), buffer.len());
        let close = |buffer: &mut Vec<u8>| {
            let index = (buffer.len() - base) / page_bytes;
            let (start, page) = (base + index * page_bytes, first + index as u32);
            buffer.resize(start + payload_bytes, 0);
            buffer.put_u64_le(label_of(page));
            buffer.put_u32_le(label_checksum(label_of(page)) ^ keys(page).label);
            buffer.put_u32_le(checksum(&buffer[start..]) ^ keys(page).page);
        };
        let mut room = payload_bytes;
        for mut piece in pieces {
            while let Some((fitting, rest)) = piece.split_at_checked(room) {
                buffer.extend_from_slice(fitting);
                close(buffer);
                (piece, room) = (rest, payload_bytes);
            }
            buffer.extend_from_slice(piece);
            room -= piece.len();
        }
        if room < payload_bytes {
            close(buffer);
        }
    }

    /// The content of each page in `range`.
    pub fn read<'a>(
        &self,
        file: FileName,
        range: Range<u32>,
        buffer: &'a mut Vec<u8>,
    ) -> io::Result<Vec<Content<'a>>> {
        let page_bytes = self.page_bytes as usize;
        let wanted = range.len() * page_bytes;
        buffer.resize(buffer.len().max(wanted), 0);
        let buffer = &mut buffer[..wanted];
        let filled = match self.disk.read(file, self.start_of(range.start), buffer) {
            Ok(filled) => filled,
            Err(error) if error.kind() == io::ErrorKind::NotFound => 0,
            Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => {
                // A bad sector must not condemn its neighbours.
                let mut has_failed = false;
                for (page, bytes) in range.clone().zip(buffer.chunks_mut(page_bytes)) {
                    let filled = self.disk.read(file, self.start_of(page), bytes);
                    has_failed |= filled.is_err();
                    bytes[filled.unwrap_or(0)..].fill(0);
                }
                if has_failed && !self.can_read_anything() {
                    return Err(error);
                } else if has_failed && self.is_strict {
                    return Err(io::Error::other(Unreadable(file)));
                }
                wanted
            }
            Err(error) => return Err(error),
        };
        let mut pages = buffer[..filled].chunks_exact(page_bytes);
        let keys = self.keys(file);
        let verify = |page| pages.next().map(|bytes| Content::of(bytes, keys(page)));
        Ok(range.map(verify).map(Option::unwrap_or_default).collect())
    }

    /// Tells a bad sector from a device that fails every read, which says nothing about what it holds.
    fn can_read_anything(&self) -> bool {
        (0..PROBES).any(|probe| {
            let file = FileName::Manifest(probe % 2);
            self.disk.drop_cached(file, 0..1);
            self.disk.read(file, 0, &mut [0]).is_ok_and(|filled| filled > 0)
        })
    }

    /// The bytes at each place, or `None` where they are damaged. Neighbours share a read.
    pub fn fetch(&self, places: &[Place]) -> io::Result<Vec<Option<Bytes>>> {
        let mut total = 0;
        let mut next_start = |place: &Place| {
            total += place.len as usize;
            total - place.len as usize
        };
        // Each place, and where it goes in the output.
        let mut wanted: Vec<(Place, usize)> =
            places.iter().map(|it| (*it, next_start(it))).collect();
        wanted.retain(|(place, _)| place.len > 0);
        wanted.sort_unstable_by_key(|(place, _)| (place.file, place.offset));

        let (mut output, mut buffer, mut damaged) = (vec![0; total], Vec::new(), Vec::new());
        let mut rest = wanted.as_slice();
        while let Some(&(Place { file, .. }, _)) = rest.first() {
            let (count, window) = self.window(rest);
            let pages = self.read(file, window.clone(), &mut buffer)?;
            for &(place, start) in rest.split_off(..count).unwrap_or_default() {
                let offset = place.offset - window.start * self.payload_bytes();
                let output = &mut output[start..start + place.len as usize];
                if self.copy_out(&pages, offset, output).is_none() {
                    damaged.push(start);
                }
            }
        }

        damaged.sort_unstable();
        let (output, mut end) = (Bytes::from(output), 0);
        let split = |place: &Place| {
            let start = end;
            end += place.len as usize;
            let intact = start == end || damaged.binary_search(&start).is_err();
            intact.then(|| output.slice(start..end))
        };
        Ok(places.iter().map(split).collect())
    }

    /// How many of the first places are worth reading together, and the pages that they lie on.
    fn window(&self, sorted: &[(Place, usize)]) -> (usize, Range<u32>) {
        let pages_of = |place: Place| {
            place.offset / self.payload_bytes()..self.count_for((place.offset + place.len) as usize)
        };
        let (first, _) = sorted[0];
        let (mut count, mut window) = (1, pages_of(first));
        for &(place, _) in &sorted[1..] {
            let pages = pages_of(place);
            let near = place.file == first.file && pages.start <= window.end + 1;
            if !near || pages.end > window.end.max(window.start + WINDOW_PAGES) {
                break;
            }
            (count, window.end) = (count + 1, window.end.max(pages.end));
        }
        (count, window)
    }

    fn copy_out(&self, pages: &[Content], offset: u32, mut output: &mut [u8]) -> Option<()> {
        let mut pages = pages[(offset / self.payload_bytes()) as usize..].iter();
        let mut skip = (offset % self.payload_bytes()) as usize;
        while !output.is_empty() {
            let payload = &pages.next()?.payload?[std::mem::take(&mut skip)..];
            output.put_slice(&payload[..payload.len().min(output.len())]);
        }
        Some(())
    }
}
