//! The end of every run: once faults and writing have stopped, each shard must take a record, say
//! where its tags end, and serve all of them from every one of its replicas. None may serve a
//! tag that was retired.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tagline_log::{
    Answer, Order, Placement, ProducerSequence, Query, ReadSpec, ShardId, Source, Tag, TagInfo,
    Topology,
};

use crate::history::Audit;
use crate::{Breach, ClientId, Promise, ReadId, RecordingClient, SharedHistory, World, ms};

/// How long anything may take once faults have stopped.
pub(crate) const PATIENCE: Duration = ms(30_000);
const PROBE_SPACE: u32 = 99;

/// Adds the log's last word to `history`. Fails if the log does not give it.
pub fn audit(world: &mut World, history: &SharedHistory) -> Result<(), Breach> {
    audit_with(world, history, |_, _| Ok(false))
}

/// What has not happened in all the time allowed, perhaps because disks are full.
pub(crate) enum Overdue {
    /// These shards have not taken the audit's record.
    Records(Vec<ShardId>),
    /// Some replica has not applied what its leader has.
    Replicas,
}

/// The same for a run that may end on full disks. If `make_room` says that it has made room for what
/// is overdue, that gets one more chance.
pub(crate) fn audit_with(
    world: &mut World,
    history: &SharedHistory,
    mut make_room: impl FnMut(&mut World, Overdue) -> Result<bool, Breach>,
) -> Result<(), Breach> {
    expect(world, "stray requests to arrive", |world| !world.has_strays())?;
    let shards: Vec<_> = world.topology().shards.keys().copied().collect();
    let user = world.launch(|topology, seed| RecordingClient::new(history, topology, seed));
    let mut probes = Vec::new();
    for &shard in &shards {
        let serial = ProducerSequence { source: 0, epoch: 0, first: 0, owner: 0 };
        let slice = (Tag::local(shard, PROBE_SPACE, 0), 1, 0);
        probes.push((shard, world.client(user).publish(&[(slice, Some(serial))])[0]));
    }
    let expect_records = |world: &mut World| {
        expect(world, "every shard to take a record", |world| world.client(user).is_settled())
    };
    if let Err(breach) = expect_records(world) {
        probes.retain(|&(_, record)| history.borrow()[record].settled.is_none());
        if !make_room(world, Overdue::Records(probes.iter().map(|&(shard, _)| shard).collect()))? {
            return Err(breach);
        }
        expect_records(world)?;
    }

    let written = |history: &crate::History| -> BTreeSet<Tag> {
        history.records.iter().flat_map(|it| &it.slices).map(|&(tag, ..)| tag).collect()
    };
    let mut names = Vec::from_iter(written(&history.borrow()));
    let mut tags = describe(world, history, user, &names)?;
    // A replica that has yet to apply a trim would start a read that it cannot finish.
    let expect_level = |world: &mut World| {
        expect(world, "every replica to apply what its leader has", |world| is_level(world))
    };
    if let Err(breach) = expect_level(world) {
        if !make_room(world, Overdue::Replicas)? {
            return Err(breach);
        }
        tags = describe(world, history, user, &names)?;
        expect_level(world)?;
    }
    // Checksums catch all that the simulator does to disks and messages, so only a state machine
    // that is not deterministic could make a replica halt, or differ from another.
    expect(world, "no replica to have diverged", |world| {
        let statuses = world.nodes().filter_map(|node| Some(world.node(node)?.status()));
        let mut replicas = statuses.flat_map(|status| status.replicas);
        replicas.all(|it| it.mends == 0 && it.halt.is_none() && it.differs_from.is_empty())
    })?;
    let is_doomed = |tag: &mut Tag| history.borrow().retirements().any(|(it, _)| it.has(*tag));
    let mut retired = Vec::from_iter(names.extract_if(.., is_doomed));
    retired.retain(|&tag| history.borrow().has_retired(tag, tag.anchor()));
    let readers = 0..world.shape().replicas as usize;
    let reads: Vec<_> =
        readers.clone().map(|nth| read_replicas(world, history, nth, &names)).collect();
    let served = expect(world, "every replica to serve every tag", |_| {
        reads.iter().all(|&read| history.borrow()[read].has_reached(&tags))
    });
    history.borrow_mut().audit = Some(Audit { tags, reads });
    served?;
    let each = readers.flat_map(|nth| retired.iter().map(move |&tag| (nth, tag)));
    let reads = Vec::from_iter(each.map(|(nth, tag)| read_replicas(world, history, nth, &[tag])));
    expect(world, "every replica to refuse every retired tag", |_| {
        reads.iter().all(|&read| history.borrow()[read].failure.is_some())
    })
}

/// Waits for something that must happen, now that nothing is in its way.
pub(crate) fn expect(
    world: &mut World,
    what: &str,
    is_done: impl FnMut(&mut World) -> bool,
) -> Result<(), Breach> {
    if world.run_until(PATIENCE, is_done) {
        return Ok(());
    }
    let mut story = format!("waited {PATIENCE:?} for {what}\n{:?}", world.topology().shards);
    for status in world.nodes().filter_map(|node| Some(world.node(node)?.status())) {
        story.extend(status.replicas.iter().map(|it| format!("\nnode {}: {it:?}", status.id)));
    }
    Err(Breach { promise: Promise::Progress, story })
}

/// Whether all replicas of each shard have applied the same entries.
pub(crate) fn is_level(world: &World) -> bool {
    world.topology().shards.iter().all(|(&shard, placement)| {
        let applied = |&node| world.replica(node, shard).map(|replica| replica.applied);
        let all: BTreeSet<_> = placement.replicas.iter().map(applied).collect();
        all.len() == 1
    })
}

fn describe(
    world: &mut World,
    history: &SharedHistory,
    user: ClientId<RecordingClient>,
    names: &[Tag],
) -> Result<BTreeMap<(Tag, ShardId), TagInfo>, Breach> {
    let mut tags = BTreeMap::new();
    for shard in Vec::from_iter(world.topology().shards.keys().copied()) {
        let call = world.client(user).call(shard, Query::Describe(names.to_vec()));
        expect(world, "a shard to describe its tags", |world| world.client(user).is_settled())?;
        let Some((_, Ok(Answer::Tags(infos)))) = history.borrow()[call].answer.clone() else {
            panic!("a description cannot be refused");
        };
        tags.extend(infos.into_iter().map(|info| ((info.tag, shard), info)));
    }
    Ok(tags)
}

/// Reads `tags` through a session that knows only the `nth` replica of each shard.
fn read_replicas(world: &mut World, history: &SharedHistory, nth: usize, tags: &[Tag]) -> ReadId {
    let user = world.launch(|mut topology, seed| {
        topology.shards.values_mut().for_each(|it| *it = Placement::new(vec![it.replicas[nth]]));
        RecordingClient::new(history, Topology { version: u64::MAX, ..topology }, seed)
    });
    let spec = ReadSpec::new(tags.iter().copied());
    world.client(user).read(ReadSpec { order: Order::Ahead, source: Source::Follower, ..spec })
}
