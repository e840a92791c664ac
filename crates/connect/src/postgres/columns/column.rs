//! What decides how a record's field or key is written to a column.

use tagline_batch::Reading;

/// Postgres has no arrays of more dimensions.
const MAX_DIMENSIONS: u32 = 6;
/// Postgres cuts every name to this length.
pub const MAX_NAME_BYTES: usize = 63;

/// A column that can be written.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Column {
    pub name: String,
    /// Its type in SQL.
    pub type_name: String,
    /// Its type, or that of its elements.
    pub kind: Kind,
    pub is_array: bool,
    pub has_default: bool,
    /// Whether rows are upserted by it.
    pub is_key: bool,
    pub rules: Rules,
    /// Whether it is an identity that is `GENERATED ALWAYS`, which no update may set.
    pub is_fixed: bool,
    /// Its type in SQL, if that rounds what it is given.
    pub rounded_to: Option<String>,
}

/// The types whose text is not always that of the JSON value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Json,
    Timestamptz,
    Timestamp,
    Date,
    Time,
    TimeWithOffset,
    Interval,
    /// A range or a multirange of dates or times.
    TimeRange,
    Bytes,
    Integer,
    /// Any other number.
    Number,
    /// Postgres drops spaces beyond this many characters.
    Varchar(usize),
    /// Postgres drops anything beyond this many bytes.
    Truncating(usize),
    /// A domain of the name `escaped_text`, which takes any string.
    EscapedText,
    Other,
}

/// How values are read. A key must go on naming the row that it did, so a table keeps the rules of the
/// format in which it was begun, until it is converted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rules {
    /// As in format 21, but a `timestamptz` without an offset is in the session's zone. For a key, Connect's
    /// schema is ignored, and a `bytea` gets a record's key byte for byte.
    Format20,
    /// As at present, but a key that is a `timestamp`, a `date` or a `time` loses its offset.
    Format21,
    Present,
}

impl Rules {
    pub fn of_format(format: u32) -> Self {
        match format {
            ..=20 => Self::Format20,
            21 => Self::Format21,
            22.. => Self::Present,
        }
    }
}

impl Kind {
    /// The type `name`.
    pub const NAME: Self = Self::Truncating(MAX_NAME_BYTES);

    /// How it takes the values that only a schema explains.
    pub fn reading(self) -> Reading {
        match self {
            Self::Json => Reading::Plain,
            Self::Integer | Self::Number => Reading::Number,
            Self::Bytes => Reading::Bytes,
            Self::Timestamptz
            | Self::Timestamp
            | Self::Date
            | Self::Time
            | Self::TimeWithOffset
            | Self::Interval => Reading::Time,
            Self::Varchar(_)
            | Self::Truncating(_)
            | Self::EscapedText
            | Self::TimeRange
            | Self::Other => Reading::Text,
        }
    }
}

/// As much of a name as Postgres keeps.
pub fn as_identifier(name: &str) -> &str {
    &name[..name.floor_char_boundary(MAX_NAME_BYTES)]
}

impl Column {
    /// Whether it has this name, in any case and as Postgres cuts it.
    pub fn is_called(&self, name: &str) -> bool {
        let name = as_identifier(name);
        self.name.eq_ignore_ascii_case(name)
            || !name.is_ascii() && self.name.to_lowercase() == name.to_lowercase()
    }

    /// Whether it is about the record, and not one of its fields.
    pub fn is_coordinate(&self) -> bool {
        matches!(self.name.as_str(), "_key" | "_partition" | "_offset" | "_timestamp")
    }

    pub(super) fn is_timestamp(&self) -> bool {
        matches!(self.kind, Kind::Timestamp | Kind::Timestamptz)
    }

    pub(super) fn is_old_key(&self) -> bool {
        self.is_key && self.rules == Rules::Format20
    }

    pub(super) fn dimensions(&self) -> u32 {
        match (self.is_array, self.kind) {
            (false, _) => 0,
            (true, Kind::Json) => 1,
            (true, _) => MAX_DIMENSIONS,
        }
    }
}
