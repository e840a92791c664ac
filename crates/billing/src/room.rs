//! What billing gives up when the log's disks are short of room.

use std::fmt;
use std::str::FromStr;

/// The parameter `when-full`: what happens if even the state that rule 6 promises does not fit.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WhenFull {
    /// Producers are refused, and age stands still.
    Refuse,
    /// The job drops its oldest state.
    Shorten,
}

impl FromStr for WhenFull {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "refuse" => Ok(Self::Refuse),
            "shorten" => Ok(Self::Shorten),
            _ => Err("it is either refuse or shorten"),
        }
    }
}

impl fmt::Display for WhenFull {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Refuse => "refuse",
            Self::Shorten => "shorten",
        })
    }
}
