//! What a running cluster trims, and what it must keep.

use std::time::Duration;

use tagline_log::{Command, NodeId, Refusal, Seek, Stamp, Tag};
use tagline_metadata::{Admin, Edit, JobId, Limit, Retention, TaskId};

use crate::harness::{cluster, connect, eventually, hundred_bytes, plan};

const FOR_EVER: Retention = Retention { ms: None, partition_bytes: None, stream_bytes: None };
const AT_ONCE: Retention = Retention { ms: Some(1), ..FOR_EVER };

/// Creates a stream, and gives its first partition ten slices of 100 bytes.
async fn filled(admin: &Admin, name: &str, retention: Retention) -> Tag {
    let limits = vec![
        Limit::Ms(retention.ms),
        Limit::PartitionBytes(retention.partition_bytes),
        Limit::StreamBytes(retention.stream_bytes),
    ];
    let create = Edit::CreateStream { name: name.into(), partitions: Some(1), limits };
    let catalog = admin.catalog_with(admin.edit(create).await.unwrap()).await.unwrap();
    fill(admin, catalog.stream(name).unwrap().tag(0).unwrap()).await
}

async fn fill(admin: &Admin, tag: Tag) -> Tag {
    for _ in 0..10 {
        admin.client().publish(NodeId(1), tag.anchor(), vec![hundred_bytes(tag)]).await.unwrap()[0]
            .unwrap();
    }
    tag
}

async fn kept(admin: &Admin, tag: Tag) -> u64 {
    let first = admin.client().seek(tag.anchor(), tag, Seek::Stamp(Stamp::ZERO)).await.unwrap();
    first.map_or(0, |mark| 10 - mark.offset)
}

async fn wait_until_kept(admin: &Admin, tag: Tag, slices: u64) {
    let what = format!("{tag} has {slices} slices");
    eventually(&what, async || (kept(admin, tag).await == slices).then_some(())).await;
}

#[tokio::test]
async fn streams_are_trimmed_by_age_by_size_and_when_deleted() {
    let cluster = cluster(1, &[]);
    let admin = connect(&cluster).await;
    let young = filled(&admin, "young", Retention::DEFAULT).await;
    let old = filled(&admin, "old", AT_ONCE).await;
    let wide = filled(&admin, "wide", Retention { partition_bytes: Some(350), ..FOR_EVER }).await;
    let long = filled(&admin, "long", Retention { stream_bytes: Some(500), ..FOR_EVER }).await;
    for (tag, slices) in [(old, 0), (wide, 3), (long, 5), (young, 10)] {
        wait_until_kept(&admin, tag, slices).await;
    }
    admin.edit(Edit::DeleteStream("young".into())).await.unwrap();
    wait_until_kept(&admin, young, 0).await;
}

#[tokio::test]
async fn a_stream_that_is_never_idle_loses_its_old_slices_and_no_young_ones() {
    let cluster = cluster(1, &[]);
    let admin = connect(&cluster).await;
    let tag = filled(&admin, "busy", Retention { ms: Some(2_000), ..FOR_EVER }).await;
    let first = async || admin.client().seek(tag.anchor(), tag, Seek::Stamp(Stamp::ZERO)).await;
    let started_ms = first().await.unwrap().map_or(0, |mark| mark.logged_ms);
    let trimmed = eventually("its first slices have gone", async || {
        fill(&admin, tag).await;
        first().await.unwrap().is_none_or(|mark| mark.offset > 0).then_some(())
    });
    trimmed.await;
    assert!(admin.client().time_ms(tag.anchor()).await.unwrap() >= started_ms + 2_000);
}

#[tokio::test]
async fn a_jobs_unread_input_and_its_state_are_kept_until_it_is_removed() {
    let cluster = cluster(1, &[]);
    let admin = connect(&cluster).await;
    let start = Edit::StartJob {
        plan: plan(1),
        input_retention: Some(Duration::from_millis(1)),
        keeps_standbys: false,
        reprocess: false,
    };
    let catalog = admin.catalog_with(admin.edit(start).await.unwrap()).await.unwrap();
    let job = catalog.job("count").unwrap();
    let input = fill(&admin, job.tag("in", 0).unwrap()).await;
    let state = fill(&admin, Tag::local(input.anchor(), job.first_space, 0)).await;

    // Once streams on both shards have been trimmed, retention has looked at the input too.
    for name in ["first", "second"] {
        wait_until_kept(&admin, filled(&admin, name, AT_ONCE).await, 0).await;
    }
    assert_eq!(kept(&admin, input).await, 10);

    let (shard, holder) = (input.anchor(), TaskId { job: job.id, index: 0 }.holder());
    let fourth = admin.client().seek(shard, input, Seek::Offset(3)).await.unwrap().unwrap();
    let holds = vec![(holder, input, fourth.stamp), (holder, state, Stamp::ZERO)];
    admin.client().call(shard, Command::Hold(holds)).await.unwrap();
    admin.edit(Edit::StopJob("count".into())).await.unwrap();
    wait_until_kept(&admin, input, 6).await;
    assert_eq!(kept(&admin, state).await, 10);

    cluster.cli().run(&["job", "remove", "count"]).unwrap();
    wait_until_kept(&admin, input, 0).await;
    wait_until_kept(&admin, state, 0).await;
    let forgotten = admin.client().describe(shard, vec![state]).await.unwrap().remove(0);
    assert_eq!((forgotten.last, forgotten.holds), (None, vec![]));
    let fence =
        |job| Command::Fence { writer: TaskId { job, index: 0 }.writer(), claim: 1, token: 1 };
    let refusal = async |job| admin.client().call(shard, fence(job)).await.err();
    assert_eq!(
        eventually("it has no writers", async || refusal(job.id).await).await,
        Refusal::Replaced.into()
    );
    assert_eq!([refusal(JobId(0)).await, refusal(JobId(job.id.0 + 1)).await], [None; 2]);
}

#[tokio::test]
async fn a_limit_on_size_counts_what_a_partition_has_on_its_earlier_home() {
    let cluster = cluster(1, &[]);
    let admin = connect(&cluster).await;
    for (name, limit) in
        [("wide", Limit::PartitionBytes as fn(_) -> _), ("long", Limit::StreamBytes)]
    {
        let tag = filled(&admin, name, FOR_EVER).await;
        let to = if tag.anchor().0 == 1 { "2" } else { "1" };
        let what = ["shard", "move", "--stream", name, "--partition", "0", "--to", to];
        cluster.cli().run(&what).unwrap();
        admin.edit(Edit::LimitStream(name.into(), vec![limit(Some(500))])).await.unwrap();
        wait_until_kept(&admin, tag, 5).await;
        admin
            .client()
            .call(tag.anchor(), Command::Publish(vec![hundred_bytes(tag)]))
            .await
            .unwrap();
        wait_until_kept(&admin, tag, 4).await;
        assert_eq!(admin.client().survey(&[tag]).await.unwrap()[0].expired_below, 6);
    }
}
