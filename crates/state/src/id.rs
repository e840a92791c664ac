//! A string for ids, which are made and copied for every event and are nearly always short.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Deref;

use arrayvec::ArrayString;
use serde::de::{Error, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const INLINE_BYTES: usize = 64;

/// An immutable string that allocates only if it has over 64 bytes. It is stored as a `String` is,
/// so an upgrade can put either in the other's place.
///
/// ```
/// let id = tagline_stream::Id::new("9f86d081884c7d65");
/// assert_eq!(id.as_str(), "9f86d081884c7d65");
/// ```
#[derive(Clone)]
pub struct Id(Text);

#[derive(Clone)]
enum Text {
    Inline(ArrayString<INLINE_BYTES>),
    Heap(Box<str>),
}

impl Id {
    /// A copy of the text.
    #[inline]
    pub fn new(text: &str) -> Self {
        Self(ArrayString::from(text).map_or_else(|_| Text::Heap(text.into()), Text::Inline))
    }

    /// Its text.
    #[inline]
    pub fn as_str(&self) -> &str {
        match &self.0 {
            Text::Inline(text) => text,
            Text::Heap(text) => text,
        }
    }
}

impl Deref for Id {
    type Target = str;

    #[inline]
    fn deref(&self) -> &str {
        self.as_str()
    }
}

impl PartialEq for Id {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.as_str() == other.as_str()
    }
}

impl Eq for Id {}

impl PartialOrd for Id {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Id {
    fn cmp(&self, other: &Self) -> Ordering {
        self.as_str().cmp(other.as_str())
    }
}

impl Hash for Id {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.as_str().hash(state);
    }
}

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self.as_str(), f)
    }
}

impl fmt::Debug for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self.as_str(), f)
    }
}

impl Serialize for Id {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self)
    }
}

impl<'de> Deserialize<'de> for Id {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_str(IdVisitor)
    }
}

struct IdVisitor;

impl Visitor<'_> for IdVisitor {
    type Value = Id;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a string")
    }

    #[inline]
    fn visit_str<E: Error>(self, text: &str) -> Result<Id, E> {
        Ok(Id::new(text))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::{put, recall};

    #[test]
    fn an_id_of_any_length_is_stored_and_ordered_as_its_text() {
        for length in 0..600 {
            let (text, mut ours, mut theirs) = ("a".repeat(length), Vec::new(), Vec::new());
            put(&mut ours, &Id::new(&text));
            put(&mut theirs, &text);
            assert_eq!(ours, theirs);
            assert_eq!(recall::<Id>(&ours).as_str(), text);
            assert!(Id::new(&text) < Id::new("b"));
        }
    }
}
