//! `tally`: counts the records of each key, and overwrites a block of that key's state every time.
//!
//! It is the hard case for recovery, whose state never expires and whose changelog grows fast, so
//! it is built in for `tagline bench recovery`. Each record of `touches` gives one of `tallies`,
//! `{"key", "count", "intact"}`, in the partition of the same number. There is no shuffle.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tagline_stream::{Decoded, Definition, Job, Message, Out, Sink, Source};

pub const TALLY: Definition = Definition::new("tally", tally);

#[derive(Default, Serialize, Deserialize)]
struct Block {
    count: u64,
    /// The low byte of `count`, over and over.
    filler: Bytes,
}

#[derive(Serialize)]
struct Tally {
    key: String,
    count: u64,
    /// Whether the block was as the key's last record had left it.
    intact: bool,
}

fn key(message: &Message<'_>) -> Result<Decoded<String>, String> {
    let key = String::from_utf8_lossy(message.key.unwrap_or_default());
    Ok(Decoded::Event(key.into_owned(), message.logged))
}

fn tally(job: &mut Job) {
    let bytes = job.param::<u16>("block-bytes", 1000).into();
    let touch = move |block: &mut Block, key, out: &mut Out<'_, Tally>| {
        let is_whole = block.count == 0 || block.filler.len() == bytes;
        let intact = is_whole && block.filler.iter().all(|&byte| byte == block.count as u8);
        block.count += 1;
        block.filler = vec![block.count as u8; bytes].into();
        out.emit(Tally { key, count: block.count, intact });
    };
    job.name_stages(["tally"]);
    job.read(Source::new("touches", key))
        .key_by(String::clone)
        .already_partitioned()
        .scan("blocks", touch)
        .write(Sink::json("tallies").keyed_by(|tally: &Tally| tally.key.clone()));
}
