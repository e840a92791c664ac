//! Templates: the text of a JSON object, with a hole for each scalar and each array in it.
//!
//! ```text
//! template = flags: u8, (kind: u8, the text before the hole)*, END, the text after the last
//! ```

use super::json;
use crate::varint::{put_bytes, take_bytes};

/// Set in the flags if the records' keys are not null.
pub(super) const HAS_KEYS: u8 = 1;
pub(super) const HAS_HEADERS: u8 = 2;

pub(super) const TEXT: u8 = 0;
pub(super) const WHOLE: u8 = 1;
pub(super) const JSON: u8 = 2;
pub(super) const END: u8 = 3;
const KIND_MASK: u8 = 3;
/// Set in a kind if the text before the hole has a name of the outermost object.
const BEGINS_FIELD: u8 = 4;
const IS_NESTED: u8 = 8;

const MAX_HOLES: usize = 1024;

/// What the values of some rows have in common.
#[derive(Clone, Copy, Debug)]
pub struct Template<'a>(pub(super) &'a [u8]);

/// Says where a field is in any row whose template has the same bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FieldId {
    pub(super) hole: u16,
    kind: FieldKind,
}

impl FieldId {
    /// Which kind of [`Field`](super::Field) it gives.
    pub fn kind(self) -> FieldKind {
        self.kind
    }
}

/// The kinds of [`Field`](super::Field).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "`Field` describes each")]
pub enum FieldKind {
    Text,
    Whole,
    Json,
    Object,
}

impl<'a> Template<'a> {
    /// Templates with the same bytes have the same fields.
    pub fn as_bytes(self) -> &'a [u8] {
        self.0
    }

    /// The fields of the outermost object, in order. A name that is repeated comes each time.
    pub fn fields(self) -> impl Iterator<Item = (&'a str, FieldId)> {
        let holes = (0..=u16::MAX).zip(self.flagged_pieces());
        holes.filter(|(_, (flags, _))| flags & BEGINS_FIELD != 0).map(|(hole, (flags, before))| {
            let kind = match flags & (IS_NESTED | KIND_MASK) {
                TEXT => FieldKind::Text,
                WHOLE => FieldKind::Whole,
                JSON => FieldKind::Json,
                _ => FieldKind::Object,
            };
            // The first byte may be the quote that closes the last hole, and never opens a name.
            let name = before.get(1..).and_then(|it| it.split(|&byte| byte == b'"').nth(1));
            (
                name.and_then(|it| str::from_utf8(it).ok()).unwrap_or_default(),
                FieldId { hole, kind },
            )
        })
    }

    #[inline]
    pub(super) fn has(self, flag: u8) -> bool {
        self.0.first().is_some_and(|flags| flags & flag != 0)
    }

    /// Each hole's kind with the text before it, and then [`END`] with the rest.
    #[inline]
    pub(super) fn pieces(self) -> impl Iterator<Item = (u8, &'a [u8])> {
        self.flagged_pieces().map(|(flags, text)| (flags & KIND_MASK, text))
    }

    #[inline]
    fn flagged_pieces(self) -> impl Iterator<Item = (u8, &'a [u8])> {
        let mut rest = self.0.get(1..).unwrap_or_default();
        std::iter::from_fn(move || Some((*rest.split_off_first()?, take_bytes(&mut rest)??)))
    }
}

/// Writes the template of a value, if that is a sound JSON object with no escapes in its names.
pub(super) fn infer(flags: u8, value: &[u8], out: &mut Vec<u8>) -> Option<()> {
    out.clear();
    out.push(flags);
    let start = Some(json::skip_space(value, 0)).filter(|&at| value.get(at) == Some(&b'{'))?;
    let mut inference = Inference { value, out, copied: 0, holes: 0, begins_field: 0 };
    let end = inference.object(start, 0)?;
    inference.piece(END, value.len(), value.len());
    (json::skip_space(value, end) == value.len() && inference.holes <= MAX_HOLES).then_some(())
}

struct Inference<'a> {
    value: &'a [u8],
    out: &'a mut Vec<u8>,
    /// Where the last hole ended.
    copied: usize,
    holes: usize,
    /// [`BEGINS_FIELD`], if the next hole does.
    begins_field: u8,
}

impl Inference<'_> {
    fn object(&mut self, at: usize, depth: u32) -> Option<usize> {
        let value = self.value;
        json::list_end(value, at, b'}', |at| {
            let name_end = json::plain_end(value, (*value.get(at)? == b'"').then_some(at + 1)?)?;
            if depth == 0 {
                self.begins_field = BEGINS_FIELD;
            }
            self.field(json::past(b':', value, name_end + 1)?, depth)
        })
    }

    fn field(&mut self, at: usize, depth: u32) -> Option<usize> {
        let (value, nested) = (self.value, if depth > 0 { IS_NESTED } else { 0 });
        let first = *value.get(at)?;
        if first == b'{' && depth < json::MAX_DEPTH && json::past(b'}', value, at + 1).is_none() {
            return self.object(at, depth + 1);
        }
        if first == b'"'
            && let Some(quote) = json::plain_end(value, at + 1)
        {
            self.piece(TEXT | nested, at + 1, quote);
            return Some(quote + 1);
        }
        let end = json::value_end(value, at, json::MAX_DEPTH)?;
        let is_whole = json::whole(value, at).is_some_and(|it| it.1 == end);
        self.piece(if is_whole { WHOLE } else { JSON } | nested, at, end);
        Some(end)
    }

    fn piece(&mut self, kind: u8, start: usize, end: usize) {
        self.out.push(kind | std::mem::take(&mut self.begins_field));
        put_bytes(self.out, Some(&self.value[self.copied..start]));
        (self.copied, self.holes) = (end, self.holes + 1);
    }
}
