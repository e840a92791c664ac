//! The stream browser: which streams there are, a page of one partition, and an output's marker.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use futures::TryFutureExt;
use serde::{Deserialize, Serialize};
use tagline_batch::{Batch, BatchError, Record, Unpacker};
use tagline_compaction::CompactedReader;
use tagline_dataflow::inspect::{self, Explanation};
use tagline_log::{Client, Failure, ReadSpec, Seek, Slice, Tag, TagInfo};
use tagline_metadata::{RecordFilter, RecordText, SCHEMA_PATIENCE};
use tokio::runtime::Handle;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout};

use crate::principal::Principal;
use crate::{Problem, Shared};

pub(crate) const PAGE_RECORDS: u64 = 50;
/// Keys and values are cut to this length.
const SHOWN_BYTES: usize = 4096;
const NOT_TEXT: &str = " (not UTF-8, shown with escapes)";
/// A read waits out any outage, and a visitor should not have to.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Serialize)]
pub struct Listing {
    name: String,
    partitions: u32,
    /// Whether a job writes it, so that its records have markers.
    is_output: bool,
}

#[derive(Deserialize)]
pub struct Place {
    stream: String,
    partition: u32,
    /// Without it, the end of the partition.
    offset: Option<u64>,
}

#[derive(Serialize)]
pub struct Page {
    /// The oldest offset that is retained.
    start: u64,
    /// The offset that the next record will get.
    end: u64,
    /// Where the page before this one starts.
    older: u64,
    records: Vec<Row>,
}

#[derive(Serialize)]
pub(crate) struct Row {
    partition: u32,
    offset: u64,
    timestamp_ms: i64,
    logged_ms: u64,
    key: Option<String>,
    value: Option<String>,
}

pub async fn streams(
    mut visitor: Principal,
    State(console): State<Shared>,
) -> Result<Json<Vec<Listing>>, Problem> {
    visitor.confirm_catalog(&console).await?;
    let listings = visitor.streams().map(|stream| Listing {
        name: stream.name.clone(),
        partitions: stream.partitions(),
        is_output: stream.owner.is_some(),
    });
    Ok(Json(listings.collect()))
}

pub async fn records(
    mut visitor: Principal,
    State(console): State<Shared>,
    Query(Place { stream, partition, offset }): Query<Place>,
) -> Result<Json<Page>, Problem> {
    let tag = visitor.partition(&console, &stream, partition).await?;
    let stream = visitor.catalog.stream(&stream).expect("it has the partition");
    let text = RecordText::new(console.host.admin.clone(), stream)
        .on_behalf_of(visitor.caller().0.map(|it| it.name));
    patiently(read_page(console.host.admin.client(), tag, offset, text)).await
}

pub async fn explain(
    mut visitor: Principal,
    State(console): State<Shared>,
    Query(Place { stream, partition, offset }): Query<Place>,
) -> Result<Json<Explanation>, Problem> {
    let offset = offset.ok_or(Problem(StatusCode::BAD_REQUEST, "an offset is needed".into()))?;
    visitor.partition(&console, &stream, partition).await?;
    let admin = console.host.admin.clone();
    on_own_thread(&console.replays, async move || {
        Ok(inspect::explain(admin.client(), &visitor.catalog, &stream, partition, offset).await?)
    })
    .await
}

/// For work that keeps a thread busy. Of all work with this lock, one piece runs at a time.
pub(crate) async fn on_own_thread<T: Send + 'static>(
    lock: &Arc<Mutex<()>>,
    work: impl AsyncFnOnce() -> Result<T, Problem> + Send + 'static,
) -> Result<Json<T>, Problem> {
    let turn = lock.clone().lock_owned().await;
    let done = spawn_blocking(move || {
        let _turn = turn;
        Handle::current().block_on(patiently(work()))
    });
    done.await.map_err(|crash| Problem(StatusCode::INTERNAL_SERVER_ERROR, crash.to_string()))?
}

async fn patiently<T>(work: impl Future<Output = Result<T, Problem>>) -> Result<Json<T>, Problem> {
    timeout(PATIENCE, work).await.map_err(|_| Failure::Unknown)?.map(Json)
}

async fn read_page(
    client: &Client,
    tag: Tag,
    offset: Option<u64>,
    text: RecordText,
) -> Result<Page, Problem> {
    let info = client.survey(&[tag]).await?.pop().ok_or(Failure::Unknown)?;
    let (oldest, end) = (client.first(&info).await?, info.end_offset());
    let start = info.start_offset(oldest);
    let page_before =
        |offset| info.gaps.nth(info.gaps.count(0..offset).saturating_sub(PAGE_RECORDS));
    let from = offset.unwrap_or(page_before(end)).max(start);
    let (mut older_end, filter) = (from, &RecordFilter::default());
    let scan = |decoder| Scan { filter, decoder, deadline: None };
    if info.live_survivors().is_some() {
        let first_from = |offset| {
            scan(None)
                .run(client, &info, offset)
                .map_ok(|(rows, _)| rows.first().map(|it| it.offset))
        };
        older_end = end_of_older(start, from.min(end), first_from).await?;
    }
    let older = page_before(older_end).max(start);
    let (records, _) = scan(Some(text)).run(client, &info, from).await?;
    Ok(Page { start, end, older, records })
}

/// The offset after the last record below `from`, or else `start`. Compaction leaves offsets without records.
async fn end_of_older<F: Future<Output = Result<Option<u64>, Problem>>>(
    mut start: u64,
    mut from: u64,
    first_from: impl Fn(u64) -> F,
) -> Result<u64, Problem> {
    let mut offset = from.saturating_sub(1);
    while start < from {
        match first_from(offset).await?.filter(|&it| it < from) {
            Some(found) => start = found + 1,
            None => from = offset,
        }
        offset = start.midpoint(from);
    }
    Ok(start)
}

/// A read of one partition, for a page of the records that are wanted.
pub(crate) struct Scan<'a> {
    pub filter: &'a RecordFilter,
    pub decoder: Option<RecordText>,
    /// It reads no further slices after this.
    pub deadline: Option<Instant>,
}

impl Scan<'_> {
    /// Gives the records, and the offset at which it has stopped unless that is the partition's end.
    pub async fn run(
        mut self,
        client: &Client,
        info: &TagInfo,
        from: u64,
    ) -> Result<(Vec<Row>, Option<u64>), Problem> {
        let (tag, shard, mut rows) = (info.tag, info.tag.anchor(), Vec::new());
        let (tag_starts, through) = match info.live_survivors().filter(|it| from < it.offsets.end) {
            Some(_) => Default::default(),
            None if from >= info.end_offset() => return Ok((rows, None)),
            None => {
                let first = client.seek(shard, tag, Seek::Offset(from)).await?;
                let Some(first) = first else { return Ok((rows, None)) };
                ([(tag, first.stamp.previous())].into(), first.stamp)
            }
        };
        let through = Some(through.max(info.last.unwrap_or_default().stamp));
        let window_bytes = if self.deadline.is_some() { 512 << 10 } else { 64 << 10 };
        let spec = ReadSpec { tag_starts, through, window_bytes, ..ReadSpec::new([tag]) };
        let (mut reader, mut unpacker) =
            (CompactedReader::new(client, spec, Some(from)), Unpacker::new());
        let trimmed = |_| Problem(StatusCode::GONE, "these records have just been trimmed".into());
        let garbled = |it: BatchError| Problem(StatusCode::INTERNAL_SERVER_ERROR, it.to_string());
        while let Some(slices) = reader.next().await.map_err(trimmed)? {
            for slice in &slices {
                let batch = Batch::parse(&slice.data).map_err(garbled)?;
                for record in unpacker.records(batch).map_err(garbled)? {
                    let record = record.map_err(garbled)?;
                    let offset = slice.mark.offset + u64::from(record.index);
                    if offset >= from && self.wants(&record).await? {
                        rows.push(self.show(slice, offset, &record).await);
                        if rows.len() as u64 == PAGE_RECORDS {
                            return Ok((
                                rows,
                                Some(offset + 1).filter(|&it| it < info.end_offset()),
                            ));
                        }
                    }
                }
                let next = slice.mark.end_offset();
                if next < info.end_offset() && self.deadline.is_some_and(|it| Instant::now() >= it)
                {
                    return Ok((rows, Some(next.max(from))));
                }
            }
        }
        Ok((rows, None))
    }

    /// A search that could not read some keys must not pass for a whole one.
    async fn wants(&mut self, record: &Record<'_>) -> Result<bool, Problem> {
        self.filter.takes(record, self.decoder.as_mut()).await.map_err(|error| {
            Problem(StatusCode::SERVICE_UNAVAILABLE, format!("a key cannot be read: {error}"))
        })
    }

    async fn show(&mut self, slice: &Slice, offset: u64, record: &Record<'_>) -> Row {
        let mut shown = [record.key, record.value].map(|it| it.map(Into::into));
        if let Some(it) = &mut self.decoder {
            // Without the registry, or the right to it, the page shows what is stored.
            match timeout(SCHEMA_PATIENCE, it.of(record)).await {
                Ok(Ok(decoded)) => shown = decoded,
                _ if self.filter.key().is_some() => {}
                _ => self.decoder = None,
            }
        }
        let [key, value] = shown.map(|it| it.as_deref().map(text));
        let (partition, logged_ms) = (slice.tag.index(), slice.mark.logged_ms);
        Row { partition, offset, timestamp_ms: record.timestamp_ms, logged_ms, key, value }
    }
}

/// Text is shown as it is, and anything else with escapes.
fn text(bytes: &[u8]) -> String {
    let (shown, note) = match str::from_utf8(bytes) {
        Ok(text) => (text[..text.floor_char_boundary(SHOWN_BYTES)].to_owned(), ""),
        Err(_) => (bytes[..bytes.len().min(SHOWN_BYTES)].escape_ascii().to_string(), NOT_TEXT),
    };
    match bytes.len() > SHOWN_BYTES {
        true => format!("{shown}… ({} bytes in all){note}", bytes.len()),
        false => shown + note,
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn the_older_page_ends_with_the_previous_record_however_far_back_that_is() {
        let survivors = [3, 4, 900, 5000];
        let first_from =
            |offset| std::future::ready(Ok(survivors.into_iter().find(|&it| it >= offset)));
        let end = |from| end_of_older(0, from, first_from).now_or_never().unwrap().ok();
        assert_eq!([3, 4, 900, 5000, 5001].map(end), [0, 4, 5, 901, 5001].map(Some));
    }

    #[test]
    fn a_preview_shows_no_character_that_was_not_stored() {
        assert_eq!(text(b"a\xff\\"), format!(r"a\xff\\{NOT_TEXT}"));
        assert_eq!(text("é\\".as_bytes()), "é\\");
        let cut = text("€".repeat(2000).as_bytes());
        assert_eq!(cut, format!("{}… (6000 bytes in all)", "€".repeat(SHOWN_BYTES / 3)));
    }
}
