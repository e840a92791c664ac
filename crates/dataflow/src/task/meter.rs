//! What a task counts for people to watch: an addition for each slice and for each marker.
//!
//! A marker's *latency* runs from the stamp of the input that gave it its first output to its own
//! stamp. Both are the log's, so the worker's clock plays no part, and stages' latencies add up.

use std::collections::VecDeque;
use std::time::Duration;

use tagline_log::Stamp;
use tagline_log::phases::Phase;
use tagline_metadata::{InputReport, Latencies, TaskReport};

use super::Task;
use crate::task::lazy_restore::on_demand_bytes;

/// About what a lane takes without any state: its graph, and its share of buffers.
const LANE_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Meter {
    records: u64,
    markers: u64,
    latencies: Latencies,
    /// The longest latency since that was last asked for.
    longest: Option<Duration>,
    /// The input that gave the next commit its first output.
    cause: Option<Stamp>,
    /// The same for commits that are not saved yet, each after its end in the changelog.
    unsaved: VecDeque<(u64, Stamp)>,
}

impl Meter {
    pub fn note_slice(&mut self) {}

    pub fn note_records(&mut self, records: u64) {
        self.records += records;
    }

    pub fn note_first_output(&mut self, input: Stamp) {
        self.cause = Some(input);
    }

    pub fn note_commit(&mut self, end: u64) {
        self.unsaved.extend(self.cause.take().map(|cause| (end, cause)));
    }

    pub fn note_saved(&mut self, stamp: Stamp, phase: Phase, is_saved_to: impl Fn(u64) -> bool) {
        self.markers += 1;
        if let Some((_, cause)) = self.unsaved.pop_front_if(|&mut (end, _)| is_saved_to(end)) {
            let latency = Duration::from_nanos(stamp.0.saturating_sub(cause.0));
            self.latencies.record(latency);
            phase.observe(latency);
            self.longest = self.longest.max(Some(latency));
        }
    }
}

impl Task {
    /// About how much memory it takes.
    pub fn memory_bytes(&self) -> u64 {
        let ranks: usize =
            self.lanes.iter().flat_map(|it| &it.sorters).map(|it| it.memory_bytes()).sum();
        (self.changelog.memory_bytes() + ranks + self.lanes.len() * LANE_BYTES) as u64
    }

    /// The part of that which cannot go to the cache.
    pub fn pinned_bytes(&self) -> u64 {
        let spillable: usize = self.changelog.arenas().map(|it| it.spillable_bytes()).sum();
        self.memory_bytes().saturating_sub(spillable as u64)
    }

    /// The longest latency of the markers with output that were saved since the last call.
    pub fn take_latency(&mut self) -> Option<Duration> {
        self.meter.longest.take()
    }

    /// Brings the report's counters up to date.
    pub fn count(&self, now: Duration, report: &mut TaskReport) {
        let Meter { records, markers, latencies, .. } = self.meter;
        (report.records, report.markers, report.latencies) = (records, markers, latencies);
        report.is_committing = !self.markers.is_saved_to(self.markers.end());
        report.state_bytes = self.changelog.live_bytes();
        report.on_demand_bytes = if self.lanes.graph().cluster_format.has(22) {
            on_demand_bytes(&self.changelog)
        } else {
            0
        };
        report.reach = super::room::reach(&self.lanes, &self.changelog, self.markers.end());
        report.memory_bytes = self.memory_bytes();
        let readers = self.lanes.iter().filter(|lane| lane.stage == 0);
        let read = readers.flat_map(|lane| {
            lane.graph.inlets.iter().enumerate().map(|(number, inlet)| {
                inlet.report(now, lane.writable[0], lane.graph.key_placement(number, now))
            })
        });
        let rejected = self.step.rejected.reports(now, &self.lanes[0].graph.inlets);
        report.inputs = InputReport::sum(read.chain(rejected));
        report.counted_at_ms = now.as_millis() as u64;
    }
}
