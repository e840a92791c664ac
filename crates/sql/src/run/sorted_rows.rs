//! Each key's rows in order, in small pages, so that a change logs one page however many rows there are.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use tagline_stream::{State, Table};

use super::flow::Change;
use crate::value::{GroupKey, Row};

const PAGE_ROWS: usize = 32;

/// Page zero comes first, and is not listed. So a key with few rows has no directory.
#[derive(Default, Serialize, Deserialize)]
struct Directory {
    /// Each page's number, and a row that is after none of its rows, and before none of the earlier pages'.
    pages: Vec<(u64, Row)>,
    last_number: u64,
}

pub(super) struct SortedRows {
    directories: Table<GroupKey, Directory>,
    pages: Table<(GroupKey, u64), Vec<Row>>,
}

impl SortedRows {
    pub fn new(state: &mut State<GroupKey>, name: &str) -> Self {
        Self { directories: state.table(&format!("{name} directory")), pages: state.table(name) }
    }

    /// Adds or retracts a row. Only equal rows may tie in `order`.
    pub fn apply(
        &mut self,
        key: &GroupKey,
        change: Change,
        order: impl Fn(&Row, &Row) -> Ordering,
    ) {
        let Change { row, weight } = change;
        if weight > 0 {
            return self.insert(key, row, |it, new| order(it, new).is_le());
        }
        // Equal rows may fill several pages, of which the last have lost theirs.
        for place in (0..=self.place_after(key, |it| order(it, &row).is_le())).rev() {
            let name = self.page_name(key, place).expect("the place is a page's");
            let found = self
                .pages
                .get(&name)
                .and_then(|page| page.binary_search_by(|it| order(it, &row)).ok());
            if let Some(at) = found {
                return self.remove_at(name, place, at);
            }
        }
        unreachable!("a row is added before it is retracted");
    }

    /// Adds a row after all that precede it.
    pub fn insert(&mut self, key: &GroupKey, row: Row, precedes: impl Fn(&Row, &Row) -> bool) {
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

    /// Removes the last row, which must exist.
    pub fn pop(&mut self, key: &GroupKey) {
        let place = self.place_after(key, |_| true);
        let name = self.page_name(key, place).expect("the place is a page's");
        let rows = self.pages.get(&name).expect("there is a row").len();
        self.remove_at(name, place, rows - 1);
    }

    pub fn first(&mut self, key: &GroupKey, count: usize) -> Vec<Row> {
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

    fn place_after(&mut self, key: &GroupKey, precedes: impl Fn(&Row) -> bool) -> usize {
        self.directories
            .get(key)
            .map_or(0, |it| it.pages.partition_point(|(_, first)| precedes(first)))
    }

    fn page_name(&mut self, key: &GroupKey, place: usize) -> Option<(GroupKey, u64)> {
        let number = match place.checked_sub(1) {
            Some(listed) => self.directories.get(key)?.pages.get(listed)?.0,
            None => 0,
        };
        Some((key.clone(), number))
    }

    fn remove_at(&mut self, name: (GroupKey, u64), place: usize, at: usize) {
        let mut page = self.pages.entry(&name);
        page.remove(at);
        if !page.is_empty() {
            return;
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
    }
}
