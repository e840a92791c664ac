//! Why a record cannot be read, and the limits on one.

/// How deeply a record's values may be nested.
pub const MAX_DEPTH: u8 = 100;
/// The longest JSON of one record, or of all that is read of it.
pub const MAX_JSON_BYTES: usize = 64 << 20;

/// A fault of the record itself: the same bytes and schema always give the same one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages describe each")]
pub enum DecodeError {
    #[error("the record is cut short, or was not written with its schema")]
    Malformed,
    #[error("bytes follow the record, so it was not written with its schema")]
    TrailingBytes,
    #[error("field number {0} has another type than in the schema")]
    WireType(u32),
    #[error("the record names a union's branch or an enum's symbol that its schema lacks")]
    NoSuchChoice,
    #[error("the record names a message that its Protobuf schema lacks")]
    NoSuchMessage,
    #[error("a string is not UTF-8")]
    NotUtf8,
    #[error("a date, time, decimal or UUID is out of range")]
    OutOfRange,
    #[error("the value has no fields, since it is not a record or a message")]
    NoFields,
    #[error("the value is not JSON, although its schema is a JSON Schema")]
    NotJson,
    #[error("values are nested over {MAX_DEPTH} deep")]
    TooDeep,
    #[error("the record has far more values than bytes")]
    TooManyValues,
    #[error("the record would take over {} MiB as JSON, or thousands of times its size", MAX_JSON_BYTES >> 20)]
    TooLarge,
}
