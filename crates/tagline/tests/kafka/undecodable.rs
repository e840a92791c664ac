//! A record in the coordinator's journal that cannot be decoded.

use kafka_protocol::ResponseError::{CoordinatorLoadInProgress, NotCoordinator};
use tagline_log::{Client, Record, ShardId, Tag, WriterId, WriterSpec};

use crate::harness::{Cluster, persist, until};
use crate::wire::offset_commit;

const SHARD: ShardId = ShardId(1);
const JOURNAL: Tag = Tag::local(SHARD, 1, 0);
const COORDINATOR: WriterId = WriterId(101);

/// Appends nonsense in the coordinator's name, unless that takes its journal back first.
async fn plant_nonsense(cluster: &Cluster) -> Option<()> {
    let client = Client::connect(cluster.local.address()).await.ok()?;
    let spec = WriterSpec { id: COORDINATOR, home: SHARD, claim: cluster.term(), reserved: true };
    let writer = client.writer(spec).await.ok()?;
    writer.append(Record::new().with(JOURNAL, vec![0xff; 16])).await.unwrap().await.ok().map(drop)
}

#[test]
#[should_panic(expected = "the groups have no coordinator")]
fn known_issue_an_undecodable_record_of_the_journal_stops_the_coordinator() {
    let cluster = Cluster::start(&[]);
    cluster.with_leader(|wire| wire.commit(&offset_commit(7, String::new())));
    let processes = cluster.processes();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    until(|| Ok(runtime.block_on(plant_nonsense(&cluster)).is_some()));

    let reason = "have no coordinator: a change to a group cannot be decoded";
    let has_gone_on = persist(|| match cluster.leader().committed() {
        Err(CoordinatorLoadInProgress) if cluster.local.logs().contains(reason) => Ok(false),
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
