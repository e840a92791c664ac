//! What billing gives up when the log's disks are short of room.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use tagline_stream::{Data, Expiring, Once, Packed, Shed, Shortage};

use crate::grace::Grace;
use crate::join::ChargedBy;

/// To drop the latest charges costs all impressions of the next `attribution + skew`, so it is not done for less room than this.
const LEAST_USEFUL_BYTES: u64 = 2 << 20;

/// The order in which the join gives up its state.
pub struct RoomPolicy {
    when_full: WhenFull,
    /// Rule 6: for how long an impression is held, and so a charge remembered at the least.
    promised: Duration,
}

impl RoomPolicy {
    pub fn new(when_full: WhenFull, attribution: Duration, grace: Grace) -> Self {
        let promised = attribution.saturating_add(grace.promised());
        Self { when_full, promised }
    }

    /// Gives up only the impressions that are older than was promised, since those are worth less than a replica.
    pub fn give_up_impressions(&self, shortage: &mut Shortage, impressions: &mut dyn Shed) {
        shortage.shed_beyond(self.promised, impressions);
    }

    /// Gives up the impressions and clicks that are older than was promised, and then such charges. Only if there are none, producers are refused and the user
    /// has chosen so, it drops the oldest of all the state. Either raises the floors, so nothing is charged twice.
    ///
    /// The latest charges stay, since only they tell a copy with a later `ts` from a new impression. They go only if they
    /// are most of the state, because no room could be made otherwise.
    pub fn give_up(
        &self,
        shortage: &mut Shortage,
        charges: &mut Option<Once<Packed, ChargedBy>>,
        impressions: &mut Expiring<Packed, impl Data>,
        clicks: &mut dyn Shed,
    ) {
        let mut shed_events =
            |age| shortage.shed_beyond(age, impressions) | shortage.shed_beyond(age, clicks);
        // While age runs, there is always a little to give up. That must not spare the charges.
        if shed_events(self.promised.saturating_add(self.promised / 8)) {
            return;
        }
        let has_forgotten =
            shed_events(self.promised) | shortage.shed_beyond(self.promised, charges);
        if !has_forgotten && shortage.is_full() && self.when_full == WhenFull::Shorten {
            shortage.shed_oldest(&mut [charges, impressions, clicks]);
            let most_bytes = impressions.stored_bytes() + LEAST_USEFUL_BYTES;
            if let Some(charges) = charges.as_mut().filter(|it| it.stored_bytes() > most_bytes) {
                shortage.shed_margin(charges);
            }
        }
    }
}

/// The parameter `when-full`: what happens if even the state that rule 6 promises does not fit.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WhenFull {
    /// Producers are refused, and age stands still.
    Refuse,
    /// The job drops its oldest state.
    Shorten,
}

impl FromStr for WhenFull {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "refuse" => Ok(Self::Refuse),
            "shorten" => Ok(Self::Shorten),
            _ => Err("it is either refuse or shorten"),
        }
    }
}

impl fmt::Display for WhenFull {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Refuse => "refuse",
            Self::Shorten => "shorten",
        })
    }
}
