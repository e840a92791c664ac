//! What a job stores, and how that may change from one release to the next.
//!
//! A release describes its states and shuffled events in its [shape](tagline_metadata::Release::shape).
//! Each upgrade that changes them gives the job's state a new version, and the job's [`SchemaHistory`] in
//! the catalog says how each version's values become the next one's. A task turns that into a [`Codec`]
//! for each state and shuffle. Nothing is converted ahead of need, so an upgrade costs a takeover no more
//! than any other move of a task, and a job that has never changed has no history at all.
//!
//! A change that does not fit the job's tasks is made by a [`Replacement`], which gives it new ones.

mod archiving;
mod description;
mod manifest;
mod matching;
mod pairing;
mod replacement;
mod rewiring;
mod rollout;
mod succession;
mod table_places;
mod topology;
mod wording;

pub(crate) use table_places::TablePlaces;
pub(crate) use topology::{inputs, outputs};

use crate::plan::history::SchemaHistory;

pub use replacement::{Replacement, ReplacementSpec};
pub use rollout::Rollout;
