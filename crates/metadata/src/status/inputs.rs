//! What `status` says when a job runs well, but its input puts its results at risk.
//!
//! These warnings are about producers. No restart cures them, so `tagline wait` ignores them.

use std::time::Duration;

use futures::future::select_ok;
use tagline_log::Client;

use super::{JobStatus, Status, TaskStatus};
use crate::{Incident, Incidents, InputReport, PartitionWatermark};

/// A bad record is warned of for this long after a task has read it.
const RECENT_MS: u64 = 5 * 60_000;
/// A watermark may be this far ahead of the log's time, as a producer's clock may be.
const TOLERATED_LEAD_MS: i64 = 60_000;
/// A partition's watermark may be this far behind the others'.
const TOLERATED_DELAY_MS: i64 = 2 * 60_000;

impl Status {
    /// The log's time, from the first of a few shards with tasks that answers.
    pub(super) fn log_time_ms<'a>(
        &self,
        client: &'a Client,
    ) -> impl Future<Output = Option<i64>> + use<'a> {
        let led = self.shards.iter().filter(|shard| shard.leader.is_some()).map(|shard| shard.id);
        let used = led.filter(|&shard| self.tasks.iter().any(|task| task.shard == shard));
        let questions = Vec::from_iter(used.take(2).map(|it| Box::pin(client.time_ms(it))));
        async move {
            if questions.is_empty() {
                return None;
            }
            select_ok(questions).await.ok()?.0.try_into().ok()
        }
    }

    /// Adds each job's warnings. Without the log's time, watermarks are not judged.
    pub(super) fn judge_inputs(&mut self, now_ms: Option<i64>) {
        for job in &mut self.jobs {
            let tasks = self.tasks.iter().filter(|task| task.job == job.name);
            let has_backlog = |partition| tasks.clone().any(|task| task.is_behind_in(partition));
            let is_whole = job.tasks_running == job.tasks;
            let mut warnings = Vec::from_iter(job.inputs.iter().filter_map(rejects));
            warnings.extend(job.inputs.iter().filter_map(late_events));
            if let Some(now_ms) = now_ms {
                let lead = Lead::of(&job.inputs, now_ms);
                let delay = Delay::of(&job.inputs, now_ms);
                let delay = delay.filter(|it| is_whole && !has_backlog(it.slowest.partition));
                job.watermark_lead_ms = lead.as_ref().map_or(0, |it| it.ms);
                job.watermark_delay_ms = delay.as_ref().map_or(0, |it| it.ms);
                warnings.extend(lead.and_then(Lead::warning));
                warnings.extend(delay.and_then(Delay::warning));
            }
            let JobStatus { name, .. } = job;
            let warnings = Vec::from_iter(warnings.iter().map(|it| format!("job {name} {it}")));
            self.warnings.extend_from_slice(&warnings);
            job.warnings.extend(warnings);
        }
    }
}

impl TaskStatus {
    /// Whether it reads the partition, and has so much left that its watermark says nothing of the
    /// producers. A busy task that keeps up always has a little.
    fn is_behind_in(&self, partition: u32) -> bool {
        const BACKLOG_RECORDS: u64 = 100_000;
        let reads_it = !self.report.inputs.is_empty() && self.partitions.contains(&partition);
        reads_it && (self.stalled || self.report.lag > BACKLOG_RECORDS)
    }
}

fn rejects(input: &InputReport) -> Option<String> {
    let InputReport { stream, events, rejects, returned_rejects, .. } = input;
    let (last, all) = (recent(rejects)?, events.saturating_add(rejects.count));
    if rejects.last.as_ref()?.partition == Incident::NO_PARTITION {
        return Some(format!("has rejected {} of its rows. {last}", rejects.count));
    } else if *returned_rejects > 0 {
        // One task counts these and others count the events, each from its own start.
        return Some(format!("has rejected {} of the records of {stream}. {last}", rejects.count));
    }
    Some(format!("has rejected {} of {all} records of {stream}. {last}", rejects.count))
}

fn late_events(input: &InputReport) -> Option<String> {
    let InputReport { stream, events, late_events, .. } = input;
    let (count, last) = (late_events.count, recent(late_events)?);
    Some(format!(
        "has had {count} of {events} events of {stream} later than its grace, so their partners may \
         have been dropped. {last}. Check the producers' backlogs and clocks, or raise the grace"
    ))
}

/// A sentence about the last incident, unless that was long ago.
fn recent(incidents: &Incidents) -> Option<String> {
    let Incident { ago_ms, partition, offset, detail } = incidents.last.as_ref()?;
    (*ago_ms < RECENT_MS).then(|| {
        let ago = span(*ago_ms as i64);
        match *partition {
            Incident::NO_PARTITION => format!("The last was {ago} ago: {detail}"),
            _ => format!(
                "The last was {ago} ago, at partition {partition} offset {offset}: {detail}"
            ),
        }
    })
}

/// How far a job's highest watermark is ahead of the log's time.
struct Lead<'a> {
    stream: &'a str,
    partition: u32,
    ms: i64,
}

impl<'a> Lead<'a> {
    fn of(inputs: &'a [InputReport], now_ms: i64) -> Option<Self> {
        let (fastest, stream) =
            inputs.iter().filter_map(|it| Some((it.fastest?, &it.stream))).max()?;
        let ms = fastest.watermark_ms?.saturating_sub(now_ms).max(0);
        Some(Self { stream, partition: fastest.partition, ms })
    }

    fn warning(self) -> Option<String> {
        let Self { stream, partition, ms } = self;
        (ms > TOLERATED_LEAD_MS).then(|| {
            format!(
                "has a watermark that is {} ahead of the log's time, in {stream} partition \
                 {partition}. Until that time has passed, windows do not wait for the partition's \
                 events. Check the clocks of the producers that send heartbeats to it",
                span(ms)
            )
        })
    }
}

/// How much event time a job's windows could close, but for its slowest partition.
struct Delay<'a> {
    stream: &'a str,
    slowest: PartitionWatermark,
    ms: i64,
}

impl<'a> Delay<'a> {
    fn of(inputs: &'a [InputReport], now_ms: i64) -> Option<Self> {
        let awaited = || inputs.iter().filter(|it| it.is_awaited);
        let (slowest, stream) = awaited().filter_map(|it| Some((it.slowest?, &it.stream))).min()?;
        let highest_ms = awaited().filter_map(|it| it.fastest?.watermark_ms).max()?;
        let ms = match slowest.watermark_ms {
            Some(lowest_ms) => highest_ms.min(now_ms).saturating_sub(lowest_ms),
            // No window has ever closed, so every event so far is waiting.
            None => {
                let events = awaited().filter_map(|it| it.earliest_event_ms);
                now_ms.saturating_sub(events.min().unwrap_or(highest_ms))
            }
        };
        Some(Self { stream, slowest, ms: ms.max(0) })
    }

    fn warning(self) -> Option<String> {
        let Self { stream, slowest: PartitionWatermark { watermark_ms, partition }, ms } = self;
        let state = match watermark_ms {
            Some(_) => format!("whose watermark is {} behind the highest", span(ms)),
            None => format!("which has had no event, while others have waited for {}", span(ms)),
        };
        (ms > TOLERATED_DELAY_MS).then(|| {
            format!(
                "has windows or timers held back by {stream} partition {partition}, {state}. Send \
                 heartbeats to every partition, or find out why its producers are silent"
            )
        })
    }
}

/// A length of time, to the second.
pub(super) fn span(ms: i64) -> humantime::FormattedDuration {
    humantime::format_duration(Duration::from_secs(ms.unsigned_abs() / 1000))
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_MS: i64 = 1_800_000_000_000;
    const MINUTE_MS: i64 = 60_000;

    /// A stream whose partitions' watermarks are so many minutes from now.
    fn input(stream: &str, minutes: &[Option<i64>]) -> InputReport {
        let partitions = minutes.iter().zip(0..).map(|(minutes, partition)| {
            let watermark_ms = minutes.map(|it| NOW_MS + it * MINUTE_MS);
            let own = Some(PartitionWatermark { watermark_ms, partition });
            InputReport {
                stream: stream.into(),
                earliest_event_ms: watermark_ms,
                is_awaited: true,
                slowest: own,
                fastest: own,
                ..InputReport::default()
            }
        });
        InputReport::sum(partitions).remove(0)
    }

    fn delay(inputs: &[InputReport]) -> Option<String> {
        Delay::of(inputs, NOW_MS)?.warning()
    }

    fn rejecting(ago_ms: u64, partition: u32, detail: &str) -> InputReport {
        let last = Some(Incident { ago_ms, partition, offset: 7, detail: detail.into() });
        let rejects = Incidents { count: 2, last };
        InputReport { stream: "clicks".into(), events: 3, rejects, ..InputReport::default() }
    }

    #[test]
    fn rejects_are_summed_and_the_last_is_quoted_although_the_beat_was_abridged() {
        let mut reports =
            [rejecting(9000, 0, "old"), rejecting(2000, 1, "new"), rejecting(2000, 2, "as new")];
        crate::input_report::abridge(reports.iter_mut().map(|it| (crate::JobId(1), it)));
        let details = reports.each_ref().map(|it| it.rejects.last.clone().unwrap().detail);
        assert_eq!(details, ["", "new", ""]);
        assert_eq!(
            rejects(&InputReport::sum(reports.into_iter().rev())[0]).unwrap(),
            "has rejected 6 of 15 records of clicks. The last was 2s ago, at partition 1 offset 7: new"
        );
    }

    #[test]
    fn a_reject_is_no_longer_warned_of_after_five_minutes() {
        assert_eq!(rejects(&rejecting(RECENT_MS, 0, "bad")), None);
    }

    #[test]
    fn a_watermark_is_ahead_only_beyond_what_clocks_differ_by() {
        let lead = |minutes| Lead::of(&[input("bids", &[None, Some(minutes)])], NOW_MS)?.warning();
        assert_eq!(lead(1), None);
        assert!(lead(60).unwrap().contains("1h ahead of the log's time, in bids partition 1"));
    }

    #[test]
    fn the_partition_that_is_far_behind_the_others_is_named() {
        let inputs = [input("bids", &[Some(0), Some(0)]), input("clicks", &[Some(0), Some(-9)])];
        assert!(delay(&inputs).unwrap().contains("clicks partition 1, whose watermark is 9m"));
    }

    #[test]
    fn an_empty_partition_is_named_once_events_have_waited_for_it() {
        assert_eq!(delay(&[input("bids", &[None, None])]), None);
        assert_eq!(delay(&[input("bids", &[Some(-1), None])]), None);
        let warning = delay(&[input("bids", &[Some(-3), None])]).unwrap();
        assert!(warning.contains("bids partition 1, which has had no event"));
    }

    #[test]
    fn no_partition_is_blamed_for_old_input_a_fast_clock_or_a_stream_that_nothing_waits_for() {
        assert_eq!(delay(&[input("bids", &[Some(-600), Some(-599)])]), None);
        assert_eq!(delay(&[input("bids", &[Some(0), Some(60)])]), None);
        let budgets = InputReport { is_awaited: false, ..input("budgets", &[None, Some(-60)]) };
        assert_eq!(delay(&[input("bids", &[Some(0)]), budgets]), None);
    }
}
