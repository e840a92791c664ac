//! Getting the catalog's [policy](Catalog::policy) into the shards, and keeping the answer to an
//! edit back until it is there.
//!
//! So once an edit is confirmed, the shards refuse whoever has not heard of it: a node that trims by
//! the old retention, a client that writes to the deleted stream, a task of the removed job.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tagline_log::{CatalogPolicy, Failure, Refusal, ShardId};
use tagline_metadata::catalog::Subject;
use tagline_metadata::protocol::Reply;
use tagline_metadata::{Catalog, Change};

use super::Asker;
use super::restore::MAX_VERSION;

/// After this long an asker is told which shard the answer waits for, and must ask again.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

pub(super) struct PolicyRollout {
    /// The shards that are to be sent the latest policy.
    due: BTreeSet<ShardId>,
    /// The version that is on its way to each shard.
    sent: BTreeMap<ShardId, u64>,
    /// The shards to try again at the next tick.
    failed: BTreeSet<ShardId>,
    /// The version that each shard has last taken from this controller.
    taken: BTreeMap<ShardId, u64>,
    edits: BTreeMap<Asker, Pending>,
}

struct Pending {
    subjects: Vec<Subject>,
    until: Duration,
    /// None until the edit is saved.
    reply: Option<Reply>,
}

impl PolicyRollout {
    /// Every shard is sent a policy at first. After a restore from backups of different ages, that
    /// is how the controller finds a shard that has seen a higher version than the catalog has.
    pub fn new(saved: &Catalog) -> Self {
        let unaware = saved.unenforced().map(|(shard, _)| shard);
        let due = unaware.chain(saved.data_shards()).collect();
        let (sent, failed, taken, edits) = Default::default();
        Self { due, sent, failed, taken, edits }
    }

    /// Sends the policy again to a shard whose term shows that it was recovered, and may have lost it.
    pub fn handle_recovery(&mut self, shard: ShardId) {
        self.due.insert(shard);
    }

    pub fn handle_edit(&mut self, now: Duration, asker: Asker, subjects: Vec<Subject>) {
        if !subjects.is_empty() {
            self.edits.insert(asker, Pending { subjects, until: now + LONGEST_WAIT, reply: None });
        }
    }

    /// Takes the replies that waited for `saved`, and gives all that can be sent now.
    pub fn handle_saved(
        &mut self,
        saved: &Catalog,
        replies: Vec<(Asker, Reply)>,
    ) -> Vec<(Asker, Reply)> {
        let is_news = |(shard, version): &(ShardId, u64)| {
            self.taken.get(shard).max(self.sent.get(shard)) < Some(version)
        };
        self.due.extend(saved.unenforced().filter(is_news).map(|(shard, _)| shard));
        let mut free = Vec::new();
        for (asker, reply) in replies {
            match self.edits.get_mut(&asker) {
                Some(pending) => pending.reply = Some(reply),
                None => free.push((asker, reply)),
            }
        }
        let is_confirmed =
            |_: &_, it: &mut Pending| it.reply.is_some() && it.blocker(saved).is_none();
        let confirmed = self.edits.extract_if(.., is_confirmed);
        free.extend(confirmed.filter_map(|(asker, pending)| Some((asker, pending.reply?))));
        free
    }

    /// Gives the replies to those who have waited long enough.
    pub fn handle_tick(&mut self, now: Duration, saved: &Catalog) -> Vec<(Asker, Reply)> {
        self.due.append(&mut self.failed);
        let overdue = self.edits.extract_if(.., |_, it| it.reply.is_some() && it.until <= now);
        let excuse =
            |it: Pending| it.blocker(saved).map_or(Reply::NotController, Reply::Unconfirmed);
        overdue.map(|(asker, pending)| (asker, excuse(pending))).collect()
    }

    pub fn poll_policy(&mut self, saved: &Catalog) -> Option<(ShardId, CatalogPolicy)> {
        let shard = *self.due.iter().find(|shard| !self.sent.contains_key(shard))?;
        self.due.remove(&shard);
        self.sent.insert(shard, saved.version);
        Some((shard, saved.policy(shard)))
    }

    /// Takes a shard's answer to the policy that it was sent, and gives what follows for `ahead`.
    pub fn handle_outcome(
        &mut self,
        ahead: &Catalog,
        shard: ShardId,
        outcome: Result<(), Failure>,
    ) -> Option<Change> {
        let version = self.sent.remove(&shard)?;
        let Err(failure) = outcome else {
            self.taken.insert(shard, version);
            let is_awaited = !ahead.enforced_by(shard, version, false).is_empty();
            return is_awaited.then_some(Change::Enforced(shard, version));
        };
        self.failed.insert(shard);
        let Failure::Refused(Refusal::StalePolicy(seen)) = failure else { return None };
        (ahead.version < seen && seen <= MAX_VERSION).then_some(Change::SkipVersion(seen))
    }

    /// The shard has taken the policy, but a job must not start while a transaction can still publish to its output. So
    /// the shard is asked again, and only the other edits are confirmed.
    pub fn handle_still_staged(&mut self, ahead: &Catalog, shard: ShardId) -> Option<Change> {
        let version = self.sent.remove(&shard)?;
        self.failed.insert(shard);
        let is_awaited =
            ahead.format() >= 23 && !ahead.enforced_by(shard, version, true).is_empty();
        is_awaited.then_some(Change::EnforcedButStaged((shard, version)))
    }
}

impl Pending {
    fn blocker(&self, saved: &Catalog) -> Option<ShardId> {
        self.subjects.iter().find_map(|subject| saved.unaware_of(subject))
    }
}
