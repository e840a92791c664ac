//! The outputs' schemas, for the parameter `output-format`. Protobuf numbers the fields in order, so add only at the end.

use serde::Serialize;
use tagline_stream::Sink;
use tagline_stream::schema::Scalar::{Boolean, Int, Long, String};
use tagline_stream::schema::{FlatField, OutputFormat};

/// An output's stream, the name of its records' type, and their fields.
pub struct Output(&'static str, &'static str, &'static [FlatField<'static>]);

pub const CHARGES: Output = Output(
    "charges",
    "Charge",
    &[
        ("click_id", String, false),
        ("impression_id", String, false),
        ("advertiser", String, false),
        ("amount", Long, false),
        ("seq", Long, false),
        ("total", Long, false),
        ("ts", Long, false),
    ],
);
pub const CUTOFFS: Output = Output(
    "cutoffs",
    "Cutoff",
    &[
        ("advertiser", String, false),
        ("budget", Long, false),
        ("seq", Long, false),
        ("total", Long, false),
    ],
);
pub const SPEND: Output = Output(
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
pub const UNBILLED: Output = Output(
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
pub const REJECTS: Output = Output(
    "rejects",
    "Reject",
    &[
        ("stream", String, false),
        ("partition", Int, false),
        ("offset", Long, false),
        ("error", String, false),
    ],
);

impl Output {
    pub fn sink<T: Serialize + 'static>(&self, format: OutputFormat) -> Sink<T> {
        let Self(stream, name, fields) = *self;
        match format.schema(name, fields) {
            Some(schema) => Sink::json(stream).with_schema(schema, name),
            None => Sink::json(stream),
        }
    }
}
