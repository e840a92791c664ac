//! Running a job over a part of its input, and under other names for its outputs.
//!
//! These are parameters that every job has. So they are kept in its release, and stay across upgrades.

use std::collections::BTreeMap;
use std::time::SystemTime;

use tagline_state::Time;

pub(crate) const FROM: &str = "replay.from";
pub(crate) const UNTIL: &str = "replay.until";
pub(crate) const SUFFIX: &str = "replay.output-suffix";
/// Followed by the name that the job's code gives an output.
pub(crate) const OUTPUT: &str = "replay.output.";

/// Which input a job reads, and where it writes. The default is all of it, and where its code says.
#[derive(Clone, Debug, Default)]
pub struct Replay {
    /// Records that were logged before this are passed over.
    pub from: Option<SystemTime>,
    /// So are those that were logged at this time or later. Event time ends there, which closes all windows.
    pub until: Option<SystemTime>,
    /// The names of some outputs, each with the name to use instead.
    pub outputs: Vec<(String, String)>,
    /// What is added to the names of all other outputs.
    pub output_suffix: Option<String>,
}

impl Replay {
    /// Whether a parameter of this name is one of those that [`Replay::params`] gives.
    pub fn has_param(name: &str) -> bool {
        [FROM, UNTIL, SUFFIX].contains(&name) || name.starts_with(OUTPUT)
    }

    /// The parameters that say so.
    pub fn params(&self) -> BTreeMap<String, String> {
        let time = |time: SystemTime| humantime::Timestamp::from(time).to_string();
        let own = [
            (FROM, self.from.map(time)),
            (UNTIL, self.until.map(time)),
            (SUFFIX, self.output_suffix.clone()),
        ];
        let own = own.into_iter().filter_map(|(name, value)| Some((name.into(), value?)));
        let outputs = self.outputs.iter().map(|(old, new)| (format!("{OUTPUT}{old}"), new.clone()));
        own.chain(outputs).collect()
    }
}

/// When the records that a job takes were logged.
#[derive(Clone, Copy, Default)]
pub struct InputSpan {
    pub from: Option<Time>,
    pub until: Option<Time>,
}

impl InputSpan {
    #[inline]
    pub(crate) fn contains(self, logged_ms: u64) -> bool {
        self.from.is_none_or(|from| logged_ms as Time >= from) && !self.has_ended_by(logged_ms)
    }

    #[inline]
    pub(crate) fn has_ended_by(self, logged_ms: u64) -> bool {
        self.until.is_some_and(|until| logged_ms as Time >= until)
    }
}
