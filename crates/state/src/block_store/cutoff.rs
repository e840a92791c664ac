//! Which of an arena's entries are gone, whether or not their bytes are.
//!
//! An entry is gone once its expiry and its birth are both below the [`Cutoff`]. That depends on the
//! watermarks and ages that the arena was given, and not on how entries happened to fall into blocks.

use std::collections::VecDeque;

use crate::age::Grace;
use crate::encoding::{DecodeError, Time, put, take};

/// The watermark is sampled this many times in a grace, so entries are held longer by one such part.
const SAMPLES_PER_GRACE: Time = 8;
/// The birth of an entry that need not age. It is before any reading of the clock.
const ALREADY_OLD: Time = -1;

/// Neither part goes back, unless state is moved. Both are above `Time::MIN`, so a removal is never held.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Cutoff {
    pub expiry: Time,
    pub born: Time,
}

impl Cutoff {
    pub(super) const FIRST: Self = Self { expiry: Time::MIN + 1, born: Time::MIN + 1 };

    #[inline]
    pub(crate) fn holds(self, expiry: Time, born: Time) -> bool {
        expiry >= self.expiry || born >= self.born
    }
}

/// What moves the expiry of a `Cutoff`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ExpireBy {
    /// The watermark as it was one grace ago.
    Watermark,
    /// A [`Floor`](crate::floor::Floor).
    Floor,
}

/// What the events that have lately arrived show of producers that are behind. Under [`ExpireBy::Watermark`], an entry
/// is held for as long as those events are no later than its expiry.
#[derive(Clone, Copy)]
pub struct Backlog {
    /// The least time of the events that were born within the grace.
    pub least_time: Time,
    /// That holds no entry more than this much longer.
    pub horizon: Time,
}

impl Backlog {
    pub(super) const NONE: Self = Self { least_time: Time::MAX, horizon: 0 };
}

/// An arena's cutoff, and the clocks that it follows.
pub(super) struct Clocks {
    pub cutoff: Cutoff,
    pub watermark: Time,
    pub age: Time,
    pub grace: Grace,
    /// How much longer than the grace an entry is held after it was written.
    pub lifetime: Time,
    /// How far the watermark must be past an expiry, under a floor.
    pub delay: Time,
    /// Set if entries are held for this long in all, which may be well beyond the grace.
    pub long_hold: Option<Time>,
    expire_by: ExpireBy,
    /// Some ages within the last grace, or before it during a backlog, each with the watermark then.
    samples: VecDeque<(Time, Time)>,
    /// Whether the next delta has the samples.
    pub logs_samples: bool,
    /// Whether a backlog holds the birth of the cutoff back.
    is_held: bool,
}

impl Clocks {
    pub fn new(grace: Grace, lifetime: Time, expire_by: ExpireBy) -> Self {
        Self {
            cutoff: Cutoff::FIRST,
            watermark: Cutoff::FIRST.expiry,
            age: 0,
            grace,
            lifetime,
            delay: 0,
            long_hold: None,
            expire_by,
            samples: VecDeque::new(),
            logs_samples: false,
            is_held: false,
        }
    }

    /// Holds entries for as long as `other` does.
    pub fn hold_like(&mut self, other: &Self) {
        (self.grace, self.lifetime, self.expire_by) =
            (other.grace.clone(), other.lifetime, other.expire_by);
        (self.delay, self.long_hold) = (other.delay, other.long_hold);
    }

    /// The watermark has passed the expiries below this.
    #[inline]
    pub fn passed(&self) -> Time {
        self.watermark.saturating_sub(self.delay)
    }

    /// An entry that was born before this may have been let go, and be held again because the floor was reset.
    #[inline]
    pub fn revived_before(&self) -> Time {
        if self.expire_by == ExpireBy::Floor { self.cutoff.born } else { Time::MIN }
    }

    /// How long an entry is held after it was written, at the least.
    #[inline]
    pub fn least_age(&self) -> Time {
        self.age_for_grace().max(self.long_hold.unwrap_or(0))
    }

    /// The part of that which follows from the grace.
    #[inline]
    pub fn age_for_grace(&self) -> Time {
        match (self.grace.get(), self.expire_by) {
            (0, ExpireBy::Watermark) => 0,
            (grace, _) => grace.saturating_add(self.lifetime),
        }
    }

    /// The birth of an entry whose event was logged at this age. Under a floor, an entry's age must be
    /// over the least age even if that is zero.
    #[inline]
    pub fn birth(&self, logged: Time) -> Time {
        match (self.grace.get(), self.expire_by) {
            (0, ExpireBy::Watermark) => ALREADY_OLD,
            _ => logged,
        }
    }

    #[inline]
    pub fn advance(&mut self, watermark: Time, age: Time, backlog: Backlog) {
        let mut least_age = self.least_age();
        if self.expire_by == ExpireBy::Watermark {
            self.follow(watermark, age, backlog);
            // The entries that came after their expiries had been passed are held only by their births. A successor
            // could not work out where those stopped, so that is logged.
            let is_held = backlog.least_time < self.cutoff.expiry;
            self.logs_samples |= is_held && !self.is_held;
            self.is_held = is_held;
            least_age = least_age.saturating_add(if is_held { backlog.horizon } else { 0 });
        }
        (self.watermark, self.age) = (self.watermark.max(watermark), age);
        self.cutoff.born = self.cutoff.born.max(age.saturating_sub(least_age));
    }

    /// Has all that was born before `birth` count as old enough.
    pub fn shed_before(&mut self, birth: Time) {
        self.cutoff.born = self.cutoff.born.max(birth);
        if self.expire_by == ExpireBy::Watermark {
            self.cutoff.expiry = self.cutoff.expiry.max(self.watermark);
        }
    }

    fn follow(&mut self, watermark: Time, age: Time, backlog: Backlog) {
        let grace = self.grace.get();
        if grace == 0 {
            self.cutoff.expiry = self.cutoff.expiry.max(watermark);
            return;
        }
        // The first of these is dated when it fell due, so it does not matter in what steps age came.
        let period = grace / SAMPLES_PER_GRACE + 1;
        if let Some(&(last, _)) = self.samples.back()
            && age - last >= period
        {
            self.sample(last + period, self.watermark);
        }
        if self.samples.back().is_none_or(|&(last, _)| age - last >= period) {
            self.sample(age, watermark);
        }
        let is_over = |&mut (at, then): &mut (Time, Time)| {
            let extension = if then > backlog.least_time { backlog.horizon } else { 0 };
            age - at > grace.saturating_add(extension)
        };
        while let Some((_, then)) = self.samples.pop_front_if(is_over) {
            (self.cutoff.expiry, self.logs_samples) = (self.cutoff.expiry.max(then), true);
        }
        let mut held = self.samples.partition_point(|&(at, _)| age - at > grace);
        if held > 0 && self.cutoff.expiry < backlog.least_time {
            (self.cutoff.expiry, self.logs_samples) = (backlog.least_time, true);
        }
        // Those that a backlog holds matter only at the horizon, and a few are enough for that.
        while held >= 3
            && self.samples[held - 1].0 - self.samples[held - 3].0
                < backlog.horizon / SAMPLES_PER_GRACE
        {
            self.samples.remove(held - 2);
            (held, self.logs_samples) = (held - 1, true);
        }
    }

    fn sample(&mut self, age: Time, watermark: Time) {
        if watermark > self.samples.back().map_or(self.cutoff.expiry, |last| last.1) {
            self.samples.push_back((age, watermark));
            self.logs_samples = true;
        }
    }

    /// Whether a [`Floor`](crate::floor::Floor) has raised the cutoff. No later watermark would do so again.
    pub fn has_floor(&self) -> bool {
        self.expire_by == ExpireBy::Floor && self.cutoff.expiry > Cutoff::FIRST.expiry
    }

    /// Takes on readings that let nothing go which any of `others` holds. A floor must instead cover all that any has
    /// let go.
    pub fn follow_slowest<'a>(&mut self, others: impl Iterator<Item = &'a Self> + Clone) {
        let Some(slowest) = others.clone().min_by_key(|it| it.watermark) else { return };
        (self.watermark, self.cutoff) = (slowest.watermark, slowest.cutoff);
        (self.samples, self.logs_samples) = (slowest.samples.clone(), true);
        for Cutoff { expiry, born } in others.map(|it| it.cutoff) {
            self.cutoff.expiry = match self.expire_by {
                ExpireBy::Watermark => self.cutoff.expiry.min(expiry),
                ExpireBy::Floor => self.cutoff.expiry.max(expiry),
            };
            self.cutoff.born = self.cutoff.born.min(born);
        }
    }

    /// Writes all but the watermark.
    pub fn put(&mut self, out: &mut Vec<u8>) {
        let Cutoff { expiry, born } = self.cutoff;
        let behind = (expiry > Cutoff::FIRST.expiry).then(|| self.watermark.wrapping_sub(expiry));
        put(out, &(behind, born, std::mem::take(&mut self.logs_samples).then_some(&self.samples)));
    }

    pub fn apply(&mut self, logged: LoggedClocks) {
        (self.watermark, self.cutoff) = (logged.watermark, logged.cutoff);
        if let Some(samples) = logged.samples {
            self.samples = samples;
        }
    }
}

/// What a delta says of an arena's [`Clocks`].
pub(super) struct LoggedClocks {
    watermark: Time,
    cutoff: Cutoff,
    samples: Option<VecDeque<(Time, Time)>>,
}

impl LoggedClocks {
    /// Takes what [`Clocks::put`] wrote.
    pub fn take(watermark: Time, input: &mut &[u8]) -> Result<Self, DecodeError> {
        let (behind, born, samples): (Option<Time>, Time, _) = take(input)?;
        let expiry = behind.map_or(Cutoff::FIRST.expiry, |it| watermark.wrapping_sub(it));
        let logged = Self { watermark, cutoff: Cutoff { expiry, born }, samples };
        (expiry.min(born) > Time::MIN).then_some(logged).ok_or(DecodeError)
    }

    /// In format 18 the watermark alone let entries go.
    pub fn of_format_18(watermark: Time) -> Self {
        Self { watermark, cutoff: Cutoff { expiry: watermark, ..Cutoff::FIRST }, samples: None }
    }
}
