//! Sorting records into templates and columns.

use super::codec::{Column, Encoder, put_numbers};
use super::template::{self, END, HAS_HEADERS, HAS_KEYS, JSON, TEXT, Template, WHOLE};
use super::{MAX_PLAIN_BYTES, MAX_TEMPLATES, json};
use crate::header::{Summary, columnar_attributes};
use crate::varint::put_bytes;
use crate::{Compression, HEADER_BYTES, Producer, Record};

/// With fewer rows than this for each template but the first, lz4 takes less room.
const ROWS_PER_TEMPLATE: usize = 8;

/// Collects records and writes them out as a batch of [columns](crate::Columns), as often as wanted.
#[derive(Default)]
pub struct ColumnBuilder {
    /// Those beyond `known` are kept only for their buffers.
    sections: Vec<Section>,
    known: usize,
    /// Of each row.
    section_indexes: Vec<u64>,
    plain_bytes: usize,
    has_misfit: bool,
    base_timestamp_ms: i64,
    max_timestamp_ms: i64,
    encoder: Encoder,
}

/// The rows of one template.
#[derive(Default)]
struct Section {
    template: Vec<u8>,
    /// Of each piece of the template, its kind and its text.
    pieces: Vec<(u8, Literal)>,
    holes: Vec<Column>,
    keys: Column,
    headers: Column,
    timestamps: Column,
}

/// A part of a template's bytes.
struct Literal {
    start: usize,
    len: usize,
}

impl ColumnBuilder {
    /// Adds a record. If it does not fit, nor does the batch, and later records cost nothing.
    #[inline]
    pub fn push(&mut self, record: &Record<'_>) {
        if !self.has_misfit {
            self.has_misfit = self.try_push(record).is_none();
        }
    }

    fn try_push(&mut self, record: &Record<'_>) -> Option<()> {
        self.plain_bytes += record.max_bytes();
        let value = record.value.filter(|_| self.plain_bytes <= MAX_PLAIN_BYTES)?;
        let flag = |is_set: bool, flag| if is_set { flag } else { 0 };
        let flags =
            flag(record.key.is_some(), HAS_KEYS) | flag(record.header_count > 0, HAS_HEADERS);
        let mut known = self.sections[..self.known].iter_mut();
        let index = match known.position(|it| it.push(flags, value, record)) {
            Some(index) => index,
            None => self.add_section(flags, value, record)?,
        };
        if self.section_indexes.is_empty() {
            self.base_timestamp_ms = record.timestamp_ms;
            self.max_timestamp_ms = record.timestamp_ms;
        }
        self.max_timestamp_ms = self.max_timestamp_ms.max(record.timestamp_ms);
        self.section_indexes.push(index as u64);
        Some(())
    }

    #[cold]
    fn add_section(&mut self, flags: u8, value: &[u8], record: &Record<'_>) -> Option<usize> {
        // The first section may be left from the last batch.
        if self.section_indexes.is_empty() {
            self.known = 0;
        }
        let index = Some(self.known).filter(|&it| it < MAX_TEMPLATES)?;
        self.sections.resize_with(self.sections.len().max(index + 1), Section::default);
        self.sections[index].learn(flags, value)?;
        self.known += 1;
        self.sections[index].push(flags, value, record).then_some(index)
    }

    /// Adds the batch to `out`, unless a record did not fit or they are too unlike, and starts afresh.
    /// A fetch will get its records with this compression.
    pub fn finish(
        &mut self,
        compression: Compression,
        producer: Option<Producer>,
        out: &mut Vec<u8>,
    ) -> bool {
        let rows = self.section_indexes.len();
        let fits = !self.has_misfit && rows > 0 && self.known <= 1 + rows / ROWS_PER_TEMPLATE;
        if fits {
            let (start, count) = (out.len(), rows as u32);
            out.resize(start + HEADER_BYTES, 0);
            out.push(self.known as u8);
            if self.known > 1 {
                put_numbers(&self.section_indexes, 0, out);
            }
            self.sections[..self.known].iter().for_each(|it| it.write(&mut self.encoder, out));
            let summary = Summary {
                attributes: columnar_attributes(compression),
                count,
                offsets: count,
                base_timestamp_ms: self.base_timestamp_ms,
                max_timestamp_ms: self.max_timestamp_ms,
                producer,
            };
            summary.seal(&mut out[start..]);
        }
        self.clear();
        fits
    }

    /// Drops the records.
    pub fn clear(&mut self) {
        self.sections[..self.known].iter_mut().for_each(Section::clear);
        // The next batch most likely has the same template. But a hole for any JSON takes whatever comes,
        // so one odd record would cost all later batches their numbers and texts.
        let is_exact = |it: &Section| it.pieces.iter().all(|piece| piece.0 != JSON);
        self.known = usize::from(self.sections[..self.known].first().is_some_and(is_exact));
        self.section_indexes.clear();
        (self.plain_bytes, self.has_misfit) = (0, false);
    }
}

impl Section {
    fn learn(&mut self, flags: u8, value: &[u8]) -> Option<()> {
        template::infer(flags, value, &mut self.template)?;
        let origin = self.template.as_ptr().addr();
        let literal =
            |text: &[u8]| Literal { start: text.as_ptr().addr() - origin, len: text.len() };
        self.pieces.clear();
        self.pieces.extend(Template(&self.template).pieces().map(|(kind, it)| (kind, literal(it))));
        self.holes.resize_with(self.pieces.len() - 1, Column::default);
        for (column, (kind, _)) in self.holes.iter_mut().zip(&self.pieces) {
            column.is_text = *kind != WHOLE;
        }
        (self.keys.is_text, self.headers.is_text) = (true, true);
        Some(())
    }

    /// Adds a row, if the record has this template.
    #[inline(always)]
    fn push(&mut self, flags: u8, value: &[u8], record: &Record<'_>) -> bool {
        if self.template[0] != flags {
            return false;
        } else if self.fill_holes(value).is_none() {
            self.holes.iter_mut().for_each(|it| it.truncate(self.timestamps.numbers.len()));
            return false;
        }
        if let Some(key) = record.key {
            self.keys.push_text(key);
        }
        if flags & HAS_HEADERS != 0 {
            self.headers.push_text(record.headers);
        }
        self.timestamps.numbers.push(record.timestamp_ms as u64);
        true
    }

    #[inline(always)]
    fn fill_holes(&mut self, value: &[u8]) -> Option<()> {
        let (mut at, mut holes) = (0, self.holes.iter_mut());
        for &(kind, Literal { start, len }) in &self.pieces {
            if !are_equal(value.get(at..at + len)?, &self.template[start..start + len]) {
                return None;
            }
            at += len;
            if kind == END {
                break;
            }
            let (column, start) = (holes.next()?, at);
            if kind == WHOLE {
                let number;
                (number, at) = json::whole(value, start)?;
                column.numbers.push(number);
                continue;
            }
            at = match kind {
                TEXT => json::plain_end(value, start)?,
                _ => json::value_end(value, start, json::MAX_DEPTH)?,
            };
            column.push_text(&value[start..at]);
        }
        (at == value.len()).then_some(())
    }

    fn write(&self, encoder: &mut Encoder, out: &mut Vec<u8>) {
        put_bytes(out, Some(&self.template));
        self.holes.iter().for_each(|column| encoder.encode(column, &[], out));
        for column in [&self.keys, &self.headers, &self.timestamps] {
            if !column.numbers.is_empty() {
                encoder.encode(column, &self.holes, out);
            }
        }
    }

    fn clear(&mut self) {
        let others = [&mut self.keys, &mut self.headers, &mut self.timestamps];
        self.holes.iter_mut().chain(others).for_each(Column::clear);
        // Each hole in turn may have had a whole batch's bytes.
        let bytes = |it: &Column| it.texts.capacity() + size_of::<u64>() * it.numbers.capacity();
        if self.holes.iter().map(bytes).sum::<usize>() > MAX_PLAIN_BYTES {
            for column in &mut self.holes {
                *column = Column { is_text: column.is_text, ..Column::default() };
            }
        }
    }
}

/// Compares two texts of the same length, without a call if that is the usual one.
#[inline(always)]
fn are_equal(a: &[u8], b: &[u8]) -> bool {
    #[inline(always)]
    fn have_equal_ends<const N: usize>(a: &[u8], b: &[u8]) -> bool {
        a.first_chunk::<N>() == b.first_chunk() && a.last_chunk::<N>() == b.last_chunk()
    }
    match a.len() {
        4..8 => have_equal_ends::<4>(a, b),
        8..16 => have_equal_ends::<8>(a, b),
        16..32 => have_equal_ends::<16>(a, b),
        _ => a == b,
    }
}
