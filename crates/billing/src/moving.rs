//! Rule 8 at the upgrade from version 1, which kept each event in whichever partition it had been sent to, and
//! at a rescale that gives ids other own partitions.

use serde::{Deserialize, Serialize};
use tagline_stream::{Archived, Drained, Keys, Movable, Once, Out, Packed, Placement, Time};

use crate::events::Id;
use crate::held::{Held, pack};
use crate::join::{ChargedBy, Join};
use crate::old_floors::{UNGUARDED_KEY, UPPER_FLOOR_KEY};
use crate::outcomes::{Outcome, Reason};
use crate::version::Version;
use crate::waiting_clicks::Waiting;

/// A piece of the join's state, on its way to another partition.
#[derive(Serialize, Deserialize)]
pub enum Entry<C> {
    Impression {
        key: Packed,
        held: Held<C>,
        expiry: Time,
    },
    Click {
        id: Id,
        click: Waiting,
    },
    /// `partition` is a key of [`OldFloors`](crate::old_floors::OldFloors), [`UPPER_FLOOR_KEY`] or [`UNGUARDED_KEY`].
    Floor {
        partition: u32,
        floor: Time,
    },
    /// The `ts` of each impression with this id whose charge is remembered, and its click.
    Charges {
        id: Id,
        times: Vec<(Time, ChargedBy)>,
    },
    /// A partition's floors of impressions and of charges. Every partition goes on from the greatest of each.
    Floors {
        dropped: Time,
        forgotten: Time,
    },
    /// An impression that keeps its age. An old one goes to the archive, where an id may have several.
    ArchivedImpression(Archived<Packed, Held<C>>),
    ArchivedCharge(Archived<Packed, ChargedBy>),
}

impl<V: Version> Join<V> {
    fn take_next(&mut self, id: &Id) -> Option<Entry<V::Charged>> {
        let key = pack(id);
        let times = self.charges.as_mut().map(|it| it.take(&key));
        if let Some(times) = times.filter(|it| !it.is_empty()) {
            return Some(Entry::Charges { id: id.clone(), times });
        } else if let Some(it) = self.moves_whole_ids.then(|| self.held.take(key.clone())).flatten()
        {
            return Some(Entry::ArchivedImpression(it));
        } else if let Some((held, expiry)) = self.held.get_held(&key) {
            self.held.remove(&key);
            return Some(Entry::Impression { key, held, expiry });
        }
        Some(Entry::Click { id: id.clone(), click: self.take_click(id)? })
    }

    /// Has the clicks that wait meet an impression that was in another partition.
    fn match_moved(&mut self, id: &Id, out: &mut Out<'_, Outcome>) {
        let key = pack(id);
        let Some((held, expiry)) = self.held.get_held(&key) else { return };
        let was_charged = held.is_charged();
        let held = self.match_waiting(id, (held, expiry), Time::MIN, out);
        // `keys` comes to whatever is written meanwhile, so a write at every visit would never end.
        if held.is_charged() != was_charged {
            self.held.insert_capped(&key, &held, expiry, Time::MIN);
        }
    }
}

impl<V: Version> Movable for Join<V> {
    type Entry = V::Entry;

    fn keys(&self) -> Keys<Id> {
        let charged = self.charges.as_ref().map(Once::keys).into_iter().flatten();
        Box::new(self.held.keys().chain(charged).map(|key| key.text()).chain(self.waiting.ids()))
    }

    fn take_entry(&mut self, id: &Id) -> Option<V::Entry> {
        self.take_next(id).map(Into::into)
    }

    fn take_archived(&mut self) -> Drained<(Id, V::Entry)> {
        let charges = self.charges.as_ref().map(Once::drain_archive).into_iter().flatten();
        let charge =
            |it: Archived<Packed, ChargedBy>| (it.key.text(), Entry::ArchivedCharge(it).into());
        let impression =
            |it: Archived<Packed, Held<_>>| (it.key.text(), Entry::ArchivedImpression(it).into());
        let impressions = self.held.drain_archive().map(move |it| it.map(impression));
        Box::new(charges.map(move |it| it.map(charge)).chain(impressions))
    }

    fn take_entries_for_all(&mut self, partition: u32, placement: Placement) -> Vec<V::Entry> {
        self.inherit_charges();
        // Where no charges are remembered a floor refuses impressions, so it must apply only to its partition's.
        let is_shared = V::REMEMBERS && placement != Placement::ByProducers;
        self.moves_whole_ids = is_shared;
        let own_floor = if is_shared { Time::MIN } else { self.held.take_floor() };
        let old = self.old_floors.to_share(partition, placement, own_floor);
        let old = old.into_iter().map(|(partition, floor)| Entry::Floor { partition, floor });
        let (dropped, forgotten) = (self.held.floor(), self.charges.as_ref().map(Once::floor));
        let floors = forgotten.map(|forgotten| Entry::Floors { dropped, forgotten });
        let upper = self.charges.as_ref().map(Once::upper_floor).filter(|&it| Some(it) > forgotten);
        let upper = upper.map(|floor| Entry::Floor { partition: UPPER_FLOOR_KEY, floor });
        let unguarded =
            self.charges.as_ref().map(Once::unguarded_through).filter(|&it| Some(it) > forgotten);
        let unguarded = unguarded.map(|floor| Entry::Floor { partition: UNGUARDED_KEY, floor });
        old.chain(upper).chain(unguarded).chain(floors).map(Into::into).collect()
    }

    fn on_entry(&mut self, entry: V::Entry, logged: Time) {
        self.inherit_charges();
        match entry.into() {
            // Rule 6: of two with one id, one that was charged stays, and the later if both were.
            Entry::Impression { key, held, expiry } => {
                // An earlier version may have charged it.
                if held.is_charged() {
                    self.remember_charge(&key, (expiry, None), logged);
                }
                let other =
                    self.held.get_held(&key).map(|(other, expiry)| (other.is_charged(), expiry));
                if other < Some((held.is_charged(), expiry)) {
                    // In version 2, the floor that it would lift refuses impressions.
                    let cap = if V::REMEMBERS { self.expiry(logged) } else { Time::MIN };
                    self.held.insert_capped(&key, &held, expiry, cap);
                }
            }
            Entry::Click { id, click } => {
                if click.reason == Some(Reason::NoImpression) {
                    self.resume_deadline(&id, &click);
                }
                self.waiting.push(&id, click);
            }
            Entry::Floor { partition: UPPER_FLOOR_KEY, floor } => {
                self.charges.iter_mut().for_each(|it| it.raise_upper_floor(floor));
            }
            Entry::Floor { partition: UNGUARDED_KEY, floor } => {
                self.charges.iter_mut().for_each(|it| it.raise_unguarded(floor));
            }
            Entry::Floor { partition, floor } => self.old_floors.raise(partition, floor, logged),
            Entry::Charges { id, times } => {
                let key = pack(&id);
                let charges = self.charges.as_mut().expect("version 2 has no such entries");
                times.into_iter().for_each(|it| charges.insert_noted(&key, it, logged));
            }
            Entry::ArchivedImpression(it) => self.held.insert_archived(&it, self.expiry(logged)),
            Entry::ArchivedCharge(it) => {
                self.charges
                    .as_mut()
                    .expect("version 2 has no archive")
                    .insert_archived(it, logged);
            }
            Entry::Floors { dropped, forgotten } => {
                self.held.raise_floor(dropped);
                self.charges.iter_mut().for_each(|it| it.raise_floor(forgotten));
            }
        }
    }

    /// Clicks that were in their own partition have met their impression, and a move must not judge them again.
    fn on_moved_from(&mut self, id: &Id, placement: Placement, out: &mut Out<'_, Outcome>) {
        if !self.waiting.has_any(id) {
            return;
        } else if placement == Placement::ByProducers {
            self.match_moved(id, out);
        }
        self.release(id, out);
    }
}

#[cfg(test)]
mod tests;
