//! What a map can do with its archive. No entry is lost, or changes its age, by going there or to another partition.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::Expiring;
use crate::block_store::{Drained, Entry, drain};
use crate::borrowed_key::Lookup;
use crate::encoding::{Data, Time, recall};

/// A record's birth is the latest age at which it may have been logged. It was in fact logged at most this much sooner.
const BIRTH_LEAD_MS: Time = 15_000;

/// An entry with its age, on its way to another partition.
#[derive(Serialize, Deserialize)]
pub struct Archived<K, V> {
    /// Its key.
    pub key: K,
    /// Its value.
    pub value: V,
    /// Its expiry, or in a `Once` its time.
    pub expiry: Time,
    pub(crate) born: Time,
}

impl<K: Data, V: Data> Expiring<K, V> {
    /// Has a map from `State::expiring_once` keep its entries for so many milliseconds in all, as far as there is room.
    /// None goes to its archive before the watermark has passed it.
    pub fn kept_for(self, ms: Time) -> Self {
        self.arena.borrow_mut().hold_long(ms);
        self
    }

    /// Has no more entries go to its archive while `is_put_off`, since the process has yet to go through them.
    #[inline]
    pub fn put_off_archiving(&mut self, is_put_off: bool) {
        self.arena.borrow_mut().put_off_archiving(is_put_off);
    }

    /// No entry that is in its archive expires after this. That is `Time::MIN` if there is none.
    #[inline]
    pub fn latest_archived(&self) -> Time {
        self.arena.borrow().latest_archived()
    }

    /// Announces a call of [`Expiring::get_archived`], and says whether that can be made at once. Call it only from
    /// `Process::prefetch_archived`.
    #[inline]
    pub fn prefetch_archived<Q>(&mut self, key: &Q, expiries: RangeInclusive<Time>) -> bool
    where
        Q: Lookup<K> + ?Sized,
    {
        *expiries.start() > self.latest_archived() || {
            self.encode_key(key);
            self.arena.borrow_mut().prefetch_archived(&self.key, expiries)
        }
    }

    /// The key's values that have gone to the archive, have one of these expiries and are still held. Each is given
    /// with its expiry, and they are in the order in which they were written.
    ///
    /// Values that were replaced may be among them. The map itself may have a newer one, so ask that first.
    #[inline]
    pub fn get_archived<Q>(&mut self, key: &Q, expiries: RangeInclusive<Time>) -> Vec<(V, Time)>
    where
        Q: Lookup<K> + ?Sized,
    {
        if *expiries.start() > self.latest_archived() {
            return Vec::new();
        }
        self.encode_key(key);
        let mut found = Vec::new();
        self.arena.borrow_mut().visit_archived(&self.key, expiries, |entry| {
            found.push((entry.born, (self.codec.recall(entry.form, entry.value), entry.expiry)));
        });
        found.sort_by_key(|it| it.0);
        found.into_iter().map(|it| it.1).collect()
    }

    /// Takes each entry out of its archive, for `Movable::take_archived`.
    pub fn drain_archive(&self) -> Drained<Archived<K, V>> {
        let codec = self.codec.clone();
        drain(self.arena.clone(), move |Entry { key, form, value, expiry, born }| Archived {
            key: recall(key),
            value: codec.recall(form, value),
            expiry,
            born,
        })
    }

    /// Whether the key has an entry that is old enough for the archive, and has not gone there yet. A process that treats
    /// such an entry as it treats an archived one gets results that do not depend on when segments are made.
    #[inline]
    pub fn is_archivable<Q: Lookup<K> + ?Sized>(&mut self, key: &Q) -> bool {
        self.encode_key(key);
        let logged = self.moment.get().birth.saturating_sub(BIRTH_LEAD_MS);
        self.arena.borrow_mut().is_archivable(&self.key, logged)
    }

    /// Has the archive take the key's entry now, since another is about to be inserted in its place. Says no, and does
    /// nothing, if dozens of the key's entries have gone that way within minutes.
    pub fn archive_now(&mut self, key: &K) -> bool {
        self.encode_key(key);
        let has_room = !self.arena.borrow_mut().is_inbox_crowded(&self.key);
        has_room.then(|| self.archive_indexed()).is_some()
    }

    /// Until the cluster has the format for an inbox, the entry counts as let go instead.
    fn archive_indexed(&mut self) {
        let (key, arena) = (&self.key, &mut *self.arena.borrow_mut());
        let Some(Entry { form, value, expiry, born, .. }) = arena.get(key) else { return };
        let value = &value.to_vec();
        match arena.has_inbox() {
            true => arena.add_to_archive(Entry { key, form, value, expiry, born }),
            false => arena.raise_floor(expiry),
        }
    }

    /// As [`Expiring::replace`], for an entry that [`Expiring::get_archived`] has just given with this expiry.
    pub fn replace_archived(&mut self, key: &K, value: &V, expiry: Time) {
        self.encode_key(key);
        let mut born = Time::MIN;
        self.arena
            .borrow_mut()
            .visit_archived(&self.key, expiry..=expiry, |it| born = born.max(it.born));
        self.place(key, value, (expiry, born + 1), true);
    }

    /// Removes the key's entry, for `Movable::take_entry`. [`Expiring::insert_archived`] puts it back with its age.
    pub fn take(&mut self, key: K) -> Option<Archived<K, V>> {
        let ((value, expiry), now) = (self.get_held(&key)?, self.moment.get().logged);
        let mut arena = self.arena.borrow_mut();
        // It must stay younger than its former values, and only one that is archivable may arrive in the archive.
        let born = arena.get(&self.key)?.born.saturating_add(1);
        let is_early =
            arena.is_old_at(born, now) && !arena.is_archivable(&self.key, now - BIRTH_LEAD_MS);
        drop(arena);
        self.remove(&key);
        Some(Archived { key, value, expiry, born: if is_early { now } else { born } })
    }

    /// Puts back an entry that has come from another partition, or from its own archive. It keeps its age, so it is held no
    /// longer than it would have been, and can still be shed. An old one goes to the archive, beside any others of its key.
    ///
    /// `cap` is as in [`Expiring::insert_capped`], for an entry which is logged now.
    pub fn insert_archived(&mut self, entry: &Archived<K, V>, cap: Time) {
        let is_old = self.arena.borrow().is_old_at(entry.born, self.moment.get().logged);
        self.place(&entry.key, &entry.value, (entry.expiry, entry.born), is_old);
        self.offer_old(entry.expiry, entry.born, cap);
    }

    /// The same for an entry whose value has all that the index had for its key, which it therefore replaces.
    pub(crate) fn insert_merged(&mut self, entry: &Archived<K, V>, cap: Time) {
        self.encode_key(&entry.key);
        let replaced = self.arena.borrow_mut().get(&self.key).map(|it| it.born);
        let born = entry.born.max(replaced.unwrap_or(Time::MIN));
        self.write(&entry.key, &entry.value, entry.expiry, born);
        // The floor of these refuses events, so it must not rise above the time at which this one was logged.
        let age = (self.moment.get().logged - born).max(0);
        self.offer_old(entry.expiry, born, cap.saturating_sub(age));
    }

    fn offer_old(&mut self, expiry: Time, born: Time, cap: Time) {
        let now = self.moment.get().logged;
        self.floor.iter().for_each(|it| it.borrow_mut().offer_old(born, now, expiry, cap));
    }

    /// Adds an entry to those of its key. The index gets only the youngest, and none that `is_for_archive`. Without an
    /// inbox there is only the index, which keeps the one that expires last.
    fn place(&mut self, key: &K, value: &V, (expiry, born): (Time, Time), is_for_archive: bool) {
        self.encode(key, value);
        let mut arena = self.arena.borrow_mut();
        let indexed = arena.get(&self.key).map(|it| (it.expiry, it.born));
        if arena.has_inbox() && (is_for_archive || indexed.is_some_and(|it| it.1 >= born)) {
            let (key, form, value) = (&self.key, self.codec.form(), &self.value);
            return arena.add_to_archive(Entry { key, form, value, expiry, born });
        } else if !arena.has_inbox() && indexed >= Some((expiry, born)) {
            return indexed
                .iter()
                .filter(|it| it.0 != expiry)
                .for_each(|_| arena.raise_floor(expiry));
        }
        drop(arena);
        if indexed.is_some_and(|it| it.0 != expiry) {
            self.archive_indexed();
        }
        self.write(key, value, expiry, born);
    }
}
