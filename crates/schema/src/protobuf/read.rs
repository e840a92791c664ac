//! Reads a message by Protobuf's rules: fields come in any order, the last value of a scalar counts,
//! the parts of a message are merged, and a `oneof` keeps only its last field.

use super::wire::{Raw, WireType, take_field, take_value};
use super::{Field, Message, Presence, Protobuf, Scalar, Type};
use crate::layout::{
    Key, Layout, Nested, Pass, Picks, Result, TypeId, UNWANTED, Value, deeper, text,
};
use crate::{DecodeError, MessagePath};

/// How many values a byte counts for when it is copied, which keeps the copies to a few times the record.
const COST_OF_A_COPY: usize = 4;

/// What a message has had of one wanted field.
#[derive(Clone, Copy, Default)]
struct Found<'a> {
    times: u32,
    /// Its index among the message's fields.
    field: u32,
    last: Raw<'a>,
    /// The part of the message from its first value to its last.
    start: u32,
    end: u32,
}

impl Layout for Protobuf {
    fn root_type(&self, message: &MessagePath) -> Option<TypeId> {
        self.type_at(message)
    }

    #[inline]
    fn root<'a>(&'a self, ty: TypeId, bytes: &'a [u8], pass: &Pass<'a>) -> Result<Value<'a>> {
        u32::try_from(bytes.len()).or(Err(DecodeError::TooLarge))?;
        self.value(ty, Raw { bits: 0, bytes }, 0, pass)
    }

    fn fields(&self, ty: TypeId) -> Option<(TypeId, Vec<(&str, TypeId)>)> {
        let Type::Message(Message { fields, well_known: None, .. }) = &self.types[ty as usize]
        else {
            return None;
        };
        Some((ty, fields.iter().map(|it| (&*it.0, it.1.ty)).collect()))
    }

    #[inline(always)]
    fn members<'a>(
        &'a self,
        of: Nested<'a>,
        picks: Option<&Picks>,
        pass: &Pass<'a>,
        mut visit: impl FnMut(Key<'a>, Value<'a>) -> Result<()>,
    ) -> Result<()> {
        match &self.types[of.ty as usize] {
            Type::Message(message) => self.read_fields(message, of, picks, pass, visit),
            Type::List(field) => {
                let mut indexes = 0..;
                each_value(field, of, pass, |raw| {
                    let key = Key::Index(indexes.next().unwrap_or_default());
                    visit(key, self.value(field.ty, raw, of.depth, pass)?)
                })
            }
            Type::Map(field) => each_value(field, of, pass, |Raw { bytes, .. }| {
                let [key, value] = self.first_fields(Nested { ty: field.ty, bytes, ..of }, pass)?;
                let name = match key {
                    Value::Text(bytes) => text(bytes)?,
                    Value::Bool(it) => pass.arena.alloc_str(&it.to_string()),
                    Value::Signed(it) => pass.arena.alloc_str(itoa::Buffer::new().format(it)),
                    Value::Unsigned(it) => pass.arena.alloc_str(itoa::Buffer::new().format(it)),
                    _ => return Err(DecodeError::Malformed),
                };
                visit(Key::Name(name), value)
            }),
            other => unreachable!("{other:?} has no members"),
        }
    }
}

impl Protobuf {
    #[inline(always)]
    fn read_fields<'a>(
        &'a self,
        message: &'a Message,
        of: Nested<'a>,
        picks: Option<&Picks>,
        pass: &Pass<'a>,
        mut visit: impl FnMut(Key<'a>, Value<'a>) -> Result<()>,
    ) -> Result<()> {
        let count = picks.map_or(message.fields.len(), |it| it.by_pick.len());
        let (mut few, mut many) = ([Found::default(); 6], Vec::new());
        let found = few.get_mut(..count).unwrap_or_else(|| {
            many.resize(count, Found::default());
            &mut many
        });
        pass.count(count)?;
        find(message, of, picks, pass, found)?;
        for (pick, found) in (0..).zip(&*found) {
            let index = picks.map_or(pick, |it| it.by_pick[pick as usize]);
            let Some((name, field)) = message.fields.get(index as usize) else { continue };
            let span = || &of.bytes[found.start as usize..found.end as usize];
            let raw = match (found.times, field.presence) {
                (_, Presence::Repeated) => Some(Raw { bits: 0, bytes: span() }),
                (0, Presence::Explicit | Presence::OneOf(_)) => None,
                (2.., _) if matches!(self.types[field.ty as usize], Type::Message(_)) => {
                    Some(merged(field, Nested { bytes: span(), ..of }, pass)?)
                }
                _ => Some(found.last),
            };
            let key = if picks.is_some() { Key::Picked(pick) } else { Key::Name(name) };
            // The usual types get their own copies of `visit`, in which the kind of value is known.
            match (raw, &self.types[field.ty as usize]) {
                (Some(raw), Type::Scalar(Scalar::Int64)) => {
                    visit(key, Value::Signed(raw.bits as i64))
                }
                (Some(raw), Type::Scalar(Scalar::Text)) => visit(key, Value::Text(raw.bytes)),
                _ => {
                    let value = raw.map(|it| self.value(field.ty, it, of.depth, pass));
                    visit(key, value.unwrap_or(Ok(Value::Null))?)
                }
            }?;
        }
        Ok(())
    }

    /// The values of a message's first fields.
    #[inline(never)]
    pub(super) fn first_fields<'a, const N: usize>(
        &'a self,
        of: Nested<'a>,
        pass: &Pass<'a>,
    ) -> Result<[Value<'a>; N]> {
        let Type::Message(message) = &self.types[of.ty as usize] else { unreachable!() };
        let mut values = [Value::Null; N];
        let mut places = values.iter_mut();
        self.read_fields(message, of, None, pass, |_, value| {
            places.next().into_iter().for_each(|place| *place = value);
            Ok(())
        })?;
        Ok(values)
    }

    #[inline(never)]
    fn value<'a>(
        &'a self,
        ty: TypeId,
        Raw { bits, bytes }: Raw<'a>,
        depth: u8,
        pass: &Pass<'a>,
    ) -> Result<Value<'a>> {
        let nested = |is_array| deeper(depth).map(|depth| Nested { ty, bytes, is_array, depth });
        let unzigzag = |bits: u64| Value::Signed((bits >> 1) as i64 ^ -((bits & 1) as i64));
        Ok(match &self.types[ty as usize] {
            Type::Scalar(Scalar::Bool) => Value::Bool(bits != 0),
            Type::Scalar(Scalar::Int32) => Value::Signed((bits as i32).into()),
            Type::Scalar(Scalar::Int64) => Value::Signed(bits as i64),
            Type::Scalar(Scalar::Uint32) => Value::Signed((bits as u32).into()),
            Type::Scalar(Scalar::Uint64) => Value::Unsigned(bits),
            Type::Scalar(Scalar::Sint32) => unzigzag((bits as u32).into()),
            Type::Scalar(Scalar::Sint64) => unzigzag(bits),
            Type::Scalar(Scalar::Float) => Value::Float(f32::from_bits(bits as u32)),
            Type::Scalar(Scalar::Double) => Value::Double(f64::from_bits(bits)),
            Type::Scalar(Scalar::Text) => Value::Text(bytes),
            Type::Scalar(Scalar::Bytes) => Value::Bytes(bytes),
            Type::Enum(symbols) if symbols.is_null => Value::Null,
            Type::Enum(symbols) => match symbols.by_number.get(&(bits as i32)) {
                Some(name) => Value::Symbol(name, bits as i32),
                None => Value::Signed((bits as i32).into()),
            },
            Type::Message(Message { well_known: Some(kind), .. }) => {
                kind.read(self, nested(false)?, pass)?
            }
            Type::Message(_) | Type::Map(_) => Value::Nested(nested(false)?),
            Type::List(_) => Value::Nested(nested(true)?),
        })
    }
}

/// Notes where the wanted fields are.
#[inline(always)]
fn find<'a>(
    message: &Message,
    of: Nested<'a>,
    picks: Option<&Picks>,
    pass: &Pass<'a>,
    found: &mut [Found<'a>],
) -> Result<()> {
    let (mut input, mut passed) = (of.bytes, 0);
    let position = |rest: &[u8]| (of.bytes.len() - rest.len()) as u32;
    while !input.is_empty() {
        let start = position(input);
        let (number, wire_type, raw) = take_field(&mut input, of.depth)?;
        passed += 1;
        let Some(index) = message.index_of(number) else { continue };
        let field = &message.fields[index].1;
        if let Presence::OneOf(_) = field.presence {
            pass.count(found.len() / 8)?;
            forget_rivals(message, index, found);
        }
        let pick = picks.map_or(index as u32, |it| it.by_field[index]);
        if pick == UNWANTED {
            continue;
        } else if wire_type != field.wire_type && field.presence != Presence::Repeated {
            return Err(DecodeError::WireType(number));
        }
        let found = &mut found[pick as usize];
        let start = if found.times == 0 { start } else { found.start };
        let (times, field, end) = (found.times + 1, index as u32, position(input));
        *found = Found { times, field, last: raw, start, end };
    }
    pass.count(passed)
}

#[inline(never)]
fn forget_rivals(message: &Message, index: usize, found: &mut [Found<'_>]) {
    let presence = |index: usize| message.fields[index].1.presence;
    for found in found.iter_mut().filter(|it| it.times > 0 && it.field as usize != index) {
        if presence(found.field as usize) == presence(index) {
            *found = Found::default();
        }
    }
}

/// Each value that the field has in this part of its message.
fn each_value<'a>(
    field: &Field,
    Nested { bytes: mut input, depth, .. }: Nested<'a>,
    pass: &Pass<'a>,
    mut visit: impl FnMut(Raw<'a>) -> Result<()>,
) -> Result<()> {
    while !input.is_empty() {
        pass.count(1)?;
        match take_field(&mut input, depth)? {
            (number, ..) if number != field.number => {}
            (_, wire_type, raw) if wire_type == field.wire_type => visit(raw)?,
            (_, WireType::Delimited, Raw { bytes: mut packed, .. }) => {
                while !packed.is_empty() {
                    visit(take_value(&mut packed, field.wire_type)?)?;
                }
            }
            _ => return Err(DecodeError::WireType(field.number)),
        }
    }
    Ok(())
}

/// Merging two messages is the same as joining their bytes.
#[cold]
fn merged<'a>(field: &Field, parts: Nested<'a>, pass: &Pass<'a>) -> Result<Raw<'a>> {
    pass.count(parts.bytes.len() * COST_OF_A_COPY)?;
    let mut joined = Vec::new();
    each_value(field, parts, pass, |part| {
        joined.extend_from_slice(part.bytes);
        Ok(())
    })?;
    Ok(Raw { bits: 0, bytes: pass.arena.alloc_slice_copy(&joined) })
}
