//! Reading a batch of columns, by field or as the exact records.
//!
//! Damaged bytes give an error or other records. They never cause a panic, or take unbounded memory.

use std::ops::Range;

use super::codec::{self, span};
use super::template::{END, FieldId, FieldKind, HAS_HEADERS, HAS_KEYS, Template, WHOLE};
use super::{MAX_PLAIN_BYTES, MAX_TEMPLATES};
use crate::varint::take_bytes;
use crate::{Batch, BatchBuilder, BatchError, Headers, MAX_UNPACKED_BYTES, Record};

const DAMAGED: BatchError = BatchError::Malformed("its columns cannot be read");

/// The buffers into which a batch is decoded.
#[derive(Debug, Default)]
pub(crate) struct Decoded {
    sections: Vec<Section>,
    /// Of each row, its section and its place there. It is empty if there is one section.
    places: Vec<(u8, u32)>,
    /// Each section's columns, one after another.
    cells: Vec<u64>,
    /// The texts of holes.
    texts: Vec<u8>,
    /// Keys and headers, which need not be UTF-8.
    bytes: Vec<u8>,
    scratch: Vec<u8>,
}

#[derive(Clone, Debug, Default)]
struct Section {
    /// Where it is in the payload.
    template: Range<usize>,
    rows: usize,
    /// Where these columns start among the cells.
    holes: usize,
    keys: Option<Start>,
    headers: Option<Start>,
    timestamps: usize,
}

#[derive(Clone, Copy, Debug)]
struct Start {
    cell: usize,
    is_hole: bool,
}

impl Decoded {
    #[inline]
    pub fn read<'a>(&'a mut self, batch: Batch<'a>) -> Result<Columns<'a>, BatchError> {
        let (payload, len) = (batch.payload(), batch.count() as usize);
        self.decode(payload, len).ok_or(DAMAGED)?;
        let texts = str::from_utf8(&self.texts).map_err(|_| DAMAGED)?;
        Ok(Columns { decoded: self, payload, texts, len })
    }

    fn decode(&mut self, payload: &[u8], len: usize) -> Option<()> {
        let mut input = Some(payload).filter(|_| len <= MAX_PLAIN_BYTES / 32)?;
        let count = usize::from(*input.split_off_first()?);
        let mut rows = [0; MAX_TEMPLATES];
        let rows = rows.get_mut(..count)?;
        self.places.clear();
        self.cells.clear();
        if let [only] = rows {
            *only = len as u32;
        } else {
            codec::take_numbers(&mut input, len, &mut self.cells)?;
            for section in self.cells.drain(..) {
                let rows = rows.get_mut(section as usize)?;
                self.places.push((section as u8, *rows));
                *rows += 1;
            }
        }
        self.sections.clear();
        self.texts.clear();
        self.bytes.clear();
        for &mut rows in rows {
            let template = Template(take_bytes(&mut input)??);
            let end = payload.len() - input.len();
            let section = self.decode_section(template, rows as usize, &mut input)?;
            self.sections.push(Section { template: end - template.0.len()..end, ..section });
        }
        input.is_empty().then_some(())
    }

    #[inline]
    fn decode_section(
        &mut self,
        template: Template,
        rows: usize,
        input: &mut &[u8],
    ) -> Option<Section> {
        let Self { cells, texts, bytes, scratch, .. } = self;
        let (holes, mut count) = (cells.len(), 0);
        for _ in template.pieces().filter(|it| it.0 != END) {
            codec::decode(input, rows, cells, texts, scratch)
                .filter(|()| cells.len() <= MAX_PLAIN_BYTES)?;
            count += 1;
        }
        let mut other = || match (codec::take_repeat(input), cells.len()) {
            (Some(hole), _) => {
                (hole < count).then(|| Start { cell: holes + hole * rows, is_hole: true })
            }
            (None, cell) => codec::decode(input, rows, cells, bytes, scratch)
                .map(|()| Start { cell, is_hole: false }),
        };
        let keys = if template.has(HAS_KEYS) { Some(other()?) } else { None };
        let headers = if template.has(HAS_HEADERS) { Some(other()?) } else { None };
        Some(Section { template: 0..0, rows, holes, keys, headers, timestamps: other()?.cell })
    }
}

/// The records of a batch that is stored as columns. Each value is a sound JSON object in UTF-8.
#[derive(Clone, Copy, Debug)]
pub struct Columns<'a> {
    decoded: &'a Decoded,
    payload: &'a [u8],
    texts: &'a str,
    len: usize,
}

impl<'a> Columns<'a> {
    /// How many rows it has. Each takes one offset.
    #[expect(clippy::len_without_is_empty, reason = "no batch is empty")]
    #[inline]
    pub fn len(self) -> usize {
        self.len
    }

    /// Its templates, of which there is nearly always one.
    #[inline]
    pub fn templates(self) -> impl ExactSizeIterator<Item = Template<'a>> {
        self.decoded.sections.iter().map(move |it| Template(&self.payload[it.template.clone()]))
    }

    /// The row with this index, which must be less than the length.
    #[inline]
    pub fn row(self, index: usize) -> Row<'a> {
        let place = self.decoded.places.get(index);
        let (template, place) = place.map_or((0, index), |it| (it.0.into(), it.1 as usize));
        Row { columns: self, section: &self.decoded.sections[template], template, place }
    }

    /// All rows, in order.
    #[inline]
    pub fn rows(self) -> impl Iterator<Item = Row<'a>> {
        (0..self.len).map(move |index| self.row(index))
    }

    /// Adds all its records to a builder.
    pub(crate) fn rebuild(
        self,
        value: &mut Vec<u8>,
        builder: &mut BatchBuilder,
    ) -> Result<(), BatchError> {
        for row in self.rows() {
            value.clear();
            row.write_value(value);
            let record = Record {
                index: 0,
                timestamp_ms: row.timestamp_ms(),
                key: row.key(),
                value: Some(value),
                header_count: row.headers().count() as u32,
                headers: row.headers().0,
            };
            builder.push_record(&record);
            if builder.size() > MAX_UNPACKED_BYTES || !record.has_sound_headers() {
                return Err(DAMAGED);
            }
        }
        Ok(())
    }
}

/// The value of one field of a row's outermost object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Field<'a> {
    /// A string that has no escapes, without its quotes.
    Text(&'a str),
    /// A number of at most 18 digits, with no sign, fraction or exponent.
    Whole(u64),
    /// The text of any JSON value, where a row of the template has had neither of those.
    Json(&'a str),
    /// A nested object, which only [`Row::write_value`] gives.
    Object,
}

/// One record of [`Columns`].
#[derive(Clone, Copy, Debug)]
pub struct Row<'a> {
    columns: Columns<'a>,
    section: &'a Section,
    template: usize,
    /// Among the rows of its template.
    place: usize,
}

impl<'a> Row<'a> {
    /// The index of its template.
    #[inline]
    pub fn template(self) -> usize {
        self.template
    }

    /// The producer's time for it, in milliseconds since the Unix epoch.
    #[inline]
    pub fn timestamp_ms(self) -> i64 {
        self.cell(self.section.timestamps) as i64
    }

    /// Its key, unless that is null.
    #[inline]
    pub fn key(self) -> Option<&'a [u8]> {
        self.section.keys.map(|it| self.bytes(it))
    }

    /// Its headers, in order.
    #[inline]
    pub fn headers(self) -> Headers<'a> {
        Headers(self.section.headers.map_or(&[], |it| self.bytes(it)))
    }

    /// A field of its own template.
    #[inline(always)]
    pub fn field(self, id: FieldId) -> Field<'a> {
        let cell = self.hole(id.hole.into());
        let text = || self.columns.texts.get(span(cell)).unwrap_or_default();
        match id.kind() {
            FieldKind::Text => Field::Text(text()),
            FieldKind::Whole => Field::Whole(cell),
            FieldKind::Json => Field::Json(text()),
            FieldKind::Object => Field::Object,
        }
    }

    /// Adds the exact bytes of its value to `out`.
    pub fn write_value(self, out: &mut Vec<u8>) {
        let template = Template(&self.columns.payload[self.section.template.clone()]);
        let (texts, limit) = (self.columns.texts.as_bytes(), out.len() + MAX_PLAIN_BYTES);
        for (hole, (kind, before)) in template.pieces().enumerate() {
            out.extend_from_slice(before);
            match kind {
                _ if kind == END || out.len() > limit => break,
                WHOLE => {
                    out.extend_from_slice(itoa::Buffer::new().format(self.hole(hole)).as_bytes())
                }
                _ => out.extend_from_slice(texts.get(span(self.hole(hole))).unwrap_or_default()),
            }
        }
    }

    #[inline(always)]
    fn hole(self, hole: usize) -> u64 {
        self.cell(self.section.holes + hole * self.section.rows)
    }

    #[inline(always)]
    fn cell(self, column: usize) -> u64 {
        self.columns.decoded.cells.get(column + self.place).copied().unwrap_or_default()
    }

    #[inline]
    fn bytes(self, Start { cell, is_hole }: Start) -> &'a [u8] {
        let Decoded { texts, bytes, .. } = self.columns.decoded;
        if is_hole { texts } else { bytes }.get(span(self.cell(cell))).unwrap_or_default()
    }
}
