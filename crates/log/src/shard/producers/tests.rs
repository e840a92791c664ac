//! The producer table under crowds, as a shard's commands show it.

mod deletions;
mod doubts;
mod fixed_epochs;
mod moves;
mod renumbering;

use std::ops::Range;

use super::eviction::{CROWDED_PERCENT, ROOMY_PERCENT};
use super::*;
use crate::shard::{ClockReading, Proposal, ShardState};
use crate::{Answer, Command, Move, NodeId, ProducerSequence, PublishItem, ShardId, Stamp};

const HERE: ShardId = ShardId(1);
const THERE: ShardId = ShardId(2);
const FULL: Refusal = Refusal::NoRoom(ShardLimit::Producers);

type Fate = Result<u64, Refusal>;

struct Shard {
    state: ShardState,
    now_ms: u64,
    /// How far the wall clocks are ahead of `now_ms`.
    clock_error_ms: u64,
    /// Those of the batches that are sent.
    owner: u64,
    epoch: u16,
    declared_ms: u64,
}

fn tag(partition: u32) -> Tag {
    Tag::local(HERE, 100, partition)
}

impl Shard {
    fn new(id: ShardId) -> Self {
        let state = ShardState::new(id, &[NodeId(1)]);
        Self { state, now_ms: 0, clock_error_ms: 0, owner: 0, epoch: 0, declared_ms: 0 }
    }

    /// One that is full at 100 producers.
    fn small(id: ShardId) -> Self {
        let limits = ProducerLimits { windows: 40, producers: 100, ..ProducerLimits::default() };
        let shard = Self::new(id);
        Self { state: shard.state.with_producer_limits(limits), ..shard }
    }

    /// Has it forget the producers that have written so far. Batches declare a later time from now.
    fn forget(&mut self) {
        self.now_ms += 1;
        self.serve(100..180, 1);
        self.now_ms += IDLE_MS;
        self.declared_ms += IDLE_MS;
    }

    fn run(&mut self, command: Command<&[u8]>) -> Result<Answer, Refusal> {
        let (floor, ceiling, commands) = (Stamp::ZERO, Stamp::ZERO, vec![command]);
        let wall_ns = (self.now_ms + self.clock_error_ms) * 1_000_000;
        let elapsed_ns = Some((self.now_ms - self.state.clock.uptime_ms()) * 1_000_000);
        let clock = ClockReading { wall_ns, elapsed_ns, paused_ns: 0 };
        let proposal = Proposal { floor, ceiling, clock, commands };
        self.state.apply(proposal, |_, _| {}).0.remove(0)
    }

    /// Sends the producer's batch with this number, of two records, to each partition.
    fn send_all(&mut self, source: u64, batch: u32, partitions: Range<u32>) -> Vec<Fate> {
        let Self { owner, epoch, declared_ms: time_ms, .. } = *self;
        let (serial, data) =
            (Some(ProducerSequence { source, epoch, first: 2 * batch, owner }), &b"x"[..]);
        let item = |tag| PublishItem { time_ms, ..PublishItem::new(tag, 2, serial, data) };
        match self.run(Command::Publish(partitions.map(tag).map(item).collect())) {
            Ok(Answer::Published(fates)) => {
                fates.into_iter().map(|fate| fate.map(|at| at.offset)).collect()
            }
            other => panic!("{other:?}"),
        }
    }

    fn send(&mut self, source: u64, batch: u32) -> Fate {
        self.send_all(source, batch, 0..1)[0]
    }

    /// Each of these producers writes one batch to each partition, and must be served.
    fn serve(&mut self, sources: Range<u64>, partitions: u32) {
        for source in sources {
            assert!(self.send_all(source, 0, 0..partitions).iter().all(Result::is_ok), "{source}");
        }
    }

    fn restart(&mut self) -> usize {
        let checkpoint = crate::format::encode(&self.state);
        self.state = crate::format::decode(&checkpoint).unwrap();
        assert!(self.state.producers.is_sound());
        checkpoint.len()
    }
}

fn move_of(partitions: u32) -> Move {
    let tags = (0..partitions).map(tag).collect();
    Move { number: 1, from: HERE, to: THERE, writers: Vec::new(), tags }
}

#[test]
fn a_fleet_that_is_redeployed_again_and_again_is_served_and_no_retry_is_stored_twice() {
    let mut shard = Shard::new(HERE);
    shard.serve(0..20_000, 64);
    assert!(shard.restart() < 14 << 20);
    assert_eq!(shard.send(19_999, 0), Ok(2 * 19_999), "a recent producer gets its offset");
    assert_eq!(shard.send(0, 0), Err(Refusal::AlreadyStored));
    (0..20_000).for_each(|source| _ = shard.send_all(source, 0, 0..64));
    let counters = shard.state.counters;
    assert_eq!((counters.slices, counters.repeats), (1_280_000, 1_280_002));
}

#[test]
fn a_summarised_producer_is_held_to_its_numbering_and_goes_on() {
    let mut shard = Shard::new(HERE);
    (0..7).for_each(|batch| assert_eq!(shard.send(0, batch), Ok(2 * u64::from(batch))));
    shard.serve(1..4000, 64);
    assert_eq!(shard.send(0, 8), Err(Refusal::OutOfOrder));
    assert_eq!(shard.send(0, 1), Err(Refusal::AlreadyStored), "it is not one of the last five");
    let seventh = shard.send(0, 7).unwrap();
    assert_eq!(shard.send(0, 7), Ok(seventh));
    (2..7).for_each(|batch| assert_eq!(shard.send(0, batch), Err(Refusal::AlreadyStored)));

    shard.now_ms += 1;
    shard.serve(4000..8000, 64);
    (3..8).for_each(|batch| assert_eq!(shard.send(0, batch), Err(Refusal::AlreadyStored)));
}

#[test]
fn a_batch_that_was_never_stored_is_not_called_stored() {
    let mut shard = Shard::small(HERE);
    (0..4).for_each(|batch| assert!(shard.send(0, batch).is_ok()));
    shard.forget();
    assert_eq!([shard.send(0, 5), shard.send(0, 4)], [Err(Refusal::UnknownProducer); 2]);
    shard.epoch = 1;
    assert_eq!(shard.send(0, 1), Err(Refusal::UnknownProducer), "its first batch is missing");
    assert!(shard.send(0, 0).is_ok() && shard.send(0, 1).is_ok());
}

#[test]
fn wide_producers_that_do_not_all_fit_are_served_without_being_unpacked_in_turn() {
    let mut shard = Shard::new(HERE);
    shard.serve(0..25, 10_000);
    let active = |shard: &Shard| Vec::from_iter(shard.state.producers.active.keys().copied());
    for batch in 1..4 {
        let before = active(&shard);
        for source in 0..25 {
            shard.now_ms += 1;
            assert!(shard.send_all(source, batch, 5000..5100).iter().all(Result::is_ok));
            assert!(before.iter().all(|key| active(&shard).contains(key)));
        }
    }
    for source in 0..25 {
        let slices = shard.state.counters.slices;
        let fates = shard.send_all(source, 3, 5099..5101);
        assert!(matches!(
            fates[..],
            [Ok(_) | Err(Refusal::AlreadyStored), Err(Refusal::OutOfOrder)]
        ));
        assert_eq!(shard.state.counters.slices, slices);
    }
    shard.restart();
}

#[test]
fn a_step_of_the_clocks_has_no_producer_forgotten() {
    let mut shard = Shard::new(HERE);
    shard.serve(0..4000, 64);
    (shard.now_ms, shard.clock_error_ms) = (SWEEP_PAUSE_MS, IDLE_MS);
    assert_eq!(shard.send(0, 0), Err(Refusal::AlreadyStored));
}

#[test]
fn a_jump_of_both_clocks_has_no_producer_forgotten() {
    let mut shard = Shard::small(HERE);
    shard.serve(0..90, 1);
    let wall_ns = 2 * IDLE_MS * 1_000_000;
    let clock = ClockReading { wall_ns, elapsed_ns: Some(wall_ns), paused_ns: wall_ns };
    let (floor, ceiling, commands) = (Stamp::ZERO, Stamp::ZERO, Vec::new());
    shard.state.apply(Proposal { floor, ceiling, clock, commands }, |_, _| {});
    assert_eq!(shard.state.producers.producers(), 90);
}

#[test]
fn a_full_table_says_so_and_refuses_newcomers_rather_than_forget_one_that_may_still_retry() {
    let (mut shard, full) = (Shard::new(HERE), MAX_PRODUCERS as u64);
    shard.serve(0..full, 1);
    shard.now_ms = IDLE_MS / 2;
    assert_eq!(shard.send(full, 0), Err(FULL));
    assert_eq!(shard.state.producer_table_percent(), 100);
    assert_eq!(shard.state.counters.producers_refused, 1);
    assert_eq!(shard.send(0, 0), Err(Refusal::AlreadyStored), "the idlest is still known");
    assert_eq!(shard.send(1, 1), Ok(2 * full), "those that are known go on");

    shard.now_ms = IDLE_MS;
    assert_eq!(shard.send(full, 0), Ok(2 * full + 2));
    assert_eq!(shard.send(1, 1), Ok(2 * full));
    assert!((ROOMY_PERCENT..CROWDED_PERCENT).contains(&shard.state.producer_table_percent()));
}

#[test]
fn the_table_is_full_at_its_limit_of_pairs_too_and_a_checkpoint_is_then_of_bounded_size() {
    let (mut shard, full) = (Shard::new(HERE), MAX_PAIRS as u64 / 1000);
    shard.serve(0..full, 1000);
    assert_eq!([shard.send(full, 0), shard.send_all(0, 0, 1000..1001)[0]], [Err(FULL); 2]);
    assert!(shard.restart() < 50 << 20);
}

#[test]
fn the_producers_of_retired_tags_are_dropped_rather_than_summarised() {
    let mut shard = Shard::new(HERE);
    shard.serve(0..2900, 64);
    shard.run(Command::Retire(Vec::from_iter([100..101, 200..201]).into())).unwrap();
    let (tag, data) = (Tag::local(HERE, 101, 0), &b"x"[..]);
    for source in 2900..10_000 {
        let serial = Some(ProducerSequence { source, epoch: 0, first: 0, owner: 0 });
        let item = PublishItem::new(tag, 1, serial, data);
        shard.run(Command::Publish(vec![item])).unwrap();
    }
    assert!(shard.state.producers.pairs() < 2900 * 64);
    assert_eq!(shard.state.producers.summarised_pairs, 0);
}

proptest::proptest! {
    /// Each step gives a partition a window with so many records, or none.
    #[test]
    fn a_summary_that_is_changed_in_place_holds_what_a_map_would(
        steps in proptest::collection::vec((0..300u32, 0..5u32), 0..600),
    ) {
        let (mut summary, mut model) = (Summary::new([].into_iter()), BTreeMap::new());
        for (partition, count) in steps {
            let (serial, mut window) = (ProducerSequence { source: 0, epoch: 0, first: 0, owner: 0 }, Window::EMPTY);
            window.record(ProducerBatch::new(serial, count), 0, Published { offset: 0, logged_ms: 0 });
            let window = Summary::new([(tag(0), window)].into_iter()).get(tag(0)).filter(|_| count > 0);
            proptest::prop_assert_eq!(summary.get(tag(partition)), model.remove(&tag(partition)));
            summary.set(tag(partition), window);
            model.extend(window.map(|window| (tag(partition), window)));
        }
        proptest::prop_assert_eq!(summary.len(), model.len());
        proptest::prop_assert!(summary.windows().eq(model));
    }

    /// Each step is a group of batches, each a producer and how far it is from its next number.
    #[test]
    fn merging_batches_changes_no_fate_if_those_sent_back_go_singly(
        groups in proptest::collection::vec(proptest::collection::vec((0..4u64, 0..16u32), 1..6), 1..30),
    ) {
        let (mut merging, mut plain, mut next) = (Shard::new(HERE), Shard::new(HERE), [0u32; 4]);
        for group in groups {
            let number = |&(source, luck): &(u64, u32)| {
                let batch = match luck {
                    0 => next[source as usize] + 1,
                    1 | 2 => next[source as usize].saturating_sub(luck * luck),
                    _ => next[source as usize],
                };
                next[source as usize] += u32::from(batch == next[source as usize]);
                (source, batch)
            };
            let batches = Vec::from_iter(group.iter().map(number));
            let singly = |shard: &mut Shard| Vec::from_iter(batches.iter().map(|&(id, nth)| shard.send(id, nth)));
            let part = |&(source, nth): &(u64, u32)| ProducerBatch::new(ProducerSequence { source, epoch: 0, first: 2 * nth, owner: 0 }, 2);
            let parts = Vec::from_iter(batches.iter().map(part));
            let item = PublishItem { count: 2 * parts.len() as u32, parts, ..PublishItem::new(tag(0), 1, None, &b"x"[..]) };
            let Ok(Answer::Published(fates)) = merging.run(Command::Publish(vec![item])) else { panic!() };
            let fates = match fates[0] {
                Err(Refusal::SendSingly) => singly(&mut merging),
                fate => (0..batches.len() as u64).map(|nth| fate.map(|at| at.offset + 2 * nth)).collect(),
            };
            proptest::prop_assert_eq!(fates, singly(&mut plain));
            proptest::prop_assert!(merging.state.producers.is_sound());
        }
    }
}

#[test]
fn what_follows_a_merged_item_that_is_sent_back_is_sent_back_too() {
    let mut shard = Shard::new(HERE);
    shard.send(1, 0).unwrap();
    let part =
        |source| ProducerBatch::new(ProducerSequence { source, epoch: 0, first: 0, owner: 0 }, 2);
    let plain = |partition| PublishItem::new(tag(partition), 4, None, &b"x"[..]);
    let items = vec![
        PublishItem { parts: vec![part(2), part(1)], ..plain(0) },
        plain(0),
        plain(1),
        plain(1),
    ];
    let Ok(Answer::Published(fates)) = shard.run(Command::Publish(items)) else { panic!() };
    let offsets = Vec::from_iter(fates.into_iter().map(|fate| fate.map(|at| at.offset)));
    assert_eq!(offsets, [Err(Refusal::SendSingly), Err(Refusal::SendSingly), Ok(0), Ok(4)]);
    assert_eq!(shard.send(2, 0), Ok(2));
}
