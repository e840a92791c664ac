//! What people and clients may ask to have changed, and the rules by which it is refused.
//!
//! Judging is pure: it turns an [`Edit`] into [`Change`]s, all of which are logged together.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tagline_log::{NodeId, ShardId, Tag};

use crate::{
    Access, Catalog, Change, Job, JobId, MAX_PARTITIONS, Movable, NAMED_SPACE, Node, Plan, Release,
    Retention, Settings, Stream, StreamUse, UserEdit, WorkerId,
};

const MAX_NAME_BYTES: usize = 249;
const MAX_TASKS: usize = 20_000;
const MAX_JOB_SPACES: u32 = 4096;
const MAX_STANDBYS: u32 = 4;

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
        use Edit::{CreateStream, GrowStream, NameTags, StartJob};
        matches!(self, CreateStream { .. } | GrowStream { .. } | NameTags(_) | StartJob { .. })
            || matches!(self, Self::User(_, UserEdit::Add(..)) | Self::Move(..))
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

    fn drain(&self, id: u32, drain: bool) -> Result<Change, Rejection> {
        let is_node = self.nodes.contains_key(&NodeId(id));
        let others = self.nodes.keys().filter(|it| it.0 != id && !self.draining.contains(&it.0));
        let needed = self.shards.values().map(|place| place.replicas.len()).max().unwrap_or(0);
        if !is_node && !self.workers.contains_key(&WorkerId(id)) {
            Err(Rejection::InvalidNode(format!("there is no node or worker {id}")))
        } else if is_node && drain && others.count() < needed {
            let reason =
                format!("each shard needs {needed} nodes; add one before draining node {id}");
            Err(Rejection::InvalidNode(reason))
        } else {
            Ok(Change::Draining(id, drain))
        }
    }

    fn forget(&self, id: u32) -> Result<Change, Rejection> {
        let reason = if self.burden(id) > 0 {
            format!("{id} still holds replicas or tasks; `tagline drain {id}` moves them")
        } else if self.nodes.contains_key(&NodeId(id)) {
            return Ok(Change::NodeGone(NodeId(id)));
        } else if self.workers.contains_key(&WorkerId(id)) {
            return Ok(Change::WorkerGone(WorkerId(id)));
        } else {
            format!("there is no node or worker {id}")
        };
        Err(Rejection::InvalidNode(reason))
    }

    fn upgrade_job(&self, name: &str, release: &Release) -> Result<Job, Rejection> {
        let mut job = self.known_job(name)?;
        job.plan.release.check_successor(release).map_err(Rejection::Misfit)?;
        if job.running && !self.workers.values().any(|it| it.codes.contains(&release.code)) {
            return Err(Rejection::NoWorker(release.code.to_string()));
        } else if job.plan.release != *release {
            job.previous = Some(std::mem::replace(&mut job.plan.release, release.clone()));
            job.revision += 1;
        }
        Ok(job)
    }

    fn known_stream(&self, name: &str) -> Result<Stream, Rejection> {
        let stream = self.stream(name).ok_or_else(|| Rejection::UnknownStream(name.into()))?;
        Ok(Stream::clone(stream))
    }

    fn idle_stream(&self, name: &str) -> Result<Stream, Rejection> {
        let stream = self.known_stream(name)?;
        if let Some((job, _)) = self.users(&stream).find(|(job, _)| job.running) {
            return Err(Rejection::StreamInUse { stream: name.into(), job: job.plan.name.clone() });
        }
        Ok(stream)
    }

    fn known_job(&self, name: &str) -> Result<Job, Rejection> {
        self.job(name).map(|job| Job::clone(job)).ok_or_else(|| Rejection::UnknownJob(name.into()))
    }

    fn create_stream(
        &self,
        name: &str,
        partitions: Option<u32>,
        retention: Retention,
    ) -> Result<Change, Rejection> {
        let partitions = partitions.unwrap_or(self.settings.default_partitions);
        check_name(name)?;
        if self.stream(name).is_some() {
            return Err(Rejection::StreamExists(name.into()));
        }
        check_partitions(partitions)?;
        // Wide streams line up with each other. Narrow ones take turns, or all would share a shard.
        let (shards, space) = (self.data_shards(), self.next_space());
        let turn = if (partitions as usize) < shards.len() { space as usize } else { 0 };
        let homes = (0..partitions as usize).map(|i| shards[(turn + i) % shards.len()]).collect();
        Ok(Stream::new(name, space, homes, retention).into())
    }

    fn grow_stream(&self, name: &str, partitions: u32) -> Result<Change, Rejection> {
        let mut stream = self.idle_stream(name)?;
        check_partitions(partitions)?;
        if partitions <= stream.partitions() {
            return Err(Rejection::InvalidPartitions(format!(
                "stream {name} has {} partitions, and they can only be added to",
                stream.partitions()
            )));
        }
        stream.homes.extend(&self.spread(partitions)[stream.homes.len()..]);
        Ok(stream.into())
    }

    fn name_tags(&self, names: &[String]) -> Result<Vec<Change>, Rejection> {
        names.iter().try_for_each(|name| check_name(name))?;
        let new: BTreeSet<_> = names.iter().filter(|&name| !self.tags.contains_key(name)).collect();
        if self.tags.len() + new.len() > Tag::MAX_INDEX as usize {
            return Err(Rejection::Full);
        }
        let shards = self.data_shards();
        let tag =
            |index: usize| Tag::shared(shards[index % shards.len()], NAMED_SPACE, index as u32);
        let named = new.into_iter().zip(self.tags.len()..);
        Ok(named.map(|(name, index)| Change::Tag(name.clone(), tag(index))).collect())
    }

    fn start_job(&self, plan: &Plan, inputs: Option<Retention>) -> Result<Vec<Change>, Rejection> {
        self.check_plan(plan)?;
        let earlier = self.job(&plan.name);
        if let Some(job) = earlier {
            self.check_resumable(job, plan).map_err(|reason| {
                let name = &plan.name;
                Rejection::InvalidPlan(format!(
                    "{reason}; `tagline job remove {name}` discards its state, to start afresh"
                ))
            })?;
        }
        let id = earlier.map_or(self.next_job(), |job| job.id);
        let mut next_space = self.next_space();
        let mut changes = Vec::new();
        let mut stream_spaces = Vec::new();
        for used in &plan.streams {
            let mut stream = self.fit_stream(id, used, next_space)?;
            if let (Access::Read, Some(retention)) = (used.access, inputs) {
                stream.retention = retention;
            }
            next_space = next_space.max(stream.space + 1);
            stream_spaces.push(stream.space);
            changes.push(stream.into());
        }
        if earlier.is_none() {
            self.check_homes(plan)?;
        }
        let first_space = earlier.map_or(next_space, |job| job.first_space);
        if first_space > Tag::MAX_SPACE - plan.spaces {
            return Err(Rejection::Full);
        }
        let (revision, previous) =
            earlier.map_or((1, None), |it| (it.revision, it.previous.clone()));
        let plan = plan.clone();
        let job = Job { id, plan, stream_spaces, first_space, running: true, revision, previous };
        changes.push(job.into());
        Ok(changes)
    }

    fn check_plan(&self, plan: &Plan) -> Result<(), Rejection> {
        check_name(&plan.name)?;
        for used in &plan.streams {
            check_name(&used.name)?;
            check_partitions(used.homes.len() as u32)?;
        }
        let streams: BTreeSet<_> = plan.streams.iter().map(|used| &used.name).collect();
        let tasks: BTreeSet<_> = plan.tasks.iter().map(|task| &task.name).collect();
        let homes = plan.streams.iter().flat_map(|used| &used.homes);
        let mut homes = homes.chain(plan.tasks.iter().map(|task| &task.home));
        let unknown: Option<&ShardId> = homes.find(|&home| !self.shards.contains_key(home));
        let reason = if !(1..=MAX_TASKS).contains(&plan.tasks.len()) {
            format!("it needs between 1 and {MAX_TASKS} tasks")
        } else if tasks.len() < plan.tasks.len() {
            "two of its tasks have the same name".into()
        } else if streams.len() < plan.streams.len() {
            "it lists a stream twice".into()
        } else if plan.spaces > MAX_JOB_SPACES {
            format!("it asks for more than {MAX_JOB_SPACES} spaces")
        } else if plan.standbys > MAX_STANDBYS {
            format!("a task can have at most {MAX_STANDBYS} standbys")
        } else if let Some(shard) = unknown {
            format!("there is no shard {shard}")
        } else {
            return Ok(());
        };
        Err(Rejection::InvalidPlan(reason))
    }

    /// A job's state and cursors only make sense under the plan and streams that produced them.
    fn check_resumable(&self, job: &Job, plan: &Plan) -> Result<(), String> {
        if job.plan.release != plan.release {
            let Release { code, params, .. } = &job.plan.release;
            return Err(format!(
                "it exists as {code} with the parameters {params:?}, which `job upgrade` changes"
            ));
        }
        if job.plan != (Plan { standbys: job.plan.standbys, ..plan.clone() }) {
            return Err(format!("it exists in another shape, of {} tasks", job.plan.tasks.len()));
        }
        let mut uses = plan.streams.iter().zip(&job.stream_spaces);
        match uses.find(|&(_, &space)| self.stream_in(space).is_none()) {
            Some((used, _)) => Err(format!("its stream {} was deleted", used.name)),
            None => Ok(()),
        }
    }

    /// The stream as it will be once job `id` uses it. A new one gets `space`.
    fn fit_stream(&self, id: JobId, used: &StreamUse, space: u32) -> Result<Stream, Rejection> {
        let (name, homes) = (used.name.clone(), used.homes.clone());
        let (owner, retention) = match used.access {
            Access::Read => (None, Retention::JOB_INPUT),
            Access::Write => (Some(id), Retention::DEFAULT),
        };
        let Some(stream) = self.stream(&name) else {
            return Ok(Stream { owner, ..Stream::new(&name, space, homes, retention) });
        };
        let rival = stream.owner.filter(|&it| it != id).and_then(|it| self.jobs.get(&it));
        let reason = if stream.homes.len() != homes.len() {
            format!("stream {name} has {} partitions, not {}", stream.homes.len(), homes.len())
        } else if stream.homes != homes {
            format!("the partitions of stream {name} are on other shards than it needs")
        } else if let (Some(_), Some(rival)) = (owner, rival) {
            format!("stream {name} is written by job {}", rival.plan.name)
        } else {
            return Ok(Stream { owner: stream.owner.or(owner), ..Stream::clone(stream) });
        };
        Err(Rejection::InvalidPlan(reason))
    }

    fn remove_job(&self, id: JobId) -> Vec<Change> {
        let outputs = self.streams.values().filter(|stream| stream.owner == Some(id));
        let freed = outputs.map(|stream| Stream { owner: None, ..Stream::clone(stream) }.into());
        freed.chain([Change::JobGone(id)]).collect()
    }

    fn add_node(&self, id: NodeId, node: &Node) -> Result<Change, Rejection> {
        let mut others = self.nodes.iter();
        let clash = others.find(|&(&other, it)| (other == id) != (it.address == node.address));
        let reason = if !(1..WorkerId::FIRST.0).contains(&id.0) {
            format!("a node's id must be between 1 and {}", WorkerId::FIRST.0 - 1)
        } else if let Some((other, it)) = clash {
            format!("node {other} is at {}; a new node needs its own id and address", it.address)
        } else {
            return Ok(Change::Node(id, Arc::new(node.clone())));
        };
        Err(Rejection::InvalidNode(reason))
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
