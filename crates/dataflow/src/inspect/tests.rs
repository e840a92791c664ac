use std::cell::Cell;
use std::net::TcpListener;

use tagline_log::{Identity, *};
use tagline_node::{NodeConfig, Tuning};
use tagline_server::{Server, ServerConfig};
use tagline_store::StoreConfig;
use tempfile::TempDir;
use tokio::runtime::Handle;
use tokio::task::block_in_place;

use super::{READS, TaskError, replay};

const NODE: NodeId = NodeId(1);
const SHARD: ShardId = ShardId(1);
const TAG: Tag = Tag::local(SHARD, 100, 0);
/// Together they are many times what a read is sent ahead.
const SLICES: u64 = 40;
const SLICE_BYTES: usize = 200_000;

async fn start_log(dir: &TempDir) -> (Server, Client) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let topology = Topology {
        nodes: [(NODE, address.clone())].into(),
        shards: [ShardId::CONTROL, SHARD].map(|it| (it, Placement::new(vec![NODE]))).into(),
        ..Topology::default()
    };
    let node = NodeConfig {
        identity: Identity { cluster: ClusterIdentity::new("inspection", 1), node: NODE },
        topology: Some(topology),
        store: StoreConfig { segment_bytes: 4 << 20, ..StoreConfig::default() },
        tuning: Tuning::default(),
    };
    let config = ServerConfig {
        dir: dir.path().into(),
        listener,
        membership: None,
        uses_io_uring: false,
        node,
    };
    (Server::start(config).unwrap(), Client::connect(&address).await.unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replay_that_a_trim_overtakes_gives_what_is_still_retained() {
    let dir = TempDir::new().unwrap();
    let (_server, client) = start_log(&dir).await;
    let spec = WriterSpec { id: WriterId(1000), home: SHARD, claim: 1, reserved: false };
    let (writer, mut last) = (client.writer(spec).await.unwrap(), Stamp::ZERO);
    for _ in 0..SLICES {
        let record = Record::new().with(TAG, vec![0; SLICE_BYTES]);
        last = writer.append(record).await.unwrap().await.unwrap().stamp;
    }

    let has_trimmed = Cell::new(false);
    let take = |offsets: &mut Vec<u64>, slice: &Slice| {
        if !has_trimmed.replace(true) {
            let trim = client.trim(TAG, last.previous());
            block_in_place(|| Handle::current().block_on(trim)).unwrap();
        }
        offsets.push(slice.mark.offset);
        Ok(())
    };
    let offsets = replay(&client, TAG, last, || Ok(Vec::new()), take).await;
    assert_eq!(offsets.ok(), Some(vec![SLICES - 1]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replay_that_trims_keep_overtaking_does_not_call_its_position_lost() {
    let dir = TempDir::new().unwrap();
    let (_server, client) = start_log(&dir).await;
    let spec = WriterSpec { id: WriterId(1000), home: SHARD, claim: 1, reserved: false };
    let (writer, mut stamps) = (client.writer(spec).await.unwrap(), Vec::new());
    for _ in 0..=READS as u64 * SLICES {
        let record = Record::new().with(TAG, vec![0; SLICE_BYTES]);
        stamps.push(writer.append(record).await.unwrap().await.unwrap().stamp);
    }
    let take = |has_trimmed: &mut bool, slice: &Slice| {
        if !std::mem::replace(has_trimmed, true) {
            let trim = client.trim(TAG, stamps[(slice.mark.offset + SLICES - 1) as usize]);
            block_in_place(|| Handle::current().block_on(trim)).unwrap();
        }
        Ok(())
    };
    let outcome = replay(&client, TAG, *stamps.last().unwrap(), || Ok(false), take).await;
    assert!(matches!(outcome, Err(TaskError::Read(_))), "{outcome:?}");
}
