//! A cluster under the real controller, which grows while one node is off, and is then recovered from that node.
//!
//! It gains nodes and shards, heals, moves tasks and partitions, compacts a stream, and is backed up. Then a power
//! cut destroys up to two nodes. Each job must end as [`recovery`] demands. No other node may exit, and the catalog
//! must keep all that any survivor knew of.

mod agent;
mod cluster;
mod office;
mod prices;
mod recover;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use tagline_backup::MemoryFiles;
use tagline_log::NodeId;
use tagline_metadata::{Catalog, Edit, Movable, Plan, Setting};

use super::recovery::{self, ACCOUNTS, Waiter};
use super::trial::draw_setup;
use super::{Deployment, WorkerId, WorkerProcess, job, tags};
use crate::check::{Verdict, require};
use crate::{Breach, Operator, Promise, Stop, World, ms};
use cluster::Cluster;
use prices::{Mirror, PRICES, Prices};
use recover::Losses;

pub(super) use prices::MIRROR;

const MAX_NODES: u32 = 7;
const MAX_DATA_SHARDS: usize = 5;

struct Scene {
    cluster: Cluster,
    deployment: Deployment,
    workers: Vec<WorkerId>,
    prices: Prices,
    mirror: Mirror,
}

pub(crate) fn play(world: &mut World) -> Result<Vec<Breach>, Breach> {
    let (mut scene, files) = (Scene::new(world)?, MemoryFiles::new(world.rng.random()));
    scene.grow(world)?;
    scene.cluster.await_moves(world)?;
    scene
        .cluster
        .expect(world, "the cluster to be whole", |world| Operator::default().is_content(world))?;
    let mut losses = Losses::none_so_far(world, &mut scene.cluster)?;

    let place = scene.cluster.catalog.shards.values().choose(&mut world.rng);
    let mut victims = place.expect("there are shards").replicas.clone();
    victims.shuffle(&mut world.rng);
    victims.truncate(3);
    let laggard = victims.remove(0);
    if world.rng.random_ratio(5, 6) {
        scene.cluster.stop(world, laggard, Stop::Kill);
        scene.grow(world)?;
    } else {
        victims.pop();
    }
    // Otherwise the power fails under load, and perhaps in the middle of a move.
    if world.rng.random() {
        recovery::back_up(world, &mut scene.cluster, &files)?;
    }
    let sent = world.client(scene.deployment.producer).sent.clone();
    let remembered = scene.strike(world, &victims);

    losses.recover(world, &mut scene.cluster, &victims, &remembered)?;
    keeps_all(&scene.cluster.catalog, &remembered)
        .map_err(|story| Breach { promise: Promise::Durability, story })?;
    scene.judge_prices(world, &losses)?;
    let Scene { mut cluster, deployment, workers, .. } = scene;
    let outlook = losses.outlook(&cluster.catalog);
    let breaches = recovery::resume(world, &mut cluster, deployment, &workers, sent, outlook)?;
    recovery::back_up(world, &mut cluster, &files).map(|()| breaches)
}

fn start_job(plan: Plan) -> Edit {
    Edit::StartJob { plan, input_retention: None, keeps_standbys: false, reprocess: false }
}

fn hire(world: &mut World) -> WorkerId {
    WorkerProcess::offering(world, "", &[job::TALLY, MIRROR])
}

fn keeps_all(catalog: &Catalog, remembered: &Catalog) -> Verdict {
    let node = remembered.nodes.keys().find(|&it| !catalog.nodes.contains_key(it));
    require!(node.is_none(), "the catalog has lost {node:?}");
    let shard = remembered.shards.keys().find(|&it| !catalog.shards.contains_key(it));
    require!(shard.is_none(), "the catalog has lost {shard:?}");
    let stream = remembered.streams.keys().find(|&it| !catalog.streams.contains_key(it));
    require!(stream.is_none(), "the catalog has lost the stream {stream:?}");
    let hop = remembered.hops().into_iter().find(|it| !catalog.hops().contains(it));
    require!(hop.is_none(), "the catalog has lost {hop:?}");
    Ok(())
}

impl Scene {
    fn new(world: &mut World) -> Result<Self, Breach> {
        let (mut cluster, setup) = (Cluster::default(), draw_setup(world));
        world.nodes().for_each(|node| cluster.attend(world, node));
        let (deployment, workers) = (Deployment::new(world, setup), vec![hire(world), hire(world)]);
        cluster.edit(world, start_job(deployment.job.plan.clone()))?;
        if world.rng.random() {
            cluster.edit(world, Edit::Configure(vec![Setting::HealAfterMs(1000)]))?;
        }
        let prices = Prices::create(world, &mut cluster)?;
        let mirror = Mirror::start(world, &mut cluster, "early", &Default::default())?;
        Ok(Self { cluster, deployment, workers, prices, mirror })
    }

    /// Some partitions get no records, so that not all that a shard loses has been read.
    fn grow(&mut self, world: &mut World) -> Result<(), Breach> {
        let mut partitions = tags(&self.deployment.job, job::PAYMENTS);
        let [paid, priced] = [(); 2].map(|()| [0.0, 0.5, 1.0, 1.0][world.rng.random_range(0..4)]);
        partitions.retain(|_| world.rng.random_bool(paid));
        self.prices.produce(world, priced);
        for _ in 0..world.rng.random_range(20..150) {
            self.cluster.step(world)?;
            self.meddle(world)?;
            if let Some(partition) = partitions.choose(&mut world.rng) {
                let account = world.rng.random_range(0..ACCOUNTS);
                self.deployment.pay(world, partition.index(), account);
            }
        }
        Ok(())
    }

    fn meddle(&mut self, world: &mut World) -> Result<(), Breach> {
        let (cluster, shards) = (&mut self.cluster, world.topology().shards.len() - 1);
        let (mark, edit) = match world.rng.random_range(0..100) {
            0 | 1 if world.shape().nodes < MAX_NODES => return cluster.add_node(world),
            2 if shards < MAX_DATA_SHARDS => {
                let mut nodes = cluster.running();
                nodes.iter().for_each(|&node| world.tell_of_unmade_shards(node));
                // As `tagline shard add` does.
                nodes.retain(|id| cluster.catalog.nodes[id].disk == Some(world.disk_id(*id)));
                ("growth: shard added", Edit::AddShard(nodes))
            }
            3 => {
                let name = format!("stream-{}", cluster.catalog.version);
                let edit = Edit::CreateStream { name, partitions: None, limits: Vec::new() };
                ("growth: stream created", edit)
            }
            draw @ 4..12 => {
                let price = self.prices.tags.choose(&mut world.rng).map(|tag| Movable::Partition {
                    stream: PRICES.into(),
                    partition: tag.index(),
                });
                let other = self.deployment.movables().choose(&mut world.rng).cloned();
                let what = if draw < 8 { price } else { other }.expect("there are some");
                let to = cluster.catalog.data_shards().choose(&mut world.rng).copied();
                ("growth: move begun", Edit::Move(what, to.expect("there are shards")))
            }
            _ => return Ok(()),
        };
        if cluster.try_edit(world, edit.clone())?.is_ok() {
            world.mark(self.deployment.producer, mark, format_args!("{edit:?}"));
        }
        Ok(())
    }

    /// Destroys the victims, and cuts the power of all other nodes. The workers may go on running.
    /// Gives the latest catalog that a survivor has saved.
    fn strike(&mut self, world: &mut World, victims: &[NodeId]) -> Catalog {
        world.kill(self.deployment.producer);
        world.kill(self.deployment.consumer);
        self.prices.produce(world, 0.0);
        world.nodes().for_each(|node| self.cluster.stop(world, node, Stop::PowerCut));
        self.cluster.saved.retain(|node, _| !victims.contains(node));
        let remembered = self.cluster.saved.values().max_by_key(|it| it.version).cloned();
        for node in world.nodes().filter(|node| !victims.contains(node)) {
            self.cluster.restart(world, node);
        }
        for worker in &mut self.workers {
            if world.rng.random() {
                world.kill(*worker);
                *worker = hire(world);
            }
            self.deployment.allow_failures(world, *worker);
        }
        remembered.expect("a node survives")
    }

    /// The job that ran through the recovery may stop, but a new one must read all that is left.
    fn judge_prices(&mut self, world: &mut World, losses: &Losses) -> Result<(), Breach> {
        let Self { cluster, workers, prices, mirror, .. } = self;
        prices.produce(world, 0.5);
        let time = world.up_to(ms(500));
        cluster.run_for(world, time)?;
        let late = Mirror::start(world, cluster, "late", &losses.given_up)?;
        prices.produce(world, 1.0);
        cluster.run_for(world, ms(300))?;
        prices.produce(world, 0.0);
        let due = prices.due(|tag, at| losses.may_include(&cluster.catalog, tag, at));
        let may_stop = losses.outlook(&cluster.catalog).may_stop;
        for (mirror, may_stop) in [(&*mirror, may_stop), (&late, false)] {
            mirror.consume(world);
            let error = |world: &mut World| recovery::error(world, workers, mirror.job);
            let waited = recovery::await_outcome(world, cluster, workers, mirror.job, |_| {
                mirror.covers(&due).is_ok()
            });
            let verdict = mirror.has_no_doubles().and_then(|()| match error(world) {
                Some(error) if !may_stop => {
                    Err(format!("job {} has stopped: {error}", mirror.job.0))
                }
                _ if matches!(waited, Ok(true)) => Ok("recovery: a copy of the prices has stopped"),
                _ => mirror.covers(&due).map(|()| "recovery: a copy of the prices is whole"),
            });
            let mark = verdict.map_err(|story| Breach { promise: Promise::Compaction, story })?;
            world.mark(workers[0], mark, mirror.job.0);
            waited?;
        }
        Ok(())
    }
}
