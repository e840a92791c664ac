//! Writing Avro's binary encoding.

use serde_json::value::RawValue;
use tagline_batch::varint::{put, put_bytes};

use super::{Avro, Content, Count, TimeType, Type};
use crate::MAX_DEPTH;
use crate::encoder::{EncodeError, Input, Result};
use crate::layout::{TimeKind, TypeId, Unit};

impl Avro {
    pub(crate) fn write(&self, value: Input<'_>, out: &mut Vec<u8>) -> Result<()> {
        self.write_as(self.root, value, 0, out)
    }

    fn write_as(&self, ty: TypeId, value: Input<'_>, depth: u8, out: &mut Vec<u8>) -> Result<()> {
        let inner = |ty, value, out: &mut Vec<u8>| match depth < MAX_DEPTH {
            true => self.write_as(ty, value, depth + 1, out),
            false => Err(EncodeError(format!("values are nested over {MAX_DEPTH} deep"))),
        };
        match &self.types[ty as usize] {
            Type::Null => value.parse::<()>("null")?,
            Type::Bool => out.push(value.parse::<bool>("a boolean")?.into()),
            Type::Int => put(out, value.number::<i32>()?.into()),
            Type::Long => put(out, value.number()?),
            &Type::Time(TimeType { count, kind, unit, .. }) => match (count, value.is_number()) {
                (Count::Double, true) => out.extend(value.number::<f64>()?.to_le_bytes()),
                (Count::Double, false) => {
                    out.extend((count_of(value, kind, unit)? as f64).to_le_bytes());
                }
                (_, true) => put(out, value.number()?),
                (_, false) => put(out, count_of(value, kind, unit)?),
            },
            Type::Float => out.extend(value.number::<f32>()?.to_le_bytes()),
            Type::Double => out.extend(value.number::<f64>()?.to_le_bytes()),
            &Type::Bytes(size, content) => write_bytes(size, content, value, out)?,
            Type::Enum(symbols) => {
                let name = value.text()?;
                let index = symbols.iter().position(|it| **it == *name);
                put(
                    out,
                    index.ok_or_else(|| EncodeError::expected("one of the enum's symbols"))? as i64,
                );
            }
            Type::Union(branches) => {
                let (start, mut error) =
                    (out.len(), EncodeError::expected("one of the union's types"));
                for (index, &branch) in (0..).zip(branches) {
                    if matches!(self.types[branch as usize], Type::Null) != value.is_null() {
                        continue;
                    }
                    put(out, index);
                    let Err(misfit) = inner(branch, value, out) else { return Ok(()) };
                    out.truncate(start);
                    error = misfit;
                }
                return Err(error);
            }
            &Type::Array(item) => block(&value.items()?, out, |&it, out| inner(item, it, out))?,
            &Type::Map(item) => block(&value.members()?, out, |(key, it), out| {
                put_bytes(out, Some(key.as_bytes()));
                inner(item, *it, out)
            })?,
            Type::Record(fields) => {
                let members = value.members()?;
                if let Some((name, _)) =
                    members.iter().find(|it| fields.iter().all(|own| *own.0 != it.0))
                {
                    return Err(EncodeError("the schema has no such field".into()).within(name));
                }
                for (index, (name, field)) in fields.iter().enumerate() {
                    let default = || {
                        let default =
                            self.field_notes(ty, index).and_then(|it| it.default.as_deref());
                        Input(default.unwrap_or(RawValue::NULL))
                    };
                    let given =
                        members.iter().rfind(|it| it.0 == **name).map_or_else(default, |it| it.1);
                    inner(*field, given, out).map_err(|it| it.within(name))?;
                }
            }
        }
        Ok(())
    }
}

fn block<T>(
    items: &[T],
    out: &mut Vec<u8>,
    mut write: impl FnMut(&T, &mut Vec<u8>) -> Result<()>,
) -> Result<()> {
    if !items.is_empty() {
        put(out, items.len() as i64);
    }
    items.iter().try_for_each(|it| write(it, out)).map(|()| out.push(0))
}

/// A time is rounded down to the schema's unit.
fn count_of(value: Input<'_>, kind: TimeKind, unit: Unit) -> Result<i64> {
    let nanoseconds = match kind {
        TimeKind::Length => {
            let time = value
                .text()?
                .parse::<jiff::civil::Time>()
                .map_err(|_| EncodeError::expected("a time of day"))?;
            time.duration_since(jiff::civil::Time::midnight()).as_nanos()
        }
        _ => value.time_ns()?,
    };
    let unit_ns = match unit {
        Unit::Days => 86_400_000_000_000,
        Unit::Millis => 1_000_000,
        Unit::Micros => 1_000,
        Unit::Nanos => 1,
    };
    nanoseconds
        .div_euclid(unit_ns)
        .try_into()
        .map_err(|_| EncodeError::expected("a time in the schema's range"))
}

fn write_bytes(
    size: Option<usize>,
    content: Content,
    value: Input<'_>,
    out: &mut Vec<u8>,
) -> Result<()> {
    let bytes = match content {
        Content::Text => return value.text().map(|it| put_bytes(out, Some(it.as_bytes()))),
        Content::Opaque => value.bytes()?,
        Content::Uuid => uuid::Uuid::try_parse(&value.text()?)
            .map_err(|_| EncodeError::expected("a UUID"))?
            .as_bytes()
            .into(),
        Content::Decimal(_, scale) => {
            let number = value.unscaled(scale)?;
            let needed = (128 - (number ^ number >> 127).leading_zeros() as usize) / 8 + 1;
            let padding = std::iter::repeat_n(
                (number >> 127) as u8,
                size.unwrap_or(0).saturating_sub(needed),
            );
            padding.chain(number.to_be_bytes().into_iter().skip(16 - needed)).collect()
        }
        Content::BigDecimal => {
            return Err(EncodeError("the type big-decimal cannot be written".into()));
        }
    };
    match size {
        None => put_bytes(out, Some(&bytes)),
        Some(size) if size == bytes.len() => out.extend(bytes),
        Some(size) => return Err(EncodeError::expected(&format!("of {size} bytes"))),
    }
    Ok(())
}
