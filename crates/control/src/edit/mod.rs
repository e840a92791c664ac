//! What people and clients may ask to have changed, and the rules by which it is refused.
//!
//! Judging is pure: it turns an [`Edit`] into [`Change`]s, all of which are logged together.

mod jobs;
mod nodes;
mod streams;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tagline_log::{NodeId, ShardId};

use crate::{
    Catalog, Change, Job, MAX_PARTITIONS, Movable, Node, Plan, Release, Retention, Settings,
    Stream, UserEdit,
};

const MAX_NAME_BYTES: usize = 249;

/// A wish to change the catalog.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit {
    /// Creates a stream.
    CreateStream {
        /// Its name.
        name: String,
        /// How many partitions; by default, what the cluster's settings say.
        partitions: Option<u32>,
        /// How much of it is kept.
        retention: Retention,
    },
    /// Deletes the stream of this name. Its records are trimmed away soon after.
    DeleteStream(String),
    /// Adds partitions to a stream.
    GrowStream {
        /// Its name.
        name: String,
        /// How many it should have in all.
        partitions: u32,
    },
    /// Replaces the retention of the stream of this name.
    SetRetention(String, Retention),
    /// Gives each of these names a shared tag of the raw log, unless it has one.
    NameTags(Vec<String>),
    /// Starts a job, or resumes a stopped one that had the same plan, standbys aside.
    StartJob {
        /// What it needs.
        plan: Plan,
        /// Replaces the retention of its inputs.
        input_retention: Option<Retention>,
    },
    /// Stops the job of this name, keeping its state.
    StopJob(String),
    /// Removes the job of this name and its state. Its streams stay.
    RemoveJob(String),
    /// Replaces the settings.
    Configure(Settings),
    /// Adds a log node, or confirms one that is known at this address.
    AddNode(NodeId, Node),
    /// Adds, changes or removes the user of this name.
    User(String, UserEdit),
    /// Has everything moved off the node or worker with this id, or lets it be used again.
    Drain(u32, bool),
    /// Sets the largest batch that clients may write to the stream of this name.
    LimitBatches(String, Option<u32>),
    /// Has the job of this name go on from its state with another release.
    UpgradeJob(String, Release),
    /// Removes the node or worker with this id, which must hold nothing.
    Forget(u32),
    /// Adds a data shard on some of these nodes. It starts only once all that it is on are up.
    AddShard(Vec<NodeId>),
    /// Has a partition or a task moved to a shard. [`Catalog::moves`] lists it until that is over.
    Move(Movable, ShardId),
}

impl Edit {
    /// The name of the stream, if the edit concerns just one and nothing else.
    pub fn stream(&self) -> Option<&str> {
        match self {
            Self::CreateStream { name, .. } | Self::GrowStream { name, .. } => Some(name),
            Self::DeleteStream(name) | Self::SetRetention(name, _) => Some(name),
            Self::LimitBatches(name, _) => Some(name),
            _ => None,
        }
    }

    /// Whether it can make the catalog much larger.
    pub(crate) fn adds(&self) -> bool {
        matches!(
            self,
            Self::CreateStream { .. }
                | Self::GrowStream { .. }
                | Self::NameTags(_)
                | Self::StartJob { .. }
                | Self::UpgradeJob(..)
                | Self::User(_, UserEdit::Add(..) | UserEdit::Grant(_))
                | Self::Move(..)
        )
    }
}

/// Why an [`Edit`] was not made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    /// The name is not allowed.
    #[error("{0:?} is not a valid name: use 1 to 249 letters, digits, '.', '_' or '-'")]
    InvalidName(String),
    /// The number of partitions is out of range, or no more than the stream has.
    #[error("{0}")]
    InvalidPartitions(String),
    /// A stream of that name exists.
    #[error("stream {0} already exists")]
    StreamExists(String),
    /// No stream has that name.
    #[error("there is no stream named {0}")]
    UnknownStream(String),
    /// A running job reads or writes the stream.
    #[error("stream {stream} is in use by job {job}; stop the job first")]
    StreamInUse {
        /// The stream.
        stream: String,
        /// The job.
        job: String,
    },
    /// No job has that name.
    #[error("there is no job named {0}")]
    UnknownJob(String),
    /// The plan is unsound, or does not fit what exists.
    #[error("the job cannot start: {0}")]
    InvalidPlan(String),
    /// The release cannot go on from the job's state.
    #[error("the new version does not fit the job's state, so the old one goes on: {0}")]
    Misfit(String),
    /// No worker has the code to which a running job is to be upgraded.
    #[error("no worker has {0}; start some first")]
    NoWorker(String),
    /// The node's id is taken, unknown or out of range, or the cluster cannot do without it.
    #[error("{0}")]
    InvalidNode(String),
    /// What is to be moved does not exist, or cannot go there, or there can be no more shards.
    #[error("{0}")]
    InvalidMove(String),
    /// The edit itself is over the size limit.
    #[error("the request is too large; ask for fewer partitions, tasks or tags at once")]
    TooLarge,
    /// The catalog has reached its size limit.
    #[error("the catalog is full; delete streams or jobs that are no longer needed")]
    Full,
    /// The raw log has as many tags, or as many bytes of their names, as it can.
    #[error("the raw log has no room for more tags, and none can be deleted; use one again")]
    TooManyNamedTags,
    /// The user is unknown or exists already, or the rights or the password are unsound.
    #[error("{0}")]
    InvalidUser(String),
    /// The user who asked lacks the right.
    #[error("this user has no right to that; `tagline user list` shows the rights")]
    Forbidden,
}

impl Catalog {
    /// The changes that would make `edit`, or why it must not be made.
    pub fn judge(&self, edit: &Edit) -> Result<Vec<Change>, Rejection> {
        let change = match edit {
            Edit::CreateStream { name, partitions, retention } => {
                self.create_stream(name, *partitions, *retention)?
            }
            Edit::DeleteStream(name) => Change::StreamGone(self.idle_stream(name)?.name),
            Edit::GrowStream { name, partitions } => self.grow_stream(name, *partitions)?,
            Edit::SetRetention(name, retention) => {
                Stream { retention: *retention, ..self.known_stream(name)? }.into()
            }
            Edit::LimitBatches(name, bytes) => {
                Stream { max_batch_bytes: *bytes, ..self.known_stream(name)? }.into()
            }
            Edit::NameTags(names) => return self.name_tags(names),
            Edit::StartJob { plan, input_retention } => {
                return self.start_job(plan, *input_retention);
            }
            Edit::StopJob(name) => Job { running: false, ..self.known_job(name)? }.into(),
            Edit::RemoveJob(name) => return Ok(self.remove_job(self.known_job(name)?.id)),
            Edit::Configure(settings) => {
                check_partitions(settings.default_partitions)?;
                Change::Settings(settings.clone())
            }
            Edit::AddNode(id, node) => self.add_node(*id, node)?,
            Edit::User(name, edit) => self.edit_user(name, edit)?,
            Edit::Drain(id, drain) => self.drain(*id, *drain)?,
            Edit::UpgradeJob(name, release) => self.upgrade_job(name, release)?.into(),
            Edit::Forget(id) => self.forget(*id)?,
            Edit::AddShard(nodes) => self.add_shard(nodes)?,
            Edit::Move(what, to) => self.start_move(what, *to)?,
        };
        Ok(vec![change])
    }
}

/// Kafka's rule for topics, used for every name.
pub(crate) fn check_name(name: &str) -> Result<(), Rejection> {
    let legal = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
    let fits = (1..=MAX_NAME_BYTES).contains(&name.len()) && name != "." && name != "..";
    if fits && name.bytes().all(legal) { Ok(()) } else { Err(Rejection::InvalidName(name.into())) }
}

fn check_partitions(partitions: u32) -> Result<(), Rejection> {
    if (1..=MAX_PARTITIONS).contains(&partitions) {
        return Ok(());
    }
    Err(Rejection::InvalidPartitions(format!("a stream has 1 to {MAX_PARTITIONS} partitions")))
}

impl From<Stream> for Change {
    fn from(stream: Stream) -> Self {
        Self::Stream(Arc::new(stream))
    }
}

impl From<Job> for Change {
    fn from(job: Job) -> Self {
        Self::Job(Arc::new(job))
    }
}
