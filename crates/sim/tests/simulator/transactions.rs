//! Transactions on a whole cluster: a sample of seeds, the planted bugs, and faults in a chosen order.

use std::time::Duration;

use futures::stream::{iter, repeat};
use futures::{Stream, StreamExt, TryStreamExt};
use tagline_compaction::{Error, survey};
use tagline_log::transaction::{Stage as Staging, TransactionId, TransactionRefusal};
use tagline_log::{
    Answer, Command, Failure, Move, Operation, PublishItem, Refusal, ShardId, Slice, Stamp, Tag,
};
use tagline_sim::{Bug, Coverage, Link, MovingClient, SeededRun, Shape, Stop, Subject, World, ms};
use tagline_transactions::{Log, Name, Outcome, Settler};

use crate::full_disks::{SMALL_BYTES, bulk, is_taken};
use crate::harness::{HOME, NODES, Stage};

const LEFT: Tag = Tag::local(ShardId(1), 200, 0);
const RIGHT: Tag = Tag::local(ShardId(2), 200, 1);
const SHARDS: [ShardId; 2] = [LEFT.anchor(), RIGHT.anchor()];
const BATCH_BYTES: usize = 1000;

fn trial(seed: u64, bug: Option<Bug>) -> SeededRun {
    SeededRun { subject: Subject::Transactions, bug, ..SeededRun::new(seed) }
}

#[test]
fn each_is_published_whole_and_once_or_not_at_all_on_a_sample_that_reaches_its_rare_branches() {
    let mut coverage = Coverage::default();
    for seed in 0..20 {
        let outcome = trial(seed, None).run();
        assert_eq!(outcome.breaches, [], "seed {seed}");
        coverage.merge(&outcome.coverage);
    }
    for branch in [
        "s: committed",
        "s: aborted",
        "commits refused",
        "commits in doubt",
        "moving a tag",
        "restored from a backup",
    ] {
        assert!(coverage.count(branch) > 0, "no seed got to {branch:?}:\n{coverage}");
    }
}

#[test]
fn the_checker_finds_each_planted_bug() {
    for (bug, story) in [
        (Bug::PublishesAborted, "is not committed, and was published"),
        (Bug::SkipsStagedBatch, "is torn"),
        (Bug::OutrunsMove, "is torn"),
        (Bug::HastyCommit, "could be read"),
        (Bug::OffsetsTooHigh, "was told offset"),
        (Bug::WeakRegistration, "had been replaced"),
    ] {
        let mut breaches = (0..200).flat_map(|seed| trial(seed, Some(bug)).run().breaches);
        assert!(breaches.any(|it| it.story.contains(story)), "{bug:?} was never noticed");
    }
}

/// Its pieces have one batch each.
fn name<'a>(link: &'a Link, name: &'a str) -> Name<'a, Link> {
    Name::new(Settler::new(link, 1), HOME, name)
}

async fn stage_batch(link: &impl Log, id: TransactionId, tag: Tag) -> Result<(), Failure> {
    let item = PublishItem::new(tag, 1, None, vec![0; BATCH_BYTES].into());
    let command = Command::Stage(Staging::new(0, id.producer, vec![item]));
    let Answer::Published(fates) = link.call(tag.anchor(), command.into()).await? else { panic!() };
    Ok(fates[0].map(drop)?)
}

impl Stage {
    /// Shard 0 is on nodes 1, 2 and 3, shard 1 on nodes 2, 3 and 4, and shard 2 on nodes 3, 4 and 5.
    fn for_transactions() -> Self {
        let mut stage = Self::new(Shape { nodes: 5, shards: 3, replicas: 3 }, None);
        stage.start_sweeper();
        stage
    }

    fn start_sweeper(&mut self) {
        let shards = Vec::from_iter(self.topology().shards.keys().copied());
        self.spawn(async |link, _| {
            let round = async |shards| {
                link.sleep(ms(500)).await;
                iter(shards)
            };
            Settler::new(&link, 1).sweep(repeat(shards).then(round).flatten()).await;
        });
    }

    #[track_caller]
    fn run_task<T: 'static>(&mut self, task: impl AsyncFnOnce(Link) -> T + 'static) -> T {
        let (client, result) = self.spawn_for(|link| task(link));
        self.wait_for("a task", |_| result.borrow().is_some());
        self.kill(client);
        result.take().unwrap()
    }

    /// Opens a transaction, and stages a batch for each of these tags.
    fn prepare(
        &mut self,
        text: &'static str,
        timeout_ms: u32,
        tags: &'static [Tag],
    ) -> TransactionId {
        let source = self.now().as_nanos() as u64;
        self.run_task(async move |link| {
            let id =
                name(&link, text).register(0, source, timeout_ms, None).await.unwrap().next_id();
            name(&link, text)
                .open(0, (id, None), timeout_ms, tags.iter().map(|&tag| (tag, tag.anchor())))
                .await
                .unwrap();
            for &tag in tags {
                stage_batch(&link, id, tag).await.unwrap();
            }
            id
        })
    }

    fn end(&mut self, text: &'static str, id: TransactionId, commits: bool) -> Outcome {
        self.run_task(async move |link| {
            name(&link, text).end(0, id, commits, &SHARDS).await.unwrap()
        })
    }

    /// How many batches a reader of the tag gets.
    fn published(&mut self, tag: Tag) -> usize {
        self.run_task(async move |link| {
            let through = survey(&link, tag).await.unwrap().last.map_or(Stamp::ZERO, |it| it.stamp);
            link.read(tag, Stamp::ZERO, through).try_collect::<Vec<_>>().await.unwrap().len()
        })
    }

    #[track_caller]
    fn wait_until_settled(&mut self) {
        self.wait_for("every transaction to be settled", |stage| {
            let leader = |&shard| stage.replica(stage.leader(shard)?, shard);
            stage
                .topology()
                .shards
                .keys()
                .all(|it| leader(it).is_some_and(|it| it.unsettled_transactions == 0))
        });
    }
}

/// The victim is the committing process, or that and the leader of one of the shards. One tag has moved.
#[test]
fn a_commit_is_all_or_nothing_whoever_dies_between_any_two_steps() {
    let mut outcomes = std::collections::BTreeSet::new();
    for (victim, steps) in
        (0..).step_by(3).flat_map(|steps| (0..4).map(move |victim| (victim, steps)))
    {
        let mut stage = Stage::for_transactions();
        let id = stage.prepare("a", 1500, &[LEFT, LEFT, RIGHT, RIGHT]);
        let what =
            Move { number: 1, from: ShardId(2), to: HOME, writers: Vec::new(), tags: vec![RIGHT] };
        stage.launch(|it, seed| MovingClient::new(it, seed, what));
        let (client, told) =
            stage.spawn_for(async move |link| name(&link, "a").end(0, id, true, &SHARDS).await);
        (0..steps).for_each(|_| stage.step());
        stage.kill(client);
        if let Some(leader) = stage.leader(ShardId(victim)) {
            stage.restart(leader, |_| {});
        }
        stage.wait_until_settled();
        let found = [LEFT, RIGHT].map(|tag| stage.published(tag));
        let outcome = stage.end("a", id, true);
        assert_eq!(
            found,
            [if outcome == Outcome::Committed { 2 } else { 0 }; 2],
            "after {steps} steps"
        );
        outcomes.insert(found);
        if let Some(told) = told.take().filter(|_| victim == 3) {
            assert_eq!(
                (told, outcome, outcomes.len()),
                (Ok(Outcome::Committed), Outcome::Committed, 2)
            );
            return;
        }
    }
}

#[test]
fn a_shard_that_is_down_delays_only_the_transactions_that_touch_it() {
    let mut stage = Stage::for_transactions();
    let stuck = stage.prepare("stuck", 60_000, &[LEFT, RIGHT]);
    NODES[3..].iter().for_each(|&node| stage.stop(node, Stop::PowerCut));
    let (_, told) =
        stage.spawn_for(async move |link| name(&link, "stuck").end(0, stuck, true, &SHARDS).await);
    let abandoned = stage.prepare("abandoned", 1000, &[LEFT]);
    let free = stage.prepare("free", 60_000, &[LEFT]);
    assert_eq!(stage.end("free", free, true), Outcome::Committed);
    stage.run_for(ms(4000));
    assert_eq!(stage.end("abandoned", abandoned, true), Outcome::Aborted);
    assert_eq!((stage.published(LEFT), *told.borrow()), (2, None));

    NODES[3..].iter().for_each(|&node| stage.start(node).unwrap());
    stage.wait_for("the commit", |_| told.borrow().is_some());
    assert_eq!((stage.published(RIGHT), told.take()), (1, Some(Ok(Outcome::Committed))));
}

#[test]
fn an_outage_of_all_nodes_that_outlasts_the_timeout_aborts_nothing() {
    let mut stage = Stage::for_transactions();
    let id = stage.prepare("a", 5000, &[LEFT, RIGHT]);
    NODES.iter().for_each(|&node| stage.stop(node, Stop::PowerCut));
    stage.run_for(ms(20_000));
    NODES.iter().for_each(|&node| stage.start(node).unwrap());
    stage.run_for(ms(2500));
    assert_eq!(stage.end("a", id, true), Outcome::Committed);
    assert_eq!([LEFT, RIGHT].map(|tag| stage.published(tag)), [1; 2]);
}

/// A way to the log on which each call is sent only after a delay that the test chooses.
struct Delayed<'a>(&'a Link, fn(&Operation) -> Duration);

impl Log for Delayed<'_> {
    async fn call(&self, shard: ShardId, operation: Operation) -> Result<Answer, Failure> {
        self.0.sleep(self.1(&operation)).await;
        self.0.call(shard, operation).await
    }

    fn read(
        &self,
        tag: Tag,
        after: Stamp,
        through: Stamp,
    ) -> impl Stream<Item = Result<Slice, Error>> + Unpin {
        self.0.read(tag, after, through)
    }
}

#[test]
fn a_small_transaction_takes_four_rounds() {
    let mut stage = Stage::for_transactions();
    let took = stage.run_task(async |link| {
        let id = name(&link, "a").register(0, 1, 60_000, None).await.unwrap().next_id();
        let (log, began) = (Delayed(&link, |_| ms(500)), link.now());
        let name = Name::new(Settler::new(&log, 1), HOME, "a");
        name.open(0, (id, None), 60_000, [LEFT, RIGHT].map(|tag| (tag, tag.anchor())))
            .await
            .unwrap();
        futures::try_join!(stage_batch(&log, id, LEFT), stage_batch(&log, id, RIGHT)).unwrap();
        assert_eq!(name.end(0, id, true, &SHARDS).await, Ok(Outcome::Committed));
        link.now() - began
    });
    assert_eq!(took.as_millis() / 500, 4);
    assert_eq!([LEFT, RIGHT].map(|tag| stage.published(tag)), [1; 2]);
}

#[test]
fn a_transaction_whose_slot_has_timed_out_before_its_home_heard_of_it_cannot_open() {
    let mut stage = Stage::for_transactions();
    let opened = stage.run_task(async |link| {
        let id = name(&link, "a").register(0, 1, 1000, None).await.unwrap().next_id();
        let log = Delayed(&link, |it| match it {
            Operation::Command(Command::Home(_)) => ms(4000),
            _ => Duration::ZERO,
        });
        Name::new(Settler::new(&log, 1), HOME, "a")
            .open(0, (id, None), 1000, [(LEFT, LEFT.anchor())])
            .await
    });
    assert_eq!(opened, Err(Failure::Refused(TransactionRefusal::NotOpen.into())));
    stage.wait_until_settled();
}

/// The slot's shard stays up, so its timeout runs. The step that would open the transaction at home is lost.
#[test]
fn an_outage_of_the_home_that_outlasts_the_timeout_fences_no_producer() {
    let mut stage = Stage::for_transactions();
    let first = stage.prepare("a", 2000, &[RIGHT]);
    assert_eq!(stage.end("a", first, true), Outcome::Committed);
    let tags = [(RIGHT, RIGHT.anchor())];
    NODES[..2].iter().for_each(|&node| stage.stop(node, Stop::PowerCut));
    let (client, _) = stage.spawn_for(async move |link| {
        let log = Delayed(&link, |it| match it {
            Operation::Command(Command::Home(_)) => ms(60_000),
            _ => Duration::ZERO,
        });
        let second = TransactionId { number: first.number + 1, ..first };
        Name::new(Settler::new(&log, 1), HOME, "a").open(0, (second, None), 2000, tags).await
    });
    stage.run_for(ms(10_000));
    stage.kill(client);
    NODES[..2].iter().for_each(|&node| stage.start(node).unwrap());
    stage.wait_until_settled();

    let next = stage.run_task(async move |link| {
        let id = name(&link, "a").state().await.unwrap().unwrap().next_id();
        name(&link, "a")
            .open(0, (id, None), 2000, tags)
            .await
            .expect("its holder is still current");
        stage_batch(&link, id, RIGHT).await.unwrap();
        id
    });
    assert_eq!((next.producer, next.number), (first.producer, first.number + 2));
    assert_eq!((stage.end("a", next, true), stage.published(RIGHT)), (Outcome::Committed, 2));
}

/// Stages batches until the disks refuse one, and says how many they took.
fn fill_disks(stage: &mut Stage, id: TransactionId) -> usize {
    stage.run_task(async move |link| {
        for staged in 1.. {
            if let Err(failure) = stage_batch(&link, id, LEFT).await {
                assert_eq!(failure, Refusal::DiskFull.into());
                return staged;
            }
        }
        unreachable!()
    })
}

#[test]
fn on_full_disks_a_commit_still_has_room_for_its_copy_and_an_abort_frees_room() {
    for commits in [true, false] {
        let mut stage = Stage::new(Shape { nodes: 3, shards: 2, replicas: 3 }, None);
        NODES[..3].iter().for_each(|&node| stage.disk(node).set_capacity(SMALL_BYTES));
        let (id, user) = (stage.prepare("a", 600_000, &[LEFT]), stage.user());
        let staged = fill_disks(&mut stage, id);
        assert!(
            staged > 50 && !is_taken(&mut stage, user, bulk(1)),
            "others may take the room of {staged} batches"
        );
        stage.end("a", id, commits);
        assert_eq!(stage.published(LEFT), if commits { staged } else { 0 });
        stage.wait_for("producers to be served", |it| is_taken(it, user, bulk(1)));
    }
}

#[test]
fn a_node_says_that_it_is_full_once_open_transactions_keep_its_room() {
    let mut stage = Stage::new(Shape { nodes: 3, shards: 2, replicas: 3 }, None);
    NODES[..3].iter().for_each(|&node| stage.disk(node).set_capacity(SMALL_BYTES));
    let id = stage.prepare("a", 600_000, &[LEFT]);
    fill_disks(&mut stage, id);
    let statuses = |it: &Stage| [0, 1, 2].map(|at| it.node(NODES[at]).map(|node| node.status()));
    let full = statuses(&stage).into_iter().flatten().find(|it| it.disk_full);
    assert!(full.is_some_and(|it| it.room_bytes == 0 && it.kept_bytes > 0));
    stage.end("a", id, false);
    stage.wait_for("room", |it| statuses(it).iter().flatten().all(|node| !node.disk_full));
}

#[test]
fn on_full_disks_a_transaction_may_bring_the_input_that_a_job_waits_for() {
    const INPUT: Tag = Tag::local(ShardId(1), 201, 0);
    let mut stage = Stage::new(Shape { nodes: 3, shards: 2, replicas: 3 }, None);
    NODES[..3].iter().for_each(|&node| stage.disk(node).set_capacity(SMALL_BYTES));
    let (filler, id) =
        (stage.prepare("a", 600_000, &[LEFT]), stage.prepare("b", 600_000, &[INPUT]));
    fill_disks(&mut stage, filler);
    let item = PublishItem { is_input: true, ..PublishItem::new(INPUT, 1, None, "click".into()) };
    let command = Command::Stage(Staging::new(0, id.producer, vec![item]));
    let answer = stage.run_task(async |link| link.call(INPUT.anchor(), command.into()).await);
    assert!(matches!(&answer, Ok(Answer::Published(fates)) if fates[0].is_ok()), "{answer:?}");
    stage.end("b", id, true);
    assert_eq!(stage.published(INPUT), 2);
}

/// Shard 2 goes back to its replica on node 3, which was cut off from it before the second batch.
fn lose_a_staged_batch(is_decided: bool) -> (Stage, TransactionId) {
    let mut stage = Stage::for_transactions();
    let id = stage.prepare("a", 600_000, &[LEFT, RIGHT]);
    stage.run_for(ms(500));
    stage.stop(NODES[2], Stop::PowerCut);
    stage.run_for(ms(2000));
    stage.run_task(async move |link| {
        // A batch without numbers is sent only once, so the new leader must be found first.
        survey(&link, RIGHT).await.unwrap();
        stage_batch(&link, id, RIGHT).await.unwrap();
    });
    if is_decided {
        assert_eq!(stage.end("a", id, true), Outcome::Committed);
        stage.wait_until_settled();
    }
    for &node in &NODES[3..] {
        stage.restart(node, |disk| disk.wipe());
    }
    stage.start(NODES[2]).unwrap();
    assert!(stage.recover().may_lose_records());
    (stage, id)
}

#[test]
fn a_recovery_that_loses_a_staged_batch_aborts_its_transaction_everywhere() {
    let (mut stage, id) = lose_a_staged_batch(false);
    assert_eq!(stage.end("a", id, true), Outcome::Aborted);
    stage.wait_until_settled();
    assert_eq!([LEFT, RIGHT].map(|tag| stage.published(tag)), [0; 2]);
}

#[test]
fn one_that_undoes_the_publishing_of_a_commit_publishes_what_is_left_of_it() {
    let (mut stage, _) = lose_a_staged_batch(true);
    stage.wait_until_settled();
    assert_eq!([LEFT, RIGHT].map(|tag| stage.published(tag)), [1; 2]);
}

#[test]
fn no_step_of_the_new_format_is_taken_before_the_upgrade_is_finished() {
    let mut stage =
        Stage::around(World::before_upgrade(Shape { nodes: 3, shards: 1, replicas: 3 }, 1, None));
    for &node in &NODES[..3] {
        stage.wait_for("every node", |it| it.operator.is_content(it));
        stage.install(node, true);
        stage.restart(node, |_| {});
    }
    let (_, held) = stage.spawn_for(async |link| name(&link, "a").register(0, 1, 1000, None).await);
    stage.wait_for("the registration", |_| held.borrow().as_ref().is_some_and(Result::is_ok));
    let (_, told) = stage.spawn_for(async |link| name(&link, "a").transfer(0, 7).await);
    stage.run_for(ms(5000));
    assert!(stage.leader(HOME).is_some() && told.borrow().is_none());

    stage.finish_upgrade();
    NODES[..3].iter().for_each(|&node| stage.offer_topology(node));
    let writer = stage.writer(HOME);
    stage.save(writer, bulk(0));
    stage.wait_for("the transfer", |_| told.borrow().as_ref().is_some_and(Result::is_ok));
}
