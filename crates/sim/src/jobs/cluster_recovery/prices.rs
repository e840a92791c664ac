//! A compacted stream, and jobs that copy it.
//!
//! A copy must have no record twice, and for each key the last record that no plan may have lost, or a later one.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use tagline_batch::{Batch, BatchBuilder, Unpacker};
use tagline_compaction::Log;
use tagline_log::{Answer, Command, Order, ProducerSequence, PublishItem, ReadSpec, Tag};
use tagline_metadata::{CleanupPolicy, Edit, JobId, Limit};
use tagline_stream::{Definition, Job, JobSpec, Sink, Source};

use super::cluster::Cluster;
use crate::check::{Verdict, require};
use crate::{AsyncClient, Link};
use crate::{Breach, ClientId, World, ms};

pub(in crate::jobs) const MIRROR: Definition = Definition::new("mirror", define);
pub(super) const PRICES: &str = "prices";
const PARTITIONS: u32 = 3;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Price {
    partition: u32,
    key: u64,
    /// When it was sent. No other of its partition has the same.
    sent_us: u64,
}

/// Each acknowledged record, and when it was acknowledged.
type Written = Rc<RefCell<Vec<(Price, Duration)>>>;

pub(super) struct Prices {
    pub tags: Vec<Tag>,
    written: Written,
    producers: Vec<ClientId<AsyncClient>>,
}

/// A job that copies the stream, and what a consumer has read of its output.
pub(super) struct Mirror {
    pub job: JobId,
    output: Vec<Tag>,
    copied: Rc<RefCell<Vec<Price>>>,
}

fn define(job: &mut Job) {
    let output = job.param("output", String::new());
    job.read(Source::<Price>::json(PRICES)).write(Sink::json(&output));
}

impl Prices {
    pub fn create(world: &mut World, cluster: &mut Cluster) -> Result<Self, Breach> {
        let (partitions, limits) =
            (Some(PARTITIONS), vec![Limit::CleanupPolicy(CleanupPolicy::Compact)]);
        cluster.edit(world, Edit::CreateStream { name: PRICES.into(), partitions, limits })?;
        let tags = cluster.catalog.streams[PRICES].tags().collect();
        Ok(Self { tags, written: Written::default(), producers: Vec::new() })
    }

    /// Replaces the producers. Each partition gets one with this chance.
    pub fn produce(&mut self, world: &mut World, chance: f64) {
        self.producers.drain(..).for_each(|it| world.kill(it));
        for &tag in &self.tags {
            if world.rng.random_bool(chance) {
                let written = self.written.clone();
                self.producers.push(world.spawn(|link, seed| produce(link, tag, seed, written)));
            }
        }
    }

    /// Each key's last record, of those that cannot have been lost.
    pub fn due(&self, may_be_lost: impl Fn(Tag, Duration) -> bool) -> Vec<Price> {
        let written = self.written.borrow();
        let kept =
            written.iter().filter(|(it, at)| !may_be_lost(self.tags[it.partition as usize], *at));
        let last = BTreeMap::from_iter(kept.map(|(it, _)| ((it.partition, it.key), it.clone())));
        last.into_values().collect()
    }
}

/// Overwrites a few hot keys, and now and then writes a key that is never written again.
async fn produce(link: Link, tag: Tag, seed: u64, written: Written) {
    let mut rng = StdRng::seed_from_u64(seed);
    for first in 0.. {
        link.sleep(ms(rng.random_range(1..30))).await;
        let sent_us = link.now().as_micros() as u64;
        let key = if rng.random_bool(0.1) { sent_us } else { rng.random_range(0..5) };
        let price = Price { partition: tag.index(), key, sent_us };
        let (mut builder, mut data) = (BatchBuilder::default(), Vec::new());
        let value = serde_json::to_vec(&price).expect("a price is JSON");
        builder.push(0, Some(&key.to_be_bytes()), Some(&value));
        builder.finish(None, &mut data);
        let serial = ProducerSequence { source: seed, epoch: 0, first, owner: 0 };
        let publish = Command::Publish(vec![PublishItem::new(tag, 1, Some(serial), data.into())]);
        while !matches!(
            link.call(tag.anchor(), publish.clone().into()).await,
            Ok(Answer::Published(fates)) if fates[0].is_ok()
        ) {
            link.sleep(ms(20)).await;
        }
        written.borrow_mut().push((price, link.now()));
    }
}

impl Mirror {
    /// It passes over the holes in those partitions of which an operator has `given_up` records.
    pub fn start(
        world: &mut World,
        cluster: &mut Cluster,
        name: &str,
        given_up: &BTreeSet<Tag>,
    ) -> Result<Self, Breach> {
        let prices = &cluster.catalog.streams[PRICES];
        let holed = prices.tags().filter(|tag| {
            let shards = cluster.catalog.shards.keys();
            let mut copies = shards.flat_map(|&shard| prices.survivor_tags(tag.index(), shard));
            given_up.contains(tag) || copies.any(|copy| given_up.contains(&copy))
        });
        let losses =
            Vec::from_iter(holed.map(|it| format!("{PRICES}:{}:{}", it.index(), i64::MAX)));
        let losses = (!losses.is_empty()).then(|| ("accept-losses".into(), losses.join(",")));
        let params = [("output".into(), name.into())].into_iter().chain(losses).collect();
        let spec = JobSpec { name: Some(name.into()), params, ..JobSpec::default() };
        let plan = MIRROR.plan(&spec, &cluster.catalog).expect("the job fits the cluster");
        cluster.edit(world, super::start_job(plan))?;
        let job = cluster.catalog.job(name).expect("it was just started").id;
        let output = cluster.catalog.streams[name].tags().collect();
        Ok(Self { job, output, copied: Rc::default() })
    }

    /// Begins to read its output.
    pub fn consume(&self, world: &mut World) {
        let spec = ReadSpec { order: Order::Ahead, ..ReadSpec::new(self.output.clone()) };
        let copied = self.copied.clone();
        world.spawn(|link, _| async move {
            let (read, mut unpacker) = (link.open(spec).await, Unpacker::new());
            loop {
                for slice in read.next().await.expect("nobody trims the output").slices {
                    let batch = Batch::parse(&slice.data).expect("tasks write sound batches");
                    for record in unpacker.records(batch).into_iter().flatten().flatten() {
                        let price = serde_json::from_slice(record.value.unwrap_or_default());
                        copied.borrow_mut().push(price.expect("a price is JSON"));
                    }
                }
            }
        });
    }

    pub fn has_no_doubles(&self) -> Verdict {
        let (copied, mut seen) = (self.copied.borrow(), BTreeSet::new());
        let double = copied.iter().find(|&it| !seen.insert(it));
        require!(double.is_none(), "job {} has copied {double:?} twice", self.job.0);
        Ok(())
    }

    pub fn covers(&self, due: &[Price]) -> Verdict {
        let copied = self.copied.borrow();
        let last = BTreeMap::from_iter(copied.iter().map(|it| ((it.partition, it.key), it)));
        let lacking = due.iter().find(|it| last.get(&(it.partition, it.key)) < Some(it));
        require!(
            lacking.is_none(),
            "job {} lacks {lacking:?}, and no plan warned of it",
            self.job.0
        );
        Ok(())
    }
}
