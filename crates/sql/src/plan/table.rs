//! What `CREATE TABLE` says of a stream.

use serde::{Deserialize, Serialize};
use tagline_batch::KeyFormat;
use tagline_log::format::VariantSince;
use tagline_stream::schema::OutputFormat;

use crate::expr::Expr;
use crate::names::is_same_name;
use crate::value::Type;
use crate::value::json::Field;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Table {
    pub stream: String,
    pub idle_timeout_ms: Option<u64>,
    pub columns: Vec<(Field, Origin)>,
    /// The column that has each row's time, and how far rows may be out of order.
    pub watermark: Option<(usize, i64)>,
    /// With one, a record replaces the row of its key, and a null value deletes that.
    pub primary_key: Vec<usize>,
    /// Whether its records are Debezium's change events. It then has a primary key. Only the third version of plans stores this.
    #[serde(skip)]
    pub is_debezium: bool,
    /// What is declared for a key of one column. Only the second version of plans stores it.
    #[serde(skip)]
    pub key_format: Option<KeyFormat>,
    /// Whether one may have been declared, but the plan is of the first version.
    #[serde(skip)]
    pub has_lost_key_format: bool,
    /// Whether Connect's schema is ignored, because the plan is of the first version and has made keys without it.
    #[serde(skip)]
    pub ignores_schema: bool,
    /// What its options say. Only a query that writes it goes by these, and its job has the formats as parameters.
    #[serde(skip)]
    pub format: OutputFormat,
    #[serde(skip)]
    pub key_encoding: OutputFormat,
    /// A job has the offsets that this comes to as a parameter.
    #[serde(skip)]
    pub startup: crate::Startup,
}

impl Table {
    /// Whether it has a column that a change event of Debezium's would fill with a row.
    pub fn describes_change_events(&self) -> bool {
        self.columns
            .iter()
            .any(|it| ["before", "after"].iter().any(|name| is_same_name(&it.0.name, name)))
    }

    /// Whether the two say the same of their stream, as far as both queries need it. Releases differ in the functions and
    /// types that they give a computed column, so that must only have the same name and operands.
    pub fn is_declared_like(&self, other: &Self) -> bool {
        let is_alike = |(one, other): (&(Field, Origin), &(Field, Origin))| {
            let is_time = |it: &Field| matches!(it.ty, Type::Date | Type::Timestamp);
            one.0.name == other.0.name
                && match (&one.1, &other.1) {
                    (Origin::Computed(one), Origin::Computed(other)) => {
                        one.columns() == other.columns()
                    }
                    (Origin::Unused, Origin::Unused) if is_time(&one.0) => is_time(&other.0),
                    (Origin::Unused, _) | (_, Origin::Unused) => one.0 == other.0,
                    _ => one == other,
                }
        };
        let rest = |it: &Self| (it.idle_timeout_ms, it.watermark, it.columns.len());
        (&self.stream, &self.primary_key, rest(self))
            == (&other.stream, &other.primary_key, rest(other))
            && self.columns.iter().zip(&other.columns).all(is_alike)
    }

    /// Whether the keys that are written to it are bare values, and not JSON objects.
    pub fn has_raw_keys(&self) -> bool {
        self.primary_key.len() == 1 && self.key_format != Some(KeyFormat::Json)
    }
}

/// Where a column's values come from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Origin {
    Field,
    /// From the columns before it.
    Computed(Expr),
    /// The time at which the record was logged.
    Logged,
    /// The query does not need it, so it is null.
    Unused,
    /// The number of the record's partition.
    Partition {
        /// It is added, to tell the partitions of different scans apart.
        base: i64,
    },
    /// The record's offset.
    #[serde(with = "VariantSince::<21>")]
    Offset(()),
}
