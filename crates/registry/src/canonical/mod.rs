//! When two texts are the same schema. Each client library spells a schema in its own way, and all must get one id.
//!
//! Layout, the order of an object's keys and comments make no difference. Defaults, `doc` and options do.

mod avro;
mod protobuf;

use serde_json::Value;
use tagline_schema::Parsed;

pub use protobuf::proto_text;

use crate::contents::{Digest, Reference, Whole};
use crate::error::{RegistryError, Result};

pub fn digest(text: &str, whole: &Whole, references: &[Reference]) -> Result<Digest> {
    let mut form = match &whole.parsed {
        Parsed::Avro { .. } => {
            let invalid = |error| RegistryError::InvalidSchema(format!("{error}"));
            serde_json::json!({"avro": avro::canonical(text.parse::<Value>().map_err(invalid)?, "")})
        }
        Parsed::Protobuf(file) => serde_json::json!({"protobuf": proto_text(file)}),
        Parsed::Json(schema) => serde_json::json!({"json": schema}),
    };
    let mut references = Vec::from_iter(references.iter().map(|it| (&it.name, &it.subject, it.id)));
    references.sort();
    form["references"] = serde_json::json!(references);
    form.sort_all_objects();
    let hash = ring::digest::digest(&ring::digest::SHA256, form.to_string().as_bytes());
    Ok(*hash.as_ref().first_chunk().expect("it has 32 bytes"))
}
