//! Searching many segments for one key, on behalf of a question.
//!
//! An answer may need a page of each of thousands of segments. Those are read apart from the [pages](super::pages) that events
//! wait for, and only after them. A page that lacks the key is dropped at once, so a search takes little memory.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use super::segment::{Address, entries_of, listed_pages};

/// So many pages of searches are read at once, which leaves room for those of events.
const MAX_SENT: usize = 96;

/// A segment's head, a key's fingerprint there, and the key.
pub(super) type Place = (Address, u32, Rc<[u8]>);

#[derive(Default)]
struct Search {
    /// How many of the head and its pages have yet to come.
    missing: usize,
    pages: BTreeMap<Address, Vec<u8>>,
}

#[derive(Default)]
pub(super) struct Searches {
    searches: BTreeMap<Place, Search>,
    /// How many pages those lack in all.
    missing: usize,
    unsent: VecDeque<(Address, Place)>,
    /// The reads that are under way, each with its search unless that has been dropped.
    sent: VecDeque<(Address, Option<Place>)>,
}

impl Searches {
    /// The pages of a segment that have a key, if they are here. If not, it asks for them.
    pub fn pages(&mut self, place: Place) -> Option<impl Iterator<Item = &[u8]>> {
        let search = self.searches.entry(place.clone()).or_insert_with(|| {
            self.unsent.push_back((place.0, place));
            self.missing += 1;
            Search { missing: 1, ..Search::default() }
        });
        (search.missing == 0).then(|| search.pages.values().map(Vec::as_slice))
    }

    pub fn is_waiting(&self) -> bool {
        self.missing > 0
    }

    pub fn poll_fetch(&mut self) -> Option<Address> {
        let (address, place) = self.unsent.pop_front_if(|_| self.sent.len() < MAX_SENT)?;
        self.sent.push_back((address, Some(place)));
        Some(address)
    }

    /// Takes a page, unless the log no longer has that. Says no if it has not asked for it.
    pub fn supply(&mut self, address: Address, bytes: Option<&[u8]>) -> bool {
        let at = self.sent.iter().position(|it| it.0 == address);
        let Some((_, place)) = at.and_then(|at| self.sent.remove(at)) else { return false };
        let Some(place) = place else { return true };
        let (head, fingerprint, key) = (place.0, place.1, &*place.2);
        let search = self.searches.get_mut(&place).expect("it is kept with its reads");
        (search.missing, self.missing) = (search.missing - 1, self.missing - 1);
        match bytes {
            Some(bytes) if address == head => {
                for stamp in listed_pages(bytes, Some(fingerprint)) {
                    self.unsent.push_front(((head.0, stamp), place.clone()));
                    (search.missing, self.missing) = (search.missing + 1, self.missing + 1);
                }
            }
            Some(bytes) if entries_of(bytes, Some(fingerprint)).any(|it| it.key == key) => {
                search.pages.insert(address, bytes.to_vec());
            }
            _ => {}
        }
        true
    }

    /// Drops all searches. The reads that are under way are ignored when they come.
    pub fn clear(&mut self) {
        let sent = self.sent.iter().map(|it| (it.0, None)).collect();
        *self = Self { sent, ..Self::default() };
    }
}
