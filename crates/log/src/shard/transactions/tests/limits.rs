//! What one owner may have, and that it leaves room for others. These take too many steps for a checkpoint after each.

use super::*;
use crate::shard::transactions::names::MAX_IDLE_BYTES;

fn id(source: usize) -> TransactionId {
    TransactionId { producer: Producer { source: source as u64, epoch: 0 }, number: 0 }
}

fn step(shard: &mut Shard, name: &str, step: HomeStep) -> Result<Answer, Refusal> {
    shard.propose(1, vec![Command::Home((name.into(), step).into())]).remove(0)
}

fn register(shard: &mut Shard, name: &str, owner: u64, source: usize) {
    let registration = HomeStep::Register {
        owner,
        fresh_source: source as u64,
        timeout_ms: TIMEOUT_MS,
        renews: None,
    };
    step(shard, name, registration).unwrap();
}

fn open_slot(shard: &mut Shard, owner: u64, source: usize, width: usize) -> Result<(), Refusal> {
    let tags = (0..width as u32).map(|index| Tag::local(HERE, 100, index)).collect();
    let open = SlotStep::Open { header: header(owner), tags };
    shard.propose(0, vec![Command::Slot((id(source), open).into())]).remove(0).map(drop)
}

#[test]
fn an_owner_has_only_so_many_transactions_open_at_a_home() {
    let mut home = Shard::new(HERE);
    let mut open = |owner, source: usize| {
        register(&mut home, &source.to_string(), owner, source);
        step(
            &mut home,
            &source.to_string(),
            HomeStep::Open { owner, id: id(source), shards: Vec::new() },
        )
        .map(drop)
    };
    (0..MAX_OPEN_PER_OWNER).for_each(|source| open(OWNER, source).unwrap());
    assert_eq!(open(OWNER, MAX_OPEN_PER_OWNER), Err(TransactionRefusal::TooManyOpen.into()));
    assert_eq!([open(OWNER + 1, 1 << 30), open(OWNER, 0)], [Ok(()); 2]);

    home.wait(TIMEOUT_MS.into());
    let first_listed =
        |ms| home.state.transactions.overdue(HERE, home.state.clock.uptime_ms() + ms).remove(0);
    assert_ne!(first_listed(0), first_listed(1000), "those that cannot be settled hide the others");
}

#[test]
fn and_only_so_many_slots_and_tags_on_a_shard() {
    for (slots, width, refusal) in [
        (MAX_OPEN_PER_OWNER, 1, TransactionRefusal::TooManyOpen),
        (10, MAX_TAGS_PER_OWNER / 10, TransactionRefusal::TooManyTags),
    ] {
        let shard = &mut Shard::new(HERE);
        (0..slots).for_each(|source| open_slot(shard, OWNER, source, width).unwrap());
        assert_eq!(open_slot(shard, OWNER, slots, 1), Err(refusal.into()));
        assert_eq!(
            [open_slot(shard, OWNER, 0, width), open_slot(shard, OWNER + 1, slots + 1, 1)],
            [Ok(()); 2]
        );
        shard.abort(id(0));
        assert_eq!(open_slot(shard, OWNER, slots, 1), Ok(()));
    }
}

#[test]
fn and_only_so_many_bytes_staged() {
    const BATCH_BYTES: u64 = 8 << 20;
    let mut shard = Shard::new(HERE);
    let commands = [0, 1].map(|owner| {
        open_slot(&mut shard, owner, owner as usize, 1).unwrap();
        let item = PublishItem::new(A, 1, None, vec![0; BATCH_BYTES as usize].into());
        format::encode(&Command::Stage(Stage::new(owner, id(owner as usize).producer, vec![item])))
    });
    let mut stage = |owner: usize| {
        let (commands, clock) = (
            vec![format::decode(&commands[owner]).unwrap()],
            ClockReading { wall_ns: shard.wall_ms * 1_000_000, ..ClockReading::default() },
        );
        let proposal = Proposal { floor: Stamp::ZERO, ceiling: Stamp::ZERO, clock, commands };
        let Ok(Answer::Published(fates)) = shard.state.apply(proposal, |_, _| {}).0.remove(0)
        else {
            panic!()
        };
        fates[0].err()
    };
    (1..MAX_BYTES_PER_OWNER / BATCH_BYTES).for_each(|_| assert_eq!(stage(0), None));
    assert_eq!([stage(0), stage(1)], [Some(TransactionRefusal::TooManyBytes.into()), None]);
}

#[test]
fn a_flood_of_names_pushes_out_only_its_own_idlest_and_none_that_is_unfinished() {
    let mut home = Shard::new(HERE);
    register(&mut home, "quiet", OWNER + 1, 1 << 30);
    home.register(1, None).unwrap();
    home.open(FIRST).unwrap();
    let (name, count) = (|nth: usize| format!("{nth:01000}"), MAX_IDLE_BYTES / 1000);
    (0..count).for_each(|nth| register(&mut home, &name(nth), OWNER, nth + 2));

    let is_known = |name: &str| home.state.transactions.name(name).is_some();
    let known = Vec::from_iter((0..count).map(|nth| is_known(&name(nth))));
    assert!(
        is_known("quiet") && is_known(NAME) && known.is_sorted() && !known[0] && known[count / 4]
    );
    assert!(home.state.is_sound(HERE));
    let page = |after: &str, only_unfinished| {
        Some(home.state.transactions.names(after, only_unfinished)).filter(|it| !it.is_empty())
    };
    let pages = std::iter::successors(page("", false), |last| page(&last.last().unwrap().0, false));
    assert_eq!(pages.flatten().count(), 2 + known.iter().filter(|it| **it).count());
    assert_eq!(page("", true).unwrap().len(), 1);
    let reopened =
        step(&mut home, &name(0), HomeStep::Open { owner: OWNER, id: id(2), shards: Vec::new() });
    assert_eq!(reopened, Err(TransactionRefusal::UnknownName.into()));
}
