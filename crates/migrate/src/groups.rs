//! Consumer groups: each shard has a tag of changes to those that it coordinates.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tagline_log::{Tag, format};

use crate::shard::Shard;

const SPACE: u32 = 1;

#[derive(Serialize, Deserialize)]
enum Change {
    Roster(String, Roster),
    Offsets(String, Vec<Committed>),
    Deleted(String),
}

#[derive(Serialize, Deserialize)]
struct Roster {
    generation: i32,
    protocol_type: String,
    protocol: String,
    leader: String,
    members: BTreeMap<String, Member>,
}

#[derive(Serialize, Deserialize)]
struct Member {
    instance: Option<String>,
    client_id: String,
    host: String,
    timeouts: [Duration; 2],
    protocols: Vec<(String, Bytes)>,
    assignment: Bytes,
}

#[derive(Serialize, Deserialize)]
struct Committed {
    partition: (String, i32),
    space: u32,
    offset: i64,
    #[serde(skip_deserializing)]
    batch_epoch: Option<i32>,
    metadata: String,
}

pub fn convert(shard: &mut Shard) -> Result<()> {
    let old = shard.format;
    shard.rewrite(Tag::local(shard.state.shard, SPACE, 0), |slice| {
        let (mut rest, mut changes) = (&slice.data[..], Vec::new());
        while !rest.is_empty() {
            format::append(&old.take::<Change>(&mut rest)?, &mut changes);
        }
        Ok(changes.into())
    })
}
