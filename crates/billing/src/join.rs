//! Rules 1 and 2: each click is charged to its impression, or is unbilled for a reason.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tagline_stream::{
    AgedTimers, Chores, Either, Expiring, Out, Packed, Process, Side, State, Time, millis,
};

use crate::events::{Click, Id, Impression};
use crate::old_floors::OldFloors;
use crate::waiting_clicks::{Overdue, Waiting, WaitingClicks};

/// The most clicks that one call releases. All that a call does is in memory at once, for one commit.
const RELEASE_CLICKS: usize = 256;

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
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    Duplicate,
    NoImpression,
}

type Outcome = Either<Billable, Unbilled>;

/// An impression. Its `ts` is its expiry less the attribution that the job started with.
#[derive(Serialize, Deserialize)]
pub struct Held {
    advertiser: Packed,
    cpc: u64,
    pub charged: bool,
}

/// The job's parameters of these names.
pub struct Limits {
    pub attribution: Duration,
    pub initial_attribution: Duration,
    pub grace: Duration,
    pub skew: Duration,
}

pub struct Join {
    attribution: Time,
    /// From an impression's `ts` to its expiry. Floors are expiries too, so this never changes.
    expiry_offset: Time,
    grace: Time,
    skew: Time,
    /// Kept for the attribution and the grace, and until *both* watermarks are past the attribution.
    pub held: Expiring<Packed, Held>,
    pub old_floors: OldFloors,
    pub waiting: WaitingClicks,
    /// One for each click that found no impression. These follow the watermark of `impressions` alone.
    deadlines: AgedTimers<Id>,
    /// The ids that may have more clicks to release.
    releases: Chores<Id>,
}

impl Join {
    pub fn new(state: &mut State<Id>, limits: Limits) -> Self {
        let Limits { grace, skew, .. } = limits;
        // An expiry must not saturate, since it stands for the impression's `ts` too.
        let [attribution, expiry_offset] = [limits.attribution, limits.initial_attribution]
            .map(|it| millis(it).min(Time::MAX / 2));
        let deadlines = state.timers_on("click deadlines", Side::Left);
        let held = state.expiring_once("impressions", limits.attribution);
        Self {
            attribution,
            expiry_offset,
            grace: millis(grace),
            skew: millis(skew).min(Time::MAX / 2),
            // Every impression goes in here, and `Packed` has its own tests of being read back.
            held: held.delayed_by(attribution - expiry_offset).without_read_back().on_demand(),
            old_floors: OldFloors::new(state),
            waiting: WaitingClicks::new(state),
            deadlines: state.aged_timers("young clicks", deadlines),
            releases: state.chores("unfinished releases"),
        }
    }

    fn on_impression(&mut self, id: &Id, impression: Impression, out: &mut Out<'_, Outcome>) {
        let (key, expiry) = (pack(id), out.time() + self.expiry_offset);
        // Rule 6: one at or below the floor may have been charged and let go already.
        let is_old = expiry <= self.held.floor() || self.old_floors.cover(&impression, expiry);
        if is_old || self.held.get_held(&key).is_some() {
            return;
        }
        let Impression { advertiser, cpc, steady, .. } = impression;
        let mut held = Held { advertiser: pack(&advertiser), cpc, charged: false };
        if self.waiting.has_any(id) {
            self.match_waiting(id, &mut held, expiry, out);
        }
        self.held.insert_capped(&key, &held, expiry, steady + self.expiry_offset);
    }

    /// Gives the waiting clicks that match this impression their outcomes.
    pub fn match_waiting(
        &mut self,
        id: &Id,
        held: &mut Held,
        expiry: Time,
        out: &mut Out<'_, Outcome>,
    ) {
        let (times, overdue) = (self.click_times(expiry), self.overdue());
        if held.charged {
            self.waiting.mark_duplicates(id, times, overdue);
        } else if let Some(click) = self.waiting.charge_first(id, times, overdue) {
            charge(id, held, click, out);
            self.release_and_rearm(id, out);
        }
    }

    /// Sets the deadline of a click that has waited in another partition.
    pub fn resume_deadline(&mut self, id: &Id, click: &Waiting) {
        self.deadlines.set_moved(id, self.deadline(click), click.birth);
    }

    /// Rule 6: the watermark of `impressions` up to which a click is held.
    fn deadline(&self, click: &Waiting) -> Time {
        click.ts + self.skew + 1
    }

    fn on_click(
        &mut self,
        id: &Id,
        Click { click_id, logged, .. }: Click,
        out: &mut Out<'_, Outcome>,
    ) {
        let (key, ts, reason) = (pack(id), out.time(), Some(Reason::NoImpression));
        let mut click =
            Waiting { click_id, ts, reason, birth: out.birth(), is_late: logged - ts > self.grace };
        match self.held.get_held(&key).filter(|&(_, expiry)| self.click_times(expiry).contains(&ts))
        {
            Some((held, _)) if held.charged => click.reason = Some(Reason::Duplicate),
            Some((mut held, expiry)) => {
                charge(id, &mut held, click, out);
                return self.held.insert_capped(&key, &held, expiry, Time::MIN);
            }
            None => self.deadlines.set(id, self.deadline(&click)),
        }
        self.waiting.push(id, click);
        self.release(id, out);
    }

    /// Rule 1: the times of the clicks that match an impression with this expiry.
    fn click_times(&self, expiry: Time) -> RangeInclusive<Time> {
        let ts = expiry - self.expiry_offset;
        ts - self.skew..=ts + self.attribution
    }

    /// Rule 6: the clicks that are no longer held.
    fn overdue(&self) -> Overdue {
        let ts = self.deadlines.watermark().saturating_sub(self.skew);
        Overdue { ts, birth: self.deadlines.grace_start() }
    }

    /// Writes the impression's `unbilled` rows, in order, up to the first click that is still held. The
    /// reason of any other is final, so it does not matter when this is finished.
    pub fn release(&mut self, id: &Id, out: &mut Out<'_, Outcome>) {
        let overdue = self.overdue();
        for _ in 0..RELEASE_CLICKS {
            let Some(click) = self.waiting.pop_due(id, overdue) else { return };
            if let Waiting { click_id, ts, reason: Some(reason), is_late, .. } = click {
                let late = is_late && reason == Reason::NoImpression;
                let row = Unbilled { click_id, impression_id: id.clone(), reason, ts, late };
                out.emit_at(ts, Either::Right(row));
            }
        }
        self.releases.add(id, Time::MIN);
    }

    /// The same, and sets the deadline of the click that is then first, since that may have fired already:
    /// under a shorter grace, or for version 1, which had no grace and no skew.
    fn release_and_rearm(&mut self, id: &Id, out: &mut Out<'_, Outcome>) {
        self.release(id, out);
        if let Some(click) = self.waiting.first(id) {
            self.deadlines.set_from(id, self.deadline(&click), click.birth);
        }
    }
}

pub fn pack(id: &Id) -> Packed {
    Packed::new(id).expect("an id has 1 to 512 bytes")
}

fn charge(id: &Id, held: &mut Held, click: Waiting, out: &mut Out<'_, Outcome>) {
    held.charged = true;
    let (advertiser, amount) = (held.advertiser.text(), held.cpc);
    let Waiting { click_id, ts, .. } = click;
    out.emit_at(
        ts,
        Either::Left(Billable { click_id, impression_id: id.clone(), advertiser, amount, ts }),
    );
}

impl Process for Join {
    type Key = Id;
    type In = Either<Impression, Click>;
    type Out = Outcome;

    fn on_event(&mut self, id: &Id, event: Self::In, out: &mut Out<'_, Outcome>) {
        match event {
            Either::Left(impression) => self.on_impression(id, impression, out),
            Either::Right(click) => self.on_click(id, click, out),
        }
    }

    fn prefetch(&mut self, id: &Id, _: &Self::In) {
        self.held.prefetch(&pack(id));
    }

    fn on_timer(&mut self, id: &Id, out: &mut Out<'_, Outcome>) {
        self.release_and_rearm(id, out);
    }

    fn on_chore(&mut self, id: &Id, out: &mut Out<'_, Outcome>) {
        self.release_and_rearm(id, out);
    }
}
