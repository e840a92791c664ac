//! Rule 2: what becomes of a click.

use serde::{Deserialize, Serialize};
use tagline_stream::{Either, Time};

use crate::carry::Carried;
use crate::events::Id;
use crate::pending::Second;

pub type Outcome = Either<Change, Unbilled>;

/// What the join tells the ledger.
pub enum Change {
    Match(Match),
    Redating(Redating),
}

impl Change {
    /// The click, if one is to be charged.
    #[inline]
    pub fn billable(&self) -> Option<&Billable> {
        match self {
            Self::Match(it) => Some(&it.billable),
            Self::Redating(_) => None,
        }
    }
}

/// Says that a charge which was dated by the second `from` had been logged by the second `to`.
pub struct Redating {
    pub advertiser: Id,
    pub amount: u64,
    pub from: Second,
    pub to: Second,
}

/// A click that is to be charged, with its impression's carried fields.
pub struct Match {
    pub billable: Billable,
    pub carried: Carried,
    /// By when both had been logged, if the job has adjustments.
    pub second: Option<Second>,
}

/// A click that is to be charged.
#[derive(Serialize, Deserialize)]
pub struct Billable {
    /// The click's id.
    pub click_id: Id,
    /// The id of the impression that it matched.
    pub impression_id: Id,
    /// That impression's advertiser.
    pub advertiser: Id,
    /// That impression's `cpc`, in micros.
    pub amount: u64,
    /// The click's event time.
    pub ts: Time,
}

#[derive(Serialize)]
pub struct Unbilled {
    pub click_id: Id,
    pub impression_id: Id,
    pub reason: Reason,
    pub ts: Time,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub late: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cause: Option<Cause>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    Duplicate,
    NoImpression,
}

/// Why a click has no impression.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    NotSeen,
    /// A matching impression may have been dropped before the click came, or was refused.
    Expired,
    /// The job had an impression with its id, and their times did not fit.
    OutsideAttribution,
}
