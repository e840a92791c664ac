//! The rules of transactions, one by one, on shards whose every step is given by the test.

mod interruptions;
mod limits;
mod moves;
mod names;
mod numbering;
mod slots;

use bytes::Bytes;

use crate::shard::{ClockReading, Proposal, ShardState, Stored};
use crate::transaction::*;
use crate::{
    Answer, Command, FORMAT, NodeId, ProducerSequence, PublishItem, Refusal, ShardId, SliceMeta,
    Stamp, Tag, format,
};

const HERE: ShardId = ShardId(1);
const A: Tag = Tag::local(HERE, 100, 0);
const B: Tag = Tag::local(HERE, 101, 0);
const NAME: &str = "transfers";
const OWNER: u64 = 7;
const TIMEOUT_MS: u32 = 60_000;
const FIRST: TransactionId =
    TransactionId { producer: Producer { source: 1, epoch: 0 }, number: 0 };
const SECOND: TransactionId = TransactionId { number: 1, ..FIRST };
const NOT_OPEN: Refusal = Refusal::Transaction(TransactionRefusal::NotOpen);

/// It starts again from a checkpoint after every command.
struct Shard {
    state: ShardState,
    slices: Vec<(Tag, SliceMeta, Bytes)>,
    wall_ms: u64,
}

impl Shard {
    fn new(id: ShardId) -> Self {
        let state = ShardState { format: FORMAT, ..ShardState::new(id, &[NodeId(1)]) };
        let mut shard = Self { state, slices: Vec::new(), wall_ms: 1_800_000_000_000 };
        shard.wait(0);
        shard
    }

    /// One that has these tags open for the first transaction.
    fn with_slot(tags: &[Tag]) -> Self {
        let mut shard = Self::new(HERE);
        shard.open_slot(FIRST, tags).unwrap();
        shard
    }

    fn propose(
        &mut self,
        elapsed_ms: u64,
        commands: Vec<Command<&[u8]>>,
    ) -> Vec<Result<Answer, Refusal>> {
        self.wall_ms += elapsed_ms;
        let (wall_ns, elapsed_ns) = (self.wall_ms * 1_000_000, Some(elapsed_ms * 1_000_000));
        let clock = ClockReading { wall_ns, elapsed_ns, paused_ns: 0 };
        let keep = |_, slices: &[Stored]| {
            self.slices
                .extend(slices.iter().map(|it| (it.tag, it.mark, Bytes::copy_from_slice(it.data))));
        };
        self.state
            .apply(Proposal { floor: Stamp::ZERO, ceiling: Stamp::ZERO, clock, commands }, keep)
            .0
    }

    fn wait(&mut self, ms: u64) {
        (0..ms / 1000).for_each(|_| _ = self.propose(1000, Vec::new()));
        self.propose(ms % 1000, Vec::new());
    }

    fn run(&mut self, command: Command) -> Result<Answer, Refusal> {
        let encoded = format::encode(&command);
        let outcome = self.propose(0, vec![format::decode(&encoded).unwrap()]).remove(0);
        self.state = ShardState::decode(&format::encode(&self.state), self.state.shard)
            .expect("it is sound");
        outcome
    }

    fn home(&mut self, step: HomeStep) -> Result<NameState, Refusal> {
        let Answer::Name(Some(state)) = self.run(Command::Home((NAME.into(), step).into()))? else {
            panic!()
        };
        Ok(*state)
    }

    fn register(
        &mut self,
        fresh_source: u64,
        renews: Option<Producer>,
    ) -> Result<Producer, Refusal> {
        let step =
            HomeStep::Register { owner: OWNER, fresh_source, timeout_ms: TIMEOUT_MS, renews };
        self.home(step).map(|it| it.holder)
    }

    fn open(&mut self, id: TransactionId) -> Result<(), Refusal> {
        self.home(HomeStep::Open { owner: OWNER, id, shards: vec![HERE] }).map(drop)
    }

    fn decide(&mut self, id: TransactionId, commits: bool) -> Option<Phase> {
        Some(
            self.home(HomeStep::Decide { owner: OWNER, id, commits })
                .unwrap()
                .transaction(id)?
                .phase,
        )
    }

    fn last(&self) -> &Transaction {
        self.state.transactions.name(NAME).unwrap().last.as_ref().unwrap()
    }

    fn slot(&mut self, id: TransactionId, step: SlotStep) -> Result<SlotState, Refusal> {
        let Answer::Slot(state) = self.run(Command::Slot((id, step).into()))? else { panic!() };
        Ok(*state)
    }

    fn open_slot(&mut self, id: TransactionId, tags: &[Tag]) -> Result<SlotState, Refusal> {
        self.slot(id, SlotStep::Open { header: header(OWNER), tags: tags.to_vec() })
    }

    /// Each letter counts as a record. Gives the offset that it is told.
    fn stage_as(
        &mut self,
        producer: Producer,
        tag: Tag,
        first: u32,
        text: &'static str,
    ) -> Result<u64, Refusal> {
        let serial = ProducerSequence {
            source: producer.source,
            epoch: producer.epoch,
            first,
            owner: OWNER,
        };
        let item = PublishItem::new(tag, text.len() as u32, Some(serial), text.into());
        self.send(Command::Stage(Stage::new(OWNER, producer, vec![item])))
    }

    fn stage(&mut self, tag: Tag, first: u32, text: &'static str) -> Result<u64, Refusal> {
        self.stage_as(FIRST.producer, tag, first, text)
    }

    fn send(&mut self, command: Command) -> Result<u64, Refusal> {
        let Answer::Published(fates) = self.run(command)? else { panic!() };
        fates[0].map(|it| it.offset)
    }

    fn commit(&mut self, id: TransactionId, arriving: &[Tag]) -> Result<SlotState, Refusal> {
        self.slot(id, SlotStep::Commit { arriving: arriving.to_vec() })
    }

    fn abort(&mut self, id: TransactionId) -> SlotState {
        self.slot(id, SlotStep::Abort { arriving: Vec::new() }).unwrap()
    }

    /// The first so many slices of an extent on this shard.
    fn piece(&self, mut extent: Extent, len: usize) -> SlotStep {
        let slices = self
            .retained(extent.staging)
            .filter(|it| extent.after < it.0.stamp && it.0.stamp <= extent.through);
        let mut batches = Vec::from_iter(slices.map(|(mark, data)| (mark.stamp, data.clone())));
        if let Some((beyond, _)) = batches.drain(len.min(batches.len())..).next() {
            extent.through = beyond.previous();
        }
        SlotStep::Publish(Piece { extent, batches })
    }

    /// Commits a slot that has nothing staged elsewhere, and publishes it.
    fn publish(&mut self, id: TransactionId) -> SlotState {
        let state = self.commit(id, &[]).unwrap();
        state.next.map_or(state, |extent| self.slot(id, self.piece(extent, usize::MAX)).unwrap())
    }

    fn retained(&self, tag: Tag) -> impl Iterator<Item = (SliceMeta, &Bytes)> {
        let trimmed = self.state.tags.trimmed(tag);
        self.slices
            .iter()
            .filter(move |it| it.0 == tag && it.1.stamp > trimmed)
            .map(|it| (it.1, &it.2))
    }

    fn text(&self, tag: Tag) -> String {
        self.retained(tag).map(|it| std::str::from_utf8(it.1).unwrap()).collect()
    }

    fn staged_slices(&self) -> usize {
        (0..10)
            .map(|index| self.retained(Tag::local(self.state.shard, STAGING_SPACE, index)).count())
            .sum()
    }

    fn overdue(&self) -> Vec<OverdueReason> {
        let overdue =
            self.state.transactions.overdue(self.state.shard, self.state.clock.uptime_ms());
        overdue.into_iter().map(|it| it.reason).collect()
    }

    #[track_caller]
    fn assert_is_settled(&self) {
        let transactions = &self.state.transactions;
        assert_eq!(
            (transactions.unsettled(), transactions.staged_bytes(), self.staged_slices()),
            (0, 0, 0)
        );
    }
}

fn header(owner: u64) -> SlotHeader {
    SlotHeader { home: HERE, name: NAME.into(), owner, timeout_ms: TIMEOUT_MS, last_aborted: None }
}

#[test]
fn a_shard_that_has_had_no_transaction_is_saved_as_the_last_release_would() {
    let mut shard = Shard::new(HERE);
    shard.state.transactions.interrupt(0);
    assert!(format::needed_for(&shard.state) < 22);
    shard.register(1, None).unwrap();
    assert_eq!(format::needed_for(&shard.state), 22);
}
