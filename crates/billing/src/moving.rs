//! Rule 8 at the upgrade from version 1, which kept each event in whichever partition it had been sent to, and
//! at a rescale that gives ids other own partitions.

use serde::{Deserialize, Serialize};
use tagline_stream::{Keys, Movable, Out, Packed, State, Table, Time};

use crate::events::{Id, Impression};
use crate::join::{Held, Join, Reason, pack};
use crate::waiting_clicks::Waiting;

/// Stands for all partitions, as the source of a floor.
const ANY_PARTITION: u32 = u32::MAX;

/// A piece of the join's state, on its way to another partition.
#[derive(Serialize, Deserialize)]
pub enum Entry {
    Impression { key: Packed, held: Held, expiry: Time },
    Click { id: Id, click: Waiting },
    Floor { partition: u32, floor: Time },
}

/// The greatest expiry that each partition had let go before the move, and when it said so. `None` has the
/// greatest of those expiries, and the earliest of those times, which is that of this version's first commit.
pub struct OldFloors(Table<Option<u32>, (Time, Time)>);

impl OldFloors {
    pub fn new(state: &mut State<Id>) -> Self {
        Self(state.table("floors before the move"))
    }

    /// Whether the impression may have been charged and let go before the move.
    ///
    /// One that was logged after the move began and after its expiry may be old input that is sent again, to
    /// any partition. Any other may be in the backlog of a partition that was far behind the rest, and is
    /// judged by that partition alone, as version 1 would have judged it.
    ///
    /// Later versions let nothing go while any partition is behind, so their floors hold for every impression.
    pub fn cover(&mut self, impression: &Impression, expiry: Time) -> bool {
        let mut covering = |key| self.0.get(&key).filter(|it| expiry <= it.0).map(|it| it.1);
        let Some(moved) = covering(None) else { return false };
        impression.logged > expiry.max(moved)
            || [impression.partition, ANY_PARTITION]
                .into_iter()
                .any(|it| covering(Some(it)).is_some())
    }

    fn raise(&mut self, partition: u32, floor: Time, logged: Time) {
        for key in [Some(partition), None] {
            let known = self.0.get(&key).map_or((floor, logged), |known| *known);
            self.0.insert(&key, (floor.max(known.0), logged.min(known.1)));
        }
    }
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

    /// Even a partition that has let nothing go says so, since it may be the first to run this version.
    fn take_entry_for_all(&mut self, partition: u32, was_placed: bool) -> Option<Entry> {
        let partition = if was_placed { ANY_PARTITION } else { partition };
        Some(Entry::Floor { partition, floor: self.held.take_floor() })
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
                    self.set_deadline(&id, &click);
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
