//! Rules 1 and 2: each click is charged to its impression, or is unbilled for a reason.

use serde::{Deserialize, Serialize};
use tagline_stream::{Either, Expiring, Out, Packed, Process, Queues, Side, State, Time, Timers};

use crate::events::{Click, Id, Impression};
use crate::repeats::Repeats;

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

/// A click that has not been charged, with its reason as things stand.
#[derive(Serialize, Deserialize)]
struct Waiting {
    click_id: Id,
    ts: Time,
    reason: Reason,
}

pub struct Join {
    attribution: Time,
    /// Kept until *both* watermarks are past the attribution. By then no click that could match is
    /// still waiting, so an impression that is sent again later cannot be charged again.
    held: Expiring<Packed, Held>,
    /// Each impression's clicks whose `unbilled` row is not due, or is behind one that is not.
    waiting: Queues<Id, Waiting>,
    /// These follow the watermark of `impressions` alone.
    deadlines: Timers<Id>,
    repeats: Repeats,
}

impl Join {
    pub fn new(state: &mut State<Id>, attribution: Time) -> Self {
        Self {
            attribution,
            // Every impression goes in here, and `Packed` has its own tests of being read back.
            held: state.expiring("impressions").without_read_back().on_demand(),
            waiting: state.queues("waiting clicks"),
            deadlines: state.timers_on("click deadlines", Side::Left),
            repeats: Repeats::new(state),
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
        let matching = out.time().max(self.deadlines.watermark())..=expiry;
        self.waiting
            .retain(id, |it| !(matching.contains(&it.ts) && charge(id, &mut held, it, out)));
        self.held.insert(&key, &held, expiry);
        if held.charged {
            self.release(id, out);
        }
    }

    fn on_click(&mut self, id: &Id, click_id: Id, out: &mut Out<'_, Outcome>) {
        let mut click = Waiting { click_id, ts: out.time(), reason: Reason::NoImpression };
        let key = pack(id);
        if let Some((mut held, expiry)) = self.held(&key, out)
            && (expiry - self.attribution..=expiry).contains(&click.ts)
            && charge(id, &mut held, &mut click, out)
        {
            return self.held.insert(&key, &held, expiry);
        }
        if click.reason == Reason::NoImpression {
            self.deadlines.set(id, click.ts + 1);
        }
        self.waiting.push(id, click);
        self.release(id, out);
    }

    /// Writes the impression's `unbilled` rows, in order, up to the first that is not due.
    fn release(&mut self, id: &Id, out: &mut Out<'_, Outcome>) {
        let watermark = self.deadlines.watermark();
        let is_due = |it: &Waiting| it.reason == Reason::Duplicate || watermark > it.ts;
        while let Some(Waiting { click_id, ts, reason }) = self.waiting.pop_if(id, is_due) {
            out.emit_at(ts, Either::Right(Unbilled { click_id, impression_id: *id, reason, ts }));
        }
    }
}

fn pack(id: &Id) -> Packed {
    Packed::new(id).expect("an id has 1 to 64 bytes")
}

/// Charges a matching click if it is the impression's first, and says whether it was.
fn charge(id: &Id, held: &mut Held, click: &mut Waiting, out: &mut Out<'_, Outcome>) -> bool {
    if held.charged {
        click.reason = Reason::Duplicate;
        return false;
    }
    held.charged = true;
    let (advertiser, amount) = (held.advertiser.text(), held.cpc);
    let Waiting { click_id, ts, .. } = *click;
    out.emit_at(
        ts,
        Either::Left(Billable { click_id, impression_id: *id, advertiser, amount, ts }),
    );
    true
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
        self.release(id, out);
    }
}
