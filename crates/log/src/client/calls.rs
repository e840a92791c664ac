//! Single operations: sent to the leader, and sent again until it is clear what became of them.

use bytes::Bytes;

use super::keepalive::Expectation;
use super::session::Work;
use super::{CallId, Event, Session, WriterKey};
use crate::protocol::{NodeQuery, Request};
use crate::{Answer, Command, Failure, Move, NodeId, Operation, Refusal, ShardId, Stamp, Tag};

pub(super) struct Call {
    pub shard: ShardId,
    /// What to send again. None for a call that is tried only once.
    operation: Option<Operation>,
    pub purpose: Purpose,
    /// An attempt went unanswered, so a later refusal does not prove that nothing happened.
    doubtful: bool,
}

/// Who waits for a call.
pub(super) enum Purpose {
    User,
    /// See [`Session::call_while_connected`].
    WhileConnected,
    Fence(WriterKey),
    Survey {
        tags: Vec<Tag>,
    },
    Admit {
        guest: ShardId,
        tags: Vec<Tag>,
    },
    Join {
        tags: Vec<Tag>,
    },
    Nudge,
    /// With the time of the new home's last recovery, once the first step has given that.
    Move(Box<Move>, Stamp),
    Withdrawal(Refusal),
}

impl Session {
    /// Has `shard`'s leader carry out `operation`, however long it takes to find one.
    /// Ends with [`Event::Answered`]. Calls may take effect in any order. A publish follows its
    /// tags if they have all moved to one shard.
    pub fn call(&mut self, shard: ShardId, operation: impl Into<Operation>) -> CallId {
        let operation = operation.into();
        self.refuse_invalid(&operation)
            .unwrap_or_else(|| self.start_call(shard, operation, Purpose::User))
    }

    /// The same, but it ends as [unknown](Failure::Unknown) as soon as any [connection is
    /// lost](Session::connections_lost). For what would do harm to a log that has been restored
    /// from a backup meanwhile.
    pub fn call_while_connected(&mut self, shard: ShardId, operation: Operation) -> CallId {
        self.refuse_invalid(&operation)
            .unwrap_or_else(|| self.start_call(shard, operation, Purpose::WhileConnected))
    }

    pub(super) fn end_calls_while_connected(&mut self) {
        let is_bound = |_: &_, call: &mut Call| matches!(call.purpose, Purpose::WhileConnected);
        for (call, _) in self.calls.extract_if(.., is_bound) {
            self.events.push_back(Event::Answered { call, result: Err(Failure::Unknown) });
        }
    }

    /// Takes a move through its three steps, however far an earlier attempt came. Until one has
    /// got to the end, its writers and producers may have to wait. Ends with [`Event::Answered`].
    /// A move that is refused is refused to everyone from then on, and leaves nothing behind.
    pub fn relocate(&mut self, what: Move) -> CallId {
        let (to, expect) = (what.to, Command::Expect(what.clone()).into());
        self.refuse_invalid(&expect)
            .unwrap_or_else(|| self.start_call(to, expect, Purpose::Move(what.into(), Stamp::ZERO)))
    }

    /// Sends `operation` to `node` once. Such calls to one node take effect in the order made.
    /// Ends with [`Event::Answered`].
    pub fn call_once(&mut self, node: NodeId, shard: ShardId, operation: Operation) -> CallId {
        if let Some(refused) = self.refuse_invalid(&operation) {
            return refused;
        }
        let id = CallId(self.next_key());
        let call = Call { shard, operation: None, purpose: Purpose::User, doubtful: false };
        self.calls.insert(id, call);
        self.attempt(node, Work::Call(id), |attempt| Request::Call(attempt, shard, operation));
        id
    }

    /// Puts a question to one node, once. Ends with [`Event::Told`].
    pub fn inquire(&mut self, node: NodeId, inquiry: NodeQuery) -> CallId {
        let id = CallId(self.next_key());
        self.attempt(node, Work::Inquiry(id), |attempt| Request::Inquire(attempt, inquiry));
        id
    }

    /// Puts a question to the program that embeds `node`, once. Ends with [`Event::Told`].
    pub fn ask(&mut self, node: NodeId, question: Bytes) -> CallId {
        self.inquire(node, NodeQuery::Owner(question))
    }

    /// As [`Session::inquire`], for a caller that decides for itself when a node has taken too
    /// long. While the node has only such questions, its connection is kept through ten seconds of
    /// silence.
    pub fn linger(&mut self, node: NodeId, inquiry: NodeQuery) -> CallId {
        let call = CallId(self.next_key());
        let id = self.router.open_as(node, Expectation::Held, |id| Request::Inquire(id, inquiry));
        self.attempts.insert(id, (node, Work::Inquiry(call)));
        call
    }

    /// Pings `node`, which then keeps the session's [leaders](Session::leader) up to date with those that it becomes.
    pub fn ping(&mut self, node: NodeId) {
        self.router.ping(node);
    }

    /// Sends a [`Request::PauseAge`] to every node, since leaders change and partitions move.
    pub fn pause_age(&mut self, spaces: &[u32]) {
        for node in Vec::from_iter(self.topology().nodes.keys().copied()) {
            if self.router.is_usable(node) {
                self.router.send(node, Request::PauseAge(spaces.to_vec()));
            }
        }
    }

    /// Stops retrying a call. It may still take effect.
    pub fn cancel(&mut self, call: CallId) {
        self.calls.remove(&call);
    }

    /// A node would hang up on it, along with everything else in flight, and it would be sent
    /// again.
    fn refuse_invalid(&mut self, operation: &Operation) -> Option<CallId> {
        let result = Err(Refusal::Invalid(operation.vet_for_sending().err()?).into());
        let call = CallId(self.next_key());
        self.events.push_back(Event::Answered { call, result });
        Some(call)
    }

    pub(super) fn start_call(
        &mut self,
        shard: ShardId,
        what: Operation,
        purpose: Purpose,
    ) -> CallId {
        let id = CallId(self.next_key());
        self.calls.insert(id, Call { shard, operation: Some(what), purpose, doubtful: false });
        self.ready.push(Work::Call(id));
        id
    }

    pub(super) fn send_call(&mut self, id: CallId) {
        let Some(Call { shard, operation: Some(operation), purpose, .. }) = self.calls.get(&id)
        else {
            return;
        };
        // A fence for a writer that was closed would only harm the writer's successor.
        if matches!(purpose, Purpose::Fence(writer) if !self.writers.contains_key(writer)) {
            return self.cancel(id);
        }
        let may_hedge =
            matches!(purpose, Purpose::Fence(_)) || matches!(operation, Operation::Query(_));
        let (shard, operation) = (*shard, operation.clone());
        match self.router.leader(shard) {
            Some(node) => {
                let attempt =
                    self.attempt(node, Work::Call(id), |at| Request::Call(at, shard, operation));
                if may_hedge {
                    self.hedge(node, attempt);
                }
            }
            None => self.retry(Work::Call(id), false),
        }
    }

    pub(super) fn handle_call_result(
        &mut self,
        id: CallId,
        node: NodeId,
        result: Result<Answer, Failure>,
    ) {
        let Some(call) = self.calls.get_mut(&id) else { return };
        if let (Purpose::Move(what, recovered_at), Some(done)) = (&call.purpose, &call.operation)
            && let Some((shard, next, purpose)) = next_step(what, *recovered_at, done, &result)
        {
            (call.shard, call.operation, call.purpose) = (shard, Some(next.into()), purpose);
            return self.retry(Work::Call(id), true);
        }
        if let Some(operation) = &call.operation {
            let retry_at_once =
                match common_fate(&result).map_or(result.as_ref().map_err(|it| *it), Err) {
                    Err(Failure::Refused(Refusal::NotLeader(hint))) => {
                        Some(self.router.redirect(call.shard, node, hint))
                    }
                    Err(Failure::Refused(Refusal::Moved(to))) => {
                        call.shard = to;
                        Some(true)
                    }
                    Err(Failure::Refused(Refusal::Busy)) => Some(false),
                    Err(Failure::Unknown) if is_safe_to_repeat(operation) => {
                        call.doubtful = true;
                        Some(false)
                    }
                    _ => None,
                };
            if let Some(at_once) = retry_at_once {
                return self.retry(Work::Call(id), at_once);
            }
        }
        let Call { shard, purpose, doubtful, .. } = self.calls.remove(&id).expect("found above");
        match purpose {
            Purpose::User | Purpose::WhileConnected | Purpose::Move(..) => {
                let result = if doubtful { after_doubt(result) } else { result };
                self.events.push_back(Event::Answered { call: id, result });
            }
            Purpose::Withdrawal(refusal) => {
                self.events.push_back(Event::Answered { call: id, result: Err(refusal.into()) });
            }
            Purpose::Fence(writer) => self.handle_fence_result(writer, shard, result),
            Purpose::Survey { tags } => self.handle_survey(shard, tags, result),
            Purpose::Admit { guest, tags } => self.handle_admission(guest, tags, result),
            Purpose::Join { tags } => self.handle_joined(shard, tags),
            Purpose::Nudge => {}
        }
    }
}

fn next_step(
    what: &Move,
    recovered_at: Stamp,
    done: &Operation,
    result: &Result<Answer, Failure>,
) -> Option<(ShardId, Command, Purpose)> {
    use Refusal::{GivenUp, NoRoom, Unmovable};
    let Operation::Command(done) = done else { return None };
    let purpose = |recovered_at| Purpose::Move(what.clone().into(), recovered_at);
    match (done, result) {
        (Command::Expect(it), Ok(answer)) => {
            let recovered_at = if let &Answer::Reached(at) = answer { at } else { Stamp::ZERO };
            Some((it.from, Command::Seal(it.clone()), purpose(recovered_at)))
        }
        (Command::Seal(it) | Command::SealRest { what: it, .. }, Ok(Answer::Sealed(handover))) => {
            let mut handover = handover.clone();
            handover.recovered_at = recovered_at;
            Some((it.to, Command::Adopt(handover), purpose(recovered_at)))
        }
        (Command::Adopt(handover), Ok(_)) => {
            handover.next_step().map(|(shard, next)| (shard, next, purpose(recovered_at)))
        }
        (Command::Adopt(_), Err(Failure::Refused(GivenUp))) => {
            Some((what.to, Command::Expect(what.clone()), purpose(Stamp::ZERO)))
        }
        // These are the shard's own verdicts, so no attempt has sealed it or ever will.
        (Command::Seal(it), Err(Failure::Refused(why @ (GivenUp | NoRoom(_) | Unmovable)))) => {
            Some((it.to, Command::Withdraw(it.number), Purpose::Withdrawal(*why)))
        }
        _ => None,
    }
}

/// A refusal of the last attempt says nothing of an earlier one whose answer was lost. An item's own
/// refusal does, because the shard looks for a repeat first, unless the item was left out for room.
fn after_doubt(result: Result<Answer, Failure>) -> Result<Answer, Failure> {
    let is_left_out = |it: &Answer| matches!(it, Answer::Published(fates) if fates.contains(&Err(Refusal::DiskFull)));
    result.ok().filter(|answer| !is_left_out(answer)).ok_or(Failure::Unknown)
}

/// The refusal that every item of a publish met, if they all met the same.
fn common_fate(result: &Result<Answer, Failure>) -> Option<Failure> {
    let Ok(Answer::Published(fates)) = result else { return None };
    let first = fates.first()?.err()?;
    fates.iter().all(|&fate| fate == Err(first)).then_some(first.into())
}

fn is_safe_to_repeat(operation: &Operation) -> bool {
    match operation {
        Operation::Command(command) => {
            command.items().unwrap_or_default().iter().all(|it| !it.parts.is_empty())
        }
        Operation::Query(_) => true,
    }
}
