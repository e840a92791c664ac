//! Hashes of a text's UTF-8, in lower-case hexadecimal.

use serde::{Deserialize, Serialize};
use sha2::Digest;

use crate::value::Value;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Hash {
    Md5,
    Sha1,
    Sha224,
    Sha256,
    Sha384,
    Sha512,
}

impl Hash {
    pub fn named(name: &str) -> Option<Self> {
        Some(match name {
            "MD5" => Self::Md5,
            "SHA1" => Self::Sha1,
            "SHA224" => Self::Sha224,
            "SHA256" => Self::Sha256,
            "SHA384" => Self::Sha384,
            "SHA512" => Self::Sha512,
            _ => return None,
        })
    }

    pub(super) fn apply(self, text: &str) -> Value {
        match self {
            Self::Md5 => hash::<md5::Md5>(text),
            Self::Sha1 => hash::<sha1::Sha1>(text),
            Self::Sha224 => hash::<sha2::Sha224>(text),
            Self::Sha256 => hash::<sha2::Sha256>(text),
            Self::Sha384 => hash::<sha2::Sha384>(text),
            Self::Sha512 => hash::<sha2::Sha512>(text),
        }
    }
}

fn hash<D: Digest>(text: &str) -> Value {
    let digits = D::digest(text).into_iter().flat_map(|byte| [byte >> 4, byte & 15]);
    Value::text(String::from_iter(digits.filter_map(|it| char::from_digit(it.into(), 16))))
}
