//! Getting the schema that a task waits for. Nodes are asked in turn until one can tell, however long that takes.

use std::ops::RangeInclusive;
use std::time::Duration;

use tagline_dataflow::task::Task;
use tagline_dataflow::{SchemaId, SchemaTexts};
use tagline_log::{CallId, protocol};
use tagline_metadata::protocol::{Reply, Request, decode, encode};
use tagline_metadata::{GIVING_UP_FORMAT, SCHEMA_PATIENCE, SchemaAnswer, SchemaName, SchemaQuery};

use super::task_session::TaskSession;

/// The first failures are retried at once, since one dead node must not delay a task.
const QUICK_ATTEMPTS: usize = 3;
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// After an answer that only an operator or another registry can change.
const LONG_PAUSE: Duration = Duration::from_secs(1);
const MAX_CAUSE_BYTES: usize = 600;

enum Answer {
    Found(SchemaTexts),
    Absent(RangeInclusive<SchemaId>),
    /// See [`SchemaAnswer::Unlikely`].
    Unlikely(RangeInclusive<SchemaId>, String),
}

pub(super) struct SchemaFetch {
    id: SchemaId,
    attempts: usize,
    call: Option<CallId>,
    /// When to ask another node.
    retry_at: Duration,
    answer: Option<Answer>,
    /// Why the last node could not tell.
    cause: String,
    /// Whether the task's report is to have that.
    is_reported: bool,
    /// Whether a schema that is in doubt counts as absent.
    is_guess: bool,
}

impl SchemaFetch {
    /// Gives the task what has come for it. Call this before its turn.
    pub fn deliver(fetch: &mut Option<Self>, now: Duration, task: &mut Task) {
        let Some(own) = fetch else { return };
        let learned = match own.answer.take() {
            Some(Answer::Found(texts)) => {
                task.schemas().learn(own.id, Some(&texts)).map_err(|it| it.0)
            }
            Some(Answer::Unlikely(ids, why)) => {
                task.schemas().learn_unlikely(ids).then_some(()).ok_or(why)
            }
            Some(Answer::Absent(absent)) => {
                task.schemas().learn_absence(absent);
                Ok(())
            }
            None => return,
        };
        match learned {
            Ok(()) => *fetch = None,
            Err(cause) => (own.cause, own.retry_at) = (cause, now + LONG_PAUSE),
        }
    }

    /// What the task waits for and why, once that has taken several attempts.
    pub fn obstacle(&self) -> Option<String> {
        let Self { id, cause, .. } = self;
        let cause = &cause[..cause.floor_char_boundary(MAX_CAUSE_BYTES)];
        self.is_reported.then(|| format!("the schema {id}: {cause}"))
    }

    /// Asks for what the task wants, if that is due. Call this after its turn.
    pub fn advance(
        fetch: &mut Option<Self>,
        now: Duration,
        link: &mut TaskSession<'_>,
        task: &mut Task,
    ) {
        let wanted = task.schemas().wanted();
        fetch.take_if(|it| Some(it.id) != wanted).into_iter().for_each(|it| it.close(link));
        let Some(id) = wanted else { return };
        let fetch = fetch.get_or_insert(Self {
            id,
            attempts: 0,
            call: None,
            retry_at: now,
            answer: None,
            cause: "no node answers".into(),
            is_reported: false,
            is_guess: task.schemas().is_guess(id),
        });
        if now < fetch.retry_at {
            return;
        } else if fetch.attempts == QUICK_ATTEMPTS {
            tracing::warn!(task = ?link.task, %id, cause = fetch.cause, "waiting for the schema registry to tell of a record's schema");
        }
        fetch.is_reported = fetch.attempts >= QUICK_ATTEMPTS
            && link.session.topology().format() >= GIVING_UP_FORMAT;
        fetch.call.take().into_iter().for_each(|call| link.cancel(call));
        let nodes = &link.session.topology().nodes;
        let turn = (link.task.index as usize + fetch.attempts) % nodes.len().max(1);
        let question = encode(&Request::Schema(SchemaQuery {
            name: SchemaName::Id(id),
            user: None,
            logged_ms: task.schemas().logged.try_into().ok(),
        }));
        fetch.call = nodes.keys().nth(turn).copied().map(|node| link.ask(node, question));
        (fetch.attempts, fetch.retry_at) = (fetch.attempts + 1, now + SCHEMA_PATIENCE);
    }

    pub fn handle_reply(&mut self, now: Duration, call: CallId, reply: Option<&protocol::Reply>) {
        if self.call.take_if(|it| *it == call).is_none() {
            return;
        }
        let reply = if let Some(protocol::Reply::Owner(Some(bytes))) = reply {
            decode(bytes)
        } else {
            None
        };
        let mut pause = RETRY_PAUSE;
        self.answer = match reply {
            Some(Reply::Schema(SchemaAnswer::Found(_, texts))) => Some(Answer::Found(texts)),
            Some(Reply::Schema(SchemaAnswer::Unlikely((ids, why)))) => {
                Some(Answer::Unlikely(ids, why))
            }
            Some(Reply::Schema(SchemaAnswer::Absent(ids))) => {
                Some(Answer::Absent(ids.unwrap_or(self.id..=self.id)))
            }
            Some(Reply::Schema(SchemaAnswer::Unknown(cause))) => (self.cause = cause, None).1,
            Some(Reply::Schema(SchemaAnswer::Refused(_))) if self.is_guess => {
                Some(Answer::Absent(self.id..=self.id))
            }
            Some(Reply::Schema(SchemaAnswer::Refused(cause))) => {
                (self.cause, pause) = (cause, LONG_PAUSE);
                None
            }
            _ => None,
        };
        let is_quick = self.answer.is_some() || self.attempts < QUICK_ATTEMPTS;
        self.retry_at = if is_quick { Duration::ZERO } else { now + pause };
    }

    /// When the task needs a turn for its sake.
    pub fn due(&self) -> Duration {
        self.retry_at
    }

    pub fn close(self, link: &mut TaskSession<'_>) {
        self.call.into_iter().for_each(|call| link.cancel(call));
    }
}
