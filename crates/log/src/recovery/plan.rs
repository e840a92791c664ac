//! Working out from the nodes' surveys which shards have stopped, which log each would go on from,
//! and what that may lose. Equal surveys give equal plans.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use super::guests::KnownGuests;
use super::{
    KnownMoves, LogSurvey, LostMoves, Order, PlanId, Recovery, Survey, Survivor, is_stopped,
};
use crate::position::LogEnd;
use crate::{
    Command, DiskId, NodeId, Placement, ReplicaStatus, Role, ShardId, SliceRange, Stamp, Tag,
    Topology,
};

/// How far a recovery moves the term beyond every one that is known. The lost replicas may have held
/// more elections, and Kafka clients ignore a leader whose term is below one that they have seen.
pub const TERM_JUMP: u64 = 1000;
/// The nodes' clocks may be this far ahead of the operator's.
const MAX_CLOCK_LEAD_MS: u64 = 60_000;
/// After an outage, a shard believes clocks that are this far ahead.
const MAX_LOG_LEAD_MS: u64 = 86_400_000;

/// What it would take to have every shard serve again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Plan {
    /// The stopped shards that it restarts.
    pub shards: Vec<ShardPlan>,
    /// The shards in trouble that it leaves as they are.
    pub unplanned: Vec<UnplannedShard>,
    /// The slices that damage has taken from every replica of a running shard, and those that a stopped
    /// one's only survivor with a log had yet to copy. The latter are only a bound: see [`Plan::proven_losses`].
    pub lost_slices: BTreeMap<ShardId, Vec<SliceRange>>,
    /// What each replica that follows first has yet to copy.
    #[serde(skip)]
    uncopied: BTreeMap<(ShardId, NodeId), Vec<SliceRange>>,
    /// The moves that the replicas know of. The caller adds those of the catalog.
    #[serde(skip)]
    pub moves: KnownMoves,
    #[serde(skip)]
    guests: KnownGuests,
    /// The shards that serve, in a cluster whose format lets them be warned.
    #[serde(skip)]
    running: Vec<ShardId>,
    /// The shards that will serve once they have a leader, each with those from which it expects a move.
    #[serde(skip)]
    electing: BTreeMap<ShardId, BTreeSet<ShardId>>,
    /// What most of the nodes' clocks have reached.
    #[serde(skip)]
    wall_ms: u64,
    /// What at least half of them have reached.
    #[serde(skip)]
    half_wall_ms: u64,
    /// Just after all that these shards and the control shard have logged, and all earlier recoveries.
    #[serde(skip)]
    after_history_ms: u64,
    /// The time by which offsets must jump at least, whatever the clocks have shown since they last did.
    #[serde(skip)]
    least_jump_ms: u64,
}

/// How one stopped shard would go on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ShardPlan {
    /// The shard.
    pub shard: ShardId,
    /// The replica with the best log, be it a voter or a learner.
    pub source: Survivor,
    /// The other replicas that answer.
    pub others: Vec<Survivor>,
    /// The shard's nodes that do not answer, each with its disk if the best log names one.
    pub lost: Vec<(NodeId, Option<DiskId>)>,
    /// Whether entries beyond the end of the best log may have been acknowledged. If not, that log has
    /// them all, unless a survivor runs on an old copy of its disk, which no node can tell.
    pub may_lose_tail: bool,
    /// The entries of the best log that cannot be decoded, and would be skipped.
    pub undecodable: Vec<u64>,
    /// Whether the best log lacks older slices, which only the lost disks may have.
    pub is_damaged: bool,
    /// About when the best log's last entry was written, in Unix time.
    #[serde(skip)]
    pub end_ms: u64,
    /// See [`LogSurvey::compacted_arrivals`].
    #[serde(skip)]
    pub compacted_arrivals: BTreeMap<Tag, Stamp>,
    #[serde(skip)]
    highest_term: u64,
}

/// A shard that a plan does not help.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct UnplannedShard {
    /// The shard.
    pub shard: ShardId,
    /// Why not.
    pub obstacle: Obstacle,
    /// Its nodes that do not answer.
    pub silent: Vec<NodeId>,
}

/// Why a plan does not help a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Obstacle {
    /// No replica answers that it could go on from, not even an empty one.
    NoReplica,
    /// Its replicas are of different histories, or disagree about where it is. Only the operator can
    /// say which are right, by stopping the others.
    Disagreement,
    /// It runs, but every replica that answers is damaged, and a silent one may not be.
    Damage,
    /// It runs on nodes that do not answer, and those that do may lack some of its entries.
    SilentMajority,
}

/// A replica that answered.
#[derive(Clone, Copy)]
struct Answer<'a> {
    status: &'a ReplicaStatus,
    log: &'a LogSurvey,
}

impl Plan {
    /// Makes the plan. Every node that has no survey here is taken for lost.
    pub fn new(surveys: &[Survey]) -> Self {
        let Some(topology) = newest_topology(surveys) else { return Self::default() };
        let answering = BTreeSet::from_iter(surveys.iter().map(|it| it.status.id));
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        for survey in surveys {
            for (status, log) in survey.status.replicas.iter().zip(&survey.logs) {
                by_shard.entry(log.shard).or_default().push(Answer { status, log });
            }
        }

        let (moves, guests) = (KnownMoves::of(surveys), KnownGuests::of(surveys));
        let logs = surveys.iter().flat_map(|it| &it.logs);
        let uncopied = logs.map(|it| ((it.shard, it.survivor.node), it.uncopied.clone())).collect();
        let mut plan = Self { moves, guests, uncopied, ..Self::default() };
        let mut stopped = Vec::new();
        for (&shard, placement) in &topology.shards {
            let mut answers = by_shard.remove(&shard).unwrap_or_default();
            answers.sort_by_key(|it| {
                let node = it.log.survivor.node;
                (Reverse(it.rank()), placement.leaving.contains(&node), node)
            });
            let silent = Vec::from_iter(placement.holders().filter(|it| !answering.contains(it)));
            let statuses =
                Vec::from_iter(answers.iter().map(|it| (it.log.survivor.node, it.status)));
            // A node that the shard has left answers for it no more.
            let holds = |node| {
                placement.holders().any(|it| it == node) || statuses.iter().any(|it| it.0 == node)
            };
            let obstacle =
                if !is_stopped(&statuses, |node| answering.contains(&node) && holds(node)) {
                    plan.lost_slices.extend(lost_slices(&answers).map(|lost| (shard, lost)));
                    let dependence = find_dependence(&answers).filter(|_| !silent.is_empty());
                    if answers.iter().any(|it| it.status.role == Role::Leader) {
                        plan.running.extend((topology.format() >= 22).then_some(shard));
                    } else if dependence != Some(Obstacle::SilentMajority) {
                        let old_homes = answers.iter().flat_map(|it| &it.log.expects_from);
                        plan.electing.insert(shard, old_homes.copied().collect());
                    }
                    dependence
                } else if let Some(obstacle) = find_obstacle(&answers, placement) {
                    Some(obstacle)
                } else {
                    let (source, others) = (answers[0].log, &answers[1..]);
                    if !source.uncopied.is_empty()
                        && others.iter().all(|it| it.log.survivor.end.index == 0)
                    {
                        plan.lost_slices.insert(shard, source.uncopied.clone());
                    }
                    stopped.push((shard, answers, silent));
                    continue;
                };
            plan.unplanned.extend(obstacle.map(|obstacle| UnplannedShard {
                shard,
                obstacle,
                silent,
            }));
        }

        // A disk that one shard shows to be out of date is trusted in none.
        let has_lost =
            |it: &&Survey| it.was_rewound || it.status.replicas.iter().any(|it| it.has_lost);
        let mut outdated =
            BTreeSet::from_iter(surveys.iter().filter(has_lost).map(|it| it.status.id));
        for (shard, answers, _) in &stopped {
            // A node that is not a founder had entries when it got its vote.
            let voters = answers[0].log.groups.last().into_iter().flatten();
            let joined =
                Vec::from_iter(voters.filter(|it| !topology.shards[shard].founders.contains(it)));
            let empty = answers.iter().map(|it| it.log.survivor).filter(|it| it.end.index == 0);
            outdated.extend(empty.map(|it| it.node).filter(|node| joined.contains(&node)));
            if covers_every_majority(answers, &BTreeSet::new()) && lacks_commit_point(answers) {
                outdated.extend(answers.iter().map(|it| it.log.survivor.node));
            }
        }
        let plan_shard = |(shard, answers, silent): (_, Vec<_>, Vec<_>)| {
            ShardPlan::new(shard, &answers, &silent, &outdated)
        };
        plan.shards = stopped.into_iter().map(plan_shard).collect();
        ([plan.wall_ms, plan.half_wall_ms], plan.after_history_ms) =
            times_ms(surveys, &plan.shards);
        plan.least_jump_ms = least_jump_ms(surveys, topology).min(plan.after_history_ms);
        plan
    }

    /// Whether there is nothing to confirm.
    pub fn is_empty(&self) -> bool {
        self.shards.is_empty() && self.lost_slices.is_empty()
    }

    /// Changes if any surviving replica restarts, or its log or its disk changes. Carrying the plan out
    /// restarts them all, so no id is ever good twice.
    pub fn id(&self) -> PlanId {
        let bytes = crate::format::encode(self);
        PlanId(crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, &bytes))
    }

    /// The nodes whose disks it bans.
    pub fn lost_nodes(&self) -> BTreeSet<NodeId> {
        self.shards.iter().flat_map(|it| &it.lost).map(|&(node, _)| node).collect()
    }

    /// Whether it may lose acknowledged records although every survivor's disk is current.
    pub fn may_lose_records(&self) -> bool {
        let banned = self.lost_nodes();
        self.shards.iter().any(ShardPlan::may_lose_records)
            || self.unplanned.iter().flat_map(|it| &it.silent).any(|node| banned.contains(node))
            || !self.lost_slices.is_empty()
    }

    /// What to give up of this plan's slices, by a plan that was made after its rewrites. A recovered shard first
    /// looks for them on every surviving disk, and only what its leader then finds to be lost is given up.
    pub fn proven_losses(&self, later: &Self) -> BTreeMap<ShardId, Vec<SliceRange>> {
        let mut losses = later.lost_slices.clone();
        losses.retain(|&shard, ranges| {
            ranges.retain(|&range| self.names(shard, range));
            !ranges.is_empty() && later.shards.iter().all(|it| it.shard != shard)
        });
        losses
    }

    /// Whether, by such a plan, some of this one's slices have been neither found nor given up.
    pub fn is_salvaging(&self, later: &Self) -> bool {
        self.shards.iter().any(|&ShardPlan { shard, source, .. }| {
            let mut rest = later.uncopied.get(&(shard, source.node)).into_iter().flatten();
            rest.any(|&range| self.names(shard, range))
        })
    }

    fn names(&self, shard: ShardId, part: SliceRange) -> bool {
        let mut ranges = self.lost_slices.get(&shard).into_iter().flatten();
        ranges.any(|it| it.tag == part.tag && it.after <= part.after && part.through <= it.through)
    }

    /// The slices that it gives up at once, because running shards have proven them lost.
    pub fn damage(&self) -> BTreeMap<ShardId, Vec<SliceRange>> {
        self.proven_losses(self)
    }

    /// Lets the operator's clock decide if the nodes' are evenly divided. By a slow one, offsets could jump too little.
    pub fn consult_clock(&mut self, now_ms: u64) {
        self.wall_ms = self.wall_ms.max(now_ms.min(self.half_wall_ms));
    }

    /// How far the nodes' clocks are ahead of the operator's and of their own logs, if that forbids the plan.
    /// Offsets would jump by those clocks, and a later restore would give out lower ones.
    pub fn clocks_ahead_ms(&self, now_ms: u64) -> Option<u64> {
        let lead_ms = self.wall_ms.saturating_sub(now_ms.max(self.after_history_ms));
        (lead_ms > MAX_CLOCK_LEAD_MS && !self.shards.is_empty()).then_some(lead_ms)
    }

    /// What the running shards must be told before the plan is made again and carried out. A mover that has a
    /// seal which the recovery loses has then either been seen to deliver it, or never can. A shard that has no
    /// leader holds the recovery up only if such a mover may be on its way to it.
    pub fn warnings(&self) -> impl Iterator<Item = (ShardId, Command)> {
        let lossy =
            Vec::from_iter(self.shards.iter().filter(|it| it.may_lose_tail).map(|it| it.shard));
        let running = self.running.iter().filter(|_| !lossy.is_empty());
        let at_risk = self.electing.iter().filter(|it| lossy.iter().any(|old| it.1.contains(old)));
        let warned = Vec::from_iter(running.chain(at_risk.map(|it| it.0)));
        warned.into_iter().map(move |&shard| (shard, Command::DoubtSeals(lossy.clone())))
    }

    /// The time by which offsets jump. It must rise even if a power cut has set every clock back. But the log's time
    /// may be the wrong one, and a later restore would then give out lower offsets. So it counts only if the clocks are
    /// too far behind it to be right.
    fn jump_ms(&self) -> u64 {
        let is_recent = self.wall_ms.saturating_add(MAX_LOG_LEAD_MS) >= self.after_history_ms;
        self.wall_ms.max(if is_recent { self.least_jump_ms } else { self.after_history_ms })
    }

    /// The steps that restart the shards. Each must wait until its shard's [holds](ShardPlan::holds)
    /// are done.
    pub fn rewrites(&self) -> impl Iterator<Item = (NodeId, Order)> {
        let plan = self.id();
        self.shards.iter().map(move |shard| {
            let recovery = Recovery {
                shard: shard.shard,
                plan,
                at_ms: self.jump_ms(),
                term: shard.highest_term.saturating_add(TERM_JUMP),
                source: shard.source,
                others: shard.others.clone(),
                lost: shard.lost.clone(),
                accepts_loss: shard.may_lose_tail,
            };
            let lossy = self.shards.iter().filter(|it| it.may_lose_tail);
            let moves = LostMoves {
                departures: self.moves.departures(shard.shard),
                lossy_shards: lossy.map(|it| it.shard).collect(),
                guests: self.guests.at(shard.shard),
            };
            (shard.source.node, Order::Rewrite(recovery.into(), moves))
        })
    }
}

impl ShardPlan {
    /// `answers` begin with the best log.
    fn new(
        shard: ShardId,
        answers: &[Answer],
        silent: &[NodeId],
        outdated: &BTreeSet<NodeId>,
    ) -> Self {
        let Answer { status, log: best } = answers[0];
        let furthest_known =
            answers.iter().map(|it| it.log.furthest_known).fold(best.survivor.end, LogEnd::max);
        Self {
            shard,
            source: best.survivor,
            others: answers[1..].iter().map(|it| it.log.survivor).collect(),
            lost: silent.iter().map(|&node| (node, best.disks.of(node))).collect(),
            may_lose_tail: !covers_every_majority(answers, outdated)
                || lacks_commit_point(answers)
                || furthest_known > best.survivor.end,
            undecodable: best.undecodable.clone(),
            is_damaged: status.damaged > 0 || best.is_trimmed_ahead,
            end_ms: best.end_ms,
            compacted_arrivals: best.compacted_arrivals.iter().copied().collect(),
            highest_term: answers
                .iter()
                .map(|it| it.status.term)
                .fold(furthest_known.term, u64::max),
        }
    }

    /// Whether it may lose acknowledged records although every survivor's disk is current.
    pub fn may_lose_records(&self) -> bool {
        self.may_lose_tail || self.is_damaged || !self.undecodable.is_empty()
    }

    /// The first steps. Each must be done before the next is sent: while the source is held, no other
    /// survivor can finish a poll, so one that restarts after its own hold stays out of Raft.
    pub fn holds(&self) -> impl Iterator<Item = (NodeId, Order)> {
        let survivors = [&self.source].into_iter().chain(&self.others);
        survivors.map(|&survivor| (survivor.node, Order::Hold(self.shard, survivor)))
    }
}

impl Answer<'_> {
    fn rank(&self) -> impl Ord + use<> {
        let LogSurvey { is_usable, survivor, undecodable, furthest_known, .. } = self.log;
        let flaws = (undecodable.len(), self.status.damaged > 0, *furthest_known > survivor.end);
        (*is_usable, survivor.end, Reverse(flaws))
    }
}

/// The newest topology of the history that most nodes are of.
fn newest_topology(surveys: &[Survey]) -> Option<&Topology> {
    let all = surveys.iter().map(|it| &it.topology);
    let backers = |own: &Topology| all.clone().filter(|it| !it.conflicts_with(own)).count();
    all.clone().max_by_key(|it| (backers(it), it.version))
}

/// The times that most clocks and half of them have reached, and one just after all that was logged or recovered.
fn times_ms(surveys: &[Survey], stopped: &[ShardPlan]) -> ([u64; 2], u64) {
    let mut clocks = Vec::from_iter(surveys.iter().map(|it| it.wall_ms));
    clocks.sort_unstable();
    let earlier = surveys.iter().flat_map(|it| &it.recoveries).map(|it| it.at_ms);
    // Another shard may have been created while the clocks were ahead, and must not vouch for them.
    let counts = |shard| shard == ShardId::CONTROL || stopped.iter().any(|it| it.shard == shard);
    let logs = surveys.iter().flat_map(|it| &it.logs).filter(|it| counts(it.shard));
    let logged = logs.map(|it| it.logged_ms);
    let medians = [clocks.len() - 1, clocks.len()].map(|it| clocks[it / 2]);
    (medians, earlier.chain(logged).max().unwrap_or(0).saturating_add(1))
}

/// A time beyond every earlier jump and all offsets since. Every shard counts, because tags take their offsets along
/// when they move. Offsets that have never jumped are far below those of any recent time.
fn least_jump_ms(surveys: &[Survey], topology: &Topology) -> u64 {
    let recoveries = surveys.iter().flat_map(|it| &it.recoveries);
    let after_last = recoveries.map(|it| it.at_ms.saturating_add(1)).max();
    if after_last.is_none() && topology.shards.values().all(|it| it.offset_floor == 0) {
        return 0;
    }
    let logs = surveys.iter().flat_map(|it| &it.logs);
    logs.map(|it| it.offset_bound_ms.unwrap_or(u64::MAX)).fold(after_last.unwrap_or(0), u64::max)
}

fn lost_slices(answers: &[Answer]) -> Option<Vec<SliceRange>> {
    let replicas = answers.iter().map(|it| it.status);
    let leader = replicas.filter(|it| it.role == Role::Leader).max_by_key(|it| it.term)?;
    (!leader.lost.is_empty()).then(|| leader.lost.clone())
}

fn find_obstacle(answers: &[Answer], placement: &Placement) -> Option<Obstacle> {
    // A node that has yet to hear that the shard has left it would delete its replica when it does.
    let disagrees = |it: &Answer| {
        !it.status.conflicts_with.is_empty()
            || placement.holders().all(|holder| holder != it.log.survivor.node)
    };
    if answers.first().is_none_or(|best| !best.log.is_usable) {
        Some(Obstacle::NoReplica)
    } else {
        answers.iter().any(disagrees).then_some(Obstacle::Disagreement)
    }
}

/// Why a shard that has not stopped would lose records with its silent nodes, if it would.
fn find_dependence(answers: &[Answer]) -> Option<Obstacle> {
    let has_leader = answers.iter().any(|it| it.status.role == Role::Leader);
    if !has_leader && !covers_every_majority(answers, &BTreeSet::new()) {
        Some(Obstacle::SilentMajority)
    } else {
        answers.iter().all(|it| it.status.damaged > 0).then_some(Obstacle::Damage)
    }
}

/// Whether each majority of the voters includes a survivor that knows of nothing that it has lost. The
/// best log then has every committed entry, including any that changed the voters. An empty log proves
/// nothing: its node may have left the shard, deleted its replica, and been asked back.
fn covers_every_majority(answers: &[Answer], outdated: &BTreeSet<NodeId>) -> bool {
    let best = answers[0].log;
    let is_trusted = |node: &&NodeId| {
        let answer = answers.iter().find(|it| it.log.survivor.node == **node);
        answer.filter(|_| !outdated.contains(node)).is_some_and(|Answer { status, log }| {
            log.is_usable
                && log.survivor.end.index > 0
                && !status.has_lost
                && best.disks.counts(**node, log.survivor.disk)
        })
    };
    best.groups.iter().all(|group| 2 * group.iter().filter(is_trusted).count() >= group.len())
}

fn lacks_commit_point(answers: &[Answer]) -> bool {
    let best = answers[0].log;
    let mut commit_points = answers.iter().filter_map(|it| it.status.milestone);
    best.lacks_commit_point || commit_points.any(|it| it.end > best.survivor.end)
}
