//! Reading and writing a table's Avro and Protobuf records.

use tagline_stream::schema::{Column, OutputFormat, Reading, Scalar, SchemaTexts};
use tagline_stream::{Job, Sink};

use super::debezium::{READ_FIELDS, TELLING_FIELDS};
use crate::plan::{Origin, Table, Version};
use crate::value::json::Field;
use crate::value::{Fault, Type, Value};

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

/// How a result's values and keys are written.
#[derive(Clone, Copy)]
pub(super) struct Formats {
    values: OutputFormat,
    keys: OutputFormat,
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

    /// The columns that need [`check_times`], for values and for keys.
    pub fn time_columns(self, table: &Table) -> Vec<(usize, Field)> {
        let is_binary = |at: &usize| {
            self.values != OutputFormat::Json
                || self.keys != OutputFormat::Json && table.primary_key.contains(at)
        };
        let fields = table.columns.iter().map(|it| it.0.clone()).enumerate();
        fields.filter(|it| is_binary(&it.0) && it.1.ty.is_instant()).collect()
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
    let fields = fields.map(|field| {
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
    format.schema(name, &Vec::from_iter(fields))
}

pub(super) fn check_times(value: &Value, field: &Field) -> Result<(), Fault> {
    match value {
        Value::Integer(..FIRST_TIME_MS) => {
            Err(format!("{} is before the year 1, which only JSON can hold", field.name))
        }
        _ => Ok(()),
    }
}
