//! What people and clients may ask to have changed, and the rules by which it is refused.
//!
//! Judging is pure: it turns an [`Edit`] into [`Change`]s, all of which are logged together.
//!
//! No edit undoes another by accident. Each names only what is to change, and the rest is filled in
//! here, from the latest catalog. A release, which only the job's program can make, names the one
//! that it was made from.

mod additions;
mod evolution;
mod formats;
mod jobs;
mod nodes;
mod replace;
mod rescale;
mod streams;
mod users;

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tagline_log::format::VariantSince;
use tagline_log::{NodeId, ShardId};

use crate::catalog::Subject;
pub use additions::Addition;
pub use evolution::Evolution;
pub use replace::ReplacementPlan;
pub use rescale::RescalePlan;

use crate::{
    Catalog, Change, Job, JobId, Limit, MAX_PARTITIONS, Movable, Node, Plan, Release, Setting,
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
        /// Those of its limits that are not to be the usual ones.
        limits: Vec<Limit>,
    },
    /// Deletes the stream of this name, unless a job uses it. It can no longer be written once
    /// that is confirmed.
    DeleteStream(String),
    /// Adds partitions to a stream.
    GrowStream {
        /// Its name.
        name: String,
        /// How many it should have in all.
        partitions: u32,
    },
    /// Sets these limits of the stream of this name.
    LimitStream(String, Vec<Limit>),
    /// Gives each of these names a shared tag of the raw log, unless it has one.
    NameTags(Vec<String>),
    /// Starts a job, or resumes a stopped one that had the same plan, standbys aside.
    StartJob {
        /// What it needs.
        plan: Plan,
        /// How long its inputs are to be kept from now on.
        input_retention: Option<Duration>,
        /// Whether a job that exists keeps its number of standbys, whatever the plan says.
        keeps_standbys: bool,
        /// Whether a new job may write to outputs that hold the results of a removed one.
        reprocess: bool,
    },
    /// Stops the job of this name, keeping its state.
    StopJob(String),
    /// Removes the job of this name and its state. Its streams stay.
    RemoveJob(String),
    /// Changes these settings.
    Configure(Vec<Setting>),
    /// Adds a log node, or confirms one that is known at this address.
    AddNode(NodeId, Node),
    /// Adds, changes or removes the user of this name.
    User(String, UserEdit),
    /// Has everything moved off the node or worker with this id, or lets it be used again.
    Drain(u32, bool),
    /// Has a job go on from its state with another release.
    UpgradeJob {
        /// The job's name.
        name: String,
        /// Its id and revision when the release was made. If they have changed, it is refused.
        from: (JobId, u32),
        /// What it goes on with.
        release: Release,
    },
    /// Removes the node or worker with this id, which must hold nothing.
    Forget(u32),
    /// Adds a data shard on some of these nodes. It starts only once all that it is on are up.
    AddShard(Vec<NodeId>),
    /// Has a partition or a task moved to a shard. [`Catalog::moves`] lists it until that is over.
    Move(Movable, ShardId),
    /// Undoes a job's last upgrade. Asking again changes nothing.
    RollBackJob {
        /// The job's name.
        name: String,
        /// Its id and revision when this was asked for. It is refused if an upgrade has come since.
        from: (JobId, u32),
    },
    /// Changes what a job stores, with or without its release. Asking again changes nothing.
    EvolveJob {
        /// The job's name.
        name: String,
        /// Its id and revision when the history was made. If they have changed, it is refused.
        from: (JobId, u32),
        /// What it goes on with.
        release: Release,
        /// Its [`Job::schema_history`] from then on.
        schema_history: Vec<u8>,
        /// Whether there is a way back.
        step: Evolution,
        /// What the release adds to the job's plan.
        additions: Vec<Addition>,
    },
    /// Has the cluster use this format from now on, which ends the way back to older builds.
    RaiseFormat(u32),
    /// Has a job go on from its state with other tasks. The controller sees that through.
    RescaleJob {
        /// The job's name.
        name: String,
        /// Its id and revision when the plan was made. If they have changed, it is refused.
        from: (JobId, u32),
        /// The new tasks.
        plan: RescalePlan,
    },
    /// Calls off the rescale of the job of this name, unless a task has been told to hand over.
    CancelRescale(String),
    /// As [`Self::DeleteStream`], but only if it has this space. A newer stream of that name is spared.
    #[serde(with = "VariantSince::<22>")]
    DeleteStreamInSpace((String, u32)),
    /// Sets [`Catalog::followed_registry`].
    #[serde(with = "tagline_log::VariantSince::<22>")]
    FollowRegistry(Option<crate::FollowedRegistry>),
    /// Has a changed job go on from the last markers of the one with its name. The controller sees that through,
    /// and [`Self::CancelRescale`] calls it off.
    #[serde(with = "VariantSince::<22>")]
    ReplaceJob(ReplacementPlan),
}

impl Edit {
    /// The name of the stream, if the edit concerns just one and nothing else.
    pub fn stream(&self) -> Option<&str> {
        match self {
            Self::CreateStream { name, .. } | Self::GrowStream { name, .. } => Some(name),
            Self::DeleteStream(name) | Self::LimitStream(name, _) => Some(name),
            Self::DeleteStreamInSpace((name, _)) => Some(name),
            _ => None,
        }
    }

    /// The streams and jobs whose changes the shards must know of before it is answered.
    pub fn subjects(&self) -> Vec<Subject> {
        match self {
            Self::StartJob { plan, .. } | Self::ReplaceJob(ReplacementPlan { plan, .. }) => {
                let streams = plan.streams.iter().map(|used| Subject::Stream(used.name.clone()));
                streams.chain([Subject::Job(plan.name.clone())]).collect()
            }
            Self::EvolveJob { release, additions, .. } => {
                let added = additions.iter().filter_map(Addition::stream);
                added.chain(&release.first_outputs).cloned().map(Subject::Stream).collect()
            }
            Self::UpgradeJob { release, .. } => {
                release.first_outputs.iter().cloned().map(Subject::Stream).collect()
            }
            Self::RemoveJob(name) => vec![Subject::Job(name.clone())],
            _ => Vec::from_iter(self.stream().map(|name| Subject::Stream(name.into()))),
        }
    }

    /// Whether an operator may need it to keep the cluster going, even if the catalog is full.
    pub fn is_upkeep(&self) -> bool {
        matches!(
            self,
            Self::StopJob(_)
                | Self::RemoveJob(_)
                | Self::Configure(_)
                | Self::AddNode(..)
                | Self::User(_, UserEdit::Password(_) | UserEdit::Revoke(_))
                | Self::Drain(..)
                | Self::Forget(_)
                | Self::AddShard(_)
                | Self::RaiseFormat(_)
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
    /// A job, running or stopped, reads or writes the stream.
    #[error(
        "stream {stream} is in use by job {job}, which could not resume if it were deleted or had \
         more partitions; `tagline job rescale {job} --input-partitions N` widens its inputs. To free \
         the stream's space, shorten its retention with `tagline stream alter`"
    )]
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
    /// The job no longer has the release from which the new one was made.
    #[error("job {0} was changed at the same time; see `tagline job show {0}`, and ask again")]
    Outdated(String),
    /// An upgrade cannot be finalized while some tasks have not had it.
    #[error("some tasks of job {0} still run its earlier version; see `tagline job show {0}`")]
    RollingOut(String),
    /// The job cannot have other tasks, or not now.
    #[error("the job cannot be rescaled: {0}")]
    Unscalable(String),
    /// The edit must wait until a rescale is over.
    #[error(
        "job {0} is being rescaled or replaced; wait for that to end, which `tagline job show {0}` shows"
    )]
    Rescaling(String),
    /// It is too late to call a rescale off.
    #[error("the tasks of job {0} have begun to hand over; let that end, and then change it back")]
    HandingOver(String),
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
    /// A new job would write to outputs that a removed job has written.
    #[error(
        "the job cannot start: the results of the removed job {job} are in {}, and a new job reads \
         its inputs from their oldest records, so it would write them a second time. To compute \
         them afresh, save what you need of those streams, make sure that their consumers will not \
         act on the results twice, and delete the streams. To add to them, duplicates and all, \
         pass --reprocess",
        streams.join(", ")
    )]
    WouldReprocess {
        /// The removed job.
        job: String,
        /// The outputs.
        streams: Vec<String>,
    },
    /// Nothing would enforce a limit on this stream's whole size.
    #[error(
        "stream {0} cannot have a limit on its whole size (--stream-bytes, or retention.topic.bytes) \
         if it is or ever was compacted; lift that limit, and limit the size of each partition"
    )]
    SizeOfCompacted(String),
    /// These processes run builds that do not know the format that is asked for.
    #[error(
        "format {0} is not known to {1}. Restart each with the new release, or `tagline remove` one that \
         is gone for good"
    )]
    OldBuilds(u32, String),
    /// The edit cannot be expressed in the format that the cluster uses.
    #[error("this needs format {0}; run `tagline upgrade finish` first")]
    NeedsFormat(u32),
}

impl Catalog {
    /// Makes `edit` in this copy alone, as if every move ended at once. A command of several edits tries
    /// them all in this way first, so that it is refused before it has changed anything.
    pub fn dry_run(&mut self, edit: &Edit) -> Result<(), Rejection> {
        self.judge(edit)?.iter().for_each(|change| self.apply(change));
        self.assume_moves_made();
        Ok(())
    }

    /// Ends the moves that are under way, in this copy alone.
    pub fn assume_moves_made(&mut self) {
        let ends = Vec::from_iter(self.moves().map(|(number, _)| Change::MoveEnded(number, true)));
        ends.iter().for_each(|change| self.apply(change));
    }

    /// The changes that would make `edit`, or why it must not be made.
    pub fn judge(&self, edit: &Edit) -> Result<Vec<Change>, Rejection> {
        let change = match edit {
            Edit::CreateStream { name, partitions, limits } => {
                self.create_stream(name, *partitions, limits)?
            }
            Edit::DeleteStream(name) => Change::StreamGone(self.unused_stream(name)?.name),
            Edit::DeleteStreamInSpace((name, space)) => {
                if self.known_stream(name)?.space != *space {
                    return Err(Rejection::UnknownStream(name.clone()));
                }
                Change::StreamGone(self.unused_stream(name)?.name)
            }
            Edit::GrowStream { name, partitions } => self.grow_stream(name, *partitions)?,
            Edit::LimitStream(name, limits) => streams::limit(self.known_stream(name)?, limits)?,
            Edit::NameTags(names) => return self.name_tags(names),
            Edit::StartJob { plan, input_retention, keeps_standbys, reprocess } => {
                return self.start_job(plan, *input_retention, *keeps_standbys, *reprocess);
            }
            Edit::StopJob(name) => return self.stop_job(name),
            Edit::RescaleJob { name, from, plan } => return self.rescale_job(name, *from, plan),
            Edit::ReplaceJob(plan) => return self.replace_job(plan),
            Edit::CancelRescale(name) => return self.cancel_rescale(name),
            Edit::RemoveJob(name) => return Ok(self.remove_job(&self.known_job(name)?)),
            Edit::Configure(changes) => {
                let settings = self.settings.clone().with(changes);
                check_partitions(settings.default_partitions)?;
                settings.replicas.map_or(Ok(()), |wanted| self.check_replicas(wanted))?;
                Change::Settings(settings)
            }
            Edit::FollowRegistry(followed) => Change::FollowRegistry(followed.clone()),
            Edit::AddNode(id, node) => self.add_node(*id, node)?,
            Edit::User(name, edit) => self.edit_user(name, edit)?,
            Edit::Drain(id, drain) => self.drain(*id, *drain)?,
            Edit::UpgradeJob { name, from, release } => {
                return self.extend_plan(self.upgrade_job(name, *from, release)?, &[]);
            }
            Edit::RollBackJob { name, from } => self.roll_back_job(name, *from)?.into(),
            Edit::EvolveJob { name, from, release, schema_history, step, additions } => {
                let job = self.evolve_job(name, *from, release, schema_history, *step)?;
                let is_repeat = self.jobs[&job.id].revision == job.revision;
                return self.extend_plan(job, if is_repeat { &[] } else { additions });
            }
            Edit::RaiseFormat(format) => return self.raise_format(*format, |_| true),
            Edit::Forget(id) => self.forget(*id)?,
            Edit::AddShard(nodes) => self.add_shard(nodes)?,
            Edit::Move(what, to) => self.start_move(what, *to)?,
        };
        Ok(vec![change])
    }
}

/// Kafka's rule for topics, used for every name.
pub fn check_name(name: &str) -> Result<(), Rejection> {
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
