//! The controller: the one writer of the catalog. It does no I/O.
//!
//! Its driver fences the catalog's writer, reads the catalog up to the fence, and from then on
//! appends each [`PendingEntry`] and reports when it is saved. Nothing that a controller says depends on
//! an unsaved change, so one that has been replaced without knowing it can only be out of date.

mod agent;
mod assignments;
mod auto_standbys;
mod bootstrap;
mod catalog_search;
mod catalog_writer;
mod degraded_hosts;
mod disconnected_workers;
mod hangs;
mod heartbeat_timeout;
pub mod init;
mod last_heartbeat;
mod liveness;
mod neighbours;
mod policy_rollout;
mod registration;
mod replica_moves;
mod replica_placement;
mod rescales;
mod restore;
pub mod retention;
mod roll_call;
mod slow_workers;
mod spare_workers;
mod stalls;
pub mod startup;
mod task_moves;
mod task_placement;
mod weights;
mod workers_by_load;

pub use agent::{Agent, Helpers};
pub use bootstrap::{BootstrapError, InitialNode, default_shards, genesis};

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tagline_log::{CatalogPolicy, Failure, NodeId, ShardId, Topology};
use tagline_metadata::protocol::{NodeHeartbeat, Reply, SLOW_BEAT, WorkerHeartbeat, spare_beat};
use tagline_metadata::{Account, Catalog, Change, Edit, JobId, Node, Rejection, TaskId, WorkerId};

use assignments::AssignmentIndex;
use catalog_writer::{CatalogWriter, ROOM_FOR_EDITS, ROOM_FOR_WORKERS};
use degraded_hosts::DegradedHosts;
use disconnected_workers::DisconnectedWorkers;
use hangs::Hangs;
use last_heartbeat::LastHeartbeat;
use liveness::{Arrival, Liveness};
use policy_rollout::PolicyRollout;
use replica_placement::ReplicaPlacer;
use rescales::Rescales;
use roll_call::RollCall;
use slow_workers::SlowWorkers;
use spare_workers::{SLOWING_DIVISOR, Spares};
use stalls::Stalls;
use task_placement::{PlacementInputs, Placer};
use weights::Weights;

pub use catalog_search::CatalogSearch;
pub use catalog_writer::PendingEntry;

/// How often [`Controller::handle_tick`] should be called.
pub const TICK: Duration = Duration::from_millis(25);
/// The time between a worker's beats while any task has work.
const BEAT: Duration = Duration::from_millis(100);
/// In a large cluster beats are spaced out, to keep to this many a second in all.
const BEATS_PER_SECOND: u32 = 5000;
/// In a crowd, the workers that run tasks keep to this many. A beat costs the controller's machine three packets, and
/// that machine must have most of its time left for a failover. See `journal/crowds.md`.
const CROWD_BEATS_PER_SECOND: u32 = 640;
/// So many beats may always be answered in one tick.
const MIN_PROMPTS: usize = 32;
/// More may be, up to this many times the average, so that a backlog drains.
const PROMPT_HEADROOM: f64 = 1.25;
/// How long workers must have stopped coming and going before load is evened out.
const CALM: Duration = Duration::from_secs(2);
/// How often placing is looked at again while something is unsettled.
const PLACE_AGAIN: Duration = Duration::from_millis(100);

/// The driver's name for an unanswered request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Asker(pub u64);

/// A beat whose answer is kept back, so that news can go out the moment there is any.
struct Held {
    asker: Asker,
    until: Duration,
    incarnation: u64,
    version: u64,
    jobs: Vec<(JobId, u64)>,
}

/// Decides everything in the catalog, for one term of the control shard.
pub struct Controller {
    catalog_writer: CatalogWriter,
    assignment_index: AssignmentIndex,
    liveness: Liveness,
    placer: Placer,
    replica_placer: ReplicaPlacer,
    hangs: Hangs,
    stalls: Stalls,
    rescales: Rescales,
    spares: Spares,
    policy_rollout: PolicyRollout,
    weights: Weights,
    sick_hosts: DegradedHosts,
    cut_workers: DisconnectedWorkers,
    slow_workers: SlowWorkers,
    /// While the controller is new.
    roll_call: Option<RollCall>,
    names: BTreeMap<String, WorkerId>,
    words: BTreeMap<WorkerId, LastHeartbeat>,
    held: BTreeMap<WorkerId, Held>,
    /// Each worker's last beat, answered or not, and the same the other way round.
    last_beats: BTreeMap<WorkerId, Asker>,
    askers: BTreeMap<Asker, WorkerId>,
    replies: VecDeque<(Asker, Reply)>,
    /// When held beats were last looked at.
    prompted: Duration,
    /// When a worker last said that it was not idle.
    busy_at: Duration,
    /// When a worker last came or went.
    stirred: Duration,
    /// When to look at placement next. Never, in a settled cluster.
    place_at: Option<Duration>,
}

impl Controller {
    /// Takes over from `catalog`, which must be the last one that any earlier controller saved.
    pub fn new(now: Duration, catalog: Catalog) -> Self {
        Self {
            liveness: Liveness::new(now, catalog.workers.keys().copied()),
            names: catalog.workers.iter().map(|(&id, it)| (it.name.clone(), id)).collect(),
            hangs: Hangs::new(now, &catalog),
            stalls: Stalls::default(),
            rescales: Rescales::default(),
            spares: Spares::default(),
            policy_rollout: PolicyRollout::new(&catalog),
            assignment_index: AssignmentIndex::new(catalog.clone()),
            catalog_writer: CatalogWriter::new(catalog),
            placer: Placer::default(),
            weights: Weights::default(),
            replica_placer: ReplicaPlacer::new(now),
            sick_hosts: DegradedHosts::default(),
            cut_workers: DisconnectedWorkers::default(),
            slow_workers: SlowWorkers::default(),
            roll_call: Some(RollCall::new(now)),
            words: BTreeMap::new(),
            held: BTreeMap::new(),
            last_beats: BTreeMap::new(),
            askers: BTreeMap::new(),
            replies: VecDeque::new(),
            prompted: now,
            busy_at: now,
            stirred: now,
            place_at: Some(now),
        }
    }

    /// The same for a catalog that was read from a snapshot and then so many bytes of changes.
    pub fn resume(now: Duration, catalog: Catalog, run_bytes: usize) -> Self {
        let mut controller = Self::new(now, catalog);
        controller.catalog_writer.inherit_run(run_bytes);
        controller
    }

    /// Notes when its node was elected, which was before it read the catalog. Call it before any beat.
    pub fn note_election(&mut self, at: Duration) {
        self.roll_call = Some(RollCall::new(at));
    }

    /// Begins a branch of the topology, unless this process has before. A restore restarts every
    /// node, so whatever follows one is on another branch than what it undid.
    pub fn branch(&mut self, process_id: u64) {
        if !self.catalog_writer.ahead().has_branch(process_id) {
            self.catalog_writer.stage([Change::Branch(process_id)]);
        }
    }

    /// Gets ahead of whatever a recovery of the control shard has lost. Nodes that ran on through it
    /// may have had later versions of the catalog, and take no lower one.
    pub fn branch_after_recovery(&mut self, branch: u64) {
        const VERSION_JUMP: u64 = 1 << 24;
        let version = self.catalog_writer.ahead().version + VERSION_JUMP;
        self.catalog_writer.stage([Change::SkipVersion(version), Change::Branch(branch)]);
        // A new stream in the space of a forgotten one would have its records, and a new job its state.
        const ID_JUMP: u32 = 1 << 16;
        self.catalog_writer.stage([Change::SkipIds(ID_JUMP)]);
        self.catalog_writer.start_afresh();
    }

    /// Drafts a snapshot, because the log has an entry that cannot be decoded. Until that is saved,
    /// no node can read a later change, and no other controller can take over.
    pub fn handle_undecodable(&mut self) {
        self.catalog_writer.start_afresh();
    }

    /// Takes the milestones of a `later` catalog, which the control shard has lost.
    pub fn adopt_milestones(&mut self, later: &Catalog) {
        for (&shard, &milestone) in &later.milestones {
            if self.catalog_writer.ahead().shards.contains_key(&shard) {
                self.catalog_writer.stage([Change::Milestone(shard, milestone)]);
            }
        }
    }

    /// The latest catalog that is known to be saved.
    pub fn catalog(&self) -> &Catalog {
        self.assignment_index.saved()
    }

    /// Whether tasks, standbys or replicas may yet be moved although nothing more happens.
    pub fn is_placing(&self) -> bool {
        self.place_at.is_some() || !self.replica_placer.is_content(self.catalog_writer.ahead())
    }

    /// The listed nodes that are not beating.
    pub fn silent_nodes(&self) -> impl Iterator<Item = NodeId> {
        let nodes = self.catalog().nodes.keys().copied();
        nodes.filter(|&node| !self.replica_placer.is_alive(self.catalog(), node))
    }

    /// Makes these random bytes the [decoy key](Catalog::decoy_key), unless there is one.
    pub fn offer_decoy_key(&mut self, key: [u8; 32]) {
        if self.catalog_writer.ahead().decoy_key.is_none() {
            self.catalog_writer.stage([Change::DecoyKey(key)]);
        }
    }

    /// Makes or refuses the edit of a user, who logged in when the account was `author`.
    pub fn handle_edit_by(
        &mut self,
        now: Duration,
        asker: Asker,
        author: &Account,
        token: u64,
        edit: &Edit,
    ) {
        let catalog = self.catalog_writer.ahead();
        let is_allowed = catalog.present_account(author).is_some_and(|it| it.may_edit(edit));
        // The edit that is sent again may be the very one that changed the account.
        if is_allowed || catalog.has_served(token) || self.catalog_writer.is_backlogged() {
            return self.handle_edit(now, asker, token, edit);
        }
        self.catalog_writer.reply_when_saved(asker, Reply::Edited(Err(Rejection::Forbidden)));
    }

    fn judge(&self, edit: &Edit) -> Result<Vec<Change>, Rejection> {
        let catalog = self.catalog_writer.ahead();
        let may_be_up = |id| !matches!(self.liveness.standing(id), liveness::WorkerState::Down(_));
        if let &Edit::Drain(id, true) = edit
            && !self.replica_placer.is_silent(catalog, NodeId(id))
        {
            catalog.check_racks_without(NodeId(id))?;
        }
        catalog.within_format(match edit {
            Edit::RaiseFormat(format) => catalog.raise_format(*format, may_be_up)?,
            _ => catalog.judge(edit)?,
        })
    }

    /// Makes or refuses an edit.
    pub fn handle_edit(&mut self, now: Duration, asker: Asker, token: u64, edit: &Edit) {
        if self.catalog_writer.is_backlogged() {
            return self.replies.push_back((asker, Reply::NotController));
        }
        let verdict = if self.catalog_writer.ahead().has_served(token) {
            Ok(())
        } else {
            let judged = self.judge(edit);
            if let Ok(changes) = &judged
                && let Some(shard) = self.catalog_writer.ahead().unaware_of_predecessor(changes)
            {
                return self.replies.push_back((asker, Reply::Unconfirmed(shard)));
            }
            judged.and_then(|changes| {
                let room = if edit.is_upkeep() { ROOM_FOR_WORKERS } else { ROOM_FOR_EDITS };
                if !self.catalog_writer.fits(&changes, room) {
                    return Err(Rejection::Full);
                }
                self.catalog_writer.stage(changes.into_iter().chain([Change::Served(token)]));
                Ok(())
            })
        };
        if matches!(
            edit,
            Edit::StartJob { .. }
                | Edit::StopJob(_)
                | Edit::RemoveJob(_)
                | Edit::Configure(_)
                | Edit::Drain(..)
                | Edit::UpgradeJob { .. }
                | Edit::RollBackJob { .. }
                | Edit::EvolveJob { .. }
                | Edit::RescaleJob { .. }
                | Edit::ReplaceJob(_)
        ) {
            self.place_at = Some(now);
        }
        if matches!(
            edit,
            Edit::Configure(_) | Edit::Drain(..) | Edit::Forget(_) | Edit::AddShard(_)
        ) {
            self.replica_placer.plan_again();
        }
        if let (&Edit::Forget(id), Ok(())) = (edit, &verdict) {
            self.names.retain(|_, it| it.0 != id);
            self.drop_worker(WorkerId(id));
        }
        self.policy_rollout.handle_edit(now, asker, edit.subjects());
        let version = self.catalog_writer.ahead().version;
        self.catalog_writer.reply_when_saved(asker, Reply::Edited(verdict.map(|()| version)));
    }

    /// Takes a worker's beat. The reply comes when there is news or the next beat is due.
    pub fn handle_worker(&mut self, now: Duration, asker: Asker, beat: &WorkerHeartbeat) {
        let Some(id) = self.admit(now, &beat.worker) else {
            return self.replies.push_back((asker, Reply::NotController));
        };
        if !beat.idle {
            self.busy_at = now;
        }
        let mut interval = self.beat_interval(now);
        if Spares::is_settled(beat) && self.assignment_index.jobs_run_by(id).is_empty() {
            let catalog = self.catalog_writer.ahead();
            let longest = spare_beat(catalog.nodes.len().min(self.names.len()), catalog.format());
            interval = interval.max(self.spares.interval(now, id, self.words.len(), longest));
        } else {
            self.spares.remove(id);
        }
        let is_alive = |&node| self.replica_placer.is_alive(self.catalog_writer.ahead(), node);
        let misses_any = beat.missed_nodes.iter().any(is_alive);
        self.roll_call.iter_mut().for_each(|it| it.handle_worker(beat));
        let arrival = self.liveness.heard(now, id, interval);
        // The comings and goings of one that gets no tasks must not keep the others from settling.
        let is_back = arrival != Arrival::Usual && !self.slow_workers.contains(id);
        let is_flapping = arrival == Arrival::Flapping;
        if is_back
            | self.slow_workers.handle_beat(now, id, beat.paused_ms, is_flapping, self.words.len())
            | self.cut_workers.handle_beat(now, id, misses_any)
        {
            self.stir(now);
        }
        self.words.insert(id, LastHeartbeat::of(beat));
        self.hangs.handle_beat(now, id, beat);
        self.stalls.handle_worker(now, self.catalog_writer.ahead(), id, beat);
        if !self.catalog_writer.is_backlogged() {
            self.catalog_writer.stage(restore::catch_up(self.catalog_writer.ahead(), beat));
        }
        self.answer(id, Reply::Noted);
        if beat.leaving {
            self.place_at.get_or_insert(now);
            if !self.has_heirs(now, id) {
                self.liveness.hung_up(now, id);
                self.stir(now);
                return self.replies.push_back((asker, Reply::Dismissed));
            }
        }
        let (incarnation, version) = (beat.worker.incarnation, beat.version);
        let until = now + interval - TICK / 2;
        self.held.insert(id, Held { asker, until, incarnation, version, jobs: beat.jobs.clone() });
        self.last_beats.insert(id, asker).and_then(|earlier| self.askers.remove(&earlier));
        self.askers.insert(asker, id);
        self.send_news(id);
    }

    /// Takes a log node's beat. One from another address is from a second process with that id.
    pub fn handle_node(&mut self, now: Duration, asker: Asker, beat: &NodeHeartbeat) {
        let known = self.catalog_writer.ahead().nodes.get(&beat.id);
        let known = known.filter(|known| known.address == beat.node.address);
        if let Some(known) = known.filter(|_| !self.catalog_writer.is_backlogged()) {
            // A node that is started without a rack stays on the one that it was restored to, or last named.
            let rack =
                if beat.node.rack.is_empty() { &known.rack } else { &beat.node.rack }.clone();
            let node = Node { disk: beat.node.disk.or(known.disk), rack, ..beat.node.clone() };
            if **known != node {
                self.catalog_writer.stage([Change::Node(beat.id, Arc::new(node))]);
            }
            self.stalls.handle_node(now, beat);
            self.roll_call
                .iter_mut()
                .for_each(|it| it.handle_node(self.catalog_writer.ahead(), beat));
            let settled = self.replica_placer.handle_beat(self.catalog_writer.ahead(), beat);
            self.catalog_writer.stage(settled);
            for &(shard, checked, newer) in &beat.milestones {
                // A shard that was rolled back must not wipe out the evidence before it has seen it.
                let catalog = self.catalog_writer.ahead();
                if catalog.shards.contains_key(&shard)
                    && catalog.milestones.get(&shard) == checked.as_ref()
                {
                    self.catalog_writer.stage([Change::Milestone(shard, newer)]);
                    let terms = newer.end.term.saturating_sub(checked.map_or(0, |it| it.end.term));
                    if terms >= tagline_log::recovery::TERM_JUMP / 2 {
                        self.policy_rollout.handle_recovery(shard);
                    }
                }
            }
            if self.sick_hosts.handle_beat(now, beat) {
                self.stir(now);
            }
        }
        self.replies.push_back((asker, Reply::Noted));
    }

    /// Notes that one of [`Catalog::moves`] has been made, or else refused by the log.
    pub fn handle_moved(&mut self, now: Duration, number: u64, is_made: bool) {
        self.catalog_writer.stage([Change::MoveEnded(number, is_made)]);
        self.stir(now);
    }

    /// Notes that the connection on which a request came has closed, before or after its reply.
    pub fn handle_hangup(&mut self, now: Duration, asker: Asker) {
        if let Some(id) = self.askers.remove(&asker) {
            self.held.remove(&id);
            self.liveness.hung_up(now, id);
        }
    }

    /// Lets time pass. Call it every [`TICK`].
    pub fn handle_tick(&mut self, now: Duration) {
        self.roll_call.take_if(|it| it.is_over(now));
        if let Some(roll_call) = &self.roll_call {
            let lost = roll_call.lost(now, self.catalog_writer.ahead(), self.beat_interval(now));
            lost.into_iter().for_each(|id| self.liveness.note_lost_machine(id));
        }
        if self.slow_workers.handle_tick(now) {
            self.stir(now);
        }
        let lost = self.liveness.tick(now);
        if !lost.is_empty() {
            let ids = Vec::from_iter(lost.iter().map(|it| it.0));
            match lost.iter().all(|id| self.words.get(id).is_some_and(|word| word.is_leaving)) {
                true => tracing::info!(workers = ?ids, "stopped"),
                false => {
                    let patience = self.liveness.patience();
                    tracing::warn!(workers = ?ids, ?patience, "gone silent");
                }
            }
            self.words.retain(|id, _| !lost.contains(id));
            lost.iter().for_each(|&id| self.hangs.forget(id));
            lost.iter().for_each(|&id| _ = self.spares.remove(id));
            lost.iter().for_each(|&id| _ = self.cut_workers.forget(id));
            lost.iter().for_each(|&id| self.slow_workers.note_silent(id));
            self.place_at = Some(now);
            if !lost.iter().all(|&id| self.slow_workers.contains(id)) {
                self.stir(now);
            }
        }
        self.prompt(now);
        self.replies.extend(self.policy_rollout.handle_tick(now, self.assignment_index.saved()));
        if self.catalog_writer.is_backlogged() {
            return;
        }
        let mut hung = self.hangs.overdue(now, self.catalog_writer.ahead());
        if let Some(task) = self.stalls.poll_overdue(now, self.catalog_writer.ahead()) {
            hung.entry(task).or_insert(false);
        }
        if !hung.is_empty() {
            self.stir(now);
        }
        if self.weights.is_due(now) {
            self.forget_the_long_gone(now);
        }
        // Placing looks too, so that a new controller does not move tasks before it has weights.
        let is_due = self.weights.is_due(now) || self.place_at.is_some_and(|at| at <= now);
        if is_due && self.weights.review(now, self.catalog_writer.ahead(), &self.words) {
            self.place_at = Some(now);
        }
        if self.place_at.is_some_and(|at| at <= now) {
            self.place(now, &hung);
        }
        self.catalog_writer.stage(self.hangs.forgive(now));
        let mut steps = self.replica_placer.handle_tick(now, self.catalog_writer.ahead());
        steps.extend(self.rescales.handle_tick(now, self.catalog_writer.ahead(), &self.words));
        if !steps.is_empty() {
            self.catalog_writer.stage(steps);
            self.place_at = Some(now);
        }
    }

    /// Notes that the oldest unsaved [`PendingEntry`] has been saved.
    pub fn handle_saved(&mut self) {
        let (catalog, replies) = self.catalog_writer.saved();
        self.replies.extend(self.policy_rollout.handle_saved(&catalog, replies));
        for id in self.assignment_index.advance(catalog) {
            self.send_news(id);
        }
    }

    /// The next slice to append to the catalog's tag.
    pub fn poll_draft(&mut self) -> Option<PendingEntry> {
        self.catalog_writer.poll_draft(self.prompted)
    }

    /// The next policy that a shard is to [enforce](tagline_log::Command::Enforce).
    pub fn poll_policy(&mut self) -> Option<(ShardId, CatalogPolicy)> {
        self.policy_rollout.poll_policy(self.assignment_index.saved())
    }

    /// Takes what came of the last policy for `shard`.
    pub fn handle_enforced(&mut self, shard: ShardId, outcome: Result<(), Failure>) {
        let change =
            self.policy_rollout.handle_outcome(self.catalog_writer.ahead(), shard, outcome);
        if change.is_some() {
            // A new job's tasks may have been waiting for this.
            self.place_at = Some(self.stirred);
        }
        self.catalog_writer.stage(change);
    }

    /// The same, if the answer was [`StillStaged`](tagline_log::Answer::StillStaged).
    pub fn handle_still_staged(&mut self, shard: ShardId) {
        let change = self.policy_rollout.handle_still_staged(self.catalog_writer.ahead(), shard);
        self.catalog_writer.stage(change);
    }

    /// The next reply to send.
    pub fn poll_reply(&mut self) -> Option<(Asker, Reply)> {
        self.replies.pop_front()
    }

    /// Whether another worker could take over a task that this one runs.
    fn has_heirs(&self, now: Duration, id: WorkerId) -> bool {
        let (catalog, liveness, words) = (self.catalog_writer.ahead(), &self.liveness, &self.words);
        let (hung, (sick_hosts, avoided_workers)) = (&BTreeMap::new(), Default::default());
        let scene = PlacementInputs {
            now,
            catalog,
            liveness,
            words,
            hung,
            sick_hosts,
            avoided_workers,
            calm: false,
        };
        let mut jobs = self
            .assignment_index
            .jobs_run_by(id)
            .into_iter()
            .filter_map(|it| catalog.jobs.get(&it));
        let is_heir = |it, job| scene.can_take(it, job) && !scene.is_draining(it);
        jobs.any(|job| catalog.workers.keys().any(|&it| is_heir(it, job)))
    }

    fn beat_interval(&self, now: Duration) -> Duration {
        let catalog = self.catalog_writer.ahead();
        if !catalog.jobs.values().any(|job| job.running) {
            return SLOW_BEAT;
        }
        let mut spaced = Duration::from_secs(self.names.len() as u64) / BEATS_PER_SECOND;
        if catalog.nodes.len() > Topology::CROWD_NODES {
            let busy = catalog.assignments.len().min(self.names.len());
            spaced = spaced.max(Duration::from_secs(busy as u64) / CROWD_BEATS_PER_SECOND);
        }
        let slowed = now.saturating_sub(self.busy_at) / SLOWING_DIVISOR;
        spaced.max(slowed).clamp(BEAT, SLOW_BEAT)
    }

    /// Answers the beats that are due, but not many more than are on average. News for everyone
    /// puts all workers in step, and their beats would go on coming as a wall.
    fn prompt(&mut self, now: Duration) {
        let elapsed = now - std::mem::replace(&mut self.prompted, now);
        let mean = self.names.len() as f64 * elapsed.div_duration_f64(self.beat_interval(now));
        let due = self.held.iter().filter(|(_, held)| held.until <= now);
        let due = BTreeSet::from_iter(due.map(|(&id, held)| (held.until, id)));
        for (turn, (_, id)) in due.into_iter().enumerate() {
            self.liveness.prompted(now, id);
            if turn < MIN_PROMPTS.max((PROMPT_HEADROOM * mean) as usize) {
                self.answer(id, Reply::Noted);
            }
        }
    }

    fn stir(&mut self, now: Duration) {
        self.stirred = now;
        self.place_at = Some(now);
    }

    fn place(&mut self, now: Duration, hung: &BTreeMap<TaskId, bool>) {
        // Evening out and building standbys are work too, which a strained cluster can do without.
        let calm = now >= self.stirred + CALM.max(4 * self.liveness.patience());
        let (catalog, liveness, words) = (self.catalog_writer.ahead(), &self.liveness, &self.words);
        let sick_hosts = self.sick_hosts.avoided(catalog);
        let mut avoided_workers = self.cut_workers.avoided(words.keys().copied());
        avoided_workers.extend(self.slow_workers.avoided());
        let scene = PlacementInputs {
            now,
            catalog,
            liveness,
            words,
            hung,
            sick_hosts,
            avoided_workers,
            calm,
        };
        let mut changes = self.placer.place(&scene, &self.weights);
        for (&task, _) in hung.iter().filter(|&(_, &is_culprit)| is_culprit) {
            if changes.iter().any(|it| matches!(it, Change::Assign(given, ..) if *given == task)) {
                tracing::warn!(?task, "replacing a task that hangs");
                changes.insert(0, self.hangs.blame(now, catalog, task));
            }
        }
        let settled = calm && changes.is_empty() && !self.placer.is_moving();
        self.place_at = (!settled).then_some(now + PLACE_AGAIN);
        self.catalog_writer.stage(changes);
    }

    fn send_news(&mut self, id: WorkerId) {
        let Some(held) = self.held.get(&id) else { return };
        let saved = self.assignment_index.saved();
        let version = saved.version;
        // Until its arrival is saved, what the roll says is meant for an earlier incarnation.
        if saved.workers.get(&id).is_some_and(|it| it.incarnation == held.incarnation)
            && let Some(duties) = self.assignment_index.news(id, held.version, &held.jobs)
        {
            // It may have been given a task, and must show at once that it is there to run it.
            if self.spares.remove(id) {
                self.liveness.expect_by(id, self.prompted + BEAT);
            }
            self.answer(id, Reply::Duties { version, duties });
        }
    }

    fn answer(&mut self, id: WorkerId, reply: Reply) {
        if let Some(held) = self.held.remove(&id) {
            self.replies.push_back((held.asker, reply));
        }
    }
}
