//! A table's last page is the exclusive or of all its others, so any one damaged page can be worked out again.
//!
//! It is there for the index. One page of that lists hundreds of intact slices, which nothing else can find.
//! Its label marks it, since tables from before format 22 have none. No index points into it.

use std::io;

use bytes::Bytes;

use super::page::{Pages, Place};
use super::table::Table;
use super::{FileName, Store};

/// The label of a parity page. A table's other pages have zero.
const LABEL: u64 = 1;
/// How many pages are read at a time.
const WINDOW_PAGES: u32 = 256;

impl Store {
    /// Notes the format that the cluster uses. From format 22, new tables get a parity page.
    pub fn note_format(&mut self, format: u32) {
        self.maintenance.has_parity = format >= 22;
    }
}

/// The exclusive or of some pages' payloads.
#[derive(Clone)]
pub(super) struct Parity(Vec<u8>);

impl Parity {
    pub fn new(payload_bytes: u32) -> Self {
        Self(vec![0; payload_bytes as usize])
    }

    /// Adds payload that begins with a page. Its last page counts as padded with zeros.
    pub fn add(&mut self, payload: &[u8]) {
        for page in payload.chunks(self.0.len()) {
            self.0.iter_mut().zip(page).for_each(|(sum, byte)| *sum ^= byte);
        }
    }

    /// Appends it to `buffer` as this page of a table.
    pub fn pack(&self, pages: &Pages, page: (FileName, u32), buffer: &mut Vec<u8>) {
        pages.pack(page, [&self.0[..]], |_| LABEL, buffer);
    }
}

/// A table's only damaged page, worked out from the others.
pub(super) struct Repair {
    page: u32,
    payload: Vec<u8>,
}

impl Repair {
    /// Reads the whole table. Gives none unless that has a parity page and exactly one damaged page.
    pub fn of(pages: &Pages, table: &Table) -> io::Result<Option<Self>> {
        let (mut parity, mut buffer) = (Parity::new(pages.payload_bytes()), Vec::new());
        let (mut damaged, mut last_label) = (None, None);
        for start in (0..table.pages).step_by(WINDOW_PAGES as usize) {
            let window = start..table.pages.min(start + WINDOW_PAGES);
            let contents = pages.read(table.file(), window.clone(), &mut buffer)?;
            for (page, content) in window.zip(contents) {
                match content.payload {
                    Some(payload) => parity.add(payload),
                    None if damaged.replace(page).is_some() => return Ok(None),
                    None => {}
                }
                last_label = content.payload.and(content.label);
            }
        }
        let page = damaged.filter(|_| last_label == Some(LABEL));
        Ok(page.map(|page| Self { page, payload: parity.0 }))
    }

    /// The bytes of a place in that table, unless another page has been damaged since.
    pub fn fetch(&self, pages: &Pages, place: Place) -> io::Result<Option<Bytes>> {
        let (size, mut buffer) = (pages.payload_bytes(), Vec::new());
        let range = place.offset / size..pages.count_for((place.offset + place.len) as usize);
        let contents = range.clone().zip(pages.read(place.file, range, &mut buffer)?);
        let mended = |page| (page == self.page).then_some(&self.payload[..]);
        let payloads: Option<Vec<_>> = contents.map(|(at, it)| it.payload.or(mended(at))).collect();
        let start = (place.offset % size) as usize;
        Ok(payloads.map(|it| Bytes::from(it.concat()).slice(start..start + place.len as usize)))
    }
}
