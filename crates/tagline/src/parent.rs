//! Ties a process's life to that of the one that started it.
//!
//! The kernel does the killing, so it works when the parent gets `kill -9` and the child is
//! stopped.

use anyhow::ensure;
use rustix::process::{Signal, getppid, set_parent_process_death_signal};

/// Holds the id of the process that a child should not outlive.
pub const VARIABLE: &str = "TAGLINE_PARENT";

/// Has this process killed when its parent ends, if the parent asked for that.
pub fn follow() -> anyhow::Result<()> {
    let Ok(wanted) = std::env::var(VARIABLE) else { return Ok(()) };
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let parent = getppid().map(|pid| pid.as_raw_nonzero().to_string());
    ensure!(parent == Some(wanted), "the process that started this one has already ended");
    Ok(())
}
