//! Rules 1 and 2: each click is charged to its impression, or is unbilled for a reason.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tagline_stream::{
    Either, Expiring, Out, Packed, Process, Queues, Side, State, Table, Time, Timers,
};

use crate::events::{Click, Id, Impression};

/// The most rows that one event or timer releases. One call is one commit, so a flood of rows would
/// otherwise all be in memory at once, and the first would wait for the last.
const RELEASE_ROWS: usize = 256;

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

/// A click that has not been charged, with its reason as things stood when it came.
#[derive(Serialize, Deserialize)]
struct Waiting {
    click_id: Id,
    ts: Time,
    reason: Reason,
}

/// Which of the clicks that an impression found waiting are duplicates. Noting this once spares going
/// through them, however many they are.
#[derive(Serialize, Deserialize)]
struct Duplicates {
    /// They are among this many at the front of the queue,
    among: u64,
    /// and have these times.
    times: RangeInclusive<Time>,
}

pub struct Join {
    attribution: Time,
    /// Kept until *both* watermarks are past the attribution. By then no click that could match is
    /// still waiting, so an impression that is sent again later cannot be charged again.
    held: Expiring<Packed, Held>,
    /// Each impression's clicks whose `unbilled` row is not due, or is behind one that is not.
    waiting: Queues<Id, Waiting>,
    /// There are several only if the impression expired and came again.
    duplicates: Table<Id, Vec<Duplicates>>,
    /// These follow the watermark of `impressions` alone.
    deadlines: Timers<Id>,
}

impl Join {
    pub fn new(state: &mut State<Id>, attribution: Time) -> Self {
        Self {
            attribution,
            // Every impression goes in here, and `Packed` has its own tests of being read back.
            held: state.expiring("impressions").without_read_back().on_demand(),
            waiting: state.queues("waiting clicks").on_demand(),
            deadlines: state.timers_on("click deadlines", Side::Left),
            duplicates: state.table("duplicates"),
        }
    }

    /// An impression and its expiry. The watermark decides whether it is still held, so that no
    /// outcome depends on when its memory happens to be freed.
    fn held(&mut self, key: &Packed, out: &Out<'_, Outcome>) -> Option<(Held, Time)> {
        self.held.get(key).filter(|&(_, expiry)| expiry >= out.watermark())
    }

    fn on_impression(&mut self, id: &Id, impression: Impression, out: &mut Out<'_, Outcome>) {
        let key = pack(id);
        if self.held(&key, out).is_some() {
            return;
        }
        let Impression { advertiser, cpc, .. } = impression;
        let mut held = Held { advertiser: pack(&advertiser), cpc, charged: false };
        let expiry = out.time().saturating_add(self.attribution);
        // Rule 6: a click that the watermark has passed stays `no_impression`.
        let times = out.time().max(self.deadlines.watermark())..=expiry;
        if let Some(mut click) = self.waiting.take_first(id, |click| times.contains(&click.ts)) {
            charge(id, &mut held, &mut click, out);
            if let among @ 1.. = self.waiting.len(id) {
                self.duplicates.entry(id).push(Duplicates { among, times });
                self.release(id, out);
            }
        }
        self.held.insert(&key, &held, expiry);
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
        let mut found = self.duplicates.remove(id).unwrap_or_default();
        for row in 1..=RELEASE_ROWS {
            let is_duplicate = |click: &Waiting| {
                click.reason == Reason::Duplicate
                    || found.iter().any(|it| it.times.contains(&click.ts))
            };
            let is_due = |click: &Waiting| is_duplicate(click) || watermark > click.ts;
            let Some(click) = self.waiting.pop_if(id, is_due) else { break };
            let reason =
                if is_duplicate(&click) { Reason::Duplicate } else { Reason::NoImpression };
            let Waiting { click_id, ts, .. } = click;
            out.emit_at(ts, Either::Right(Unbilled { click_id, impression_id: *id, reason, ts }));
            found.iter_mut().for_each(|it| it.among -= 1);
            found.retain(|it| it.among > 0);
            if row == RELEASE_ROWS {
                // This timer is due at once, and goes on from here.
                self.deadlines.set(id, watermark);
            }
        }
        if !found.is_empty() {
            self.duplicates.insert(id, found);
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
        self.waiting.prefetch(id);
    }

    fn prefetch_timer(&mut self, id: &Id, _: Time) {
        self.waiting.prefetch(id);
    }

    fn on_timer(&mut self, id: &Id, out: &mut Out<'_, Outcome>) {
        self.release(id, out);
    }
}
