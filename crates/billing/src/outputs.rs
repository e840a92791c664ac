//! The outputs' schemas, for the parameter `output-format`. Protobuf numbers the fields in order, so add only at the end.
//! A field that only an option brings is left out without it, unless a later one is needed.

use serde::Serialize;
use tagline_stream::Sink;
use tagline_stream::schema::Scalar::{Boolean, Int, Long, String, StringMap};
use tagline_stream::schema::{FlatField, OutputFormat};

use crate::ledger::Row;

/// An output's stream, the name of its records' type, and their fields.
pub struct Output<'a>(&'a str, &'a str, &'a [FlatField<'a>]);

/// The sink of `charges`. An adjustment has no `impression_id`, and need have no `click_id`.
pub fn charges(format: OutputFormat, has_fields: bool, has_adjustments: bool) -> Sink<Row> {
    let mut fields = vec![
        ("click_id", String, has_adjustments),
        ("impression_id", String, has_adjustments),
        ("advertiser", String, false),
        ("amount", Long, false),
        ("seq", Long, false),
        ("total", Long, false),
        ("ts", Long, false),
    ];
    if has_fields || has_adjustments {
        fields.push(("fields", StringMap, true));
    }
    if has_adjustments {
        fields.extend([("adjustment_id", String, true), ("note", String, true)]);
    }
    Output("charges", "Charge", &fields).sink(format).keyed_by(Row::advertiser)
}

pub const CUTOFFS: Output<'_> = Output(
    "cutoffs",
    "Cutoff",
    &[
        ("advertiser", String, false),
        ("budget", Long, false),
        ("seq", Long, false),
        ("total", Long, false),
    ],
);
pub const SPEND: Output<'_> = Output(
    "spend",
    "Spend",
    &[
        ("advertiser", String, false),
        ("window_start", Long, false),
        ("bids", Long, false),
        ("impressions", Long, false),
        ("clicks", Long, false),
        ("spend", Long, false),
    ],
);
pub const UNBILLED: Output<'_> = Output(
    "unbilled",
    "Unbilled",
    &[
        ("click_id", String, false),
        ("impression_id", String, false),
        ("reason", String, false),
        ("ts", Long, false),
        ("late", Boolean, true),
        ("cause", String, true),
    ],
);
const REJECT_FIELDS: &[FlatField<'_>] = &[
    ("stream", String, false),
    ("partition", Int, false),
    ("offset", Long, false),
    ("error", String, false),
    ("key", String, true),
    ("value", String, true),
    ("key_base64", String, true),
    ("value_base64", String, true),
    ("truncated", Boolean, true),
];
pub const REJECTS: Output<'_> = Output("rejects", "Reject", REJECT_FIELDS.split_at(4).0);
pub const REJECTS_WITH_VALUES: Output<'_> = Output("rejects", "Reject", REJECT_FIELDS);

impl Output<'_> {
    pub fn sink<T: Serialize + 'static>(&self, format: OutputFormat) -> Sink<T> {
        let Self(stream, name, fields) = *self;
        match format.schema(name, fields) {
            Some(schema) => Sink::json(stream).with_schema(schema, name),
            None => Sink::json(stream),
        }
    }
}
