//! The greatest expiry that a map has let go, by which its user can refuse old input that comes again.
//!
//! Each entry *offers* the floor its expiry, or less if that is capped. The offer is taken once the entry
//! is old enough and the watermark has passed it. Entries go only when the floor has reached them, so
//! every entry that is gone is at or below it, and no wrong clock can lift it above a cap.
//!
//! Entries may be on disk or only in the log by then. So the best offers of each period of age are kept
//! in a small table.

use std::cell::RefCell;
use std::rc::Rc;

use serde::{Deserialize, Serialize};

use super::{BlockStore, Table};
use crate::encoding::Time;

/// A map's least age has this many periods, so entries are held longer by one such part.
const PERIODS: Time = 64;

/// The last age of a period, and whether the offer is below its entry's expiry.
pub type OfferKey = (Time, bool);

/// How far the entries of one period may raise the floor.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Offer {
    expiry: Time,
    /// How far below that the offer is.
    excess: u64,
}

/// Raises the floor of one store as its entries' offers fall due.
pub struct Floor {
    arena: Rc<RefCell<BlockStore>>,
    /// The offers that have not been taken.
    pub offers: Table<OfferKey, Offer>,
    /// No offer becomes old enough until the cutoff's birth is above this.
    next_born: Time,
    /// None that is old enough is passed until the watermark is above this.
    next_expiry: Time,
    /// The birth of the last entry that was not capped, and an expiry that its period has been offered.
    last_offer: Option<(Time, Time)>,
    /// How far the watermark must be past an expiry.
    pub delay: Time,
}

impl Floor {
    /// One with no offers yet.
    pub fn new(arena: Rc<RefCell<BlockStore>>) -> Self {
        Self {
            arena,
            offers: Table::new(),
            next_born: Time::MIN,
            next_expiry: Time::MIN,
            last_offer: None,
            delay: 0,
        }
    }

    /// Notes an entry that may raise the floor to its expiry, but not above `cap`.
    #[inline]
    pub fn offer(&mut self, born: Time, expiry: Time, cap: Time) {
        if cap >= expiry && self.last_offer.is_some_and(|last| last.0 == born && expiry <= last.1) {
            return;
        }
        let (arena, offered) = (self.arena.borrow(), expiry.min(cap));
        if offered < arena.cutoff().expiry || expiry == Time::MAX {
            return;
        }
        let period = arena.least_age() / PERIODS + 1;
        let (end, is_capped) = ((born - born % period).saturating_add(period - 1), cap < expiry);
        if !is_capped {
            self.last_offer = Some((born, expiry));
        }
        // A period's caps are much alike, so the best of those is the one that is passed first.
        let is_better =
            |old: &Offer| if is_capped { expiry < old.expiry } else { expiry > old.expiry };
        if self.offers.get(&(end, is_capped)).is_none_or(|old| is_better(&old)) {
            let offer = Offer { expiry, excess: expiry.abs_diff(offered) };
            self.offers.insert(&(end, is_capped), offer);
            self.next_born = self.next_born.min(end);
        }
    }

    /// Takes the offers that the arena's clocks have made due.
    #[inline]
    pub fn advance(&mut self) {
        let mut arena = self.arena.borrow_mut();
        let (born, watermark) = (arena.cutoff().born, arena.watermark().saturating_sub(self.delay));
        if born <= self.next_born && watermark <= self.next_expiry || arena.is_cutoff_early() {
            return;
        }
        let (mut due, mut next_born, mut next_expiry) = (Vec::new(), Time::MAX, Time::MAX);
        self.offers.for_each(|key, &Offer { expiry, excess }| {
            if key.0 >= born {
                next_born = next_born.min(key.0);
            } else if expiry >= watermark {
                next_expiry = next_expiry.min(expiry);
            } else {
                arena.raise_floor(expiry.saturating_sub_unsigned(excess));
                due.push(key);
            }
        });
        self.last_offer = None;
        due.iter().for_each(|key| _ = self.offers.remove(key));
        (self.next_born, self.next_expiry) = (next_born, next_expiry);
    }
}
