//! What the join knows of one impression's id, for `GET /api/jobs/billing/impressions/ID`.

use std::ops::RangeInclusive;
use std::time::{Duration, UNIX_EPOCH};

use serde::Serialize;
use tagline_stream::{Packed, Time};

use super::Join;
use crate::events::Id;
use crate::held::Held;
use crate::outcomes::{Cause, Reason};
use crate::version::Version;

/// A broken client can leave millions of clicks on one id.
const LISTED_CLICKS: usize = 100;
const ALL_TIMES: RangeInclusive<Time> = Time::MIN + 1..=Time::MAX;
/// The end of the year 9999, after which times are not written out.
const LAST_DATE: Time = 253_402_300_799_999;

#[derive(Serialize)]
struct Explanation {
    impression_id: Id,
    held: bool,
    /// Null unless it is held.
    impression: Option<Shown>,
    charged: bool,
    /// The click of the latest of `charges` that counts for the impression, if that is known.
    click_id: Option<Packed>,
    /// Those that are remembered. An id has several only if it was used again much later.
    charges: Vec<Charge>,
    waiting_count: u64,
    /// The first of them.
    waiting: Vec<WaitingClick>,
    reach: Reach,
    summary: Vec<String>,
}

#[derive(Serialize)]
struct Shown {
    advertiser: Packed,
    cpc: u64,
    ts: Time,
}

#[derive(Serialize)]
struct Charge {
    /// Null if version 2 charged it.
    click_id: Option<Packed>,
    impression_ts: Time,
}

#[derive(Serialize)]
struct WaitingClick {
    click_id: Id,
    ts: Time,
    /// What its row will say, unless a matching impression comes.
    reason: Reason,
    cause: Option<Cause>,
    /// What is left of its grace. An older impression starts that again.
    grace_left_ms: Time,
    /// Whether the watermark of `impressions` has yet to pass it.
    awaits_watermark: bool,
}

/// The latest `ts` of an impression that may have been dropped or refused, and of one whose charge may have been forgotten.
#[derive(Serialize)]
struct Reach {
    dropped_through: Option<Time>,
    forgotten_through: Option<Time>,
}

impl<V: Version> Join<V> {
    /// An impression that is in the index spares the search of one archive.
    pub(super) fn prefetch_explanation(&mut self, id: &Id) {
        let Some(key) = Packed::new(id) else { return };
        self.waiting.prefetch(id);
        self.charges.iter_mut().for_each(|it| _ = it.prefetch_remembered(&key, ALL_TIMES));
        if self.held.try_prefetch(&key) && self.held.get_held(&key).is_none() {
            self.held.prefetch_archived(&key, ALL_TIMES);
        }
    }

    /// The id's latest impression and its `ts`, wherever that is held.
    fn find_any(&mut self, key: &Packed) -> Option<(Held<V::Charged>, Time)> {
        let (held, expiry) = self.held.get_held(key).or_else(|| {
            let archived = self.held.get_archived(key, ALL_TIMES).into_iter();
            archived.max_by_key(|(held, expiry)| (*expiry, held.is_charged()))
        })?;
        Some((held, expiry - self.expiry_offset))
    }

    /// Rule 1: the times of the charges that count for an impression with this `ts`, or else for any.
    fn times_of_charges(&self, ts: Option<Time>) -> RangeInclusive<Time> {
        let tolerance = self.tolerance();
        ts.map_or(ALL_TIMES, |ts| {
            ts.saturating_sub_unsigned(tolerance)..=ts.saturating_add_unsigned(tolerance)
        })
    }

    /// Gives nothing for an id that no impression can have.
    pub(super) fn explain(&mut self, id: &Id) -> Option<String> {
        let key = Packed::new(id)?;
        let found = self.find_any(&key);
        let times = self.times_of_charges(found.as_ref().map(|it| it.1));
        let forgotten = self.forgotten_through();
        let charges = self.charges.as_mut().map_or(Vec::new(), |charges| {
            // One that is kept only for the margin would not stop its impression from being refused.
            let mut all = charges.remembered(&key, ALL_TIMES);
            all.retain(|&(ts, _)| Some(ts) > forgotten || charges.is_within_horizon(&key, ts, 0));
            all
        });
        let charges =
            charges.into_iter().map(|(impression_ts, click_id)| Charge { click_id, impression_ts });
        let charges = Vec::from_iter(charges);
        let own = charges.iter().rfind(|it| times.contains(&it.impression_ts));
        let (waiting_count, waiting) = self.list_waiting(id);
        let dropped = self.dropped_through();
        let mut explanation = Explanation {
            impression_id: id.clone(),
            held: found.is_some(),
            charged: own.is_some() || found.as_ref().is_some_and(|it| it.0.is_charged()),
            impression: found.map(|(held, ts)| Shown {
                cpc: held.cpc,
                advertiser: held.advertiser,
                ts,
            }),
            click_id: own.and_then(|it| it.click_id.clone()),
            charges,
            waiting_count,
            waiting,
            reach: Reach {
                dropped_through: Some(dropped).filter(|&it| it >= 0),
                forgotten_through: Some(forgotten.unwrap_or(dropped)).filter(|&it| it >= 0),
            },
            summary: Vec::new(),
        };
        explanation.summary = explanation.sentences();
        Some(serde_json::to_string(&explanation).expect("it has only strings for keys"))
    }

    fn list_waiting(&mut self, id: &Id) -> (u64, Vec<WaitingClick>) {
        let (count, clicks) = self.waiting.list(id, LISTED_CLICKS);
        let clicks = clicks.into_iter().filter_map(|click| {
            let (reason, deadline) = (click.reason?, click.deadline(self.skew));
            let is_unmatched = reason == Reason::NoImpression;
            let left = self.deadlines.grace_left(deadline, click.birth);
            Some(WaitingClick {
                cause: click.cause.filter(|_| is_unmatched),
                grace_left_ms: if is_unmatched { left } else { 0 },
                awaits_watermark: is_unmatched && deadline > self.deadlines.watermark(),
                click_id: click.click_id,
                ts: click.ts,
                reason,
            })
        });
        (count, clicks.collect())
    }
}

impl Explanation {
    /// Ids are quoted, with their control characters escaped.
    fn sentences(&self) -> Vec<String> {
        let id = &self.impression_id;
        let mut lines = vec![match &self.impression {
            Some(Shown { advertiser, cpc, ts }) => format!(
                "Impression {id:?} is held. It is for {advertiser:?}, costs {cpc} micros, and is dated {}.",
                date(*ts)
            ),
            None if self.charged => {
                format!("Impression {id:?} is no longer held, but its charge is remembered.")
            }
            None => format!("The job holds no impression {id:?}, and remembers no charge for it."),
        }];
        lines.push(match (&self.click_id, self.reach.dropped_through) {
            (Some(click), _) => format!("It was charged to click {click:?}. Any further click on it is a duplicate."),
            _ if self.charged => "It was charged, to a click that the job does not remember; see `charges`.".into(),
            _ if self.held => "It has not been charged.".into(),
            (None, None) => "No impression has been dropped, so it has not come, or it is in `rejects`.".into(),
            (None, Some(dropped)) => format!(
                "If it is dated after {}, it has not come, or it is in `rejects`. An earlier one may have been dropped{}.",
                date(dropped),
                self.reach.forgotten_through.map_or(", but was not charged".into(), |it| {
                    format!(", and was not charged if it is dated after {}", date(it))
                })
            ),
        });
        let others = self.charges.len().saturating_sub(self.charged.into());
        lines.extend((others > 0).then(|| {
            format!("Its id was also used for other impressions, of which {others} had a charge.")
        }));
        lines.extend(self.waiting.iter().map(WaitingClick::sentence));
        let unlisted = self.waiting_count - self.waiting.len() as u64;
        lines.extend(
            (unlisted > 0).then(|| format!("About {unlisted} more clicks wait behind those.")),
        );
        lines.extend((self.waiting_count == 0).then(|| "No click waits for it.".into()));
        lines
    }
}

impl WaitingClick {
    fn sentence(&self) -> String {
        let click = format!("Click {:?}, dated {},", self.click_id, date(self.ts));
        let wait = format!(
            "for {} more{}",
            humantime::format_duration(Duration::from_secs(self.grace_left_ms as u64 / 1000)),
            if self.awaits_watermark { ", and until later impressions have come" } else { "" }
        );
        match (self.reason, self.cause) {
            (Reason::Duplicate, _) => format!(
                "{click} is a duplicate. Its row in `unbilled` waits for those of earlier clicks."
            ),
            (_, Some(Cause::OutsideAttribution)) => {
                format!(
                    "{click} is too early or too late for the impression. It is held {wait}, and is then unbilled."
                )
            }
            (_, Some(Cause::Expired)) => format!(
                "{click} waits for its impression {wait}. That may have been dropped or refused, so send it again."
            ),
            (_, Some(Cause::NotSeen) | None) => format!("{click} waits for its impression {wait}."),
        }
    }
}

fn date(ms: Time) -> String {
    let time = UNIX_EPOCH + Duration::from_millis(ms.clamp(0, LAST_DATE) as u64);
    humantime::format_rfc3339_seconds(time).to_string()
}
