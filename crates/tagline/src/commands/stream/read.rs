//! `tagline stream read`: a stream's records, in the order of the log across its partitions.

use std::io::{self, BufWriter, Write};

use anyhow::bail;
use tagline_batch::{Batch, Record, Unpacker};
use tagline_control::Stream;
use tagline_log::{Client, Cursor, Position, ReadSpec, Seek, ShardId, Stamp, Start, Tag, TagInfo};

#[derive(clap::Args)]
pub struct Args {
    pub name: String,
    /// Only this partition
    #[arg(long, short, value_name = "N")]
    partition: Option<u32>,
    /// Start at this offset of the partition [default: the oldest that is kept]
    #[arg(long, short, requires = "partition", value_name = "N")]
    offset: Option<u64>,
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
}

pub async fn run(client: &Client, stream: &Stream, args: Args, json: bool) -> anyhow::Result<()> {
    let tags = match args.partition {
        Some(partition) => vec![super::partition_tag(stream, partition)?],
        None => stream.tags().collect(),
    };
    let infos = client.survey(&tags).await?;
    let mut spec = ReadSpec::new(tags);
    if args.new {
        spec.from = Start::After(after_all(client, &spec.tags).await?);
    } else if let Some(offset) = args.offset {
        spec.from = Start::After(before_offset(client, &infos[0], offset).await?);
    }
    if !args.follow && !args.new {
        spec.through = infos.iter().map(last_stamp).max();
    }

    let (mut reader, mut unpacker) = (client.reader(spec), Unpacker::new());
    let mut out = BufWriter::new(io::stdout());
    let mut left = args.limit.unwrap_or(usize::MAX);
    while left > 0
        && let Some(batch) = reader.next().await?
    {
        for slice in &batch.slices {
            let skipped = args.offset.unwrap_or(0).saturating_sub(slice.mark.offset) as usize;
            for record in unpacker.records(Batch::parse(&slice.data)?)?.skip(skipped).take(left) {
                let record = record?;
                let offset = slice.mark.offset + u64::from(record.index);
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

fn last_stamp(info: &TagInfo) -> Stamp {
    info.last.unwrap_or_default().stamp.max(info.trimmed)
}

async fn after_all(client: &Client, tags: &[Tag]) -> anyhow::Result<Cursor> {
    let mut cursor = Cursor::default();
    for (shard, info) in client.trace(tags).await?.into_iter().flatten() {
        cursor.advance(Position { stamp: last_stamp(&info), shard });
    }
    Ok(cursor)
}

async fn before_offset(client: &Client, info: &TagInfo, offset: u64) -> anyhow::Result<Cursor> {
    let (shard, end) = (info.tag.anchor(), info.end_offset());
    let stamp = match client.seek(shard, info.tag, Seek::Offset(offset)).await? {
        Some(mark) if mark.offset <= offset => mark.stamp.previous(),
        None if offset == end => last_stamp(info),
        _ => bail!("offset {offset} is out of range; `tagline stream describe` shows what is kept"),
    };
    Ok(Cursor::after(Position { stamp, shard: ShardId::MAX }))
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
    let text = |bytes: Option<&[u8]>| bytes.map(|it| String::from_utf8_lossy(it).into_owned());
    let headers: Vec<_> = record.headers().map(|(name, value)| (name, text(value))).collect();
    serde_json::json!({
        "partition": partition, "offset": offset, "timestamp": record.timestamp_ms,
        "key": text(record.key), "value": text(record.value), "headers": headers,
    })
}
