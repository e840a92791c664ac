//! What can happen to a data folder. Nothing here knows what the files mean.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

/// Leaves the folder empty, like a new disk.
pub(super) fn wipe(dir: &Path) -> Result<()> {
    if dir.exists() {
        fs::remove_dir_all(dir)?;
    }
    Ok(fs::create_dir(dir)?)
}

/// A copy of a folder, as it once was.
pub(super) struct Backup(PathBuf);

impl Backup {
    /// Nobody may write to the folder meanwhile.
    pub fn take(dir: &Path) -> Result<Self> {
        let copy = dir.with_extension("backup");
        let status = Command::new("cp").arg("-a").arg(dir).arg(&copy).status()?;
        ensure!(status.success(), "could not copy {}", dir.display());
        Ok(Self(copy))
    }

    pub fn restore(self, dir: &Path) -> Result<()> {
        fs::remove_dir_all(dir)?;
        Ok(fs::rename(self.0, dir)?)
    }
}

/// Flips a bit in up to `count` places that hold data, and returns them. The folder may be in use.
pub(super) fn corrupt(dir: &Path, count: usize, dice: &mut impl Rng) -> Result<Vec<String>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(dir)?.flatten() {
        if let Ok(file) = File::options().read(true).write(true).open(entry.path()) {
            files.push((entry.file_name(), file.metadata()?.len(), file));
        }
    }
    files.sort_by(|a, b| a.0.cmp(&b.0));
    let mut flip = || {
        let (name, length, file) = files.choose_weighted(dice, |file| file.1).ok()?;
        let (offset, mut byte) = (dice.random_range(0..*length), [0]);
        file.read_exact_at(&mut byte, offset).ok().filter(|()| byte != [0])?;
        file.write_all_at(&[byte[0] ^ 1 << dice.random_range(0..8)], offset).ok()?;
        Some(format!("{}@{offset}", name.display()))
    };
    Ok((0..10_000).filter_map(|_| flip()).take(count).collect())
}
