//! Looking into a job from outside, by reading its changelogs. No worker is asked or disturbed.
//!
//! A changelog is trimmed as soon as a takeover no longer needs it, which on a busy job is within
//! seconds or minutes. The job's parameter `history` keeps it longer.

mod explain;
mod outline;
mod state;

use tagline_log::{Client, Failure, Position, ReadSpec, Slice, Stamp, Tag};

pub use explain::{Explanation, InputRange, explain};
pub use outline::{Outline, StageOutline};
pub use state::{StateEntry, StateQuery, StateView, state};

use crate::encoding::Misfit;
use crate::task::Fault;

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
    /// A shard did not answer.
    #[error(transparent)]
    Log(#[from] Failure),
}

impl From<Fault> for InspectError {
    fn from(fault: Fault) -> Self {
        Self::Unreadable(fault.to_string())
    }
}

impl From<Misfit> for InspectError {
    fn from(misfit: Misfit) -> Self {
        Fault::from(misfit).into()
    }
}

/// Hands on what is retained of a changelog, up to a stamp. Fails if a trim overtakes it.
async fn replay(
    client: &Client,
    changelog: Tag,
    through: Stamp,
    mut take: impl FnMut(&Slice) -> Result<(), Fault>,
) -> Result<(), Fault> {
    let mut reader =
        client.reader(ReadSpec { through: Some(through), ..ReadSpec::new([changelog]) });
    while let Some(batch) = reader.next().await.map_err(|_| Fault::Lost(changelog))? {
        batch.slices.iter().try_for_each(&mut take)?;
    }
    Ok(())
}

/// A position in the form that the command line takes.
fn as_text<S: serde::Serializer>(position: &Position, out: S) -> Result<S::Ok, S::Error> {
    out.collect_str(position)
}
