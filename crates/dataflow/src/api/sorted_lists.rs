//! Each key's rows in order, in small pages, so that a change logs one page however many rows there are.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use tagline_state::{Data, Key, Table};

use super::process::State;
use crate::graph::division::Division;

const PAGE_ROWS: usize = 32;

/// Page zero comes first, and is not listed. So a key with few rows has no directory.
#[derive(Serialize, Deserialize)]
struct Directory<T> {
    /// Each page's number, and a row that is after none of its rows, and before none of the earlier pages'.
    pages: Vec<(u64, T)>,
    last_number: u64,
}

impl<T> Default for Directory<T> {
    fn default() -> Self {
        Self { pages: Vec::new(), last_number: 0 }
    }
}

/// A sorted list of rows for each key. Made by [`State::sorted_lists`]. All calls for one key must agree on the order.
pub struct SortedLists<K, T> {
    directories: Table<K, Directory<T>>,
    pages: Table<(K, u64), Vec<T>>,
}

impl<K: Key> State<K> {
    /// A sorted list for each key, whose rows stay until they are removed.
    pub fn sorted_lists<T: Data>(&mut self, name: &str) -> SortedLists<K, T> {
        let (directories, pages) = (self.table(&format!("{name} directory")), self.table(name));
        self.may_divide_last(Division::by(|key: K| key));
        SortedLists { directories, pages }
    }
}

impl<K: Key, T: Data + Clone> SortedLists<K, T> {
    /// Adds a row to a list that is kept to its first `limit` rows. Says whether it is among those.
    pub fn insert_among_first(
        &mut self,
        key: &K,
        limit: usize,
        row: T,
        precedes: impl Fn(&T, &T) -> bool,
    ) -> bool {
        let (mut count, mut place, mut is_last) = (0, 0, true);
        while let Some(name) = self.page_name(key, place) {
            if let Some(page) = self.pages.get(&name) {
                count += page.len();
                is_last = page.last().is_none_or(|last| precedes(last, &row));
            }
            place += 1;
        }
        if count >= limit && is_last {
            return false;
        }
        self.insert(key, row, precedes);
        if count >= limit {
            self.pop(key);
        }
        true
    }

    /// Removes a row that `compare` finds equal to the one sought, if there is any.
    pub fn remove(&mut self, key: &K, compare: impl Fn(&T) -> Ordering) -> Option<T> {
        // Equal rows may fill several pages, of which the last have lost theirs.
        for place in (0..=self.place_after(key, |it| compare(it).is_le())).rev() {
            let name = self.page_name(key, place).expect("the place is a page's");
            let found = self.pages.get(&name).and_then(|page| page.binary_search_by(&compare).ok());
            if let Some(at) = found {
                return Some(self.remove_at(name, place, at));
            }
        }
        None
    }

    /// Adds a row after all that precede it.
    pub fn insert(&mut self, key: &K, row: T, precedes: impl Fn(&T, &T) -> bool) {
        let place = self.place_after(key, |it| precedes(it, &row));
        let name = self.page_name(key, place).expect("the place is a page's");
        let mut page = self.pages.entry(&name);
        let at = page.partition_point(|it| precedes(it, &row));
        page.insert(at, row);
        if page.len() > PAGE_ROWS {
            let upper = page.split_off(PAGE_ROWS / 2);
            drop(page);
            let mut directory = self.directories.entry(key);
            directory.last_number += 1;
            let number = directory.last_number;
            directory.pages.insert(place, (number, upper[0].clone()));
            self.pages.insert(&(key.clone(), number), upper);
        }
    }

    /// Removes the last row.
    pub fn pop(&mut self, key: &K) -> Option<T> {
        let place = self.place_after(key, |_| true);
        let name = self.page_name(key, place).expect("the place is a page's");
        let rows = self.pages.get(&name)?.len();
        Some(self.remove_at(name, place, rows - 1))
    }

    /// Up to so many rows, from the first on.
    pub fn first(&mut self, key: &K, count: usize) -> Vec<T> {
        let (mut rows, mut place) = (Vec::new(), 0);
        while rows.len() < count
            && let Some(name) = self.page_name(key, place)
        {
            let page = self.pages.get(&name);
            rows.extend(page.iter().flat_map(|it| it.iter()).take(count - rows.len()).cloned());
            place += 1;
        }
        rows
    }

    fn place_after(&mut self, key: &K, precedes: impl Fn(&T) -> bool) -> usize {
        self.directories
            .get(key)
            .map_or(0, |it| it.pages.partition_point(|(_, first)| precedes(first)))
    }

    fn page_name(&mut self, key: &K, place: usize) -> Option<(K, u64)> {
        let number = match place.checked_sub(1) {
            Some(listed) => self.directories.get(key)?.pages.get(listed)?.0,
            None => 0,
        };
        Some((key.clone(), number))
    }

    fn remove_at(&mut self, name: (K, u64), place: usize, at: usize) -> T {
        let mut page = self.pages.entry(&name);
        let row = page.remove(at);
        if !page.is_empty() {
            return row;
        }
        drop(page);
        self.pages.remove(&name);
        if let Some(listed) = place.checked_sub(1) {
            let mut directory = self.directories.remove(&name.0).expect("the page is listed");
            directory.pages.remove(listed);
            if !directory.pages.is_empty() {
                self.directories.insert(&name.0, directory);
            }
        }
        row
    }
}
