//! A node whose catalog still has a topic whose deletion has been confirmed.
//!
//! That state lasts only until the node hears of the change. Here it lasts for good, because the
//! topic is retired on its shard, as a deletion would have it, and the catalog is left alone.

use kafka_protocol::ResponseError::{CoordinatorLoadInProgress, NotLeaderOrFollower};
use kafka_protocol::messages::{ApiVersionsRequest, TopicName};
use tagline_log::{Client, Command, ShardId};
use tagline_metadata::Admin;

use crate::harness::{Cluster, persist, until};
use crate::wire::{LATEST, TOPIC, batch, lost, offset_commit};

async fn retire_topic(cluster: &Cluster) -> Option<()> {
    let client = Client::connect(cluster.local.address()).await.ok()?;
    let space = Admin::new(client.clone()).catalog().await.ok()?.stream(TOPIC)?.space;
    let spaces = Vec::from_iter(std::iter::once(space..space + 1));
    client.call(ShardId(1), Command::Retire(spaces.into())).await.ok().map(drop)
}

/// The group has committed offset 1 in the deleted topic.
fn cluster_with_old_catalogs() -> Cluster {
    let cluster = Cluster::start(&[]);
    cluster.with_leader(|wire| wire.produce(batch(&["old"], None)));
    cluster.with_leader(|wire| wire.commit(&offset_commit(1, String::new())));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    until(|| Ok(runtime.block_on(retire_topic(&cluster)).is_some()));
    cluster
}

#[test]
fn no_offsets_of_a_deleted_topic_are_given_for_its_successor() {
    let cluster = cluster_with_old_catalogs();
    for node in 0..3 {
        // A node may have yet to hear that the topic was made at all.
        persist(|| match cluster.connect(node).list_offset(LATEST) {
            Ok(end) => panic!("the deleted topic was said to end at {end}"),
            Err(NotLeaderOrFollower) => Ok(()),
            Err(other) => Err(other),
        });
    }
    until(|| match cluster.leader().committed() {
        Ok(offset) => panic!("the group was given {offset:?}"),
        Err(error) => Ok(error == CoordinatorLoadInProgress),
    });
}

#[test]
fn a_coordinator_with_an_old_catalog_saves_no_commit_under_the_deleted_topic() {
    let cluster = cluster_with_old_catalogs();
    until(|| match cluster.leader().commit(&offset_commit(2, String::new())) {
        Ok(()) => panic!("a commit was saved under the deleted topic"),
        Err(error) => Ok(error == CoordinatorLoadInProgress),
    });
}

#[test]
fn a_commit_that_fails_for_one_topic_fails_for_all_if_its_client_would_not_retry_a_part() {
    let (cluster, retry) = (cluster_with_old_catalogs(), CoordinatorLoadInProgress.code());
    cluster.cli().run(&["stream", "create", "other"]).unwrap();
    let mut commit = offset_commit(2, String::new());
    commit.topics.push(commit.topics[0].clone().with_name(TopicName("other".into())));
    for (library, other) in [("apache-kafka-java", 0), ("librdkafka", retry)] {
        until(|| {
            let mut wire = cluster.leader();
            wire.call(&ApiVersionsRequest::default().with_client_software_name(library.into()))
                .map_err(lost)?;
            let topics = wire.call(&commit).map_err(lost)?.topics;
            Ok(topics.iter().map(|it| it.partitions[0].error_code).eq([retry, other]))
        });
    }
}
