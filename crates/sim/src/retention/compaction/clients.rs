//! Those who write a compacted partition, read it from its beginning, and measure it.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tagline_batch::{Batch, BatchBuilder, Compression, Unpacker};
use tagline_compaction::{CatchUp, Error, Log, survey};
use tagline_log::{
    Answer, Command, HolderId, ProducerSequence, PublishItem, Query, ReadError, ReadSpec, Seek,
    ShardId, Slice, Stamp, Tag,
};

use super::check::{Evidence, Reading, Row};
use crate::clients::async_client::Link;
use crate::ms;

pub(super) const KEYS: u8 = 20;
pub(super) const VALUE_BYTES: usize = 300;

pub(super) type Notes = Rc<RefCell<Evidence>>;

/// Overwrites and deletes keys, of which a few are hot. Each batch is sent until it is acknowledged.
pub(super) async fn produce(link: Link, tag: Tag, seed: u64, end: Duration, notes: Notes) {
    let (mut rng, mut sequence) = (StdRng::seed_from_u64(seed), 0);
    while link.now() < end {
        let compression = [Compression::None, Compression::None, Compression::Lz4].choose(&mut rng);
        let (mut builder, mut data) =
            (BatchBuilder::new(*compression.expect("there are choices")), Vec::new());
        let rows = Vec::from_iter((0..rng.random_range(1..8)).map(|index| {
            let key = rng.random_range(0..KEYS).min(rng.random_range(0..KEYS));
            let value = rng.random_bool(0.9).then(|| rng.random::<[u8; VALUE_BYTES]>());
            let number = i64::from(sequence) + index as i64;
            builder.push(number, Some(&[key]), value.as_ref().map(|it| &it[..]));
            Row { offset: index, key, number, is_tombstone: value.is_none() }
        }));
        builder.finish(None, &mut data);
        let serial =
            ProducerSequence { source: tag.to_bits(), epoch: 0, first: sequence, owner: 0 };
        let item = PublishItem::new(tag, rows.len() as u32, Some(serial), data.into());
        let sent = link.now();
        let first = loop {
            match link.call(tag.anchor(), Command::Publish(vec![item.clone()]).into()).await {
                Ok(Answer::Published(fates)) if let [Ok(stored)] = fates[..] => {
                    break stored.offset;
                }
                _ => link.sleep(ms(20)).await,
            }
        };
        sequence += rows.len() as u32;
        let stored = rows.into_iter().map(|row| (Row { offset: first + row.offset, ..row }, sent));
        notes.borrow_mut().written.entry(tag).or_default().extend(stored);
        link.sleep(ms(rng.random_range(0..20))).await;
    }
}

/// Reads all partitions from their beginning to their present end, as a new job does. If `holds_on` has
/// any shards, it holds the partitions there meanwhile, as the reading with this `number`.
pub(super) async fn read(
    link: &Link,
    tags: &[Tag],
    (holds_on, number): (&[ShardId], usize),
    pause: Duration,
) -> Reading {
    for &shard in holds_on {
        let holds =
            Command::Hold(tags.iter().map(|&tag| (holder(number), tag, Stamp::ZERO)).collect());
        link.call(shard, holds.into()).await.expect("a hold is never refused");
    }
    let mut reading = Reading { was_held: !holds_on.is_empty(), ..Reading::default() };
    while let Err(error) = read_on(link, tags, pause, &mut reading).await {
        if !matches!(error, Error::Read(ReadError::Trimmed(_))) {
            reading.failure = Some(error);
            break;
        }
        reading.restarts += 1;
    }
    Reading { ended: link.now(), ..reading }
}

/// Each reading has its own, since a release that was sent twice may arrive after the next hold.
fn holder(reading: usize) -> HolderId {
    HolderId(1 << 32 | reading as u64)
}

/// Releases the holds of all readings up to the one with this `number`.
pub(super) async fn release(link: &Link, tags: &[Tag], shards: &[ShardId], number: usize) {
    for &shard in shards {
        let holds = (0..=number).flat_map(|it| tags.iter().map(move |&tag| (holder(it), tag)));
        let release = Command::Release(holds.collect());
        link.call(shard, release.into()).await.expect("a release is never refused");
    }
}

async fn read_on(
    link: &Link,
    tags: &[Tag],
    pause: Duration,
    reading: &mut Reading,
) -> Result<(), Error> {
    let (mut partitions, mut reads) = (Vec::new(), Vec::new());
    for &tag in tags {
        let info = survey(link, tag).await?;
        reading.ends.insert(tag, info.last.map_or(0, |it| it.end_offset()));
        partitions.push((info, reading.reached.get(&tag).copied()));
    }
    let through = partitions.iter().map(|it| it.0.last.unwrap_or_default().stamp).max();
    let mut catch_up = CatchUp::new(
        ReadSpec { through, window_bytes: 2000, ..ReadSpec::new(tags.to_vec()) },
        &partitions,
    );
    for spec in catch_up.reads() {
        reads.push(link.open(spec).await);
    }
    loop {
        while let Some(awaited) = catch_up.awaited() {
            catch_up.handle_batch(awaited, reads[awaited].next().await?)?;
        }
        let slices = catch_up.take();
        if slices.is_empty() {
            break;
        }
        note(&slices, reading)?;
        link.sleep(pause).await;
    }
    let rest = link.open(ReadSpec { window_bytes: 1 << 20, ..catch_up.rest() }).await;
    loop {
        let batch = rest.next().await?;
        note(&batch.slices, reading)?;
        if batch.ended {
            return Ok(());
        }
    }
}

fn note(slices: &[Slice], reading: &mut Reading) -> Result<(), Error> {
    let mut unpacker = Unpacker::new();
    for slice @ &Slice { tag, mark, .. } in slices {
        if reading.restarts > 0 && reading.reached.get(&tag) >= Some(&mark.end_offset()) {
            continue;
        }
        assert!(reading.last <= Some(slice.position()), "survivors came out of the log's order");
        reading.last = Some(slice.position());
        reading.reached.insert(tag, mark.end_offset());
        for record in unpacker.records(Batch::parse(&slice.data)?)? {
            let record = record?;
            reading.rows.entry(tag).or_default().push(Row {
                offset: mark.offset + u64::from(record.index),
                key: record.key.expect("each has a key")[0],
                number: record.timestamp_ms,
                is_tombstone: record.value.is_none(),
            });
        }
    }
    Ok(())
}

/// What these shards retain of all the tags in a space.
pub(super) async fn retained_bytes(link: &Link, shards: &[ShardId], space: u32) -> u64 {
    let mut bytes = 0;
    for &shard in shards {
        let Ok(Answer::Tags(infos)) = link.call(shard, Query::List.into()).await else {
            return u64::MAX;
        };
        for info in infos.iter().filter(|it| it.tag.space() == space) {
            let first =
                link.call(shard, Query::Seek(info.tag, Seek::Stamp(Stamp::ZERO)).into()).await;
            let Ok(Answer::Found(first)) = first else { return u64::MAX };
            bytes += first.map_or(0, |it| info.total_bytes.saturating_sub(it.bytes_before));
        }
    }
    bytes
}
