//! Slow disks for real processes: they are started with `slow_sync.c` preloaded, so the product
//! needs no hook for this.

use std::fs;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::cluster::Process;

const LIBRARY: &str = "slow_sync.so";

pub(super) struct SlowSync {
    dir: PathBuf,
}

/// A process's syncs are slow until this is dropped.
#[must_use]
pub(super) struct Slowness(PathBuf);

impl SlowSync {
    /// Compiles the library into `dir`.
    pub fn build(dir: &Path) -> Result<Self> {
        let source = dir.join("slow_sync.c");
        fs::write(&source, include_str!("slow_sync.c"))?;
        fs::write(dir.join("visible_ring.c"), include_str!("visible_ring.c"))?;
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", "-o"]).arg(dir.join(LIBRARY)).arg(source);
        let status = compiler.status().context("slowing a disk needs a C compiler, named cc")?;
        ensure!(status.success(), "the library that slows a disk does not compile");
        Ok(Self { dir: dir.into() })
    }

    /// What goes before a command line.
    pub fn prefix(&self) -> Vec<String> {
        let preload = format!("LD_PRELOAD={}", self.dir.join(LIBRARY).display());
        vec!["env".into(), preload, format!("SLOW_SYNC_DIR={}", self.dir.display())]
    }

    /// Adds a time in this range to each of the process's syncs.
    pub fn slow_down(&self, process: Process, ms: RangeInclusive<u32>) -> Result<Slowness> {
        let orders = self.dir.join(process.pid().to_string());
        fs::write(&orders, format!("{} {}", ms.start(), ms.end()))?;
        Ok(Slowness(orders))
    }
}

impl Drop for Slowness {
    fn drop(&mut self) {
        drop(fs::remove_file(&self.0));
    }
}
