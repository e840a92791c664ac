//! The sizes and rates of a node's replication. None of them affects what is promised.

use std::time::Duration;

use tagline_log::{NodeMemory, ProducerLimits};

/// Limits on what a node gathers, keeps and sends.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// How many Raft entries a leader has uncommitted before it lets operations gather.
    pub proposals_in_flight: usize,
    /// Behind two entries, a third waits until it is within this of the size of all that are
    /// uncommitted. Beside so many bytes it would save little time, and each costs every replica.
    pub proposal_slack_bytes: usize,
    /// A leader that is busy starts one round of entries in this time. A longer one saves CPU, and
    /// adds to each commit: see journal/one-beat.md.
    pub beat: Duration,
    /// Under load it halves its beat, for as long as its rounds still carry this much,
    pub least_round_bytes: usize,
    /// and at most so many times. It is off: one halving took 2 ms off the median in a short race, and nothing in longer
    /// ones, for more CPU. Try it where each node has a disk of its own, and near peers. See journal/a-shorter-beat.md.
    pub max_beat_halvings: u32,
    /// The longest that writes wait after a beat for the entries of other shards.
    pub gather_time: Duration,
    /// An entry takes no more operations once it is this large.
    pub proposal_bytes: usize,
    /// A publish of this much to one space gets an entry of its own, in a value log. Below it, the
    /// extra sync costs more than copying the bytes later might.
    pub value_log_bytes: usize,
    /// A heartbeat that is answered this quickly shows that the followers are near. Then none is
    /// kept waiting.
    pub near_round_trip: Duration,
    /// For each shard, the most that may wait to be proposed, that may wait for the disk, and that
    /// is kept in memory for a follower that lags.
    pub backlog_bytes: usize,
    /// A follower has its entries applied by another thread once this much has gathered.
    pub apply_job_bytes: usize,
    /// How much one read of the store returns.
    pub page_bytes: usize,
    /// How fast the node serves history to backups and to readers of followers. It is also the most
    /// that the node copies from its peers, beyond twice what their shards grow by.
    pub replay_bytes_per_second: u64,
    /// A node that writes this much is not taken for degraded, however it compares with its peers.
    pub busy_bytes_per_second: u64,
    /// The least time between two comparisons of the replicas' states, in ticks.
    pub comparison_ticks: u64,
    /// A shard that has had nothing to do for so many ticks stops its heartbeats.
    pub quiesce_after_ticks: u64,
    /// The size of the producer table of each shard that the node founds.
    pub producers: ProducerLimits,
    /// What the budgets for its clients follow.
    pub memory: NodeMemory,
    /// The newest format that the node can work in.
    pub newest_format: u32,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            proposals_in_flight: 8,
            proposal_slack_bytes: 32 << 10,
            beat: Duration::from_millis(2),
            least_round_bytes: 12 << 10,
            max_beat_halvings: 0,
            gather_time: Duration::from_micros(600),
            proposal_bytes: 2 << 20,
            value_log_bytes: 40 << 10,
            near_round_trip: Duration::from_micros(400),
            backlog_bytes: 64 << 20,
            apply_job_bytes: 256 << 10,
            page_bytes: 1 << 20,
            replay_bytes_per_second: 600 << 20,
            busy_bytes_per_second: 64 << 20,
            comparison_ticks: 1000,
            quiesce_after_ticks: 150,
            producers: ProducerLimits::default(),
            memory: NodeMemory::default(),
            newest_format: tagline_log::format::newest(),
        }
    }
}

impl Tuning {
    /// Limits so small that a light load meets all of them. For simulations.
    pub fn tiny() -> Self {
        Self {
            proposals_in_flight: 2,
            proposal_slack_bytes: 1 << 10,
            beat: Duration::from_micros(700),
            least_round_bytes: 32,
            max_beat_halvings: 2,
            gather_time: Duration::from_micros(250),
            proposal_bytes: 2 << 10,
            value_log_bytes: 100,
            near_round_trip: Duration::from_micros(400),
            backlog_bytes: 32 << 10,
            apply_job_bytes: 1 << 10,
            page_bytes: 4 << 10,
            replay_bytes_per_second: 4 << 20,
            busy_bytes_per_second: 64 << 20,
            comparison_ticks: 100,
            quiesce_after_ticks: 10,
            producers: ProducerLimits::default(),
            memory: NodeMemory::default(),
            newest_format: tagline_log::format::newest(),
        }
    }
}
