//! A run in which a minority of the nodes gets faults that do not end, and work must go on.
//!
//! Other runs ask for progress only once all faults are over, so they pass a cluster that waits for
//! a node which it could do without. Here the faults are lifted only for the last audit.

use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use tagline_log::{NodeId, ProducerSequence, ReadSpec, Source, Tag};

use crate::final_check::expect;
use crate::nemesis::Nemesis;
use crate::run::has_read_all;
use crate::workload::Workload;
use crate::{
    Breach, ClientId, Fate, NetworkConditions, ReadId, RecordingClient, SharedHistory, Stop, World,
    audit, ms,
};

const FOR_GOOD: Duration = Duration::from_secs(3600);
const PROBE_SPACE: u32 = 97;

/// Is given its victim, and the other nodes.
type Fault = fn(&mut World, NodeId, &[NodeId]);

const FAULTS: [(&str, Fault); 12] = [
    ("lasting fault: the disk hangs", |world, node, _| world.slow_disk(node, FOR_GOOD)),
    ("lasting fault: reads hang", |world, node, _| world.slow_reads(node, FOR_GOOD)),
    ("lasting fault: the disk is slow", |world, node, _| world.slow_disk(node, ms(300))),
    ("lasting fault: the disk is full", |world, node, _| {
        world.disk(node).set_capacity(world.disk(node).used_bytes())
    }),
    ("lasting fault: frozen", |world, node, _| world.pause(node)),
    ("lasting fault: killed", |world, node, _| world.stop(node, Stop::Kill)),
    ("lasting fault: no power", |world, node, _| world.stop(node, Stop::PowerCut)),
    ("lasting fault: lossy links", |world, node, _| world.lose_packets(node, 0.1)),
    ("lasting fault: peers do not hear it", |world, node, peers| {
        peers.iter().for_each(|&peer| world.cut(node, peer))
    }),
    ("lasting fault: it does not hear its peers", |world, node, peers| {
        peers.iter().for_each(|&peer| world.cut(peer, node))
    }),
    ("lasting fault: only clients reach it", |world, node, peers| {
        peers.iter().for_each(|&peer| world.cut(peer, node));
        peers.iter().for_each(|&peer| world.cut(node, peer));
    }),
    ("lasting fault: some links are cut", |world, node, peers| {
        for &peer in peers {
            for (from, to) in [(node, peer), (peer, node)] {
                if world.rng.random() {
                    world.cut(from, to);
                }
            }
        }
    }),
];

pub(crate) fn play(world: &mut World, history: &SharedHistory) -> Result<(), Breach> {
    let launch = |world: &mut World| {
        [(); 2].map(|()| world.launch(|it, seed| Workload::new(history, it, seed, false)))
    };
    let mut nemesis = Nemesis::new(world);
    world.weather = NetworkConditions { loss: 0.0, straggling: 0.0, ..world.weather };
    nemesis.calm_down(world)?;
    let mut clients = Vec::from(launch(world));
    run_up_to(world, ms(2000));
    // The faults may also find the shards at rest.
    if world.rng.random() {
        clients.iter().for_each(|&client| world.client(client).wind_down());
        run_up_to(world, ms(3000));
    }

    let most = world.rng.random_range(1..=world.shape().replicas / 2);
    let victims = world.nodes().sample(&mut world.rng, most as usize);
    for &victim in &victims {
        let &(name, fault) = FAULTS.choose(&mut world.rng).expect("there are faults");
        world.mark(victim, name, "");
        fault(world, victim, &Vec::from_iter(world.nodes().filter(|&it| it != victim)));
        run_up_to(world, ms(1000));
    }
    clients.extend(launch(world));
    run_up_to(world, ms(3000));
    check_that_work_goes_on(world, history, &clients)?;

    world.heal();
    for victim in victims {
        world.stop(victim, Stop::Kill);
        world.slow_disk(victim, Duration::ZERO);
        world.slow_reads(victim, Duration::ZERO);
        world.lose_packets(victim, 0.0);
        world.disk(victim).set_capacity(1 << 40);
        world.start(victim).expect("its disk is sound");
    }
    nemesis.calm_down(world)?;
    audit(world, history)?;
    expect(world, "every reader to reach the end", |world| {
        clients.iter().all(|&client| has_read_all(world.client(client), &history.borrow()))
    })
}

fn run_up_to(world: &mut World, longest: Duration) {
    let time = world.up_to(longest);
    world.run_for(time);
}

/// What the clients have begun must end, and a new client must write to each shard and read that.
fn check_that_work_goes_on(
    world: &mut World,
    history: &SharedHistory,
    clients: &[ClientId<Workload>],
) -> Result<(), Breach> {
    clients.iter().for_each(|&client| world.client(client).wind_down());
    expect(world, "every append and call to be answered beside a lasting fault", |world| {
        clients.iter().all(|&client| world.client(client).user.is_settled())
    })?;
    let user = world.launch(|topology, seed| RecordingClient::new(history, topology, seed));
    for shard in Vec::from_iter(world.topology().shards.keys().copied()) {
        let tag = Tag::local(shard, PROBE_SPACE, 0);
        let serial = ProducerSequence { source: 1, epoch: 0, first: 0, owner: 0 };
        let record = world.client(user).publish(&[((tag, 1, 0), Some(serial))])[0];
        expect(world, "every shard to take a record beside a lasting fault", |world| {
            world.client(user).is_settled() && history.borrow()[record].fate != Fate::Refused
        })?;
        let reads = [Source::Leader, Source::Follower, Source::Follower]
            .map(|source| world.client(user).read(ReadSpec { source, ..ReadSpec::new([tag]) }));
        expect(world, "a new record to be read beside a lasting fault", |_| {
            reads.iter().all(|&read| history.borrow()[read].slices().count() > 0)
        })?;
    }
    expect(world, "every bounded read to end beside a lasting fault", |world| {
        let is_open_ended = |read: ReadId| history.borrow()[read].spec.through.is_none();
        clients.iter().all(|&client| world.client(client).user.reads().all(is_open_ended))
    })
}
