//! Writing Protobuf, by way of the library's messages.

use prost_reflect::prost::Message;
use prost_reflect::{Cardinality, DynamicMessage, FieldDescriptor, Kind, MessageDescriptor, Value};
use serde_json::value::RawValue;

use crate::MAX_DEPTH;
use crate::encoder::{EncodeError, Input, Result};

pub(crate) fn write(ty: &MessageDescriptor, value: Input<'_>, out: &mut Vec<u8>) -> Result<()> {
    message(ty, value, 0)?.encode(out).map_err(|it| EncodeError(it.to_string()))
}

fn message(ty: &MessageDescriptor, value: Input<'_>, depth: u8) -> Result<DynamicMessage> {
    let mut message = DynamicMessage::new(ty.clone());
    let is_wrapper = ty.parent_file().name() == "google/protobuf/wrappers.proto";
    if depth >= MAX_DEPTH {
        return Err(EncodeError(format!("values are nested over {MAX_DEPTH} deep")));
    } else if ty.full_name() == "google.protobuf.Timestamp" {
        let time_ns = if value.is_number() {
            i128::from(value.number::<i64>()?) * 1_000_000
        } else {
            value.time_ns()?
        };
        message.set_field_by_number(1, Value::I64(time_ns.div_euclid(1_000_000_000) as i64));
        message.set_field_by_number(2, Value::I32(time_ns.rem_euclid(1_000_000_000) as i32));
        return Ok(message);
    } else if let Some(field) = ty.get_field(1).filter(|_| is_wrapper) {
        message.set_field(&field, single(&field.kind(), value, depth)?);
        return Ok(message);
    }
    for (name, value) in value.members()? {
        let unknown = || EncodeError("the schema has no such field".into()).within(&name);
        let field = ty.get_field_by_name(&name).ok_or_else(unknown)?;
        if value.is_null() {
            continue;
        } else if field
            .containing_oneof()
            .is_some_and(|it| it.fields().any(|it| message.has_field(&it)))
        {
            return Err(EncodeError("another field of its oneof is set".into()).within(&name));
        }
        message.set_field(&field, whole(&field, value, depth + 1).map_err(|it| it.within(&name))?);
    }
    match ty.fields().find(|it| it.cardinality() == Cardinality::Required && !message.has_field(it))
    {
        Some(field) => Err(EncodeError("it is required".into()).within(field.name())),
        None => Ok(message),
    }
}

fn whole(field: &FieldDescriptor, value: Input<'_>, depth: u8) -> Result<Value> {
    let kind = field.kind();
    if let Some(entry) = kind.as_message().filter(|_| field.is_map()) {
        let [keys, values] =
            [entry.map_entry_key_field().kind(), entry.map_entry_value_field().kind()];
        let entries = value.members()?.into_iter().map(|(key, value)| {
            let key = match keys {
                Kind::String => Value::String(key.into()),
                _ => single(
                    &keys,
                    Input(serde_json::from_str(&key).unwrap_or(RawValue::NULL)),
                    depth,
                )?,
            };
            Ok((
                key.into_map_key().expect("the schema allows it as a key"),
                single(&values, value, depth)?,
            ))
        });
        entries.collect::<Result<_>>().map(Value::Map)
    } else if field.is_list() {
        value
            .items()?
            .into_iter()
            .map(|it| single(&kind, it, depth))
            .collect::<Result<_>>()
            .map(Value::List)
    } else {
        single(&kind, value, depth)
    }
}

fn single(kind: &Kind, value: Input<'_>, depth: u8) -> Result<Value> {
    Ok(match kind {
        Kind::Bool => Value::Bool(value.parse("a boolean")?),
        Kind::Int32 | Kind::Sint32 | Kind::Sfixed32 => Value::I32(value.number()?),
        Kind::Int64 | Kind::Sint64 | Kind::Sfixed64 => Value::I64(value.number()?),
        Kind::Uint32 | Kind::Fixed32 => Value::U32(value.number()?),
        Kind::Uint64 | Kind::Fixed64 => Value::U64(value.number()?),
        Kind::Float => Value::F32(value.number()?),
        Kind::Double => Value::F64(value.number()?),
        // Protobuf has no decimals.
        Kind::String if value.is_number() => Value::String(value.0.get().into()),
        Kind::String => Value::String(value.text()?.into()),
        Kind::Bytes => Value::Bytes(value.bytes()?.into()),
        Kind::Enum(_) if value.is_number() => Value::EnumNumber(value.number()?),
        Kind::Enum(ty) => {
            let named = ty.get_value_by_name(&value.text()?);
            Value::EnumNumber(
                named.ok_or_else(|| EncodeError::expected("one of the enum's names"))?.number(),
            )
        }
        Kind::Message(ty) => Value::Message(message(ty, value, depth)?),
    })
}
