//! The forms in which a key of a [`Table`](crate::table::Table) or an [`Expiring`](crate::expiring::Expiring) can be
//! looked up.

use std::borrow::Cow;
use std::path::{Path, PathBuf};

use serde::ser::{Serialize, SerializeTuple, Serializer};

/// What a key of the type `K` can be looked up by: a `K`, or a borrowed form such as a `str` for
/// a `String`.
///
/// State is found by its key's stored bytes. [`Borrow`](std::borrow::Borrow) promises nothing about
/// those: an array is stored without its length, and a slice with it.
pub trait Lookup<K> {
    /// Something that is serialized exactly as the `K` is that this stands for.
    fn as_stored(&self) -> impl Serialize;

    /// Itself, if it is a `K`.
    #[doc(hidden)]
    fn as_key(&self) -> Option<&K> {
        None
    }
}

impl<K: Serialize> Lookup<K> for K {
    #[inline]
    fn as_stored(&self) -> impl Serialize {
        self
    }

    #[inline]
    fn as_key(&self) -> Option<&K> {
        Some(self)
    }
}

macro_rules! stored_alike {
    ($(<$($item:ident)?> $form:ty => $key:ty,)*) => {$(
        impl<$($item: Serialize)?> Lookup<$key> for $form {
            #[inline]
            fn as_stored(&self) -> impl Serialize {
                self
            }
        }
    )*};
}

stored_alike! {
    <T> T => Box<T>,
    <T> [T] => Vec<T>,
    <T> [T] => Box<[T]>,
    <> str => String,
    <> str => Box<str>,
    <> str => std::rc::Rc<str>,
    <> str => std::sync::Arc<str>,
    <> str => Cow<'static, str>,
    <> Path => PathBuf,
}

/// A slice of another length has other bytes than any such array, so it finds nothing.
impl<T: Serialize, const N: usize> Lookup<[T; N]> for [T] {
    fn as_stored(&self) -> impl Serialize {
        AsArray(self)
    }
}

struct AsArray<'a, T>(&'a [T]);

impl<T: Serialize> Serialize for AsArray<'_, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut array = serializer.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|item| array.serialize_element(item))?;
        array.end()
    }
}
