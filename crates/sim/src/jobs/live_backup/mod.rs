//! One seed's run of the job with all its faults and moves, in which backups are taken one
//! after another. One of them, or a cold copy of all disks, is then [restored].
//!
//! The catalog is in the log here, and a consumer commits its offsets there, since a cut must be
//! right for those too.

mod recorder;
mod restored;

use std::sync::Arc;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use tagline_backup::{Backup, BackupError, BackupOptions, ColdCopy, MemoryFiles, RestoreSource};
use tagline_log::{NodeId, ShardId, Source, Tag, WriterId};
use tagline_metadata::protocol::encode;
use tagline_metadata::{CATALOG_TAG, Entry};

use self::recorder::Recorder;
use super::Deployment;
use super::consumer::Consumer;
use super::rescale::Rescaler;
use super::trial::{Manager, draw_setup};
use crate::final_check::expect;
use crate::nemesis::Nemesis;
use crate::{BackupClient, Breach, ClientId, MovingClient, Promise, World, ms};

const MAX_SHARDS: usize = 5;
/// Where the consumer commits the end of what it has read of each partition.
const OFFSETS: Tag = Tag::local(ShardId(1), 1, 0);

pub(crate) fn play(world: &mut World, is_rescaled: bool) -> Result<Vec<Breach>, Breach> {
    play_variant(world, is_rescaled, None)
}

/// The same for a variant of the job, if one is named. Its state then ages.
pub(super) fn play_variant(
    world: &mut World,
    is_rescaled: bool,
    variant: Option<&str>,
) -> Result<Vec<Breach>, Breach> {
    let mut nemesis = Nemesis::new(world);
    if world.rng.random_ratio(2, 3) {
        nemesis.go_easy(world);
    }
    let setup = draw_setup(world);
    let mut deployment = Deployment::planned(world, setup, variant, |_| {});
    let ticker = variant.map(|_| deployment.start_ticker(world));
    if world.rng.random_ratio(1, 4) || ticker.is_some() {
        deployment.cramp_memory(0.0);
    }
    let mut manager = Manager::new(world, deployment);
    let mut controller = Controller::new(world, &manager.deployment);
    let job = manager.deployment.job.clone();
    let reader = world.launch(|it, seed| Consumer::new(it, seed, &job, Source::Leader));
    let coordinator = world.launch(|it, seed| Recorder::new(it, seed, WriterId(101), OFFSETS));
    let mut backups = Backups::new(world);
    let rescaler = is_rescaled.then(|| Rescaler::new(world, false));

    let end = ms(world.rng.random_range(3000..7000)) * if ticker.is_some() { 2 } else { 1 };
    let mut cold_copy_at = world.rng.random_ratio(1, 3).then(|| world.up_to(end));
    let mut cold_copy = None;
    while world.now() < end {
        if cold_copy_at.take_if(|at| *at <= world.now() && controller.has_saved(world)).is_some() {
            cold_copy = copy_disks(world, &manager.deployment, reader)?;
        }
        ticker.iter().for_each(|&it| world.client(it).catalog = manager.deployment.catalog.clone());
        nemesis.torment(world);
        // Workers hear only of a catalog that has been saved.
        if controller.has_saved(world) {
            manager.meddle(world);
        }
        if backups.client.is_some() || controller.has_saved(world) {
            backups.meddle(world)?;
        }
        let nodes = nemesis.operator.survivors(world).collect();
        controller.meddle(world, &mut manager.deployment, nodes);
        if let Some(rescaler) = rescaler.as_ref().filter(|_| controller.has_saved(world))
            && rescaler.meddle(world, &mut manager.deployment)
        {
            controller.save(world, &manager.deployment);
        }
        for _ in 0..world.rng.random_range(0..4) {
            let partition = world.rng.random_range(0..setup.partitions);
            let account = world.rng.random_range(0..40);
            manager.deployment.pay(world, partition, account);
        }
        if world.client(coordinator).has_saved_all() {
            let offsets = encode(&world.client(reader).output.end_offsets());
            world.client(coordinator).record(offsets);
        }
    }
    let mut deployment = manager.finish(world);
    backups.mend_link(world);
    nemesis.calm_down(world)?;
    expect(world, "every move to end", |world| controller.see_through(world, &mut deployment))?;
    let backup = backups.finish(world)?;

    if copy_disks(world, &deployment, reader)?.is_none() {
        return Err(broken("a cold copy is refused after the faults"));
    }
    let original = deployment.clone();
    let breaches = deployment.finish(world);
    let (source, cut): (&dyn RestoreSource, _) = match &cold_copy {
        Some(copy) => (copy, None),
        None => (&backup, Some(backup.cut())),
    };
    let again = restored::check(world, &original, reader, source, cut);
    let label = |Breach { promise, story }| broken(format!("{promise:?}: {story}"));
    Ok(breaches
        .into_iter()
        .chain(again.unwrap_or_else(|it| vec![it]).into_iter().map(label))
        .collect())
}

/// Faults may have taken most of a shard's disks. But a copy that is accepted must have all that has
/// been acknowledged or read.
fn copy_disks(
    world: &mut World,
    deployment: &Deployment,
    reader: ClientId<Consumer>,
) -> Result<Option<ColdCopy>, Breach> {
    let copy = world.cold_copy(&Vec::from_iter(world.nodes())).and_then(|copy| {
        let read = |&shard| copy.read_tags(shard, &|_| true, &|_| {}, &mut |_| Ok(()));
        copy.snapshots().keys().try_for_each(read).map(|()| copy)
    });
    let Ok(copy) = copy.inspect_err(|why| world.mark(reader, "backup: cold copy refused", why))
    else {
        return Ok(None);
    };
    world.mark(reader, "backup: cold copy taken", "");
    restored::check_offsets(&copy)?;
    let mut read = world.client(reader).output.end_offsets().into_iter();
    let mut acknowledged = world.client(deployment.producer).acknowledged();
    let short = read.find(|&(tag, end)| copy.end_offset(tag) < end);
    match short.or(acknowledged.find(|&(tag, count)| restored::total_count(&copy, tag) < count)) {
        Some((tag, end)) => Err(broken(format!("a cold copy of {tag} ends before {end}"))),
        None => Ok(Some(copy)),
    }
}

fn broken(story: impl ToString) -> Breach {
    Breach { promise: Promise::Backups, story: story.to_string() }
}

/// Adds shards and makes moves, and begins a move only once the catalog that lists it is saved.
struct Controller {
    recorder: ClientId<Recorder>,
    /// The move that the catalog lists, and who makes it.
    listed: Option<(u64, Option<ClientId<MovingClient>>)>,
}

impl Controller {
    fn new(world: &mut World, deployment: &Deployment) -> Self {
        let recorder =
            world.launch(|it, seed| Recorder::new(it, seed, WriterId::CONTROL, CATALOG_TAG));
        let controller = Self { recorder, listed: None };
        controller.save(world, deployment);
        controller
    }

    fn save(&self, world: &mut World, deployment: &Deployment) {
        let entry = Entry::Snapshot(deployment.catalog.clone().into());
        world.client(self.recorder).record(encode(&entry));
    }

    fn has_saved(&self, world: &mut World) -> bool {
        world.client(self.recorder).has_saved_all()
    }

    fn meddle(&mut self, world: &mut World, deployment: &mut Deployment, nodes: Vec<NodeId>) {
        if !self.see_through(world, deployment) {
            return;
        }
        let shards = deployment.catalog.data_shards();
        if shards.len() < MAX_SHARDS && world.rng.random_bool(0.005) {
            nodes.iter().for_each(|&node| world.tell_of_unmade_shards(node));
            if let Some(nodes) = world.fit_for_a_new_shard(nodes) {
                deployment.add_shard(world, nodes);
                self.save(world, deployment);
            }
        } else if world.rng.random_bool(0.1) {
            let what = deployment.movables().choose(&mut world.rng).cloned();
            let to = *shards.choose(&mut world.rng).expect("there are shards");
            if let Some(number) = what.and_then(|what| deployment.decide_move(what, to)) {
                self.listed = Some((number, None));
                self.save(world, deployment);
            }
        }
    }

    /// Takes the listed move a step further. True if there is none, and all is saved.
    fn see_through(&mut self, world: &mut World, deployment: &mut Deployment) -> bool {
        if !self.has_saved(world) {
            return false;
        }
        let Some((number, porter)) = &mut self.listed else { return true };
        let porter = *porter.get_or_insert_with(|| deployment.dispatch(world, *number));
        if world.client(porter).outcome.is_some() {
            world.kill(porter);
            deployment.end_move(*number);
            self.listed = None;
            self.save(world, deployment);
        }
        false
    }
}

/// An operator who takes one backup after another, on a machine with a bad link and bad power.
struct Backups {
    files: MemoryFiles,
    client: Option<ClientId<BackupClient>>,
    /// While this node does not hear the client, its shards pass a cut later than the others.
    deaf_node: Option<NodeId>,
    complete: Vec<Backup>,
}

impl Backups {
    fn new(world: &mut World) -> Self {
        let files = MemoryFiles::new(world.rng.random());
        Self { files, client: None, deaf_node: None, complete: Vec::new() }
    }

    fn meddle(&mut self, world: &mut World) -> Result<(), Breach> {
        if world.rng.random_bool(0.3) {
            self.mend_link(world);
        }
        let Some(client) = self.client else {
            if world.rng.random_bool(0.1) {
                self.files.fail_after(world.rng.random_range(0..200));
            }
            self.begin(world);
            return Ok(());
        };
        if self.deaf_node.is_none() && world.rng.random_bool(0.5) {
            self.deaf_node = world.nodes().choose(&mut world.rng);
            self.deaf_node.into_iter().for_each(|node| world.cut(client, node));
        }
        if world.client(client).outcome.is_some() || world.rng.random_bool(0.005) {
            self.end(world)?;
        }
        Ok(())
    }

    fn begin(&mut self, world: &mut World) -> ClientId<BackupClient> {
        let options =
            BackupOptions { is_full: world.rng.random_bool(0.1), ..BackupClient::OPTIONS };
        *self
            .client
            .insert(world.launch(|it, seed| BackupClient::new(it, seed, &self.files, options)))
    }

    fn mend_link(&mut self, world: &mut World) {
        if let Some((client, node)) = self.client.zip(self.deaf_node.take()) {
            world.mend(client, node);
        }
    }

    /// Cuts the client's power, however far it has come. No backup that was complete may suffer.
    fn end(&mut self, world: &mut World) -> Result<(), Breach> {
        self.mend_link(world);
        let Some(client) = self.client.take() else { return Ok(()) };
        if world.client(client).progress().cuts > 1 {
            world.mark(client, "backup: went on from a cut that was spoiled", "");
        }
        match world.client(client).outcome.take() {
            Some(Ok(backup)) => {
                world.mark(client, "backup: taken", backup.cut());
                self.complete.push(backup);
            }
            Some(Err(error @ BackupError::Damaged { .. })) => return Err(broken(error)),
            Some(Err(error)) => world.mark(client, "backup: failed", error),
            None => world.mark(client, "backup: interrupted", ""),
        }
        world.kill(client);
        self.files.cut_power();
        let Some(last) = self.complete.last() else { return Ok(()) };
        let newest = Backup::open(Arc::new(self.files.clone())).map_err(broken)?;
        newest.verify(&|_| {}).map_err(broken)?;
        match newest.cut() >= last.cut() {
            true => restored::check_offsets(&newest),
            false => Err(broken(format!("{} was lost", last.location()))),
        }
    }

    /// Takes one more in the calm, and picks the one to restore.
    fn finish(mut self, world: &mut World) -> Result<Backup, Breach> {
        self.end(world)?;
        let (client, under_faults) = (self.begin(world), self.complete.len());
        expect(world, "a backup to end", |world| world.client(client).outcome.is_some())?;
        if let Some(Err(error)) = &world.client(client).outcome {
            return Err(broken(format!("no backup can be taken after the faults: {error}")));
        }
        self.end(world)?;
        let backup = self.complete.swap_remove(world.rng.random_range(0..under_faults.max(1)));
        backup.verify(&|_| {}).map(|()| backup).map_err(broken)
    }
}
