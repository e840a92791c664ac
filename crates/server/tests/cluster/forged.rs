//! Entries that no leader wrote, and letters that no peer sent. Neither may crash a replica: what was
//! stored is read again at every start, so it would not come back. And no replica may apply such an
//! entry, or pass over it.

use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tagline_log::protocol::{Request, RequestId};
use tagline_log::{Identity, *};
use tagline_node::{ConnectionId, Envelope, Node, NodeConfig, Now, Output, Tuning};
use tagline_store::{MemoryDisk, StoreConfig};

const SHARD: ShardId = ShardId(1);
const TAG: Tag = Tag::local(SHARD, 100, 0);
/// Stands out in an envelope. It is each proposal's floor, which follows the first byte of its entry.
const WALL_NS: u64 = 0x1900_0000_1234_5678;

fn commands(number: u64) -> Vec<Command> {
    let (writer, shared) = (WriterId(1), Tag::shared(SHARD, 101, 0));
    // One record, with 13 bytes for `TAG` and as many for `shared`.
    let heads: [&[u8]; 2] = [b"\x02\x80\x80\x80\x32\x02\x1a", b"\x80\x80\x40\x03\x1a"];
    let run = [heads[0], &[b'x'; 13], heads[1], &[b'x'; 13]].concat().into();
    let (instance, after) = (number, Stamp(WALL_NS));
    let serial = Some(ProducerSequence { source: 1, epoch: number as u16, first: 0, owner: 0 });
    vec![
        Command::Fence { writer, claim: 0, token: number },
        Command::Append(Append {
            writer,
            instance,
            token: number,
            first: 1,
            after,
            reserved: false,
            run,
            is_bound: false,
        }),
        Command::Publish(vec![PublishItem {
            time_ms: 5,
            ..PublishItem::new(TAG, 1, serial, "y".into())
        }]),
        Command::Admit { guest: ShardId(2), tags: vec![shared] },
        Command::Hold(vec![(HolderId(1), shared, after)]),
        Command::Trim(vec![(TAG, after)]),
        Command::Retire(vec![7..9, 20..21].into()),
    ]
}

/// Changes a few bytes of an envelope's last entry, or its kind, and says whether it did.
fn forge_entry(envelope: &mut Envelope, rng: &mut SmallRng) -> bool {
    let (mut bytes, floor) = (tagline_log::format::encode(envelope), postcard::to_stdvec(&WALL_NS));
    let floor = floor.unwrap();
    let data = (floor.len()..bytes.len()).find(|&at| bytes[at..].starts_with(&floor));
    let Some(data) = data.filter(|_| bytes.len() < 400).map(|floor| floor - 1) else {
        return false;
    };
    for _ in 0..rng.random_range(1..4) {
        let at = rng.random_range(data..bytes.len());
        bytes[at] = [0, 1, 0x7f, 0xff, rng.random()][rng.random_range(0..5)];
    }
    // Before the data are its kind and its length, which takes two bytes.
    bytes[data - 3] ^= u8::from(rng.random_ratio(1, 10));
    tagline_log::format::decode(&bytes).map(|forged| *envelope = forged).is_ok()
}

/// Changes a number or two in any envelope, and says whether it did.
fn forge_letter(envelope: &mut Envelope, rng: &mut SmallRng) -> bool {
    let mut bytes = tagline_log::format::encode(envelope);
    for _ in 0..rng.random_range(1..3) {
        // Half the time it is near the start, where terms and indexes are.
        let end = if rng.random() { bytes.len() } else { bytes.len().min(48) };
        let at = rng.random_range(0..end);
        let near = u64::from(bytes[at]);
        let numbers = [0, 1, near + 1, near.saturating_sub(1), 100, 1 << 32, 1 << 59, u64::MAX];
        let number = numbers[rng.random_range(0..numbers.len())];
        bytes.splice(at..=at, postcard::to_stdvec(&number).unwrap());
    }
    tagline_log::format::decode(&bytes).map(|forged| *envelope = forged).is_ok()
}

/// Runs three nodes under load for each seed, and starts them again. `deliver` is given the tick,
/// the addressee and each envelope, and says whether that arrives. `watch` is given the tick and
/// each replica after its turn.
fn run(
    seeds: u64,
    ticks: u32,
    tuning: Tuning,
    mut deliver: impl FnMut(u32, NodeId, &mut Envelope, &mut SmallRng) -> bool,
    mut watch: impl FnMut(u32, &Node),
) {
    let ids = [1, 2, 3].map(NodeId);
    let (nodes, shards) =
        (ids.map(|id| (id, String::new())), [(SHARD, Placement::new(ids.into()))]);
    let topology =
        Topology { version: 1, nodes: nodes.into(), shards: shards.into(), ..Topology::default() };
    for seed in 0..seeds {
        let (mut rng, disks) = (SmallRng::seed_from_u64(seed), ids.map(|_| MemoryDisk::new(seed)));
        let now = |tick: u32| Now { monotonic: TICK * tick, wall_ns: WALL_NS };
        let open = |at: usize| {
            let identity = Identity { cluster: ClusterIdentity::new("test", 1), node: ids[at] };
            let (topology, store) = (Some(topology.clone()), StoreConfig::tiny());
            let config = NodeConfig { identity, topology, store, tuning: tuning.clone() };
            Node::open(Arc::new(disks[at].clone()), config, seed * 3 + at as u64, now(0)).unwrap()
        };
        let mut nodes = [0, 1, 2].map(open);
        for (tick, at) in (0..ticks).flat_map(|tick| [(tick, 0), (tick, 1), (tick, 2)]) {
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
                        let arrives = deliver(tick, to, &mut envelope, &mut rng);
                        if arrives {
                            nodes[to.0 as usize - 1].handle_envelope(ids[at], envelope);
                        }
                    }
                    _ => {}
                }
                nodes[at].flush();
            }
            watch(tick, &nodes[at]);
        }
        [0, 1, 2].map(open).iter_mut().for_each(Node::flush);
    }
}

#[test]
fn no_forged_entry_crashes_a_replica_or_keeps_it_from_starting() {
    let mut forgeries = 0;
    let deliver = |_, to: NodeId, envelope: &mut _, rng: &mut _| {
        forgeries += u32::from(forge_entry(envelope, rng));
        // A peer's state is forged too, and may then name other members.
        (1..=3).contains(&to.0)
    };
    run(100, 150, Tuning::default(), deliver, |_, _| {});
    assert!(forgeries > 5000, "only {forgeries} entries were forged");
}

#[test]
fn replicas_halt_at_forged_entries_and_are_mended_to_one_state_once_the_forging_ends() {
    const FORGING_TICKS: u32 = 150;
    const TICKS: u32 = 350;
    let mut when_it_ended = 0;
    let deliver = |tick, _, envelope: &mut Envelope, rng: &mut _| {
        if tick < FORGING_TICKS && format!("{envelope:?}").contains("RaftMessage") {
            forge_entry(envelope, rng);
        }
        true
    };
    let watch = |tick, node: &Node| {
        let (id, replica) = (node.status().id, node.status().replicas.remove(0));
        assert!(!matches!(replica.halt, Some(Halt::Diverged { .. })), "{replica:?}");
        assert_eq!(replica.differs_from, []);
        if (tick, id) == (FORGING_TICKS, NodeId(1)) {
            when_it_ended = replica.applied;
        } else if tick == TICKS - 1 {
            assert!(replica.halt.is_none() && replica.agreed_index > when_it_ended, "{replica:?}");
            assert!(replica.mends > 0 || replica.role == Role::Leader, "{replica:?}");
        }
    };
    run(100, TICKS, Tuning { comparison_ticks: 20, ..Tuning::default() }, deliver, watch);
}

#[test]
fn no_forged_digest_or_peers_state_crashes_a_replica() {
    let mut forgeries = 0;
    let deliver = |_, to: NodeId, envelope: &mut Envelope, rng: &mut SmallRng| {
        let text = format!("{envelope:?}");
        if ["Digest", "State"].iter().any(|kind| text.contains(kind)) {
            // Most attempts leave bytes that are no envelope.
            forgeries += u32::from(rng.random() && (0..20).any(|_| forge_letter(envelope, rng)));
        } else if rng.random_ratio(1, 100) {
            forge_entry(envelope, rng);
        }
        (1..=3).contains(&to.0)
    };
    run(100, 300, Tuning { comparison_ticks: 10, ..Tuning::default() }, deliver, |_, _| {});
    assert!(forgeries > 2000, "only {forgeries} were forged");
}

#[test]
fn no_forged_vote_acknowledgement_or_snapshot_does_either() {
    let (mut forgeries, mut snapshots) = (0, 0);
    let tuning = Tuning { backlog_bytes: 8 << 10, ..Tuning::default() };
    let deliver = |tick, to: NodeId, envelope: &mut Envelope, rng: &mut SmallRng| {
        let is_snapshot = format!("{envelope:?}").contains("Snapshot");
        if rng.random_ratio(1, if is_snapshot { 2 } else { 30 }) && forge_letter(envelope, rng) {
            (forgeries, snapshots) = (forgeries + 1, snapshots + u32::from(is_snapshot));
        }
        // Each node in turn hears nothing for a while, which leads to elections and snapshots.
        let is_deaf = tick / 100 == to.0 && tick % 100 < 60;
        !is_deaf && (1..=3).contains(&to.0)
    };
    run(200, 400, tuning, deliver, |_, _| {});
    assert!(forgeries > 2000 && snapshots > 30, "only {forgeries} and {snapshots} were forged");
}
