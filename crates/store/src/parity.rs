//! A table ends with two parity pages, from which any two damaged pages can be worked out again, as in RAID 6.
//!
//! They cover the slices that were moved into the table, but matter most for the index. One page of that lists
//! hundreds of intact slices, which nothing else can find.
//! The first is the exclusive or of all pages before it. The second is a sum of all pages before it too, in which
//! a page that has `n` others after it is multiplied by `x^n`, word by word, in GF(2^32). No two pages share a factor.
//! Their labels mark them, since some tables of earlier releases have none. No index points into them.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;

use super::FileName;
use super::page::{Pages, Place};
use super::table::Table;

/// The labels of the parity pages. A table's other pages have zero.
const LABELS: [u64; 2] = [1, 2];
/// How many pages are read at a time.
const WINDOW_PAGES: u32 = 256;
/// What `x^32` equals. The polynomial is primitive, so the powers of `x` repeat only after `2^32 - 1`.
const REDUCTION: u32 = 1 << 22 | 1 << 2 | 1 << 1 | 1;

#[inline]
fn times_x(word: u32) -> u32 {
    word << 1 ^ (word >> 31).wrapping_neg() & REDUCTION
}

fn product(left: u32, right: u32) -> u32 {
    (0..32).rev().fold(0, |sum, bit| times_x(sum) ^ (right >> bit & 1).wrapping_neg() & left)
}

fn power(base: u32, exponent: u32) -> u32 {
    let factor = |bit: u32| if exponent >> bit & 1 == 1 { base } else { 1 };
    (0..32).rev().fold(1, |result, bit| product(product(result, result), factor(bit)))
}

fn words_of(bytes: &[u8]) -> impl Iterator<Item = u32> {
    bytes.as_chunks().0.iter().map(|&word| u32::from_le_bytes(word))
}

fn bytes_of(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_le_bytes()).collect()
}

/// The two sums of some pages' payloads.
#[derive(Clone)]
pub(super) struct Parity {
    plain: Vec<u32>,
    weighted: Vec<u32>,
}

impl Parity {
    /// How many pages it takes.
    pub const PAGES: u32 = LABELS.len() as u32;

    pub fn new(payload_bytes: u32) -> Self {
        assert!(payload_bytes.is_multiple_of(4), "a page is made of whole words");
        let zeros = vec![0; payload_bytes as usize / 4];
        Self { plain: zeros.clone(), weighted: zeros }
    }

    /// Adds payload that begins with a page. Its last page counts as padded with zeros.
    pub fn add(&mut self, payload: &[u8]) {
        payload.chunks(4 * self.plain.len()).for_each(|page| self.add_page(page));
    }

    fn add_page(&mut self, page: &[u8]) {
        let missing = 4 * self.plain.len() - page.len();
        if missing > 0 {
            return self.add_page(&[page, &vec![0; missing]].concat());
        }
        let sums = self.plain.iter_mut().zip(&mut self.weighted);
        for ((plain, weighted), word) in sums.zip(words_of(page)) {
            (*plain, *weighted) = (*plain ^ word, times_x(*weighted) ^ word);
        }
    }

    /// Appends it to `buffer` as a table's pages from `first` on.
    pub fn pack(&self, pages: &Pages, (file, first): (FileName, u32), buffer: &mut Vec<u8>) {
        let (plain, mut with_plain) = (bytes_of(&self.plain), self.clone());
        with_plain.add_page(&plain);
        let payloads = [&plain[..], &bytes_of(&with_plain.weighted)];
        pages.pack((file, first), payloads, |page| LABELS[(page - first) as usize], buffer);
    }

    /// Two pages, given the sums of those two alone and how many pages follow each.
    fn separate(&self, followers: [u32; 2]) -> [Vec<u32>; 2] {
        let [first, second] = followers.map(|count| power(times_x(1), count));
        let inverse = power(first ^ second, u32::MAX - 1);
        let solve = |(&plain, &weighted): (&u32, &u32)| {
            let word = product(weighted ^ product(second, plain), inverse);
            (word, plain ^ word)
        };
        let pages: (Vec<_>, Vec<_>) = self.plain.iter().zip(&self.weighted).map(solve).unzip();
        pages.into()
    }
}

/// The payloads of a table's damaged pages, worked out from the others.
pub(super) struct Repair(BTreeMap<u32, Vec<u8>>);

impl Repair {
    /// Reads the whole table. It mends nothing unless that has parity, and at most two damaged pages.
    pub fn of(pages: &Pages, table: &Table) -> io::Result<Self> {
        let (mut sums, mut buffer) = (Parity::new(pages.payload_bytes()), Vec::new());
        let (mut damaged, mut has_parity, last) = (Vec::new(), false, table.pages - 1);
        for start in (0..table.pages).step_by(WINDOW_PAGES as usize) {
            let window = start..table.pages.min(start + WINDOW_PAGES);
            let contents = pages.read(table.file(), window.clone(), &mut buffer)?;
            for (page, content) in window.zip(contents) {
                let payload = content.payload.unwrap_or_default();
                damaged.extend(content.payload.is_none().then_some(page));
                has_parity |= page + 1 == last && content.label == Some(LABELS[0])
                    || page == last && content.label == Some(LABELS[1]);
                if page < last {
                    sums.add_page(payload);
                } else {
                    sums.weighted.iter_mut().zip(words_of(payload)).for_each(|(a, b)| *a ^= b);
                }
            }
        }
        // Every intact page has now cancelled out of the sums.
        let mended = match damaged[..] {
            _ if !has_parity => Vec::new(),
            [only] | [only, _] if damaged[1..].iter().all(|&it| it == last) && only < last => {
                vec![sums.plain]
            }
            [first, second] => sums.separate([first, second].map(|it| last - 1 - it)).into(),
            _ => Vec::new(),
        };
        Ok(Self(damaged.into_iter().zip(mended.iter().map(|it| bytes_of(it))).collect()))
    }

    /// The bytes of a place in that table, unless it has a page that is damaged and was not mended.
    pub fn fetch(&self, pages: &Pages, place: Place) -> io::Result<Option<Bytes>> {
        let (size, mut buffer) = (pages.payload_bytes(), Vec::new());
        let range = place.offset / size..pages.count_for((place.offset + place.len) as usize);
        let contents = range.clone().zip(pages.read(place.file, range, &mut buffer)?);
        let mended = |page| self.0.get(&page).map(Vec::as_slice);
        let payloads: Option<Vec<_>> = contents.map(|(at, it)| it.payload.or(mended(at))).collect();
        let start = (place.offset % size) as usize;
        Ok(payloads.map(|it| Bytes::from(it.concat()).slice(start..start + place.len as usize)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Otherwise two pages of a large table could share a factor, and would be mended wrongly.
    #[test]
    fn the_powers_of_x_are_all_the_words_but_zero() {
        assert_eq!(power(2, u32::MAX), 1);
        assert!([3, 5, 17, 257, 65_537].iter().all(|prime| power(2, u32::MAX / prime) != 1));
    }
}
