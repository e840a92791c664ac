//! Rules 1 and 2: each click is charged to its impression, or is unbilled for a reason.

use serde::{Deserialize, Serialize};
use tagline_stream::{Either, Expiring, Out, Packed, Process, Queues, Side, State, Time, Timers};

use crate::events::{Click, Id, Impression};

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
    /// The expiry of the impression that had the same id before, if that was still held.
    previous: Option<Time>,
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
    /// Impressions whose id has been used again, by that id and their expiry. Their own clicks may still
    /// come, if `clicks` is behind.
    superseded: Expiring<(Packed, Time), Held>,
    /// Each impression's clicks whose `unbilled` row is not due, or is behind one that is not.
    waiting: Queues<Id, Waiting>,
    /// These follow the watermark of `impressions` alone.
    deadlines: Timers<Id>,
}

impl Join {
    pub fn new(state: &mut State<Id>, attribution: Time) -> Self {
        Self {
            attribution,
            // Every impression goes in here, and `Packed` has its own tests of being read back.
            held: state.expiring("impressions").without_read_back().on_demand(),
            waiting: state.queues("waiting clicks"),
            deadlines: state.timers_on("click deadlines", Side::Left),
            superseded: state.expiring("superseded impressions"),
        }
    }

    /// The first impression with this id that is held and matches a click, its expiry, and whether it
    /// is the id's latest.
    fn matching(&mut self, key: &Packed, ts: Time) -> Option<(Held, Time, bool)> {
        let (mut held, mut expiry) = self.held.get(key)?;
        let mut is_latest = true;
        while let Some(previous) = held.previous.filter(|&previous| previous >= ts)
            && let Some(earlier) = self.superseded.get(&(key.clone(), previous))
        {
            ((held, expiry), is_latest) = (earlier, false);
        }
        (expiry - self.attribution..=expiry).contains(&ts).then_some((held, expiry, is_latest))
    }

    fn on_impression(&mut self, id: &Id, impression: Impression, out: &mut Out<'_, Outcome>) {
        let (key, expiry) = (pack(id), out.time().saturating_add(self.attribution));
        let mut previous = None;
        if let Some((first, its_expiry)) = self.held.get(&key) {
            // Whether this is a repeat is settled by `impressions` alone. How far `clicks` has come
            // when an impression is handled depends on pacing, and so on memory.
            if its_expiry >= expiry.min(self.deadlines.watermark()) {
                return;
            }
            self.superseded.insert(&(key.clone(), its_expiry), &first, its_expiry);
            previous = Some(its_expiry);
        }
        let Impression { advertiser, cpc, .. } = impression;
        let mut held = Held { advertiser: pack(&advertiser), cpc, charged: false, previous };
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
        if let Some((mut held, expiry, is_latest)) = self.matching(&key, click.ts)
            && charge(id, &mut held, &mut click, out)
        {
            return match is_latest {
                true => self.held.insert(&key, &held, expiry),
                false => self.superseded.insert(&(key, expiry), &held, expiry),
            };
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
