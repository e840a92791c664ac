//! All that a job has ever stored, as far as some of it may still be in the log.
//!
//! The program that asks for an upgrade works out the next history, and the catalog keeps it in
//! [`Job::schema_history`]. The controller does not look into it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tagline_log::format;
use tagline_metadata::{Job, Release};
use tagline_state::encoding::DecodeError;
use tagline_state::schema::change::Change;
use tagline_state::schema::facts::Facts;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SchemaHistory {
    /// The last version that the job's state was given, counting from 0. A rollback does not lower it,
    /// since values of the version that was undone may still be stored.
    pub version: u32,
    /// Changelogs number their stores in this order, so it only ever grows at its end.
    pub places: Vec<Place>,
    /// How many of those the job started with.
    pub first_places: usize,
    /// For the subject of each type that has changed: at which versions, and how.
    pub changes: BTreeMap<String, Vec<(u32, Change)>>,
    /// The inputs that upgrades have added, each with the version that it came with.
    pub added_inputs: BTreeMap<String, u32>,
    /// The same for shuffles, by their numbers.
    pub added_shuffles: BTreeMap<usize, u32>,
    /// Set from an upgrade that changes what is stored, until that is finalized or rolled back.
    pub trial: Option<Trial>,
}

/// A state's place in its stage's changelogs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Place {
    /// The state's escaped name, unless the job no longer has it.
    pub name: Option<String>,
    pub stage: usize,
    /// How many stores it is made of.
    pub stores: usize,
    /// Set if the place is not for a state, but for whatever stores receive this added shuffle.
    pub shuffle: Option<usize>,
}

/// An upgrade that can be rolled back. It has dropped nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Trial {
    /// The version of the code before it, the shape of that release, and how many places it had.
    pub code_version_before: u32,
    pub shape_before: Facts,
    pub places_before: usize,
    /// What it changed, in words.
    pub differences: Vec<String>,
}

impl Trial {
    /// A later version that merely lacks what was added must not pass for a rollback.
    pub fn is_undone_by(&self, release: &Release) -> bool {
        release.code.version <= self.code_version_before && release.shape == self.shape_before
    }
}

impl SchemaHistory {
    /// None if no upgrade has changed what the job stores.
    pub fn of(job: &Job) -> Result<Option<Self>, DecodeError> {
        let bytes = Some(&job.schema_history).filter(|bytes| !bytes.is_empty());
        bytes.map(|bytes| format::decode(bytes).map_err(|_| DecodeError)).transpose()
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        format::encode(self)
    }

    /// Undoes the upgrade on trial. Its places stay taken, so what it stored there is never read again.
    pub fn roll_back(&mut self) -> Option<Trial> {
        let trial = self.trial.take()?;
        self.places[trial.places_before..].iter_mut().for_each(|place| place.name = None);
        self.changes.retain(|_, changes| {
            changes.retain(|&(version, _)| version != self.version);
            !changes.is_empty()
        });
        Some(trial)
    }
}
