//! The traffic of an ad exchange, as a pure function of a seed.
//!
//! Every record of a run, with its partition, offset and due time, follows from a [`Script`]. So
//! senders on any number of machines and the oracle agree without a word between them, and nobody
//! has to remember the 336 million impressions that the job does. The exception is a run with mixed
//! producers, whose offsets only the log can tell.

mod event;
mod garbage;
mod habits;
mod script;

use std::time::Duration;

use crate::stream::Stream;
pub(crate) use event::{
    Adjustment, Advertiser, Advertisers, Click, Encoder, Event, Id, Impression,
};
pub(crate) use habits::Habits;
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
    pub params: Params,
    pub mess: Mess,
}

impl Load {
    /// The streams that it sends to.
    pub fn inputs(&self) -> impl Iterator<Item = Stream> + use<> {
        let has_adjustments = self.mess.adjustments > 0.0;
        Stream::INPUTS.into_iter().filter(move |&it| it != Stream::Adjustments || has_adjustments)
    }

    /// Those, and the job's outputs.
    pub fn streams(&self) -> impl Iterator<Item = Stream> + use<> {
        self.inputs().chain(Stream::OUTPUTS)
    }
}

/// The job's parameters of these names. Its `partitioner` must be `murmur2`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Params {
    pub attribution: Duration,
    /// Under `auto`, the part that is promised however full the disks are.
    pub grace: Duration,
    pub is_grace_auto: bool,
    pub skew: Duration,
    pub lateness: Duration,
}

impl Params {
    /// What a job has unless it is told otherwise.
    pub const DEFAULT: Self = Self {
        attribution: Duration::from_secs(600),
        grace: Duration::from_secs(3600),
        is_grace_auto: true,
        skew: Duration::from_secs(5),
        lateness: Duration::from_secs(5),
    };
    /// Short enough for a short run to outlast.
    pub const BENCHMARK: Self = Self {
        attribution: Duration::from_secs(60),
        grace: Duration::from_secs(10),
        is_grace_auto: false,
        ..Self::DEFAULT
    };

    /// The least age at which an impression is let go.
    pub fn holding_time(&self) -> Duration {
        self.attribution + self.grace
    }

    /// How long after an unmatched click a job that keeps up must have written its row.
    pub fn settling_time(&self) -> Duration {
        let grace = if self.is_grace_auto { Duration::from_secs(24 * 3600) } else { self.grace };
        grace + grace / 20 + Duration::from_secs(30)
    }

    /// The impression that a click matches by rule 1.
    pub fn partner(&self, click: &Click) -> Option<Impression> {
        let reach = -(self.skew.as_millis() as i64)..=self.attribution.as_millis() as i64;
        click.impression.filter(|impression| reach.contains(&(click.ts - impression.ts)))
    }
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
    /// Adjustments for each click, of which some repeat and some must be rejected. One budget in ten is then cancelled
    #[arg(long, default_value_t = 0.0, value_parser = share, value_name = "SHARE")]
    pub adjustments: f64,
    /// Send every impression and click to another partition than the job expects
    #[arg(long)]
    pub misplace: bool,
    /// Send each stream of events through six producers with different partitioners, clocks,
    /// delays and ways of writing JSON. Each writes to every partition
    #[arg(long, conflicts_with = "misplace")]
    pub mixed_producers: bool,
}

impl Mess {
    /// Enough of everything for each rule of the contract to be at work.
    pub const SOME: Self = Self {
        late: 0.02,
        duplicates: 0.03,
        orphans: 0.01,
        garbage: 0.02,
        adjustments: 0.0,
        misplace: false,
        mixed_producers: false,
    };
}

fn share(text: &str) -> Result<f64, &'static str> {
    let share = text.parse().ok().filter(|share| (0.0..=0.25).contains(share));
    share.ok_or("expected a number from 0 to 0.25")
}
