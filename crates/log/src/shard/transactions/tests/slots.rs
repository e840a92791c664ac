//! Staging and publishing on one shard, and what else may happen to its tags meanwhile.

use super::*;
use crate::{CatalogPolicy, Spaces, Violation};

fn space_of(tag: Tag) -> Spaces {
    Vec::from_iter(Some(tag.space()..tag.space() + 1)).into()
}

fn write(shard: &mut Shard, tag: Tag, text: &'static str) {
    shard
        .send(Command::Publish(vec![PublishItem::new(tag, text.len() as u32, None, text.into())]))
        .unwrap();
}

#[test]
fn staged_batches_take_no_offset_and_hold_up_nobody_until_one_record_publishes_them() {
    let mut shard = Shard::with_slot(&[A, B]);
    assert_eq!([shard.stage(A, 0, "ab"), shard.stage(B, 0, "c")], [Ok(0); 2]);
    write(&mut shard, A, "x");
    assert_eq!((shard.text(A), shard.text(B)), ("x".into(), "".into()));

    assert_eq!(shard.publish(FIRST), SlotState::default());
    assert_eq!((shard.text(A), shard.text(B)), ("xab".into(), "c".into()));
    assert_eq!(shard.state.tags.last_stamp(A), shard.state.tags.last_stamp(B));
    shard.assert_is_settled();
}

#[test]
fn a_batch_is_told_its_exact_offset_while_its_tag_has_one_writer_and_a_retry_is_told_the_same() {
    let mut shard = Shard::with_slot(&[A]);
    write(&mut shard, A, "xyz");
    let told =
        [(0, "ab"), (2, "c"), (0, "ab"), (4, "e")].map(|(first, text)| shard.stage(A, first, text));
    assert_eq!(told, [Ok(3), Ok(5), Ok(3), Err(Refusal::OutOfOrder)]);
    shard.publish(FIRST);
    assert_eq!(Vec::from_iter(shard.retained(A).map(|it| it.0.offset)), [0, 3, 5]);
    assert_eq!(shard.stage(A, 2, "c"), Err(NOT_OPEN));
}

#[test]
fn an_abort_leaves_nothing_and_the_next_transaction_goes_on_with_its_numbers_and_its_tag() {
    let mut shard = Shard::with_slot(&[A]);
    shard.stage(A, 0, "ab").unwrap();
    shard.abort(FIRST);
    shard.assert_is_settled();
    assert_eq!(shard.stage(A, 2, "c"), Err(NOT_OPEN));

    shard.open_slot(SECOND, &[A]).unwrap();
    assert_eq!(shard.stage(A, 2, "d"), Ok(0));
    shard.abort(FIRST);
    shard.publish(SECOND);
    assert_eq!((shard.text(A), shard.state.tags.extents().count()), ("d".into(), 2));
}

#[test]
fn a_batch_needs_an_open_slot_of_its_own_epoch_and_owner_that_names_its_tag() {
    let (mut shard, producer) = (Shard::new(HERE), Producer { source: 1, epoch: 5 });
    let id = TransactionId { producer, number: 3 };
    shard.open_slot(id, &[A]).unwrap();
    assert_eq!(shard.stage_as(producer, B, 0, "a"), Err(NOT_OPEN));
    let others = [(1, 4), (1, 6), (2, 5)]
        .map(|(source, epoch)| shard.stage_as(Producer { source, epoch }, A, 0, "a"));
    assert_eq!(others, [Err(Refusal::Replaced), Err(NOT_OPEN), Err(NOT_OPEN)]);
    let stranger = Stage::new(OWNER + 1, producer, vec![PublishItem::new(A, 1, None, "a".into())]);
    assert_eq!(shard.send(Command::Stage(stranger)), Err(NOT_OPEN));
    let late = Stage::new(OWNER, producer, vec![PublishItem::new(A, 1, None, "a".into())]);
    assert_eq!(
        shard.send(Command::Stage(late.only_in(TransactionId { number: 2, ..id }))),
        Err(NOT_OPEN)
    );

    shard.stage_as(producer, A, 0, "a").unwrap();
    shard.commit(id, &[]).unwrap();
    assert_eq!(shard.stage_as(producer, A, 1, "b"), Err(NOT_OPEN));
    assert_eq!(shard.open_slot(id, &[B]), Err(NOT_OPEN));
}

#[test]
fn a_slot_that_is_opened_too_late_takes_nothing_of_the_next_transaction_and_becomes_overdue() {
    let mut shard = Shard::new(HERE);
    [SECOND, FIRST].into_iter().for_each(|id| _ = shard.open_slot(id, &[A]).unwrap());
    shard.stage(A, 0, "a").unwrap();
    shard.publish(SECOND);
    shard.wait(TIMEOUT_MS.into());
    assert_eq!((shard.text(A), shard.overdue()), ("a".into(), vec![OverdueReason::OpenSlot]));
}

#[test]
fn pieces_that_repeat_overlap_or_come_early_publish_each_batch_once_and_free_it() {
    let mut shard = Shard::with_slot(&[A, B]);
    for (tag, first, text) in [(A, 0, "a"), (B, 0, "b"), (A, 1, "c"), (A, 2, "d"), (B, 1, "e")] {
        shard.stage(tag, first, text).unwrap();
    }
    let all = shard.commit(FIRST, &[]).unwrap().next.unwrap();
    let last_two = Extent { after: shard.slices[2].1.stamp, ..all };
    let [early, two, four, whole] =
        [(last_two, 2), (all, 2), (all, 4), (all, 5)].map(|(it, len)| shard.piece(it, len));
    let mut progress = Vec::new();
    for piece in [&early, &two, &two, &four, &two, &whole, &whole] {
        shard.slot(FIRST, piece.clone()).unwrap();
        progress.push(format!("{}/{}/{}", shard.text(A), shard.text(B), shard.staged_slices()));
    }
    assert_eq!(progress, ["//5", "a/b/3", "a/b/3", "acd/b/1", "acd/b/1", "acd/be/0", "acd/be/0"]);
    shard.assert_is_settled();
}

#[test]
fn a_committed_slot_is_not_dropped() {
    let mut shard = Shard::with_slot(&[A]);
    shard.stage(A, 0, "a").unwrap();
    let committed = shard.commit(FIRST, &[]).unwrap();
    assert_eq!(shard.abort(FIRST), committed);
    shard.wait(1000);
    assert_eq!(shard.overdue(), [OverdueReason::CommittedSlot]);
}

#[test]
fn trimming_a_tag_spares_its_staged_batches_which_age_from_their_publishing_and_keep_their_own_times()
 {
    let mut shard = Shard::with_slot(&[A]);
    let item = PublishItem { time_ms: 1234, ..PublishItem::new(A, 1, None, "a".into()) };
    shard.send(Command::Stage(Stage::new(OWNER, FIRST.producer, vec![item]))).unwrap();
    write(&mut shard, A, "x");
    shard.wait(30_000);
    shard.run(Command::Trim(vec![(A, Stamp::MAX)])).unwrap();
    shard.run(Command::Expire { version: 0, trims: vec![(A, Stamp::MAX, u64::MAX)] }).unwrap();

    shard.publish(FIRST);
    let (mark, _) = shard.retained(A).next().unwrap();
    assert_eq!(
        (shard.text(A), mark.offset, mark.logged_ms, mark.peak_ms),
        ("a".into(), 1, shard.wall_ms, 1234)
    );
    assert!(shard.state.older_than(10_000) < mark.stamp);
}

#[test]
fn a_deleted_tags_batches_are_dropped_and_the_rest_are_published() {
    let mut shard = Shard::with_slot(&[A, B]);
    [(A, "a"), (B, "b")].into_iter().for_each(|(tag, text)| _ = shard.stage(tag, 0, text).unwrap());
    let extent = shard.commit(FIRST, &[]).unwrap().next.unwrap();
    shard.run(Command::Retire(space_of(A))).unwrap();
    shard.slot(FIRST, shard.piece(extent, 2)).unwrap();
    assert!(shard.slices.iter().all(|it| it.0 != A) && shard.text(B) == "b");
    shard.assert_is_settled();

    shard.open_slot(SECOND, &[A, B]).unwrap();
    assert_eq!([shard.stage(A, 1, "c"), shard.stage(B, 1, "d")], [Err(Refusal::Retired(A)), Ok(1)]);
}

#[test]
fn a_tag_that_is_closed_takes_no_more_and_its_policy_is_not_confirmed_until_what_it_had_is_settled()
{
    let mut shard = Shard::with_slot(&[A, B]);
    shard.stage(A, 0, "a").unwrap();
    let close = |tag| {
        Command::Enforce(CatalogPolicy { closed: space_of(tag), ..CatalogPolicy::default() }.into())
    };
    assert_eq!(shard.run(close(B)), Ok(Answer::Done));
    assert_eq!(shard.run(close(A)), Ok(Answer::StillStaged(())));
    assert_eq!(shard.stage(A, 1, "b"), Err(Refusal::Closed));
    shard.publish(FIRST);
    assert_eq!((shard.text(A), shard.run(close(A))), ("a".into(), Ok(Answer::Done)));
}

#[test]
fn clocks_that_jump_stop_staging_and_not_publishing() {
    let mut shard = Shard::with_slot(&[A]);
    let ahead = PublishItem {
        time_ms: shard.wall_ms + 86_400_000,
        is_input: true,
        ..PublishItem::new(A, 1, None, "x".into())
    };
    let outcome = shard.send(Command::Stage(Stage::new(OWNER, FIRST.producer, vec![ahead])));
    assert!(matches!(outcome, Err(Refusal::AheadOfLog(_))));
    shard.stage(A, 0, "a").unwrap();
    shard.wall_ms += 86_400_000;
    assert!(matches!(shard.stage(A, 1, "b"), Err(Refusal::ClockSkew(_))));
    shard.publish(FIRST);
    assert_eq!(shard.text(A), "a");
}

#[test]
fn a_batch_whose_bytes_or_numbers_are_not_its_producers_is_malformed() {
    let good = Stage::new(OWNER, FIRST.producer, vec![PublishItem::new(A, 1, None, "a".into())]);
    let serial = ProducerSequence { source: 1, epoch: 0, first: 0, owner: OWNER + 1 };
    let changes: [&dyn Fn(&mut PublishItem); 4] =
        [&|it| it.tag = B, &|it| it.count = 2, &|it| it.data.truncate(27), &|it| {
            it.parts = vec![crate::ProducerBatch::new(serial, 1)]
        }];
    for change in changes {
        let mut bad = good.clone();
        change(&mut bad.items[0]);
        assert_eq!(
            Shard::with_slot(&[A, B]).run(Command::Stage(bad)),
            Err(Refusal::Invalid(Violation::Malformed))
        );
    }
}

#[test]
fn a_piece_that_was_read_while_the_slot_was_open_commits_it_and_later_batches_follow() {
    let mut shard = Shard::with_slot(&[A, B]);
    shard.stage(A, 0, "a").unwrap();
    let read = shard.state.transactions.unpublished(FIRST, &shard.state.tags).next.unwrap();
    let piece = shard.piece(read, usize::MAX);
    assert_eq!([shard.stage(A, 1, "b"), shard.stage(B, 0, "c")], [Ok(1), Ok(0)]);

    let rest = shard.slot(FIRST, piece).unwrap().next.unwrap();
    assert_eq!((shard.text(A), shard.stage(A, 2, "d")), ("a".into(), Err(NOT_OPEN)));
    shard.slot(FIRST, shard.piece(rest, usize::MAX)).unwrap();
    assert_eq!((shard.text(A), shard.text(B)), ("ab".into(), "c".into()));
    shard.assert_is_settled();
}
