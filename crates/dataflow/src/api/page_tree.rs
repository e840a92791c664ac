//! The order of the pages of [sorted lists](super::sorted_lists), as a B-tree for each key.
//!
//! A key's root is *flat* at first: page zero comes first without being listed, so a key with few rows has no root.
//! One from before release 0.5.0 may be flat however many pages it lists. A deeper root has its nodes in an annex.

use serde::{Deserialize, Serialize};
use tagline_state::{Data, Key, Table};

/// A page or a node is logged whole, so it has at most so many rows, and about so many bytes unless it has few.
const MAX_ROWS: usize = 32;
const MAX_BYTES: usize = 2 << 10;
const FEW_ROWS: usize = 4;
const LEVELS_SHIFT: u32 = 56;

/// Whether a page or a node must split, if it has so many rows that are like this one.
pub(super) fn is_overfull(rows: usize, sample: &impl Data) -> bool {
    let row_bytes = || postcard::experimental::serialized_size(sample).unwrap_or(0);
    rows > MAX_ROWS || rows > FEW_ROWS && rows * row_bytes() > MAX_BYTES
}

/// A root, or a node below one.
#[derive(Serialize, Deserialize)]
pub(super) struct Directory<T> {
    /// Each child's number, and a row that is after none of its rows, and before none of the earlier children's.
    /// Unless it is a flat root, the row of its first child means nothing.
    pages: Vec<(u64, T)>,
    /// In a root: the last number that a page or node was given, and in the top byte the levels of nodes below it.
    last_number: u64,
}

impl<T> Default for Directory<T> {
    fn default() -> Self {
        Self { pages: Vec::new(), last_number: 0 }
    }
}

impl<T> Directory<T> {
    fn levels(&self) -> usize {
        (self.last_number >> LEVELS_SHIFT) as usize
    }

    fn new_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number % (1 << LEVELS_SHIFT)
    }

    /// The place of the last child that may have a row which passes the test, or else of the first.
    fn child(&self, precedes: impl Fn(&T) -> bool) -> usize {
        self.pages[1..].partition_point(|(_, first)| precedes(first))
    }
}

/// The way to a page. It holds until the key's tree is changed.
#[derive(Default)]
pub(super) struct Path {
    /// Which child of the root it takes. Page zero counts as the first of a flat root.
    place: usize,
    /// Each node's number, and which of its children it takes.
    nodes: Vec<(u64, usize)>,
    pub page: u64,
}

pub(super) struct PageTrees<K, T> {
    pub roots: Table<K, Directory<T>>,
    pub nodes: Table<(K, u64), Directory<T>>,
}

impl<K: Key, T: Data + Clone> PageTrees<K, T> {
    /// The page in which a row belongs that comes just after all that pass the test.
    pub fn find(&mut self, key: &K, precedes: impl Fn(&T) -> bool) -> Path {
        let Some(root) = self.roots.get(key) else { return Path::default() };
        if root.levels() == 0 {
            let place = root.pages.partition_point(|(_, first)| precedes(first));
            let page = place.checked_sub(1).map_or(0, |listed| root.pages[listed].0);
            return Path { place, nodes: Vec::new(), page };
        }
        let place = root.child(&precedes);
        let mut path = Path { place, nodes: Vec::new(), page: root.pages[place].0 };
        for _ in 0..root.levels() {
            let node = self.nodes.get(&(key.clone(), path.page)).expect("the node is listed");
            let place = node.child(&precedes);
            path.nodes.push((std::mem::replace(&mut path.page, node.pages[place].0), place));
        }
        path
    }

    /// The next page, or with a `step` of -1 the one before.
    pub fn neighbour(&mut self, key: &K, mut path: Path, step: isize) -> Option<Path> {
        let levels = path.nodes.len();
        path.page = loop {
            let Some((number, place)) = path.nodes.pop() else {
                path.place = path.place.checked_add_signed(step)?;
                let Some(listed) = path.place.checked_sub(usize::from(levels == 0)) else {
                    break 0;
                };
                break self.roots.get(key)?.pages.get(listed)?.0;
            };
            let node = self.nodes.get(&(key.clone(), number)).expect("the node is listed");
            if let Some(place) = place.checked_add_signed(step).filter(|&it| it < node.pages.len())
            {
                path.nodes.push((number, place));
                break node.pages[place].0;
            }
        };
        while path.nodes.len() < levels {
            let node = self.nodes.get(&(key.clone(), path.page)).expect("the node is listed");
            let place = if step > 0 { 0 } else { node.pages.len() - 1 };
            path.nodes.push((std::mem::replace(&mut path.page, node.pages[place].0), place));
        }
        Some(path)
    }

    /// Lists a new page that starts with this row, just after another. Gives its number.
    pub fn add_after(&mut self, key: &K, path: Path, first: T) -> u64 {
        let mut root = self.roots.entry(key);
        let page = root.new_number();
        let mut child = (page, first);
        for &(number, place) in path.nodes.iter().rev() {
            let mut node = self.nodes.entry(&(key.clone(), number));
            node.pages.insert(place + 1, child);
            let children = node.pages.len();
            if !is_overfull(children, &node.pages[place + 1]) {
                return page;
            }
            let pages = node.pages.split_off(children / 2);
            drop(node);
            child = (root.new_number(), pages[0].1.clone());
            self.nodes.insert(&(key.clone(), child.0), Directory { pages, last_number: 0 });
        }
        root.pages.insert(path.place + usize::from(!path.nodes.is_empty()), child);
        while is_overfull(root.pages.len(), &root.pages[0]) {
            let mut children = std::mem::take(&mut root.pages);
            if root.levels() == 0 {
                children.insert(0, (0, children[0].1.clone()));
            }
            for pages in children.chunks(children.len().min(MAX_ROWS) / 2 + 1).map(Vec::from) {
                let number = root.new_number();
                root.pages.push((number, pages[0].1.clone()));
                self.nodes.insert(&(key.clone(), number), Directory { pages, last_number: 0 });
            }
            root.last_number += 1 << LEVELS_SHIFT;
        }
        page
    }

    /// Forgets a page that has become empty.
    pub fn remove(&mut self, key: &K, path: Path) {
        for &(number, place) in path.nodes.iter().rev() {
            if !remove_child(&mut self.nodes, &(key.clone(), number), place) {
                return;
            }
        }
        if let Some(listed) = path.place.checked_sub(usize::from(path.nodes.is_empty())) {
            remove_child(&mut self.roots, key, listed);
        }
    }
}

/// Says whether that was the last, so that the directory is gone too.
fn remove_child<Q: Data, T: Data>(
    table: &mut Table<Q, Directory<T>>,
    name: &Q,
    place: usize,
) -> bool {
    let mut directory = table.remove(name).expect("it is on the path");
    directory.pages.remove(place);
    let is_empty = directory.pages.is_empty();
    if !is_empty {
        table.insert(name, directory);
    }
    is_empty
}
