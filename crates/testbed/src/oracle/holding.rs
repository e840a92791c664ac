//! Rule 6: whether a job may have let go of one of a matching pair before the other came.
//!
//! That takes both age and a watermark. Ages are those that the script planned, and not those that
//! came about: a fault that holds records up is no excuse, since age leaves out the log's outages.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};

use super::clicks::Sent;
use super::watermarks::{NONE, Watermarks};
use super::windows::window_of;
use super::{CLOCK_ERROR, Violation, require};
use crate::load::{Click, Id, Impression, Params};
use crate::stream::Stream;

pub(super) struct Holding {
    params: Params,
    skew_ms: i64,
    /// The Unix time of the run's start.
    start_ms: i64,
    /// The watermark that each impression and click met, if it was high enough to matter.
    impressions_met: FxHashMap<u64, i64>,
    clicks_met: FxHashMap<Id, i64>,
    /// The clicks that are known to have been logged within `grace` of their `ts`.
    prompt_clicks: FxHashSet<Id>,
}

/// A `no_impression` row.
pub(super) struct Unmatched {
    pub sent: Sent,
    pub is_marked_late: bool,
    /// Whether it was read before a matching impression was played. That one will meet a watermark
    /// at least as high as the one that the row was checked against.
    pub preceded_impression: bool,
}

impl Holding {
    pub fn new(params: Params, start_ms: i64) -> Self {
        Self {
            params,
            skew_ms: params.skew.as_millis() as i64,
            start_ms,
            impressions_met: FxHashMap::default(),
            clicks_met: FxHashMap::default(),
            prompt_clicks: FxHashSet::default(),
        }
    }

    pub fn impression_logged(&mut self, impression: &Impression, watermark: i64) {
        if watermark > impression.ts || window_of(watermark) > impression.ts - self.skew_ms {
            self.impressions_met.insert(impression.number, watermark);
        }
    }

    pub fn click_logged(&mut self, click: &Click, watermark: i64) {
        if watermark > click.ts {
            self.clicks_met.insert(click.id, watermark);
        }
    }

    pub fn click_acknowledged(&mut self, click: &Click, at: Duration) {
        if self.since(click.ts, at + CLOCK_ERROR) <= self.params.grace {
            self.prompt_clicks.insert(click.id);
        }
    }

    /// The highest watermark that a click or its impression met. Windows below it may have closed.
    pub fn watermark_met(&self, click: &Click) -> i64 {
        let of_impression = click.impression.map_or(NONE, |it| self.met_by_impression(&it));
        self.met_by_click(click).max(of_impression)
    }

    pub fn forget(&mut self, click: &Click) {
        self.clicks_met.remove(&click.id);
        self.prompt_clicks.remove(&click.id);
    }

    /// Objects if a `no_impression` row that was read `at` that time came too soon.
    pub fn check_wait(
        &self,
        Sent { click, own_partition, .. }: &Sent,
        at: Duration,
        watermarks: &Watermarks,
    ) -> Result<(), Violation> {
        let is_old = at + CLOCK_ERROR > click.due + self.params.grace;
        require!(is_old, Outcome, "it was due at {:.3?}, and not held for grace", click.due);
        let watermark = watermarks.of(Stream::Impressions, *own_partition);
        require!(watermark > click.ts + self.skew_ms, Outcome, "the watermark has not passed it");
        Ok(())
    }

    /// Judges a `no_impression` row, once the places of its click and impression are known.
    pub fn check_unmatched(&self, row: &Unmatched) -> Result<(), Violation> {
        let Unmatched { ref sent, is_marked_late, preceded_impression } = *row;
        let click = &sent.click;
        let is_late = self.since(click.ts, click.due) > self.params.grace + CLOCK_ERROR;
        require!(is_marked_late || !is_late, Outcome, "click {} is not marked late", click.id);
        let is_prompt = self.prompt_clicks.contains(&click.id);
        require!(!(is_marked_late && is_prompt), Outcome, "click {} was not late", click.id);
        let Some(impression) = self.params.partner(click) else { return Ok(()) };

        // Nobody outside knows how far the id's own partition had come when a forwarded event did.
        let in_own = |partition, met| if partition == sent.own_partition { met } else { i64::MAX };
        let impression_met = in_own(sent.impression_partition, self.met_by_impression(&impression));
        let click_met = in_own(sent.partition, self.met_by_click(click));
        let expiry = impression.ts + self.params.attribution.as_millis() as i64;
        let is_excused = self.is_too_early(click, &impression)
            && (preceded_impression || impression_met > click.ts + self.skew_ms)
            || self.is_too_late(click, &impression) && click_met > expiry
            || self.is_too_old_to_hold(&impression);
        require!(
            is_excused,
            Outcome,
            "{sent:?} is no_impression, although the job had to hold each for the other"
        );
        Ok(())
    }

    /// Whether it may rightly come to be `no_impression`, whatever the watermarks do.
    pub fn may_stay_unmatched(&self, click: &Click) -> bool {
        self.params.partner(click).is_none_or(|it| {
            self.is_too_early(click, &it)
                || self.is_too_late(click, &it)
                || self.is_too_old_to_hold(&it)
        })
    }

    fn is_too_early(&self, click: &Click, impression: &Impression) -> bool {
        impression.due > click.due + self.params.grace
    }

    fn is_too_late(&self, click: &Click, impression: &Impression) -> bool {
        click.due > impression.due + self.params.holding_time()
    }

    /// Whether an impression with a later `ts` can have been let go before this one came.
    fn is_too_old_to_hold(&self, impression: &Impression) -> bool {
        self.since(impression.ts, impression.due) > self.params.holding_time()
    }

    fn met_by_impression(&self, impression: &Impression) -> i64 {
        self.impressions_met.get(&impression.number).copied().unwrap_or(NONE)
    }

    fn met_by_click(&self, click: &Click) -> i64 {
        self.clicks_met.get(&click.id).copied().unwrap_or(NONE)
    }

    /// How long after `ts` this time of the run is.
    fn since(&self, ts: i64, time: Duration) -> Duration {
        Duration::from_millis((self.start_ms + time.as_millis() as i64 - ts).max(0) as u64)
    }
}
