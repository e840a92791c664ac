//! The rules of a shard, one by one.

mod backups;
mod gaps;
pub(super) mod lost_moves;

use super::*;
use crate::{Fence, HolderId, Move, ProducerSequence, PublishItem, Record, ShardLimit, WriterId};

const HERE: ShardId = ShardId(1);
const LOCAL: Tag = Tag::local(HERE, 100, 0);
const FOREIGN: Tag = Tag::shared(ShardId(2), 100, 0);
const WRITER: WriterId = WriterId(7 << 32);

struct Shard {
    state: ShardState,
    stored: Vec<(Tag, SliceMeta)>,
}

impl Shard {
    fn new() -> Self {
        Self { state: ShardState::new(HERE, &[NodeId(1)]), stored: Vec::new() }
    }

    fn propose(&mut self, proposal: Proposal<&[u8]>) -> Vec<Result<Answer, Refusal>> {
        let note =
            |_, slices: &[Stored]| self.stored.extend(slices.iter().map(|it| (it.tag, it.mark)));
        let (outcomes, _) = self.state.apply(proposal, note);
        self.stored.sort_by_key(|&(_, mark)| mark.stamp);
        outcomes
    }

    fn run(&mut self, command: Command<&[u8]>) -> Result<Answer, Refusal> {
        self.propose(Proposal { commands: vec![command], ..empty() }).remove(0)
    }

    fn fence(&mut self, claim: u64, token: u64) -> Result<Fence, Refusal> {
        match self.run(Command::Fence { writer: WRITER, claim, token })? {
            Answer::Fenced(fence) => Ok(fence),
            other => panic!("{other:?}"),
        }
    }

    /// As the holder of a fence whose token was the number of its instance.
    fn append(&mut self, instance: u64, first: u64, tags: &[Tag]) -> Result<Stamp, Refusal> {
        let mut record = tags.iter().fold(Record::new(), |record, &tag| record.with(tag, "x"));
        let mut run = Vec::new();
        record.prepare().unwrap();
        record.pack_into(&mut run);
        let (writer, after) = (WRITER, Stamp::ZERO);
        match self.run(Command::Append(Append {
            writer,
            instance,
            token: instance,
            first,
            after,
            reserved: false,
            run: &run,
            is_bound: false,
        }))? {
            Answer::Saved(stamp) => Ok(stamp),
            other => panic!("{other:?}"),
        }
    }

    fn publish(&mut self, epoch: u16, first: u32, count: u32) -> Result<u64, Refusal> {
        self.publish_as(ProducerSequence { source: 1, epoch, first, owner: 0 }, count)
    }

    fn publish_as(&mut self, serial: ProducerSequence, count: u32) -> Result<u64, Refusal> {
        let serial = Some(serial);
        match self.run(Command::Publish(vec![PublishItem::new(LOCAL, count, serial, &b"x"[..])]))? {
            Answer::Published(fates) => fates[0].map(|at| at.offset),
            other => panic!("{other:?}"),
        }
    }
}

fn empty<'a>() -> Proposal<&'a [u8]> {
    let clock = ClockReading::default();
    Proposal { floor: Stamp::ZERO, ceiling: Stamp::ZERO, clock, commands: Vec::new() }
}

/// A proposal that is made `elapsed_ms` after the last, when the wall clocks show `wall_ms`.
fn at<'a>(wall_ms: u64, elapsed_ms: u64) -> Proposal<&'a [u8]> {
    let (wall_ns, elapsed_ns) = (wall_ms * 1_000_000, Some(elapsed_ms * 1_000_000));
    Proposal { clock: ClockReading { wall_ns, elapsed_ns, paused_ns: 0 }, ..empty() }
}

#[test]
fn a_retry_gets_its_first_stamp_and_a_gap_is_refused() {
    let mut shard = Shard::new();
    shard.fence(0, 1).unwrap();
    let first = shard.append(1, 1, &[LOCAL]);
    assert_eq!(shard.append(1, 3, &[LOCAL]), Err(Refusal::OutOfOrder));
    shard.append(1, 2, &[LOCAL]).unwrap();
    assert_eq!(shard.append(1, 1, &[LOCAL]), first);
    assert_eq!(shard.stored.len(), 2);
}

#[test]
fn an_instance_of_the_same_number_from_another_fence_is_refused() {
    let mut shard = Shard::new();
    assert_eq!(shard.fence(0, 7).unwrap().instance, 1);
    assert_eq!(shard.append(1, 1, &[LOCAL]), Err(Refusal::Replaced));
}

#[test]
fn a_repeated_fence_changes_nothing_and_a_lower_claim_is_refused() {
    let mut shard = Shard::new();
    let fence = shard.fence(5, 1);
    shard.append(1, 1, &[LOCAL]).unwrap();
    assert_eq!(shard.fence(5, 1), fence);
    assert_eq!(shard.fence(4, 2), Err(Refusal::StaleClaim(5)));
    shard.append(1, 2, &[LOCAL]).unwrap();
}

#[test]
fn a_fence_names_the_last_record_even_past_an_instance_that_wrote_none_and_a_trim() {
    let mut shard = Shard::new();
    shard.fence(1, 1).unwrap();
    let stamp = shard.append(1, 1, &[LOCAL]).unwrap();
    shard.run(Command::Trim(vec![(LOCAL, Stamp::MAX)])).unwrap();
    shard.fence(2, 2).unwrap();
    assert_eq!(shard.fence(3, 3).unwrap().last, Some(Position { stamp, shard: HERE }));
    assert_eq!(shard.append(1, 2, &[LOCAL]), Err(Refusal::Replaced));
    assert_eq!(shard.state.counters.zombies_refused, 1);
}

#[test]
fn a_record_with_one_foreign_tag_is_stored_in_none_until_the_shard_has_joined() {
    let mut shard = Shard::new();
    shard.fence(0, 1).unwrap();
    assert_eq!(shard.append(1, 1, &[LOCAL, FOREIGN]), Err(Refusal::ForeignTag(FOREIGN)));
    assert!(shard.stored.is_empty());
    shard.run(Command::Join { tags: vec![FOREIGN], above: Stamp(1000) }).unwrap();
    assert!(shard.append(1, 1, &[LOCAL, FOREIGN]).unwrap() > Stamp(1000));
}

#[test]
fn another_shards_local_tag_can_never_be_joined() {
    let tag = Tag::local(ShardId(2), 100, 0);
    let join = Command::Join { tags: vec![tag], above: Stamp::ZERO };
    assert_eq!(Shard::new().run(join), Err(Refusal::ForeignTag(tag)));
}

#[test]
fn a_new_term_stamps_above_the_ceiling_and_logged_time_never_goes_back() {
    let mut shard = Shard::new();
    shard.fence(0, 1).unwrap();
    let ceiling = Stamp(1_000_000_000);
    shard.propose(Proposal { ceiling, ..at(50, 50) });
    assert!(shard.append(1, 1, &[LOCAL]).unwrap() < ceiling);
    shard.state.begin_term();
    assert!(shard.append(1, 2, &[LOCAL]).unwrap() > ceiling);
    assert!(shard.stored.iter().all(|(_, mark)| mark.logged_ms == 50));
}

#[test]
fn serials_start_at_zero_repeat_harmlessly_and_end_with_their_epoch() {
    let mut shard = Shard::new();
    assert_eq!(shard.publish(0, 3, 1), Err(Refusal::OutOfOrder));
    assert_eq!(
        [shard.publish(0, 0, 3), shard.publish(0, 3, 1), shard.publish(0, 0, 3)],
        [Ok(0), Ok(3), Ok(0)]
    );
    assert_eq!(shard.publish(1, 4, 1), Err(Refusal::OutOfOrder));
    assert_eq!(shard.publish(1, 0, 1), Ok(4));
    assert_eq!(shard.publish(0, 4, 1), Err(Refusal::Replaced));
}

#[test]
fn serials_wrap_after_the_highest_signed_number() {
    let mut shard = Shard::new();
    shard.publish(0, 0, i32::MAX as u32).unwrap();
    shard.publish(0, i32::MAX as u32, 3).unwrap();
    shard.publish(0, 2, 1).unwrap();
}

#[test]
fn a_trim_stops_at_the_lowest_hold_and_holds_only_rise() {
    let mut shard = Shard::new();
    shard.fence(0, 1).unwrap();
    let [one, two, three] = [1, 2, 3].map(|number| shard.append(1, number, &[LOCAL]).unwrap());
    let (slow, fast) = (HolderId(1), HolderId(2));
    shard
        .run(Command::Hold(vec![(slow, LOCAL, two), (slow, LOCAL, one), (fast, LOCAL, Stamp::MAX)]))
        .unwrap();
    shard.run(Command::Trim(vec![(LOCAL, Stamp::MAX)])).unwrap();
    assert_eq!(shard.state.tags.trimmed(LOCAL), two);
    shard.run(Command::Release(vec![(slow, LOCAL)])).unwrap();
    shard.run(Command::Trim(vec![(LOCAL, Stamp::MAX)])).unwrap();
    assert_eq!(shard.state.tags.trimmed(LOCAL), three);
}

#[test]
fn a_dead_voter_is_removed_only_after_its_replacement_has_caught_up_and_votes() {
    let [a, b, dead, spare] = [1, 2, 3, 4].map(NodeId);
    let (mut members, wanted) = (Members::new(&[a, b, dead]), [a, b, spare]);
    members = members.after(&members.next_step(&wanted, |_| false, |_| false).unwrap(), 2).unwrap();
    assert_eq!(members.next_step(&wanted, |_| false, |_| false), None);
    assert_eq!(members.next_step(&wanted, |node| node != spare, |_| false), None);
    let enter = Change::EnterJoint(wanted.to_vec());
    for step in [enter, Change::LeaveJoint, Change::RemoveLearner(dead)] {
        assert_eq!(members.next_step(&wanted, |_| true, |_| false).as_ref(), Some(&step));
        members = members.after(&step, 2).unwrap();
    }
    assert_eq!(
        (members.next_step(&wanted, |_| true, |_| false), members.voters),
        (None, wanted.to_vec())
    );
}

fn retire(spaces: std::ops::Range<u32>) -> Command<&'static [u8]> {
    Command::Retire(vec![spaces].into())
}

#[test]
fn a_shard_that_is_full_of_tags_has_room_again_once_they_are_retired() {
    let mut shard = Shard::new();
    let empty_bytes = crate::format::encode(&shard.state).len();
    let hold = |space| {
        let tags = (0..50_000).map(|index| Tag::local(HERE, space, index));
        Command::Hold(tags.map(|tag| (HolderId(1), tag, Stamp::ZERO)).collect())
    };
    (200..205).for_each(|space| assert_eq!(shard.run(hold(space)), Ok(Answer::Done)));
    assert_eq!(shard.run(hold(205)), Err(Refusal::NoRoom(ShardLimit::Tags)));
    (200..205).for_each(|space| assert_eq!(shard.run(retire(space..space + 1)), Ok(Answer::Done)));
    // A late hold must not bring them back.
    shard.run(hold(200)).unwrap();
    assert!(crate::format::encode(&shard.state).len() < empty_bytes + 10);
    assert_eq!(shard.run(hold(205)), Ok(Answer::Done));
}

#[test]
fn a_shard_that_can_remember_no_more_deletions_says_so_and_takes_those_that_merge() {
    let mut shard = Shard::new();
    let apart = |spaces: std::ops::Range<u32>| {
        Command::Retire(Vec::from_iter(spaces.map(|it| 2 * it..2 * it + 1)).into())
    };
    for first in (100..250_100).step_by(50_000) {
        shard.run(apart(first..first + 50_000)).unwrap();
    }
    let refusal = shard.run(apart(250_100..250_101)).unwrap_err();
    assert!(refusal.to_string().contains("too many deletions"), "{refusal}");
    assert_eq!(shard.run(retire(200..500_202)), Ok(Answer::Done));
}

#[test]
fn a_retired_tag_reads_as_trimmed_and_takes_no_more() {
    let mut shard = Shard::new();
    shard.fence(0, 1).unwrap();
    let saved = shard.append(1, 1, &[LOCAL]).unwrap();
    shard.run(retire(100..101)).unwrap();
    assert!(shard.state.tags.trimmed(LOCAL) >= saved);
    assert_eq!(shard.append(1, 2, &[LOCAL]), Err(Refusal::Retired(LOCAL)));
    assert_eq!(shard.append(1, 1, &[LOCAL]), Ok(saved), "a repeat is never refused");
}

#[test]
fn holds_and_guests_are_limited_but_a_hold_can_always_be_raised() {
    let mut shard = Shard::new();
    let hold = |index, holders: std::ops::Range<u64>, stamp| {
        let tag = Tag::local(HERE, 100, index);
        Command::Hold(holders.map(|it| (HolderId(it), tag, Stamp(stamp))).collect())
    };
    assert_eq!(shard.run(hold(0, 0..20_001, 1)), Err(Refusal::NoRoom(ShardLimit::HoldsOfTag)));
    (0..100).for_each(|index| assert_eq!(shard.run(hold(index, 0..20_000, 1)), Ok(Answer::Done)));
    let admit = || Command::Admit { guest: ShardId(2), tags: vec![Tag::shared(HERE, 101, 0)] };
    assert_eq!(shard.run(hold(100, 0..1, 1)), Err(Refusal::NoRoom(ShardLimit::Ties)));
    assert_eq!(shard.run(admit()), Err(Refusal::NoRoom(ShardLimit::Ties)));
    assert_eq!(shard.run(hold(0, 0..1, 2)), Ok(Answer::Done));
    shard.run(Command::Release(vec![(HolderId(0), LOCAL)])).unwrap();
    assert!(shard.run(admit()).is_ok());
}

#[test]
fn a_retry_is_still_recognised_while_the_clocks_are_in_doubt() {
    let mut shard = Shard::new();
    shard.publish(0, 0, 1).unwrap();
    shard.propose(at(86_400_000, 1));
    shard.state.clock.accept(86_400_000);
    // From here on, the readings are a day behind.
    assert!(matches!(shard.publish(0, 1, 1), Err(Refusal::ClockSkew(_))));
    assert_eq!(shard.publish(0, 0, 1), Ok(0));
}

/// A move of one tag to this shard.
fn arrival(number: u64, tag: Tag) -> Command<&'static [u8]> {
    let (from, writers) = (tag.anchor(), Vec::new());
    Command::Expect(Move { number, from, to: HERE, writers, tags: vec![tag] })
}

#[test]
fn a_move_that_found_no_room_stays_refused_when_there_is_some() {
    let (mut shard, tag) = (Shard::new(), Tag::local(ShardId(2), 100, 0));
    for space in 200..205 {
        let tags = (0..50_000).map(|index| Tag::local(HERE, space, index));
        shard.run(Command::Hold(tags.map(|it| (HolderId(1), it, Stamp::ZERO)).collect())).unwrap();
    }
    assert_eq!(shard.run(arrival(1, tag)), Err(Refusal::NoRoom(ShardLimit::Tags)));
    shard.run(retire(200..205)).unwrap();
    assert_eq!(shard.run(arrival(1, tag)), Err(Refusal::GivenUp));
    assert_eq!(shard.run(arrival(2, tag)), Ok(Answer::Done));
    assert_eq!(shard.run(arrival(1, tag)), Err(Refusal::GivenUp), "even in the wake of another");
}

#[test]
fn a_move_stays_given_up_however_many_follow_it_and_one_that_was_begun_goes_on() {
    let (mut shard, tag) = (Shard::new(), |index| Tag::local(ShardId(2), 100, index));
    shard.run(arrival(1, tag(1))).unwrap();
    for number in 2..=3 * moves::MAX_GIVEN_UP as u64 {
        shard.run(Command::Withdraw(number)).unwrap();
    }
    assert_eq!(shard.run(arrival(2, tag(2))), Err(Refusal::GivenUp));
    assert_eq!(shard.run(arrival(1, tag(1))), Ok(Answer::Done));
    assert!(crate::format::encode(&shard.state).len() < 3 * moves::MAX_GIVEN_UP);
}

#[test]
fn retired_writers_are_forgotten_whether_they_stayed_or_left_and_their_zombies_stay_refused() {
    let mut shard = Shard::new();
    let empty_bytes = crate::format::encode(&shard.state).len();
    shard.fence(1, 1).unwrap();
    let writers = Vec::from_iter((100..200).map(|index| WriterId(WRITER.0 + index)));
    let what = Move { number: 1, from: HERE, to: ShardId(9), writers, tags: Vec::new() };
    shard.run(Command::Seal(what.clone())).unwrap();

    assert!(shard.run(Command::RetireWriters(vec![0..1, 7..8].into())).is_err());
    shard.run(Command::RetireWriters(vec![3..5, 7..8].into())).unwrap();
    assert_eq!(shard.append(1, 1, &[LOCAL]), Err(Refusal::Replaced));
    assert_eq!(shard.fence(2, 2), Err(Refusal::Replaced));
    assert!(shard.run(Command::Seal(what)).is_ok(), "a repeat is never refused");
    assert!(crate::format::encode(&shard.state).len() < empty_bytes + 10);
    assert!(shard.run(Command::Fence { writer: WriterId(1 << 32), claim: 1, token: 1 }).is_ok());
}

#[test]
fn a_shard_that_has_no_records_yet_doubts_wrong_clocks_like_any_other() {
    const DAY_MS: u64 = 86_400_000;
    for wrong_ms in [635 * DAY_MS, 1008 * DAY_MS] {
        let mut shard = Shard::new();
        shard.propose(at(1000 * DAY_MS, 0));
        shard.propose(at(wrong_ms, 0));
        assert_eq!(shard.state.clock.skew().map(|skew| skew.logged_ms), Some(1000 * DAY_MS));
    }
}

#[test]
fn an_input_whose_producers_clock_is_far_ahead_is_refused_until_the_log_has_caught_up() {
    const NOW_MS: u64 = 1_800_000_000_000;
    const HOUR_MS: u64 = 3_600_000;
    let mut shard = Shard::new();
    let mut publish = |proposal, source, time_ms, is_input| {
        let serial = Some(ProducerSequence { source, epoch: 0, first: 0, owner: 0 });
        let item =
            PublishItem { time_ms, is_input, ..PublishItem::new(LOCAL, 1, serial, &b"x"[..]) };
        let commands = vec![Command::Publish(vec![item])];
        match &shard.propose(Proposal { commands, ..proposal })[0] {
            Ok(Answer::Published(fates)) => {
                (fates[0].map(|at| at.offset), shard.state.clock.notice())
            }
            other => panic!("{other:?}"),
        }
    };
    let skew = ClockSkew { wall_ms: NOW_MS + HOUR_MS, logged_ms: NOW_MS };
    assert_eq!(
        publish(at(NOW_MS, 0), 1, NOW_MS + HOUR_MS, true),
        (Err(Refusal::AheadOfLog(skew)), Some(ClockNotice::ProducerAhead(skew)))
    );
    assert_eq!(publish(at(NOW_MS, 0), 2, NOW_MS + HOUR_MS, false).0, Ok(0), "no job reads it");
    assert_eq!(publish(at(NOW_MS, 0), 3, NOW_MS + HOUR_MS * 9 / 10, true).0, Ok(1));
    assert_eq!(publish(at(NOW_MS, 0), 4, 1000 * NOW_MS, true).0, Ok(2), "no clock shows that");
    assert_eq!(publish(at(NOW_MS + HOUR_MS, HOUR_MS), 1, NOW_MS + HOUR_MS, true), (Ok(3), None));
}

#[test]
fn a_policy_refuses_older_expiries_and_policies_and_closes_a_space_to_all_but_writers() {
    let mut shard = Shard::new();
    let enforce = |version, closed: &[Tag]| {
        let closed = Vec::from_iter(closed.iter().map(|it| it.space()..it.space() + 1)).into();
        Command::Enforce(crate::CatalogPolicy { version, closed, ..Default::default() }.into())
    };
    let expire = |version| Command::Expire { version, trims: vec![(LOCAL, Stamp::MAX, 0)] };
    shard.publish(0, 0, 1).unwrap();
    shard.run(enforce(5, &[LOCAL])).unwrap();
    assert_eq!(shard.run(expire(4)), Err(Refusal::StalePolicy(5)));
    assert_eq!(shard.run(enforce(4, &[])), Err(Refusal::StalePolicy(5)));
    assert_eq!(shard.state.tags.trimmed(LOCAL), Stamp::ZERO);
    assert_eq!([shard.publish(0, 0, 1), shard.publish(0, 1, 1)], [Ok(0), Err(Refusal::Closed)]);
    shard.fence(0, 1).unwrap();
    let last = shard.append(1, 1, &[LOCAL]).unwrap();
    shard.run(expire(5)).unwrap();
    assert_eq!(shard.state.tags.trimmed(LOCAL), last);
    shard.run(enforce(6, &[])).unwrap();
    assert_eq!(shard.publish(0, 1, 1), Ok(2));
}
