//! A controller's hold on the catalog's tag: taking over, appending, and trimming.
//!
//! Taking over is a fence and *then* a read, so the new controller starts from everything that any
//! earlier one saved, and none of them can save more.

use std::collections::VecDeque;
use std::time::Duration;

use futures::future::OptionFuture;
use tagline_log::{
    Answer, Appended, Client, Command, Failure, NodeId, ReadSpec, Record, ShardId, Stamp, Writer,
    WriterId, WriterSpec,
};
use tagline_metadata::{CATALOG_TAG, Catalog, Entry, Settings};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::mover::Mover;
use super::redial::Redial;
use super::rollback_check::RollbackCheck;
use super::{RETRY_PAUSE, recovered_catalog};
use crate::Controller;

/// A catalog that cannot be decoded will hardly be better soon, and each attempt costs a fence.
const UNDECODABLE_PAUSE: Duration = Duration::from_secs(5);

pub(super) struct CatalogLog {
    pub controller: Controller,
    client: Client,
    writer: Writer,
    /// Each unsaved draft's fate, and whether it is a snapshot.
    unsaved: VecDeque<(Appended, bool)>,
    last_snapshot: Stamp,
    mover: Mover,
    recall: Redial,
    rollback_check: RollbackCheck,
    /// The policies that shards have yet to answer.
    policies: JoinSet<(ShardId, Result<Answer, Failure>)>,
    /// No policy is sent before this. A new controller has one for every shard, and a crowd's has more urgent work.
    policies_at: Instant,
    epoch: Instant,
}

impl CatalogLog {
    /// Becomes the controller for this term of the control shard, trying for as long as it takes.
    /// The controller's time counts from `epoch`. If it may be the first since a cold start, it is
    /// given the id of the branch that it will begin.
    pub async fn take(
        client: Client,
        node: NodeId,
        cluster: String,
        term: u64,
        epoch: Instant,
        first_branch: Option<u64>,
    ) -> Self {
        let (id, home) = (WriterId::CONTROL, ShardId::CONTROL);
        let spec = WriterSpec { id, home, claim: term, reserved: true };
        let elected_at = epoch.elapsed();
        loop {
            if let Ok(writer) = client.writer(spec).await
                && let Some((mut catalog, run)) = inherit(&client, &cluster, &writer).await
                && let Ok(recovery) = recovered_catalog::adopt(&client, node, &mut catalog).await
            {
                let ask = |branch| RollbackCheck::ask(&client, &catalog, branch);
                let mut rollback_check = first_branch.map(ask).unwrap_or_default();
                let later = rollback_check.first().await;
                tracing::info!(term, version = catalog.version, "this node is the controller");
                let mut controller = match run {
                    Some(run) => Controller::resume(epoch.elapsed(), catalog, run.bytes),
                    None => Controller::new(epoch.elapsed(), catalog),
                };
                recovery.into_iter().for_each(|branch| controller.branch_after_recovery(branch));
                controller.note_election(elected_at);
                controller.offer_decoy_key(rand::random());
                later.iter().for_each(|it| controller.adopt_milestones(it));
                let called_by = Instant::now() + super::spread(&client).await.unwrap_or_default();
                return Self {
                    controller,
                    client,
                    writer,
                    unsaved: VecDeque::new(),
                    last_snapshot: run.map_or(Stamp::ZERO, |run| run.snapshot),
                    mover: Mover::default(),
                    recall: Redial::new(called_by),
                    rollback_check,
                    policies: JoinSet::new(),
                    policies_at: called_by,
                    epoch,
                };
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Appends all that the controller has drafted, and sets about the moves and the policies
    /// that it has saved.
    pub async fn flush(&mut self) {
        self.mover.follow(&self.client, self.controller.catalog());
        self.recall.poll(&self.client, &self.controller);
        while Instant::now() >= self.policies_at
            && let Some((shard, policy)) = self.controller.poll_policy()
        {
            let outcome = self.client.call(shard, Command::Enforce(policy.into()));
            self.policies.spawn(async move { (shard, outcome.await) });
        }
        while let Some(draft) = self.controller.poll_draft() {
            let appended = self.writer.append(Record::new().with(CATALOG_TAG, draft.data)).await;
            let appended = appended.expect("the controller keeps its catalog within a record");
            self.unsaved.push_back((appended, draft.is_snapshot));
        }
    }

    /// Waits until the next draft is saved, a move has ended or a policy is answered, and tells
    /// the controller. After a failure the office is over. Cancel-safe.
    pub async fn save(&mut self) -> Result<(), Failure> {
        let oldest = OptionFuture::from(self.unsaved.front_mut().map(|(appended, _)| appended));
        let stamp = tokio::select! {
            Some(saved) = oldest => saved?.stamp,
            Some(answered) = self.policies.join_next() => {
                let (shard, outcome) = answered.expect("a call does not panic");
                match outcome {
                    Ok(Answer::StillStaged(())) => self.controller.handle_still_staged(shard),
                    outcome => self.controller.handle_enforced(shard, outcome.map(drop)),
                }
                return Ok(());
            }
            Some(later) = self.rollback_check.next() => {
                self.controller.adopt_milestones(&later);
                return Ok(());
            }
            (number, is_made) = self.mover.next() => {
                self.controller.handle_moved(self.epoch.elapsed(), number, is_made);
                return Ok(());
            }
        };
        if self.unsaved.pop_front().is_some_and(|(_, is_snapshot)| is_snapshot) {
            // One more snapshot's worth is kept, so that a node a little behind can read on.
            let kept = std::mem::replace(&mut self.last_snapshot, stamp);
            let trim = Command::Trim(vec![(CATALOG_TAG, kept.previous())]);
            tokio::spawn(self.client.call(ShardId::CONTROL, trim));
        }
        self.controller.handle_saved();
        Ok(())
    }
}

/// The last snapshot's stamp, and the size of the changes after it.
#[derive(Clone, Copy)]
struct Run {
    snapshot: Stamp,
    bytes: usize,
}

/// The catalog as of the writer's fence with its last run, or a new cluster's if nobody ever wrote
/// one.
async fn inherit(
    client: &Client,
    cluster: &str,
    writer: &Writer,
) -> Option<(Catalog, Option<Run>)> {
    let Some(last) = writer.fence().last else {
        // Only a new cluster gets them unasked, since an upgrade should not raise what workers take.
        let settings = Settings { auto_standbys: true, ..Settings::default() };
        let first = Catalog::founded(cluster, &client.topology().await, settings);
        return Some((first, None));
    };
    let spec = ReadSpec { through: Some(last.stamp), ..ReadSpec::new([CATALOG_TAG]) };
    let mut reader = client.reader(spec);
    let (mut catalog, mut run, mut undecodable) = (Catalog::default(), None, None);
    while let Some(batch) = reader.next().await.ok()? {
        for slice in batch.slices {
            // Only a later snapshot can make up for an entry that cannot be read.
            let Some(entry) = catalog.decode_next(&slice.data) else {
                (run, undecodable) = (None, Some(slice.mark.offset));
                continue;
            };
            if matches!(entry, Entry::Snapshot(_)) {
                run = Some(Run { snapshot: slice.mark.stamp, bytes: 0 });
            } else if let Some(run) = &mut run {
                run.bytes += slice.data.len();
            }
            catalog.follow(entry);
        }
    }
    if let (None, Some(offset)) = (run, undecodable) {
        tracing::error!(
            offset,
            "there can be no controller: a record of the catalog cannot be decoded"
        );
        sleep(UNDECODABLE_PAUSE).await;
    }
    Some((catalog, Some(run?)))
}
