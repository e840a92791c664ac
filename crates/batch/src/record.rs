//! Records, read one at a time from a batch's uncompressed payload without copying.
//!
//! ```text
//! record = length, attributes: u8, timestamp delta, offset delta, key, value, count, header*
//! header = key, value
//! ```

use crate::varint::{take_bytes, take_i32, take_i64};
use crate::{Batch, BatchError};

const SHORT_BYTES: usize = 256;

/// One record of a batch.
#[derive(Clone, Copy, Debug)]
pub struct Record<'a> {
    /// Its place in the batch, from 0. Its offset is the batch's plus this.
    pub index: u32,
    /// The producer's time for it, in milliseconds since the Unix epoch.
    pub timestamp_ms: i64,
    /// Its key, unless that is null.
    pub key: Option<&'a [u8]>,
    /// Its value, unless that is null.
    pub value: Option<&'a [u8]>,
    pub(crate) header_count: u32,
    pub(crate) headers: &'a [u8],
}

/// A header's name, and its value unless that is null.
pub type Header<'a> = (&'a str, Option<&'a [u8]>);

impl<'a> Record<'a> {
    /// Its headers, in order. They are parsed only if asked for.
    pub fn headers(&self) -> Headers<'a> {
        Headers(self.headers)
    }

    /// The most that it can take in a batch, before compression.
    pub fn max_bytes(&self) -> usize {
        let fields = [self.key, self.value, Some(self.headers)].into_iter().flatten();
        fields.map(<[u8]>::len).sum::<usize>() + 36
    }

    /// A checksum of its contents and its time, which does not depend on the batch that it is in.
    pub fn checksum(&self) -> u32 {
        // A call to the checksum costs more than copying a short record, so that takes only one.
        let (mut short, mut len) = ([0; SHORT_BYTES], 0);
        self.visit_checksummed(|piece| {
            if let Some(room) = short.get_mut(len..len + piece.len()) {
                room.copy_from_slice(piece);
            }
            len += piece.len();
        });
        if let Some(whole) = short.get(..len) {
            return crc_fast::crc32_iscsi(whole);
        }
        let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32Iscsi);
        self.visit_checksummed(|piece| digest.update(piece));
        digest.finalize() as u32
    }

    #[inline(always)]
    fn visit_checksummed(&self, mut visit: impl FnMut(&[u8])) {
        visit(&self.timestamp_ms.to_le_bytes());
        for field in [self.key, self.value, Some(self.headers)] {
            visit(&field.map_or(u32::MAX, |it| it.len() as u32).to_le_bytes());
            visit(field.unwrap_or_default());
        }
    }

    /// A checksum of its key and its value alone.
    pub fn payload_checksum(&self) -> u32 {
        Self { timestamp_ms: 0, header_count: 0, headers: &[], ..*self }.checksum()
    }

    pub(crate) fn has_sound_headers(&self) -> bool {
        let mut rest = self.headers;
        (0..self.header_count).all(|_| take_header(&mut rest).is_some()) && rest.is_empty()
    }
}

/// The headers of one record.
#[derive(Clone, Copy, Debug, Default)]
pub struct Headers<'a>(pub(crate) &'a [u8]);

impl<'a> Headers<'a> {
    /// The inverse of [`Headers::as_bytes`].
    pub fn from_bytes(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    /// The headers as a record stores them.
    pub fn as_bytes(self) -> &'a [u8] {
        self.0
    }

    /// Whether there are none.
    #[inline]
    pub fn is_empty(self) -> bool {
        self.0.is_empty()
    }
}

impl<'a> Iterator for Headers<'a> {
    type Item = Header<'a>;

    fn next(&mut self) -> Option<Self::Item> {
        take_header(&mut self.0)
    }
}

fn take_header<'a>(input: &mut &'a [u8]) -> Option<Header<'a>> {
    Some((str::from_utf8(take_bytes(input)??).ok()?, take_bytes(input)?))
}

/// The records of one batch. It ends after the first error; a validated batch has none.
#[derive(Clone, Debug)]
pub struct Records<'a> {
    rest: &'a [u8],
    /// The least index that the next record can have. Compaction leaves some out.
    index: u32,
    /// How many records are still to come.
    count: u32,
    base_timestamp_ms: i64,
    common_timestamp_ms: Option<i64>,
}

impl<'a> Records<'a> {
    pub(crate) fn new(batch: Batch<'_>, payload: &'a [u8]) -> Self {
        Self {
            rest: payload,
            index: 0,
            count: batch.count(),
            base_timestamp_ms: batch.base_timestamp_ms(),
            common_timestamp_ms: batch.common_timestamp_ms(),
        }
    }

    /// What the records that have not been given yet take, once decompressed.
    pub fn bytes_left(&self) -> usize {
        self.rest.len()
    }

    #[inline]
    fn take_record(&mut self) -> Option<Record<'a>> {
        let mut body = take_bytes(&mut self.rest)??;
        let _attributes = body.split_off_first()?;
        let own_timestamp_ms = self.base_timestamp_ms.wrapping_add(take_i64(&mut body)?);
        Some(Record {
            timestamp_ms: self.common_timestamp_ms.unwrap_or(own_timestamp_ms),
            index: take_i32(&mut body)?.try_into().ok()?,
            key: take_bytes(&mut body)?,
            value: take_bytes(&mut body)?,
            header_count: take_i32(&mut body)?.try_into().ok()?,
            headers: body,
        })
    }

    #[cold]
    fn fail(&mut self, reason: &'static str) -> Option<Result<Record<'a>, BatchError>> {
        (self.rest, self.count) = (&[], 0);
        Some(Err(BatchError::Malformed(reason)))
    }
}

impl<'a> Iterator for Records<'a> {
    type Item = Result<Record<'a>, BatchError>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        match (self.count == 0, self.rest.is_empty()) {
            (true, true) => None,
            (true, false) => self.fail("it holds more records than its count"),
            (false, true) => self.fail("it holds fewer records than its count"),
            (false, false) => match self.take_record() {
                Some(record) if record.index >= self.index => {
                    (self.index, self.count) = (record.index + 1, self.count - 1);
                    Some(Ok(record))
                }
                Some(_) => self.fail("its records' offsets are not consecutive"),
                None => self.fail("a record's lengths do not add up"),
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Shards store these checksums, so they must not change.
    #[test]
    fn a_record_of_any_length_has_the_checksum_of_its_time_and_its_prefixed_fields() {
        for len in 0..2 * SHORT_BYTES as u32 {
            let bytes = vec![7; len as usize];
            let value = Some(&bytes[..]);
            let record = Record {
                index: 0,
                timestamp_ms: 5,
                key: None,
                value,
                header_count: 0,
                headers: &[],
            };
            let whole = [&5_i64.to_le_bytes()[..], &[0xff; 4], &len.to_le_bytes(), &bytes, &[0; 4]];
            assert_eq!(record.checksum(), crc_fast::crc32_iscsi(&whole.concat()));
        }
    }
}
