//! The streams of the billing contract, `docs/billing.md`.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A Kafka topic that the billing job reads or writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Stream {
    Bids,
    Impressions,
    Clicks,
    Budgets,
    /// Only some loads have it.
    Adjustments,
    Charges,
    Cutoffs,
    Spend,
    Unbilled,
    Rejects,
}

impl Stream {
    /// In the order of their discriminants, which index arrays of inputs.
    pub const INPUTS: [Self; 5] =
        [Self::Bids, Self::Impressions, Self::Clicks, Self::Budgets, Self::Adjustments];
    pub const OUTPUTS: [Self; 5] =
        [Self::Charges, Self::Cutoffs, Self::Spend, Self::Unbilled, Self::Rejects];

    /// Whether it is one of the three inputs that have heartbeats, and whose order does not matter.
    pub fn has_events(self) -> bool {
        matches!(self, Self::Bids | Self::Impressions | Self::Clicks)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Bids => "bids",
            Self::Impressions => "impressions",
            Self::Clicks => "clicks",
            Self::Budgets => "budgets",
            Self::Adjustments => "adjustments",
            Self::Charges => "charges",
            Self::Cutoffs => "cutoffs",
            Self::Spend => "spend",
            Self::Unbilled => "unbilled",
            Self::Rejects => "rejects",
        }
    }
}

impl fmt::Display for Stream {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}
