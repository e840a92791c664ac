//! JSON as a [`Layout`], so that a path means the same in every format.

use std::collections::BTreeMap;

use serde_json::value::RawValue;

use crate::layout::{Key, Layout, Nested, Pass, Picks, Result, TypeId, Value, deeper};
use crate::{DecodeError, MessagePath};

#[derive(Debug)]
pub(crate) struct Json;

impl Layout for Json {
    fn root_type(&self, _: &MessagePath) -> Option<TypeId> {
        Some(0)
    }

    fn root<'a>(&'a self, _: TypeId, payload: &'a [u8], _: &Pass<'a>) -> Result<Value<'a>> {
        value(serde_json::from_slice(payload).or(Err(DecodeError::NotJson))?, 0)
    }

    fn fields(&self, _: TypeId) -> Option<(TypeId, Vec<(&str, TypeId)>)> {
        None
    }

    fn members<'a>(
        &'a self,
        of: Nested<'a>,
        _: Option<&Picks>,
        pass: &Pass<'a>,
        mut visit: impl FnMut(Key<'a>, Value<'a>) -> Result<()>,
    ) -> Result<()> {
        if of.is_array {
            let items: Vec<_> = serde_json::from_slice(of.bytes).or(Err(DecodeError::NotJson))?;
            let mut items = items.into_iter().enumerate();
            items.try_for_each(|(index, item)| visit(Key::Index(index), value(item, of.depth)?))
        } else {
            let fields: BTreeMap<String, _> =
                serde_json::from_slice(of.bytes).or(Err(DecodeError::NotJson))?;
            fields.into_iter().try_for_each(|(name, field)| {
                visit(Key::Name(pass.arena.alloc_str(&name)), value(field, of.depth)?)
            })
        }
    }

    fn as_json<'a>(&self, nested: Nested<'a>) -> Option<&'a [u8]> {
        Some(nested.bytes)
    }
}

fn value(json: &RawValue, depth: u8) -> Result<Value<'_>> {
    Ok(match json.get().as_bytes() {
        bytes @ [first @ (b'{' | b'['), ..] => {
            Value::Nested(Nested { ty: 0, bytes, is_array: *first == b'[', depth: deeper(depth)? })
        }
        _ => Value::Json(json.get()),
    })
}
