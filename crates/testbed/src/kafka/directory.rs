//! Who leads each partition, shared by all producers and consumers of a run.
//!
//! Brokers are asked in turn and in the background, so a paused one delays nobody, and an answer
//! with an older leader epoch is ignored, so one that is cut off misleads nobody.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::{MetadataRequest, MetadataResponse};
use parking_lot::Mutex;

use super::connection::Connection;
use super::{Login, topic_name};

const REFRESH_GAP: Duration = Duration::from_millis(20);
/// How long a question that must be answered is retried.
const PATIENCE: Duration = Duration::from_secs(20);

/// A broker's `host:port`.
pub(crate) type Address = Arc<str>;

/// A handle on the cluster's metadata for a fixed set of topics.
#[derive(Clone)]
pub(crate) struct Directory(Arc<Shared>);

struct Shared {
    login: Option<Login>,
    request: MetadataRequest,
    version: AtomicU64,
    known: Mutex<Known>,
}

struct Known {
    brokers: Vec<Address>,
    leaders: BTreeMap<String, Vec<Option<Leader>>>,
    questions: usize,
    refreshed_at: Instant,
}

#[derive(Clone)]
struct Leader {
    address: Address,
    epoch: i32,
}

impl Directory {
    /// Asks `bootstrap`, a list of addresses with commas, about `topics`. They need not exist.
    pub fn open(bootstrap: &str, topics: impl Iterator<Item = &'static str>) -> Result<Self> {
        Self::open_as(None, bootstrap, topics)
    }

    /// The same for a cluster that may be secured.
    pub fn open_as(
        login: Option<Login>,
        bootstrap: &str,
        topics: impl Iterator<Item = &'static str>,
    ) -> Result<Self> {
        let topics =
            topics.map(|it| MetadataRequestTopic::default().with_name(Some(topic_name(it))));
        let directory = Self(Arc::new(Shared {
            login,
            request: MetadataRequest::default()
                .with_topics(Some(topics.collect()))
                .with_allow_auto_topic_creation(false),
            version: AtomicU64::new(1),
            known: Mutex::new(Known {
                brokers: bootstrap.split(',').map(Address::from).collect(),
                leaders: BTreeMap::new(),
                questions: 0,
                refreshed_at: Instant::now(),
            }),
        }));
        directory.insist(|| directory.ask()).context("no Kafka broker answers")?;
        Ok(directory)
    }

    /// How many partitions `topic` has, if it exists.
    pub fn partitions(&self, topic: &str) -> Option<u32> {
        self.0.known.lock().leaders.get(topic).map(|leaders| leaders.len() as u32)
    }

    /// Changes whenever a leader does.
    pub(super) fn version(&self) -> u64 {
        self.0.version.load(Ordering::Acquire)
    }

    /// The last known leader of each partition of `topic`.
    pub fn leaders(&self, topic: &str) -> Vec<Option<Address>> {
        let known = self.0.known.lock();
        let leaders = known.leaders.get(topic).into_iter().flatten();
        leaders.map(|leader| Some(leader.as_ref()?.address.clone())).collect()
    }

    pub(super) fn connect(&self, broker: &str) -> Result<Connection> {
        Connection::open(broker, self.0.login.as_ref())
    }

    /// Each broker in turn.
    pub(super) fn next_broker(&self) -> Address {
        let mut known = self.0.known.lock();
        known.questions += 1;
        known.brokers[known.questions % known.brokers.len()].clone()
    }

    /// Starts asking for news, unless that was done a moment ago.
    pub(super) fn refresh(&self) {
        let mut known = self.0.known.lock();
        if known.refreshed_at.elapsed() >= REFRESH_GAP {
            known.refreshed_at = Instant::now();
            let directory = self.clone();
            thread::spawn(move || directory.ask());
        }
    }

    /// Repeats `attempt`, with fresh news, until it succeeds or patience runs out.
    pub fn insist<T>(&self, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            match attempt() {
                Err(_) if Instant::now() < deadline => self.refresh(),
                outcome => return outcome,
            }
            thread::sleep(REFRESH_GAP);
        }
    }

    fn ask(&self) -> Result<()> {
        let response = self.connect(&self.next_broker())?.call(&self.0.request)?;
        if self.0.known.lock().learn(&response) {
            self.0.version.fetch_add(1, Ordering::Release);
        }
        Ok(())
    }
}

impl Known {
    /// Returns whether any leader changed.
    fn learn(&mut self, response: &MetadataResponse) -> bool {
        let addresses: BTreeMap<_, Address> = (response.brokers.iter())
            .map(|broker| (broker.node_id, format!("{}:{}", broker.host, broker.port).into()))
            .collect();
        for address in addresses.values() {
            if !self.brokers.contains(address) {
                self.brokers.push(address.clone());
            }
        }
        let mut changed = false;
        for topic in response.topics.iter().filter(|topic| !topic.partitions.is_empty()) {
            let Some(name) = &topic.name else { continue };
            let leaders = (self.leaders.entry(name.to_string()))
                .or_insert_with(|| vec![None; topic.partitions.len()]);
            for partition in &topic.partitions {
                let epoch = partition.leader_epoch;
                if let Some(known) = leaders.get_mut(partition.partition_index as usize)
                    && let Some(address) = addresses.get(&partition.leader_id)
                    && known.as_ref().is_none_or(|known| known.epoch <= epoch)
                {
                    let old = known.replace(Leader { address: address.clone(), epoch });
                    changed |= old.is_none_or(|old| old.address != *address);
                }
            }
        }
        changed
    }
}
