//! One member of a group, and what it sends and is told while it joins.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::ResponseError;
use tagline_metadata::Account;
use tokio::sync::oneshot;

use super::MemberMetadata;

/// Where an answer goes that must wait for other members.
pub type Reply<T> = oneshot::Sender<Result<T, ResponseError>>;

/// Gives an answer. Whoever has hung up will ask again, or time out.
pub fn answer<T>(reply: Reply<T>, result: Result<T, ResponseError>) {
    let _ = reply.send(result);
}

/// Whether one member id was given out after another. Each ends in the number of its coordinator's
/// instance, and that of the join. A restore takes those back, so its mark, which comes before them, counts first.
pub fn is_issued_after(id: &str, other: &str) -> bool {
    let issue = |id: &str| {
        let mut numbers = id.rsplit('-').map(|it| it.parse::<u64>().ok());
        let (join, instance) = (numbers.next()??, numbers.next()??);
        Some((marked_floor(id).unwrap_or(0), instance, join))
    };
    issue(id) > issue(other)
}

/// The offset to which its shard had last jumped when a member id was given out, if the id tells.
pub fn marked_floor(id: &str) -> Option<u64> {
    // A mark has more digits than this. Fewer are the end of a client's name.
    let digits = id.rsplit('-').nth(2)?.strip_prefix('r').filter(|it| it.len() > 8)?;
    u64::from_str_radix(digits, 16).ok()
}

/// Who a request says it is from.
#[derive(Clone, Copy, Debug)]
pub struct Identity<'a> {
    pub member: &'a str,
    pub instance: Option<&'a str>,
    pub generation: i32,
}

/// A wish to be in a group's next generation.
#[derive(Clone, Debug)]
pub struct Join {
    /// Empty for a newcomer.
    pub member: String,
    /// Whether a newcomer can be sent back with an id, so that its retries add no ghosts.
    pub takes_invitation: bool,
    pub protocol_type: String,
    pub profile: MemberMetadata,
    /// Who asks. A group that this founds counts as theirs.
    pub user: u64,
    /// That user's rights, if the cluster has logins.
    pub account: Option<Arc<Account>>,
}

impl Join {
    /// The names in it that the client chose, and that the group would keep.
    pub fn names(&self) -> impl Iterator<Item = &String> {
        let protocols = self.profile.protocols.iter().map(|(name, _)| name);
        protocols.chain(&self.profile.instance).chain([&self.protocol_type])
    }
}

/// The answer to a [`Join`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Admission {
    /// Ask again, with this member id.
    Invited(String),
    Joined(Joined),
}

/// A member's place in a generation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Joined {
    pub generation: i32,
    pub protocol: String,
    pub leader: String,
    pub member: String,
    /// For the leader alone: everyone, so that it can make their assignments.
    pub members: Vec<MemberView>,
}

/// A member as others see it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MemberView {
    pub id: String,
    pub instance: Option<String>,
    pub client_id: String,
    pub host: String,
    pub metadata: Bytes,
    pub assignment: Bytes,
}

#[derive(Debug)]
pub struct Member {
    pub profile: MemberMetadata,
    pub assignment: Bytes,
    pub heard: Duration,
    /// See [`Join::account`]. It is not logged, since a member is told of others only when it joins.
    pub account: Option<Arc<Account>>,
    /// Its join, while that waits for the other members'.
    pub joining: Option<Reply<Admission>>,
    /// Its sync, while that waits for the leader's.
    pub syncing: Option<Reply<Bytes>>,
}

impl Member {
    pub fn new(now: Duration, profile: MemberMetadata, assignment: Bytes) -> Self {
        Self { profile, assignment, heard: now, account: None, joining: None, syncing: None }
    }

    /// About how much memory it takes.
    pub fn memory_bytes(&self) -> usize {
        self.profile.memory_bytes() + self.assignment.len()
    }

    /// A member that is waiting for an answer sends no heartbeats, and is not expected to.
    pub fn is_waiting(&self) -> bool {
        self.joining.is_some() || self.syncing.is_some()
    }

    pub fn is_silent(&self, now: Duration) -> bool {
        now > self.heard + self.profile.session_timeout
    }

    /// Whether its subscription has this name. Every version of one spells a name in the same way,
    /// and a false match costs only a rebalance.
    pub fn names(&self, topic: &str) -> bool {
        let name = [&(topic.len() as u16).to_be_bytes(), topic.as_bytes()].concat();
        let subscription = self.profile.protocols.first().map(|(_, metadata)| metadata);
        subscription.is_some_and(|it| it.windows(name.len()).any(|it| it == name))
    }

    /// Refuses whatever it is waiting for.
    pub fn interrupt(&mut self, error: ResponseError) {
        if let Some(reply) = self.joining.take() {
            answer(reply, Err(error));
        }
        if let Some(reply) = self.syncing.take() {
            answer(reply, Err(error));
        }
    }

    pub fn view(&self, id: &str, protocol: &str) -> MemberView {
        MemberView {
            id: id.into(),
            instance: self.profile.instance.clone(),
            client_id: self.profile.client_id.clone(),
            host: self.profile.host.clone(),
            metadata: self.profile.metadata(protocol).cloned().unwrap_or_default(),
            assignment: self.assignment.clone(),
        }
    }
}
