//! Getting nodes' questions for a thread's tasks, and taking the answers back.
//!
//! A thread always polls the leader of each of its tasks' first homes, with which it has a connection anyway. Any other
//! node that has questions summons it through those, and is polled for as long as it expects more.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tagline_log::protocol::{self as log, NodeQuery};
use tagline_log::{CallId, NodeId, Session, ShardId};
use tagline_metadata::protocol::{Reply, Request, decode, encode};
use tagline_metadata::{
    AssignedTask, AssignedTasks, LOOKUP_FORMAT, LookupReply, LookupRequest, TaskAnswer, TaskId,
    TaskQuestion,
};

/// The pause before a leader that gave no reply is polled again.
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// A poll takes no further answers beyond this many bytes.
const POLL_BYTES: usize = 256 << 10;

#[derive(Default)]
struct PolledNode {
    /// The last poll, unless another is due.
    call: Option<CallId>,
    answers: Vec<(u64, TaskAnswer)>,
    expects_more: bool,
    retry_at: Duration,
}

#[derive(Default)]
pub(super) struct LookupPolls {
    tasks: Vec<(TaskId, u64)>,
    homes: BTreeSet<ShardId>,
    leaders: BTreeSet<NodeId>,
    nodes: BTreeMap<NodeId, PolledNode>,
    calls: BTreeMap<CallId, NodeId>,
    /// Whether [`LookupPolls::send`] may have something to do.
    is_due: bool,
}

impl LookupPolls {
    pub fn assign(&mut self, session: &mut Session, duties: &AssignedTasks) {
        let running = duties.tasks.iter().filter_map(|(&task, duty)| match *duty {
            AssignedTask::Run { claim } if duties.format >= LOOKUP_FORMAT => Some((task, claim)),
            _ => None,
        });
        let tasks = Vec::from_iter(running);
        if self.tasks != tasks {
            let home =
                |(task, _): &(TaskId, _)| duties.jobs[&task.job].changelog(task.index).anchor();
            (self.homes, self.tasks) = (tasks.iter().map(home).collect(), tasks);
            self.nodes.values_mut().for_each(|node| node.call = None);
            self.find_leaders(session);
        }
    }

    /// Call it about once a second.
    pub fn find_leaders(&mut self, session: &mut Session) {
        self.leaders = self.homes.iter().filter_map(|&home| session.leader(home)).collect();
        self.leaders.iter().for_each(|&node| _ = self.nodes.entry(node).or_default());
        self.is_due = true;
    }

    /// Takes the reply to a call. If that was a poll, gives the node and its questions.
    pub fn handle_reply(
        &mut self,
        now: Duration,
        session: &mut Session,
        call: CallId,
        reply: Option<&log::Reply>,
    ) -> Option<(NodeId, Vec<TaskQuestion>)> {
        let id = self.calls.remove(&call)?;
        let node = self.nodes.entry(id).or_default();
        node.call.take_if(|it| *it == call);
        self.is_due = true;
        let reply =
            if let Some(log::Reply::Owner(Some(bytes))) = reply { decode(bytes) } else { None };
        let Some(Reply::Lookup(LookupReply::Questions(batch))) = reply else {
            (node.expects_more, node.retry_at) = (false, now + RETRY_PAUSE);
            node.answers.clear();
            self.find_leaders(session);
            return None;
        };
        node.expects_more = batch.expects_more;
        for summoner in batch.summoners {
            // A node that has no shard of these tasks may have joined unnoticed. It summons again until it is polled.
            session.hear_of(summoner);
            let node = self.nodes.entry(summoner).or_default();
            (node.expects_more, node.retry_at) = (true, Duration::ZERO);
        }
        Some((id, batch.questions))
    }

    pub fn answer(&mut self, node: NodeId, id: u64, answer: TaskAnswer) {
        self.nodes.entry(node).or_default().answers.push((id, answer));
        self.is_due = true;
    }

    /// Sends the answers, and sees to it that each node that may have questions has a poll.
    pub fn send(&mut self, now: Duration, session: &mut Session) {
        if !std::mem::take(&mut self.is_due) {
            return;
        }
        self.nodes.retain(|id, node| {
            let is_polled = node.expects_more || self.leaders.contains(id);
            is_polled || node.call.is_some() || !node.answers.is_empty()
        });
        for (&id, node) in &mut self.nodes {
            while !node.answers.is_empty() || node.call.is_none() && now >= node.retry_at {
                let mut bytes = 0;
                let answers = node.answers.extract_if(.., |(_, answer)| {
                    let is_first = bytes == 0;
                    bytes += answer.size();
                    is_first || bytes <= POLL_BYTES
                });
                let poll =
                    LookupRequest::Poll { tasks: self.tasks.clone(), answers: answers.collect() };
                let call = session.linger(id, NodeQuery::Owner(encode(&Request::Lookup(poll))));
                node.call = Some(call);
                self.calls.insert(call, id);
            }
        }
    }
}
