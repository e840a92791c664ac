use super::*;
use crate::format::FORMAT;

const START: u64 = 1_000_000;
const DAY: u64 = 24 * 60;

/// Times in these tests are in minutes.
fn read(clock: &mut Clock, wall: u64, elapsed: Option<u64>) -> (u64, bool) {
    let elapsed_ns = elapsed.map(|minutes| minutes * MINUTE_NS);
    clock.advance(ClockReading { wall_ns: wall * MINUTE_NS, elapsed_ns, paused_ns: 0 }, FORMAT);
    (clock.logged_ns / MINUTE_NS, clock.skew().is_none())
}

fn started() -> Clock {
    Clock { logged_ns: START * MINUTE_NS, steady_ns: START * MINUTE_NS, ..Clock::default() }
}

#[test]
fn a_step_of_minutes_moves_the_logged_time_only_by_as_long_as_it_lasts() {
    let mut clock = started();
    assert_eq!(read(&mut clock, START + 25, Some(0)), (START, true));
    assert_eq!(read(&mut clock, START + 27, Some(2)), (START + 4, true));
    assert_eq!(read(&mut clock, START + 50, Some(23)), (START + 50, true));
}

#[test]
fn a_small_lead_of_the_logged_time_is_slewed_away() {
    let mut clock = started();
    assert_eq!(read(&mut clock, START + 20, None), (START + 20, true));
    assert_eq!(read(&mut clock, START + 100, Some(100)), (START + 110, true));
    assert_eq!(read(&mut clock, START + 300, Some(200)), (START + 300, true));
    assert_eq!(clock.uptime_ns, 300 * MINUTE_NS);
}

#[test]
fn an_outage_of_under_a_day_is_believed_and_ages_nothing() {
    let mut clock = started();
    assert_eq!(read(&mut clock, START + DAY - 1, None), (START + DAY - 1, true));
    assert_eq!(read(&mut clock, START + 2 * DAY, None), (START + DAY - 1, false));
    assert_eq!(clock.uptime_ns, 0);
}

#[test]
fn an_election_does_not_pass_off_a_step_as_an_outage() {
    let mut clock = started();
    assert_eq!(read(&mut clock, START + 600, Some(1)), (START + 1, false));
    assert_eq!(read(&mut clock, START + 600, None), (START + 1, false));
}

#[test]
fn an_outage_is_still_believed_after_a_boot_with_wrong_clocks() {
    let mut clock = started();
    assert_eq!(read(&mut clock, START - 365 * DAY, None), (START, false));
    assert_eq!(read(&mut clock, START + 600, Some(1)), (START + 600, true));
}

#[test]
fn a_late_repeat_of_an_acceptance_does_not_accept_another_time() {
    let mut clock = started();
    read(&mut clock, START + 8 * DAY, None);
    let confirmed_ms = clock.skew().unwrap().wall_ms;
    clock.accept(confirmed_ms);
    assert_eq!(read(&mut clock, START, Some(0)), (START + 8 * DAY, false));
    clock.accept(confirmed_ms);
    assert!(clock.skew().is_some());
}

#[test]
fn clocks_that_have_gone_back_since_the_operator_saw_them_are_not_accepted() {
    let mut clock = started();
    read(&mut clock, START - DAY, Some(0));
    let confirmed_ms = clock.skew().unwrap().wall_ms;
    read(&mut clock, START - DAY - 11, Some(0));
    clock.accept(confirmed_ms);
    assert_eq!(clock.skew().map(|skew| skew.logged_ms), Some(START * 60_000));
}

#[test]
fn accepting_clocks_that_are_not_in_doubt_does_not_set_the_logged_time_back() {
    let mut clock = started();
    read(&mut clock, START + 25, None);
    assert_eq!(read(&mut clock, START, Some(0)), (START + 25, true));
    clock.accept(START * 60_000);
    assert_eq!(clock.logged_ns, (START + 25) * MINUTE_NS);
}

/// The leads of the logged time and of the wall clocks, in minutes.
fn leads(clock: &Clock) -> [u32; 2] {
    [clock.lead(FORMAT).logged_s(), clock.lead(FORMAT).wall_ahead_s()]
        .map(|seconds| seconds.div_ceil(60))
}

#[test]
fn the_steady_time_makes_no_leap_whether_or_not_there_was_an_election() {
    for (elapsed, logged_lead) in [(None, 25), (Some(0), 0)] {
        let mut clock = started();
        read(&mut clock, START + 25, elapsed);
        assert_eq!(leads(&clock), [logged_lead, 25]);
        read(&mut clock, START, Some(0));
        assert_eq!((leads(&clock), clock.notice()), ([logged_lead, 0], None));
        read(&mut clock, START + 10, Some(10));
        assert_eq!(clock.steady_ns, (START + 10) * MINUTE_NS);
    }
}

/// Both clocks leap 25 minutes after an idle minute, and the wall clocks are then put right.
#[test]
fn the_steady_time_makes_no_leap_over_a_pause_whatever_the_wall_clocks_show() {
    for wall in [START + 26, START + DAY] {
        let mut clock = started();
        let (elapsed_ns, paused_ns) = (Some(26 * MINUTE_NS), 25 * MINUTE_NS);
        clock.advance(ClockReading { wall_ns: wall * MINUTE_NS, elapsed_ns, paused_ns }, FORMAT);
        assert_eq!((clock.logged_ns / MINUTE_NS, leads(&clock)[0]), (START + 26, 25));
        read(&mut clock, START + 1, Some(0));
        assert_eq!(clock.steady_ns, (START + 1) * MINUTE_NS);
    }
}

/// Lets minutes pass on right clocks. The leader proposes every 20 s, and is paused for part of that.
fn stall(clock: &mut Clock, minutes: u64, paused_s: u64) {
    let (elapsed_ns, paused_ns) = (20 * SECOND_NS, paused_s * SECOND_NS);
    for _ in 0..3 * minutes {
        let wall_ns = clock.logged_ns + elapsed_ns;
        clock.advance(ClockReading { wall_ns, elapsed_ns: Some(elapsed_ns), paused_ns }, FORMAT);
    }
}

#[test]
fn any_number_of_short_pauses_leaves_the_steady_time_with_the_clocks() {
    let mut clock = started();
    stall(&mut clock, DAY, 20);
    assert_eq!((clock.steady_ns, clock.notice()), ((START + DAY) * MINUTE_NS, None));
}

#[test]
fn a_leader_that_keeps_pausing_catches_up_if_it_mostly_runs_or_the_clocks_are_accepted() {
    for (paused_s, lead) in [(5, 0), (15, 55)] {
        let mut clock = started();
        read(&mut clock, START + 25, None);
        stall(&mut clock, 60, paused_s);
        assert_eq!((leads(&clock), clock.notice().is_some()), ([lead, lead], lead > 0));
        clock.accept(clock.logged_ms());
        stall(&mut clock, 60, paused_s);
        assert_eq!((leads(&clock), clock.notice()), ([0, 0], None));
    }
}

/// By how many seconds the steady time is ahead once the clocks have been `step_s` ahead for ten seconds.
fn steady_gain_s(step_s: u64, format: u32) -> u64 {
    let mut clock = started();
    for second in 1..=11 {
        let wall_ns = START * MINUTE_NS + (second + step_s) * SECOND_NS;
        clock.advance(ClockReading { wall_ns, elapsed_ns: Some(SECOND_NS), paused_ns: 0 }, format);
    }
    clock.steady_ns / SECOND_NS - START * 60 - 11
}

#[test]
fn a_short_step_moves_the_steady_time_only_by_as_long_as_it_lasts() {
    assert_eq!([21, 59, 65, 300].map(|step_s| steady_gain_s(step_s, FORMAT)), [10; 4]);
}

#[test]
fn an_election_excuses_only_as_much_of_a_step_as_the_new_leader_saw_go_by() {
    let lead_s = |(unmeasured_s, format): (u64, u32)| {
        let (mut clock, wall_ns) = (started(), START * MINUTE_NS + 100 * SECOND_NS);
        clock.advance(
            ClockReading { wall_ns, elapsed_ns: None, paused_ns: unmeasured_s * SECOND_NS },
            format,
        );
        clock.wall_lead_ns / SECOND_NS
    };
    assert_eq!([(1, FORMAT), (90, FORMAT), (1, 20)].map(lead_s), [100, 0, 0]);
}

#[test]
fn a_record_says_how_far_corrected_clocks_are_behind_the_steady_time() {
    let mut clock = started();
    [6, 7, 8, 9, 4].into_iter().for_each(|wall| _ = read(&mut clock, START + wall, Some(1)));
    let steady_s = clock.steady_ns / SECOND_NS;
    assert!(steady_s > (START + 5) * 60);
    assert_eq!(steady_s - u64::from(clock.lead(FORMAT).wall_behind_s()), (START + 4) * 60);
    assert_eq!([clock.lead(FORMAT).wall_ahead_s(), clock.lead(22).to_words()[1]], [0, 0]);
}

#[test]
fn a_shard_of_format_20_keeps_the_steady_time_that_its_other_replicas_have() {
    assert_eq!([21, 59, 65, 300].map(|step_s| steady_gain_s(step_s, 20)), [21, 59, 65, 10]);
}

#[test]
fn a_step_after_an_idle_minute_does_not_move_the_steady_time() {
    let mut clock = started();
    read(&mut clock, START + 1 + 25, Some(1));
    assert_eq!(clock.steady_ns, (START + 1) * MINUTE_NS);
}

#[test]
fn after_an_outage_the_steady_time_catches_up_at_double_speed_or_when_an_operator_says_so() {
    let mut clock = started();
    read(&mut clock, START + 2, None);
    assert_eq!(leads(&clock), [0, 0], "an idle minute and a short outage");
    read(&mut clock, START + 602, None);
    read(&mut clock, START + 702, Some(100));
    assert_eq!(leads(&clock), [500, 500]);
    read(&mut clock, START + 1202, Some(500));
    assert_eq!((leads(&clock), clock.notice()), ([0, 0], None));

    read(&mut clock, START + 1802, None);
    let Some(ClockNotice::CatchingUp(skew)) = clock.notice() else { panic!("nobody is told") };
    clock.accept(skew.wall_ms);
    assert_eq!((leads(&clock), clock.notice()), ([0, 0], None));

    read(&mut clock, START + 1827, Some(0));
    clock.accept(skew.wall_ms);
    assert_eq!(leads(&clock), [0, 25], "a late repeat accepts no other step");
}

/// Clocks that are 25 minutes ahead from a boot give just the readings of right ones after an outage of
/// 25 minutes. Only their return tells the two apart.
#[test]
fn clocks_that_go_back_from_a_time_that_was_believed_are_reported_until_it_has_come() {
    let mut clock = started();
    read(&mut clock, START + 25, None);
    read(&mut clock, START + 55, Some(30));
    assert_eq!(clock.notice(), None);
    read(&mut clock, START + 30, Some(0));
    let Some(ClockNotice::WentBack(skew)) = clock.notice() else { panic!("nobody is told") };
    assert_eq!(skew.distance(), "0d 0h 25m");
    read(&mut clock, START + 55, Some(25));
    assert_eq!(clock.notice(), None);
}

#[test]
#[should_panic(expected = "watermarks may be ahead by more than billing's attribution")]
fn known_issue_clocks_that_stay_ahead_for_many_minutes_carry_the_steady_time_along() {
    let mut clock = started();
    read(&mut clock, START + 25, Some(0));
    read(&mut clock, START + 25 + 12, Some(12));
    let lead_minutes = clock.steady_ns / MINUTE_NS - (START + 12);
    assert!(lead_minutes <= 10, "watermarks may be ahead by more than billing's attribution");
}

#[test]
fn a_timestamp_further_ahead_than_clocks_can_have_stood_still_holds_nothing_up() {
    let waits = |logged_year: u64, year: u64| {
        let logged_ns = (logged_year - 1970) * YEAR_MS * MILLISECOND_NS;
        Clock { logged_ns, ..Clock::default() }.check_producer((year - 1970) * YEAR_MS).is_err()
    };
    assert_eq!([2028, 2038, 2100].map(|year| waits(2027, year)), [false; 3]);
    assert!(waits(2000, 2027), "these clocks were never set");
}

/// The shard is sent the same when its clocks have stood still for a day, and the event is valid.
#[test]
#[should_panic(expected = "the event waits, and gets no reject")]
fn known_issue_an_absurd_event_time_that_is_also_the_kafka_timestamp_holds_its_producer_up() {
    let verdict = started().check_producer((START + DAY) * 60_000);
    assert!(verdict.is_ok(), "the event waits, and gets no reject");
}

#[test]
fn the_logged_time_does_not_follow_the_clocks_back_as_a_doubt_ends() {
    let mut clock = started();
    assert_eq!(read(&mut clock, START - DAY, Some(1)), (START + 1, false));
    assert_eq!(read(&mut clock, START - 20, Some(0)), (START + 1, true));
}
