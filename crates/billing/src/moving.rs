//! Rule 8 at the upgrade from version 1, which kept each event in whichever partition it had been sent to, and
//! at a rescale that gives ids other own partitions.

use serde::{Deserialize, Serialize};
use tagline_stream::{Keys, Movable, Out, Packed, Placement, Time};

use crate::events::Id;
use crate::join::{Held, Join, Reason, pack};
use crate::waiting_clicks::Waiting;

/// A piece of the join's state, on its way to another partition.
#[derive(Serialize, Deserialize)]
pub enum Entry {
    Impression {
        key: Packed,
        held: Held,
        expiry: Time,
    },
    Click {
        id: Id,
        click: Waiting,
    },
    /// `partition` is a key of [`OldFloors`](crate::old_floors::OldFloors).
    Floor {
        partition: u32,
        floor: Time,
    },
}

impl Movable for Join {
    type Entry = Entry;

    fn keys(&self) -> Keys<Id> {
        Box::new(self.held.keys().map(|key| key.text()).chain(self.waiting.ids()))
    }

    fn take_entry(&mut self, id: &Id) -> Option<Entry> {
        let key = pack(id);
        if let Some((held, expiry)) = self.held.get_held(&key) {
            self.held.remove(&key);
            return Some(Entry::Impression { key, held, expiry });
        }
        Some(Entry::Click { id: id.clone(), click: self.waiting.pop_if(id, |_| true)? })
    }

    fn take_entries_for_all(&mut self, partition: u32, placement: Placement) -> Vec<Entry> {
        let floors = self.old_floors.to_share(partition, placement, self.held.take_floor());
        floors.into_iter().map(|(partition, floor)| Entry::Floor { partition, floor }).collect()
    }

    fn on_entry(&mut self, entry: Entry, logged: Time) {
        match entry {
            // Rule 6: of two with one id, one that was charged stays, and the later if both were.
            Entry::Impression { key, held, expiry } => {
                let other = self.held.get_held(&key).map(|(other, expiry)| (other.charged, expiry));
                if other < Some((held.charged, expiry)) {
                    self.held.insert_capped(&key, &held, expiry, Time::MIN);
                }
            }
            Entry::Click { id, click } => {
                if click.reason == Some(Reason::NoImpression) {
                    self.resume_deadline(&id, &click);
                }
                self.waiting.push(&id, click);
            }
            Entry::Floor { partition, floor } => self.old_floors.raise(partition, floor, logged),
        }
    }

    /// A click may only now be in the same partition as its impression.
    fn on_moved(&mut self, id: &Id, out: &mut Out<'_, Self::Out>) {
        if !self.waiting.has_any(id) {
            return;
        }
        let key = pack(id);
        if let Some((mut held, expiry)) = self.held.get_held(&key) {
            let was_charged = held.charged;
            self.match_waiting(id, &mut held, expiry, out);
            // `keys` comes to whatever is written meanwhile, so a write at every visit would never end.
            if held.charged != was_charged {
                self.held.insert_capped(&key, &held, expiry, Time::MIN);
            }
        }
        self.release(id, out);
    }
}

#[cfg(test)]
mod tests;
