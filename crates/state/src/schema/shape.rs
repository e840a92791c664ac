//! The shape of a stored type: all that decides how its values are encoded, and what they are called.
//!
//! A shape is data, so it outlives the code that declared the type. It is enough to find where a value
//! and each of its parts end.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::facts::{Facts, below};
use crate::encoding::{DecodeError, take, take_bytes};
use crate::packed::Packed;

/// It has the names and order of fields and variants, but no names of types.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shape {
    Leaf(Leaf),
    /// Each part comes after the step that leads to it, such as `.total` or `::Left`.
    Parts(Container, Vec<(String, Shape)>),
    /// A type whose values only its own code can find the end of, as one that contains itself or has a
    /// hand-written `Deserialize`. This is what probing it showed.
    Opaque(Facts),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Leaf {
    Nothing,
    Bool,
    U8,
    U16,
    U32,
    U64,
    U128,
    I8,
    I16,
    I32,
    I64,
    I128,
    F32,
    F64,
    Char,
    Text,
    Bytes,
    Packed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Container {
    Optional,
    List,
    Map,
    Tuple,
    Struct,
    Enum,
}

impl Container {
    /// Takes the flag, length or variant that a value starts with, if it has one. Gives the number of each
    /// part that follows, among the container's `parts`.
    pub fn open(
        self,
        parts: usize,
        input: &mut &[u8],
    ) -> Result<impl Iterator<Item = usize> + use<>, DecodeError> {
        let (first, count) = match self {
            Self::Optional | Self::List => (0, take(input)?),
            Self::Map => (0, take::<usize>(input)?.saturating_mul(2)),
            Self::Tuple | Self::Struct => (0, parts),
            Self::Enum => {
                (Some(take(input)?).filter(|&variant| variant < parts).ok_or(DecodeError)?, 1)
            }
        };
        Ok((first..first + count).map(move |part| part % parts))
    }
}

impl Leaf {
    /// The one that an anatomy calls so.
    pub fn named(fact: &str) -> Option<Self> {
        use Leaf::*;
        let all = [
            Nothing, Bool, U8, U16, U32, U64, U128, I8, I16, I32, I64, I128, F32, F64, Char, Text,
            Bytes,
        ];
        all.into_iter().find(|&leaf| Shape::Leaf(leaf).to_string() == fact)
    }

    fn skip(self, input: &mut &[u8]) -> Result<(), DecodeError> {
        let bytes = match self {
            Self::Nothing => 0,
            Self::Bool | Self::U8 | Self::I8 => 1,
            Self::F32 => 4,
            Self::F64 => 8,
            Self::U16 | Self::U32 | Self::U64 | Self::U128 => varint_bytes(input)?,
            Self::I16 | Self::I32 | Self::I64 | Self::I128 => varint_bytes(input)?,
            Self::Char | Self::Text | Self::Bytes => return take_bytes(input).map(drop),
            Self::Packed => return take::<Packed>(input).map(drop),
        };
        input.split_off(..bytes).map(drop).ok_or(DecodeError)
    }
}

fn varint_bytes(input: &[u8]) -> Result<usize, DecodeError> {
    input.iter().position(|&byte| byte < 0x80).map(|last| last + 1).ok_or(DecodeError)
}

/// What was taken from the front of `start` to leave `rest`.
pub(crate) fn taken<'a>(start: &'a [u8], rest: &[u8]) -> &'a [u8] {
    &start[..start.len() - rest.len()]
}

impl Shape {
    /// Takes one value from the front of `input`, and gives its bytes.
    pub fn take<'a>(&self, input: &mut &'a [u8]) -> Result<&'a [u8], DecodeError> {
        let start = *input;
        match self {
            Self::Leaf(leaf) => leaf.skip(input)?,
            Self::Parts(container, parts) => {
                for at in container.open(parts.len(), input)? {
                    parts[at].1.take(input)?;
                }
            }
            Self::Opaque(_) => return Err(DecodeError),
        }
        Ok(taken(start, input))
    }

    /// The bytes of the first thing that a value has at `path`.
    pub fn find<'a>(&self, path: &str, mut value: &'a [u8]) -> Option<&'a [u8]> {
        self.take_until(path, &mut value).ok().flatten()
    }

    /// Passes over a value, unless it has something at `path`. Gives the first thing that it has there.
    fn take_until<'a>(
        &self,
        path: &str,
        input: &mut &'a [u8],
    ) -> Result<Option<&'a [u8]>, DecodeError> {
        let (Self::Parts(container, parts), false) = (self, path.is_empty()) else {
            return Ok(Some(self.take(input)?).filter(|_| path.is_empty()));
        };
        for (step, part) in container.open(parts.len(), input)?.map(|at| &parts[at]) {
            match below(path, step) {
                None => _ = part.take(input)?,
                Some(rest) => match part.take_until(rest, input)? {
                    None => {}
                    found => return Ok(found),
                },
            }
        }
        Ok(None)
    }

    /// The path to the first part whose end cannot be found.
    pub fn path_to_opaque(&self) -> Option<String> {
        match self {
            Self::Leaf(_) => None,
            Self::Parts(_, parts) => {
                parts.iter().find_map(|(step, part)| Some(step.clone() + &part.path_to_opaque()?))
            }
            Self::Opaque(_) => Some(String::new()),
        }
    }
}

/// Only its outermost level.
impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (container, parts) = match self {
            Self::Leaf(leaf) => return f.write_str(&format!("{leaf:?}").to_lowercase()),
            Self::Opaque(facts) => return f.write_str(facts.get("").map_or("unknown", |it| it)),
            Self::Parts(container, parts) => (container, parts),
        };
        let names =
            Vec::from_iter(parts.iter().map(|(step, _)| step.trim_start_matches(['.', ':'])));
        match container {
            Container::Optional => f.write_str("optional"),
            Container::List => f.write_str("a list"),
            Container::Map => f.write_str("a map"),
            Container::Tuple => write!(f, "a tuple of {}", parts.len()),
            Container::Struct => write!(f, "{{{}}}", names.join(", ")),
            Container::Enum => write!(f, "one of {}", names.join(" | ")),
        }
    }
}
