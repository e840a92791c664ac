//! Backups, restores and recoveries.

use super::moves::{THERE, seal};
use super::*;
use crate::backup::{BackupId, BackupStep, ShardSnapshot};
use crate::recovery::{LostMoves, Recovery};
use crate::shard::tests::lost_moves::lossy_recovery;
use crate::{Placement, SliceRange};

/// It is the home of the first transaction, which has staged a batch there.
fn shard_in_a_transaction() -> Shard {
    let mut shard = Shard::with_slot(&[A]);
    shard.register(1, None).unwrap();
    shard.open(FIRST).unwrap();
    shard.stage(A, 0, "a").unwrap();
    shard
}

fn restore(shard: &mut Shard) {
    let mut snapshot = ShardSnapshot::decode(&format::encode(&shard.state), HERE).unwrap();
    snapshot.restart(&Placement::new(vec![NodeId(1)]), Stamp::ZERO, shard.wall_ms);
    shard.state = snapshot.0;
}

fn recover(shard: &mut Shard) {
    let (departures, lossy_shards, guests) = Default::default();
    shard.state.recover(lossy_recovery(HERE), LostMoves { departures, lossy_shards, guests }, &[]);
}

#[test]
fn staging_spoils_a_cut_and_no_transaction_is_opened_or_ended_during_it() {
    let (mut shard, id) = (shard_in_a_transaction(), BackupId(1));
    shard.run(Command::Backup((id, BackupStep::Prepare { timeout_ms: 5000 }))).unwrap();
    let decision = HomeStep::Decide { owner: OWNER, id: FIRST, commits: true };
    assert_eq!(shard.home(decision), Err(Refusal::Busy));
    assert_eq!(
        [shard.open_slot(FIRST, &[B]), shard.slot(FIRST, SlotStep::Abort { arriving: Vec::new() })],
        [Err(Refusal::Busy), Err(Refusal::Busy)]
    );
    assert_eq!(shard.stage(A, 1, "b"), Ok(1));
    assert!(shard.state.backups.get(id).is_none());
}

#[test]
fn in_format_22_a_cut_waits_for_no_commit_and_publishing_waits_for_the_cut() {
    let mut shard = Shard::new(HERE);
    shard.state.format = 22;
    shard.register(1, None).unwrap();
    shard.open(FIRST).unwrap();
    shard.decide(FIRST, true);
    shard.run(Command::Backup((BackupId(1), BackupStep::Prepare { timeout_ms: 5000 }))).unwrap();
    assert_eq!(shard.commit(FIRST, &[]), Err(Refusal::Busy));
}

#[test]
fn a_cut_is_prepared_only_once_the_commits_that_were_decided_are_published() {
    let (mut shard, id) = (shard_in_a_transaction(), BackupId(1));
    let prepare = || Command::Backup((id, BackupStep::Prepare { timeout_ms: 5000 }));
    shard.decide(FIRST, true);
    assert_eq!(shard.run(prepare()), Err(Refusal::Busy));
    shard.publish(FIRST);
    shard.home(HomeStep::Finish(FIRST)).unwrap();
    assert_eq!(shard.open(SECOND), Err(Refusal::Busy));

    let Ok(Answer::Reached(prepared)) = shard.run(prepare()) else { panic!() };
    shard
        .run(Command::Backup((id, BackupStep::SetCut { prepared, cut: prepared.plus(1 << 30) })))
        .unwrap();
    assert_eq!(shard.commit(FIRST, &[]), Err(Refusal::Busy));
}

#[test]
fn while_a_backup_waits_for_a_commit_only_further_commits_wait() {
    let (mut shard, id) = (shard_in_a_transaction(), BackupId(1));
    let settle = || Command::Backup((id, BackupStep::Settle(5000)));
    shard.decide(FIRST, true);
    assert_eq!(shard.run(settle()), Err(Refusal::Busy));
    shard.publish(FIRST);
    shard.home(HomeStep::Finish(FIRST)).unwrap();
    assert_eq!(shard.run(settle()), Ok(Answer::Done));
    assert!(shard.open(SECOND).is_ok());
    let commit = HomeStep::Decide { owner: OWNER, id: SECOND, commits: true };
    assert_eq!(shard.home(commit), Err(Refusal::Busy));
}

#[test]
fn a_recovery_that_loses_nothing_aborts_only_what_has_written_to_a_shard_that_does() {
    for (lossy_shards, phase) in [(vec![], Phase::Committing), (vec![THERE], Phase::Aborting)] {
        let mut shard = shard_in_a_transaction();
        shard.home(HomeStep::Open { owner: OWNER, id: FIRST, shards: vec![THERE] }).unwrap();
        let (departures, guests) = Default::default();
        let recovery = Recovery { accepts_loss: false, ..lossy_recovery(HERE) };
        shard.state.recover(recovery, LostMoves { departures, lossy_shards, guests }, &[]);
        assert!(shard.stage(A, 1, "b").is_ok());
        assert_eq!(shard.decide(FIRST, true), Some(phase));
    }
}

#[test]
fn an_open_transaction_whose_batches_are_given_up_is_aborted() {
    let mut shard = shard_in_a_transaction();
    let Extent { staging, after, through } =
        shard.state.transactions.unpublished(FIRST, &shard.state.tags).next.unwrap();
    shard.run(Command::AcceptLoss(vec![SliceRange { tag: staging, after, through }])).unwrap();
    assert_eq!(shard.overdue(), [OverdueReason::DoubtedSlot]);
}

#[test]
fn a_backup_keeps_the_staged_batches_of_its_cut_until_it_has_them() {
    let (mut shard, id) = (shard_in_a_transaction(), BackupId(1));
    let mut back_up = |step| shard.run(Command::Backup((id, step)));
    let Ok(Answer::Reached(prepared)) = back_up(BackupStep::Prepare { timeout_ms: 5000 }) else {
        panic!()
    };
    let cut = prepared.plus(1 << 30);
    back_up(BackupStep::SetCut { prepared, cut }).unwrap();
    shard.run(Command::Advance(cut)).unwrap();
    shard
        .run(Command::Backup((id, BackupStep::Renew { lease_ms: 5000, copied: Vec::new() })))
        .unwrap();

    shard.publish(FIRST);
    shard.open_slot(SECOND, &[A]).unwrap();
    shard.stage(A, 1, "b").unwrap();
    assert_eq!(shard.staged_slices(), 2);
    shard.run(Command::Backup((id, BackupStep::End))).unwrap();
    assert_eq!(shard.staged_slices(), 1);
    shard.publish(SECOND);
    assert_eq!(shard.text(A), "ab");
}

#[test]
fn a_restore_or_a_recovery_aborts_what_is_open_and_no_earlier_holder_gets_back_in() {
    for interrupt in [restore, recover] {
        let mut shard = shard_in_a_transaction();
        interrupt(&mut shard);
        assert_eq!(
            (shard.stage(A, 1, "b"), shard.overdue()),
            (Err(NOT_OPEN), vec![OverdueReason::DoubtedSlot])
        );
        assert_eq!(shard.decide(FIRST, true), Some(Phase::Aborting));
        shard.home(HomeStep::Finish(FIRST)).unwrap();
        assert_eq!(shard.open(SECOND), Err(Refusal::Replaced));
        assert_eq!(
            [shard.register(1, None), shard.register(2, Some(FIRST.producer))],
            [Err(Refusal::Replaced); 2]
        );
        // The lost history may have given out epoch 1 of the old source.
        assert_eq!(shard.register(3, None), Ok(Producer { source: 3, epoch: 1 }));
    }
}

#[test]
fn but_what_was_committed_is_published() {
    for interrupt in [restore, recover] {
        let mut shard = shard_in_a_transaction();
        shard.decide(FIRST, true);
        interrupt(&mut shard);
        assert_eq!(shard.last().phase, Phase::Committing);
        shard.publish(FIRST);
        assert_eq!(shard.text(A), "a");
    }
}

#[test]
fn a_restart_of_every_replica_aborts_nothing() {
    let mut shard = shard_in_a_transaction();
    shard.state.begin_term();
    shard.state.start_cold();
    assert_eq!(
        (shard.stage(A, 1, "b"), shard.decide(FIRST, true)),
        (Ok(1), Some(Phase::Committing))
    );
}

#[test]
fn a_home_that_is_warned_of_a_recovery_aborts_what_has_written_there_or_reports_it() {
    let after_warning = |lossy, is_decided| {
        let mut home = shard_in_a_transaction();
        if is_decided {
            home.decide(FIRST, true);
        }
        home.run(Command::DoubtSeals(vec![lossy])).unwrap();
        (home.last().phase, home.last().may_be_torn)
    };
    assert_eq!(after_warning(THERE, false), (Phase::Open, false));
    assert_eq!(after_warning(HERE, false), (Phase::Aborting, false));
    assert_eq!(after_warning(HERE, true), (Phase::Committing, true));
}

#[test]
fn so_does_a_slot_whose_tag_has_moved_there() {
    let mut old = Shard::with_slot(&[A]);
    seal(&mut old, &mut Shard::new(THERE), A);
    old.run(Command::DoubtSeals(vec![THERE])).unwrap();
    assert_eq!(old.overdue(), [OverdueReason::DoubtedSlot]);
}

#[test]
fn a_slot_whose_batches_were_given_up_still_ends() {
    let mut shard = shard_in_a_transaction();
    let extent @ Extent { staging, after, through } =
        shard.commit(FIRST, &[]).unwrap().next.unwrap();
    shard.run(Command::AcceptLoss(vec![SliceRange { tag: staging, after, through }])).unwrap();
    let nothing = SlotStep::Publish(Piece { extent, batches: Vec::new() });
    assert_eq!(shard.slot(FIRST, nothing), Ok(SlotState::default()));
    assert_eq!(shard.state.transactions.staged_bytes(), 0);
}

#[test]
fn what_a_restore_would_still_publish_is_listed_from_the_decision_until_it_is_published() {
    let left = |shard: &Shard| {
        let snapshot = crate::backup::ShardSnapshot::decode(&format::encode(&shard.state), HERE);
        let listed = crate::backup::UnpublishedCommit::list(&[(HERE, snapshot.unwrap())].into());
        Vec::from_iter(listed.into_iter().map(|it| (it.tag, it.count)))
    };
    let mut shard = shard_in_a_transaction();
    shard.stage(A, 1, "bc").unwrap();
    assert_eq!(left(&shard), []);
    shard.decide(FIRST, true);
    assert_eq!(left(&shard), [(A, 3)]);
    let extent = shard.commit(FIRST, &[]).unwrap().next.unwrap();
    shard.slot(FIRST, shard.piece(extent, 1)).unwrap();
    assert_eq!(left(&shard), [(A, 2)]);
    shard.publish(FIRST);
    assert_eq!(left(&shard), []);
}

/// Lets time pass without a leader.
fn have_outage(shard: &mut Shard, ms: u64) {
    shard.wall_ms += ms;
    let clock = ClockReading { wall_ns: shard.wall_ms * 1_000_000, ..ClockReading::default() };
    let (floor, ceiling, commands) = (Stamp::ZERO, Stamp::ZERO, Vec::new());
    shard.state.apply(Proposal { floor, ceiling, clock, commands }, |_, _| {});
}

/// The hold of a plain producer's next slice, which must give true clocks.
fn hold_s(shard: &mut Shard, tag: Tag) -> u32 {
    shard.send(Command::Publish(vec![PublishItem::new(tag, 1, None, "p".into())])).unwrap();
    let lead = shard.slices.last().unwrap().1.lead;
    assert_eq!([lead.logged_s(), lead.wall_ahead_s(), lead.wall_behind_s()], [0; 3]);
    lead.hold_s()
}

#[test]
fn an_outage_holds_a_transactions_tags_until_it_is_published_and_changes_no_clock() {
    for (format, held_s) in [(22, 0), (FORMAT, 25)] {
        let mut shard = Shard::with_slot(&[A]);
        shard.state.format = format;
        have_outage(&mut shard, 25_000);
        shard.stage(A, 0, "a").unwrap();
        shard.wait(3000);
        assert_eq!([A, B].map(|tag| hold_s(&mut shard, tag)), [held_s, 0]);
        shard.publish(FIRST);
        assert_eq!(hold_s(&mut shard, A), 0);
    }
}

#[test]
fn an_outage_that_an_operator_has_to_accept_holds_them_too() {
    const OUTAGE_S: u32 = 25 * 3600;
    let mut shard = Shard::with_slot(&[A]);
    have_outage(&mut shard, 1000 * u64::from(OUTAGE_S));
    shard.run(Command::AcceptClocks(shard.wall_ms)).unwrap();
    assert_eq!(hold_s(&mut shard, A), OUTAGE_S);
}

#[test]
fn a_slot_that_outlasts_its_timeout_holds_its_tags_where_they_were_then() {
    let mut shard = Shard::with_slot(&[A]);
    shard.wait(TIMEOUT_MS.into());
    assert_eq!(hold_s(&mut shard, A), 0);
    shard.wait(40_000);
    have_outage(&mut shard, 5_000);
    assert_eq!(hold_s(&mut shard, A), 45);
}

#[test]
fn a_hold_moves_with_its_tag_and_is_in_the_ticks_of_the_jobs_that_read_it() {
    let (mut old, mut new) = (Shard::with_slot(&[A]), Shard::new(THERE));
    have_outage(&mut old, 25_000);
    new.wait(25_000);
    let tick_hold_s = |shard: &mut Shard, input: Tag| {
        let (inputs, input_spaces) = (Vec::new(), vec![input.space()]);
        let (after, data) = (Stamp::ZERO, "tick".into());
        let tick = crate::Tick { space: 200, after, time_ms: 0, data, inputs, input_spaces };
        shard.run(Command::Tick(tick)).unwrap();
        shard.slices.last().unwrap().1.lead.hold_s()
    };
    assert_eq!([A, B].map(|input| tick_hold_s(&mut old, input)), [25, 0]);
    let handover = seal(&mut old, &mut new, A);
    new.run(Command::Adopt(handover)).unwrap();
    assert_eq!(
        [tick_hold_s(&mut old, A), tick_hold_s(&mut new, A), hold_s(&mut new, A)],
        [0, 25, 25]
    );
}
