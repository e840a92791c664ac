//! Reads Avro's binary encoding. Nothing in it says where a value ends, so all before a wanted one is walked over.

use tagline_batch::time::whole_count;
use tagline_batch::varint;

use super::{Avro, Content, Count, TimeType, Type};
use crate::layout::{
    Key, Layout, Nested, Pass, Picks, Result, Time, TypeId, UNWANTED, Value, deeper, take_array,
    text,
};
use crate::{DecodeError, MessagePath};

impl Layout for Avro {
    fn root_type(&self, _: &MessagePath) -> Option<TypeId> {
        Some(self.root)
    }

    #[inline]
    fn root<'a>(&'a self, ty: TypeId, mut input: &'a [u8], pass: &Pass<'a>) -> Result<Value<'a>> {
        if let Type::Record(_) = self.types[ty as usize] {
            return Ok(Value::Nested(Nested { ty, bytes: input, is_array: false, depth: 1 }));
        }
        let whole = input;
        let value = self.take(ty, &mut input, 0, pass).and_then(|it| ended(input).map(|()| it));
        match self.types[ty as usize] {
            // Confluent's serializers write these without their length, and others with it.
            Type::Bytes(None, Content::Opaque) => value.or(Ok(Value::Bytes(whole))),
            _ => value,
        }
    }

    fn fields(&self, ty: TypeId) -> Option<(TypeId, Vec<(&str, TypeId)>)> {
        match &self.types[ty as usize] {
            Type::Record(fields) => Some((ty, fields.iter().map(|it| (&*it.0, it.1)).collect())),
            Type::Union(branches) => branches.iter().find_map(|&it| self.fields(it)),
            _ => None,
        }
    }

    fn is_scaled_decimal(&self, ty: TypeId) -> bool {
        self.scaled_decimal == Some(ty)
    }

    #[inline(always)]
    fn members<'a>(
        &'a self,
        Nested { ty, bytes: mut input, depth, .. }: Nested<'a>,
        picks: Option<&Picks>,
        pass: &Pass<'a>,
        mut visit: impl FnMut(Key<'a>, Value<'a>) -> Result<()>,
    ) -> Result<()> {
        match &self.types[ty as usize] {
            Type::Record(fields) => {
                pass.count(fields.len())?;
                for (index, (name, ty)) in fields.iter().enumerate() {
                    let key = match picks.map(|it| it.by_field[index]) {
                        Some(UNWANTED) => {
                            self.skip(*ty, &mut input, depth, pass)?;
                            continue;
                        }
                        Some(pick) => Key::Picked(pick),
                        None => Key::Name(name),
                    };
                    // The usual types get their own copies of `visit`, in which the kind of value is known.
                    match self.branch(*ty, &mut input)? {
                        (_, Type::Long) => visit(key, Value::Signed(take_long(&mut input)?)),
                        (_, Type::Bytes(None, Content::Text)) => {
                            visit(key, Value::Text(take_bytes(None, &mut input)?))
                        }
                        (ty, _) => {
                            let mut rest = input;
                            let value = self.take(ty, &mut rest, depth, pass)?;
                            input = rest;
                            visit(key, value)
                        }
                    }?;
                }
            }
            container @ (&Type::Array(ty) | &Type::Map(ty)) => {
                each_item(&mut input, pass, |index, input| {
                    let key = match container {
                        Type::Map(_) => Key::Name(text(take_bytes(None, input)?)?),
                        _ => Key::Index(index),
                    };
                    visit(key, self.take(ty, input, depth, pass)?)
                })?;
            }
            other => unreachable!("{other:?} has no members"),
        }
        ended(input)
    }
}

impl Avro {
    /// The type itself, or the branch of it that the input takes. No union is a branch of another.
    #[inline(always)]
    fn branch(&self, ty: TypeId, input: &mut &[u8]) -> Result<(TypeId, &Type)> {
        match &self.types[ty as usize] {
            Type::Union(branches) => {
                let ty = *choose(branches, input)?;
                Ok((ty, &self.types[ty as usize]))
            }
            other => Ok((ty, other)),
        }
    }

    #[inline(never)]
    fn take<'a>(
        &'a self,
        ty: TypeId,
        input: &mut &'a [u8],
        depth: u8,
        pass: &Pass<'a>,
    ) -> Result<Value<'a>> {
        let (ty, branch) = self.branch(ty, input)?;
        Ok(match *branch {
            Type::Null => Value::Null,
            Type::Bool => match take_array(input)? {
                [byte @ (0 | 1)] => Value::Bool(byte == 1),
                _ => return Err(DecodeError::Malformed),
            },
            Type::Int => {
                Value::Signed(varint::take_i32(input).ok_or(DecodeError::Malformed)?.into())
            }
            Type::Long => Value::Signed(take_long(input)?),
            Type::Time(TimeType { count, kind, unit, is_connects }) => {
                let count = match count {
                    Count::Int | Count::Long => take_long(input)?,
                    Count::Double => whole_count(f64::from_le_bytes(take_array(input)?))
                        .ok_or(DecodeError::OutOfRange)?,
                };
                let time = Time { kind, unit, count, nanos: 0 };
                if is_connects { Value::ConnectsTime(time) } else { Value::Time(time) }
            }
            Type::Float => Value::Float(f32::from_le_bytes(take_array(input)?)),
            Type::Double => Value::Double(f64::from_le_bytes(take_array(input)?)),
            Type::Bytes(size, content) => match (take_bytes(size, input)?, content) {
                (bytes, Content::Text) => Value::Text(bytes),
                (bytes, Content::Opaque) => Value::Bytes(bytes),
                (bytes, Content::Uuid) => Value::Uuid(bytes),
                (bytes, Content::Decimal(_, scale)) => Value::Decimal(bytes, scale as i64),
                (mut bytes, Content::BigDecimal) => {
                    Value::Decimal(take_bytes(None, &mut bytes)?, take_long(&mut bytes)?)
                }
            },
            Type::Enum(ref symbols) => Value::Text(choose(symbols, input)?.as_bytes()),
            Type::Union(_) | Type::Array(_) | Type::Map(_) | Type::Record(_) => {
                let start = *input;
                *input = self.skip_members(branch, start, depth, pass)?;
                let bytes = &start[..start.len() - input.len()];
                let is_array = matches!(branch, Type::Array(_));
                Value::Nested(Nested { ty, bytes, is_array, depth: depth + 1 })
            }
        })
    }

    #[inline(always)]
    fn skip(&self, ty: TypeId, input: &mut &[u8], depth: u8, pass: &Pass<'_>) -> Result<()> {
        let size = match self.branch(ty, input)?.1 {
            Type::Null => return Ok(()),
            Type::Double | Type::Time(TimeType { count: Count::Double, .. }) => Some(8),
            Type::Int | Type::Long | Type::Time(_) | Type::Enum(_) => {
                return take_long(input).map(drop);
            }
            Type::Bool => Some(1),
            Type::Float => Some(4),
            Type::Bytes(size, _) => *size,
            nested => return self.skip_members(nested, input, depth, pass).map(|it| *input = it),
        };
        take_bytes(size, input).map(drop)
    }

    /// Gives what follows them.
    #[inline(never)]
    fn skip_members<'a>(
        &self,
        ty: &Type,
        mut input: &'a [u8],
        depth: u8,
        pass: &Pass<'_>,
    ) -> Result<&'a [u8]> {
        let depth = deeper(depth)?;
        match ty {
            Type::Record(fields) => {
                pass.count(fields.len())?;
                for field in fields {
                    self.skip(field.1, &mut input, depth, pass)?;
                }
            }
            &Type::Array(item) | &Type::Map(item) => each_item(&mut input, pass, |_, input| {
                if let Type::Map(_) = ty {
                    take_bytes(None, input)?;
                }
                self.skip(item, input, depth, pass)
            })?,
            _ => return Err(DecodeError::NoSuchChoice),
        }
        Ok(input)
    }
}

/// An array or a map is blocks of items. A negative count is followed by the block's size.
#[inline(always)]
fn each_item<'a>(
    input: &mut &'a [u8],
    pass: &Pass<'_>,
    mut take: impl FnMut(usize, &mut &'a [u8]) -> Result<()>,
) -> Result<()> {
    let mut taken = 0;
    loop {
        let count = match take_long(input)? {
            0 => return Ok(()),
            count @ ..0 => take_long(input).map(|_| count.unsigned_abs() as usize)?,
            count => count as usize,
        };
        pass.count(count)?;
        for index in taken..taken + count {
            take(index, input)?;
        }
        taken += count;
    }
}

#[inline(always)]
fn take_long(input: &mut &[u8]) -> Result<i64> {
    if let [first @ ..0x80, rest @ ..] = *input {
        *input = rest;
        return Ok(i64::from(first >> 1) ^ -i64::from(first & 1));
    }
    varint::take_i64(input).ok_or(DecodeError::Malformed)
}

#[inline(always)]
fn take_bytes<'a>(size: Option<usize>, input: &mut &'a [u8]) -> Result<&'a [u8]> {
    let size = size.map_or_else(|| take_long(input).map(|it| it as usize), Ok)?;
    input.split_off(..size).ok_or(DecodeError::Malformed)
}

#[inline(always)]
fn choose<'a, T>(choices: &'a [T], input: &mut &[u8]) -> Result<&'a T> {
    choices.get(take_long(input)? as usize).ok_or(DecodeError::NoSuchChoice)
}

#[inline(always)]
fn ended(input: &[u8]) -> Result<()> {
    if input.is_empty() { Ok(()) } else { Err(DecodeError::TrailingBytes) }
}
