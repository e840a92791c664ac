//! The signs of sickness, how long each must last, and how many nodes may give way for it.
//!
//! A node that is very busy is not found sick for its syncs or its packets alone. Where other nodes have slow spells
//! too, a spell of its own says little, and must last for seconds.

use tagline_log::Symptom;
use tagline_log::pauses::{can_spare_another, is_slow_alone};

use super::neighbourhood::Neighbourhood;
use super::packet_loss::{LOSSY_PER_MILLE, Loss};
use super::round_trips::SLOW_ROUND_TRIP_MS;
use super::{ClientContact, Fitness, Health, HealthReport};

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
/// The host is blamed for slow syncs or commits if it withholds so much more of the CPU time than the peers' hosts do.
const STARVED_PERCENT: u16 = 10;
/// A starved node seems well as soon as it leads nothing. So it stays out for as long as its host withholds this much,
const STILL_STARVED_PERCENT: u16 = 30;
/// or for so many periods if its host is merely to blame. Each try moves its tasks twice.
const STILL_BLAMED_PERIODS: u32 = 1000;
/// A host that withholds this much sets the tail of every second, although commits take only twice as long as the
/// peers' do. The worst of a dozen calm hosts withholds nearly as much, and more for some seconds.
const BADLY_STARVED_PERCENT: u16 = 45;
const BADLY_STARVED_COMMIT_MS: u16 = 6;
const NOISY_HOSTS: usize = 3;
/// What is left of a peer's slow spell after each period. It halves in seven seconds.
const SPELL_DECAY: f32 = 0.99;

/// How many periods it takes of a sign that chance does not explain. A stalled disk and lost clients take half of that.
const PLAIN_PERIODS: u8 = 6;
/// Of starvation. A burst or a takeover also slows commits.
const STARVED_PERIODS: u8 = 21;
/// Of starvation that only doubles commits.
const BADLY_STARVED_PERIODS: u8 = 100;
/// Of syncs that are no slower than other nodes' have lately been.
const SPELL_PERIODS: u8 = 50;
/// Of slow links. A very busy node's queues may be of a burst, so it waits longer.
const SLOW_LINK_PERIODS: u8 = 8;
const BUSY_SLOW_LINK_PERIODS: u8 = 60;

/// Each period with a sign adds one, and each without takes one off.
#[derive(Clone, Copy, Default)]
struct Score(u8);

impl Score {
    /// Says whether the sign has now lasted for so many periods.
    fn count(&mut self, is_seen: bool, periods: u8) -> bool {
        self.0 = periods.min(if is_seen { self.0 + 1 } else { self.0.saturating_sub(1) });
        is_seen && self.0 == periods
    }
}

#[derive(Default)]
pub(super) struct Evidence {
    starved: Score,
    badly_starved: Score,
    /// For how many periods in a row the node has been out for starvation.
    starved_periods: u32,
    slowest_syncs: Score,
    slowest_for_long: Score,
    slow_syncs: Score,
    loss: Score,
    lost_clients: Score,
    slow_links: Score,
    /// The last period's reason to give way, other than lost clients or a hang.
    pub slowness: Option<Symptom>,
    /// Periods in which the node shows no sign, while peers are far worse.
    worse_peers: Score,
    /// The slowest that any peer's syncs have lately been, while that peer was not sick.
    peers_spell_ms: f32,
}

impl Evidence {
    pub fn has_seemed_starved(&self) -> bool {
        self.starved.0 > 0
    }

    pub fn are_peers_worse(&self) -> bool {
        self.worse_peers.0 == PLAIN_PERIODS
    }
}

/// Whether one more node may give way.
#[derive(Clone, Copy)]
struct Room {
    /// Without a majority of peers that are well, commits need that node whoever leads.
    can_be_spared: bool,
    /// Where machines are slow by turns, whoever takes over gets slower too. So only a few go for that.
    can_be_relieved: bool,
    /// Whether several nodes have taken all of those places. The rest have slow spells too, which those would have hidden.
    are_hosts_noisy: bool,
}

impl Room {
    /// If `more` nodes are out than its `peers` and theirs say.
    fn beside(more: usize, peers: &[HealthReport], neighbourhood: &Neighbourhood) -> Self {
        let (all_out, others) = neighbourhood.count(peers);
        let out = peers.iter().filter(|peer| peer.is_out()).count();
        let can_be_spared = 2 * (out + more) < peers.len();
        let can_be_relieved = can_spare_another(all_out + more, others + 1);
        Self {
            are_hosts_noisy: !can_be_relieved && all_out >= NOISY_HOSTS,
            can_be_spared,
            can_be_relieved: can_be_relieved && (can_be_spared || out + more == 0),
        }
    }
}

impl Health {
    /// The symptom for which the node should give way now, if any. `sync_ms` is None if it wrote nothing.
    pub(super) fn diagnose(
        &mut self,
        sync_ms: Option<u16>,
        loss: &Loss,
        are_own_links_slow: bool,
        peers: &[HealthReport],
    ) -> Option<Symptom> {
        let (own, is_hung) = (self.vitals, self.is_disk_hung());
        let known = self.hidden_slowness().or(self.symptom);
        let is_worse = |value: u16, floor: u16, vital: fn(&HealthReport) -> u16| {
            is_far_worse(value, median(peers, vital), floor)
        };
        // One that is sick already may be busy only with catching up.
        let is_excused = self.load.is_busy() && known.is_none();

        let has_slow_syncs = !is_excused && self.has_slow_syncs(sync_ms, peers)
            || own.has_hung_read && median(peers, |peer| peer.has_hung_read.into()) == 0;
        // Hosts withhold time from whichever small machine is full, so that one does not count.
        let is_host_to_blame = !own.is_cpu_bound
            && own.withheld_cpu_percent
                >= median(peers, |peer| peer.withheld_cpu_percent).saturating_add(STARVED_PERCENT);
        let was_starved = known == Some(Symptom::StarvedOfCpu);
        let usual_commit_ms = median(peers, |peer| peer.commit_ms);
        let lags = own.commit_ms >= BADLY_STARVED_COMMIT_MS && own.commit_ms / 2 >= usual_commit_ms;
        let is_still_blamed = is_host_to_blame
            && self.evidence.starved_periods < STILL_BLAMED_PERIODS
            && !self.evidence.are_peers_worse();
        let is_badly_starved =
            is_host_to_blame && lags && own.withheld_cpu_percent >= BADLY_STARVED_PERCENT;
        let is_starved = is_host_to_blame
            && (has_slow_syncs
                || is_far_worse(own.commit_ms, usual_commit_ms, SLOW_COMMIT_MS)
                || was_starved && own.withheld_cpu_percent >= STILL_STARVED_PERCENT);
        let is_paused = is_slow_alone(own.paused_ms, peers.iter().map(|peer| peer.paused_ms));
        // A few losses may be chance, but they are enough to show that known loss goes on.
        let was_lossy = known == Some(Symptom::LossyLinks);
        let is_lossy = !is_excused
            && (loss.is_certain || was_lossy)
            && is_worse(loss.per_mille, LOSSY_PER_MILLE, |peer| peer.loss_per_mille);
        // Peers that seem to lose less may have been lucky, or may have nothing to go by.
        let peers_most = median_of(peers.iter().filter_map(|peer| peer.most_loss_per_mille));
        let are_peers_sound =
            was_lossy || u32::from(loss.per_mille) >= TIMES_WORSE * u32::from(peers_most);
        // If no peer is serving, it is the clients that have gone.
        let is_unreachable = self.takes_no_connections
            || own.clients == ClientContact::Lost
                && median(peers, |peer| (peer.clients == ClientContact::Lost).into()) == 0
                && peers.iter().any(|peer| peer.clients == ClientContact::Serving);
        let known_links = known.filter(|it| matches!(it, Symptom::SlowLinks(_)));
        let has_slow_links = (are_own_links_slow || known_links.is_some())
            && is_worse(own.round_trip_ms, SLOW_ROUND_TRIP_MS, |peer| peer.round_trip_ms);

        let is_stuck = self.sync_time.is_stalled() || is_hung;
        let disk_periods = if is_stuck { PLAIN_PERIODS / 2 } else { PLAIN_PERIODS };
        let link_periods = if is_excused { BUSY_SLOW_LINK_PERIODS } else { SLOW_LINK_PERIODS };
        let seen = &mut self.evidence;
        let spells = peers.iter().filter(|it| it.fitness != Fitness::Sick).map(|it| it.sync_ms);
        seen.peers_spell_ms =
            spells.map(f32::from).fold(seen.peers_spell_ms * SPELL_DECAY, f32::max);
        let stands_out =
            is_hung || f32::from(own.sync_ms / TIMES_WORSE as u16) >= seen.peers_spell_ms;
        let is_slowest = seen.slowest_syncs.count(has_slow_syncs && stands_out, disk_periods);
        let is_slowest_for_long = seen.slowest_for_long.count(is_slowest, SPELL_PERIODS);
        let is_slow_for_long = seen.slow_syncs.count(has_slow_syncs, SPELL_PERIODS);
        let is_starved_for_long = seen.starved.count(is_starved, STARVED_PERIODS)
            | seen.badly_starved.count(is_badly_starved, BADLY_STARVED_PERIODS);
        let stays_starved = was_starved && (is_starved || is_still_blamed);
        seen.starved_periods = if was_starved { seen.starved_periods.saturating_add(1) } else { 0 };
        let loses_packets = seen.loss.count(is_lossy, PLAIN_PERIODS) && are_peers_sound;
        let has_lost_clients = seen.lost_clients.count(is_unreachable, PLAIN_PERIODS / 2);
        let is_far = seen.slow_links.count(has_slow_links, link_periods);

        let room = |more| Room::beside(more, peers, &self.neighbourhood);
        let Room { can_be_spared, can_be_relieved, are_hosts_noisy } = room(0);
        let is_beyond_noise =
            !are_hosts_noisy || is_stuck || own.sync_ms >= SLOW_COMMIT_MS || is_slowest_for_long;
        let is_disk_bad = is_slowest && is_beyond_noise;
        let is_in_the_way = !(is_starved || is_paused || has_slow_links)
            && keeps_a_peer_leading(&own, room(1), peers);
        let should_make_way = !(has_slow_syncs || is_lossy || is_unreachable)
            && (is_in_the_way || is_far_better(&own, peers));
        seen.worse_peers.count(should_make_way, PLAIN_PERIODS);

        // Starvation also slows syncs and links, and loses packets.
        let or_starved = |symptom| if was_starved { Symptom::StarvedOfCpu } else { symptom };
        let slow_syncs =
            if is_host_to_blame { Symptom::StarvedOfCpu } else { or_starved(Symptom::SlowDisk) };
        let slow_links = known_links.unwrap_or(Symptom::SlowLinks(own.round_trip_ms));
        let findings = [
            ((is_paused || is_starved_for_long) && can_be_relieved, Symptom::StarvedOfCpu),
            (stays_starved && can_be_spared, Symptom::StarvedOfCpu),
            (is_disk_bad && can_be_spared || is_slow_for_long && can_be_relieved, slow_syncs),
            (loses_packets && can_be_spared, or_starved(Symptom::LossyLinks)),
            (is_far && can_be_spared, or_starved(slow_links)),
        ];
        let slowness = findings.into_iter().find_map(|(is_found, it)| is_found.then_some(it));
        seen.slowness = slowness;
        // A node names one symptom, and slowness must not hide those for which `tagline wait` fails.
        if is_slowest && is_hung {
            Some(Symptom::SlowDisk)
        } else if has_lost_clients {
            Some(Symptom::UnreachableByClients)
        } else {
            slowness
        }
    }

    fn has_slow_syncs(&self, sync_ms: Option<u16>, peers: &[HealthReport]) -> bool {
        let (own, usual_ms) = (&self.vitals, median(peers, |peer| peer.sync_ms));
        let is_busier = own.is_cpu_bound && median(peers, |peer| peer.is_cpu_bound.into()) == 0;
        let fastest_ms = peers.iter().map(|peer| peer.sync_ms).min().unwrap_or(u16::MAX);
        let hangs_alone = self.sync_time.is_hung()
            && (is_far_worse(own.sync_ms, fastest_ms, SLOW_SYNC_MS)
                || own.sync_ms >= HUNG_AMONG_SLOW_MS)
            && own.sync_ms / TIMES_WORSE_IF_HUNG >= usual_ms;
        let sync_ms = sync_ms.filter(|&it| !is_busier || it >= CPU_BOUND_SLOW_SYNC_MS);
        hangs_alone || sync_ms.is_some_and(|it| is_far_worse(it, usual_ms, SLOW_SYNC_MS))
    }
}

/// Whether a peer is often paused or has slow links, and has no `room` to give way while this node is out.
fn keeps_a_peer_leading(own: &HealthReport, room: Room, peers: &[HealthReport]) -> bool {
    peers.iter().filter(|peer| peer.fitness != Fitness::Sick).any(|peer| {
        !room.can_be_relieved && is_slow_alone(peer.paused_ms, [own.paused_ms].into_iter())
            || !room.can_be_spared
                && is_far_worse(peer.round_trip_ms, own.round_trip_ms, SLOW_ROUND_TRIP_MS)
    })
}

/// Whether most of its peers are far worse than this node in some way.
fn is_far_better(own: &HealthReport, peers: &[HealthReport]) -> bool {
    let is_better = |floor: u16, vital: fn(&HealthReport) -> u16| {
        !peers.is_empty() && is_far_worse(median(peers, vital), vital(own), floor)
    };
    is_better(SLOW_SYNC_MS, |node| node.sync_ms)
        || is_better(LOSSY_PER_MILLE, |node| node.loss_per_mille)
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
