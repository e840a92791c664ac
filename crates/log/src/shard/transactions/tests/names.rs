//! What a home decides.

use super::*;

fn home_with_open_transaction() -> Shard {
    let mut home = Shard::new(HERE);
    assert_eq!(home.register(1, None), Ok(FIRST.producer), "an unused name begins with epoch 0");
    home.open(FIRST).unwrap();
    home
}

#[test]
fn the_first_decision_stands_even_once_it_is_finished_and_its_producer_replaced() {
    for (commits, decided, finished) in
        [(true, Phase::Committing, Phase::Committed), (false, Phase::Aborting, Phase::Aborted)]
    {
        let mut home = home_with_open_transaction();
        assert_eq!([commits, !commits].map(|it| home.decide(FIRST, it)), [Some(decided); 2]);
        home.register(2, None).unwrap();
        home.home(HomeStep::Revoke { id: FIRST, only_if_overdue: false }).unwrap();
        home.home(HomeStep::Finish(FIRST)).unwrap();
        assert_eq!([commits, !commits].map(|it| home.decide(FIRST, it)), [Some(finished); 2]);
    }
}

#[test]
fn no_late_step_of_one_transaction_touches_the_next() {
    let mut home = home_with_open_transaction();
    home.decide(FIRST, true);
    assert_eq!(home.open(FIRST), Err(NOT_OPEN));
    assert_eq!(home.open(SECOND), Err(TransactionRefusal::Unfinished.into()));
    home.home(HomeStep::Finish(FIRST)).unwrap();
    assert_eq!(home.open(FIRST), Err(NOT_OPEN));
    home.open(SECOND).unwrap();

    assert_eq!([true, false].map(|it| home.decide(FIRST, it)), [None; 2]);
    home.home(HomeStep::Revoke { id: FIRST, only_if_overdue: false }).unwrap();
    home.home(HomeStep::Finish(SECOND)).unwrap();
    assert_eq!(home.register(1, None), Ok(FIRST.producer));
    assert_eq!((home.last().id, home.last().phase), (SECOND, Phase::Open));
}

#[test]
fn a_new_holder_aborts_the_open_transaction_and_the_old_one_can_neither_go_on_nor_renew() {
    let mut home = home_with_open_transaction();
    assert_eq!(home.register(2, None), Ok(Producer { source: 1, epoch: 1 }));
    assert_eq!(home.decide(FIRST, true), Some(Phase::Aborting));
    home.home(HomeStep::Finish(FIRST)).unwrap();
    assert_eq!(home.open(SECOND), Err(Refusal::Replaced));
    assert_eq!(home.register(3, Some(FIRST.producer)), Err(Refusal::Replaced));
}

#[test]
fn a_transaction_times_out_by_uptime_and_its_holder_must_then_renew_once() {
    let mut home = home_with_open_transaction();
    let time_out = |home: &mut Shard| {
        home.home(HomeStep::Revoke { id: FIRST, only_if_overdue: true }).unwrap();
        home.last().phase
    };
    // All nodes are off for a day.
    home.wall_ms += 86_400_000;
    let clock = ClockReading { wall_ns: home.wall_ms * 1_000_000, elapsed_ns: None, paused_ns: 0 };
    home.state.apply(
        Proposal { floor: Stamp::ZERO, ceiling: Stamp::ZERO, clock, commands: Vec::new() },
        |_, _| {},
    );
    home.state.start_cold();
    home.wait(u64::from(TIMEOUT_MS) - 1);
    home.open(FIRST).unwrap();
    assert_eq!((home.overdue(), time_out(&mut home)), (vec![], Phase::Open));
    home.wait(1);
    assert_eq!((home.overdue(), time_out(&mut home)), (vec![OverdueReason::Home], Phase::Aborting));

    home.home(HomeStep::Finish(FIRST)).unwrap();
    assert_eq!(home.open(SECOND), Err(Refusal::Replaced));
    let renewed = Producer { source: 1, epoch: 1 };
    assert_eq!([2, 3].map(|it| home.register(it, Some(FIRST.producer))), [Ok(renewed); 2]);
    home.open(TransactionId { producer: renewed, number: 1 }).unwrap();
}

#[test]
fn a_decided_transaction_is_overdue_once_its_settler_has_been_silent_for_a_second() {
    let mut home = home_with_open_transaction();
    home.decide(FIRST, true);
    assert_eq!(home.overdue(), []);
    home.wait(1000);
    assert_eq!(home.overdue(), [OverdueReason::Home]);
    home.home(HomeStep::Finish(FIRST)).unwrap();
    assert_eq!(home.overdue(), []);
    home.assert_is_settled();
}

#[test]
fn a_name_belongs_to_one_owner() {
    let (mut home, owner) = (home_with_open_transaction(), OWNER + 1);
    let steps = [
        HomeStep::Register { owner, fresh_source: 2, timeout_ms: 1, renews: None },
        HomeStep::Open { owner, id: FIRST, shards: Vec::new() },
        HomeStep::Decide { owner, id: FIRST, commits: false },
    ];
    assert!(steps.into_iter().all(|step| home.home(step) == Err(Refusal::Forbidden)));
    assert_eq!(home.last().phase, Phase::Open);
}

#[test]
fn a_name_that_is_transferred_keeps_its_transaction_for_its_new_owner_to_end() {
    let (mut home, owner) = (home_with_open_transaction(), OWNER + 1);
    let owners =
        [(owner, owner), (OWNER, owner)].map(|it| home.home(HomeStep::Transfer(it)).unwrap().owner);
    assert_eq!(owners, [OWNER, owner]);
    home.home(HomeStep::Decide { owner, id: FIRST, commits: true }).unwrap();
    assert_eq!(home.last().phase, Phase::Committing);
}

#[test]
fn a_name_that_has_used_up_its_epochs_gets_a_new_source() {
    let mut home = Shard::new(HERE);
    let holders =
        Vec::from_iter((1..=u64::from(MAX_EPOCH) + 2).map(|it| home.register(it, None).unwrap()));
    let expected = [
        Producer { source: 1, epoch: MAX_EPOCH },
        Producer { source: holders.len() as u64, epoch: 0 },
    ];
    assert_eq!(holders.last_chunk(), Some(&expected));
}

#[test]
fn a_transaction_that_is_revoked_before_it_opens_never_does_and_its_holder_goes_on() {
    let mut home = home_with_open_transaction();
    let revoke = |home: &mut Shard, id| {
        home.home(HomeStep::Revoke { id, only_if_overdue: true }).unwrap().may_open(SECOND)
    };
    home.decide(FIRST, true);
    assert!(revoke(&mut home, SECOND), "the last one must be finished first");
    assert_eq!(home.decide(FIRST, true), Some(Phase::Committing));
    home.home(HomeStep::Finish(FIRST)).unwrap();

    let stale = TransactionId { producer: Producer { source: 9, epoch: 0 }, ..SECOND };
    assert_eq!([stale, FIRST, SECOND].map(|id| revoke(&mut home, id)), [true, true, false]);
    assert_eq!(home.open(SECOND), Err(NOT_OPEN));
    assert_eq!(home.decide(SECOND, true), Some(Phase::Aborted));
    home.open(TransactionId { number: SECOND.number + 1, ..SECOND }).unwrap();
}
