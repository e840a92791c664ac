//! Moves of partitions that have more producers than one message can carry.

use std::num::NonZeroU32;

use super::*;
use crate::RetryEvidence;
use crate::recovery::LostMoves;
use crate::shard::tests::lost_moves::lossy_recovery;
use crate::{MAX_OPERATION_TAGS, MovedState, ProducerConnection};

/// The old home and the new one, which expects so many partitions.
fn homes(mut old: Shard, partitions: u32) -> (Shard, Shard) {
    let mut new = Shard::new(THERE);
    new.run(Command::Expect(move_of(partitions))).unwrap();
    old.now_ms += 1;
    (old, new)
}

/// Gives the piece that follows `previous`, or the first.
fn piece(
    old: &mut Shard,
    partitions: u32,
    previous: Option<&MovedState>,
) -> Option<Box<MovedState>> {
    let command = match previous {
        None => Command::Seal(move_of(partitions)),
        Some(previous) => match previous.next_step()? {
            (HERE, Command::SealRest { what, first_producer }) => {
                Command::SealRest { what, first_producer }
            }
            other => panic!("{other:?}"),
        },
    };
    match old.run(command) {
        Ok(Answer::Sealed(handover)) => Some(handover),
        other => panic!("the seal gave {other:?}"),
    }
}

/// Makes the move, with `meanwhile` after each piece but the last. Gives the pieces.
fn carry(
    (old, new): (&mut Shard, &mut Shard),
    partitions: u32,
    mut meanwhile: impl FnMut(&mut Shard, &mut Shard),
) -> Vec<MovedState> {
    let mut pieces = Vec::new();
    while let Some(handover) = piece(old, partitions, pieces.last()) {
        new.run(Command::Adopt(handover.clone())).unwrap();
        if handover.next_step().is_some() {
            meanwhile(old, new);
        }
        pieces.push(*handover);
    }
    pieces
}

fn wire_bytes(handover: &MovedState) -> usize {
    crate::format::encode(handover).len()
}

#[test]
fn a_crowd_of_producers_that_keeps_writing_moves_at_once_and_no_retry_is_stored_twice() {
    let mut old = Shard::new(HERE);
    old.serve(0..14_000, 64);
    let (mut old, mut new) = homes(old, 64);
    let mut turn = 0;
    let pieces = carry((&mut old, &mut new), 64, |old, new| {
        // Retries at the old home make summarised producers active, and active ones summarised.
        turn += 1;
        old.now_ms += 1;
        (turn..14_000).step_by(5).for_each(|source| _ = old.send(source, 0));
        assert_eq!(old.send(0, 1), Err(Refusal::Moved(THERE)));
        for (source, batch) in [(0, 1), (13_999, 0), (14_000, 0)] {
            let fate = new.send(source, batch);
            assert_eq!(fate, Err(Refusal::Busy), "it is open before all its producers have come");
        }
    });
    assert!(pieces.len() > 1 && pieces.iter().all(|it| wire_bytes(it) < 5 << 20));
    new.restart();
    (0..14_000).for_each(|source| _ = new.send_all(source, 0, 0..64));
    assert_eq!((new.state.counters.slices, new.state.counters.repeats), (0, 14_000 * 64));
    assert_eq!(new.send(0, 1), Ok(28_000));
    assert_eq!(old.state.producers.producers(), 14_000, "none was forgotten for the move");
}

#[test]
fn a_piece_that_comes_after_the_last_does_not_set_a_producer_back() {
    let mut old = Shard::new(HERE);
    old.serve(0..2000, 64);
    let (mut old, mut new) = homes(old, 64);
    let pieces = carry((&mut old, &mut new), 64, |_, new| _ = new.restart());
    assert!(pieces.len() > 1);
    assert_eq!([0, 1999].map(|source| new.send(source, 0)), [Ok(0), Ok(3998)]);
    assert_eq!([0, 1999].map(|source| new.send(source, 1)), [Ok(4000), Ok(4002)]);
    // A deposed controller goes through the whole move again.
    carry((&mut old, &mut new), 64, |_, _| {});
    assert_eq!([0, 1999].map(|source| new.send(source, 1)), [Ok(4000), Ok(4002)]);
}

#[test]
fn two_movers_whose_pieces_end_at_different_producers_leave_none_behind() {
    for is_first_finishing in [true, false] {
        let (mut old, mut new) = homes(Shard::new(HERE), 64);
        old.serve(0..2900, 64);
        let first = piece(&mut old, 64, None).unwrap();
        new.run(Command::Adopt(first.clone())).unwrap();
        // Summaries are smaller, so the other mover's first piece reaches further.
        let table = &mut old.state.producers;
        table.limits.windows = 170_000;
        table.limit_windows(&Spaces::default());
        let second = piece(&mut old, 64, None).unwrap();
        assert!(second.next_step().is_some() && second.next_step() != first.next_step());
        new.run(Command::Adopt(second.clone())).unwrap();
        _ = (old.restart(), new.restart());

        let order = if is_first_finishing { [first, second] } else { [second, first] };
        for mut previous in order {
            while let Some(next) = piece(&mut old, 64, Some(&previous)) {
                new.run(Command::Adopt(next.clone())).unwrap();
                previous = next;
            }
            (0..2900).for_each(|source| _ = new.send_all(source, 0, 0..64));
            (0..2900).for_each(|source| assert!(new.send(source, 1).is_ok()));
            assert_eq!(new.state.counters.slices, 2900);
        }
    }
}

#[test]
fn a_mover_must_start_again_if_a_recovery_may_have_lost_its_earlier_pieces() {
    let (mut old, mut new) = homes(Shard::new(HERE), 64);
    old.serve(0..2000, 64);
    new.state.format = 21;
    let (kept, first) = (crate::format::encode(&new.state), piece(&mut old, 64, None).unwrap());
    new.run(Command::Adopt(first.clone())).unwrap();

    new.state = ShardState::decode(&kept, THERE).unwrap();
    let lost = LostMoves { departures: Vec::new(), lossy_shards: vec![THERE], guests: Vec::new() };
    new.state.recover(lossy_recovery(THERE), lost, &[]);
    let second = piece(&mut old, 64, Some(&first)).unwrap();
    assert_eq!(new.run(Command::Adopt(second)), Err(Refusal::GivenUp));
}

#[test]
fn a_move_goes_on_without_a_stream_that_either_home_retires_between_two_pieces() {
    let doomed = Tag::local(HERE, 99, 0);
    for is_by_old in [true, false] {
        let (mut old, mut new, mut what) = (Shard::new(HERE), Shard::new(THERE), move_of(64));
        what.tags.push(doomed);
        old.serve(0..2000, 64);
        for source in [0, 1999] {
            let serial = Some(ProducerSequence { source, epoch: 0, first: 0, owner: 0 });
            super::doubts::publish(&mut old, PublishItem::new(doomed, 1, serial, &b"x"[..]))
                .unwrap();
        }
        new.run(Command::Expect(what.clone())).unwrap();
        let Ok(Answer::Sealed(mut previous)) = old.run(Command::Seal(what)) else { panic!() };
        new.run(Command::Adopt(previous.clone())).unwrap();
        assert!(previous.next_step().is_some());
        let shard = if is_by_old { &mut old } else { &mut new };
        shard.run(Command::Retire(Vec::from_iter([99..100, 200..201]).into())).unwrap();
        while let Some(next) = piece(&mut old, 64, Some(&previous)) {
            new.run(Command::Adopt(next.clone())).unwrap();
            previous = next;
        }
        new.restart();
        (0..2000).for_each(|source| _ = new.send_all(source, 0, 0..64));
        assert_eq!((new.state.counters.slices, new.state.counters.repeats), (0, 2000 * 64));
        assert_eq!(new.send(0, 1), Ok(4000));
    }
}

#[test]
fn a_producer_that_either_home_forgets_between_two_pieces_is_in_doubt() {
    for is_by_old in [true, false] {
        let (mut old, mut new) = homes(Shard::new(HERE), 64);
        old.serve(0..2000, 64);
        let pieces = carry((&mut old, &mut new), 64, |old, new| {
            let shard = if is_by_old { old } else { new };
            let table = &mut shard.state.producers;
            let small = ProducerLimits { windows: 40, producers: 100, ..table.limits };
            let limits = std::mem::replace(&mut table.limits, small);
            table.limit_windows(&Spaces::default());
            table.forget_idle(2 * IDLE_MS, 0);
            table.limits = limits;
        });
        assert!(pieces.len() > 1);
        let fates = Vec::from_iter((0..2000).map(|source| new.send(source, 0)));
        assert!(fates.contains(&Err(Refusal::MayBeStored)));
        assert_eq!(new.state.counters.slices, 0);
    }
}

/// A window with as much as it can hold, and with numbers as large as they can be.
fn largest_window() -> Window {
    let (mut window, checksum) = (Window::EMPTY, Some(NonZeroU32::MAX));
    for nth in 0..20 {
        let serial = ProducerSequence { source: 0, epoch: u16::MAX, first: 1 << 30, owner: 0 };
        let via = Some(ProducerConnection(u32::MAX - nth / 5));
        let part = ProducerBatch {
            evidence: RetryEvidence {
                checksum,
                second_checksum: checksum,
                via,
                ..RetryEvidence::NONE
            },
            ..ProducerBatch::new(serial, 1 << 28)
        };
        // The first goes into one filter, and the next four into the other.
        let time_ms = if nth == 0 { 1 << 43 } else { u64::MAX };
        window.record(part, time_ms, Published { offset: 1 << 59, logged_ms: 1 << 43 });
    }
    window
}

#[test]
fn the_producers_in_a_handover_take_at_most_four_mebibytes_however_large_their_windows() {
    let most = MAX_OPERATION_TAGS as u32;
    for (producers, partitions) in [(20_000, 1), (2, 10_000), (2, most)] {
        let (mut table, window) = (Producers::default(), largest_window());
        let tags = Vec::from_iter((0..partitions).map(|it| Tag::local(HERE, it << 14, 0)));
        for id in 0..producers {
            let key = (u64::MAX, u64::MAX - id);
            tags.iter().for_each(|&tag| table.set_window(key, tag, Some(window), 0));
        }
        let (mut arrived, mut next) = (Producers::default(), Some((0, 0)));
        while let Some(first) = next {
            let moved;
            (moved, next) = table.pack(&tags, first);
            assert!(crate::format::encode(&moved).len() <= (4 << 20) + 16);
            arrived.unpack(moved, |_| true, 0, &Spaces::default());
        }
        assert_eq!(arrived.pairs(), table.pairs());
    }
}

/// Has an owner start as many producers as it may on a partition that is the new home's own.
fn fill(new: &mut Shard, owner: u64, most: u64) -> usize {
    let is_stored = |source: &u64| {
        let serial = Some(ProducerSequence { source: 1000 + source, epoch: 0, first: 0, owner });
        let item = PublishItem::new(Tag::local(THERE, 100, 0), 1, serial, &b"x"[..]);
        !matches!(super::doubts::publish(new, item), Err(FULL))
    };
    (0..most).take_while(is_stored).count()
}

#[test]
fn a_move_that_brings_more_producers_than_the_new_home_would_have_let_in_shuts_no_other_user_out() {
    for (own, others) in [(100, 0), (0, 0), (0, 60), (100, 60), (30, 30)] {
        let (mut old, mut new, mut unmoved) =
            (Shard::small(HERE), Shard::small(THERE), Shard::small(THERE));
        old.serve(0..100, 1);
        for shard in [&mut new, &mut unmoved] {
            _ = (fill(shard, 1, others), fill(shard, 0, own));
        }
        fill(&mut unmoved, 0, 1000);
        new.run(Command::Expect(move_of(1))).unwrap();
        carry((&mut old, &mut new), 1, |_, _| {});
        new.restart();
        let room = fill(&mut unmoved, 2, 1000);
        assert!(room > 0 && fill(&mut new, 2, 1000) == room, "another user is shut out");
        assert_eq!(new.send(100, 0), Err(FULL), "the crowd's owner gets no more");
        (0..100).for_each(|source| _ = new.send(source, 0));
        assert_eq!(new.state.counters.repeats, 100, "none was forgotten");
        new.now_ms += IDLE_MS;
        assert!(fill(&mut new, 3, 1000) > 0);
        new.restart();
    }
}

#[test]
fn a_move_that_brings_more_pairs_than_the_new_home_would_have_let_in_shuts_no_other_user_out() {
    let (mut old, mut new) = (Producers::default(), Producers::default());
    let (window, tags) = (Some(Window::EMPTY), Vec::from_iter((0..100).map(tag)));
    tags.iter().for_each(|&tag| old.set_window((0, 0), tag, window, 0));
    // This stands for a table that the same owner has filled.
    new.owners.charge(0, Usage { producers: 1, pairs: MAX_PAIRS });
    new.summarised_pairs = MAX_PAIRS;
    new.unpack(old.pack(&tags, (0, 0)).0, |_| true, 0, &Spaces::default());
    new.owners.charge(1, Usage { producers: 1, pairs: MAX_PAIRS / 3 });
    new.summarised_pairs += MAX_PAIRS / 3;
    assert!(new.room(1).for_pair && !new.room(0).for_pair);
    new.set_window((1, 0), tag(0), window, 0);
    assert!(!new.room(1).for_pair, "it has its third");
}

#[test]
fn a_user_who_fills_the_table_has_only_its_own_idle_producers_forgotten() {
    let mut shard = Shard::small(HERE);
    shard.owner = 1;
    shard.serve(0..20, 1);
    (shard.owner, shard.now_ms) = (0, 1);
    shard.serve(0..80, 1);
    shard.now_ms += IDLE_MS;
    assert_eq!(shard.send(0, 0), Err(Refusal::MayBeStored));
    assert!(shard.state.producer_table_percent() <= ROOMY_PERCENT + 1);
    shard.owner = 1;
    (0..20).for_each(|source| assert!(shard.send(source, 1).is_ok(), "{source} was forgotten"));
}

#[test]
fn a_small_user_that_is_out_of_room_has_its_idle_producers_forgotten_for_its_new_ones() {
    let mut shard = Shard::small(THERE);
    let counts = [0, 1, 2].map(|owner| fill(&mut shard, owner, 1000) as u64);
    assert_eq!(counts, [100, 34, 11]);
    // The two large users keep all of theirs busy.
    shard.now_ms = IDLE_MS - 1;
    (0..2).for_each(|owner| _ = fill(&mut shard, owner, counts[owner as usize]));
    shard.now_ms += SWEEP_PAUSE_MS;
    let serial = Some(ProducerSequence { source: 5000, epoch: 0, first: 0, owner: 2 });
    let item = PublishItem::new(Tag::local(THERE, 100, 0), 1, serial, &b"x"[..]);
    assert!(super::doubts::publish(&mut shard, item).is_ok());
}
