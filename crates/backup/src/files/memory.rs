//! Backups in memory, where the power can be cut at any step. For simulations and tests.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::Files;

/// A tree of files in memory. Clones share it.
#[derive(Clone)]
pub struct MemoryFiles(Arc<Mutex<Tree>>);

#[derive(Clone)]
struct Tree {
    /// The first is the root.
    inodes: Vec<Inode>,
    /// How many more changes succeed, if there is a limit.
    changes_left: Option<u64>,
    rng: SmallRng,
}

/// A file or a folder.
#[derive(Clone, Default)]
struct Inode {
    data: Vec<u8>,
    names: BTreeMap<String, usize>,
    durable_names: BTreeMap<String, usize>,
}

impl MemoryFiles {
    /// An empty tree. The seed decides what a power cut loses.
    pub fn new(seed: u64) -> Self {
        let (inodes, rng) = (vec![Inode::default()], SmallRng::seed_from_u64(seed));
        Self(Arc::new(Mutex::new(Tree { inodes, changes_left: None, rng })))
    }

    /// A tree with the same contents that shares nothing with this one.
    pub fn duplicate(&self, seed: u64) -> Self {
        let tree = Tree { rng: SmallRng::seed_from_u64(seed), ..self.0.lock().clone() };
        Self(Arc::new(Mutex::new(tree)))
    }

    /// Has every change fail after so many more, until the next [power cut](Self::cut_power).
    pub fn fail_after(&self, changes: u64) {
        self.0.lock().changes_left = Some(changes);
    }

    /// Keeps or undoes each change to a name that was not synced.
    pub fn cut_power(&self) {
        let Tree { inodes, changes_left, rng } = &mut *self.0.lock();
        *changes_left = None;
        for Inode { names, durable_names, .. } in inodes {
            let all = BTreeSet::from_iter(names.keys().chain(durable_names.keys()));
            let kept = all.into_iter().filter_map(|name| {
                let source = if rng.random() { &*names } else { &*durable_names };
                Some((name.clone(), *source.get(name)?))
            });
            *durable_names = kept.collect();
            names.clone_from(durable_names);
        }
    }

    /// Changes a file's contents, under all of its names.
    pub fn damage(&self, path: &str, harm: impl FnOnce(&mut Vec<u8>)) {
        let mut tree = self.0.lock();
        let inode = tree.find(path).expect("the file exists");
        harm(&mut tree.inodes[inode].data);
    }
}

impl Tree {
    fn find(&self, path: &str) -> io::Result<usize> {
        let mut parts = path.split('/').filter(|part| !part.is_empty());
        let found = parts.try_fold(0, |folder, part| self.inodes[folder].names.get(part).copied());
        found.ok_or(ErrorKind::NotFound.into())
    }

    fn begin_change(&mut self) -> io::Result<()> {
        match &mut self.changes_left {
            Some(0) => return Err(io::Error::other("the power is off")),
            Some(left) => *left -= 1,
            None => {}
        }
        Ok(())
    }

    /// The names beside `path`, and its own.
    fn siblings<'a>(
        &mut self,
        path: &'a str,
    ) -> io::Result<(&mut BTreeMap<String, usize>, &'a str)> {
        let (folder, name) = path.rsplit_once('/').unwrap_or(("", path));
        let folder = self.find(folder)?;
        Ok((&mut self.inodes[folder].names, name))
    }

    fn add_name(&mut self, path: &str, inode: usize) -> io::Result<()> {
        self.begin_change()?;
        let (names, name) = self.siblings(path)?;
        if names.contains_key(name) {
            return Err(ErrorKind::AlreadyExists.into());
        }
        names.insert(name.into(), inode);
        Ok(())
    }

    fn remove_name(&mut self, path: &str) -> io::Result<()> {
        let (names, name) = self.siblings(path)?;
        names.remove(name).map(drop).ok_or(ErrorKind::NotFound.into())
    }
}

impl Files for MemoryFiles {
    fn location(&self, path: &str) -> String {
        format!("memory:/{path}")
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let tree = self.0.lock();
        Ok(tree.inodes[tree.find(folder)?].names.keys().cloned().collect())
    }

    fn len(&self, path: &str) -> io::Result<u64> {
        let tree = self.0.lock();
        Ok(tree.inodes[tree.find(path)?].data.len() as u64)
    }

    fn read(&self, path: &str) -> io::Result<Bytes> {
        let tree = self.0.lock();
        Ok(tree.inodes[tree.find(path)?].data.clone().into())
    }

    fn create_folder(&self, path: &str) -> io::Result<()> {
        self.create(path)
    }

    fn create(&self, path: &str) -> io::Result<()> {
        let mut tree = self.0.lock();
        let inode = tree.inodes.len();
        tree.inodes.push(Inode::default());
        tree.add_name(path, inode)
    }

    fn append(&self, path: &str, data: &[u8]) -> io::Result<()> {
        let mut tree = self.0.lock();
        let (inode, outcome) = (tree.find(path)?, tree.begin_change());
        let len = if outcome.is_ok() { data.len() } else { tree.rng.random_range(0..=data.len()) };
        tree.inodes[inode].data.extend(&data[..len]);
        outcome
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        let mut tree = self.0.lock();
        let inode = tree.find(from)?;
        tree.add_name(to, inode)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.link(from, to)?;
        self.0.lock().remove_name(from)
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        let mut tree = self.0.lock();
        tree.begin_change()?;
        tree.remove_name(path)
    }

    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        let mut tree = self.0.lock();
        tree.begin_change()?;
        let folder = tree.find(folder)?;
        tree.inodes[folder].durable_names = tree.inodes[folder].names.clone();
        Ok(())
    }
}
