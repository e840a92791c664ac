//! Where every stream ends, and how far each consumer group is behind: `/api/groups`, and their metrics.
//!
//! A visitor is shown only the streams and groups that they may read.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
use futures::future::join_all;
use serde::Serialize;
use tagline_kafka::{GroupSummary, survey_groups};
use tagline_log::{Client, ShardId, Tag, TagInfo};
use tagline_metadata::Catalog;
use tagline_monitor::Metrics;
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::principal::Principal;
use crate::{Console, Shared};

/// How long a shard has to give its groups, and to say where its partitions end.
const GROUPS_TIMEOUT: Duration = Duration::from_millis(1900);
const ENDS_TIMEOUT: Duration = Duration::from_millis(800);
/// However many are watching, a survey is used again for this long.
const FRESH: Duration = Duration::from_secs(2);

/// The last survey, and when it was finished.
#[derive(Default)]
pub struct Cache(Mutex<Option<(Instant, Arc<Survey>)>>);

struct Survey {
    catalog: Catalog,
    groups: Vec<GroupSummary>,
    /// The shards whose groups are missing.
    silent_shards: Vec<ShardId>,
    partitions: BTreeMap<Tag, TagInfo>,
}

#[derive(Serialize)]
pub struct Groups {
    groups: Vec<Group>,
    silent_shards: Vec<ShardId>,
}

#[derive(Serialize)]
struct Group {
    name: String,
    members: usize,
    /// By stream: the records after its offsets, or null if a shard is not answering.
    lag: BTreeMap<String, Option<u64>>,
}

pub async fn groups(visitor: Principal, State(console): State<Shared>) -> Json<Groups> {
    let survey = Survey::recent(&console).await;
    Json(Groups { groups: survey.groups(&visitor), silent_shards: survey.silent_shards.clone() })
}

/// A series is left out while a shard that it needs is silent, since a part would look like a reset.
pub async fn add_metrics(page: &mut Metrics, console: &Console, visitor: &Principal) {
    let survey = Survey::recent(console).await;
    let totals = |of: fn(&TagInfo) -> u64| {
        Vec::from_iter(visitor.streams().filter_map(|stream| {
            let total: Option<u64> =
                stream.tags().map(|it| survey.partitions.get(&it).map(of)).sum();
            Some((vec![("stream", stream.name.clone())], total?))
        }))
    };
    page.counter("stream_records", "Records written to it", totals(TagInfo::total_count));
    page.counter("stream_bytes", "Their bytes, as stored once", totals(|it| it.total_bytes));

    let groups = survey.groups(visitor);
    let members = groups.iter().map(|it| (vec![("group", it.name.clone())], it.members as f64));
    page.gauge("group_members", "Members after its last rebalance", members);
    let lags = groups.iter().flat_map(|group| {
        group.lag.iter().filter_map(|(stream, &lag)| {
            Some((vec![("group", group.name.clone()), ("stream", stream.clone())], lag? as f64))
        })
    });
    page.gauge("group_lag_records", "Retained records after its committed offsets", lags);
}

/// The state of each of these partitions whose shards answer. The former homes of one that has moved
/// are asked too, since only they know which of their records have expired.
pub async fn describe(
    client: &Client,
    catalog: &Catalog,
    tags: Vec<Tag>,
) -> BTreeMap<Tag, TagInfo> {
    /// A shard refuses a question about very many more.
    const TAGS_PER_QUESTION: usize = 10_000;
    let mut shards = BTreeMap::<_, Vec<Tag>>::new();
    for tag in tags {
        let first_home = (catalog.times_moved(tag) > 0).then(|| tag.anchor());
        shards.entry((catalog.home(tag), first_home)).or_default().push(tag);
    }
    let mut questions = Vec::new();
    for (&(home, first_home), tags) in &shards {
        for tags in tags.chunks(TAGS_PER_QUESTION) {
            questions.push(async move {
                match first_home {
                    Some(_) => client.survey(tags).await,
                    None => client.describe(home, tags.to_vec()).await,
                }
            });
        }
    }
    join_all(questions).await.into_iter().flatten().flatten().map(|it| (it.tag, it)).collect()
}

impl Survey {
    async fn recent(console: &Console) -> Arc<Self> {
        let mut cache = console.consumption.0.lock().await;
        match &*cache {
            Some((made, survey)) if made.elapsed() < FRESH => survey.clone(),
            _ => {
                let survey = Arc::new(Self::take(console).await);
                cache.insert((Instant::now(), survey)).1.clone()
            }
        }
    }

    async fn take(console: &Console) -> Self {
        let (client, catalog) = (console.host.admin.client(), console.catalog());
        let mut reads = Vec::new();
        for shard in catalog.first_shards().iter().copied() {
            let read = timeout(GROUPS_TIMEOUT, survey_groups(client, &catalog, shard));
            reads.push(async move { (shard, read.await) });
        }
        let tags = Vec::from_iter(catalog.streams.values().flat_map(|stream| stream.tags()));
        let hasty = client.with_patience(ENDS_TIMEOUT);
        let (reads, partitions) = tokio::join!(join_all(reads), describe(&hasty, &catalog, tags));
        let (mut groups, mut silent_shards) = (Vec::new(), Vec::new());
        for (shard, read) in reads {
            match read {
                Ok(Ok(found)) => groups.extend(found),
                _ => silent_shards.push(shard),
            }
        }
        groups.sort_by(|a, b| a.name.cmp(&b.name));
        Self { catalog, groups, silent_shards, partitions }
    }

    fn groups(&self, visitor: &Principal) -> Vec<Group> {
        let shown = |group: &GroupSummary| {
            let mut lag = BTreeMap::new();
            for &(tag, offset) in &group.offsets {
                let stream = &self.catalog.stream_in(tag.space()).expect("it was found there").name;
                let behind =
                    |it: &TagInfo| it.gaps.count(offset.max(it.expired_below)..it.end_offset());
                let sum = lag.entry(stream.clone()).or_insert(Some(0));
                *sum = sum.zip(self.partitions.get(&tag).map(behind)).map(|(sum, it)| sum + it);
            }
            lag.retain(|stream, _| visitor.may_read(stream));
            Group { name: group.name.clone(), members: group.members, lag }
        };
        self.groups.iter().filter(|group| visitor.may_read(&group.name)).map(shown).collect()
    }
}
