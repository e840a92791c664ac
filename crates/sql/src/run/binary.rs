//! Reading and writing a table's Avro and Protobuf records.

use tagline_stream::schema::{Column, OutputFormat, Reading, Scalar, SchemaTexts};
use tagline_stream::{Job, Sink};

use super::debezium::{READ_FIELDS, TELLING_FIELDS};
use crate::plan::{Origin, Table, Version};
use crate::value::Type;

/// The parameter that says how the result is written, unless that is as JSON.
pub(crate) const FORMAT_PARAM: &str = "output-format";
const TYPE_NAME: &str = "Row";
/// The parameter by which a job of an earlier release comes to read them. It has rejected them so far.
const SCHEMAS_PARAM: &str = "schemas";

pub(super) fn is_read(job: &mut Job, version: Option<Version>) -> bool {
    if version >= Some(Version::Third) {
        return true;
    }
    job.param_if_given(SCHEMAS_PARAM, false).inspect(|_| job.adjustable(SCHEMAS_PARAM))
        == Some(true)
}

/// The fields that the query needs.
pub(super) fn columns(table: &Table) -> Vec<Column> {
    if table.is_debezium {
        return READ_FIELDS.map(Column::named).into();
    }
    let telling = TELLING_FIELDS.into_iter().filter(|_| !table.describes_change_events());
    let fields = table.columns.iter().filter(|it| it.1 == Origin::Field).map(|(field, _)| {
        let reading = if field.ty.is_number() { Reading::Number } else { Reading::Plain };
        Column::named(&field.name).in_any_case().read_as(reading)
    });
    fields.chain(telling.map(Column::named)).collect()
}

/// The schema with which the table is written in this format.
pub(crate) fn schema(table: &Table, format: OutputFormat) -> Option<SchemaTexts> {
    let fields = table.columns.iter().filter(|it| it.1 == Origin::Field).map(|(field, _)| {
        let ty = match field.ty {
            Type::Boolean => Scalar::Boolean,
            Type::Integer(..=32) => Scalar::Int,
            Type::Integer(_) => Scalar::Long,
            Type::Decimal(precision, scale) => Scalar::Decimal(precision, scale),
            Type::Double => Scalar::Double,
            Type::Date => Scalar::Date,
            Type::Timestamp => Scalar::TimestampMillis,
            Type::Null | Type::Text | Type::Interval => Scalar::String,
        };
        (field.name.as_str(), ty, !field.is_required)
    });
    format.schema(TYPE_NAME, &Vec::from_iter(fields))
}

/// Has a sink of JSON write this format.
pub(super) fn in_format<T: 'static>(sink: Sink<T>, table: &Table, format: OutputFormat) -> Sink<T> {
    match schema(table, format) {
        Some(schema) => sink.with_schema(schema, TYPE_NAME),
        None => sink,
    }
}
