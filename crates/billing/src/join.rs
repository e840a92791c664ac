//! Rules 1 and 2: each click is charged to its impression, or is unbilled for a reason.

use serde::{Deserialize, Serialize};
use tagline_stream::{Chores, Either, Expiring, Out, Packed, Process, Side, State, Time, Timers};

use crate::events::{Click, Id, Impression};
use crate::repeats::Repeats;
use crate::waiting::{Waiting, WaitingClicks};

/// The most clicks that one call releases. All that a call does is in memory at once, for one commit.
const RELEASE_CLICKS: usize = 256;

/// A click that is to be charged.
#[derive(Serialize, Deserialize)]
pub struct Billable {
    pub click_id: Id,
    pub impression_id: Id,
    pub advertiser: Id,
    pub amount: u64,
    pub ts: Time,
}

#[derive(Serialize)]
pub struct Unbilled {
    pub click_id: Id,
    pub impression_id: Id,
    pub reason: Reason,
    pub ts: Time,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    Duplicate,
    NoImpression,
}

type Outcome = Either<Billable, Unbilled>;

/// An impression. Its `ts` is its expiry less the attribution.
#[derive(Serialize, Deserialize)]
struct Held {
    advertiser: Packed,
    cpc: u64,
    charged: bool,
}

pub struct Join {
    attribution: Time,
    /// Kept until *both* watermarks are past the attribution. By then no click that could match is
    /// still waiting, so an impression that is sent again later cannot be charged again.
    held: Expiring<Packed, Held>,
    waiting: WaitingClicks,
    /// These follow the watermark of `impressions` alone.
    deadlines: Timers<Id>,
    repeats: Repeats,
    /// The ids that may have more clicks to release, each with the watermark that made them due.
    releases: Chores<Id>,
}

impl Join {
    pub fn new(state: &mut State<Id>, attribution: Time) -> Self {
        Self {
            // An expiry must not saturate, since it stands for the impression's `ts` too.
            attribution: attribution.min(Time::MAX / 2),
            // Every impression goes in here, and `Packed` has its own tests of being read back.
            held: state.expiring("impressions").without_read_back().on_demand(),
            waiting: WaitingClicks::new(state),
            deadlines: state.timers_on("click deadlines", Side::Left),
            repeats: Repeats::new(state),
            releases: state.chores("unfinished releases"),
        }
    }

    /// An impression and its expiry. The watermark decides whether it is still held, so that no
    /// outcome depends on when its memory happens to be freed.
    fn held(&mut self, key: &Packed, out: &Out<'_, Outcome>) -> Option<(Held, Time)> {
        self.held.get(key).filter(|&(_, expiry)| expiry >= out.watermark())
    }

    fn on_impression(&mut self, id: &Id, impression: Impression, out: &mut Out<'_, Outcome>) {
        let Impression { advertiser, cpc, offset, waits_from, .. } = impression;
        let (key, expiry) = (pack(id), out.time().saturating_add(self.attribution));
        let first = self.held(&key, out).map(|(_, expiry)| expiry);
        if let Some(first_waiting) = waits_from {
            // `impressions` leads, so the watermark is that of `clicks`, as it would be unpaced.
            return self.repeats.note(id, (first_waiting, offset), first, out.watermark());
        }
        if self.repeats.judge(id, offset, expiry, first.is_some()) {
            return;
        }
        let mut held = Held { advertiser: pack(&advertiser), cpc, charged: false };
        // Rule 6: a click that the watermark has passed stays `no_impression`.
        let watermark = self.deadlines.watermark();
        if let Some(click) = self.waiting.charge_first(id, out.time().max(watermark)..=expiry) {
            charge(id, &mut held, click, out);
            self.release(id, watermark, out);
        }
        self.held.insert(&key, &held, expiry);
    }

    fn on_click(&mut self, id: &Id, click_id: Id, out: &mut Out<'_, Outcome>) {
        let mut click = Waiting { click_id, ts: out.time(), reason: Some(Reason::NoImpression) };
        let (key, ts, attribution) = (pack(id), click.ts, self.attribution);
        let matches = |&(_, expiry): &(Held, Time)| (expiry - attribution..=expiry).contains(&ts);
        match self.held(&key, out).filter(matches) {
            Some((held, _)) if held.charged => click.reason = Some(Reason::Duplicate),
            Some((mut held, expiry)) => {
                charge(id, &mut held, click, out);
                return self.held.insert(&key, &held, expiry);
            }
            None => self.deadlines.set(id, ts + 1),
        }
        self.waiting.push(id, click);
        self.release(id, self.deadlines.watermark(), out);
    }

    /// Writes the impression's `unbilled` rows, in order, up to the first that is not due at this
    /// watermark. A click's reason is final once it is due, so it does not matter when that is finished.
    fn release(&mut self, id: &Id, watermark: Time, out: &mut Out<'_, Outcome>) {
        for _ in 0..RELEASE_CLICKS {
            let Some(click) = self.waiting.pop_due(id, watermark) else { return };
            if let Waiting { click_id, ts, reason: Some(reason) } = click {
                let row = Unbilled { click_id, impression_id: id.clone(), reason, ts };
                out.emit_at(ts, Either::Right(row));
            }
        }
        self.releases.add(id, watermark);
    }
}

fn pack(id: &Id) -> Packed {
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
            Either::Right(click) => self.on_click(id, click.click_id, out),
        }
    }

    fn prefetch(&mut self, id: &Id, _: &Self::In) {
        self.held.prefetch(&pack(id));
    }

    fn on_timer(&mut self, id: &Id, out: &mut Out<'_, Outcome>) {
        self.release(id, self.deadlines.watermark(), out);
    }

    fn on_chore(&mut self, id: &Id, out: &mut Out<'_, Outcome>) {
        self.release(id, out.time(), out);
    }
}
