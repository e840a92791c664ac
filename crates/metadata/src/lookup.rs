//! The messages by which a node asks a task about one key.
//!
//! A worker has no port. So each of its threads leaves a [poll](LookupRequest::Poll) with some nodes, which reply with
//! their questions, and the thread's next poll has the answers.

use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tagline_log::{NodeId, Position, Stamp};

use crate::TaskId;
use crate::protocol::{Request, encode};

/// The first format in which tasks answer.
pub const LOOKUP_FORMAT: u32 = 22;
/// A lookup that has no answer after this long fails.
pub const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);
/// What a user is told who lacks the right to make lookups.
pub const STATE_REFUSAL: &str = "a job's state is only for users who may read every stream";

/// See [`Request::Lookup`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LookupRequest {
    /// From a worker's thread. Gives [`LookupReply::Questions`] once there are any, or after a few seconds.
    Poll {
        /// The tasks that it runs, each with its claim.
        tasks: Vec<(TaskId, u64)>,
        /// Each after the id of its question.
        answers: Vec<(u64, TaskAnswer)>,
    },
    /// From a node to the replicas of these tasks' first homes, one of which their threads always poll. Those are to
    /// poll that node too. Gives [`Reply::Noted`](crate::protocol::Reply::Noted).
    Summon(NodeId, Vec<TaskId>),
    /// From a client, for any node. Gives [`LookupReply::Result`].
    Get {
        /// The job's name.
        job: String,
        /// What is asked about.
        subject: LookupSubject,
        /// The key, as a user writes it.
        key: String,
    },
}

impl LookupRequest {
    /// Whether these bytes are a [`Request::Lookup`]. It decodes nothing.
    pub fn is_in(bytes: &[u8]) -> bool {
        static START: LazyLock<Bytes> = LazyLock::new(|| {
            let inner = LookupRequest::Summon(NodeId(0), Vec::new());
            let whole = encode(&Request::Lookup(inner.clone()));
            whole.slice(..whole.len() - encode(&inner).len())
        });
        bytes.starts_with(&START)
    }
}

/// See [`Reply::Lookup`](crate::protocol::Reply::Lookup).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LookupReply {
    /// For a thread.
    Questions(QuestionBatch),
    /// For a client: what was found, or why nothing can be said.
    Result(Result<LookupResult, String>),
}

/// A node's reply to a poll.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuestionBatch {
    /// For the thread's tasks.
    pub questions: Vec<TaskQuestion>,
    /// Other nodes that have questions for them.
    pub summoners: Vec<NodeId>,
    /// Whether this node has lately had any, so that the thread should go on polling it.
    pub expects_more: bool,
}

/// What a lookup is about.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LookupSubject {
    /// The key's value in the table of this name.
    Table(String),
    /// What the process that answers under this name says of the key.
    Process(String),
}

/// A node's question to one task.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskQuestion {
    /// Unique on its node.
    pub id: u64,
    /// Who is asked.
    pub task: TaskId,
    /// Where the task's changelog ended at some moment after the lookup came. An instance that has not saved that
    /// marker is behind or has been replaced, and must not answer.
    pub changelog_end: Stamp,
    /// What it is about.
    pub subject: LookupSubject,
    /// A table's key as it is stored, or a process's as text.
    pub key: Vec<u8>,
}

/// What a task says to a [`TaskQuestion`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TaskAnswer {
    /// It has the key's entry, or would have it if there were one.
    Final(LookupResult),
    /// The key belongs to the task with this index.
    Elsewhere(u32),
    /// It has no entry, and cannot tell which task would have one. Such answers add up only if they agree on this
    /// checksum of how keys are placed, since entries move when that changes.
    NotHere(u32),
    /// It does not have its state just now, or no longer has it.
    NotNow,
    /// The job has nothing of that name, or cannot answer for it, for this reason.
    Unknown(String),
    /// Its code has failed at the question, for this reason.
    Failed(String),
}

impl TaskAnswer {
    /// About how many bytes it takes.
    pub fn size(&self) -> usize {
        32 + match self {
            Self::Final(LookupResult::Found { json, .. }) => json.len(),
            _ => 0,
        }
    }
}

/// What a lookup has found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LookupResult {
    /// A committed value.
    Found {
        /// The value.
        json: String,
        /// That of the task's last commit that it includes.
        position: Position,
    },
    /// The key has no value.
    NoEntry,
    /// The text cannot be read as a key, for this reason. Perhaps the job's code could read it.
    OtherKeyForm(String),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lookups_are_told_from_other_requests_by_their_first_bytes() {
        let poll = LookupRequest::Poll { tasks: Vec::new(), answers: Vec::new() };
        assert!(LookupRequest::is_in(&encode(&Request::Lookup(poll))));
        let name = crate::SchemaName::Id(tagline_schema::SchemaId::Id(1));
        let schema = Request::Schema(crate::SchemaQuery { name, user: None, logged_ms: None });
        for other in [Request::Catalog, Request::SightingsFor("ann".into()), schema] {
            assert!(!LookupRequest::is_in(&encode(&other)));
        }
    }
}
