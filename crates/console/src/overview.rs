//! `/api/overview`: the cluster's status, its jobs' outlines, and where their streams end.

use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use axum::body::Bytes;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use futures::future::join;
use serde::Serialize;
use tagline_dataflow::inspect::Outline;
use tagline_log::{Client, NodeId, TagInfo};
use tagline_metadata::status::Status;
use tagline_metadata::{Catalog, Latencies, Viewer};
use tokio::sync::Mutex;

use crate::consumption::describe;
use crate::principal::Principal;
use crate::{Console, Shared};

/// However many pages are open, the cluster is surveyed only once in this time for each viewer.
const FRESH: Duration = Duration::from_millis(500);
/// How long a shard has to say where its streams end.
const PATIENCE: Duration = Duration::from_millis(800);

/// Each viewer's last overview as JSON, and when it was finished.
#[derive(Default)]
pub struct Cache(Mutex<BTreeMap<Viewer, (Instant, Bytes)>>);

#[derive(Serialize)]
struct Overview {
    /// When it was begun, in milliseconds since the Unix epoch.
    at_ms: u64,
    /// The node that made it.
    node: NodeId,
    #[serde(flatten)]
    status: Status,
    outlines: BTreeMap<String, Outline>,
    /// The names of the jobs that are sinks.
    sinks: Vec<String>,
    /// How many records each job's streams have had, or null if a shard is not answering.
    records: BTreeMap<String, Option<u64>>,
    latency_bounds_ms: &'static [u32],
}

pub async fn overview(visitor: Principal, State(console): State<Shared>) -> impl IntoResponse {
    let (mut cache, viewer) = (console.overviews.0.lock().await, visitor.viewer());
    cache.retain(|_, (made, _)| made.elapsed() < FRESH);
    let json = match cache.get(&viewer) {
        Some((_, json)) => json.clone(),
        None => {
            let overview = survey(&console, &viewer).await;
            let json = Bytes::from(serde_json::to_vec(&overview).expect("it is plain data"));
            cache.insert(viewer, (Instant::now(), json.clone()));
            json
        }
    };
    ([(CONTENT_TYPE, "application/json")], json)
}

async fn survey(console: &Console, viewer: &Viewer) -> Overview {
    let (admin, catalog) = (&console.host.admin, console.catalog());
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    let client = admin.client().with_patience(PATIENCE);
    let (status, records) = join(admin.status_for(viewer), count_records(&client, &catalog)).await;
    let outlines = catalog.jobs.values().map(|job| (job.plan.name.clone(), Outline::of(job)));
    let sinks = catalog.jobs.values().filter(|job| job.plan.connector.is_some());
    Overview {
        at_ms: now.as_millis() as u64,
        node: console.host.node,
        status,
        outlines: outlines.collect(),
        sinks: sinks.map(|job| job.plan.name.clone()).collect(),
        records,
        latency_bounds_ms: &Latencies::BOUNDS_MS,
    }
}

async fn count_records(client: &Client, catalog: &Catalog) -> BTreeMap<String, Option<u64>> {
    let used = || catalog.streams.values().filter(|it| catalog.users(it).next().is_some());
    let infos = describe(client, catalog, used().flat_map(|stream| stream.tags()).collect()).await;
    let count = |tag| infos.get(&tag).map(TagInfo::total_count);
    used().map(|it| (it.name.clone(), it.tags().map(count).sum())).collect()
}
