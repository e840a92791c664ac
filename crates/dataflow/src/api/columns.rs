//! Making events straight from the columns in which a broker has stored JSON objects, without any parsing.
//!
//! This is only a shortcut. A row that a reader leaves is rebuilt as JSON, and goes to the source's own decoder.

use std::ops::Range;

use serde::de::DeserializeOwned;
use tagline_batch::{Columns, Field, FieldId, Row, Template};

use super::source_batch::BatchWriter;
use crate::json::{FlatValue, from_row};
use crate::message::{Decoded, LogClocks, Message, WatermarkCap};

/// Decodes rows from the front of the range, and takes them off it, up to the first that it cannot read.
pub(super) type ColumnReader<T> =
    Box<dyn FnMut(Columns<'_>, &mut Range<usize>, &mut BatchWriter<'_, T>)>;

/// Deserializes a struct from each row.
pub(super) fn struct_reader<T: DeserializeOwned + 'static>() -> ColumnReader<T> {
    reader(
        |template| Vec::from_iter(template.fields().map(|(name, id)| (Box::<str>::from(name), id))),
        |fields, row, message| Some(Decoded::Event(from_row(fields, row)?, message.logged)),
    )
}

/// Hands `decode` the fields of each row that have these names.
pub(super) fn field_reader<T: 'static, const N: usize>(
    names: [&'static str; N],
    decode: impl Fn([Option<FlatValue<'_>>; N], &Message<'_>, LogClocks) -> Option<Decoded<T>> + 'static,
) -> ColumnReader<T> {
    reader(
        move |template| {
            names.map(|name| Some(template.fields().filter(|it| it.0 == name).last()?.1))
        },
        move |ids: &[Option<FieldId>; N], row, message| {
            let mut values = [None; N];
            for (value, id) in values.iter_mut().zip(ids) {
                *value = match id.map(|id| row.field(id)) {
                    Some(Field::Text(text)) => Some(FlatValue::Plain(text)),
                    Some(Field::Whole(number)) => Some(FlatValue::Whole(number)),
                    Some(Field::Json(_) | Field::Object) => return None,
                    None => None,
                };
            }
            decode(values, message, WatermarkCap::plain(message.logged).clocks())
        },
    )
}

/// Some fields of one record, each with its number: see [`Source::with_numbered_columns`](crate::Source::with_numbered_columns).
pub struct NumberedFields<'a> {
    ids: std::slice::Iter<'a, (usize, FieldId)>,
    row: Row<'a>,
}

impl<'a> Iterator for NumberedFields<'a> {
    type Item = (usize, Field<'a>);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        self.ids.next().map(|&(number, id)| (number, self.row.field(id)))
    }
}

/// Hands `decode` the fields of each row whose names have a number.
pub(super) fn numbered_reader<T: 'static>(
    number_of: impl Fn(&str) -> Option<usize> + 'static,
    decode: impl Fn(NumberedFields<'_>, &Message<'_>) -> Option<Decoded<T>> + 'static,
) -> ColumnReader<T> {
    reader(
        move |template| {
            Vec::from_iter(template.fields().filter_map(|(name, id)| Some((number_of(name)?, id))))
        },
        move |ids, row, message| decode(NumberedFields { ids: ids.iter(), row }, message),
    )
}

/// A reader that finds its fields with `bind`, once for each run of batches that have the same template.
fn reader<T: 'static, B: 'static>(
    bind: impl Fn(Template<'_>) -> B + 'static,
    read: impl Fn(&B, Row<'_>, &Message<'_>) -> Option<Decoded<T>> + 'static,
) -> ColumnReader<T> {
    let mut bindings = Vec::<(Box<[u8]>, Option<B>)>::new();
    Box::new(move |columns, rows, batch| {
        for (at, template) in columns.templates().enumerate() {
            if bindings.get(at).is_none_or(|(bytes, _)| **bytes != *template.as_bytes()) {
                bindings.truncate(at);
                let binding = (!may_be_envelope(template)).then(|| bind(template));
                bindings.push((template.as_bytes().into(), binding));
            }
        }
        while rows.start < rows.end {
            let (row, message) = (columns.row(rows.start), batch.next_message());
            let Some(binding) = &bindings[row.template()].1 else { return };
            let Some(decoded) = read(binding, row, &message) else { return };
            batch.add(Ok(decoded));
            rows.start += 1;
        }
    })
}

/// Whether [`Message::json`] might give only the `payload` of such an object.
fn may_be_envelope(template: Template<'_>) -> bool {
    template.fields().all(|(name, _)| matches!(name, "schema" | "payload"))
}
