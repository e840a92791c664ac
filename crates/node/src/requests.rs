//! Clients' requests: checked here, so that nothing further in has to doubt them.

use std::time::Duration;

use tagline_log::protocol::{
    EndReason, MAX_SUBSCRIBED_TAGS, NodeQuery, Reply, Request, RequestId, Response, Subscription,
};
use tagline_log::validation::ValidOperation;
use tagline_log::{Refusal, ShardId, Stamp, Violation};

use crate::Node;
use crate::interface::{ClientRequest, ConnectionId, Output};

const STEP_DOWN_TICKS: u64 = 100;
/// No honest stamp is a century ahead of a clock, and a dishonest one must not use up the range.
const HORIZON_NS: u64 = 100 * 365 * 86_400 * 1_000_000_000;

impl Node {
    /// Takes in a client's request. After a violation, the connection should be closed.
    pub fn handle_request(
        &mut self,
        connection: ConnectionId,
        request: Request,
    ) -> Result<(), Violation> {
        let asker = |id| ClientRequest { connection, id };
        match request {
            Request::Ping => {
                // From now on it is told of new leaders.
                self.context.connections.entry(connection).or_default();
                self.context.respond(connection, Response::Pong)
            }
            Request::Call(id, shard, operation) => {
                let ValidOperation { stamp, run_bytes } = operation.vet()?;
                // A client cannot know this node's clock, so here it is refused and not cut off.
                if let Err(violation) = self.check_stamp(stamp) {
                    self.context.answer(asker(id), Err(Refusal::Invalid(violation).into()));
                    return Ok(());
                }
                match self.replicas.get_mut(&shard) {
                    Some(replica) => {
                        replica.handle_call(asker(id), operation, run_bytes, &mut self.context)
                    }
                    None => self.context.answer(asker(id), Err(Refusal::NotLeader(None).into())),
                }
            }
            Request::DeferAnswer(id) => self.context.deferred_answers.defer(connection, id),
            Request::PauseAge(spaces) => self.context.paused_ages.pause(spaces, self.context.ticks),
            Request::Inquire(id, inquiry) => self.inquire(connection, id, inquiry),
            Request::Subscribe(id, wish) => self.subscribe(asker(id), wish)?,
            Request::Credit(id, bytes) => {
                if let Some(replica) =
                    self.shard_of(asker(id)).and_then(|it| self.replicas.get_mut(&it))
                {
                    replica.credit(asker(id), bytes);
                }
            }
            Request::Nudge(id, stamp) => {
                self.check_stamp(stamp)?;
                self.nudge(asker(id), stamp);
            }
            Request::Unsubscribe(id) => {
                self.context.push_limiter.forget_subscription(connection, id);
                let shard =
                    self.context.connections.get_mut(&connection).and_then(|it| it.forget(id));
                if let Some(replica) = shard.and_then(|shard| self.replicas.get_mut(&shard)) {
                    replica.unsubscribe(asker(id));
                }
            }
        }
        Ok(())
    }

    /// Notes that a client's connection has ended.
    pub fn handle_disconnect(&mut self, connection: ConnectionId) {
        self.context.push_limiter.forget_connection(connection);
        self.context.deferred_answers.forget_connection(connection);
        let Some(gone) = self.context.connections.remove(&connection) else { return };
        for (id, (shard, _)) in gone.subscriptions {
            if let Some(replica) = self.replicas.get_mut(&shard) {
                replica.unsubscribe(ClientRequest { connection, id });
            }
        }
    }

    /// Ends all of a client's subscriptions, and tells it that the node has too many.
    pub fn refuse_subscriptions(&mut self, connection: ConnectionId) {
        let Some(state) = self.context.connections.get(&connection) else { return };
        let subscriptions = Vec::from_iter(state.subscriptions.iter().map(|(&id, it)| (id, it.0)));
        for (id, shard) in subscriptions {
            if let Some(replica) = self.replicas.get_mut(&shard) {
                replica.unsubscribe(ClientRequest { connection, id });
            }
            self.context.end_subscription(ClientRequest { connection, id }, EndReason::TooManyTags);
        }
    }

    /// Notes whether a client has stopped reading its socket. If so, it is sent no more slices,
    /// whatever credit it has given.
    pub fn handle_congestion(&mut self, connection: ConnectionId, is_congested: bool) {
        let state = self.context.connections.entry(connection).or_default();
        state.is_congested = is_congested;
        for (&id, (shard, _)) in state.subscriptions.iter().filter(|_| !is_congested) {
            if let Some(replica) = self.replicas.get_mut(shard) {
                replica.credit(ClientRequest { connection, id }, 0);
            }
        }
    }

    /// How many subscriptions a client has, and how many tags they have in all.
    pub fn subscriptions_of(&self, connection: ConnectionId) -> (usize, usize) {
        let connection = self.context.connections.get(&connection);
        connection.map_or((0, 0), |it| (it.subscriptions.len(), it.subscribed_tags))
    }

    fn inquire(&mut self, connection: ConnectionId, id: RequestId, inquiry: NodeQuery) {
        let reply = match inquiry {
            NodeQuery::Topology => Reply::Topology(self.context.topology.clone()),
            NodeQuery::Status => Reply::Status(self.status()),
            NodeQuery::Survey => Reply::Survey(self.survey().into()),
            NodeQuery::Recover(order) => Reply::Recovery(self.handle_recovery_order(order)),
            NodeQuery::StepDown => {
                self.context.shuns_lead_until = self.context.ticks + STEP_DOWN_TICKS;
                Reply::Status(self.status())
            }
            NodeQuery::PrepareToStop => {
                let cx = &mut self.context;
                self.replicas.values_mut().for_each(|replica| replica.prepare_to_stop(cx));
                Reply::Status(self.status())
            }
            NodeQuery::Skip(shard, index) | NodeQuery::SkipAcknowledged((shard, index)) => {
                let may_be_acknowledged = matches!(inquiry, NodeQuery::SkipAcknowledged(_));
                if let Some(replica) = self.replicas.get_mut(&shard) {
                    replica.order_skip(index, may_be_acknowledged, &self.context);
                }
                Reply::Status(self.status())
            }
            NodeQuery::Milestones(milestones) => {
                for (shard, milestone) in milestones {
                    if let Some(replica) = self.replicas.get_mut(&shard) {
                        replica.set_commit_point(milestone);
                    }
                }
                Reply::Status(self.status())
            }
            NodeQuery::NoShardsFrom { shard, other_processes } => {
                let shard = shard.max(self.context.topology.next_shard());
                if other_processes == self.other_processes {
                    self.first_unmade_shard = Some(shard);
                }
                Reply::Status(self.status())
            }
            NodeQuery::Backup(shard, backup, read) => match self.replicas.get_mut(&shard) {
                Some(replica) => {
                    let asker = ClientRequest { connection, id };
                    return replica.serve_backup(asker, backup, read, &mut self.context);
                }
                None => Reply::Backup(tagline_log::backup::BackupPart::Unavailable),
            },
            NodeQuery::Ends(shards) => {
                return self.ends_questions.push((ClientRequest { connection, id }, shards));
            }
            NodeQuery::Owner(question) => {
                return self.context.outputs.push_back(Output::Question(connection, id, question));
            }
        };
        self.context.respond(connection, Response::Reply(id, reply));
    }

    fn subscribe(&mut self, asker: ClientRequest, wish: Subscription) -> Result<(), Violation> {
        let connection = self.context.connections.entry(asker.connection).or_default();
        let is_ascending = wish.tags.is_sorted_by(|a, b| a.0 < b.0);
        if wish.tags.is_empty() || !is_ascending || connection.subscriptions.contains_key(&asker.id)
        {
            return Err(Violation::BadSubscription);
        }
        if connection.subscribed_tags + wish.tags.len() > MAX_SUBSCRIBED_TAGS {
            self.context
                .respond(asker.connection, Response::Ended(asker.id, EndReason::TooManyTags));
            return Ok(());
        }
        connection.subscribed_tags += wish.tags.len();
        connection.subscriptions.insert(asker.id, (wish.shard, wish.tags.len()));
        let interval = Duration::from_micros(wish.push_interval_us.into());
        self.context.push_limiter.limit(asker.connection, asker.id, interval);
        match self.replicas.get_mut(&wish.shard) {
            Some(replica) => replica.subscribe(asker, wish, &mut self.context),
            None => self.context.end_subscription(asker, EndReason::Moved(None)),
        }
        Ok(())
    }

    pub(crate) fn nudge(&mut self, asker: ClientRequest, stamp: Stamp) {
        if let Some(replica) = self.shard_of(asker).and_then(|it| self.replicas.get_mut(&it)) {
            replica.nudge(asker, stamp, &self.context);
        }
    }

    pub(crate) fn shard_of(&self, subscription: ClientRequest) -> Option<ShardId> {
        let connection = self.context.connections.get(&subscription.connection)?;
        connection.subscriptions.get(&subscription.id).map(|&(shard, _)| shard)
    }

    fn check_stamp(&self, stamp: Stamp) -> Result<(), Violation> {
        let horizon = Stamp(self.context.now.wall_ns).plus(HORIZON_NS);
        (stamp <= horizon).then_some(()).ok_or(Violation::FarFuture)
    }
}
