//! `tagline stream write`: an idempotent producer, in a page.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, bail, ensure};
use futures::future::try_join_all;
use tagline_batch::{Batch, BatchBuilder};
use tagline_kafka::{FIRST_SOURCE, MAX_BATCH_BYTES};
use tagline_log::{
    Answer, Client, Command, ProducerBatch, ProducerSequence, PublishItem, Refusal, Tag,
};
use tagline_metadata::Stream;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader, Stdin};

use super::backlog::Backlog;

/// How much is gathered before it is sent, unless the input pauses first.
const ROUND_BYTES: usize = 256 << 10;
const MAX_LINE_BYTES: usize = MAX_BATCH_BYTES - 2 * ROUND_BYTES;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

#[derive(clap::Args)]
pub struct Args {
    pub name: String,
    /// The records [default: the lines of standard input that are not blank]
    records: Vec<String>,
    /// Every record's key
    #[arg(long, short)]
    key: Option<String>,
    /// Take each record's key from what comes before this character
    #[arg(long, short = 'K', conflicts_with = "key", value_name = "CHAR")]
    key_separator: Option<char>,
    /// Write an empty value as null, which deletes its key from a compacted stream
    #[arg(long, short = 'Z')]
    tombstones: bool,
    /// Where the records go [default: by key, as the Java client chooses; else any one]
    #[arg(long, short, value_name = "N")]
    pub partition: Option<u32>,
}

pub async fn run(
    client: &Client,
    stream: &Stream,
    is_input: bool,
    backlog: &Cell<Backlog>,
    args: Args,
) -> anyhow::Result<()> {
    ensure!(
        stream.owner.is_none(),
        "{} is the output of a job, and only that writes it",
        args.name
    );
    ensure!(args.key_separator.is_none_or(|it| it.is_ascii()), "the separator must be ASCII");
    let mut producer = Producer {
        source: rand::random_range(..FIRST_SOURCE),
        keyless_partition: rand::random_range(0..stream.partitions()),
        partitions: BTreeMap::new(),
        gathered_bytes: 0,
        count: 0,
        is_input,
    };
    if args.records.is_empty() {
        let mut input = BufReader::with_capacity(ROUND_BYTES, tokio::io::stdin());
        let mut line = Vec::new();
        while read_line(&mut input, &mut line, backlog).await? {
            // Files that were joined have a mark at the start of each.
            let text = line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&line);
            let record = text.strip_suffix(b"\r\n").or(text.strip_suffix(b"\n")).unwrap_or(text);
            let deletes_key = args.tombstones && args.key.is_some() && record.is_empty();
            if deletes_key || !record.trim_ascii().is_empty() {
                producer.gather(client, stream, &args, record).await?;
            }
            line.clear();
            if !input.buffer().contains(&b'\n') {
                producer.send(client).await?;
            }
        }
    }
    backlog.update(|it| it.after_read(Instant::now(), Duration::ZERO, 0));
    for record in &args.records {
        producer.gather(client, stream, &args, record.as_bytes()).await?;
    }
    producer.send(client).await
}

/// Reads a line, or enough of it to show that it is too long. False at the end of the input.
async fn read_line(
    input: &mut BufReader<Stdin>,
    line: &mut Vec<u8>,
    backlog: &Cell<Backlog>,
) -> std::io::Result<bool> {
    let limit = BYTE_ORDER_MARK.len() + MAX_LINE_BYTES + b"\r\n".len();
    while line.len() < limit && !line.ends_with(b"\n") {
        if input.buffer().is_empty() {
            let start = Instant::now();
            backlog.update(|it| it.after_save(start));
            let bytes = input.fill_buf().await?.len();
            backlog.update(|it| it.after_read(Instant::now(), start.elapsed(), bytes));
            if bytes == 0 {
                break;
            }
        }
        let buffered = input.buffer().len().min(limit - line.len());
        input.take(buffered as u64).read_until(b'\n', line).await?;
    }
    Ok(!line.is_empty())
}

struct Producer {
    source: u64,
    keyless_partition: u32,
    /// The records that wait for each partition, and the epoch and number of the first of them.
    partitions: BTreeMap<Tag, (BatchBuilder, (u16, u32))>,
    gathered_bytes: usize,
    /// How many records have been gathered in all.
    count: u64,
    /// Whether a job reads the stream.
    is_input: bool,
}

impl Producer {
    /// Adds a record. What was gathered is sent first, if the round or the record's batch is full.
    async fn gather(
        &mut self,
        client: &Client,
        stream: &Stream,
        args: &Args,
        line: &[u8],
    ) -> anyhow::Result<()> {
        let split = args.key_separator.and_then(|it| line.iter().position(|&b| b == it as u8));
        let (key, value) = match split {
            Some(at) => (Some(&line[..at]), &line[at + 1..]),
            None => (args.key.as_deref().map(str::as_bytes), line),
        };
        let hash = |key| murmur2::murmur2(key, murmur2::KAFKA_SEED) & i32::MAX as u32;
        let partition = args.partition.or(key.map(|key| hash(key) % stream.partitions()));
        let tag = super::partition_tag(stream, partition.unwrap_or(self.keyless_partition))?;
        // The header, which this counts again, is more than a later place in a batch adds.
        let alone = size_alone(key, value);
        let limit = stream.max_batch_bytes.map_or(MAX_BATCH_BYTES, |it| it as usize);
        let waiting = self.partitions.get(&tag).map_or(0, |it| it.0.size());
        let is_too_long = line.len() > MAX_LINE_BYTES;
        let lacks_key = key.is_none() && stream.cleanup.compacts();
        if is_too_long || lacks_key || waiting + alone > limit || self.gathered_bytes >= ROUND_BYTES
        {
            self.send(client).await?;
        }
        self.count += 1;
        let stopped =
            |why| format!("record {} and all after it were not written: {why}", self.count);
        if is_too_long {
            bail!(stopped(format!("a record may take at most {MAX_LINE_BYTES} bytes")));
        } else if lacks_key {
            bail!(stopped(
                "each record of a compacted stream needs a key; see --key and -K".into()
            ));
        } else if alone > limit {
            bail!(stopped(format!("it takes {alone} bytes, and max.message.bytes is {limit}")));
        }
        let (builder, _) = self.partitions.entry(tag).or_default();
        let before = builder.size();
        builder.push(
            now_ms() as i64,
            key,
            Some(value).filter(|it| !(args.tombstones && it.is_empty())),
        );
        self.gathered_bytes += builder.size() - before;
        Ok(())
    }

    /// Saves what was gathered. The client retries across leader changes, which serials make safe.
    async fn send(&mut self, client: &Client) -> anyhow::Result<()> {
        let mut calls = Vec::new();
        for (&tag, (builder, next)) in self.partitions.iter_mut().filter(|it| !it.1.0.is_empty()) {
            let (count, mut data) = (builder.count(), Vec::new());
            builder.finish(None, &mut data);
            let time_ms = Batch::parse(&data)?.max_timestamp_ms() as u64;
            let item = PublishItem {
                time_ms,
                is_input: self.is_input,
                ..PublishItem::new(tag, count, None, data.into())
            };
            calls.push(publish(client, item, self.source, next));
        }
        self.gathered_bytes = 0;
        let stopped = "the records from here on may not have been written";
        try_join_all(calls).await.context(stopped).map(drop)
    }
}

/// Saves an item under the next numbers, or under a new epoch if the shard has forgotten the source.
async fn publish(
    client: &Client,
    mut item: PublishItem,
    source: u64,
    (epoch, first): &mut (u16, u32),
) -> anyhow::Result<()> {
    loop {
        let serial = ProducerSequence { source, epoch: *epoch, first: *first, owner: 0 };
        item.parts = vec![ProducerBatch::new(serial, item.count)];
        let answer = client.call(item.tag.anchor(), Command::Publish(vec![item.clone()])).await?;
        let Answer::Published(fates) = answer else { bail!("the shard gave another answer") };
        match fates[..] {
            [Ok(_) | Err(Refusal::AlreadyStored)] => break,
            [Err(Refusal::UnknownProducer)] => (*epoch, *first) = (epoch.wrapping_add(1), 0),
            [Err(refusal)] => bail!(refusal),
            _ => bail!("the shard gave another answer"),
        }
    }
    *first = (*first + item.count) & i32::MAX as u32;
    Ok(())
}

/// The size of a batch that has only this record.
fn size_alone(key: Option<&[u8]>, value: &[u8]) -> usize {
    let mut batch = BatchBuilder::default();
    batch.push(0, key, Some(value));
    batch.size()
}

fn now_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}
