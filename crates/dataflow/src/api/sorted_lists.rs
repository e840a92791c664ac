//! Each key's rows in order, in small pages, so that a change logs a few pages however many rows there are.

use std::cmp::Ordering;

use tagline_state::{Data, Key, Keys, Table};

use super::page_tree::{PageTrees, Path, is_overfull};
use super::process::State;
use crate::graph::annex::AnnexKind;
use crate::graph::division::Division;

/// A sorted list of rows for each key. Made by [`State::sorted_lists`]. All calls for one key must agree on the order.
pub struct SortedLists<K, T> {
    trees: PageTrees<K, T>,
    /// None is empty, so page zero may be missing although it has a place.
    pages: Table<(K, u64), Vec<T>>,
}

impl<K: Key> State<K> {
    /// A sorted list for each key, whose rows stay until they are removed.
    pub fn sorted_lists<T: Data>(&mut self, name: &str) -> SortedLists<K, T> {
        let directory = format!("{name} directory");
        let (roots, pages) = (self.table(&directory), self.table(name));
        self.may_divide_last(Division::by(|key: K| key));
        let nodes = self.annex(&directory, AnnexKind::LikeHost);
        SortedLists { trees: PageTrees { roots, nodes }, pages }
    }

    /// The same in annexes of the store with this name.
    #[doc(hidden)]
    pub fn annexed_lists<T: Data>(&mut self, host: &str) -> SortedLists<K, T> {
        let (roots, nodes) = (self.annex(host, AnnexKind::Keyed), self.annexed_table(host));
        let trees = PageTrees { roots, nodes };
        SortedLists { trees, pages: self.annexed_table(host) }
    }
}

impl<K: Key, T: Data + Clone> SortedLists<K, T> {
    /// The keys that have rows. Some may come twice.
    #[doc(hidden)]
    pub fn keys(&self) -> Keys<K> {
        let with_page_zero = self.pages.keys().filter_map(|(key, page)| (page == 0).then_some(key));
        Box::new(self.trees.roots.keys().chain(with_page_zero))
    }

    /// Adds a row to a list that is kept to its first `limit` rows. Says whether it is among those.
    pub fn insert_among_first(
        &mut self,
        key: &K,
        limit: usize,
        row: T,
        precedes: impl Fn(&T, &T) -> bool,
    ) -> bool {
        let (mut count, mut is_last) = (0, true);
        self.search(
            key,
            |_| false,
            1,
            |page| {
                count += page.len();
                is_last = page.last().is_none_or(|last| precedes(last, &row));
                None::<()>
            },
        );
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
        let look = |page: &[T]| Some(page.binary_search_by(&compare)).filter(|it| *it != Err(0));
        let (path, found) = self.search(key, |it| compare(it).is_le(), -1, look)?;
        Some(self.remove_at(key, path, found.ok()?))
    }

    /// Adds a row after all that precede it.
    pub fn insert(&mut self, key: &K, row: T, precedes: impl Fn(&T, &T) -> bool) {
        let path = self.trees.find(key, |it| precedes(it, &row));
        let mut page = self.pages.entry(&(key.clone(), path.page));
        let at = page.partition_point(|it| precedes(it, &row));
        page.insert(at, row);
        let rows = page.len();
        if is_overfull(rows, &page[at]) {
            let upper = page.split_off(rows / 2);
            drop(page);
            let number = self.trees.add_after(key, path, upper[0].clone());
            self.pages.insert(&(key.clone(), number), upper);
        }
    }

    /// Removes the last row.
    pub fn pop(&mut self, key: &K) -> Option<T> {
        let (path, last) = self.search(key, |_| true, -1, |page| page.len().checked_sub(1))?;
        Some(self.remove_at(key, path, last))
    }

    /// Removes the first row.
    pub fn remove_first(&mut self, key: &K) -> Option<T> {
        let (path, ()) = self.search(key, |_| false, 1, |page| page.first().map(drop))?;
        Some(self.remove_at(key, path, 0))
    }

    /// Up to so many rows, from the first on.
    pub fn first(&mut self, key: &K, count: usize) -> Vec<T> {
        let mut rows = Vec::new();
        self.search(
            key,
            |_| false,
            1,
            |page| {
                rows.extend(page.iter().take(count - rows.len()).cloned());
                (rows.len() == count).then_some(())
            },
        );
        rows
    }

    /// The first row that fails a test, which only the rows up to some place pass.
    #[doc(hidden)]
    pub fn first_after(&mut self, key: &K, precedes: impl Fn(&T) -> bool) -> Option<T> {
        let look = |page: &[T]| page.get(page.partition_point(&precedes)).cloned();
        Some(self.search(key, &precedes, 1, look)?.1)
    }

    /// The last row that passes such a test.
    #[doc(hidden)]
    pub fn last_of(&mut self, key: &K, precedes: impl Fn(&T) -> bool) -> Option<T> {
        let look = |page: &[T]| page[..page.partition_point(&precedes)].last().cloned();
        Some(self.search(key, &precedes, -1, look)?.1)
    }

    /// Goes from page to page by `step`, until `look` finds something. It starts where the rows that pass the test end.
    fn search<R>(
        &mut self,
        key: &K,
        precedes: impl Fn(&T) -> bool,
        step: isize,
        mut look: impl FnMut(&[T]) -> Option<R>,
    ) -> Option<(Path, R)> {
        let mut path = self.trees.find(key, precedes);
        loop {
            if let Some(found) = self.pages.get(&(key.clone(), path.page)).and_then(|it| look(&it))
            {
                return Some((path, found));
            }
            path = self.trees.neighbour(key, path, step)?;
        }
    }

    fn remove_at(&mut self, key: &K, path: Path, at: usize) -> T {
        let name = (key.clone(), path.page);
        let mut page = self.pages.entry(&name);
        let row = page.remove(at);
        if page.is_empty() {
            drop(page);
            self.pages.remove(&name);
            self.trees.remove(key, path);
        }
        row
    }
}
