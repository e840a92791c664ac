//! Looking into a job from outside, by reading its changelogs. No worker is asked or disturbed.
//!
//! A changelog is trimmed as soon as a takeover no longer needs it, which on a busy job is within
//! seconds or minutes. The job's parameter `history` keeps it longer.

mod explain;
mod lookup;
mod state;
mod table_replica;
#[cfg(test)]
mod tests;

use tagline_log::{Client, Failure, Position, ReadError, ReadSpec, Slice, Stamp, Tag};
use tagline_state::encoding::DecodeError;

use crate::task::TaskError;

pub use crate::plan::outline::{Outline, StageOutline};
pub use explain::{Explanation, InputRange, explain};
pub use lookup::{FindKeyNormalizer, KeyNormalizer};
pub use state::{StateEntry, StateQuery, StateView, state};
pub use table_replica::{TableReplica, tables};

/// How often a changelog is read, if trims keep overtaking the read.
const READS: usize = 3;

/// Why a question about a job has no answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InspectError {
    /// It names something that there is not.
    #[error("{0}")]
    Unknown(String),
    /// The markers that would answer it have been trimmed.
    #[error(
        "position {position} is no longer retained by task {task}; to keep more of the past, \
         start the job with a parameter such as history=10m"
    )]
    NotRetained {
        /// The position that was asked about.
        position: Position,
        /// A task whose changelog does not go back so far.
        task: String,
    },
    /// The markers are not what this program's version of the job would have written.
    #[error("{0}")]
    Unreadable(String),
    /// Only a program that has the job's code can answer it.
    #[error("{0}; ask with `PROGRAM state JOB --key KEY`, in a program that has the job")]
    NeedsCode(String),
    /// Some of the state is on its way to other tasks.
    #[error("the job is being rescaled, or is moving its state; ask again when that is over")]
    Rescaling,
    /// A shard did not answer.
    #[error(transparent)]
    Log(#[from] Failure),
}

impl From<TaskError> for InspectError {
    fn from(fault: TaskError) -> Self {
        Self::Unreadable(fault.to_string())
    }
}

impl From<DecodeError> for InspectError {
    fn from(misfit: DecodeError) -> Self {
        TaskError::from(misfit).into()
    }
}

/// Folds what is retained of a changelog, up to a stamp.
///
/// A trim that overtakes the read may have dropped nothing that is wanted, so the read begins again.
async fn replay<T>(
    client: &Client,
    changelog: Tag,
    through: Stamp,
    begin: impl Fn() -> Result<T, TaskError>,
    take: impl Fn(&mut T, &Slice) -> Result<(), TaskError>,
) -> Result<T, TaskError> {
    for _ in 0..READS {
        let spec = ReadSpec { through: Some(through), ..ReadSpec::new([changelog]) };
        let (mut folded, mut reader) = (begin()?, client.reader(spec));
        loop {
            match reader.next().await {
                Ok(Some(batch)) => {
                    batch.slices.iter().try_for_each(|slice| take(&mut folded, slice))?
                }
                Ok(None) => return Ok(folded),
                Err(ReadError::Trimmed(_)) => break,
                Err(error) => return Err(TaskError::Read(error)),
            }
        }
    }
    // That does not show that what is wanted has gone.
    Err(TaskError::Read(ReadError::Trimmed(changelog)))
}

/// A position in the form that the command line takes.
fn as_text<S: serde::Serializer>(position: &Position, out: S) -> Result<S::Ok, S::Error> {
    out.collect_str(position)
}
