//! Ticks: the readings of a clock that is kept outside the log, stored among the records of several
//! shards.
//!
//! Every shard that is sent a [`Tick`] stores it in the same [tag](crate::Tag::ticks). A read that has
//! this tag gets the ticks of the shards on which its other tags live at the time, and so waits for no
//! further shard. Unlike any other tag's, trimmed ticks are passed over without an error.

use serde::{Deserialize, Serialize};

use crate::{FieldSince, HolderId, Stamp, Tag};

/// The argument of [`Command::Tick`](crate::Command::Tick).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tick<B> {
    /// Whose clock it is.
    pub space: u32,
    /// It is stamped above this.
    pub after: Stamp,
    /// The time that it declares: see [`Ticked::peak_ms`].
    pub time_ms: u64,
    /// Its slice. If this is empty, nothing is stored.
    pub data: B,
    /// The tags that [`Ticked::is_written_since_restore`] is to be about.
    #[serde(with = "FieldSince::<23>")]
    pub inputs: Vec<Tag>,
    /// The spaces of the streams whose longest [hold](crate::ClockLead::hold_s) its slice is to have.
    #[serde(with = "FieldSince::<23>")]
    pub input_spaces: Vec<u32>,
}

/// A shard's answer to a [`Tick`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticked {
    /// The tick's stamp, which is above that of every earlier record.
    pub stamp: Stamp,
    /// The greatest time of the ticks that this shard has stored for the space, trimmed ones too.
    pub peak_ms: u64,
    /// See [`Answer::Uptime`](crate::Answer::Uptime).
    pub uptime_ms: u64,
    /// How the shard has treated producers.
    pub intake: Intake,
    /// Set if its disks are short of room, and have freed what earlier trims allow.
    #[serde(with = "FieldSince::<22>")]
    pub fullness: Option<Fullness>,
    /// The furthest that any reader has released this space's ticks.
    #[serde(with = "FieldSince::<22>")]
    pub read_through: Stamp,
    /// How far each reader has.
    #[serde(with = "FieldSince::<23>")]
    pub readers: Vec<(HolderId, Stamp)>,
    /// Set if a majority has room, and the log has all but filled another voter's disk.
    #[serde(with = "FieldSince::<23>")]
    pub has_outgrown_a_voter: bool,
    /// If the shard was restored from a backup that had the tick's job: whether any of the inputs has had a slice since.
    #[serde(with = "FieldSince::<23>")]
    pub is_written_since_restore: Option<bool>,
}

/// How short of room a shard's disks are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fullness {
    /// Producers will be refused if the disks go on filling.
    NearlyFull,
    /// Producers are refused.
    Full,
}

/// The uptime at which each of these last happened under the shard's present leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Intake {
    /// It was refusing producers, because its disks were full or its clocks in doubt, or its node
    /// kept those of the tick's job waiting.
    pub closed_ms: Option<u64>,
    /// It refused one as [ahead of the log](crate::Refusal::AheadOfLog).
    pub refused_ahead_ms: Option<u64>,
    /// It took a job's [input](crate::PublishItem::is_input).
    pub took_input_ms: Option<u64>,
}
