//! A shard's time. Stamps follow from it, and it decided whether producers were refused.

use serde::{Deserialize, Serialize};
use tagline_log::{FieldSince, Stamp};

const MILLISECOND_NS: u64 = 1_000_000;
const MINUTE_NS: u64 = 60_000 * MILLISECOND_NS;
const MAX_STEP_NS: u64 = 30 * MINUTE_NS;
const MAX_OUTAGE_NS: u64 = 24 * 60 * MINUTE_NS;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Clock {
    logged_ns: u64,
    #[serde(with = "FieldSince::<15>")]
    uptime_ns: u64,
    /// The last reading of the wall clocks, if it was not believed.
    #[serde(with = "FieldSince::<15>")]
    doubted_ns: Option<u64>,
    #[serde(with = "FieldSince::<15>")]
    has_gap: bool,
}

impl Clock {
    /// Format 14 stored milliseconds.
    pub fn scale_from_14(&mut self) {
        self.logged_ns *= MILLISECOND_NS;
    }

    pub fn logged_ms(&self) -> u64 {
        self.logged_ns / MILLISECOND_NS
    }

    pub fn uptime_ms(&self) -> u64 {
        self.uptime_ns / MILLISECOND_NS
    }

    pub fn refuses_producers(&self) -> bool {
        self.doubted_ns.is_some()
    }

    pub fn raise_to(&mut self, logged_ms: u64) {
        self.logged_ns = self.logged_ns.max(logged_ms.saturating_mul(MILLISECOND_NS));
    }

    /// Takes a leader's reading as format 15 did, and gives the least stamp that follows from it.
    pub fn advance(&mut self, wall_ns: u64, elapsed_ns: Option<u64>) -> Stamp {
        self.has_gap |= elapsed_ns.is_none() && self.doubted_ns.is_none();
        let elapsed_ns = elapsed_ns.unwrap_or(0);
        self.uptime_ns += elapsed_ns;
        let (expected_ns, is_new) = (self.logged_ns + elapsed_ns, self.logged_ns == 0);
        let may_lead = self.has_gap && wall_ns > expected_ns;
        let limit_ns = if may_lead { MAX_OUTAGE_NS } else { MAX_STEP_NS };
        if is_new || wall_ns.abs_diff(expected_ns) <= limit_ns {
            let fastest_ns = expected_ns + elapsed_ns;
            let may_jump = self.has_gap || is_new || wall_ns <= fastest_ns + MINUTE_NS;
            let target_ns = if may_jump { wall_ns } else { fastest_ns };
            self.set(target_ns.max(expected_ns - elapsed_ns / 10));
        } else {
            (self.logged_ns, self.doubted_ns) = (expected_ns, Some(wall_ns));
        }
        Stamp(self.logged_ns)
    }

    pub fn accept(&mut self, confirmed_ms: u64) {
        let confirmed_ns = confirmed_ms.saturating_mul(MILLISECOND_NS);
        if let Some(wall_ns) = self.doubted_ns.filter(|it| it.abs_diff(confirmed_ns) <= MAX_STEP_NS)
        {
            self.set(wall_ns);
        }
    }

    fn set(&mut self, logged_ns: u64) {
        (self.logged_ns, self.doubted_ns, self.has_gap) = (logged_ns, None, false);
    }

    /// As format 18 stores a clock that has never leapt.
    pub fn in_format_18(self) -> impl Serialize {
        let (steady_ns, wall_ns) = (self.logged_ns, self.logged_ns);
        let (wall_lead_ns, producer_ahead, peak_ns) = (0_u64, None::<()>, 0_u64);
        (self, steady_ns, wall_lead_ns, producer_ahead, wall_ns, peak_ns)
    }
}
