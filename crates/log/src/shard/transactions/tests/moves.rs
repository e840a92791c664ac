//! Tags that move while a transaction has them.

use super::*;
use crate::{Move, MovedState};

pub(super) const THERE: ShardId = ShardId(2);

/// The first two steps of a move.
pub(super) fn seal(from: &mut Shard, to: &mut Shard, tag: Tag) -> Box<MovedState> {
    let what = Move {
        number: 1,
        from: from.state.shard,
        to: to.state.shard,
        writers: Vec::new(),
        tags: vec![tag],
    };
    to.run(Command::Expect(what.clone())).unwrap();
    let Ok(Answer::Sealed(handover)) = from.run(Command::Seal(what)) else { panic!() };
    handover
}

#[test]
fn an_open_transaction_goes_on_at_the_new_home_which_publishes_the_old_homes_batches_first() {
    let (mut old, mut new) = (Shard::with_slot(&[A, B]), Shard::new(THERE));
    [(A, "a"), (B, "x")].into_iter().for_each(|(tag, text)| _ = old.stage(tag, 0, text).unwrap());
    let handover = seal(&mut old, &mut new, A);
    new.run(Command::Adopt(handover)).unwrap();
    assert_eq!(old.stage(A, 1, "b"), Err(Refusal::Moved(THERE)));
    assert_eq!([new.stage(A, 0, "a"), new.stage(A, 1, "b")], [Ok(0), Ok(1)]);

    assert_eq!(old.publish(FIRST).departed, [(A, THERE)]);
    assert_eq!((old.text(A), old.text(B), old.staged_slices()), ("".into(), "x".into(), 2));
    let inherited = new.commit(FIRST, &[A]).unwrap().next.unwrap();
    let own = new.slot(FIRST, old.piece(inherited, 9)).unwrap().next.unwrap();
    new.slot(FIRST, new.piece(own, 9)).unwrap();
    assert_eq!(new.text(A), "ab");
    old.slot(FIRST, SlotStep::Release(vec![A])).unwrap();
    [old, new].iter().for_each(Shard::assert_is_settled);
}

#[test]
fn a_move_between_two_pieces_carries_the_cursor_and_is_waited_for() {
    let (mut old, mut new) = (Shard::with_slot(&[A]), Shard::new(THERE));
    [(0, "a"), (1, "b")]
        .into_iter()
        .for_each(|(first, text)| _ = old.stage(A, first, text).unwrap());
    let all = old.commit(FIRST, &[]).unwrap().next.unwrap();
    let whole = old.piece(all, 2);
    old.slot(FIRST, old.piece(all, 1)).unwrap();
    let handover = seal(&mut old, &mut new, A);
    assert_eq!(old.slot(FIRST, whole.clone()).unwrap().next, None);
    assert_eq!(new.commit(FIRST, &[A]), Err(Refusal::Busy));

    for _ in 0..2 {
        new.run(Command::Adopt(handover.clone())).unwrap();
        new.slot(FIRST, whole.clone()).unwrap();
        assert_eq!((old.text(A), new.text(A)), ("a".into(), "b".into()));
        new.assert_is_settled();
    }
}

#[test]
fn a_tag_with_nothing_staged_is_followed_too_and_one_that_has_gone_is_not_opened() {
    let (mut old, mut new) = (Shard::with_slot(&[A]), Shard::new(THERE));
    let handover = seal(&mut old, &mut new, A);
    assert_eq!(new.open_slot(FIRST, &[A]), Err(Refusal::Busy));
    new.run(Command::Adopt(handover)).unwrap();
    new.stage(A, 0, "a").unwrap();
    assert_eq!(old.abort(FIRST).departed, [(A, THERE)]);
    assert_eq!(old.open_slot(SECOND, &[A]).unwrap().departed, [(A, THERE)]);
    old.assert_is_settled();
}
