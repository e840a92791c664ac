//! `tagline stream read`: a stream's records, in the order of the log across its partitions.
//!
//! Partitions that are added while it follows are read from their start, by a reader of their own.

use std::collections::BTreeMap;
use std::io::{self, BufWriter, Write};
use std::pin::pin;
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail};
use futures::future::try_join_all;
use futures::stream::{BoxStream, SelectAll, StreamExt, try_unfold};
use tagline_batch::{Batch, Record, Unpacker};
use tagline_compaction::CompactedReader;
use tagline_log::{Client, Cursor, Position, ReadSpec, Seek, Slice, Stamp, Start, Tag, TagInfo};
use tagline_metadata::{Admin, Catalog, RecordFilter, RecordText, Stream};
use tagline_stream::cli::parse_time;

use crate::output;

/// How often a stream that is followed is looked up again.
const CATALOG_PAUSE: Duration = Duration::from_secs(2);
const RAW_ADVICE: &str = "--raw prints records without their schemas";

#[derive(clap::Args)]
pub struct Args {
    pub name: String,
    /// Only this partition
    #[arg(long, short, value_name = "N")]
    pub partition: Option<u32>,
    /// Start at this offset of the partition [default: the oldest that is kept]
    #[arg(long, short, requires = "partition", value_name = "N")]
    offset: Option<u64>,
    /// Only records with this key, as it is printed. All partitions are searched, unless one is named
    #[arg(long, short, allow_hyphen_values = true)]
    key: Option<String>,
    /// Only records with this timestamp or a later one, such as "2027-01-08 09:30" or "2h ago"
    #[arg(long, value_name = "TIME", value_parser = parse_time, allow_hyphen_values = true)]
    from: Option<SystemTime>,
    /// Only records with an earlier timestamp than this
    #[arg(long, value_name = "TIME", value_parser = parse_time, allow_hyphen_values = true)]
    until: Option<SystemTime>,
    /// Keep waiting for more
    #[arg(long, short)]
    follow: bool,
    /// Skip what is there already, and wait for more
    #[arg(long, conflicts_with = "offset")]
    new: bool,
    /// Stop after so many records
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
    /// Print each record's key and this character before its value
    #[arg(long, short = 'K', value_name = "CHAR")]
    key_separator: Option<char>,
    /// Print Avro, Protobuf and JSON Schema as they are stored, and not as plain JSON
    #[arg(long)]
    raw: bool,
}

pub async fn run(admin: &Admin, catalog: &Catalog, args: Args, json: bool) -> anyhow::Result<()> {
    let (client, stream) = (admin.client(), super::known(catalog, &args.name)?);
    let tags = match args.partition {
        Some(partition) => vec![super::partition_tag(stream, partition)?],
        None => stream.tags().collect(),
    };
    let [from, until] = [args.from, args.until].map(|time| time.map(millis_since_1970));
    let filter = RecordFilter::new(args.key, from, until).map_err(anyhow::Error::msg)?;
    let infos = client.survey(&tags).await?;
    let mut spec = ReadSpec::new(tags);
    if args.new {
        spec.from = Start::After(after_all(client, &spec.tags).await?);
    } else if let Some(offset) = args.offset.filter(|&it| !is_compacted(&infos[0], it)) {
        spec.tag_starts.insert(infos[0].tag, before_offset(client, &infos[0], offset).await?);
    } else if let Some(time_ms) =
        filter.earliest_ms().filter(|_| !stream.cleanup.was_ever_compacted)
    {
        spec.tag_starts
            .extend(try_join_all(infos.iter().map(|it| before_time(client, it, time_ms))).await?);
    }
    if !args.follow && !args.new {
        spec.through = infos.iter().map(last_stamp).max();
    }

    let is_following = spec.through.is_none();
    let first = match stream.cleanup.was_ever_compacted && !args.new {
        true => read_compacted(client, spec, args.offset),
        false => read(client, spec),
    };
    let (mut readers, mut unpacker) = (SelectAll::from_iter([first]), Unpacker::new());
    let known = (catalog.version, stream.clone());
    let mut additions = pin!(try_unfold(known, |known| next_addition(admin, known)));
    let mut out = BufWriter::new(io::stdout());
    // A slice stays whole when only its first records are deleted.
    let starts = BTreeMap::from_iter(infos.iter().map(|it| (it.tag, it.expired_below)));
    let mut left = args.limit.unwrap_or(usize::MAX);
    let mut text = (!args.raw).then(|| RecordText::new(admin.clone(), stream));
    while left > 0 {
        let slices = tokio::select! {
            slices = readers.next() => slices.transpose()?,
            Some(tags) = additions.next(), if is_following => {
                let added = ReadSpec::new(tags?);
                readers.extend(args.partition.is_none().then(|| read_compacted(client, added, None)));
                continue;
            }
        };
        let Some(slices) = slices else { break };
        text.iter_mut().for_each(RecordText::forget_absences);
        for slice in &slices {
            let start = args.offset.max(starts.get(&slice.tag).copied());
            let first = start.unwrap_or(0).saturating_sub(slice.mark.offset);
            let records = unpacker.records(Batch::parse(&slice.data)?)?;
            for record in records.skip_while(|it| it.is_ok_and(|it| u64::from(it.index) < first)) {
                let record = record?;
                if left == 0 {
                    break;
                } else if !filter.takes(&record, text.as_mut()).await.context(RAW_ADVICE)? {
                    continue;
                }
                let offset = slice.mark.offset + u64::from(record.index);
                let [key, value] = match &mut text {
                    Some(text) => text.of(&record).await.context(RAW_ADVICE)?,
                    None => [record.key, record.value].map(|it| it.map(Into::into)),
                };
                let mut record = record;
                (record.key, record.value) = (key.as_deref(), value.as_deref());
                match json {
                    true => writeln!(out, "{}", to_json(slice.tag.index(), offset, &record))?,
                    false => print(&mut out, &record, args.key_separator)?,
                }
                left -= 1;
            }
        }
        out.flush()?;
    }
    Ok(())
}

fn read(client: &Client, spec: ReadSpec) -> BoxStream<'static, anyhow::Result<Vec<Slice>>> {
    let batches = try_unfold(client.reader(spec), async |mut reader| {
        Ok(reader.next().await?.map(|batch| (batch.slices, reader)))
    });
    batches.boxed()
}

pub fn read_compacted(
    client: &Client,
    spec: ReadSpec,
    offset: Option<u64>,
) -> BoxStream<'static, anyhow::Result<Vec<Slice>>> {
    let reader = CompactedReader::new(client, spec, offset);
    try_unfold(reader, async |mut it| Ok(it.next().await?.map(|slices| (slices, it)))).boxed()
}

/// Waits until a stream has more partitions than in that version of the catalog, and gives their tags.
pub async fn next_addition(
    admin: &Admin,
    (version, stream): (u64, Stream),
) -> anyhow::Result<Option<(Vec<Tag>, (u64, Stream))>> {
    loop {
        tokio::time::sleep(CATALOG_PAUSE).await;
        // Reading goes on while there is no catalog to be had.
        let Ok(catalog) = admin.catalog_with(version).await else { continue };
        let now = catalog
            .stream_in(stream.space)
            .with_context(|| format!("{} has been deleted", stream.name))?;
        let added = Vec::from_iter(now.tags().skip(stream.partitions() as usize));
        if !added.is_empty() {
            return Ok(Some((added, (catalog.version, Stream::clone(now)))));
        }
    }
}

fn is_compacted(info: &TagInfo, offset: u64) -> bool {
    let offset = info.gaps.skip(offset);
    offset >= info.expired_below
        && info.live_survivors().is_some_and(|it| it.offsets.contains(&offset))
}

pub fn last_stamp(info: &TagInfo) -> Stamp {
    info.last.unwrap_or_default().stamp.max(info.trimmed)
}

async fn after_all(client: &Client, tags: &[Tag]) -> anyhow::Result<Cursor> {
    let mut cursor = Cursor::default();
    for (shard, info) in client.trace(tags).await?.into_iter().flatten() {
        cursor.advance(Position { stamp: last_stamp(&info), shard });
    }
    Ok(cursor)
}

async fn before_offset(client: &Client, info: &TagInfo, offset: u64) -> anyhow::Result<Stamp> {
    let (shard, end, offset) = (info.tag.anchor(), info.end_offset(), info.gaps.skip(offset));
    Ok(match client.seek(shard, info.tag, Seek::Offset(offset)).await? {
        Some(mark) if mark.offset.max(info.expired_below) <= offset => mark.stamp.previous(),
        None if offset == end => last_stamp(info),
        _ => bail!("offset {offset} is out of range; `tagline stream describe` shows what is kept"),
    })
}

/// Where a partition's read starts if no record with an earlier timestamp is wanted.
async fn before_time(
    client: &Client,
    info: &TagInfo,
    time_ms: u64,
) -> anyhow::Result<(Tag, Stamp)> {
    let first = client.seek(info.tag.anchor(), info.tag, Seek::PeakMs(time_ms)).await?;
    Ok((info.tag, first.map_or(last_stamp(info), |it| it.stamp.previous().min(last_stamp(info)))))
}

fn millis_since_1970(time: SystemTime) -> i64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as i64
}

fn print(out: &mut impl Write, record: &Record, separator: Option<char>) -> io::Result<()> {
    if let Some(separator) = separator {
        out.write_all(record.key.unwrap_or_default())?;
        write!(out, "{separator}")?;
    }
    out.write_all(record.value.unwrap_or_default())?;
    writeln!(out)
}

fn to_json(partition: u32, offset: u64, record: &Record) -> serde_json::Value {
    let text = |bytes: Option<&[u8]>| bytes.map(output::bytes);
    let headers: Vec<_> = record.headers().map(|(name, value)| (name, text(value))).collect();
    serde_json::json!({
        "partition": partition, "offset": offset, "timestamp": record.timestamp_ms,
        "key": text(record.key), "value": text(record.value), "headers": headers,
    })
}
