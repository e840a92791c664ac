//! What tasks have seen in the streams that they read, as far as it can spoil a job's results.

use serde::{Deserialize, Serialize};
use tagline_log::FieldSince;

use crate::KeyPlacement;

/// One input stream, as one task or a whole job has seen it. Counts start from zero with each
/// instance of a task.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputReport {
    /// The stream's name.
    pub stream: String,
    /// How many of its records were events, and so neither heartbeats nor rejects.
    pub events: u64,
    /// The least event time among those.
    pub earliest_event_ms: Option<i64>,
    /// The records that could not be decoded, and the events that the job rejected later. After a shuffle,
    /// those count for the job's first input.
    pub rejects: Incidents,
    /// How many of those a later stage has sent back, so that they are among `events` too.
    #[serde(with = "FieldSince::<22>")]
    pub returned_rejects: u64,
    /// The events that were logged over the job's grace after they happened.
    pub late_events: Incidents,
    /// Where producers have lately placed its events, if the job checks that.
    pub placement: KeyPlacement,
    /// Whether any window, timer or expiring state waits for its watermarks.
    pub is_awaited: bool,
    /// The partition with the lowest watermark, of those that have not been ended.
    pub slowest: Option<PartitionWatermark>,
    /// The one with the highest.
    pub fastest: Option<PartitionWatermark>,
}

/// The records of one stream that had one kind of fault.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incidents {
    /// How many there were.
    pub count: u64,
    /// The one that was read last.
    pub last: Option<Incident>,
}

/// One such record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incident {
    /// How long before the report it was read.
    pub ago_ms: u64,
    /// Its partition.
    pub partition: u32,
    /// Its offset.
    pub offset: u64,
    /// What was wrong with it. A worker sends this only for its last incident of each kind.
    pub detail: String,
}

impl Incident {
    /// Stands for the partition of an event that was rejected after it had been decoded. It may come of several records.
    pub const NO_PARTITION: u32 = u32::MAX;
}

/// A partition's watermark. One that has none yet is ordered before all others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PartitionWatermark {
    /// Milliseconds since the Unix epoch.
    pub watermark_ms: Option<i64>,
    /// The partition.
    pub partition: u32,
}

impl InputReport {
    /// One report for each stream, in the order in which `reports` first name them.
    pub fn sum(reports: impl IntoIterator<Item = Self>) -> Vec<Self> {
        let mut sums = Vec::<Self>::new();
        for report in reports {
            match sums.iter_mut().find(|sum| sum.stream == report.stream) {
                Some(sum) => sum.merge(report),
                None => sums.push(report),
            }
        }
        sums
    }

    /// What to tell an operator, if any of the stream's events have lately been forwarded.
    pub fn forwarding_note(&self) -> Option<String> {
        let Self { stream, placement, .. } = self;
        let advice = match placement.better_partitioner() {
            Some(better) => format!("The partitioner {better} would suit them"),
            None => {
                "Give them the key that the job uses, and every producer its partitioner".into()
            }
        };
        let percent = (100.0 * placement.forwarded_share()).ceil();
        (placement.forwarded > 0).then(|| {
            format!("forwards {percent}% of the events of {stream} to other partitions. {advice}")
        })
    }

    fn merge(&mut self, other: Self) {
        self.events = self.events.saturating_add(other.events);
        self.earliest_event_ms = least(self.earliest_event_ms, other.earliest_event_ms);
        self.rejects.merge(other.rejects);
        self.returned_rejects = self.returned_rejects.saturating_add(other.returned_rejects);
        self.late_events.merge(other.late_events);
        self.placement = [self.placement, other.placement].into_iter().sum();
        self.is_awaited |= other.is_awaited;
        self.slowest = least(self.slowest, other.slowest);
        self.fastest = self.fastest.max(other.fastest);
    }
}

impl Incidents {
    fn merge(&mut self, other: Self) {
        self.count = self.count.saturating_add(other.count);
        let both = self.last.take().into_iter().chain(other.last);
        self.last = both.min_by_key(|it| (it.ago_ms, it.detail.is_empty()));
    }
}

fn least<T: Ord>(one: Option<T>, other: Option<T>) -> Option<T> {
    one.into_iter().chain(other).min()
}

/// Clears the details that [`InputReport::sum`] would drop from each job's reports, so that a beat
/// stays small when all of a worker's tasks have bad input.
pub(crate) fn abridge<'a>(inputs: impl Iterator<Item = (crate::JobId, &'a mut InputReport)>) {
    let mut incidents = Vec::new();
    for (job, InputReport { stream, rejects, late_events, .. }) in inputs {
        let stream = stream.as_str();
        incidents.extend(rejects.last.as_mut().map(|it| ((job, stream, "rejects"), it)));
        incidents.extend(late_events.last.as_mut().map(|it| ((job, stream, "late events"), it)));
    }
    incidents.sort_by_key(|(kind, incident)| (*kind, incident.ago_ms));
    for alike in incidents.chunk_by_mut(|one, other| one.0 == other.0) {
        alike[1..].iter_mut().for_each(|(_, incident)| incident.detail.clear());
    }
}
