//! Rules 1 and 2: each click is charged to its impression, or is unbilled for a reason.

mod explain;
mod find;
mod novelty;

use std::ops::RangeInclusive;
use std::time::Duration;

use tagline_stream::{
    AgedTimers, Chores, Either, Expiring, Novelty, Once, Out, Packed, Process, Shortage, Side,
    State, Time, millis,
};

use crate::carry::Forwarded;
use crate::charge_dates::{ChargeDates, Seconds};
use crate::events::{Click, Id, Impression};
use crate::grace::Grace;
use crate::held::{Held, pack};
use crate::old_floors::OldFloors;
use crate::outcomes::{Billable, Cause, Change, Match, Outcome, Reason, Unbilled};
use crate::pending::{Second, second_of};
use crate::room::{RoomPolicy, WhenFull};
use crate::version::Version;
use crate::waiting_clicks::{ANNEX_HOST, Overdue, Waiting, WaitingClicks};
use find::{Found, Place};
use novelty::{MARGIN_FORMAT, NONE_FORGOTTEN};

/// The most clicks that one call releases. All that a call does is in memory at once, for one commit.
const RELEASE_CLICKS: usize = 256;

/// The click that was charged to an impression, unless version 2 charged it.
pub type ChargedBy = Option<Packed>;

/// The job's parameters of these names.
pub struct Limits {
    pub attribution: Duration,
    pub initial_attribution: Duration,
    pub grace: Grace,
    /// For how long impressions are kept, as far as there is room, if an explicit grace asks for less.
    pub longest_hold: Duration,
    pub skew: Duration,
    /// Version 2 gives up nothing.
    pub when_full: Option<WhenFull>,
    pub has_adjustments: bool,
}

pub struct Join<V: Version> {
    attribution: Time,
    /// From an impression's `ts` to its expiry. Floors are expiries too, so this never changes.
    expiry_offset: Time,
    /// The part of the grace that is promised.
    grace: Time,
    skew: Time,
    /// Kept for the attribution and the grace, and until *both* watermarks are past the attribution. What is
    /// kept beyond the promised grace is archived, and only clicks look for it.
    pub held: Expiring<Packed, Held<V::Charged>>,
    /// The id and the `ts` of each impression that was charged within the horizon, and its click. Version 2 lacks this.
    pub charges: Option<Once<Packed, ChargedBy>>,
    pub old_floors: OldFloors,
    pub waiting: WaitingClicks<V>,
    /// One for each click that found no impression. These follow the watermark of `impressions` alone.
    deadlines: AgedTimers<Id>,
    /// The ids that may have more clicks to release.
    releases: Chores<Id>,
    room: Option<RoomPolicy>,
    dates: ChargeDates,
    has_adjustments: bool,
    /// Whether, in the move that is under way, each id's state comes from one partition, and so needs no merging.
    pub moves_whole_ids: bool,
}

impl<V: Version> Join<V> {
    pub fn new(state: &mut State<Id>, limits: Limits) -> Self {
        let Limits { grace, skew, .. } = limits;
        // An expiry must not saturate, since it stands for the impression's `ts` too.
        let [attribution, expiry_offset] = [limits.attribution, limits.initial_attribution]
            .map(|it| millis(it).min(Time::MAX / 2));
        state.answers("impressions");
        let deadlines = state.timers_on("click deadlines", Side::Left);
        let mut held = state.expiring_once("impressions", limits.attribution);
        if V::REMEMBERS {
            held = state.archived(held, grace.promised());
            if grace != Grace::Auto {
                held = held.kept_for(millis(limits.longest_hold));
            }
        }
        let (old_floors, waiting) = (OldFloors::new(state), WaitingClicks::new(state));
        let deadlines = match V::REMEMBERS {
            true => state.aged_timers_on_demand("young clicks", deadlines),
            false => state.aged_timers("young clicks", deadlines),
        };
        let skew = millis(skew).min(Time::MAX / 2);
        let (margin, format) = (attribution.max(expiry_offset) + skew, state.cluster_format());
        Self {
            attribution,
            expiry_offset,
            grace: millis(grace.promised()),
            skew,
            // Every impression goes in here, and `Packed` has its own tests of being read back.
            held: held.delayed_by(attribution - expiry_offset).without_read_back().on_demand(),
            old_floors,
            waiting,
            deadlines,
            releases: state.chores("unfinished releases"),
            room: limits.when_full.map(|it| RoomPolicy::new(it, limits.attribution, grace)),
            dates: ChargeDates::new(state, ANNEX_HOST),
            has_adjustments: limits.has_adjustments,
            moves_whole_ids: false,
            charges: V::REMEMBERS.then(|| {
                state
                    .archived_once_with_notes("charges")
                    .with_margin(margin, attribution, move || format.has(MARGIN_FORMAT))
                    .without_read_back()
            }),
        }
    }

    fn on_impression(&mut self, id: &Id, impression: V::Impression, out: &mut Out<'_, Outcome>) {
        let ((impression, carried), key, ts) = (impression.split(), pack(id), out.time());
        let expiry = self.expiry(ts);
        let mut earlier = self.find_indexed(&key);
        if let Some(first) = earlier.as_mut().filter(|it| it.place == Place::Young) {
            let is_redated = self.second(out).is_some_and(|second| {
                let lower = |_, it: &mut Seconds| it.impression = it.impression.min(Some(second));
                if first.held.is_charged() {
                    self.dates.note_copy(id, lower, out);
                }
                first.held.note_copy(second, first.expiry - self.expiry_offset)
            });
            // Rule 2: it may have been sent again with its click, which must still find it.
            if V::REMEMBERS && first.expiry == expiry {
                self.held.insert_capped(&key, &first.held, expiry, Time::MIN);
            } else if is_redated {
                self.held.replace(&key, &first.held);
            }
            return;
        }
        let novelty = self.novelty(&key, &impression, ts, earlier.as_ref().map(|it| it.expiry));
        if novelty == Novelty::TooOld {
            return self.waiting.note_impression(id, self.click_times(expiry), true);
        }
        let second = self.second(out).and_then(|it| self.first_second(&key, (it, ts), &earlier));
        // Rule 1: an id that is used again without end keeps its first.
        if earlier.is_some_and(|old| old.expiry != expiry) && !self.held.archive_now(&key) {
            return;
        }
        let Impression { advertiser, cpc, steady, .. } = impression;
        let mut held = Held::new(&advertiser, cpc, novelty == Novelty::Seen, carried);
        second.inspect(|&second| held.note_logged(second, ts));
        if self.waiting.has_any(id) {
            held = self.match_waiting(id, (held, expiry), steady, out);
        }
        self.held.insert_capped(&key, &held, expiry, self.expiry(steady));
    }

    /// Rule 9: when the event that is being handled was logged, if adjustments need to know.
    #[inline]
    fn second(&self, out: &Out<'_, Outcome>) -> Option<Second> {
        (V::REMEMBERS && self.has_adjustments).then(|| second_of(out.position()))
    }

    /// That of an impression with this `ts`.
    #[inline]
    pub fn expiry(&self, ts: Time) -> Time {
        ts + self.expiry_offset
    }

    /// No impression that has been dropped or archived had a later `ts`.
    #[inline]
    fn latest_dropped(&self) -> Time {
        self.held.floor().max(self.held.latest_archived()).saturating_sub(self.expiry_offset)
    }

    /// A later impression cannot repeat one that has been dropped, so it needs no lookup among the charges.
    #[inline]
    fn latest_repeat(&self) -> Time {
        self.latest_dropped().saturating_add(self.attribution + self.skew)
    }

    /// Gives the waiting clicks that match an impression which has just come their outcomes, and gives that back.
    /// `logged` is the present time.
    pub fn match_waiting(
        &mut self,
        id: &Id,
        (held, expiry): (Held<V::Charged>, Time),
        logged: Time,
        out: &mut Out<'_, Outcome>,
    ) -> Held<V::Charged> {
        let (key, times, overdue) = (pack(id), self.click_times(expiry), self.overdue());
        let mut found = Found { held, expiry, place: Place::Young };
        if self.is_charged(&key, &found) {
            found.held.mark_charged();
            self.waiting.mark_duplicates(id, times.clone(), overdue);
            self.release_and_rearm(id, out);
        } else if let Some(click) = self.waiting.charge_first(id, times.clone(), overdue) {
            self.charge((id, &key), &mut found, (click, logged), out);
            self.release_and_rearm(id, out);
        }
        self.waiting.note_impression(id, times, false);
        found.held
    }

    /// Charges a click to an impression that [has had no charge](Join::is_charged). The caller keeps its mark.
    fn charge(
        &mut self,
        (id, key): (&Id, &Packed),
        Found { held, expiry, .. }: &mut Found<V::Charged>,
        (click, logged): (Waiting, Time),
        out: &mut Out<'_, Outcome>,
    ) {
        self.remember_charge(key, (*expiry, Some(&click.click_id)), logged);
        let (advertiser, amount) = (held.advertiser.text(), held.cpc);
        let (carried, its_second) = held.charge(*expiry - self.expiry_offset);
        let Waiting { click_id, ts, second, .. } = click;
        let billable = Billable { click_id, impression_id: id.clone(), advertiser, amount, ts };
        let seconds = Seconds { click: second, impression: its_second };
        let charge = Match { billable, carried, second: seconds.date() };
        if charge.second.is_some() {
            self.dates.add(&charge, *expiry, seconds, out);
        }
        out.emit_at(ts, Either::Left(Change::Match(charge)));
    }

    pub fn remember_charge(
        &mut self,
        key: &Packed,
        (expiry, click_id): (Time, Option<&Id>),
        logged: Time,
    ) {
        if let Some(charges) = &mut self.charges {
            charges.insert_noted(key, (expiry - self.expiry_offset, click_id.map(pack)), logged);
        }
    }

    /// Sets the deadline of a click that has waited in another partition.
    pub fn resume_deadline(&mut self, id: &Id, click: &Waiting) {
        self.deadlines.set_moved(id, click.deadline(self.skew), click.birth);
    }

    /// Takes an id's first click, to go on waiting in another partition, which has not seen this one's impressions.
    pub fn take_click(&mut self, id: &Id) -> Option<Waiting> {
        let click = self.waiting.pop_if(id, |_| true)?;
        let birth = self.deadlines.birth_to_move(click.deadline(self.skew), click.birth);
        Some(Waiting { birth, ..click })
    }

    fn on_click(
        &mut self,
        id: &Id,
        Click { click_id, logged, .. }: Click,
        out: &mut Out<'_, Outcome>,
    ) {
        let (key, ts, reason) = (pack(id), out.time(), Some(Reason::NoImpression));
        let (birth, is_late) = (out.birth(), logged - ts > self.grace);
        let second = self.second(out);
        let mut click = Waiting { click_id, ts, reason, birth, is_late, cause: None, second };
        match self.find(&key, ts) {
            Some(found) if self.is_charged(&key, &found) => {
                click.reason = Some(Reason::Duplicate);
                let expiries = self.matching_expiries(ts);
                let lower = |expiry, it: &mut Seconds| {
                    it.click =
                        if expiries.contains(&expiry) { it.click.min(second) } else { it.click };
                };
                if second.is_some() {
                    self.dates.note_copy(id, lower, out);
                }
            }
            Some(mut found) => {
                self.charge((id, &key), &mut found, (click, logged), out);
                return self.save_charged(&key, &found);
            }
            None => {
                click.cause = Some(self.cause(&key, ts));
                self.deadlines.set(id, click.deadline(self.skew));
            }
        }
        self.waiting.push(id, click);
        self.release(id, out);
    }

    /// Why a click that has just come matches nothing.
    fn cause(&mut self, key: &Packed, ts: Time) -> Cause {
        if self.held.get_held(key).is_some() {
            Cause::OutsideAttribution
        } else if (ts - self.attribution).max(0) <= self.dropped_through() {
            Cause::Expired
        } else {
            Cause::NotSeen
        }
    }

    /// The latest `ts` of an impression that may have come and is not held, since it was dropped or [refused](Join::novelty).
    fn dropped_through(&mut self) -> Time {
        let dropped = self.held.floor().max(self.old_floors.greatest());
        let refused =
            self.forgotten_through().map_or(Time::MIN, |it| it.min(self.latest_dropped()));
        dropped.saturating_sub(self.expiry_offset).max(refused).max(self.unguarded_through())
    }

    /// Rule 1: the times of the clicks that match an impression with this expiry.
    fn click_times(&self, expiry: Time) -> RangeInclusive<Time> {
        let ts = expiry - self.expiry_offset;
        ts - self.skew..=ts + self.attribution
    }

    /// Rule 6: the clicks that are no longer held.
    fn overdue(&self) -> Overdue {
        let reached = self.deadlines.watermark().min(self.deadlines.least_recent_time());
        Overdue { ts: reached.saturating_sub(self.skew), birth: self.deadlines.grace_start() }
    }

    /// Writes the impression's `unbilled` rows, in order, up to the first click that is still held. The
    /// reason of any other is final, so it does not matter when this is finished.
    pub fn release(&mut self, id: &Id, out: &mut Out<'_, Outcome>) {
        for _ in 0..RELEASE_CLICKS {
            let is_due = |click: &Waiting| {
                click.reason != Some(Reason::NoImpression)
                    || self.deadlines.has_waited(click.deadline(self.skew), click.birth)
            };
            let Some(click) = self.waiting.pop_if(id, is_due) else { return };
            if let Waiting { click_id, ts, reason: Some(reason), is_late, cause, birth, .. } = click
            {
                let is_unmatched = reason == Reason::NoImpression;
                // Version 2 noted no cause. Only a late click can have come after its impression was dropped.
                let cause = cause.unwrap_or(if is_late { Cause::Expired } else { Cause::NotSeen });
                // Its impression may be among those that full disks are refusing.
                let is_cut_short =
                    matches!(cause, Cause::NotSeen) && self.deadlines.is_given_up(birth);
                let cause = if is_cut_short { Cause::Expired } else { cause };
                let cause = (V::REMEMBERS && is_unmatched).then_some(cause);
                let (impression_id, late) = (id.clone(), is_late && is_unmatched);
                let row = Unbilled { click_id, impression_id, reason, ts, late, cause };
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
            self.deadlines.set_from(id, click.deadline(self.skew), click.birth);
        }
    }
}

impl<V: Version> Process for Join<V> {
    type Key = Id;
    type In = Either<V::Impression, Click>;
    type Out = Outcome;

    fn on_event(&mut self, id: &Id, event: Self::In, out: &mut Out<'_, Outcome>) {
        self.inherit_charges();
        match event {
            Either::Left(impression) => self.on_impression(id, impression, out),
            Either::Right(click) => self.on_click(id, click, out),
        }
    }

    fn prefetch(&mut self, id: &Id, event: &Self::In) {
        let (key, latest_repeat) = (pack(id), self.latest_repeat());
        let (is_here, are_clicks_here) = (self.held.try_prefetch(&key), self.waiting.prefetch(id));
        if let Some(charges) = &mut self.charges {
            if charges.floor() < NONE_FORGOTTEN {
                self.held.prefetch_after(self.held.coming_floor());
            }
            charges.prefetch_if(&key, |ts| match event {
                Either::Left(_) => {
                    ts <= latest_repeat
                        || are_clicks_here && self.waiting.has_any(id)
                        || is_here && self.held.is_archivable(&key)
                }
                Either::Right(_) => is_here && self.held.get_held(&key).is_some(),
            });
        }
    }

    #[inline]
    fn prefetch_archived(&mut self, id: &Id, event: &Self::In, ts: Time) {
        let key = pack(id);
        match event {
            Either::Left(_) if ts <= self.latest_repeat() || self.held.is_archivable(&key) => {
                self.prefetch_novelty(&key, ts);
                self.prefetch_copies(&key, ts);
            }
            Either::Left(_) => {}
            Either::Right(_) => self.prefetch_click(&key, ts),
        }
    }

    /// [`Join::inherit_charges`] waits for the first event, and cannot read the archive.
    fn on_turn_end(&mut self, _: &mut Out<'_, Outcome>) {
        let has_inherited = self.charges.as_ref().is_none_or(|it| it.floor() >= NONE_FORGOTTEN);
        self.held.put_off_archiving(!has_inherited);
    }

    fn prefetch_timer(&mut self, id: &Id) {
        self.waiting.prefetch(id);
    }

    fn prefetch_answer(&mut self, id: &Id) {
        self.prefetch_explanation(id);
    }

    fn answer(&mut self, id: &Id) -> Option<String> {
        self.explain(id)
    }

    fn on_timer(&mut self, id: &Id, out: &mut Out<'_, Outcome>) {
        self.release_and_rearm(id, out);
    }

    fn on_shortage(&mut self, shortage: &mut Shortage) {
        if let Some(room) = &self.room {
            room.give_up(shortage, &mut self.charges, &mut self.held, &mut self.deadlines);
            self.cover_unguarded();
        }
    }

    fn on_one_replicas_shortage(&mut self, shortage: &mut Shortage) {
        self.room.iter().for_each(|room| room.give_up_impressions(shortage, &mut self.held));
    }

    fn on_chore(&mut self, id: &Id, out: &mut Out<'_, Outcome>) {
        self.release_and_rearm(id, out);
    }
}
