//! A job with a plain source, whose only record for a while was written by clocks that had leapt.

use tagline_log::{Answer, Command, Query};
use tagline_sim::{Stop, ms};
use tagline_stream::{Definition, Job, Sink, Source, Time};

use crate::harness::NODES;
use crate::job_scene::Scene;

const LATE: Definition = Definition::new("late", late_events);
const MINUTE_MS: i64 = 60_000;
/// The longer is too long for a shard to believe that the clocks have gone back by it.
const LEAPS_MS: [i64; 2] = [25 * MINUTE_MS, 120 * MINUTE_MS];

fn late_events(job: &mut Job) {
    let (_, late) = job.read(Source::<Time>::json("events").timed_by(|time| *time)).split_late();
    late.write(Sink::json("late"));
}

impl Scene {
    /// The nodes have booted with their clocks ahead, and the task waits at an event by those clocks.
    fn new(leap_ms: i64, is_input_remote: bool) -> Self {
        let mut scene = Self::unassigned(LATE, is_input_remote);
        NODES[..3].iter().for_each(|&node| scene.stage.stop(node, Stop::PowerCut));
        scene.set_clocks(leap_ms);
        NODES[..3].iter().for_each(|&node| scene.stage.start(node).unwrap());
        let time = scene.logged_time();
        assert!(time > scene.start + leap_ms);
        scene.send(time);
        scene.assign();
        scene
    }

    fn set_clocks(&mut self, error_ms: i64) {
        NODES[..3].iter().for_each(|&node| self.stage.set_clock(node, error_ms));
    }

    /// Whether an event of a minute after the start is late, if none comes during the task's wait.
    fn makes_next_event_late(mut self) -> bool {
        self.stage.run_for(ms(35_000));
        // Otherwise producers are refused after the longer leap has been taken back.
        self.stage.accept_clocks_from_now_on();
        self.stage.run_for(ms(2000));
        self.send(self.start + MINUTE_MS);
        // This one is late in any case, which shows that the task goes on.
        self.send(0);
        self.stage.run_for(ms(2000));
        let describe = Query::Describe(vec![self.tag("late")]);
        let Answer::Tags(infos) = self.call("late", describe) else { panic!("no description") };
        assert_ne!(infos[0].end_offset(), 0, "the task is stuck");
        infos[0].end_offset() == 2
    }
}

#[test]
fn a_leap_that_is_taken_back_makes_no_event_late_even_if_no_record_shows_that_in_time() {
    for (leap_ms, is_taken_over) in LEAPS_MS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut scene = Scene::new(leap_ms, false);
        scene.set_clocks(0);
        if is_taken_over {
            scene.stage.run_for(ms(20_000));
            scene.take_over();
        }
        assert!(!scene.makes_next_event_late(), "after a leap of {leap_ms} ms");
    }
}

#[test]
fn a_leap_that_lasts_or_is_accepted_counts_in_full_even_if_no_record_follows() {
    for (is_accepted, is_remote) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut scene = Scene::new(LEAPS_MS[1], is_remote);
        if is_accepted {
            let now = scene.logged_time();
            scene.call("events", Command::AcceptClocks(now as u64));
        }
        assert!(scene.makes_next_event_late(), "{is_accepted} {is_remote}");
    }
}

#[test]
fn a_task_on_another_shard_than_its_quiet_input_hears_that_a_leap_was_taken_back() {
    for (leap_ms, is_taken_over) in LEAPS_MS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut scene = Scene::new(leap_ms, true);
        scene.set_clocks(0);
        if is_taken_over {
            scene.stage.run_for(ms(20_000));
            scene.take_over();
        }
        assert!(!scene.makes_next_event_late(), "after a leap of {leap_ms} ms");
    }
}

/// The nodes go down just before the question is put, and their clocks are right or not at their return.
#[test]
fn a_question_about_the_clocks_outlasts_the_loss_of_every_leader() {
    for (is_remote, error_ms) in
        [false, true].into_iter().flat_map(|it| [(it, 0), (it, LEAPS_MS[0])])
    {
        for (running_ms, stopped) in [(26_000, 3), (27_000, 2), (28_000, 3)] {
            let mut scene = Scene::new(LEAPS_MS[0], is_remote);
            scene.stage.run_for(ms(running_ms));
            NODES[..stopped].iter().for_each(|&node| scene.stage.stop(node, Stop::PowerCut));
            scene.set_clocks(error_ms);
            scene.stage.run_for(ms(10_000));
            NODES[..stopped].iter().for_each(|&node| scene.stage.start(node).unwrap());
            let is_late = scene.makes_next_event_late();
            assert_eq!(is_late, error_ms > 0, "{is_remote} {running_ms}");
        }
    }
}
