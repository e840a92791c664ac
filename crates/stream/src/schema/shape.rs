//! The shape of a stored type: all that decides how its values are encoded, and what they are called.
//!
//! A shape is data, so it outlives the code that declared the type. It is enough to find where a value
//! and each of its parts end.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Packed;
use crate::encoding::{Misfit, take, take_bytes};

/// It has the names and order of fields and variants, but no names of types.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Shape {
    Leaf(Leaf),
    /// Each part comes after the step that leads to it, such as `.total` or `::Left`.
    Parts(Container, Vec<(String, Shape)>),
    /// A type that contains itself: the same as the shape this many steps further out.
    Outer(usize),
    /// Probing the type did not show what is here.
    Unknown,
    /// The last part of a struct or tuple that takes fewer parts than it lists, as a struct with an alias
    /// does. So what it lists says nothing sure about its values.
    Irregular,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Leaf {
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
    /// A [`Packed`], whose first byte gives its length.
    Packed,
    /// The type asks its input what comes next, so it cannot be stored.
    SelfDescribing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Container {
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
    ) -> Result<impl Iterator<Item = usize> + use<>, Misfit> {
        let (first, count) = match self {
            Self::Optional | Self::List => (0, take(input)?),
            Self::Map => (0, take::<usize>(input)?.saturating_mul(2)),
            Self::Tuple | Self::Struct => (0, parts),
            Self::Enum => (Some(take(input)?).filter(|&variant| variant < parts).ok_or(Misfit)?, 1),
        };
        Ok((first..first + count).map(move |part| part % parts))
    }
}

impl Leaf {
    fn skip(self, input: &mut &[u8]) -> Result<(), Misfit> {
        let bytes = match self {
            Self::Nothing => 0,
            Self::Bool | Self::U8 | Self::I8 => 1,
            Self::F32 => 4,
            Self::F64 => 8,
            Self::U16 | Self::U32 | Self::U64 | Self::U128 => varint_bytes(input)?,
            Self::I16 | Self::I32 | Self::I64 | Self::I128 => varint_bytes(input)?,
            Self::Char | Self::Text | Self::Bytes => return take_bytes(input).map(drop),
            Self::Packed => Packed::stored_bytes(*input.first().ok_or(Misfit)?),
            Self::SelfDescribing => return Err(Misfit),
        };
        input.split_off(..bytes).map(drop).ok_or(Misfit)
    }
}

fn varint_bytes(input: &[u8]) -> Result<usize, Misfit> {
    input.iter().position(|&byte| byte < 0x80).map(|last| last + 1).ok_or(Misfit)
}

/// A shape, and those that it lies within.
#[derive(Clone, Copy)]
struct Nesting<'a> {
    shape: &'a Shape,
    outer: Option<&'a Nesting<'a>>,
}

impl Nesting<'_> {
    fn skip(&self, input: &mut &[u8]) -> Result<(), Misfit> {
        match self.shape {
            Shape::Leaf(leaf) => leaf.skip(input),
            Shape::Parts(container, parts) => container
                .open(parts.len(), input)?
                .try_for_each(|at| Nesting { shape: &parts[at].1, outer: Some(self) }.skip(input)),
            &Shape::Outer(steps) => std::iter::successors(Some(self), |inner| inner.outer)
                .nth(steps)
                .ok_or(Misfit)?
                .skip(input),
            Shape::Unknown | Shape::Irregular => Err(Misfit),
        }
    }

    /// Passes over a value, unless it has something at `path`. Gives the first thing that it has there.
    fn find<'a>(&self, path: &str, input: &mut &'a [u8]) -> Result<Option<&'a [u8]>, Misfit> {
        let (Shape::Parts(container, parts), false) = (self.shape, path.is_empty()) else {
            let start = *input;
            self.skip(input)?;
            return Ok(path.is_empty().then(|| taken(start, input)));
        };
        for (step, shape) in container.open(parts.len(), input)?.map(|at| &parts[at]) {
            let part = Nesting { shape, outer: Some(self) };
            match path.strip_prefix(step.as_str()) {
                None => part.skip(input)?,
                Some(rest) => match part.find(rest, input)? {
                    None => {}
                    found => return Ok(found),
                },
            }
        }
        Ok(None)
    }
}

/// What was taken from the front of `start` to leave `rest`.
pub(super) fn taken<'a>(start: &'a [u8], rest: &[u8]) -> &'a [u8] {
    &start[..start.len() - rest.len()]
}

impl Shape {
    /// Takes one value from the front of `input`, and gives its bytes.
    pub fn take<'a>(&self, input: &mut &'a [u8]) -> Result<&'a [u8], Misfit> {
        let start = *input;
        Nesting { shape: self, outer: None }.skip(input)?;
        Ok(taken(start, input))
    }

    /// The bytes of the first thing that a value has at `path`.
    pub fn find<'a>(&self, path: &str, mut value: &'a [u8]) -> Option<&'a [u8]> {
        Nesting { shape: self, outer: None }.find(path, &mut value).ok().flatten()
    }

    /// The path to the first shape within it, or itself, that passes a test. The test is also told how
    /// many steps in that shape lies.
    pub fn path_to(&self, test: &impl Fn(&Self, usize) -> bool) -> Option<String> {
        self.search(0, test)
    }

    /// The path to the first part whose end cannot be found.
    pub fn path_to_unknown(&self) -> Option<String> {
        self.path_to(&|part, _| matches!(part, Self::Unknown | Self::Irregular))
    }

    fn search(&self, depth: usize, test: &impl Fn(&Self, usize) -> bool) -> Option<String> {
        match self {
            _ if test(self, depth) => Some(String::new()),
            Self::Parts(_, parts) => parts
                .iter()
                .find_map(|(step, part)| Some(step.clone() + &part.search(depth + 1, test)?)),
            _ => None,
        }
    }
}

/// Only its outermost level.
impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (container, parts) = match self {
            Self::Leaf(leaf) => return f.write_str(&format!("{leaf:?}").to_lowercase()),
            Self::Outer(_) => return f.write_str("a type that it lies within"),
            Self::Unknown | Self::Irregular => return f.write_str("unknown"),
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
