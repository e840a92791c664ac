//! Telling nodes that a job's output is late, so that they hold back its bulk input.
//!
//! A task's latency runs from the stamp of an input to that of the marker with its output. Only the leader of
//! the task's home is told, which also has its partitions, and nothing is sent while the job keeps up.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_log::{Session, ShardId};
use tagline_metadata::protocol::{JobLatency, Request, encode};
use tagline_metadata::{Access, Job, JobId, Priority};

/// No node would hold anything back for less.
const LEAST_LATENCY: Duration = Duration::from_millis(25);
/// The least time between two reports on one job to one shard's leader.
const REPORT_GAP: Duration = Duration::from_millis(20);

/// The latency of a marker that a [live](super::timeliness) task has saved.
pub(super) struct Sample<'a> {
    pub job: &'a Job,
    pub latency: Duration,
}

/// For each job and shard: when the next report may go, and the longest latency since the last.
#[derive(Default)]
pub(super) struct Backpressure(BTreeMap<(JobId, ShardId), (Duration, Duration)>);

impl Backpressure {
    /// Takes the latency of a marker that `home` has saved.
    pub fn note(
        &mut self,
        now: Duration,
        session: &mut Session,
        home: ShardId,
        Sample { job, latency }: Sample<'_>,
    ) {
        if latency < LEAST_LATENCY {
            return;
        }
        let (due, longest) = self.0.entry((job.id, home)).or_default();
        *longest = latency.max(if now < *due + REPORT_GAP { *longest } else { Duration::ZERO });
        if now < *due {
            return;
        }
        *due = now + REPORT_GAP;
        let report = JobLatency { spaces: yielding_inputs(job), latency: std::mem::take(longest) };
        if !report.spaces.is_empty()
            && let Some(leader) = session.leader(home)
        {
            session.ask(leader, encode(&Request::JobLatency(report)));
        }
    }

    pub fn forget_old(&mut self, now: Duration) {
        self.0.retain(|_, (due, _)| now < *due);
    }
}

/// The spaces of the inputs that yield to the job's urgent ones. Without those, lag harms nobody.
fn yielding_inputs(job: &Job) -> Vec<u32> {
    let uses = job.plan.streams.iter().zip(&job.stream_spaces);
    let inputs = uses.filter(|(used, _)| used.access == Access::Read);
    let has_urgent = inputs.clone().any(|(used, _)| used.priority == Priority::Urgent);
    let yielding = inputs.filter(|(used, _)| has_urgent && used.priority == Priority::Bulk);
    yielding.map(|(_, &space)| space).collect()
}
