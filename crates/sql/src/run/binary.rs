//! Reading and writing a table's Avro and Protobuf records.

use tagline_stream::schema::{
    Column, OutputFormat, Reading, Scalar, SchemaTexts, Shape, ShapeField,
};
use tagline_stream::{Job, Sink};

use super::debezium::{READ_FIELDS, TELLING_FIELDS};
use crate::names::is_same_name;
use crate::plan::{Origin, Table, Version};
use crate::value::json::Field;
use crate::value::{Fault, Nested, Type, Value};

/// The parameter that says how the result is written, unless that is as JSON.
pub(crate) const FORMAT_PARAM: &str = "output-format";
/// The same for its keys.
pub(crate) const KEY_FORMAT_PARAM: &str = "output-key-format";
const TYPE_NAME: &str = "Row";
const KEY_TYPE_NAME: &str = "Key";
/// The parameter by which a job of an earlier release comes to read them. It has rejected them so far.
const SCHEMAS_PARAM: &str = "schemas";
/// The start of the year 1. Protobuf has no earlier `Timestamp`, and readers of Avro take one for a number.
const FIRST_TIME_MS: i64 = -62_135_596_800_000;

pub(super) fn is_read(job: &mut Job, version: Option<Version>) -> bool {
    if version >= Some(Version::Third) {
        return true;
    }
    job.param_if_given(SCHEMAS_PARAM, false).inspect(|_| job.adjustable(SCHEMAS_PARAM))
        == Some(true)
}

/// The fields that the query needs.
pub(super) fn columns(table: &Table) -> Vec<Column> {
    let fields = table.columns.iter().filter(|it| it.1 == Origin::Field).map(|it| &it.0);
    let column = |it: &Field| Column::named(&it.name).in_any_case().read_as(reading(it.ty));
    if table.is_debezium {
        let row = Reading::Fields(fields.map(|it| (it.name.clone(), reading(it.ty))).collect());
        let event = READ_FIELDS.map(|it| Column::named(it).read_as(row.clone()));
        // A tombstone has only its key.
        let key = table.primary_key.iter().map(|&at| &table.columns[at].0);
        let key = key.filter(|it| !READ_FIELDS.iter().any(|name| is_same_name(name, &it.name)));
        return event.into_iter().chain(key.map(column)).collect();
    }
    let is_wanted =
        |name: &&str| !table.describes_change_events() && fields.clone().all(|it| it.name != *name);
    let telling = TELLING_FIELDS.into_iter().filter(is_wanted).map(Column::named);
    fields.clone().map(column).chain(telling).collect()
}

/// How a column takes the values that only a schema explains.
pub(super) fn reading(ty: Type) -> Reading {
    reading_with(ty, Reading::Text)
}

/// A text within a `ROW` or a `MAP` keeps what Connect has written, since jobs have stored keys with such parts.
fn reading_with(ty: Type, text: Reading) -> Reading {
    let part = |ty| reading_with(ty, Reading::Plain);
    match ty.nested().as_deref() {
        Some(&Nested::Array(item)) => reading_with(item, text),
        Some(&Nested::Map(_, value)) => Reading::Values(part(value).into()),
        Some(Nested::Row(fields)) => {
            Reading::Fields(fields.iter().map(|(name, ty)| (name.clone(), part(*ty))).collect())
        }
        None if ty.is_number() => Reading::Number,
        None if ty == Type::Text => text,
        None => Reading::Time,
    }
}

/// How a result's values and keys are written.
#[derive(Clone, Copy)]
pub(super) struct Formats {
    values: OutputFormat,
    pub keys: OutputFormat,
}

impl Formats {
    pub fn of(job: &mut Job) -> Self {
        let [values, keys] = [FORMAT_PARAM, KEY_FORMAT_PARAM]
            .map(|it| job.param_if_given(it, OutputFormat::Json).unwrap_or_default());
        Self { values, keys }
    }

    fn schemas(self, table: &Table) -> [Option<SchemaTexts>; 2] {
        let values = table.columns.iter().filter(|it| it.1 == Origin::Field).map(|it| &it.0);
        let keys = table.primary_key.iter().map(|&at| &table.columns[at].0);
        [schema(TYPE_NAME, values, self.values), schema(KEY_TYPE_NAME, keys, self.keys)]
    }

    /// The columns that need [`check_fit`], each with its format.
    pub fn checked_columns(self, table: &Table) -> Vec<(usize, Field, OutputFormat)> {
        let keys = table.primary_key.iter().map(|&at| (at, self.keys));
        let all = (0..table.columns.len()).map(|at| (at, self.values)).chain(keys);
        let binary = all
            .filter(|it| it.1 != OutputFormat::Json)
            .map(|(at, it)| (at, table.columns[at].0.clone(), it));
        binary
            .filter(|it| {
                it.1.ty.has(Type::is_instant)
                    || it.2 == OutputFormat::Protobuf && it.1.ty.nested().is_some()
            })
            .collect()
    }

    /// Has a sink of JSON write them.
    pub fn apply<T: 'static>(self, mut sink: Sink<T>, table: &Table) -> Sink<T> {
        let [values, keys] = self.schemas(table);
        if let Some(schema) = values {
            sink = sink.with_schema(schema, TYPE_NAME);
        }
        match keys {
            Some(schema) => sink.with_key_schema(schema, KEY_TYPE_NAME),
            None => sink,
        }
    }
}

/// Gives the format in which the table cannot be written, and why.
pub(crate) fn check_schemas(table: &Table) -> Result<(), String> {
    let (values, keys) = (table.format, table.key_encoding);
    let is_collection =
        |ty: Type| matches!(ty.nested().as_deref(), Some(Nested::Array(_) | Nested::Map(..)));
    let parts = table.columns.iter().filter(|it| it.1 == Origin::Field).map(|it| it.0.ty);
    let mut parts = Vec::from_iter(parts.filter(|_| values == OutputFormat::Protobuf));
    while let Some(ty) = parts.pop() {
        let inner = ty.nested().map_or(Vec::new(), |it| it.part_types());
        if is_collection(ty) && inner.iter().copied().any(is_collection) {
            return Err(format!("{values}: it has no {ty}; put the inner one into a ROW"));
        }
        parts.extend(inner);
    }
    let schemas = Formats { values, keys }.schemas(table).into_iter().zip([values, keys]);
    schemas.filter_map(|(schema, format)| Some((schema?, format))).try_for_each(
        |(schema, format)| schema.compile().map(drop).map_err(|error| format!("{format}: {error}")),
    )
}

fn schema<'a>(
    name: &str,
    fields: impl Iterator<Item = &'a Field>,
    format: OutputFormat,
) -> Option<SchemaTexts> {
    let fields = fields.map(|it| shape_field(&it.name, it.ty, !it.is_required));
    format.nested_schema(name, &Vec::from_iter(fields))
}

fn shape_field(name: &str, ty: Type, is_optional: bool) -> ShapeField {
    ShapeField { name: name.into(), shape: shape(ty), is_optional }
}

fn shape(ty: Type) -> Shape {
    Shape::Scalar(match ty {
        Type::Boolean => Scalar::Boolean,
        Type::Integer(..=32) => Scalar::Int,
        Type::Integer(_) => Scalar::Long,
        Type::Decimal(precision, scale) => Scalar::Decimal(precision, scale),
        Type::Double => Scalar::Double,
        Type::Date => Scalar::Date,
        Type::Timestamp | Type::Zoned(_) => Scalar::TimestampMillis,
        Type::Null | Type::Text | Type::Interval => Scalar::String,
        Type::Nested(nested) => {
            return match &*nested {
                &Nested::Array(item) => Shape::Array(shape(item).into()),
                &Nested::Map(_, value) => Shape::Map(shape(value).into()),
                Nested::Row(fields) => Shape::Record(
                    fields.iter().map(|(name, ty)| shape_field(name, *ty, true)).collect(),
                ),
            };
        }
    })
}

/// Says why a value cannot be written in this format, which is not JSON.
pub(super) fn check_fit(value: &Value, ty: Type, format: OutputFormat) -> Result<(), Fault> {
    match (value, ty) {
        (Value::Integer(..FIRST_TIME_MS), _) if ty.is_instant() => {
            Err("has a time before the year 1, which only JSON can hold".into())
        }
        (Value::Text(text), Type::Nested(nested)) => {
            nested.check_parts(text, |part, ty| {
                match part.is_null()
                    && format == OutputFormat::Protobuf
                    && !matches!(*nested, Nested::Row(_))
                {
                    true => {
                        Err("has a null in an array or a map, which Protobuf cannot hold".into())
                    }
                    false => check_fit(part, ty, format),
                }
            })
        }
        _ => Ok(()),
    }
}
