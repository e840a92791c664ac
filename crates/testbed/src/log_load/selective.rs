//! Does a read cost what is read, or what the log holds?
//!
//! One tag is written alone. A second gets as many records, each among a thousand of other tags.
//! Both are then read from the start.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::BytesMut;
use serde::Serialize;
use tagline_log::{Client, ReadSpec, Record, Tag, WriterId, WriterSpec};

use super::{Label, Target, block_on};

const ONE_IN: u32 = 1000;
const RECORD_BYTES: usize = 100;
const UNSETTLED_RECORDS: usize = 50_000;

/// The time to read the same number of records from a tag that is alone and from one that is not.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Selectivity {
    pub log_bytes: u64,
    pub records_read: u32,
    pub alone_ms: f64,
    /// Straight after writing.
    pub scattered_ms: f64,
    /// After the nodes have had the time that was asked for to group slices by tag.
    pub settled_ms: f64,
}

impl Target {
    pub fn measure_selectivity(&self, log_bytes: u64, settle: Duration) -> Result<Selectivity> {
        let home = self.home(0);
        let mut tags = self.fresh_tags((ONE_IN as usize + 1) * self.shards.len(), false);
        tags.retain(|tag| tag.anchor() == home);
        let (alone, mixed) = (tags[0], &tags[1..]);
        let records_read = (log_bytes / RECORD_BYTES as u64 / u64::from(ONE_IN)) as u32;
        block_on(async {
            let client = self.client();
            fill(&client, &[alone], records_read).await?;
            let alone_ms = time_read(&client, alone, records_read).await?;
            fill(&client, mixed, records_read).await?;
            let scattered_ms = time_read(&client, mixed[1], records_read).await?;
            tokio::time::sleep(settle).await;
            let settled_ms = time_read(&client, mixed[2], records_read).await?;
            self.discard(&tags).await?;
            Ok(Selectivity { log_bytes, records_read, alone_ms, scattered_ms, settled_ms })
        })
    }
}

/// Gives each of `tags` so many records, taking the tags in turn.
async fn fill(client: &Client, tags: &[Tag], records: u32) -> Result<()> {
    let id = WriterId(rand::random::<u64>() | 1 << 63);
    let writer =
        client.writer(WriterSpec { id, home: tags[0].anchor(), claim: 0, reserved: false }).await?;
    let (mut unsettled, mut buffer) = (VecDeque::new(), BytesMut::new());
    for number in 0..records {
        buffer.reserve(tags.len() * RECORD_BYTES);
        for tag in tags {
            Label { writer: tag.index(), number, due: Duration::ZERO }
                .write(RECORD_BYTES, &mut buffer);
            unsettled.push_back(writer.append(Record::new().with(*tag, buffer.split())).await?);
        }
        let keep = if number + 1 < records { UNSETTLED_RECORDS } else { 0 };
        for appended in unsettled.drain(..unsettled.len().saturating_sub(keep)) {
            appended.await?;
        }
    }
    Ok(())
}

async fn time_read(client: &Client, tag: Tag, records: u32) -> Result<f64> {
    let (started, mut reader, mut number) =
        (Instant::now(), client.reader(ReadSpec::new([tag])), 0);
    while number < records {
        for slice in reader.next().await?.into_iter().flat_map(|batch| batch.slices) {
            let expected = Label { writer: tag.index(), number, due: Duration::ZERO };
            ensure!(
                Label::read(&slice.data) == Some(expected),
                "record {number} of tag {tag} is wrong"
            );
            number += 1;
        }
    }
    Ok(started.elapsed().as_secs_f64() * 1e3)
}
