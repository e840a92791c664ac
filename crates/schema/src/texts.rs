//! A schema as a registry gives it out, and the one decoder that a process has for it.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock, Mutex, PoisonError, Weak};

use serde::{Deserialize, Serialize};

use crate::decoder::Compiled;
use crate::{Decoder, Encoder, Format, SchemaError, Source};

/// The tables that some reader still has. A worker's tasks mostly read the same schemas.
static IN_USE: LazyLock<Mutex<HashMap<SchemaTexts, Weak<Compiled>>>> =
    LazyLock::new(Mutex::default);

/// A schema as a registry gives it out.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[expect(missing_docs, reason = "they are those of `Source`")]
pub struct SchemaTexts {
    pub format: Format,
    pub text: String,
    pub references: Vec<(String, String)>,
}

impl SchemaTexts {
    /// A schema that refers to no other.
    pub fn new(format: Format, text: &str) -> Self {
        Self { format, text: text.into(), references: Vec::new() }
    }

    pub(crate) fn with_source<T>(&self, work: impl FnOnce(&Source<'_>) -> T) -> T {
        let references = &Vec::from_iter(self.references.iter().map(|it| (&*it.0, &*it.1)));
        work(&Source { format: self.format, text: &self.text, references })
    }

    /// See [`Decoder::compile`]. All readers of equal texts share one.
    pub fn decoder(&self) -> Result<Decoder, SchemaError> {
        let in_use = || IN_USE.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(shared) = in_use().get(self).and_then(Weak::upgrade) {
            return Ok(Decoder(shared));
        }
        let (Decoder(own), mut in_use) = (self.with_source(Decoder::compile)?, in_use());
        in_use.retain(|_, it| it.strong_count() > 0);
        let first = in_use.entry(self.clone()).or_insert_with(|| Arc::downgrade(&own));
        Ok(Decoder(first.upgrade().unwrap_or(own)))
    }

    /// The same for a schema that must also [keep its language's rules](crate::Parsed::check).
    pub fn compile(&self) -> Result<Decoder, SchemaError> {
        self.with_source(|it| it.parse()?.check()).and_then(|()| self.decoder())
    }

    /// See [`Encoder::compile`].
    pub fn encoder(&self, message: &str, id: u32) -> Result<Encoder, SchemaError> {
        self.with_source(|it| Encoder::compile(it, message, id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readers_of_one_schema_share_its_tables() {
        let [first, second, other] = ["Shared", "Shared", "Other"].map(|it| {
            SchemaTexts::new(Format::Protobuf, &format!("message {it} {{}}")).decoder().unwrap()
        });
        assert!(Arc::ptr_eq(&first.0, &second.0) && !Arc::ptr_eq(&first.0, &other.0));
    }
}
