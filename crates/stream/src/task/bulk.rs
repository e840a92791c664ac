//! A task's bulk input: partitions that only feed windows, and for which nobody is waiting.
//!
//! They have a feed of their own, [`Feed::Windowed`], which ordinary turns leave alone. The worker
//! gives the task further turns for it when no task has urgent work.

use std::time::Duration;

use super::{Lane, Task};
use crate::flow::{Feed, Inlet};
use crate::{Priority, Time};

/// Which feeds a turn serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Scope {
    /// Bulk input only if it has fallen far behind the rest.
    Urgent,
    /// Bulk input too, after the rest.
    All,
}

fn windowed_inlets(lanes: &[Lane]) -> impl Iterator<Item = &Inlet> {
    let inlets = lanes.iter().filter(|lane| lane.stage == 0).flat_map(|lane| &lane.graph.inlets);
    inlets.filter(|inlet| inlet.feed == Feed::Windowed)
}

/// Whether the job lets all that is in the feed wait.
pub(super) fn may_defer_windowed(lanes: &[Lane]) -> bool {
    windowed_inlets(lanes).all(|inlet| inlet.priority() == Priority::Bulk)
}

impl Task {
    /// Whether the feed's slices may wait.
    pub fn is_bulk(&self, feed: Feed) -> bool {
        feed == Feed::Windowed && self.may_defer_windowed
    }

    /// Whether it has work that only a turn of [`Scope::All`] would do.
    pub fn has_bulk_work(&self) -> bool {
        let has_slices =
            || self.inputs.queues.get(&Feed::Windowed).is_some_and(|it| !it.is_empty());
        self.may_defer_windowed
            && has_slices()
            && !self.is_blocked()
            && self.step.waiting_events == 0
    }

    /// How much further the watermark of some bulk partition must go to pass the end of a window.
    pub fn until_window_end(&self) -> Duration {
        let distances = windowed_inlets(&self.lanes).filter_map(|inlet| {
            let (grain, watermark) = (inlet.clock.grain()?, inlet.clock.get());
            let is_running = watermark > Time::MIN && watermark < Time::MAX;
            is_running.then(|| grain - watermark.rem_euclid(grain))
        });
        distances.min().map_or(Duration::ZERO, |distance| Duration::from_millis(distance as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Definition, Job, JobSpec, Rehearsal, Sink, Source, Window};

    const MINUTE_MS: Time = 60_000;
    const MIXED: Definition = Definition::new("mixed", mixed);

    /// Passes one stream on, and counts the numbers of both by the minute.
    fn mixed(job: &mut Job) {
        let is_urgent = job.param("urgent", false);
        job.adjustable("urgent");
        let source = Source::<u32>::json("counted");
        let counted = job.read(if is_urgent { source.priority(Priority::Urgent) } else { source });
        let (passed, copies) = job.read(Source::<u32>::json("passed")).branch(u32::clone);
        passed.write(Sink::json("echoes"));
        let windows = counted.merge(copies).key_by(u32::clone).tumbling(Duration::from_secs(60));
        windows.count("counts").write(Sink::json("counts"));
    }

    fn send(job: &mut Rehearsal, stream: &str, numbers: impl Iterator<Item = u32>) {
        let values = Vec::from_iter(numbers.map(|number| number.to_string()));
        job.send_batch(stream, 0, values.iter().map(|value| (None, Some(value.as_bytes()))));
    }

    /// The state after one turn, if an event that is passed on was logged behind many that are counted.
    fn state_bytes_after_first_output(is_urgent: bool) -> u64 {
        let params = [("urgent".into(), is_urgent.to_string())].into();
        let spec = JobSpec { partitions: Some(1), params, ..JobSpec::default() };
        let mut job = Rehearsal::with(MIXED, &spec).unwrap();
        (0..20).for_each(|batch| send(&mut job, "counted", batch * 500..(batch + 1) * 500));
        job.send("passed", "", &7_777_777);
        job.step_in(Scope::Urgent);
        let copies = job.stored().filter(|slice| slice.data.windows(7).any(|it| it == b"7777777"));
        assert_eq!(copies.count(), 2, "it is in the input and in the output");
        job.state_bytes()
    }

    #[test]
    fn an_urgent_event_is_answered_before_any_bulk_input_that_was_logged_earlier() {
        assert!(state_bytes_after_first_output(false) < 100);
    }

    #[test]
    fn an_input_that_only_feeds_windows_gets_a_share_of_every_turn_if_the_job_calls_it_urgent() {
        assert!(state_bytes_after_first_output(true) > 1_000);
    }

    #[test]
    fn a_task_that_catches_up_on_an_hour_with_no_time_to_spare_keeps_only_a_few_windows_open() {
        let mut job = Rehearsal::new(MIXED);
        for time in (0..=60 * MINUTE_MS).step_by(10_000) {
            job.set_log_time(time);
            send(&mut job, "passed", 0..100);
            send(&mut job, "counted", (0..300).map(|number| number % 100));
        }
        let mut peak_bytes = 0;
        for _ in 0..200 {
            job.step_in(Scope::Urgent);
            peak_bytes = peak_bytes.max(job.state_bytes());
        }
        let window_bytes = 100 * 12;
        assert!(peak_bytes < 15 * window_bytes, "{peak_bytes}");
        let counts = job.take::<Window<u32, u64>>("counts");
        assert!(counts.len() == 60 * 100 && counts.iter().all(|window| window.value == 6 * 4));
    }

    #[test]
    fn inputs_that_meet_in_a_process_before_their_window_are_still_read_in_the_logs_order() {
        let definition = Definition::new("numbered", |job| {
            let [first, second] =
                ["first", "second"].map(|name| job.read(Source::<u32>::json(name)));
            let merged = first.merge(second).key_by(|_| 0).already_partitioned();
            let numbered = merged.scan("seen", |seen: &mut u32, _, out| {
                *seen += 1;
                out.emit(*seen);
            });
            let windows = numbered.key_by(u32::clone).tumbling(Duration::from_secs(60));
            windows.count("counts").write(Sink::json("counts"));
        });
        let shape = definition.release(&Default::default()).unwrap().shape;
        assert_eq!([&shape["input first"], &shape["input second"]], ["read Ordered"; 2]);
    }
}
