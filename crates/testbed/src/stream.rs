//! The nine streams of the billing contract, `docs/billing.md`.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A Kafka topic that the billing job reads or writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Stream {
    Bids,
    Impressions,
    Clicks,
    Budgets,
    Charges,
    Cutoffs,
    Spend,
    Unbilled,
    Rejects,
}

impl Stream {
    /// In the order of their discriminants, which index arrays of inputs.
    pub const INPUTS: [Self; 4] = [Self::Bids, Self::Impressions, Self::Clicks, Self::Budgets];
    pub const OUTPUTS: [Self; 5] =
        [Self::Charges, Self::Cutoffs, Self::Spend, Self::Unbilled, Self::Rejects];

    pub fn all() -> impl Iterator<Item = Self> {
        Self::INPUTS.into_iter().chain(Self::OUTPUTS)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Bids => "bids",
            Self::Impressions => "impressions",
            Self::Clicks => "clicks",
            Self::Budgets => "budgets",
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
