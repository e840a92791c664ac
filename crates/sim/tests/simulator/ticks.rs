//! What shards say to ticks, and which ticks a reader gets.

use tagline_log::{Answer, Command, Cursor, ReadSpec, Session, Stamp, Start, Tag, Tick, Ticked};
use tagline_sim::{Fate, Program, Stop, ms};

use crate::harness::{HOME, ORDERS, Stage};

const TICKS: Tag = Tag::ticks(900);

fn call(stage: &mut Stage, command: Command) -> Answer {
    let user = stage.user();
    let call = stage.client(user).call(HOME, command);
    stage.wait_for("the answer", |it| it.client(user).is_settled());
    stage.history.borrow()[call].answer.clone().unwrap().1.unwrap()
}

fn tick(stage: &mut Stage, time_ms: u64) -> Ticked {
    let tick = Tick {
        space: TICKS.space(),
        after: Stamp::ZERO,
        time_ms,
        data: "tick".into(),
        inputs: Vec::new(),
        input_spaces: Vec::new(),
    };
    let Answer::Ticked(ticked) = call(stage, Command::Tick(tick)) else {
        panic!("the tick was not taken");
    };
    ticked
}

#[test]
fn a_tick_tells_of_full_disks_and_is_still_taken() {
    let mut stage = Stage::group(3);
    stage.nodes().for_each(|node| stage.disk(node).set_capacity(400 << 10));
    let (before, user) = (tick(&mut stage, 1), stage.user());
    assert_eq!(before.intake.closed_ms, None);
    stage.wait_for("input to be refused", |it| {
        let record = it.client(user).publish_as(true, &[((ORDERS, 1, 1000), None)])[0];
        it.outcome(record) == Fate::Refused
    });
    let intake = tick(&mut stage, 2).intake;
    assert!(intake.closed_ms.min(intake.took_input_ms) >= Some(before.uptime_ms));
}

#[test]
fn a_tick_tells_of_nearly_full_disks_only_if_commits_need_them() {
    for is_alone in [true, false] {
        let mut stage = Stage::group(3);
        tick(&mut stage, 1);
        let (leader, user) = (stage.leader(HOME).unwrap(), stage.user());
        let small = stage.nodes().filter(|&node| node == leader || !is_alone);
        small.for_each(|node| stage.disk(node).set_capacity(400 << 10));
        let (mut has_told, mut has_outgrown_one) = (false, false);
        for time_ms in 2..400 {
            let record = stage.client(user).publish_as(true, &[((ORDERS, 1, 1000), None)])[0];
            stage.outcome(record);
            let ticked = tick(&mut stage, time_ms);
            has_told |= ticked.fullness.is_some();
            has_outgrown_one |= ticked.has_outgrown_a_voter;
        }
        assert!(
            !(is_alone && has_outgrown_one),
            "its disk was made smaller, as by another program"
        );
        assert_eq!(has_told, !is_alone);
    }
}

#[test]
fn neither_an_outage_nor_a_jump_of_the_clocks_counts_and_a_tick_tells_of_clocks_in_doubt() {
    let mut stage = Stage::group(3);
    let before = tick(&mut stage, 7);
    stage.nodes().for_each(|node| stage.stop(node, Stop::PowerCut));
    stage.run_for(ms(60_000));
    stage.nodes().for_each(|node| stage.start(node).unwrap());
    let restarted = tick(&mut stage, 0);
    assert_eq!((restarted.peak_ms, restarted.intake.closed_ms), (7, None));

    stage.nodes().for_each(|node| stage.set_clock(node, 7_200_000));
    stage.run_for(ms(3_000));
    let jumped = tick(&mut stage, 0);
    assert!(jumped.uptime_ms < before.uptime_ms + 10_000 && jumped.intake.closed_ms.is_some());
}

#[test]
fn a_read_passes_over_trimmed_ticks() {
    let mut stage = Stage::group(3);
    let [first, second] = [1, 2].map(|time_ms| tick(&mut stage, time_ms).stamp);
    call(&mut stage, Command::Trim(vec![(TICKS, first)]));
    let from = Start::After(Cursor::default());
    let reader = stage.launch(|topology, seed| Reader(Session::new(topology, seed)));
    let read = stage.client(reader).0.read(ReadSpec { from, ..ReadSpec::new([ORDERS, TICKS]) });
    stage.run_for(ms(500));
    let batch = stage.client(reader).0.take(read).unwrap().unwrap();
    assert!(batch.slices.iter().map(|it| it.mark.stamp).eq([second]));
}

/// A session that does only what the test has it do.
struct Reader(Session);

impl Program for Reader {
    fn session(&mut self) -> &mut Session {
        &mut self.0
    }

    fn advance(&mut self, _: std::time::Duration, _: bool) -> bool {
        while self.0.poll_event().is_some() {}
        false
    }
}
