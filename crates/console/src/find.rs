//! `/api/find`: a stream's records with some key, or of some time.
//!
//! A producer can put any key in any partition, so all are searched, beginning with those where clients put it by default.
//! A request searches for a few seconds, and says where the next one goes on.

use std::time::Duration;

use axum::Json;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tagline_log::{Seek, TagInfo};
use tagline_metadata::{Partitioner, RecordFilter, RecordText};
use tokio::time::Instant;

use crate::browse::{PAGE_RECORDS, Row, Scan, on_own_thread};
use crate::principal::Principal;
use crate::{Problem, Shared};

const SEARCH_TIME: Duration = Duration::from_secs(3);
const PARTITIONS_AT_ONCE: usize = 8;

#[derive(Deserialize)]
pub struct Wish {
    stream: String,
    /// Without it, all partitions.
    partition: Option<u32>,
    key: Option<String>,
    from_ms: Option<i64>,
    until_ms: Option<i64>,
    /// The [`Findings::next`] of the request before.
    #[serde(default)]
    searched: usize,
    #[serde(default)]
    offset: u64,
}

#[derive(Serialize)]
pub struct Findings {
    records: Vec<Row>,
    /// How many partitions the whole search has.
    partitions: usize,
    /// Unless it is over: how many of those have been searched, and from which offset the next one is to be.
    next: Option<(usize, u64)>,
}

pub async fn find(
    mut visitor: Principal,
    State(console): State<Shared>,
    Query(wish): Query<Wish>,
) -> Result<Json<Findings>, Problem> {
    let filter = RecordFilter::new(wish.key, wish.from_ms, wish.until_ms)
        .map_err(|why| Problem(StatusCode::BAD_REQUEST, why.into()))?;
    visitor.partition(&console, &wish.stream, wish.partition.unwrap_or(0)).await?;
    let stream = visitor.catalog.stream(&wish.stream).expect("it has a partition").clone();
    let order = wish
        .partition
        .map_or_else(|| likely_first(filter.key(), stream.partitions()), |it| vec![it]);
    let tags = Vec::from_iter(order.iter().skip(wish.searched).filter_map(|&it| stream.tag(it)));
    let (admin, user) = (console.host.admin.clone(), visitor.caller().0.map(|it| it.name));
    on_own_thread(&console.searches, async move || {
        let (client, deadline) = (admin.client(), Instant::now() + SEARCH_TIME);
        let search = async |(at, info): (usize, TagInfo)| {
            let mut from = info.expired_below.max(if at == 0 { wish.offset } else { 0 });
            if let Some(time) = filter.earliest_ms().filter(|_| info.live_survivors().is_none()) {
                let first = client.seek(info.tag.anchor(), info.tag, Seek::PeakMs(time)).await?;
                from = from.max(first.map_or(info.end_offset(), |it| it.offset));
            }
            let decoder = Some(RecordText::new(admin.clone(), &stream).on_behalf_of(user.clone()));
            let scan = Scan { filter: &filter, decoder, deadline: Some(deadline) };
            scan.run(client, &info, from).await.map(|(rows, rest)| (at, rows, rest))
        };
        let infos = client.survey(&tags).await?.into_iter().enumerate();
        let mut searches = futures::stream::iter(infos).map(search).buffered(PARTITIONS_AT_ONCE);
        let mut findings = Findings { records: Vec::new(), partitions: order.len(), next: None };
        while let Some((at, rows, rest)) = searches.try_next().await? {
            findings.records.extend(rows);
            let is_enough =
                findings.records.len() as u64 >= PAGE_RECORDS || Instant::now() >= deadline;
            let next = (is_enough && at + 1 < tags.len()).then_some((at + 1, 0));
            if let Some((at, offset)) = rest.map(|offset| (at, offset)).or(next) {
                findings.next = Some((wish.searched + at, offset));
                break;
            }
        }
        Ok(findings)
    })
    .await
}

fn likely_first(key: Option<&str>, partitions: u32) -> Vec<u32> {
    let unquoted = key.and_then(|key| serde_json::from_str::<String>(key).ok());
    let key = unquoted.as_deref().or(key);
    let likely = key.map(|key| Partitioner::ALL.map(|it| it.partition(key.as_bytes(), partitions)));
    let mut order = Vec::from_iter(0..partitions);
    order.sort_by_key(|it| likely.is_none_or(|likely| !likely.contains(it)));
    order
}
