//! A replay has all of its period, or says that it has not.

use std::time::{Duration, SystemTime};

use tagline_billing::BILLING;
use tagline_log::{Command, Stamp, Tag};
use tagline_metadata::{Admin, Edit};
use tagline_stream::{JobSpec, Replay};
use tagline_testbed::cluster::{Layout, LocalCluster};

use crate::harness::{TAGLINE, connect, eventually, hundred_bytes, status_when};

async fn first_partition(admin: &Admin, stream: &str) -> Tag {
    admin.catalog().await.unwrap().stream(stream).unwrap().tag(0).unwrap()
}

/// The job is started without the command's checks, as if the trim had come just after those.
#[tokio::test]
async fn a_replays_task_stops_if_its_period_was_trimmed_before_it_began() {
    let layout = Layout { log_nodes: 1, workers: 1, ..Layout::default() };
    let cluster = LocalCluster::start(TAGLINE, &layout).unwrap();
    let admin = connect(&cluster).await;
    cluster
        .cli()
        .run(&["stream", "create", "bids", "--partitions", "1", "--retention", "1ms"])
        .unwrap();
    let (tag, client) = (first_partition(&admin, "bids").await, admin.client());
    client.call(tag.anchor(), Command::Publish(vec![hundred_bytes(tag)])).await.unwrap();
    let has_expired = async || client.survey(&[tag]).await.unwrap()[0].expired_below > 0;
    eventually("the record has expired", async || has_expired().await.then_some(())).await;
    expect_replay_to_stop(&admin).await;
}

/// Retention leaves a partition so while a consumer is about to read its beginning.
#[tokio::test]
async fn so_it_does_if_those_records_have_expired_and_are_not_trimmed_yet() {
    let layout = Layout { log_nodes: 1, workers: 1, ..Layout::default() };
    let cluster = LocalCluster::start(TAGLINE, &layout).unwrap();
    let admin = connect(&cluster).await;
    cluster.cli().run(&["stream", "create", "bids", "--partitions", "1"]).unwrap();
    let (tag, client) = (first_partition(&admin, "bids").await, admin.client());
    for _ in 0..2 {
        client.call(tag.anchor(), Command::Publish(vec![hundred_bytes(tag)])).await.unwrap();
    }
    client
        .call(
            tag.anchor(),
            Command::Hold(vec![(tagline_log::HolderId(u64::MAX >> 1), tag, Stamp::ZERO)]),
        )
        .await
        .unwrap();
    let expire = Command::Expire { version: u64::MAX, trims: vec![(tag, Stamp::ZERO, 1)] };
    client.call(tag.anchor(), expire).await.unwrap();
    let refusal = cluster
        .cli()
        .run(&["job", "start", "billing", "--partitions", "1", "--from", "1h ago"])
        .unwrap_err();
    assert!(refusal.to_string().contains("no longer has all that was logged"), "{refusal}");
    expect_replay_to_stop(&admin).await;
}

async fn expect_replay_to_stop(admin: &Admin) {
    let from = Some(SystemTime::now() - Duration::from_secs(3600));
    let params = Replay { from, ..Replay::default() }.params();
    let spec = JobSpec { partitions: Some(1), params, ..JobSpec::default() };
    let plan = BILLING.plan(&spec, &admin.catalog().await.unwrap()).unwrap();
    let start =
        Edit::StartJob { plan, input_retention: None, keeps_standbys: false, reprocess: false };
    admin.edit(start).await.unwrap();
    status_when(admin, "a task says what it lacks", |status| {
        let mut errors = status.tasks.iter().filter_map(|it| it.report.error.as_ref());
        errors.any(|it| it.contains("no longer has all the records of the period"))
    })
    .await;
}
