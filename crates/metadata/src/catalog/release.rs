//! Releases: what a job's tasks are made from, and whether one may inherit another's state.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};
use tagline_log::FieldSince;

/// A refusal names at most this many differences.
const MAX_REASONS: usize = 4;

/// One version of one kind of job, as a program has it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CodeVersion {
    /// The kind of job.
    pub kind: String,
    /// What its author numbered it.
    pub version: u32,
    /// Tells apart builds that were given the same number although they store different things.
    pub fingerprint: u64,
}

impl CodeVersion {
    /// The first version of a kind of job that has no fingerprint.
    pub fn first(kind: &str) -> Self {
        Self { kind: kind.into(), version: 1, fingerprint: 0 }
    }
}

impl fmt::Display for CodeVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} version {} ({:08x})", self.kind, self.version, self.fingerprint >> 32)
    }
}

/// Some code, with values for its parameters.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// Only workers that list this get its tasks.
    pub code: CodeVersion,
    /// The parameters that were given, as text.
    pub params: BTreeMap<String, String>,
    /// The values, given or not, of the parameters that its state may depend on.
    pub fixed: BTreeMap<String, String>,
    /// All else that gives its cursors and state their meaning: each subject, and what is so of it.
    pub shape: BTreeMap<String, String>,
    /// The streams that it writes before any shuffle. A successor may have more, as for its rejects.
    pub first_outputs: BTreeSet<String>,
    /// What feeds each of its operators, and how keys are routed. Only the job's program looks into it.
    /// It is empty if the release was made before format 21.
    #[serde(with = "FieldSince::<21>")]
    pub wiring: Vec<u8>,
    /// None if the release was made before format 21.
    #[serde(with = "FieldSince::<21>")]
    pub input_roles: Option<InputRoles>,
}

/// What a job's inputs mean for its [age clock](crate::ticker).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputRoles {
    /// Those for whose records some state waits, but only for the grace.
    pub awaited: BTreeSet<String>,
}

impl Release {
    /// The subject that names a job's partitioner. All other subjects about forwarding start with it.
    pub const FORWARDING: &str = "forwarding";
    /// The subject that a job has if it forwards events to state that could not have followed them.
    pub const IMMOVABLE_STATE: &str = "forwarding to state that cannot move";
    /// The subject that a job has if later steps send [rejects](crate::Job::returned_rejects) back to its first task.
    pub const RETURNED_REJECTS: &str = "returned rejects";

    /// The same, with what was recorded of `stored` when the cluster took that.
    pub fn recorded_as(self, stored: &Self) -> Self {
        Self { wiring: stored.wiring.clone(), input_roles: stored.input_roles.clone(), ..self }
    }

    /// Whether `next` can go on from what this release has committed, or else what stops it.
    ///
    /// But for new outputs, the rule is the same in both directions.
    pub fn check_successor(&self, next: &Self) -> Result<(), String> {
        if self.code.kind != next.code.kind {
            return Err(format!("it is a {}, not a {}", self.code.kind, next.code.kind));
        }
        let params = self.fixed.iter().filter_map(|(name, old)| {
            let new = next.fixed.get(name).filter(|&new| new != old)?;
            Some(format!(
                "parameter {name} was {old} and would be {new}, but is not adjustable; if what the job \
                 has stored means the same for both, say job.adjustable({name:?})"
            ))
        });
        let subjects: BTreeSet<_> = self.shape.keys().chain(next.shape.keys()).collect();
        let shape =
            subjects.into_iter().filter_map(|it| match (self.shape.get(it), next.shape.get(it)) {
                (Some(old), Some(new)) if old == new => None,
                (Some(old), Some(new)) => Some(format!("{it} was {old} and would be {new}")),
                (Some(_), None) => Some(format!("{it} would be gone")),
                (None, _) => Some(format!("{it} would be new")),
            });
        let dropped = self.first_outputs.difference(&next.first_outputs);
        let dropped = dropped.map(|stream| format!("output {stream} would be gone"));
        let mut reasons: Vec<_> = params.chain(shape).chain(dropped).collect();
        if reasons.len() > MAX_REASONS {
            let rest = reasons.split_off(MAX_REASONS).len();
            reasons.push(format!("and {rest} more"));
        }
        if reasons.is_empty() { Ok(()) } else { Err(reasons.join("; ")) }
    }
}
