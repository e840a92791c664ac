//! The greatest expiry that a map has let go, by which its user can refuse old input that comes again.
//!
//! Each entry *offers* the floor its expiry, or less if that is capped. The offer is taken once the entry
//! is old enough and the watermark has passed it. Entries go only when the floor has reached them, so
//! every entry that is gone is at or below it, and no wrong clock can lift it above a cap.
//!
//! Entries may be on disk or only in the log by then. So the best offers of each period of age are kept
//! in a small table. A period starts as a single birth, and is merged with its neighbours as it gets older. Its length
//! thus follows the age of its entries, and suits any grace that the job is given later.

use std::any::Any;
use std::cell::RefCell;
use std::rc::Rc;

use serde::{Deserialize, Serialize};

use super::{BlockStore, Shed, ShedScope, Table};
use crate::encoding::Time;

/// A period is at most one such part of its entries' age, and they are held longer by as much.
const PERIODS: Time = 64;

/// The last age of a period, and whether the offer is below its entry's expiry.
pub type OfferKey = (Time, bool);

/// Where the [upper floor](Floor::upper) is kept. No period ends then, so it never falls due.
const UPPER_KEY: OfferKey = (Time::MAX, false);
/// The same for [how far a margin is missing](Floor::unguarded).
const UNGUARDED_KEY: OfferKey = (Time::MAX - 1, false);

/// How far a floor stays below the offers that it has taken.
pub(crate) struct Margin {
    pub length: Time,
    /// There is no margin until this says so, since earlier formats know no upper floor.
    pub is_allowed: Box<dyn Fn() -> bool>,
}

/// How far the entries of one period may raise the floor.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Offer {
    expiry: Time,
    /// How far below that the offer is.
    excess: u64,
}

impl Offer {
    /// A period's caps are much alike, so the best of those is the one that is passed first.
    fn is_better_than(self, other: Self, is_capped: bool) -> bool {
        if is_capped { self.expiry < other.expiry } else { self.expiry > other.expiry }
    }
}

/// Raises the floor of one store as its entries' offers fall due.
pub struct Floor {
    arena: Rc<RefCell<BlockStore>>,
    /// The offers that have not been taken.
    pub offers: Table<OfferKey, Offer>,
    pub(crate) margin: Option<Margin>,
    /// No offer becomes old enough until the cutoff's birth is above this.
    next_born: Time,
    /// None that is old enough is passed until the watermark is above this.
    next_expiry: Time,
    /// The birth of the last entry that was not capped, and an expiry that its period has been offered.
    last_offer: Option<(Time, Time)>,
}

impl Floor {
    /// One with no offers yet.
    pub fn new(arena: Rc<RefCell<BlockStore>>) -> Self {
        Self {
            arena,
            offers: Table::new(),
            margin: None,
            next_born: Time::MIN,
            next_expiry: Time::MIN,
            last_offer: None,
        }
    }

    /// Has a rescale's new task take on all of its parents' offers, since they name no keys. Each argument is a
    /// `RefCell` of a floor.
    pub fn inherit<'a>(own: &'a dyn Any, parents: &[&'a dyn Any]) {
        let floor = |it| <dyn Any>::downcast_ref::<RefCell<Self>>(it).expect("it is a floor");
        let mut own = floor(own).borrow_mut();
        for &parent in parents {
            floor(parent).borrow().offers.for_each(|key, &offer| own.add(key, offer));
        }
    }

    /// The highest that the offers which have not been taken will raise the floor.
    pub(crate) fn greatest_offer(&self) -> Time {
        let mut greatest = Time::MIN;
        self.offers.for_each(|_, offer| {
            greatest = greatest.max(offer.expiry.saturating_sub_unsigned(offer.excess));
        });
        greatest
    }

    /// The greatest offer that was taken while there was a margin. It is stored, so a change of the margin does not move it.
    pub(crate) fn upper(&mut self) -> Time {
        self.offers.get(&UPPER_KEY).map_or(Time::MIN, |it| it.expiry)
    }

    pub(crate) fn raise_upper(&mut self, expiry: Time) {
        self.add(UPPER_KEY, Offer { expiry, excess: 0 });
    }

    /// The latest time that is within the margin of an entry which was dropped without one.
    pub(crate) fn unguarded(&mut self) -> Time {
        self.offers.get(&UNGUARDED_KEY).map_or(Time::MIN, |it| it.expiry)
    }

    pub(crate) fn raise_unguarded(&mut self, expiry: Time) {
        self.add(UNGUARDED_KEY, Offer { expiry, excess: 0 });
    }

    /// Notes an entry that may raise the floor to its expiry, but not above `cap`.
    #[inline]
    pub fn offer(&mut self, born: Time, expiry: Time, cap: Time) {
        if cap >= expiry && self.last_offer.is_some_and(|last| last.0 == born && expiry <= last.1) {
            return;
        }
        let (offered, is_capped) = (expiry.min(cap), cap < expiry);
        // One that is below the floor cannot raise it, but its offer tells how old the oldest entry is.
        if is_capped && offered < self.arena.borrow().cutoff().expiry || expiry == Time::MAX {
            return;
        }
        if !is_capped {
            self.last_offer = Some((born, expiry));
        }
        if self.offers.get(&(born, is_capped)).is_none() {
            self.merge_periods(born);
        }
        self.add((born, is_capped), Offer { expiry, excess: expiry.abs_diff(offered) });
    }

    /// The same for an entry that was born some time before `now`. Its offer goes straight to the period that suits it.
    pub(crate) fn offer_old(&mut self, born: Time, now: Time, expiry: Time, cap: Time) {
        let (offered, is_capped) = (expiry.min(cap), cap < expiry);
        let end = period_end(born, now.max(born), self.arena.borrow().least_age());
        if expiry < Time::MAX && (!is_capped || offered >= self.arena.borrow().cutoff().expiry) {
            self.add((end, is_capped), Offer { expiry, excess: expiry.abs_diff(offered) });
        }
    }

    fn add(&mut self, key: OfferKey, offer: Offer) {
        if self.offers.get(&key).is_none_or(|old| offer.is_better_than(*old, key.1)) {
            self.offers.insert(&key, offer);
            self.next_born = self.next_born.min(key.0);
        }
    }

    /// Gives each offer the period that suits it once an entry is born at `now`. Lengths are powers of two, so each
    /// period lies within one of the next length.
    fn merge_periods(&mut self, now: Time) {
        let (least_age, mut moves) = (self.arena.borrow().least_age(), Vec::new());
        self.offers.for_each(|key, &offer| {
            let end = period_end(key.0, now, least_age);
            moves.extend((end != key.0 && key < UNGUARDED_KEY).then_some((key, end, offer)));
        });
        moves.iter().for_each(|(key, ..)| _ = self.offers.remove(key));
        moves.into_iter().for_each(|(key, end, offer)| self.add((end, key.1), offer));
    }

    /// Takes the offers that the arena's clocks have made due.
    #[inline]
    pub fn advance(&mut self) {
        let (born, watermark) = (self.arena.borrow().cutoff().born, self.watermark());
        let may_be_due = born > self.next_born || watermark > self.next_expiry;
        if may_be_due && !self.arena.borrow().is_cutoff_early() {
            self.take_offers(born, watermark);
        }
    }

    /// The expiries below this have been passed.
    #[inline]
    fn watermark(&self) -> Time {
        self.arena.borrow().passed()
    }

    fn watermark_for(&self, scope: ShedScope) -> Time {
        if scope == ShedScope::All { Time::MAX } else { self.watermark() }
    }

    /// Takes the offers of entries that were born and expire before these times.
    fn take_offers(&mut self, born: Time, watermark: Time) {
        let margin = self.margin.as_ref().filter(|it| (it.is_allowed)()).map(|it| it.length);
        let mut taken = None;
        let (mut due, mut next_born, mut next_expiry) = (Vec::new(), Time::MAX, Time::MAX);
        self.offers.for_each(|key, &Offer { expiry, excess }| {
            if key.0 >= born {
                next_born = next_born.min(key.0);
            } else if expiry >= watermark {
                next_expiry = next_expiry.min(expiry);
            } else {
                taken = taken.max(Some(expiry.saturating_sub_unsigned(excess)));
                due.push(key);
            }
        });
        if let Some(offer) = taken {
            self.arena.borrow_mut().raise_floor(offer.saturating_sub(margin.unwrap_or(0)));
            margin.inspect(|_| self.raise_upper(offer));
        }
        self.last_offer = None;
        due.iter().for_each(|key| _ = self.offers.remove(key));
        (self.next_born, self.next_expiry) = (next_born, next_expiry);
    }
}

/// The last birth of the period that has this one, once an entry is born at `now`.
fn period_end(born: Time, now: Time, least_age: Time) -> Time {
    let length = 1 << (now.saturating_sub(born).clamp(0, least_age) / PERIODS + 1).ilog2();
    // Format 20 stored the end of a period that was still open.
    (born | (length - 1)).min(now)
}

impl Shed for Floor {
    fn oldest_birth(&mut self, scope: ShedScope) -> Option<Time> {
        let (watermark, mut births) = (self.watermark_for(scope), Vec::new());
        self.offers.for_each(|key, it| {
            births.extend((it.expiry < watermark && key < UNGUARDED_KEY).then_some(key.0))
        });
        births.into_iter().min()
    }

    fn shed_before(&mut self, birth: Time, scope: ShedScope) {
        self.arena.borrow_mut().shed_before(birth);
        self.take_offers(birth, self.watermark_for(scope));
    }
}
