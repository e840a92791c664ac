//! Whether a node that is alive is also fit to lead, judged against its peers.
//!
//! Each node measures its own `HealthReport`, and every message to a peer carries them. A node is *sick* once
//! one of them has been far worse than at most of its peers for long enough (`diagnosis.rs`). So when all are slow,
//! none is sick. A sick node hands over what it leads, and no commit waits for it.
//!
//! One rule says for how long, whatever the symptom: until it has shown none for an [`absence`], which grows with
//! each relapse. But only a few nodes can be spared, so one that has recovered makes way for peers that are worse now.
//!
//! A node can also look well and still stall whenever it leads. So one that loses a lead against its
//! will is put *on probation*: it keeps what else it leads, but is handed nothing back.
//!
//! A restart or a long calm clears the record. A wrong judgement costs a change of leader, and nothing that is
//! promised depends on it.

mod commit_time;
mod diagnosis;
mod load;
mod neighbourhood;
mod packet_loss;
mod pauses;
mod probation;
mod round_trips;
mod sync_time;

#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};
use tagline_log::pauses::absence;
use tagline_log::{NodeId, Symptom, TICK};
use tagline_store::StoreReadId;

use self::commit_time::CommitTime;
use self::diagnosis::Evidence;
use self::load::Load;
use self::neighbourhood::Neighbourhood;
use self::packet_loss::PacketLoss;
use self::pauses::Pauses;
use self::probation::Probation;
use self::round_trips::RoundTrips;
use self::sync_time::SyncTime;

/// A node takes its vitals, and judges them, this often.
pub const PERIOD_TICKS: u64 = 10;
/// A peer's vitals count for this long.
pub(crate) const FRESH_TICKS: u64 = 100;
/// Readers who have waited out so many whole periods would be far better served by a peer.
const CRAWLING_PERIODS: u32 = 15;
/// A read that has been the oldest for so many periods is taken to hang.
const HUNG_READ_PERIODS: u32 = 25;
/// Sickness is no relapse if the node has been well for this long.
const CALM_TICKS: u64 = 6000;
/// `tagline wait` fails while a node is out for lost clients, so that absence stops growing at half a minute.
const MOST_TIMES_UNREACHABLE: u32 = 2;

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
    /// See [`Neighbourhood::end_period`].
    #[serde(with = "tagline_log::FieldSince::<23>")]
    neighbourhood: (u64, u64),
}

impl HealthReport {
    /// Whether it has given way, and commits do not count on it.
    fn is_out(&self) -> bool {
        self.fitness == Fitness::Sick && !self.is_only_unreachable
    }
}

#[derive(Default)]
pub(crate) struct Health {
    pub sync_time: SyncTime,
    pub packet_loss: PacketLoss,
    pub commit_time: CommitTime,
    pub load: Load,
    pub pauses: Pauses,
    pub round_trips: RoundTrips,
    pub neighbourhood: Neighbourhood,
    pub clients: ClientContact,
    /// The verdict of the [check of its port](crate::port_check).
    pub takes_no_connections: bool,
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
    evidence: Evidence,
    /// Set while the node is sick.
    pub symptom: Option<Symptom>,
    /// The last symptom other than lost clients, and when the absence for that ends.
    slowness: Option<(Symptom, u64)>,
    /// How often it has fallen sick without a calm in between.
    times_sick: u32,
    sick_until_tick: u64,
    probation: Probation,
}

impl Health {
    pub fn is_sick(&self) -> bool {
        self.symptom.is_some()
    }

    /// The symptom that it would name, if clients could reach it.
    pub fn hidden_slowness(&self) -> Option<Symptom> {
        let is_hidden = self.symptom == Some(Symptom::UnreachableByClients);
        self.slowness.filter(|_| is_hidden).map(|(symptom, _)| symptom)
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
        if self.evidence.has_seemed_starved() { ticks } else { 0 }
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
        let loss = self.packet_loss.end_period(self.symptom == Some(Symptom::LossyLinks));
        let links = self.round_trips.end_period();
        if let Some(latest_ms) = sync_ms {
            let previous_ms = std::mem::replace(&mut self.last_sync_ms, latest_ms);
            self.vitals.sync_ms = latest_ms.max(previous_ms);
        }
        let faded = self.vitals.loss_per_mille - self.vitals.loss_per_mille.div_ceil(20);
        self.vitals.loss_per_mille = loss.per_mille.max(faded);
        (self.vitals.most_loss_per_mille, self.suspect) = (loss.most_per_mille, loss.suspect);
        self.vitals.round_trip_ms = links.round_trip_ms;
        self.slow_suspect = links.suspect.filter(|_| sync_ms.is_some());
        self.vitals.commit_ms = self.commit_time.end_period();
        self.vitals.clients = self.clients;
        self.vitals.neighbourhood = self.neighbourhood.end_period(tick);

        let found = self.diagnose(sync_ms, &loss, links.is_own, peers);
        self.conclude(tick, found);
    }

    /// Notes that the node has lost a lead that it was not handing over.
    pub fn note_lost_lead(&mut self, tick: u64) {
        self.probation.note_lost_lead(tick);
    }

    fn conclude(&mut self, tick: u64, found: Option<Symptom>) {
        if let Some(symptom) = found {
            if self.symptom.replace(symptom).is_none() {
                let is_relapse = tick < self.sick_until_tick + CALM_TICKS;
                self.times_sick = if is_relapse { self.times_sick.saturating_add(1) } else { 1 };
                tracing::warn!(%symptom, times = self.times_sick, "this node is sick, and hands over what it leads");
            }
            let is_unreachable = symptom == Symptom::UnreachableByClients;
            let most_times = if is_unreachable { MOST_TIMES_UNREACHABLE } else { u32::MAX };
            self.sick_until_tick =
                tick + absence(self.times_sick.min(most_times)).div_duration_f64(TICK) as u64;
        } else if (tick >= self.sick_until_tick || self.evidence.are_peers_worse())
            && self.symptom.take().is_some()
        {
            tracing::info!("this node is well again");
            if std::mem::replace(&mut self.sick_until_tick, tick) > tick {
                self.probation.begin(tick);
            }
        }
        self.slowness.take_if(|&mut (_, until_tick)| tick >= until_tick || self.symptom.is_none());
        if let Some(slowness) = self.evidence.slowness {
            self.slowness = Some((slowness, self.sick_until_tick));
        }
        self.vitals.is_only_unreachable =
            self.symptom == Some(Symptom::UnreachableByClients) && self.evidence.slowness.is_none();
        self.vitals.fitness = match self.symptom {
            Some(_) => Fitness::Sick,
            None if self.probation.lasts_at(tick) => Fitness::OnProbation,
            None => Fitness::Fit,
        };
    }
}
