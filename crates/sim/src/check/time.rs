//! The time at which records are logged never goes back within a shard, except to a time that an
//! operator has accepted. While at most one clock is far off, it is also close to the truth, and no stamp
//! is more than [`MAX_STAMP_LEAD`] ahead of the good clocks.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_log::{Command, MAX_STAMP_LEAD, Operation};

use super::evidence::sightings;
use super::{Evidence, Verdict, require};
use crate::history::{Acceptance, Call, Fate, History, Read, Sent};
use crate::world::EPOCH;

/// Good clocks are within a second of the truth, and news of them can be some seconds old.
const TOLERANCE: Duration = Duration::from_secs(10);
/// Each record takes a stamp, and each election may skip a millisecond, beyond the stamp that a reader has asked for.
const CREEP_NS: u64 = 100_000_000;
const GOOD_CLOCKS_APART_MS: u64 = 2000;

/// When a record was logged by its shard's clock, and between which true times it was stored.
#[derive(Clone, Copy, Debug)]
struct Logging {
    logged_ms: u64,
    earliest: Duration,
    latest: Duration,
}

impl Logging {
    fn of(sent: &Sent, logged_ms: u64) -> Self {
        // A record that its sender was told is in doubt may be stored at any later time.
        let acknowledged = sent.settled.filter(|_| sent.fate != Fate::Unknown);
        Self { logged_ms, earliest: sent.sent, latest: acknowledged.unwrap_or(Duration::MAX) }
    }
}

pub(super) fn check(evidence: &Evidence) -> Verdict {
    let (history, mut timelines) = (evidence.history, BTreeMap::<_, BTreeMap<_, _>>::new());
    for (_, id, slice) in sightings(history) {
        let (sent, logged) = (&history[id], Duration::from_millis(slice.mark.logged_ms));
        let timeline = timelines.entry(slice.shard).or_default();
        timeline.insert(slice.mark.stamp, Logging::of(sent, slice.mark.logged_ms));
        let latest = EPOCH + sent.settled.unwrap_or(Duration::from_secs(100)) + TOLERANCE;
        require!(
            history.clocks_were_wild || (EPOCH + sent.sent - TOLERANCE..latest).contains(&logged),
            "{id:?} was sent at {:?}, and logged at {logged:?}",
            EPOCH + sent.sent
        );
    }
    for (shard, timeline) in timelines {
        let accepted = history.accepted_clocks.iter().filter(|it| it.0 == shard);
        let accepted = Vec::from_iter(accepted.map(|it| it.1));
        let lows = history.lows.iter().filter(|it| it.0 == shard);
        let lows = Vec::from_iter(lows.map(|&(_, logged_ms, when)| (logged_ms, when)));
        let step = unexcused_step_back(timeline.into_values().collect(), &accepted, &lows);
        require!(step.is_none(), "time goes back on shard {shard}: {step:?}");
    }
    check_stamps(history)
}

/// A client that is a member may push stamps as far as it likes, by a command or by the end of a read.
fn check_stamps(history: &History) -> Verdict {
    let is_push = |it: &Call| matches!(it.operation, Operation::Command(Command::Advance(_)));
    let is_bounded = !history.clocks_were_wild && !history.calls.iter().any(is_push);
    let Some(clock_lead) = history.good_clock_lead.filter(|_| is_bounded) else { return Ok(()) };
    for (_, id, slice) in sightings(history) {
        let (sent, stamp) = (&history[id], slice.mark.stamp);
        let Some(stored_by) = sent.settled.filter(|_| sent.fate != Fate::Unknown) else { continue };
        let lead = Duration::from_nanos(stamp.0).saturating_sub(EPOCH + stored_by);
        let has_asked = |read: &Read| {
            read.began <= stored_by
                && read.spec.through.is_some_and(|it| stamp <= it.plus(CREEP_NS))
        };
        require!(
            lead <= MAX_STAMP_LEAD + clock_lead || history.reads.iter().any(has_asked),
            "the stamp of {id:?} was {lead:?} ahead when it was acknowledged, at {stored_by:?}"
        );
    }
    Ok(())
}

/// Two neighbours among one shard's records, between which time goes back though nobody set it back.
///
/// No record need show how far back it was set. So one of the `lows` that the shard was seen at may
/// stand in for a record between the two: the step down to it must be excused, and the rest is forward.
fn unexcused_step_back(
    mut timeline: Vec<Logging>,
    accepted: &[Acceptance],
    lows: &[(u64, Duration)],
) -> Option<[Logging; 2]> {
    // A record was stored before any later one was acknowledged, and after any earlier one was sent.
    for at in (1..timeline.len()).rev() {
        timeline[at - 1].latest = timeline[at - 1].latest.min(timeline[at].latest);
    }
    for at in 1..timeline.len() {
        timeline[at].earliest = timeline[at].earliest.max(timeline[at - 1].earliest);
    }
    let mut pairs = timeline.windows(2).map(|pair| [pair[0], pair[1]]);
    pairs.find(|&[earlier, later]| {
        let is_excused = |to_ms, until| {
            let between =
                accepted.iter().filter(|it| (earlier.earliest..=until).contains(&it.when));
            was_set_back(earlier, to_ms, between.copied())
        };
        let mut passed = lows.iter().filter(|it| it.0 <= later.logged_ms && it.1 <= later.latest);
        let is_low_excused = |&(low_ms, when): &(u64, Duration)| is_excused(low_ms, when);
        // One that is excused must not hide another step back.
        let mut between =
            lows.iter().filter(|it| (earlier.latest..=later.earliest).contains(&it.1));
        later.logged_ms < earlier.logged_ms
            && !is_excused(later.logged_ms, later.latest)
            && !(passed.any(is_low_excused) && between.all(is_low_excused))
    })
}

/// Whether these acceptances, one after the other, can have taken a record's time to this one.
fn was_set_back(from: Logging, to_ms: u64, accepted: impl Iterator<Item = Acceptance>) -> bool {
    let (from_ms, tolerance_ms) = (from.logged_ms, TOLERANCE.as_millis() as u64);
    let (mut lowest_ms, mut came_back, mut is_unseen) = (from_ms, false, true);
    for Acceptance { skew, when, may_be_outdated } in accepted {
        // A leader shows the time of what it has applied, and a record in flight may have a later
        // one. Once that time has been shown, only acceptances can explain an earlier one.
        is_unseen &= when < from.latest && skew.logged_ms + tolerance_ms < from_ms;
        // An earlier acceptance has set the time far back, and this one finds it there.
        let is_far_back =
            (lowest_ms..from_ms.saturating_sub(tolerance_ms)).contains(&skew.logged_ms);
        if may_be_outdated || is_unseen || lowest_ms <= skew.logged_ms + tolerance_ms {
            lowest_ms = lowest_ms.min(skew.wall_ms - tolerance_ms);
        }
        // Only clocks that are far off need accepting. So a small step back is excused only if the
        // time had gone far ahead or been set far back, and was then set to just there.
        came_back |= (skew.logged_ms > from_ms + tolerance_ms || is_far_back)
            && skew.wall_ms.abs_diff(to_ms) <= GOOD_CLOCKS_APART_MS;
    }
    came_back || (lowest_ms..from_ms.saturating_sub(tolerance_ms)).contains(&to_ms)
}

#[cfg(test)]
mod tests {
    use tagline_log::{ClockSkew, Published, ShardId, Stamp};

    use super::*;
    use crate::ms;

    const NOW: u64 = 100_000_000;
    const HOUR: u64 = 3_600_000;
    const STORED: Fate = Fate::Published(Published { offset: 0, logged_ms: 0 });

    /// A record that was sent at `at_ms`, and whose sender was told its fate 10 ms later.
    fn record(at_ms: u64, fate: Fate, logged_ms: u64) -> Logging {
        let (home, slices, cause) = (ShardId(0), Vec::new(), Stamp::ZERO);
        let (sent, settled) = (ms(at_ms), Some(ms(at_ms + 10)));
        Logging::of(&Sent { home, slices, cause, sent, fate, settled }, logged_ms)
    }

    fn accept(skew: ClockSkew, at_ms: u64) -> Acceptance {
        Acceptance { skew, when: ms(at_ms), may_be_outdated: false }
    }

    /// Whether it passes, if the time was set from `logged_ms` to `wall_ms` 500 ms into the run.
    fn passes(timeline: &[Logging], logged_ms: u64, wall_ms: u64) -> bool {
        let accepted = [accept(ClockSkew { wall_ms, logged_ms }, 500)];
        unexcused_step_back(timeline.to_vec(), &accepted, &[]).is_none()
    }

    #[test]
    fn a_record_in_doubt_may_be_stored_after_an_acceptance_and_an_acknowledged_one_may_not() {
        let (first, back) = (record(0, STORED, NOW), NOW - HOUR);
        let in_doubt = record(100, Fate::Unknown, back);
        assert!(passes(&[first, in_doubt], NOW, back));
        assert!(!passes(&[first, record(100, STORED, back)], NOW, back));
        assert!(!passes(&[first, in_doubt, record(200, STORED, back)], NOW, back));
    }

    #[test]
    fn an_acceptance_excuses_only_its_own_step() {
        let (first, back) = (record(0, STORED, NOW), NOW - HOUR);
        assert!(passes(&[first, record(600, STORED, back)], NOW, back));
        assert!(!passes(&[first, record(600, STORED, back - HOUR)], NOW, back));
        assert!(!passes(&[first, record(600, STORED, NOW - 1)], NOW, back));
        assert!(!passes(&[record(550, STORED, NOW), record(600, STORED, back)], NOW, back));
    }

    #[test]
    fn a_time_that_was_set_far_back_may_be_set_again_to_just_below_where_it_was() {
        let timeline = vec![record(0, STORED, NOW), record(600, STORED, NOW - 900)];
        let back = accept(ClockSkew { logged_ms: NOW, wall_ms: NOW - HOUR }, 400);
        let forth = accept(ClockSkew { logged_ms: NOW - HOUR, wall_ms: NOW - 1000 }, 500);
        assert!(unexcused_step_back(timeline.clone(), &[back, forth], &[]).is_none());
        assert!(unexcused_step_back(timeline.clone(), &[back], &[]).is_some());
        assert!(unexcused_step_back(timeline, &[forth], &[]).is_some());
    }

    #[test]
    fn an_outdated_doubt_excuses_a_long_step_to_the_confirmed_time_and_no_short_one() {
        let passes = |may_be_outdated, wall_ms, to_ms| {
            let skew = ClockSkew { wall_ms, logged_ms: NOW - 2 * HOUR };
            let accepted = [Acceptance { may_be_outdated, ..accept(skew, 500) }];
            let timeline = vec![record(0, STORED, NOW), record(600, STORED, to_ms)];
            unexcused_step_back(timeline, &accepted, &[]).is_none()
        };
        assert!(passes(true, NOW - HOUR, NOW - HOUR));
        assert!(!passes(false, NOW - HOUR, NOW - HOUR));
        assert!(!passes(true, NOW - HOUR, NOW - 2 * HOUR));
        assert!(!passes(true, NOW - 1000, NOW - 900));
    }

    #[test]
    fn only_a_record_in_flight_may_have_a_later_time_than_the_operator_was_shown() {
        let passes = |sent_ms, wall_ms, to_ms| {
            let timeline = [record(sent_ms, STORED, NOW), record(600, STORED, to_ms)];
            passes(&timeline, NOW - 2 * HOUR, wall_ms)
        };
        assert!(passes(495, NOW - HOUR, NOW - HOUR));
        assert!(!passes(490, NOW - HOUR, NOW - HOUR), "it was acknowledged before");
        assert!(!passes(501, NOW - HOUR, NOW - HOUR), "it was sent afterwards");
        assert!(!passes(495, NOW - HOUR, NOW - 2 * HOUR));
        assert!(!passes(495, NOW - 1000, NOW - 900));
    }

    #[test]
    fn a_record_in_flight_does_not_excuse_a_step_back_between_two_acceptances() {
        let passes = |first_shown_ms, then_shown_ms| {
            let timeline = vec![record(495, STORED, NOW), record(600, STORED, NOW - 5 * HOUR)];
            let first = accept(ClockSkew { logged_ms: first_shown_ms, wall_ms: NOW - HOUR }, 498);
            let then = accept(ClockSkew { logged_ms: then_shown_ms, wall_ms: NOW - 5 * HOUR }, 500);
            unexcused_step_back(timeline, &[first, then], &[]).is_none()
        };
        assert!(passes(NOW, NOW - HOUR));
        assert!(!passes(NOW, NOW - 2 * HOUR));
        assert!(passes(NOW - 2 * HOUR, NOW - 2 * HOUR), "neither had been applied");
    }

    #[test]
    fn a_time_that_went_far_ahead_may_be_set_back_to_just_below_where_it_was() {
        let timeline = [record(0, STORED, NOW), record(600, STORED, NOW - 900)];
        assert!(passes(&timeline, NOW + HOUR, NOW - 1000));
        assert!(!passes(&timeline, NOW + HOUR, NOW - HOUR));
        assert!(!passes(&timeline, NOW, NOW - 1000));
    }

    #[test]
    fn a_time_that_was_seen_to_be_set_far_back_may_come_forward_without_an_operator() {
        let timeline = [record(0, STORED, NOW), record(600, STORED, NOW - 900)];
        let back = [accept(ClockSkew { logged_ms: NOW, wall_ms: NOW - HOUR }, 400)];
        let passes = |accepted: &[_], low_ms, at_ms| {
            unexcused_step_back(timeline.to_vec(), accepted, &[(low_ms, ms(at_ms))]).is_none()
        };
        assert!(passes(&back, NOW - HOUR, 410));
        assert!(!passes(&[], NOW - HOUR, 410));
        assert!(!passes(&back, NOW - HOUR, 390));
        assert!(!passes(&back, NOW - HOUR, 700));
        assert!(!passes(&back, NOW - 2 * HOUR, 410));
        assert!(!passes(&back, NOW - 900, 410));
        let then_unaccepted = [(NOW - HOUR, ms(410)), (NOW - 900, ms(550))];
        assert!(unexcused_step_back(timeline.to_vec(), &back, &then_unaccepted).is_some());
    }
}
