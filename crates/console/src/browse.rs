//! The stream browser: which streams there are, a page of one partition, and an output's marker.

use std::time::Duration;

use axum::Json;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use futures::TryFutureExt;
use serde::{Deserialize, Serialize};
use tagline_batch::{Batch, BatchError, Unpacker};
use tagline_compaction::CompactedReader;
use tagline_dataflow::inspect::{self, Explanation};
use tagline_log::{Client, Failure, ReadSpec, Seek, Slice, Tag, TagInfo};
use tagline_metadata::{RecordText, SCHEMA_PATIENCE};
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::principal::Principal;
use crate::{Problem, Shared};

const PAGE_RECORDS: u64 = 50;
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

#[derive(Default, Serialize)]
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
struct Row {
    offset: u64,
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
    // A replay keeps a thread busy, so it gets its own, and only one runs at a time.
    let turn = console.replays.clone().lock_owned().await;
    let replay = spawn_blocking(move || {
        let (client, catalog, _turn) = (console.host.admin.client(), visitor.catalog, turn);
        let found = inspect::explain(client, &catalog, &stream, partition, offset);
        Handle::current().block_on(patiently(found.err_into()))
    });
    replay.await.map_err(|crash| Problem(StatusCode::INTERNAL_SERVER_ERROR, crash.to_string()))?
}

async fn patiently<T>(work: impl Future<Output = Result<T, Problem>>) -> Result<Json<T>, Problem> {
    timeout(PATIENCE, work).await.map_err(|_| Failure::Unknown)?.map(Json)
}

async fn read_page(
    client: &Client,
    tag: Tag,
    offset: Option<u64>,
    mut text: RecordText,
) -> Result<Page, Problem> {
    let info = client.survey(&[tag]).await?.pop().ok_or(Failure::Unknown)?;
    let (oldest, end) = (client.first(&info).await?, info.end_offset());
    let start = info.start_offset(oldest);
    let page_before =
        |offset| info.gaps.nth(info.gaps.count(0..offset).saturating_sub(PAGE_RECORDS));
    let from = offset.unwrap_or(page_before(end)).max(start);
    let mut older_end = from;
    if info.live_survivors().is_some() {
        let first_from = |offset| {
            let page = fill(client, &info, offset, Page::default(), None);
            page.map_ok(|page| page.records.first().map(|it| it.offset))
        };
        older_end = end_of_older(start, from.min(end), first_from).await?;
    }
    let older = page_before(older_end).max(start);
    fill(client, &info, from, Page { start, end, older, records: Vec::new() }, Some(&mut text))
        .await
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

async fn fill(
    client: &Client,
    info: &TagInfo,
    from: u64,
    mut page: Page,
    mut text: Option<&mut RecordText>,
) -> Result<Page, Problem> {
    let (tag, shard) = (info.tag, info.tag.anchor());
    let (tag_starts, through) = match info.live_survivors().filter(|it| from < it.offsets.end) {
        Some(_) => Default::default(),
        None => {
            let first = client.seek(shard, tag, Seek::Offset(from)).await?;
            let Some(first) = first else { return Ok(page) };
            ([(tag, first.stamp.previous())].into(), first.stamp)
        }
    };
    let through = Some(through.max(info.last.unwrap_or_default().stamp));
    let spec = ReadSpec { tag_starts, through, window_bytes: 64 << 10, ..ReadSpec::new([tag]) };
    let (mut reader, mut unpacker) =
        (CompactedReader::new(client, spec, Some(from)), Unpacker::new());
    let trimmed = |_| Problem(StatusCode::GONE, "these records have just been trimmed".into());
    let garbled = |it: BatchError| Problem(StatusCode::INTERNAL_SERVER_ERROR, it.to_string());
    while !page.is_full()
        && let Some(slices) = reader.next().await.map_err(trimmed)?
    {
        for slice in &slices {
            page.add(slice, from, &mut unpacker, &mut text).await.map_err(garbled)?;
        }
    }
    Ok(page)
}

impl Page {
    fn is_full(&self) -> bool {
        self.records.len() as u64 >= PAGE_RECORDS
    }

    async fn add(
        &mut self,
        slice: &Slice,
        from: u64,
        unpacker: &mut Unpacker,
        decoder: &mut Option<&mut RecordText>,
    ) -> Result<(), BatchError> {
        if self.is_full() {
            return Ok(());
        }
        for record in unpacker.records(Batch::parse(&slice.data)?)? {
            let (record, logged_ms) = (record?, slice.mark.logged_ms);
            let offset = slice.mark.offset + u64::from(record.index);
            if offset >= from && !self.is_full() {
                let mut shown = [record.key, record.value].map(|it| it.map(Into::into));
                if let Some(it) = decoder {
                    // Without the registry, or the right to it, the page shows what is stored.
                    match timeout(SCHEMA_PATIENCE, it.of(&record)).await {
                        Ok(Ok(decoded)) => shown = decoded,
                        _ => *decoder = None,
                    }
                }
                let [key, value] = shown.map(|it| it.as_deref().map(text));
                self.records.push(Row { offset, logged_ms, key, value });
            }
        }
        Ok(())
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
