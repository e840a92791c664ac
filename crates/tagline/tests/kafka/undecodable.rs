//! A record in the coordinator's journal that cannot be decoded.

use kafka_protocol::ResponseError::{
    CoordinatorLoadInProgress, NotCoordinator, RebalanceInProgress,
};
use kafka_protocol::messages::{HeartbeatRequest, SyncGroupRequest};
use tagline_log::{Client, Record, ShardId, Tag, WriterId, WriterSpec};

use crate::harness::{Cluster, persist, until};
use crate::wire::{Wire, group, offset_commit};

const SHARD: ShardId = ShardId(1);
const JOURNAL: Tag = Tag::local(SHARD, 1, 0);
const COORDINATOR: WriterId = WriterId(101);
const REASON: &str = "have no coordinator: a change to a group cannot be decoded";

/// Appends nonsense in the coordinator's name, unless that takes its journal back first.
async fn plant_nonsense(cluster: &Cluster) -> Option<()> {
    let client = Client::connect(cluster.local.address()).await.ok()?;
    let spec = WriterSpec { id: COORDINATOR, home: SHARD, claim: cluster.term(), reserved: true };
    let writer = client.writer(spec).await.ok()?;
    writer.append(Record::new().with(JOURNAL, vec![0xff; 16])).await.unwrap().await.ok().map(drop)
}

fn spoil_journal(cluster: &Cluster) {
    cluster.with_leader(|wire| wire.commit(&offset_commit(7, String::new())));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    until(|| Ok(runtime.block_on(plant_nonsense(cluster)).is_some()));
}

#[test]
#[should_panic(expected = "the groups have no coordinator")]
fn known_issue_an_undecodable_record_of_the_journal_stops_the_coordinator() {
    let cluster = Cluster::start(&[]);
    let processes = cluster.processes();
    spoil_journal(&cluster);
    let has_gone_on = persist(|| match cluster.leader().committed() {
        Err(CoordinatorLoadInProgress) if cluster.local.logs().contains(REASON) => Ok(false),
        Ok(offset) => {
            assert_eq!(offset, Some(7));
            Ok(true)
        }
        Err(_) => Err(NotCoordinator),
    });
    cluster.with_leader(|wire| wire.fetch(0));
    assert!(processes.iter().all(|node| !node.has_ended()));
    assert!(has_gone_on, "the groups have no coordinator");
}

/// Clients take `COORDINATOR_LOAD_IN_PROGRESS` for fatal in answers to these two requests.
#[test]
fn a_loading_coordinator_answers_heartbeats_and_syncs_as_kafka_does() {
    let cluster = Cluster::start(&[]);
    spoil_journal(&cluster);
    let codes = cluster.with_leader(|wire| {
        let is_loading = |wire: &mut Wire| wire.committed() == Err(CoordinatorLoadInProgress);
        let was_loading = cluster.local.logs().contains(REASON) && is_loading(wire);
        let beat = wire.call(&HeartbeatRequest::default().with_group_id(group())).unwrap();
        let sync = wire.call(&SyncGroupRequest::default().with_group_id(group())).unwrap();
        let codes = [beat.error_code, sync.error_code];
        let has_led = was_loading && !codes.contains(&NotCoordinator.code());
        has_led.then_some(codes).ok_or(NotCoordinator)
    });
    assert_eq!(codes, [0, RebalanceInProgress.code()]);
}
