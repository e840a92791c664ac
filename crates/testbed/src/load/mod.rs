//! The traffic of an ad exchange, as a pure function of a seed.
//!
//! Every record of a run, with its partition, offset and due time, follows from a [`Script`]. So
//! senders on any number of machines and the oracle agree without a word between them, and nobody
//! has to remember the 336 million impressions that the job does.

mod event;
mod garbage;
mod script;

use std::time::Duration;

pub(crate) use event::{Advertiser, Advertisers, Click, Encoder, Event, Id, Impression};
pub(crate) use script::Script;

/// The length of a `spend` window.
pub(crate) const WINDOW_MS: i64 = 60_000;

/// What traffic to make, and the job's parameters that its outcomes depend on.
#[derive(Clone, Debug)]
pub(crate) struct Load {
    /// Bids, impressions and clicks a second.
    pub rate: u64,
    pub duration: Duration,
    pub seed: u64,
    pub attribution: Duration,
    pub lateness: Duration,
    pub mess: Mess,
}

/// Departures from the standard load.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub(crate) struct Mess {
    /// Share of clicks that are sent late. As many more overtake their impression, and as many
    /// bids are late
    #[arg(long, default_value_t = 0.0, value_parser = share, value_name = "SHARE")]
    pub late: f64,
    /// Share of clicks that repeat an earlier click's impression
    #[arg(long, default_value_t = 0.0, value_parser = share, value_name = "SHARE")]
    pub duplicates: f64,
    /// Share of clicks on impressions that do not exist
    #[arg(long, default_value_t = 0.0, value_parser = share, value_name = "SHARE")]
    pub orphans: f64,
    /// Malformed records for each click
    #[arg(long, default_value_t = 0.0, value_parser = share, value_name = "SHARE")]
    pub garbage: f64,
}

impl Mess {
    /// Enough of everything for each rule of the contract to be at work.
    pub const SOME: Self = Self { late: 0.02, duplicates: 0.03, orphans: 0.01, garbage: 0.02 };
}

fn share(text: &str) -> Result<f64, &'static str> {
    let share = text.parse().ok().filter(|share| (0.0..=0.25).contains(share));
    share.ok_or("expected a number from 0 to 0.25")
}
