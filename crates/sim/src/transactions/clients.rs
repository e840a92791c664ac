//! The processes of a trial of transactions. They note what they ask and are told, and judge nothing.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::stream::{iter, repeat};
use futures::{StreamExt, TryStreamExt};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tagline_compaction::survey;
use tagline_log::transaction::{NameState, Producer, STAGING_SPACE, Stage, TransactionId};
use tagline_log::{
    Answer, Command, Failure, ProducerSequence, PublishItem, Query, ShardId, Stamp, Tag,
};
use tagline_transactions::{Log, Name, Outcome, Settler};

use super::check::{Evidence, Label, Reading, Staged, Trial};
use crate::clients::async_client::Link;
use crate::ms;

/// So small that most transactions take several.
const PIECE_BYTES: usize = 500;
const NAMES: [&str; 3] = ["a", "b", "c"];
const OWNER: u64 = 7;

pub(super) type Notes = Rc<RefCell<Evidence>>;

#[derive(Clone)]
pub(super) struct Setting {
    pub shards: Vec<ShardId>,
    pub tags: Vec<Tag>,
    /// That of each name.
    pub homes: Vec<ShardId>,
    /// No transaction begins after this.
    pub end: Duration,
}

impl Setting {
    fn name<'a>(&self, link: &'a Link, name: usize) -> Name<'a, Link> {
        Name::new(Settler::new(link, PIECE_BYTES), self.homes[name], NAMES[name])
    }
}

/// One holder of a name.
struct Holder<'a> {
    link: &'a Link,
    setting: &'a Setting,
    notes: &'a Notes,
    rng: &'a mut StdRng,
    name: usize,
    next_id: TransactionId,
    timeout_ms: u32,
    sequences: BTreeMap<Tag, u32>,
}

pub(super) async fn produce(link: Link, seed: u64, setting: Setting, notes: Notes) {
    let mut rng = StdRng::seed_from_u64(seed);
    let (mut name, mut renews) = (0, None);
    while link.now() < setting.end {
        if renews.is_none() {
            name = rng.random_range(0..NAMES.len());
        }
        let Some(state) = register(&link, &setting, &notes, (name, renews.take()), &mut rng).await
        else {
            continue;
        };
        let (next_id, sequences) = (state.next_id(), BTreeMap::new());
        let mut holder = Holder {
            link: &link,
            setting: &setting,
            notes: &notes,
            rng: &mut rng,
            name,
            next_id,
            timeout_ms: state.timeout_ms,
            sequences,
        };
        while link.now() < setting.end && holder.transact().await.is_ok() {}
        renews = rng.random::<bool>().then_some(state.holder);
        link.sleep(ms(rng.random_range(0..200))).await;
    }
}

async fn register(
    link: &Link,
    setting: &Setting,
    notes: &Notes,
    (name, renews): (usize, Option<Producer>),
    rng: &mut StdRng,
) -> Option<NameState> {
    let (source, timeout_ms) = (rng.random(), *[150, 1000, 3000].choose(rng)?);
    let earlier =
        Vec::from_iter(notes.borrow().holders.iter().filter(|it| it.0 == name).map(|it| it.1));
    let state = setting.name(link, name).register(OWNER, source, timeout_ms, renews).await.ok()?;
    let mut notes = notes.borrow_mut();
    notes.holders.push((name, state.holder));
    for replaced in earlier.into_iter().filter(|&it| it != state.holder) {
        notes.replaced.entry(replaced).or_insert(link.now());
    }
    Some(state)
}

impl Holder<'_> {
    /// Fails if the holder cannot go on.
    async fn transact(&mut self) -> Result<(), Failure> {
        let (id, name) = (self.next_id, self.setting.name(self.link, self.name));
        self.next_id.number += 1;
        let trial = self.notes.borrow().trials.len();
        self.notes.borrow_mut().trials.push(Trial::new(self.name, id));
        let (mut tags, mut opened) = (self.setting.tags.clone(), Vec::new());
        let sequences_before = self.sequences.clone();
        tags.shuffle(self.rng);
        for _ in 0..self.rng.random_range(1..=2) {
            let more = tags.split_off(tags.len() - self.rng.random_range(1..=3));
            name.open(
                OWNER,
                (id, None),
                self.timeout_ms,
                more.iter().map(|&tag| (tag, tag.anchor())),
            )
            .await?;
            opened.extend(more);
            for _ in 0..self.rng.random_range(0..4) {
                let tag = *opened.choose(self.rng).expect("some are open");
                self.stage(trial, id, tag).await?;
            }
        }
        match self.rng.random_range(0..20) {
            0 => self.link.sleep(ms(self.rng.random_range(0..1500))).await,
            1 => return Err(Failure::Unknown),
            2 => {
                self.notes.borrow_mut().prepared.push(trial);
                self.link.sleep(ms(self.rng.random_range(0..300))).await;
                return Err(Failure::Unknown);
            }
            _ => {}
        }
        let commits = self.rng.random_bool(0.75);
        end(self.link, self.setting, self.notes, trial, commits).await?;
        // Kafka's clients give the numbers of batches that they have aborted to the next ones.
        if !commits && trial.is_multiple_of(2) {
            self.sequences = sequences_before;
        }
        if self.rng.random() { name.finish(id).await } else { Ok(()) }
    }

    /// Stages some batches in one command, and now and then repeats that.
    async fn stage(&mut self, trial: usize, id: TransactionId, tag: Tag) -> Result<(), Failure> {
        let producer = id.producer;
        let first_label = self.notes.borrow().trials[trial].batches.len();
        let mut items =
            Vec::from_iter((first_label..first_label + self.rng.random_range(1..=3)).map(|nth| {
                let (count, next) =
                    (self.rng.random_range(1..4), self.sequences.entry(tag).or_default());
                let first = std::mem::replace(next, *next + count);
                let serial = ProducerSequence {
                    source: producer.source,
                    epoch: producer.epoch,
                    first,
                    owner: OWNER,
                };
                self.notes.borrow_mut().trials[trial].batches.push(Staged {
                    tag,
                    count,
                    told_offset: None,
                });
                PublishItem::new(
                    tag,
                    count,
                    Some(serial),
                    Label { trial, nth }.encode(self.rng.random_range(0..300)),
                )
            }));
        // All earlier batches have been answered.
        items[0].parts[0].evidence.may_begin_midway = true;
        let command = Command::Stage(Stage::new(OWNER, producer, items).only_in(id));
        for _ in 0..self.rng.random_range(1..=2) {
            let Answer::Published(fates) =
                self.link.call(tag.anchor(), command.clone().into()).await?
            else {
                return Err(Failure::Unknown);
            };
            for (nth, fate) in (first_label..).zip(fates) {
                self.notes.borrow_mut().trials[trial].batches[nth].told_offset = Some(fate?.offset);
            }
        }
        Ok(())
    }
}

/// Ends a transaction. If it has committed, also notes where its tags end right after that.
async fn end(
    link: &Link,
    setting: &Setting,
    notes: &Notes,
    trial: usize,
    commits: bool,
) -> Result<(), Failure> {
    let Trial { name, id, batches, .. } = notes.borrow().trials[trial].clone();
    if commits {
        notes.borrow_mut().trials[trial].asked_to_commit.get_or_insert(link.now());
    }
    // Any list of shards must do, so the trials differ in what they read ahead.
    let likely_shards = &setting.shards[..setting.shards.len().saturating_sub(trial % 4)];
    let outcome = setting.name(link, name).end(OWNER, id, commits, likely_shards).await?;
    notes.borrow_mut().trials[trial].outcomes.push((outcome, link.now()));
    if let Some(Staged { tag, .. }) = batches.last().filter(|_| outcome == Outcome::Committed) {
        let end = survey(link, *tag).await?.end_offset();
        notes.borrow_mut().trials[trial].end_after_commit.get_or_insert((*tag, end));
    }
    Ok(())
}

/// Commits what other processes have prepared, twice. Now and then it tries to abort an old transaction.
pub(super) async fn resume(link: Link, setting: Setting, notes: Notes) {
    while link.now() < setting.end {
        let prepared = notes.borrow_mut().prepared.pop();
        let ended = notes.borrow().trials.iter().rposition(|it| !it.outcomes.is_empty());
        let wishes =
            prepared.into_iter().flat_map(|it| [(it, true); 2]).chain(ended.map(|it| (it, false)));
        for (trial, commits) in wishes {
            _ = end(&link, &setting, &notes, trial, commits).await;
        }
        link.sleep(ms(50)).await;
    }
}

/// Runs for ever.
pub(crate) async fn sweep(link: Link, shards: Vec<ShardId>) {
    let round = async |shards| {
        link.sleep(ms(200)).await;
        iter(shards)
    };
    Settler::new(&link, PIECE_BYTES).sweep(repeat(shards).then(round).flatten()).await;
}

/// Waits until nothing is open or staged, and reads every tag.
pub(super) async fn audit(link: Link, setting: Setting) -> Reading {
    while !is_settled(&link, &setting).await {
        link.sleep(ms(200)).await;
    }
    let mut reading = Reading::new();
    for &tag in &setting.tags {
        let last = survey(&link, tag).await.expect("faults have ended").last;
        let slices = link.read(tag, Stamp::ZERO, last.map_or(Stamp::ZERO, |it| it.stamp));
        reading.insert(tag, slices.try_collect().await.expect("nothing trims it"));
    }
    reading
}

async fn is_settled(link: &Link, setting: &Setting) -> bool {
    for name in 0..NAMES.len() {
        if !setting
            .name(link, name)
            .state()
            .await
            .is_ok_and(|it| it.is_none_or(|it| it.unfinished().is_none()))
        {
            return false;
        }
    }
    for &shard in &setting.shards {
        let Ok(Answer::Tags(tags)) = link.call(shard, Query::List.into()).await else {
            return false;
        };
        if tags.iter().any(|it| it.tag.space() == STAGING_SPACE) {
            return false;
        }
    }
    true
}
