//! The columns of a table that names none, from its stream's schema.

use tagline_stream::schema::{Scalar, SchemaTexts, Shape};

use super::nested::checked;
use super::zone::instant_type;
use crate::value::{Nested, Type};

/// The schema of a stream's values, and which of its messages they are unless that is the first.
pub(crate) type StreamSchema = (SchemaTexts, Option<String>);

/// The names and types of its fields. Those of one of Debezium's events are the ones of the row in it.
pub(super) fn columns(
    (schema, message): &StreamSchema,
    is_debezium: bool,
) -> Result<Vec<(String, Type)>, String> {
    let mut shape = schema.shape(message.as_deref()).map_err(|it| it.to_string())?;
    if let (true, Shape::Record(fields)) = (is_debezium, &shape) {
        shape = fields
            .iter()
            .find(|it| it.name == "after")
            .ok_or("it has no field after")?
            .shape
            .clone();
    }
    match type_of(&shape)?.nested().as_deref() {
        Some(Nested::Row(fields)) => Ok(fields.clone()),
        _ => Err("it is not that of a record with fields".into()),
    }
}

fn type_of(shape: &Shape) -> Result<Type, String> {
    let nested = match shape {
        Shape::Scalar(Scalar::Boolean) => return Ok(Type::Boolean),
        Shape::Scalar(Scalar::Int) => return Ok(Type::Integer(32)),
        Shape::Scalar(Scalar::Long) => return Ok(Type::BIGINT),
        Shape::Scalar(Scalar::Double) => return Ok(Type::Double),
        Shape::Scalar(Scalar::String) => return Ok(Type::Text),
        &Shape::Scalar(Scalar::Decimal(precision, scale)) => {
            return Ok(Type::Decimal(precision, scale));
        }
        Shape::Scalar(Scalar::Date) => return Ok(Type::Date),
        Shape::Scalar(Scalar::TimestampMillis) => return Ok(instant_type()),
        Shape::LocalTimestamp => return Ok(Type::Timestamp),
        Shape::Scalar(Scalar::StringMap) => Nested::Map(Type::Text, Type::Text),
        Shape::Array(item) => Nested::Array(type_of(item)?),
        Shape::Map(value) => Nested::Map(Type::Text, type_of(value)?),
        Shape::Record(fields) => {
            let fields = fields.iter().map(|it| Ok((it.name.clone(), type_of(&it.shape)?)));
            Nested::Row(fields.collect::<Result<_, String>>()?)
        }
    };
    checked(nested).map(Type::Nested)
}
