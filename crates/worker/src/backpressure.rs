//! Telling nodes that a job's output is late, so that they hold back its less urgent input.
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
/// With a shorter grace, urgent records might give up on normal ones that were held back.
const SAFE_GRACE: Duration = Duration::from_secs(5 * 60);

/// The latency of a marker that a [live](super::timeliness) task has saved.
pub(super) struct Sample<'a> {
    pub job: &'a Job,
    pub grace: Duration,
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
        Sample { job, grace, latency }: Sample<'_>,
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
        let report =
            JobLatency { spaces: yielding_inputs(job, grace), latency: std::mem::take(longest) };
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
fn yielding_inputs(job: &Job, grace: Duration) -> Vec<u32> {
    let uses = job.plan.streams.iter().zip(&job.stream_spaces);
    let inputs = uses.filter(|(used, _)| used.access == Access::Read);
    let has_urgent = inputs.clone().any(|(used, _)| used.priority == Priority::Urgent);
    let most_urgent = if grace < SAFE_GRACE { Priority::Bulk } else { Priority::Normal };
    let yielding = inputs.filter(|(used, _)| has_urgent && used.priority >= most_urgent);
    yielding.map(|(_, &space)| space).collect()
}
