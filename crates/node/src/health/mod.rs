//! Whether a node that is alive is also fit to lead, judged against its peers.
//!
//! Each node measures its own `HealthReport`, and every message to a peer carries them. A node is *sick*
//! while one of them is far worse than at most of its peers, and for a while after. So when all are
//! slow, none is sick. A sick node hands over what it leads, and no commit waits for it.
//! Only a minority can be spared, so one that has recovered makes way for a peer that is worse now.
//! A node that is very busy is not found sick for its syncs or its packets. It is if its host withholds
//! CPU time, and its commits are far slower than its peers'.
//! So is one that is [often kept from running](tagline_log::pauses), for whatever reason, and one
//! whose messages take far longer there and back.
//! A node whose disk hangs is of no use as a leader, so it gives way whoever else is sick.
//!
//! A node can also look well and still stall whenever it leads. So one that loses a lead against its
//! will is put *on probation*: it keeps what else it leads, but is handed nothing back.
//!
//! Both last longer with each setback in a row. A restart or a long calm clears the record. A wrong
//! judgement costs a change of leader, and nothing that is promised depends on it.

mod commit_time;
mod load;
mod packet_loss;
mod pauses;
mod round_trips;
mod sync_time;

#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};
use tagline_log::pauses::{absence, can_spare_another, is_slow_alone};
use tagline_log::{NodeId, Symptom, TICK};
use tagline_store::StoreReadId;

use self::commit_time::CommitTime;
use self::load::Load;
use self::packet_loss::{LOSSY_PER_MILLE, PacketLoss};
use self::pauses::Pauses;
use self::round_trips::{RoundTrips, SLOW_ROUND_TRIP_MS};
use self::sync_time::SyncTime;

/// A node takes its vitals, and judges them, this often.
pub const PERIOD_TICKS: u64 = 10;
/// A peer's vitals count for this long.
pub(crate) const FRESH_TICKS: u64 = 100;
/// A vital is bad if it is so many times the peers' median, and not below its floor.
const TIMES_WORSE: u32 = 3;
/// The same if the median is not below the floor either. When all are bad, each is the worst in turn,
/// and only one that has all but stopped should give way.
const TIMES_WORSE_AMONG_BAD: u32 = 30;
/// The same for a sync that may never end, beside peers whose syncs are slow but do end.
const TIMES_WORSE_IF_HUNG: u16 = 2;
/// If every disk is slow, each may go for seconds without ending a sync, so a hang must last this long.
const HUNG_AMONG_SLOW_MS: u16 = 10_000;
const SLOW_SYNC_MS: u16 = 8;
/// The floor on a machine that is short of CPU while its peers' are not. A sync's time includes the
/// waits for a core, and on small machines it is the lead that fills them, wherever it goes.
const CPU_BOUND_SLOW_SYNC_MS: u16 = 100;
/// A leader whose commits take this long fills its producers' buffers, and so delays the other leaders' input too.
const SLOW_COMMIT_MS: u16 = 100;
/// The host is blamed for them if it withholds this much of the CPU time that the machine asks for.
const STARVED_PERCENT: u16 = 10;
/// It is blamed for slow syncs also among starved peers, if it withholds so much more than theirs do.
const MORE_STARVED_PERCENT: u16 = 15;
/// Where hosts are that busy, any machine has slow spells. So the absence grows only for so many setbacks.
const MOST_STARVED_SETBACKS: usize = 3;
/// They must have been slow for so many periods, because a burst or a takeover slows them too.
const STARVED_PERIODS: u8 = 15;
/// A node that leads nothing cannot tell whether it would still be slow, and finding out delays
/// everybody's events for seconds. So it waits this long for each setback in a row.
const STARVED_PENALTY_TICKS: u64 = 12_000;
/// Links must have been slow for so many periods. A very busy node's queues may be of a burst, so it waits longer.
const SLOW_LINK_PERIODS: u8 = 8;
const BUSY_SLOW_LINK_PERIODS: u8 = 60;
/// Readers who have waited out so many whole periods would be far better served by a peer.
const CRAWLING_PERIODS: u32 = 15;
/// A read that has been the oldest for so many periods is taken to hang.
const HUNG_READ_PERIODS: u32 = 25;
/// A bad period adds to a symptom's score, and a good one takes one off. This much means sickness.
const SICK_SCORE: u8 = 6;
/// How long each setback in a row is held against the node. The last is repeated.
const PENALTY_TICKS: [u64; 5] = [0, 400, 800, 1600, 3200];
/// Setbacks that are this close have one cause, as when a stalled node loses all its leads.
const EPISODE_TICKS: u64 = 100;
/// The record is cleared this long after the last penalty has ended.
const CALM_TICKS: u64 = 3000;

/// How fit a node is to lead, best first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Fitness {
    #[default]
    Fit,
    OnProbation,
    Sick,
}

/// How a node's own clients fare, apart from those that speak the log's protocol.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientContact {
    /// None has asked for anything lately.
    #[default]
    Idle,
    /// Requests are coming.
    Serving,
    /// An answer could not be delivered, and no request has come since.
    Lost,
}

/// What a node tells its peers of its health.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HealthReport {
    /// The worse of the last two periods, because the nodes' periods do not begin together.
    sync_ms: u16,
    /// It falls slowly, lest a lull by chance make a peer look worse than this node.
    loss_per_mille: u16,
    clients: ClientContact,
    pub fitness: Fitness,
    /// The most that the loss may be, given how few packets were seen. None if no link is busy.
    most_loss_per_mille: Option<u16>,
    /// Set if it is sick only for its clients' sake. Commits can then count on it as on any other.
    is_only_unreachable: bool,
    pub has_hung_read: bool,
    /// Whether its machine is small, and has no CPU to spare.
    pub is_cpu_bound: bool,
    /// How much of the CPU time that its machine asks for is withheld by the host.
    pub withheld_cpu_percent: u16,
    /// The mean commit of the shards that it leads.
    commit_ms: u16,
    /// Its [`PauseMeter`](tagline_log::pauses::PauseMeter)'s reading.
    #[serde(with = "tagline_log::FieldSince::<22>")]
    pub paused_ms: u16,
    /// Of the better half of its links.
    #[serde(with = "tagline_log::FieldSince::<22>")]
    round_trip_ms: u16,
    /// Whether it is about to stop, and so must not be handed any lead.
    #[serde(with = "tagline_log::FieldSince::<23>")]
    pub is_stopping: bool,
}

/// For how long a node stays sick after its symptom was last seen.
enum Penalty {
    /// For a fault that shows whether or not the node leads.
    Brief,
    /// An [`absence`] that grows for at most so many setbacks.
    Absence(usize),
    Starved,
}

#[derive(Default)]
pub(crate) struct Health {
    pub sync_time: SyncTime,
    pub packet_loss: PacketLoss,
    pub commit_time: CommitTime,
    pub load: Load,
    pub pauses: Pauses,
    pub round_trips: RoundTrips,
    pub clients: ClientContact,
    pub vitals: HealthReport,
    /// The peer whose link loses packets, while it is not known which end is to blame.
    pub suspect: Option<NodeId>,
    /// The same for a link that is slow.
    pub slow_suspect: Option<NodeId>,
    last_sync_ms: u16,
    /// The oldest read that has not ended, and for how many periods it has been that.
    oldest_read: Option<(StoreReadId, u32)>,
    /// Each period in which the oldest read does not end adds one, and each without reads takes one off.
    waited_periods: u32,
    /// Each period in which it seems starved adds one, and any other takes one off.
    starved_periods: u8,
    /// For how many periods in a row its links have been far slower than its peers'.
    slow_link_periods: u8,
    /// One for each kind of symptom.
    scores: [u8; 4],
    /// For how many periods in a row the node has shown no symptom while its peers were far worse.
    better_periods: u8,
    /// Set while the node is sick.
    pub symptom: Option<Symptom>,
    setbacks: usize,
    episode_until_tick: u64,
    penalty_until_tick: u64,
}

impl Health {
    pub fn is_sick(&self) -> bool {
        self.symptom.is_some()
    }

    /// Whether it is sick, and no use waiting for its disk.
    pub fn is_stalled(&self) -> bool {
        self.is_sick() && self.sync_time.is_stalled()
    }

    /// Whether it is sick, and any replica that keeps up would make a better leader.
    pub fn is_hung(&self) -> bool {
        self.symptom == Some(Symptom::SlowDisk) && self.is_disk_hung()
    }

    /// Whether it is sick, and its slow disk is keeping a reader waiting.
    pub fn is_crawling(&self) -> bool {
        self.symptom == Some(Symptom::SlowDisk) && self.waited_periods == CRAWLING_PERIODS
    }

    /// How much longer than usual its proposals may take to commit, if it has lately seemed starved.
    pub fn commit_delay_ticks(&self) -> u64 {
        let ticks = 2 * u64::from(self.vitals.commit_ms) / TICK.as_millis() as u64;
        if self.starved_periods > 0 { ticks } else { 0 }
    }

    fn is_disk_hung(&self) -> bool {
        self.sync_time.is_hung() || self.vitals.has_hung_read
    }

    /// Takes the oldest read that the store has yet to answer. Call it once in each period.
    pub fn note_oldest_read(&mut self, ticket: Option<StoreReadId>) {
        let same = self.oldest_read.filter(|&(known, _)| Some(known) == ticket);
        let periods = same.map_or(0, |(_, periods)| periods.saturating_add(1));
        self.oldest_read = ticket.map(|ticket| (ticket, periods));
        self.waited_periods = match ticket {
            Some(_) => CRAWLING_PERIODS.min(self.waited_periods + u32::from(periods > 0)),
            None => self.waited_periods.saturating_sub(1),
        };
        self.vitals.has_hung_read = periods >= HUNG_READ_PERIODS;
    }

    /// Takes the vitals of the period that has ended, and compares them with those of `peers`.
    pub fn end_period(&mut self, tick: u64, peers: &[HealthReport]) {
        let sync_ms = self.sync_time.end_period();
        let was_lossy = self.symptom == Some(Symptom::LossyLinks);
        let loss = self.packet_loss.end_period(was_lossy);
        if let Some(latest_ms) = sync_ms {
            let previous_ms = std::mem::replace(&mut self.last_sync_ms, latest_ms);
            self.vitals.sync_ms = latest_ms.max(previous_ms);
        }
        let faded = self.vitals.loss_per_mille - self.vitals.loss_per_mille.div_ceil(20);
        self.vitals.loss_per_mille = loss.per_mille.max(faded);
        (self.vitals.most_loss_per_mille, self.suspect) = (loss.most_per_mille, loss.suspect);
        self.vitals.clients = self.clients;

        // One that is sick already may be busy only with catching up.
        let is_excused = self.load.is_busy() && !self.is_sick();
        let is_worse = |own: u16, floor: u16, vital: fn(&HealthReport) -> u16| {
            !is_excused && is_far_worse(own, median(peers, vital), floor)
        };
        let is_busier =
            self.vitals.is_cpu_bound && median(peers, |peer| peer.is_cpu_bound.into()) == 0;
        let fastest_ms = peers.iter().map(|peer| peer.sync_ms).min().unwrap_or(u16::MAX);
        let hangs_alone = !is_excused
            && (is_far_worse(self.vitals.sync_ms, fastest_ms, SLOW_SYNC_MS)
                || self.vitals.sync_ms >= HUNG_AMONG_SLOW_MS)
            && self.sync_time.is_hung()
            && self.vitals.sync_ms / TIMES_WORSE_IF_HUNG >= median(peers, |peer| peer.sync_ms);
        let is_slow = sync_ms
            .filter(|&own_ms| !is_busier || own_ms >= CPU_BOUND_SLOW_SYNC_MS)
            .is_some_and(|own_ms| is_worse(own_ms, SLOW_SYNC_MS, |peer| peer.sync_ms))
            || hangs_alone
            || self.vitals.has_hung_read && median(peers, |peer| peer.has_hung_read.into()) == 0;
        // A few losses may be chance, but they are enough to show that known loss goes on.
        let is_lossy = (loss.is_certain || was_lossy)
            && is_worse(loss.per_mille, LOSSY_PER_MILLE, |peer| peer.loss_per_mille);
        // If no peer is serving, it is the clients that have gone.
        let is_unreachable = self.clients == ClientContact::Lost
            && median(peers, |peer| (peer.clients == ClientContact::Lost).into()) == 0
            && peers.iter().any(|peer| peer.clients == ClientContact::Serving);
        let is_stuck = self.sync_time.is_stalled() || self.vitals.has_hung_read;
        // Starvation comes first, since it also slows syncs and loses packets.
        let findings = [
            (Symptom::StarvedOfCpu, self.is_starved(peers, is_slow), 1),
            (Symptom::SlowDisk, is_slow, if is_stuck { 2 } else { 1 }),
            (Symptom::LossyLinks, is_lossy, 1),
            (Symptom::UnreachableByClients, is_unreachable, 2),
        ];
        // Peers that seem to lose less may have been lucky, or may have nothing to go by.
        let peers_most = median_of(peers.iter().filter_map(|peer| peer.most_loss_per_mille));
        let are_peers_sound =
            was_lossy || u32::from(loss.per_mille) >= TIMES_WORSE * u32::from(peers_most);
        // Without a majority of peers that are well, commits need this node whoever leads.
        let can_be_spared =
            median(peers, |it| (it.fitness == Fitness::Sick && !it.is_only_unreachable).into())
                == 0;
        let is_hung = self.is_disk_hung();
        let mut found = None;
        for (score, (symptom, is_bad, weight)) in self.scores.iter_mut().zip(findings) {
            *score = if is_bad { SICK_SCORE.min(*score + weight) } else { score.saturating_sub(1) };
            let gives_way = match symptom {
                Symptom::SlowDisk => can_be_spared || is_hung,
                Symptom::LossyLinks => can_be_spared && are_peers_sound,
                Symptom::UnreachableByClients => true,
                // Whoever takes over gets busier, so there must be no chain of handovers.
                Symptom::StarvedOfCpu | Symptom::SlowLinks(_) => {
                    !is_hung && peers.iter().all(|peer| peer.fitness != Fitness::Sick)
                }
            };
            found = found.or((*score == SICK_SCORE && gives_way).then_some(symptom));
        }
        let is_better = |floor: u16, vital: fn(&HealthReport) -> u16| {
            !peers.is_empty() && is_far_worse(median(peers, vital), vital(&self.vitals), floor)
        };
        let is_better = self.scores == [0; 4]
            && (is_better(SLOW_SYNC_MS, |node| node.sync_ms)
                || is_better(LOSSY_PER_MILLE, |node| node.loss_per_mille));
        self.better_periods = if is_better { self.better_periods.saturating_add(1) } else { 0 };
        let slow_links = self.slow_links(peers, sync_ms.is_some(), can_be_spared);
        let (found, penalty) = match found.or(slow_links) {
            _ if self.is_paused(peers) => {
                (Some(Symptom::StarvedOfCpu), Penalty::Absence(usize::MAX))
            }
            Some(Symptom::SlowDisk) if self.is_host_to_blame(peers) => {
                (Some(Symptom::StarvedOfCpu), Penalty::Absence(MOST_STARVED_SETBACKS))
            }
            found @ Some(Symptom::StarvedOfCpu) => (found, Penalty::Starved),
            found @ Some(Symptom::SlowLinks(_)) => (found, Penalty::Absence(usize::MAX)),
            found => (found, Penalty::Brief),
        };
        self.conclude(tick, found, penalty);
    }

    /// Whether its syncs seem slow because the threads that make them wait for the host. They then seem
    /// well as soon as it leads nothing, and its tasks are as slow as its commits.
    fn is_host_to_blame(&self, peers: &[HealthReport]) -> bool {
        let usual_percent = median(peers, |peer| peer.withheld_cpu_percent);
        self.vitals.withheld_cpu_percent >= usual_percent.saturating_add(MORE_STARVED_PERCENT)
            && !self.vitals.is_cpu_bound
            && !self.is_disk_hung()
            && (self.symptom == Some(Symptom::StarvedOfCpu) || can_take_over(peers))
    }

    /// The symptom, if its links have long been far slower than its peers', and nothing else explains that.
    fn slow_links(
        &mut self,
        peers: &[HealthReport],
        is_in_use: bool,
        can_be_spared: bool,
    ) -> Option<Symptom> {
        let reading = self.round_trips.end_period();
        self.vitals.round_trip_ms = reading.round_trip_ms;
        self.slow_suspect = reading.suspect.filter(|_| is_in_use);
        let known = self.symptom.filter(|it| matches!(it, Symptom::SlowLinks(_)));
        let usual_ms = median(peers, |peer| peer.round_trip_ms);
        let is_slow = (reading.is_own || known.is_some())
            && is_far_worse(reading.round_trip_ms, usual_ms, SLOW_ROUND_TRIP_MS);
        self.slow_link_periods = if is_slow { self.slow_link_periods.saturating_add(1) } else { 0 };
        if self.is_sick() {
            return known.filter(|_| is_slow);
        }
        let periods = if self.load.is_busy() { BUSY_SLOW_LINK_PERIODS } else { SLOW_LINK_PERIODS };
        (self.slow_link_periods >= periods && can_be_spared)
            .then_some(Symptom::SlowLinks(reading.round_trip_ms))
    }

    /// Whether it is kept from running far more than its peers, and they can take over.
    fn is_paused(&self, peers: &[HealthReport]) -> bool {
        is_slow_alone(self.vitals.paused_ms, peers.iter().map(|peer| peer.paused_ms))
            && can_take_over(peers)
            && !self.is_disk_hung()
    }

    /// Whether it loses far more CPU time than its peers, and its syncs or commits have long been far slower.
    /// A small machine that is full does not count, since hosts withhold time from whichever of those leads.
    fn is_starved(&mut self, peers: &[HealthReport], has_slow_syncs: bool) -> bool {
        self.vitals.commit_ms = self.commit_time.end_period();
        let is_worse = |floor: u16, vital: fn(&HealthReport) -> u16| {
            is_far_worse(vital(&self.vitals), median(peers, vital), floor)
        };
        let is_slow = !self.vitals.is_cpu_bound
            && is_worse(STARVED_PERCENT, |node| node.withheld_cpu_percent)
            && (has_slow_syncs || is_worse(SLOW_COMMIT_MS, |node| node.commit_ms));
        self.starved_periods = match is_slow {
            true => STARVED_PERIODS.min(self.starved_periods + 1),
            false => self.starved_periods.saturating_sub(1),
        };
        self.starved_periods == STARVED_PERIODS
    }

    /// Notes that the node has lost a lead that it was not handing over.
    pub fn note_lost_lead(&mut self, tick: u64) {
        self.note_setback(tick);
        self.extend_penalty(tick, 0);
    }

    fn conclude(&mut self, tick: u64, found: Option<Symptom>, penalty: Penalty) {
        if let Some(symptom) = found {
            // A starved node's syncs stay slow by turns, and the host's share varies.
            let is_known = symptom == Symptom::SlowDisk
                && self.symptom == Some(Symptom::StarvedOfCpu)
                && !self.is_disk_hung();
            if !is_known && self.symptom.replace(symptom).is_none() {
                tracing::warn!(%symptom, "this node is sick, and hands over what it leads");
                self.note_setback(tick);
            }
            let least_ticks = match penalty {
                Penalty::Brief => PENALTY_TICKS[1],
                Penalty::Absence(most) => {
                    absence(self.setbacks.min(most) as u32).div_duration_f64(TICK) as u64
                }
                Penalty::Starved => STARVED_PENALTY_TICKS * self.setbacks as u64,
            };
            self.extend_penalty(tick, least_ticks);
        } else if (tick >= self.penalty_until_tick || self.better_periods >= SICK_SCORE)
            && self.symptom.take().is_some()
        {
            tracing::info!("this node is well again");
        }
        self.vitals.is_only_unreachable = self.symptom == Some(Symptom::UnreachableByClients);
        self.vitals.fitness = match self.symptom {
            Some(_) => Fitness::Sick,
            None if tick < self.penalty_until_tick => Fitness::OnProbation,
            None => Fitness::Fit,
        };
    }

    fn note_setback(&mut self, tick: u64) {
        if tick >= self.penalty_until_tick + CALM_TICKS {
            self.setbacks = 0;
        }
        if tick >= self.episode_until_tick {
            self.setbacks = PENALTY_TICKS.len().min(self.setbacks + 1);
            self.episode_until_tick = tick + EPISODE_TICKS;
        }
    }

    fn extend_penalty(&mut self, tick: u64, least_ticks: u64) {
        let ticks = PENALTY_TICKS[self.setbacks.saturating_sub(1)].max(least_ticks);
        self.penalty_until_tick = self.penalty_until_tick.max(tick + ticks);
    }
}

/// Whether few enough of them are sick for the rest to take one more node's work.
fn can_take_over(peers: &[HealthReport]) -> bool {
    let sick = peers.iter().filter(|peer| peer.fitness == Fitness::Sick).count();
    can_spare_another(sick, peers.len() + 1)
}

fn is_far_worse(vital: u16, usual: u16, floor: u16) -> bool {
    let times = if usual < floor { TIMES_WORSE } else { TIMES_WORSE_AMONG_BAD };
    vital >= floor && u32::from(vital) >= times * u32::from(usual)
}

/// The value that over half of the peers are at or below. Of two peers, that is the worse one's.
fn median(peers: &[HealthReport], vital: fn(&HealthReport) -> u16) -> u16 {
    median_of(peers.iter().map(vital))
}

fn median_of(values: impl Iterator<Item = u16>) -> u16 {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.get(values.len() / 2).copied().unwrap_or(u16::MAX)
}
