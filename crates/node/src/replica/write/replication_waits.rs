//! The [questions](tagline_log::Query::OnEveryReplica) that wait until every voter has the records of all entries up to theirs.

use std::collections::VecDeque;

use tagline_log::{Answer, Refusal};

use crate::context::Context;
use crate::interface::ClientRequest;

/// How long a question waits for a voter that lags.
const TIMEOUT_TICKS: u64 = 20;
const MAX_WAITS: usize = 4096;

#[derive(Default)]
pub(super) struct ReplicationWaits(VecDeque<Wait>);

struct Wait {
    asker: ClientRequest,
    index: u64,
    due_tick: u64,
}

impl ReplicationWaits {
    pub fn add(&mut self, asker: ClientRequest, index: u64, cx: &mut Context) {
        if self.0.len() >= MAX_WAITS {
            return cx.answer(asker, Err(Refusal::Busy.into()));
        }
        self.0.push_back(Wait { asker, index, due_tick: cx.ticks + TIMEOUT_TICKS });
    }

    /// `replicated` is the index up to which every voter has all records.
    pub fn handle_tick(&mut self, replicated: u64, cx: &mut Context) {
        while let Some(wait) =
            self.0.pop_front_if(|it| it.index <= replicated || it.due_tick <= cx.ticks)
        {
            cx.answer(wait.asker, Ok(Answer::OnEveryReplica(wait.index <= replicated)));
        }
    }

    /// Answers all who still wait, since the replica no longer leads.
    pub fn close(self, cx: &mut Context) {
        self.0.into_iter().for_each(|it| cx.answer(it.asker, Ok(Answer::OnEveryReplica(false))));
    }
}
