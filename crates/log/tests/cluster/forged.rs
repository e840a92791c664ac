//! Entries that no leader wrote. They can make replicas disagree, but must never crash one: an entry
//! is applied again at every start, so the node would not come back.

use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tagline_log::protocol::{Request, RequestId};
use tagline_log::store::{Identity, MemoryDisk, StoreConfig};
use tagline_log::*;

const SHARD: ShardId = ShardId(1);
const TAG: Tag = Tag::local(SHARD, 100, 0);
/// Stands out in an envelope. It is each proposal's floor, which comes first in its entry.
const WALL_NS: u64 = 0x1900_0000_1234_5678;

fn commands(number: u64) -> Vec<Command> {
    let (writer, shared) = (WriterId(1), Tag::shared(SHARD, 101, 0));
    let slice = |tag: Tag| [&tag.to_bits().to_le_bytes()[..], b"\x01\0\0\0\x01\0\0\0x"].concat();
    let run = [vec![34, 0, 0, 0], slice(TAG), slice(shared)].concat().into();
    let (instance, after) = (number, Stamp(WALL_NS));
    let serial = Some(Serial { source: 1, epoch: number as u16, first: 0 });
    vec![
        Command::Fence { writer, claim: 0, token: number },
        Command::Append(Append { writer, instance, first: 1, after, reserved: false, run }),
        Command::Publish(vec![Item { tag: TAG, count: 1, time_ms: 5, serial, data: "y".into() }]),
        Command::Admit { guest: ShardId(2), tags: vec![shared] },
        Command::Hold(vec![(HolderId(1), shared, after)]),
        Command::Trim(vec![(TAG, after)]),
        Command::Retire(vec![7..9, 20..21].into()),
    ]
}

/// Changes a few bytes of an envelope's last entry, or its kind, and says whether it did.
fn forge(envelope: &mut Envelope, rng: &mut SmallRng) -> bool {
    let (mut bytes, floor) =
        (postcard::to_stdvec(envelope).unwrap(), postcard::to_stdvec(&WALL_NS));
    let floor = floor.unwrap();
    let data = (floor.len()..bytes.len()).find(|&at| bytes[at..].starts_with(&floor));
    let Some(data) = data.filter(|_| bytes.len() < 400) else { return false };
    for _ in 0..rng.random_range(1..4) {
        let at = rng.random_range(data..bytes.len());
        bytes[at] = [0, 1, 0x7f, 0xff, rng.random()][rng.random_range(0..5)];
    }
    // Before the data are its kind and its length, which takes two bytes.
    bytes[data - 3] ^= u8::from(rng.random_ratio(1, 10));
    postcard::from_bytes(&bytes).map(|forged| *envelope = forged).is_ok()
}

#[test]
fn no_forged_entry_crashes_a_replica_or_keeps_it_from_starting() {
    let ids = [1, 2, 3].map(NodeId);
    let (nodes, shards) =
        (ids.map(|id| (id, String::new())), [(SHARD, Placement::new(ids.into()))]);
    let topology = Topology { version: 1, nodes: nodes.into(), shards: shards.into() };
    let mut forgeries = 0;
    for seed in 0..100 {
        let (mut rng, disks) = (SmallRng::seed_from_u64(seed), ids.map(|_| MemoryDisk::new(seed)));
        let now = |tick: u32| Now { monotonic: TICK * tick, wall_ns: WALL_NS };
        let open = |at: usize| {
            let identity = Identity { cluster: "test".into(), node: ids[at] };
            let (topology, store) = (Some(topology.clone()), StoreConfig::tiny());
            let config = NodeConfig { identity, topology, store, tuning: Tuning::default() };
            Node::open(Arc::new(disks[at].clone()), config, seed * 3 + at as u64, now(0)).unwrap()
        };
        let mut nodes = [0, 1, 2].map(open);
        for (tick, at) in (0..150).flat_map(|tick| [(tick, 0), (tick, 1), (tick, 2)]) {
            nodes[at].set_time(now(tick));
            nodes[at].handle_tick();
            for command in
                commands(tick.saturating_sub(49).into()).into_iter().filter(|_| tick >= 50)
            {
                let call = Request::Call(RequestId(0), SHARD, command.into());
                nodes[at].handle_request(ConnectionId(1), call).unwrap();
            }
            nodes[at].flush();
            while let Some(output) = nodes[at].poll_output() {
                match output {
                    Output::Job(job) => nodes[at].handle_done(job.run()),
                    Output::Send { to, mut envelope, .. } => {
                        forgeries += u32::from(forge(&mut envelope, &mut rng));
                        nodes[to.0 as usize - 1].handle_envelope(ids[at], envelope);
                    }
                    _ => {}
                }
                nodes[at].flush();
            }
        }
        [0, 1, 2].map(open).iter_mut().for_each(Node::flush);
    }
    assert!(forgeries > 5000, "only {forgeries} entries were forged");
}
