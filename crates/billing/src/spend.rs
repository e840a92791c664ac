//! Rule 5: what each advertiser did in each minute.

use serde::{Deserialize, Serialize};
use tagline_stream::{Time, Window};

use crate::carry::Forwarded;
use crate::events::{Bid, Id};
use crate::outcomes::Billable;

#[derive(Default, Serialize, Deserialize)]
pub struct Counts {
    bids: u64,
    impressions: u64,
    clicks: u64,
    spend: u64,
}

impl Counts {
    pub fn add(&mut self, more: &Self) {
        self.bids += more.bids;
        self.impressions += more.impressions;
        self.clicks += more.clicks;
        self.spend += more.spend;
    }
}

/// One bid, impression or charge, as it counts for its window.
#[derive(Serialize, Deserialize)]
pub struct Activity {
    pub advertiser: Id,
    pub counts: Counts,
}

impl Activity {
    pub fn of_bid(bid: Bid) -> Self {
        Self { advertiser: bid.advertiser, counts: Counts { bids: 1, ..Counts::default() } }
    }

    pub fn of_impression(impression: &impl Forwarded) -> Self {
        let counts = Counts { impressions: 1, ..Counts::default() };
        Self { advertiser: impression.advertiser().clone(), counts }
    }

    pub fn of_charge(click: &Billable) -> Self {
        let counts = Counts { clicks: 1, spend: click.amount, ..Counts::default() };
        Self { advertiser: click.advertiser.clone(), counts }
    }
}

#[derive(Serialize)]
pub struct Spend {
    pub advertiser: Id,
    window_start: Time,
    #[serde(flatten)]
    counts: Counts,
}

impl Spend {
    pub fn of(window: Window<Id, Counts>) -> Self {
        Self { advertiser: window.key, window_start: window.start, counts: window.value }
    }
}
