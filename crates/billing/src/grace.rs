//! The parameter `grace`.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

pub const HOUR: Duration = Duration::from_secs(3600);
pub const DAY: Duration = Duration::from_secs(24 * 3600);

/// How far a producer may lag behind the others without losing a match.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Grace {
    /// A day, or as much of it as the disks hold, and never under an hour.
    Auto,
    Exactly(Duration),
}

impl Grace {
    /// What it is while disks have room.
    pub fn most(self) -> Duration {
        match self {
            Self::Auto => DAY,
            Self::Exactly(grace) => grace,
        }
    }

    /// What it is however full they are. Repeats are recognised for so long, and a click that took longer is `late`.
    pub fn promised(self) -> Duration {
        match self {
            Self::Auto => HOUR,
            Self::Exactly(grace) => grace,
        }
    }
}

impl FromStr for Grace {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "auto" => Ok(Self::Auto),
            _ => humantime::parse_duration(text)
                .map(Self::Exactly)
                .map_err(|error| format!("{error}; it is either auto or a duration such as 2h")),
        }
    }
}

impl fmt::Display for Grace {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Auto => f.write_str("auto"),
            Self::Exactly(grace) => humantime::format_duration(*grace).fmt(f),
        }
    }
}
