//! A stream's records as people are shown them: Avro, Protobuf and JSON Schema as plain JSON, and all else as it is.

use std::borrow::Cow;

use serde::de::IgnoredAny;
use tagline_batch::{Record, Unframed};
use tagline_schema::{Framed, RecordReader, SchemaId, Schemas};

use crate::{Admin, SchemaClient, SchemaLookupError, SchemaName, Stream};

/// A record's key and value.
pub type KeyAndValue<'a> = [Option<Cow<'a, [u8]>>; 2];

/// Turns one stream's binary records into JSON.
pub struct RecordText {
    client: SchemaClient,
    key_subject: String,
    has_key_subject: Option<bool>,
    schemas: Schemas,
    keys: RecordReader,
    values: RecordReader,
}

impl RecordText {
    /// It asks for schemas with the rights of `admin`.
    pub fn new(admin: Admin, stream: &Stream) -> Self {
        let values = RecordReader::of_values(stream.bare_type.clone(), None);
        Self {
            client: SchemaClient::new(admin).lenient(),
            key_subject: format!("{}-key", stream.name),
            has_key_subject: None,
            schemas: Schemas::default(),
            keys: RecordReader::of_keys(None),
            values,
        }
    }

    /// The same with the rights of this user, if there is one.
    pub fn on_behalf_of(mut self, user: Option<String>) -> Self {
        self.client.user = user;
        self
    }

    /// See [`Schemas::forget_absences`].
    pub fn forget_absences(&mut self) {
        self.schemas.forget_absences();
        self.has_key_subject.take_if(|it| !*it);
    }

    /// Whether the key of a record whose value has no schema may have one. One binary key in 128 would seem to.
    async fn may_have_key_schema(
        &mut self,
        record: &Record<'_>,
    ) -> Result<bool, SchemaLookupError> {
        if record.headers().any(|it| it.0 == Framed::KEY_HEADER) {
            return Ok(true);
        } else if record.key.and_then(Framed::parse).is_none_or(|it| it.schema == SchemaId::Id(0)) {
            return Ok(false);
        } else if self.has_key_subject.is_none() {
            let latest = match self.client.get(SchemaName::Latest(self.key_subject.clone())).await {
                Err(SchemaLookupError::Forbidden) => None,
                latest => latest?,
            };
            self.has_key_subject = Some(latest.is_some());
        }
        Ok(self.has_key_subject == Some(true))
    }

    /// A key or a value that is damaged, or whose schema does not exist, stays as it is.
    pub async fn of<'a>(
        &mut self,
        record: &Record<'a>,
    ) -> Result<KeyAndValue<'a>, SchemaLookupError> {
        let Self { client, schemas, values, .. } = self;
        let [mut key, mut value] = [record.key, record.value].map(|it| it.map(Cow::Borrowed));
        if let Some(bytes) = record.value {
            let read = |it: &mut _| values.value_as_json(it, bytes, record.headers());
            match (client.read(schemas, read).await?, framed_json(bytes)) {
                (Ok(Some(json)), _) => value = Some(json.into()),
                (Ok(None), Some(json)) => value = Some(json.into()),
                (Ok(None) | Err(_), _) if self.may_have_key_schema(record).await? => {}
                (Ok(None) | Err(_), _) => return Ok([key, value]),
            }
        }
        let Self { client, schemas, keys, .. } = self;
        if let Some(bytes) = record.key {
            let read = |it: &mut _| keys.key_as_json(it, bytes, record.headers());
            if let Ok(Some(json)) = client.read(schemas, read).await? {
                key = Some(Unframed::new(&json).whole.to_vec().into());
            } else if let Some(json) = framed_json(bytes) {
                key = Some(json.into());
            }
        }
        Ok([key, value])
    }
}

/// The JSON behind a schema's id, as the serializers for JSON Schema write it. A binary number could pass for
/// digits behind an id, so a JSON number does not count.
fn framed_json(bytes: &[u8]) -> Option<&[u8]> {
    let json = Unframed::new(bytes).whole;
    let is_framed = bytes.first() == Some(&0) && matches!(json, [b'{' | b'[' | b'"', ..]);
    (is_framed && serde_json::from_slice::<IgnoredAny>(json).is_ok()).then_some(json)
}
