//! How a shard tells a retry from a new batch, if its source does not keep to its own numbering.
//!
//! The plain rule goes by source, epoch and sequence number. Some sources send stored records again under
//! other numbers, or give the same numbers to other records. Whoever speaks for such a source describes it
//! here, and only `shard/producers` reads that. These types are frozen: a new kind of source gets the plain rule.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

/// What is known of a [part](crate::ProducerBatch) and its source, besides its numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetryEvidence {
    /// A checksum of its contents, if its source may send it again under a new epoch. An epoch
    /// cannot begin with one of the last five of the epoch before: see [`Refusal::MayBeStored`](crate::Refusal::MayBeStored).
    /// A part with the numbers of one of those and another checksum is out of order.
    pub checksum: Option<NonZeroU32>,
    /// Another checksum, which is compared across epochs and at the start of one. It is that of its middle record, if its
    /// source sends [`EpochStart`]s and may cut it in two. Or it is that of all its contents, if
    /// `checksum` is absent or covers less.
    pub second_checksum: Option<NonZeroU32>,
    /// Set if its source may count from zero again within an epoch. Such a source must give
    /// checksums, and its first part is taken for a retry only while no later one is stored.
    pub may_restart: bool,
    /// Set if its source may send any number of later parts while it has no answer to this one.
    pub via: Option<ProducerConnection>,
    /// An epoch and a sequence number, such that its source will send nothing again that it had
    /// numbered before those. Unless something later is stored, it is not taken for a renumbered part.
    pub settled: Option<(u16, u32)>,
    /// An epoch, such that whatever its source may send again from before that has the same
    /// `second_checksum` as it had. Unless something later is stored, `checksum` is then not compared.
    pub exact_before: Option<u16>,
    /// Set unless its source has declared that it never gives a number to other items again. It is
    /// then taken for a retry only on the evidence of checksums, as long as the shard has any.
    #[serde(with = "crate::FieldSince::<19>")]
    pub may_reuse_numbers: bool,
    /// Set if its source never takes a new epoch, and has to go on in a tag that has none of its earlier parts.
    /// One of those may yet come under other numbers, so for a while no retry of that source is acknowledged.
    /// For a [staged](crate::transaction::Stage) part, it says that its source has no earlier one to send.
    #[serde(with = "crate::FieldSince::<21>")]
    pub may_begin_midway: bool,
}

impl RetryEvidence {
    /// Leaves a part to the plain rule.
    pub const NONE: Self = Self {
        checksum: None,
        second_checksum: None,
        may_restart: false,
        via: None,
        settled: None,
        exact_before: None,
        may_reuse_numbers: false,
        may_begin_midway: false,
    };
}

/// Names a way by which a source sends parts, such as a connection. The source must be done with a
/// stored part before it sends a fifth later one to the same tag through the same pipeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProducerConnection(pub u32);

/// The records with which a source begins an epoch, if it groups its unanswered ones afresh then.
///
/// Such a source gives each part the checksums of its [last](RetryEvidence::checksum) record and its
/// [middle](RetryEvidence::second_checksum) one. It keeps its records in order, and cuts the rest of a part
/// only beyond the middle. So if this item repeats any stored record, it also repeats one of those.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochStart {
    /// The time of the first record, made [plausible](crate::PublishItem::plausible_ms).
    pub first_ms: u64,
    /// The checksum of each record, or of as many of the first as can be afforded.
    pub checksums: Vec<NonZeroU32>,
}
