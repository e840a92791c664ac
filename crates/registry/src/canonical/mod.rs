//! When two texts are the same schema. Each client library spells a schema in its own way, and all must get one id.
//!
//! Layout, the order of an object's keys and comments make no difference. Defaults, `doc` and options do.
//! So do the indexes by which records name Protobuf's messages.

mod avro;
mod numbering;
mod protobuf;

use serde_json::{Value, json};
use tagline_schema::{NameBudget, Parsed};

pub use self::numbering::{as_descriptor, as_text, with_short_maps};
use self::protobuf::{Style, proto_text};
use crate::contents::{Digest, Reference, Whole};
use crate::error::{RegistryError, Result};

/// The hashes by which a schema is found.
#[derive(Clone, Copy, Debug)]
pub struct Digests {
    /// Two texts are the same schema just if they have the same.
    pub identity: Digest,
    /// The one that is stored with the schema. For Protobuf it goes by the order of fields and not by the indexes of
    /// messages, so a match is only a candidate.
    pub stored: Digest,
}

pub fn digests(text: &str, whole: &Whole, references: &[Reference]) -> Result<Digests> {
    let mut references = Vec::from_iter(references.iter().map(|it| (&it.name, &it.subject, it.id)));
    references.sort();
    let hash = |mut form: Value| {
        form["references"] = json!(references);
        form.sort_all_objects();
        let hash = ring::digest::digest(&ring::digest::SHA256, form.to_string().as_bytes());
        *hash.as_ref().first_chunk().expect("it has 32 bytes")
    };
    let form = match &whole.parsed {
        Parsed::Avro(_) => {
            let json = text.parse().map_err(|it| RegistryError::InvalidSchema(format!("{it}")))?;
            json!({"avro": avro::canonical(json, "", &mut NameBudget::default())?})
        }
        Parsed::Protobuf(file, slots) => {
            let (sorted, messages) = (proto_text(file, Style::Sorted), numbering::names(slots));
            return Ok(Digests {
                identity: hash(json!({"protobuf": sorted, "messages": messages})),
                stored: hash(json!({"protobuf": proto_text(file, Style::AsDeclared)})),
            });
        }
        Parsed::FlawedProtobuf(_) => json!({"flawed protobuf": text}),
        Parsed::Json(schema) => json!({"json": schema}),
    };
    let digest = hash(form);
    Ok(Digests { identity: digest, stored: digest })
}
