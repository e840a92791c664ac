//! Adding shards and moving the job onto them, by the catalog's own rules, with a controller that
//! may die or freeze in the middle of a move.

use std::collections::BTreeMap;

use rand::RngExt;
use rand::seq::IndexedRandom;
use tagline_log::{Answer, NodeId, ShardId};
use tagline_metadata::{Change, Edit, Movable};

use super::{Deployment, job};
use crate::final_check::expect;
use crate::{Breach, ClientId, MovingClient, World};

const MAX_SHARDS: usize = 6;

impl Deployment {
    /// Adds a shard on some of these nodes, which hear of it in their own time.
    pub fn add_shard(&mut self, world: &mut World, nodes: Vec<NodeId>) -> ShardId {
        let Some(Change::NewShard(shard, placement)) = self.edit(&Edit::AddShard(nodes)) else {
            panic!("there are too few nodes for a shard");
        };
        world.mark(placement.replicas[0], "growth: shard added", shard);
        let mut topology = world.topology().clone();
        topology.shards.insert(shard, placement);
        world.announce(topology);
        shard
    }

    /// Lists a move in the catalog and gives its number, unless the catalog refuses it.
    pub fn decide_move(&mut self, what: Movable, to: ShardId) -> Option<u64> {
        self.edit(&Edit::Move(what, to)).map(|_| self.catalog.version)
    }

    /// Starts a client that takes a listed move through its steps.
    pub fn dispatch(&self, world: &mut World, number: u64) -> ClientId<MovingClient> {
        let (_, what) = self.catalog.moves().find(|it| it.0 == number).expect("it is listed");
        world.launch(|topology, seed| MovingClient::new(topology, seed, what.clone()))
    }

    /// Notes in the catalog that a move has been made.
    pub fn end_move(&mut self, number: u64) {
        self.catalog.apply(&Change::MoveEnded(number, true));
    }

    /// Every task, and every partition of the inputs.
    pub fn movables(&self) -> Vec<Movable> {
        let name = || self.job.plan.name.clone();
        let tasks =
            self.job.tasks().map(|it| Movable::Task { job: name(), task: it.1.name.clone() });
        let inputs = [job::PAYMENTS, job::COPIES].into_iter().flat_map(|stream| {
            let tags = super::tags(&self.job, stream).into_iter();
            tags.map(move |tag| Movable::Partition {
                stream: stream.into(),
                partition: tag.index(),
            })
        });
        tasks.chain(inputs).collect()
    }

    fn edit(&mut self, edit: &Edit) -> Option<Change> {
        let change = self.catalog.judge(edit).ok()?.pop()?;
        self.catalog.apply(&change);
        Some(change)
    }
}

/// Grows the cluster at random moments.
#[derive(Default)]
pub(super) struct Grower {
    /// Who is in charge of each listed move.
    porters: BTreeMap<u64, ClientId<MovingClient>>,
    /// Earlier ones, which carry on with their old moves when they wake.
    sleepers: Vec<ClientId<MovingClient>>,
}

impl Grower {
    pub fn meddle(&mut self, world: &mut World, deployment: &mut Deployment, nodes: Vec<NodeId>) {
        self.end_moves(world, deployment);
        for (&number, porter) in &mut self.porters {
            if world.rng.random_bool(0.05) {
                world.mark(*porter, "growth: move interrupted", number);
                world.pause(*porter);
                self.sleepers.push(std::mem::replace(porter, deployment.dispatch(world, number)));
            }
        }
        if let Some(sleeper) = self.sleepers.pop_if(|_| world.rng.random_bool(0.01)) {
            world.resume(sleeper);
        }
        let shards = deployment.catalog.data_shards();
        if shards.len() < MAX_SHARDS && world.rng.random_bool(0.01) {
            // As their agents would have, unless they have only just started.
            nodes.iter().for_each(|&node| world.tell_of_unmade_shards(node));
            if let Some(nodes) = world.fit_for_a_new_shard(nodes) {
                deployment.add_shard(world, nodes);
            }
        } else if world.rng.random_bool(0.05) {
            let what = deployment.movables().choose(&mut world.rng).cloned();
            let to = *shards.choose(&mut world.rng).expect("there are shards");
            if let Some(number) = what.and_then(|what| deployment.decide_move(what, to)) {
                self.porters.insert(number, deployment.dispatch(world, number));
            }
        }
    }

    pub fn finish(mut self, world: &mut World, deployment: &mut Deployment) -> Result<(), Breach> {
        self.sleepers.drain(..).for_each(|sleeper| world.resume(sleeper));
        expect(world, "every move to end", |world| {
            self.end_moves(world, deployment);
            self.porters.is_empty()
        })
    }

    fn end_moves(&mut self, world: &mut World, deployment: &mut Deployment) {
        self.porters.retain(|&number, &mut porter| {
            let Some(outcome) = world.client(porter).outcome.take() else { return true };
            assert_eq!(outcome, Ok(Answer::Done), "the log takes what the catalog allows");
            world.mark(porter, "growth: move made", number);
            world.kill(porter);
            deployment.end_move(number);
            false
        });
    }
}
