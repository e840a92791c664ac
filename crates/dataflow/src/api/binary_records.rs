//! A source's way with Avro and Protobuf: it finds each record's schema, and gives the decoder JSON or fields.

use tagline_batch::{Field, KeyFormat};
use tagline_schema::{BareType, Column, RecordReader, SchemaId, Schemas, Unread};

use super::intake::Decoder;
use super::source_batch::Decoding;
use crate::message::{LogClocks, Message};

/// The fields of so many columns take no allocation.
const INLINE_FIELDS: usize = 8;

/// Makes an event of one field for each column.
type FieldDecoder<T> = Box<dyn Fn(&[Option<Field<'_>>], &Message<'_>, LogClocks) -> Decoding<T>>;

/// What a source has asked for.
pub(super) struct BinaryOptions<T> {
    pub columns: Option<Vec<Column>>,
    pub decode_fields: Option<FieldDecoder<T>>,
    pub reads_keys: bool,
}

pub(super) struct BinaryRecords<T> {
    values: RecordReader,
    keys: Option<RecordReader>,
    decode_fields: Option<FieldDecoder<T>>,
    column_count: usize,
    json: Vec<u8>,
}

impl<T> BinaryRecords<T> {
    pub fn new(
        BinaryOptions { columns, decode_fields, reads_keys }: BinaryOptions<T>,
        bare: Option<BareType>,
    ) -> Self {
        let column_count = columns.as_ref().map_or(0, Vec::len);
        let (keys, values) = (
            reads_keys.then(|| RecordReader::of_keys(columns.clone())),
            RecordReader::of_values(bare, columns),
        );
        Self { values, keys, decode_fields, column_count, json: Vec::new() }
    }

    /// Decodes a record of any format, or names the schema that it needs first.
    #[inline(always)]
    pub fn decode(
        &mut self,
        schemas: &mut Schemas,
        decode: &mut Decoder<T>,
        message: &Message<'_>,
        clocks: LogClocks,
    ) -> Result<Decoding<T>, SchemaId> {
        let Some(value) = message.value else {
            return self.decode_deletion(schemas, decode, message, clocks);
        };
        let binary = match self.values.identify(schemas, value, message.headers) {
            Ok(None) => return Ok(decode(message, clocks)),
            Ok(Some(binary)) => binary,
            Err(Unread::Bad(reason)) => return Ok(Err(reason)),
            Err(Unread::Wants(id)) => return Err(id),
        };
        if let Some(decode) = &self.decode_fields {
            let (mut few, mut many) = ([None; INLINE_FIELDS], Vec::new());
            let fields = few.get_mut(..self.column_count).unwrap_or_else(|| {
                many.resize(self.column_count, None);
                &mut many
            });
            return Ok(binary.read(fields).and_then(|()| decode(fields, message, clocks)));
        }
        self.json.clear();
        let written = binary.to_json(&mut self.json);
        Ok(written.and_then(|()| decode(&Message { value: Some(&self.json), ..*message }, clocks)))
    }

    /// Only its key says what a deletion is of.
    #[cold]
    fn decode_deletion(
        &mut self,
        schemas: &mut Schemas,
        decode: &mut Decoder<T>,
        message: &Message<'_>,
        clocks: LogClocks,
    ) -> Result<Decoding<T>, SchemaId> {
        let key =
            message.key.filter(|_| KeyFormat::in_headers(message.headers) != Some(KeyFormat::Raw));
        match key
            .zip(self.keys.as_mut())
            .map(|(it, keys)| keys.key_as_json(schemas, it, message.headers))
        {
            Some(Ok(Some(json))) => Ok(decode(&Message { key: Some(&json), ..*message }, clocks)),
            Some(Err(Unread::Wants(id))) => Err(id),
            _ => Ok(decode(message, clocks)),
        }
    }
}
