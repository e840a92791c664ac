//! A power cut of all nodes under load loses nothing acknowledged, and would without their syncs.
//!
//! A killed process leaves its writes in the kernel's cache, so killing alone shows nothing about
//! syncs. Here each node's folder also loses all that the node had not synced.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use futures::future::{join, join_all};
use tagline_log::{
    Answer, Client, Command, Position, PublishItem, ReadSpec, Record, ShardId, Tag, WriterId,
    WriterSpec,
};
use tagline_testbed::cluster::{Layout, LocalCluster, Process, Role};

use crate::disk::VolatileDisk;

const PATIENCE: Duration = Duration::from_secs(120);
const TAGS: [Tag; 2] = [Tag::local(ShardId(1), 63, 0), Tag::local(ShardId(2), 63, 0)];
/// Between two cuts, these fill two segments and call for a checkpoint.
const RECORD_BYTES: usize = 16_000;
const RECORDS_PER_CUT: usize = 5000;
/// A publish of this many records is large enough for a value log.
const PUBLISHED_RECORDS: usize = 8;

struct Node {
    command: Vec<String>,
    process: Process,
    disk: VolatileDisk,
}

/// Three log nodes on volatile disks, and the start of every record that they have acknowledged.
struct Trial {
    cluster: LocalCluster,
    nodes: Vec<Node>,
    acknowledged: BTreeMap<Position, String>,
    /// The same for records that were published, by their tags and offsets.
    published: BTreeMap<(Tag, u64), String>,
    publishers: usize,
    cuts: usize,
}

impl Trial {
    async fn start(publishers: usize) -> Self {
        let layout = Layout { workers: 0, restart: false, ..Layout::default() };
        let cluster = LocalCluster::start(env!("CARGO_BIN_EXE_tagline"), &layout).unwrap();
        let status = cluster.cli().status().unwrap();
        let nodes = (1..=3).map(|id| {
            let process = status.node(Role::Log, id).unwrap().process();
            let disk = VolatileDisk::new(&cluster.home().join(format!("cluster/node-{id}")));
            Node { command: disk.wrap(&process.command_line().unwrap()), process, disk }
        });
        let nodes = nodes.collect();
        let (acknowledged, published) = Default::default();
        let mut trial = Self { cluster, nodes, acknowledged, published, publishers, cuts: 0 };
        kill_all(&trial.nodes).await;
        trial.start_nodes();
        trial
    }

    fn start_nodes(&mut self) {
        for node in &mut self.nodes {
            node.process = self.cluster.spawn(&node.command).unwrap();
        }
        self.cluster.cli().wait_until("all is well", PATIENCE, |it| it.is_log_whole()).unwrap();
    }

    async fn connect(&self) -> Client {
        Client::connect(self.cluster.address()).await.unwrap().with_patience(PATIENCE)
    }

    /// Cuts the power with appends in flight, and starts the nodes again.
    async fn cut_power_under_load(&mut self) {
        let (client, saved) = (self.connect().await, RefCell::new(Vec::new()));
        let ids = 4 * self.cuts..4 * self.cuts + 4;
        let writers = join_all(ids.map(|id| write(&client, id, &saved)));
        let (published, ids) = (RefCell::new(Vec::new()), 0..self.publishers);
        let publishers = join_all(ids.map(|id| publish(&client, (self.cuts, id), &published)));
        let cut = async {
            let began = Instant::now();
            while saved.borrow().len() < RECORDS_PER_CUT {
                assert!(began.elapsed() < PATIENCE, "the writers do not get on");
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            kill_all(&self.nodes).await;
        };
        tokio::select! {
            _ = join(writers, publishers) => unreachable!("they never end"),
            () = cut => {}
        }
        // Nobody is left to send again what the nodes have lost.
        drop(client);
        self.acknowledged.extend(saved.take());
        self.published.extend(published.take());
        self.cuts += 1;
        self.nodes.iter().for_each(|node| node.disk.cut_power());
        self.start_nodes();
    }

    /// How many acknowledged records are not at the positions that they were given.
    async fn count_lost(&self) -> usize {
        let (client, mut missing) = (self.connect().await, self.acknowledged.clone());
        let through = missing.keys().last().map(|position| position.stamp);
        let mut reader = client.reader(ReadSpec { through, ..ReadSpec::new(TAGS) });
        while let Some(batch) = reader.next().await.unwrap() {
            for slice in batch.slices {
                if missing.get(&slice.position()).is_some_and(|name| slice.data == padded(name)) {
                    missing.remove(&slice.position());
                }
            }
        }
        missing.len()
    }

    /// How many published records are not at the offsets that they were given.
    async fn count_lost_publishes(&self) -> usize {
        let (client, mut missing) = (self.connect().await, self.published.clone());
        for tag in (0..self.publishers).map(published_tag) {
            let through = Some(
                client.describe(tag.anchor(), vec![tag]).await.unwrap()[0].last.unwrap().stamp,
            );
            let mut reader = client.reader(ReadSpec { through, ..ReadSpec::new([tag]) });
            while let Some(batch) = reader.next().await.unwrap() {
                for slice in batch.slices {
                    let place = (tag, slice.mark.offset);
                    if missing.get(&place).is_some_and(|name| slice.data == padded(name)) {
                        missing.remove(&place);
                    }
                }
            }
        }
        missing.len()
    }
}

fn padded(name: &str) -> String {
    format!("{name:RECORD_BYTES$}")
}

async fn kill_all(nodes: &[Node]) {
    nodes.iter().for_each(|node| node.process.kill().unwrap());
    while !nodes.iter().all(|node| node.process.has_ended()) {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

/// Keeps many records in flight for ever, and notes each that is acknowledged.
async fn write(client: &Client, id: usize, saved: &RefCell<Vec<(Position, String)>>) {
    let tag = TAGS[id % 2];
    let spec =
        WriterSpec { id: WriterId(id as u64), home: tag.anchor(), claim: 0, reserved: false };
    let writer = client.writer(spec).await.unwrap();
    let mut unsettled = VecDeque::new();
    for number in 0.. {
        let name = format!("{id}/{number}");
        let appended = writer.append(Record::new().with(tag, padded(&name))).await.unwrap();
        unsettled.push_back((appended, name));
        if unsettled.len() == 32 {
            let (appended, name) = unsettled.pop_front().unwrap();
            let position = appended.await.unwrap();
            saved.borrow_mut().push((position, name));
        }
    }
}

/// Each publisher has a space of its own, and so a value log.
fn published_tag(id: usize) -> Tag {
    Tag::local(TAGS[id % 2].anchor(), 60 + id as u32, 1)
}

/// Publishes for ever, and notes each record that is acknowledged.
async fn publish(
    client: &Client,
    (cut, id): (usize, usize),
    saved: &RefCell<Vec<((Tag, u64), String)>>,
) {
    let tag = published_tag(id);
    for number in 0.. {
        let names =
            Vec::from_iter((0..PUBLISHED_RECORDS).map(|nth| format!("{cut}/{number}/{nth}")));
        let items = names.iter().map(|name| PublishItem::new(tag, 1, None, padded(name).into()));
        // The input of jobs bypasses the page cache.
        let items = items.map(|item| PublishItem { is_input: id >= 3, ..item });
        let answer = client.call(tag.anchor(), Command::Publish(items.collect())).await;
        if let Ok(Answer::Published(fates)) = answer {
            let places = fates.into_iter().map(|fate| (tag, fate.unwrap().offset));
            saved.borrow_mut().extend(places.zip(names));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_power_cut_of_all_nodes_loses_nothing_that_was_acknowledged() {
    let mut trial = Trial::start(0).await;
    for cut in 1..=4 {
        trial.cut_power_under_load().await;
        assert_eq!(trial.count_lost().await, 0, "records were lost in cut {cut}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_same_check_finds_records_lost_once_syncs_have_no_effect() {
    let mut trial = Trial::start(0).await;
    trial.cut_power_under_load().await;
    assert_eq!(trial.count_lost().await, 0);

    trial.nodes.iter().for_each(|node| node.disk.ignore_syncs());
    trial.cut_power_under_load().await;
    let lost = trial.count_lost().await;
    assert!(lost >= RECORDS_PER_CUT, "only {lost} records were lost");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_power_cut_loses_nothing_that_was_acknowledged_from_value_logs() {
    let mut trial = Trial::start(3).await;
    for cut in 1..=3 {
        let before = trial.published.len();
        trial.cut_power_under_load().await;
        assert!(
            trial.published.len() > before
                && trial.nodes.iter().all(|node| node.disk.has_value_log())
        );
        let lost = (trial.count_lost().await, trial.count_lost_publishes().await);
        assert_eq!(lost, (0, 0), "records were lost in cut {cut}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_power_cut_loses_nothing_with_io_uring_or_where_that_is_forbidden_or_turned_off() {
    let mut trial = Trial::start(4).await;
    for variable in ["TAGLINE_IO_URING=1", "VOLATILE_NO_RING=1", "TAGLINE_IO_URING=0"] {
        kill_all(&trial.nodes).await;
        for node in &mut trial.nodes {
            node.disk.cut_power();
            node.command.retain(|it| !it.starts_with("TAGLINE_IO_URING="));
            node.command.insert(1, variable.into());
        }
        trial.start_nodes();
        trial.cut_power_under_load().await;
        let lost = (trial.count_lost().await, trial.count_lost_publishes().await);
        assert_eq!(lost, (0, 0), "records were lost with {variable}");
        assert!(trial.nodes.iter().all(|it| it.disk.has_used_ring() == it.disk.could_use_ring()));
    }
}
