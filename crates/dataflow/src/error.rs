//! Why a job cannot be started, and why a task cannot go on.

use tagline_log::{ReadError, ShardId, Tag};
use tagline_state::encoding::DecodeError;
use tagline_state::round_trip::ADVICE;

const AFTER_A_BAD_RESTORE: &str = "make a new cluster with `tagline restore`, or remove the \
                                   job and start it afresh (see docs/operations/backups.md)";

/// Why a task cannot go on. Nothing of the step that met it is committed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum TaskError {
    /// Stored bytes do not decode as the type that the job expects.
    #[error(transparent)]
    Misfit(#[from] DecodeError),
    /// The job cannot be built.
    #[error(transparent)]
    Plan(#[from] PlanError),
    /// The job's shape is not that of its state. The text says how they differ.
    #[error("this program's build of the job does not fit its state: {0}")]
    Reshaped(String),
    /// Slices that the task needs have been trimmed, or lost and given up.
    #[error(
        "slices of tag {0} that the task needs are no longer in the log. They may have been lost \
         and given up by `tagline recover`. If nodes were restored from backups, the task's shard is \
         older than the one that it reads: {AFTER_A_BAD_RESTORE}"
    )]
    Lost(Tag),
    /// The task's changelog ends in a rescale whose old tasks have been deleted.
    #[error(
        "the task's state is from before the end of a rescale that has finished: its shard has lost \
         records, as when `tagline recover` gave them up, or it was put back from an old copy. What \
         the old tasks handed over is gone, so the task has stopped: {AFTER_A_BAD_RESTORE}"
    )]
    RescaleUndone,
    /// The log no longer has the input that the task has processed.
    #[error(
        "{name} is not the input that this task read: shard {shard} has lost records that the task \
         has processed, as when `tagline recover` gave them up, or it was put back from an old copy. To \
         go on would skip or double events, so the task has stopped: {AFTER_A_BAD_RESTORE}"
    )]
    Diverged {
        /// The input, as a user knows it.
        name: String,
        /// The shard that has lost records.
        shard: ShardId,
    },
    /// An operator has given up unread records of the input with this name.
    #[error(
        "records of {0} were lost and given up before the task had read them. To go on would skip \
         events, so the task has stopped. To do without them, remove the job, and start it with \
         --reprocess once that part of the stream has been trimmed"
    )]
    GivenUp(String),
    /// The same for compacted records, all below this offset.
    #[error(
        "compacted records of {name} were lost and given up before the task had read them. To go on would skip \
         events, so the task has stopped. To do without them, upgrade the job with --param accept-losses={}:{end} \
         and list any other losses after commas",
        name.replace(" partition ", ":")
    )]
    SurvivorsGivenUp {
        /// The input, as a user knows it.
        name: String,
        /// The end of its compacted records.
        end: u64,
    },
    /// Retention or compaction has taken records of a replay's period from the input with this name.
    #[error(
        "{0} no longer has all the records of the period that the job replays, so the task has \
         stopped. Remove the job, and replay a later period"
    )]
    PeriodGone(String),
    /// The store with this name cannot be divided in a rescale.
    #[error(
        "state {0:?} has an entry under a key that its task does not handle, although the job promises \
         otherwise with `divide_by_key` or `divide_by`. Call the rescale off with `tagline job rescale JOB --cancel`"
    )]
    MisplacedEntry(String),
    /// The task is to replace a job, and its worker does not have that job's code.
    #[error(
        "this worker lacks {0}, without which it cannot read the state of the job that is being replaced"
    )]
    LacksOldCode(String),
    /// A slice of input is not a valid Kafka batch.
    #[error("a batch cannot be read: {0}")]
    Batch(#[from] tagline_batch::BatchError),
    /// A read of the log has failed, and not because of a trim.
    #[error(transparent)]
    Read(ReadError),
}

impl From<ReadError> for TaskError {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Trimmed(tag) => Self::Lost(tag),
            other => Self::Read(other),
        }
    }
}

/// Why a job cannot be started as asked.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanError {
    /// The job does not ask for this parameter.
    #[error("the job has no parameter {name}; it has {}", known.join(", "))]
    UnknownParameter {
        /// What was given.
        name: String,
        /// What it asks for.
        known: Vec<String>,
    },
    /// A parameter's value does not parse.
    #[error("{value:?} is not a value for {name}: {reason}")]
    BadParameter {
        /// The parameter.
        name: String,
        /// What was given.
        value: String,
        /// What is wrong with it.
        reason: String,
    },
    /// A type that the job shuffles or keeps could not be read back.
    #[error("its {subject} cannot be stored: {reason}; {ADVICE}")]
    Unstorable {
        /// Where the job uses the type.
        subject: String,
        /// What is wrong with it.
        reason: String,
    },
    /// How this part of a stored type is stored cannot be found out.
    #[error(
        "its {0} follows a part that refuses every made-up value, so no upgrade could be checked \
         against it; use a struct with named fields instead of the tuple, or put that part last"
    )]
    HiddenPart(String),
    /// The numbers of tasks and partitions do not fit the job or the streams that exist.
    #[error("{0}")]
    Unfit(String),
}
