//! The rows of the five output streams.

use std::borrow::Cow;

use serde::Deserialize;

use super::{Rule, Violation, require};

#[derive(Deserialize)]
pub(super) struct Charge<'a> {
    #[serde(borrow)]
    pub click_id: Cow<'a, str>,
    #[serde(borrow)]
    pub impression_id: Cow<'a, str>,
    #[serde(borrow)]
    pub advertiser: Cow<'a, str>,
    pub amount: u64,
    pub seq: u64,
    pub total: u64,
    pub ts: i64,
}

/// A row of `charges` that an adjustment has made.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Adjusted {
    pub adjustment_id: String,
    pub advertiser: String,
    pub amount: i64,
    pub seq: u64,
    pub total: u64,
    pub ts: i64,
    pub note: String,
}

#[derive(Deserialize)]
pub(super) struct Cutoff {
    pub advertiser: String,
    pub budget: u64,
    pub seq: u64,
    pub total: u64,
}

#[derive(Deserialize)]
pub(super) struct Spend {
    pub advertiser: String,
    pub window_start: i64,
    pub bids: u64,
    pub impressions: u64,
    pub clicks: u64,
    pub spend: u64,
}

#[derive(Deserialize)]
pub(super) struct Unbilled {
    pub click_id: String,
    pub impression_id: String,
    pub reason: Reason,
    #[serde(default)]
    pub late: bool,
    pub ts: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Reason {
    Duplicate,
    NoImpression,
}

#[derive(Deserialize)]
pub(super) struct Reject {
    pub stream: String,
    pub partition: u32,
    pub offset: u64,
    pub error: String,
}

pub(super) fn parse<'a, Row: Deserialize<'a>>(value: &'a [u8]) -> Result<Row, Violation> {
    // Serde would also take the fields as an array.
    require!(value.trim_ascii_start().starts_with(b"{"), Format, "the row is not an object");
    serde_json::from_slice(value)
        .map_err(|it| Violation { rule: Rule::Format, what: it.to_string() })
}
