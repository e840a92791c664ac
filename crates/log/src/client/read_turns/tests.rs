use std::collections::BTreeMap;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::protocol::{Delivery, RequestId, Response, Subscription};
use crate::{NodeId, Order, Placement, ReadSpec, SliceMeta, Stamp, Tag, Topology, Transmit};

const NODE: NodeId = NodeId(1);
const MIB: usize = 1 << 20;
static DATA: [u8; MIB] = [0; MIB];

/// A node on which each tag has slices with the stamps 1 to `slices`, and a session that reads them.
struct Backlog {
    session: Session,
    slices: u64,
    /// The size of a tag's slices, by its index.
    size: fn(u32) -> usize,
    /// Each with its credit, and the last stamp that it was sent.
    subscriptions: BTreeMap<RequestId, (Subscription, i64, u64)>,
    /// Each with the positions that it has been given.
    reads: Vec<(ReadKey, Vec<(u64, ShardId)>)>,
    sent_bytes: usize,
    peak_bytes: usize,
}

impl Backlog {
    fn new(
        allowance: usize,
        (reads, shards): (u32, u16),
        order: Order,
        size: fn(u32) -> usize,
    ) -> Self {
        let mut topology = Topology::default();
        topology.nodes.insert(NODE, String::new());
        topology.shards.extend((1..=shards).map(|id| (ShardId(id), Placement::new(vec![NODE]))));
        let mut session = Session::new(topology, 0);
        session.limit_unread_bytes(allowance);
        let read = |index| {
            let tags = (1..=shards).map(|shard| Tag::local(ShardId(shard), 1, index));
            let spec = ReadSpec { order, window_bytes: MIB / 2, ..ReadSpec::new(tags) };
            (session.read(spec), Vec::new())
        };
        let (reads, subscriptions) = ((0..reads).map(read).collect(), BTreeMap::new());
        Self { session, slices: 6, size, subscriptions, reads, sent_bytes: 0, peak_bytes: 0 }
    }

    /// Lets a tick pass, in which the node sends all that it has credit for.
    fn exchange(&mut self) {
        self.session.handle_tick();
        while let Some(transmit) = self.session.poll_transmit() {
            match transmit {
                Transmit::Send(_, Request::Subscribe(id, wish)) => {
                    let after = wish.tags[0].1.unwrap_or_default().0;
                    self.subscriptions.insert(id, (wish.clone(), wish.window_bytes.into(), after));
                }
                Transmit::Send(_, Request::Credit(id, bytes)) => {
                    self.subscriptions.entry(id).and_modify(|it| it.1 += i64::from(bytes));
                }
                Transmit::Send(_, Request::Unsubscribe(id)) => _ = self.subscriptions.remove(&id),
                Transmit::Send(_, Request::Ping) => {
                    self.session.handle_response(NODE, Response::Pong)
                }
                _ => {}
            }
        }
        for (&id, (wish, credit, sent)) in &mut self.subscriptions {
            let (shard, mut slices) = (wish.shard, Vec::new());
            let tag = Tag::local(shard, 1, wish.tags[0].0.index());
            let starts = wish.tags.iter().filter(|it| it.1.is_none() && *sent == 0);
            let starts = Vec::from_iter(starts.map(|it| (it.0, Stamp::ZERO)));
            while *credit > 0 && *sent < self.slices {
                let data = Bytes::from_static(&DATA[..(self.size)(tag.index())]);
                let mark = SliceMeta {
                    stamp: Stamp(*sent + 1),
                    offset: *sent,
                    count: 1,
                    ..Default::default()
                };
                (*credit, *sent) = (*credit - Slice::weight_of(&data) as i64, *sent + 1);
                self.sent_bytes += data.len();
                slices.push(Slice { tag, shard, mark, data });
            }
            if !slices.is_empty() {
                let (slices, frontier) = (slices.into_iter().collect(), Stamp(*sent));
                let delivery = Delivery { slices, frontier, starts, ..Delivery::default() };
                self.session.handle_response(NODE, Response::Deliver(id, delivery));
                self.peak_bytes = self.peak_bytes.max(self.session.unread_bytes());
            }
        }
    }

    fn take(&mut self, reader: usize) {
        let (read, given) = &mut self.reads[reader];
        let slices = self.session.take(*read).unwrap().into_iter().flat_map(|it| it.slices);
        given.extend(slices.map(|it| (it.mark.stamp.0, it.shard)));
    }

    /// Has these readers take a batch in each tick until they have all, and gives how many ticks that took.
    fn drain(&mut self, readers: std::ops::Range<usize>, shards: usize) -> usize {
        let is_done = |_: &usize| {
            self.exchange();
            readers.clone().for_each(|reader| self.take(reader));
            self.reads[readers.clone()].iter().all(|it| it.1.len() == shards * self.slices as usize)
        };
        (1..100_000).find(is_done).expect("a reader has starved")
    }
}

#[test]
fn a_backlog_of_large_slices_on_many_reads_stays_near_the_allowance_and_is_sent_about_once() {
    let mut unlimited = Backlog::new(usize::MAX, (176, 1), Order::Ahead, |_| MIB);
    unlimited.drain(0..176, 1);
    assert!(unlimited.peak_bytes > 350 * MIB);

    let mut limited = Backlog::new(16 * MIB, (176, 1), Order::Ahead, |_| MIB);
    limited.drain(0..176, 1);
    assert!(limited.peak_bytes < 28 * MIB, "{}", limited.peak_bytes / MIB);
    assert!(limited.sent_bytes < 176 * 7 * MIB, "{}", limited.sent_bytes / MIB);
}

#[test]
fn a_read_of_small_slices_waits_for_no_turn() {
    let mut it =
        Backlog::new(4 * MIB, (100, 1), Order::Ahead, |it| if it == 99 { 1000 } else { MIB });
    it.slices = 100;
    assert!(it.drain(99..100, 1) <= 20);
}

#[test]
fn readers_that_are_stuck_get_one_delivery_and_starve_no_other() {
    let mut it = Backlog::new(8 * MIB, (40, 1), Order::Ahead, |_| MIB);
    it.drain(20..40, 1);
    (20..40).for_each(|reader| it.take(reader));
    assert!(it.session.unread_bytes() < 21 * MIB);
    it.drain(0..20, 1);
}

#[test]
fn a_slow_reader_that_shows_progress_keeps_its_turn() {
    let mut it = Backlog::new(4 * MIB, (40, 1), Order::Ahead, |_| MIB);
    for _ in 0..20 * STALL_TICKS {
        it.exchange();
        it.reads.iter().for_each(|(read, _)| it.session.note_progress(*read));
    }
    assert!(it.peak_bytes < 8 * MIB, "{}", it.peak_bytes / MIB);
}

#[test]
fn every_slice_comes_once_and_in_order_whatever_the_allowance_and_the_faults() {
    for seed in 0..200 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (reads, shards) = (rng.random_range(1..12), rng.random_range(1..4));
        let (allowance, order) =
            (1 << rng.random_range(0..24), [Order::Ahead, Order::Ordered][seed as usize % 2]);
        let size = |index| MIB >> (5 * index % 17);
        let mut it = Backlog::new(allowance, (reads, shards), order, size);
        for _ in 0..100 {
            match rng.random_range(0..30) {
                0 => {
                    it.subscriptions.clear();
                    it.session.handle_disconnect(NODE);
                }
                1..15 => it.exchange(),
                _ => it.take(rng.random_range(0..reads as usize)),
            }
        }
        it.drain(0..reads as usize, shards.into());
        for (read, given) in &it.reads {
            let on = |shard| given.iter().filter(move |it| it.1 == ShardId(shard)).map(|it| it.0);
            assert!((1..=shards).all(|shard| on(shard).eq(1..=it.slices)), "seed {seed}");
            assert!(order == Order::Ahead || given.is_sorted(), "seed {seed}");
            it.session.close_read(*read);
        }
        assert_eq!((it.session.unread_bytes(), it.session.read_turns.inlets), (0, 0));
    }
}

#[test]
fn the_ticks_of_a_former_home_count_for_nothing_once_a_take_has_dropped_them() {
    let mut it = Backlog::new(MIB, (0, 2), Order::Ahead, |_| 0);
    let (shard, tag) = (ShardId(2), Tag::ticks(1));
    let tags = [Tag::local(shard, 1, 0), tag];
    let read = it.session.read(ReadSpec { order: Order::Ahead, ..ReadSpec::new(tags) });
    it.slices = 0;
    it.exchange();
    let (&id, _) = it.subscriptions.iter().find(|it| it.1.0.shard == shard).unwrap();
    let mark = SliceMeta { stamp: Stamp(1), count: 1, ..Default::default() };
    let slices =
        [Slice { tag, shard, mark, data: Bytes::from_static(b"tick") }].into_iter().collect();
    let moves = vec![crate::Moved { tag: tags[0], to: ShardId(1), stamp: Stamp::ZERO }];
    let delivery = Delivery { slices, moves, frontier: Stamp(1), ..Delivery::default() };
    it.session.handle_response(NODE, Response::Deliver(id, delivery));
    assert!(it.session.unread_bytes() > 0);
    assert_eq!(it.session.take(read), Ok(None));
    assert_eq!(it.session.unread_bytes(), 0);
}
