//! Where a job starts in the partitions of an input, if not at their oldest records.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use tagline_log::Stamp;

/// `start.STREAM` is that stream's [`StartOffsets`].
pub const START_PARAM: &str = "start.";

/// Where a job starts in one partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StartOffset {
    /// It passes over the records before this.
    pub offset: u64,
    /// It need not read the slices up to this. The last record that it passes over should come later, so that it gets a
    /// position even in a quiet partition. It then shows no lag there, and lets retention go on.
    pub unread_through: Stamp,
}

/// One for each partition. Those that were added later are read whole.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StartOffsets(pub Vec<StartOffset>);

impl StartOffsets {
    /// The start of one partition.
    #[inline]
    pub fn of(&self, partition: u32) -> StartOffset {
        self.0.get(partition as usize).copied().unwrap_or_default()
    }
}

impl fmt::Display for StartOffsets {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let each = self.0.iter().map(|it| format!("{}@{}", it.offset, it.unread_through.0));
        f.write_str(&Vec::from_iter(each).join(","))
    }
}

impl FromStr for StartOffsets {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |it: &str| {
            let (offset, stamp) = it.split_once('@').unwrap_or((it, "0"));
            Ok(StartOffset { offset: offset.parse()?, unread_through: Stamp(stamp.parse()?) })
        };
        text.split_terminator(',').map(parse).collect::<Result<_, _>>().map(Self)
    }
}
