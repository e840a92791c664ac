//! Turning Avro and Protobuf into the JSON that suits the table's columns. From there on, a record is like any other.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::de::IgnoredAny;
use serde_json::json;
use tagline_batch::{Headers, KeyFormat, Unframed};
use tagline_metadata::{Admin, SchemaClient, SchemaLookupError};
use tagline_schema::{BareType, Column as Wanted, RecordReader, Schemas};
use tokio::time::Instant;

use super::columns::{Column, Kind, MAX_NAME_BYTES};
use crate::sink::{Misfit, Row, Stop};

/// How soon a sink follows its stream to another version of a bare type.
const BARE_TYPE_PERIOD: Duration = Duration::from_secs(1);
/// How much JSON several rows may become at once. A record of a few bytes can stand for megabytes.
const MAX_DECODED_BYTES: usize = 32 << 20;

/// Decodes one stream's records.
pub struct BinaryRows {
    admin: Admin,
    stream: String,
    client: SchemaClient,
    schemas: Schemas,
    /// For the keys that a row does not depend on. They may be any bytes, and must not stop the sink for a schema that may have been lost.
    lenient: (SchemaClient, Schemas),
    bare_type: Option<BareType>,
    /// When the catalog was asked for that, if the answer still holds.
    bare_type_at: Option<Instant>,
    columns: Vec<Column>,
    readers: Readers,
}

struct Readers {
    values: RecordReader,
    /// For the key's columns, and for `_key`.
    keys: RecordReader,
    whole_keys: RecordReader,
}

impl Readers {
    fn new(bare_type: Option<BareType>, columns: &[Column]) -> Self {
        let wanted = |column: &Column| {
            Wanted::named(&column.name)
                .in_any_case()
                .cut_to(MAX_NAME_BYTES)
                .read_as(column.kind.reading())
        };
        let keys = columns.iter().filter(|it| it.is_key).map(wanted).collect();
        Self {
            values: RecordReader::of_values(bare_type, Some(columns.iter().map(wanted).collect())),
            keys: RecordReader::of_keys(Some(keys)),
            whole_keys: RecordReader::of_keys(None),
        }
    }
}

impl BinaryRows {
    pub fn new(admin: Admin, stream: String) -> Self {
        let (client, readers) = (SchemaClient::new(admin.clone()), Readers::new(None, &[]));
        let (schemas, bare_type, bare_type_at, columns) = Default::default();
        let lenient = (client.clone().lenient(), Schemas::default());
        Self { admin, stream, client, schemas, lenient, bare_type, bare_type_at, columns, readers }
    }

    /// Begins a transaction. No record of it is rejected by what was learned before it was logged.
    pub fn begin(&mut self, columns: &[Column]) {
        self.schemas.forget_absences();
        self.lenient.1.forget_absences();
        self.bare_type_at.take_if(|it| self.bare_type.is_none() || it.elapsed() > BARE_TYPE_PERIOD);
        if self.columns != columns {
            self.columns = columns.into();
            self.readers = Readers::new(self.bare_type.clone(), columns);
        }
    }

    /// The rows with JSON in place of all that has a schema. It fails, and finds no misfit, if the registry cannot tell.
    /// Rows that become too much together count as a misfit, so that they are tried in halves.
    pub async fn decode<'r>(
        &mut self,
        rows: &'r [Row],
    ) -> Result<Result<Cow<'r, [Row]>, Misfit>, Stop> {
        let (mut decoded, mut bytes) = (Cow::Borrowed(rows), 0);
        for (at, row) in rows.iter().enumerate().filter(|it| may_be_binary(it.1)) {
            if self.bare_type_at.is_none() && row.value.as_deref().is_some_and(may_be_bare) {
                self.learn_bare_type().await?;
            }
            match self.decode_row(row).await.map_err(|it| Stop::Failed(it.to_string()))? {
                Ok(row) => decoded.to_mut()[at] = row,
                Err(reason) => return Ok(Err(Misfit(reason))),
            }
            let Row { key, value, shown_key, .. } = &decoded[at];
            bytes += [key, value, shown_key].into_iter().flatten().map(Bytes::len).sum::<usize>();
            if bytes > MAX_DECODED_BYTES && rows.len() > 1 {
                return Ok(Err(Misfit("they are too large to be written together".into())));
            }
        }
        Ok(Ok(decoded))
    }

    async fn learn_bare_type(&mut self) -> Result<(), Stop> {
        let catalog = self.admin.catalog().await.map_err(|it| Stop::Failed(it.to_string()))?;
        let bare_type = catalog.stream(&self.stream).and_then(|it| it.bare_type.clone());
        if bare_type != self.bare_type {
            self.readers = Readers::new(bare_type.clone(), &self.columns);
        }
        (self.bare_type, self.bare_type_at) = (bare_type, Some(Instant::now()));
        Ok(())
    }

    async fn decode_row(&mut self, row: &Row) -> Result<Result<Row, String>, SchemaLookupError> {
        let Self { client, schemas, lenient, columns, readers, .. } = self;
        let (headers, mut decoded) = (Headers::from_bytes(&row.headers), row.clone());
        decoded.is_decoded = true;
        let mut has_json_value = false;
        if let Some(value) = &row.value {
            match client
                .read(schemas, |it| readers.values.value_as_json(it, value, headers))
                .await?
            {
                Ok(Some(json)) => decoded.value = Some(json.into()),
                Ok(None) => has_json_value = true,
                Err(reason) => return Ok(Err(reason)),
            }
        }
        let Some(key) = row.key.as_ref().filter(|_| row.key_format != Some(KeyFormat::Raw)) else {
            return Ok(Ok(decoded));
        };
        let shown = columns.iter().find(|it| it.name == "_key");
        if shown.is_some_and(|it| it.kind != Kind::Bytes)
            && let Ok(Some(json)) = lenient
                .0
                .read(&mut lenient.1, |it| readers.whole_keys.key_as_json(it, key, headers))
                .await?
        {
            let json = Unframed::new(&json).whole;
            let text =
                serde_json::from_slice(json).map_or_else(|_| json.to_vec(), String::into_bytes);
            decoded.shown_key = Some(text.into());
        }
        let mut key_columns = columns.iter().filter(|it| it.is_key && !it.is_coordinate());
        let is_needed = readers.keys.identify(schemas, key, headers).is_err()
            && !decoded.value.as_deref().is_some_and(|it| has_fields(it, key_columns.clone()));
        let (client, schemas) =
            if is_needed { (client, schemas) } else { (&mut lenient.0, &mut lenient.1) };
        // Any bytes may begin as a frame does, and beside JSON they need not wait for the registry.
        if let Some(first) = key_columns.next()
            && !(first.kind == Kind::Bytes && has_json_value)
            && let Ok(Some(json)) =
                client.read(schemas, |it| readers.keys.key_as_json(it, key, headers)).await?
        {
            let object = match Unframed::new(&json).whole {
                b"{}" if first.kind == Kind::Bytes => return Ok(Ok(decoded)),
                [b'{', ..] => json,
                _ if key_columns.next().is_some() => return Ok(Ok(decoded)),
                only => [format!("{{{}:", json!(first.name)).as_bytes(), only, b"}"].concat(),
            };
            decoded.shown_key.get_or_insert_with(|| key.clone());
            (decoded.key, decoded.key_format) = (Some(Bytes::from(object)), None);
        }
        Ok(Ok(decoded))
    }
}

/// Whether a value has all of these columns, so that the row does not depend on its key.
fn has_fields<'c>(value: &[u8], mut columns: impl Iterator<Item = &'c Column>) -> bool {
    let fields =
        serde_json::from_slice::<BTreeMap<String, IgnoredAny>>(Unframed::new(value).json());
    fields.is_ok_and(|fields| columns.all(|column| fields.keys().any(|it| column.is_called(it))))
}

fn may_be_binary(row: &Row) -> bool {
    !row.is_decoded
        && (!row.headers.is_empty()
            || matches!(row.key.as_deref(), Some([0 | 1, ..]))
            || row.value.as_deref().is_some_and(|it| !it.starts_with(b"{")))
}

fn may_be_bare(value: &[u8]) -> bool {
    !matches!(value, [0 | 1 | b'{', ..])
}
