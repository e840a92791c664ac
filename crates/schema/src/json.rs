//! JSON as a [`Layout`], so that a path means the same in every format.

use std::collections::BTreeMap;

use serde::Deserializer;
use serde::de::{MapAccess, Visitor};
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
            let mut parser = serde_json::Deserializer::from_slice(of.bytes);
            let fields = parser.deserialize_map(Fields).or(Err(DecodeError::NotJson))?;
            fields.into_iter().try_for_each(|(name, field)| {
                visit(Key::Name(pass.arena.alloc_str(&name)), value(field, of.depth)?)
            })
        }
    }

    fn as_json<'a>(&self, nested: Nested<'a>) -> Option<&'a [u8]> {
        Some(nested.bytes)
    }
}

/// Reads an object's fields. It leaves out those whose names have half of a surrogate pair, since no path can name them.
struct Fields;

impl<'a> Visitor<'a> for Fields {
    type Value = BTreeMap<String, &'a RawValue>;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<M: MapAccess<'a>>(self, mut map: M) -> std::result::Result<Self::Value, M::Error> {
        let mut fields = BTreeMap::new();
        while let Some((name, value)) = map.next_entry::<&RawValue, _>()? {
            fields.extend(serde_json::from_str(name.get()).ok().map(|name| (name, value)));
        }
        Ok(fields)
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
