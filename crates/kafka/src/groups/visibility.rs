//! Which members may lead a group of consumers.
//!
//! The leader is sent every member's subscription. It must not learn from that the name of a stream
//! that its user may not know of. Nor could it assign such a stream, whose metadata it is refused.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use tagline_metadata::Account;

use super::MemberMetadata;
use super::consumer_protocol::subscribed_topics;
use super::member::Member;

/// The topics that a member subscribes to, under any of its protocols.
fn topics_of(profile: &MemberMetadata) -> impl Iterator<Item = Bytes> {
    profile.protocols.iter().flat_map(|(_, it)| subscribed_topics(it).unwrap_or_default())
}

fn is_hidden(topic: &Bytes, from: &Account) -> bool {
    !from.may_see(&String::from_utf8_lossy(topic))
}

/// The topics that a member may be told of: those of its user, and those that it has named itself.
pub struct Sight {
    /// None on a cluster without logins, where nothing is hidden.
    account: Option<Arc<Account>>,
    own: BTreeSet<Bytes>,
}

impl Sight {
    pub fn new(account: Option<Arc<Account>>, profile: &MemberMetadata) -> Self {
        Self { own: account.iter().flat_map(|_| topics_of(profile)).collect(), account }
    }

    pub fn of(member: &Member) -> Self {
        Self::new(member.account.clone(), &member.profile)
    }

    /// Whether it has all that another member subscribes to.
    pub fn covers(&self, other: &MemberMetadata) -> bool {
        let Some(account) = &self.account else { return true };
        topics_of(other).all(|it| self.own.contains(&it) || !is_hidden(&it, account))
    }
}

/// The topics that a group's members subscribe to.
pub struct Subscriptions {
    topics: BTreeSet<Bytes>,
    /// Those that each user may not know of. They are listed once, since many members share a user.
    hidden: BTreeMap<String, Vec<Bytes>>,
}

impl Subscriptions {
    pub fn of<'a>(profiles: impl Iterator<Item = &'a MemberMetadata>) -> Self {
        Self { topics: profiles.flat_map(topics_of).collect(), hidden: BTreeMap::new() }
    }

    pub fn may_be_shown(&mut self, to: &Sight) -> bool {
        let Some(account) = &to.account else { return true };
        let list = || self.topics.iter().filter(|it| is_hidden(it, account)).cloned().collect();
        let hidden = self.hidden.entry(account.name.clone()).or_insert_with(list);
        hidden.iter().all(|it| to.own.contains(it))
    }
}
