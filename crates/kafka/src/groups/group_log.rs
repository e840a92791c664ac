//! A shard's [`GroupStore`] in the log: a local tag of [`Change`]s, with one fenced writer.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_log::{
    Answer, Client, Cursor, Failure, Order, Position, Query, ReadError, ReadSpec, Record,
    RecordError, ShardId, Stamp, Start, Tag, Writer, WriterId, WriterSpec, format,
};

use super::group_store::Piece;
use super::{Change, GroupStore, Moment};

pub(super) const SPACE: u32 = 1;
const WRITER: WriterId = WriterId(101);

/// A record takes further changes until it has this size.
const RECORD_BYTES: usize = 512 << 10;
/// What a record costs the log besides its bytes.
const RECORD_OVERHEAD_BYTES: usize = 64;
/// A snapshot is due once the tag holds this much more than twice the last one.
const SLACK_BYTES: usize = 256 << 10;

/// Why a journal cannot be used any more.
#[derive(Debug, thiserror::Error)]
pub enum GroupLogError {
    /// The shard refused, or did not answer.
    #[error(transparent)]
    Log(#[from] Failure),
    /// Its tag could not be read.
    #[error(transparent)]
    Read(#[from] ReadError),
    /// A change is too large for a record.
    #[error(transparent)]
    Record(#[from] RecordError),
    /// It holds something that is no change.
    #[error("a change to a group cannot be decoded: {0}")]
    Format(#[from] format::DecodeError),
}

type RosterOffsets = BTreeMap<String, u64>;

pub struct GroupLog {
    client: Client,
    tag: Tag,
    writer: Writer,
    retained_bytes: usize,
    snapshot_bytes: usize,
    /// Of a snapshot that is partly saved: where it starts, and the group that comes next.
    unfinished: Option<(Position, String)>,
    /// The offset of the record with each group's last roster, as of the takeover.
    pub roster_offsets: RosterOffsets,
}

impl GroupLog {
    /// Ends all earlier coordinators of `shard`, and then reads all that they wrote.
    pub async fn take_over(
        client: Client,
        shard: ShardId,
        term: u64,
    ) -> Result<(Self, GroupStore), GroupLogError> {
        let tag = Tag::local(shard, SPACE, 0);
        let spec = WriterSpec { id: WRITER, home: shard, claim: term, reserved: true };
        let writer = client.writer(spec).await?;
        let (group_store, retained_bytes, roster_offsets) = match writer.fence().last {
            Some(last) => replay(&client, tag, Start::Earliest, last.stamp).await?,
            None => Default::default(),
        };
        Ok((
            Self {
                client,
                tag,
                writer,
                retained_bytes,
                snapshot_bytes: 0,
                unfinished: None,
                roster_offsets,
            },
            group_store,
        ))
    }

    pub fn instance(&self) -> u64 {
        self.writer.fence().instance
    }

    /// Saves changes in order, and gives the position of the first. Even with none, success
    /// proves that no other coordinator had taken over when this was called.
    pub async fn save(&mut self, changes: &[Change]) -> Result<Position, GroupLogError> {
        let mut records = vec![Vec::new()];
        for change in changes {
            let mut open = records.pop_if(|record| record.len() < RECORD_BYTES).unwrap_or_default();
            format::append(change, &mut open);
            records.push(open);
        }
        let mut appends = Vec::new();
        for data in records {
            self.retained_bytes += data.len() + RECORD_OVERHEAD_BYTES;
            appends.push(self.writer.append(Record::new().with(self.tag, data)).await?);
        }
        Ok(futures::future::try_join_all(appends).await?[0])
    }

    /// The offset to which a restore or a recovery has last made the shard jump. An unused tag begins there.
    pub async fn offset_floor(&self) -> Result<u64, GroupLogError> {
        let shard = self.tag.anchor();
        let mut unused =
            self.client.describe(shard, vec![Tag::local(shard, SPACE, Tag::MAX_INDEX)]).await?;
        Ok(unused.pop().ok_or(Failure::Unknown)?.end_offset())
    }

    /// What the shard's clocks read.
    pub async fn moment(&self) -> Result<Moment, GroupLogError> {
        let ask = |query| self.client.call(self.tag.anchor(), query);
        match futures::try_join!(ask(Query::Uptime), ask(Query::Time))? {
            (Answer::Uptime(uptime_ms), Answer::Time(logged_ms)) => Ok(Moment {
                uptime: Duration::from_millis(uptime_ms),
                logged: Duration::from_millis(logged_ms),
            }),
            _ => Err(Failure::Unknown.into()),
        }
    }

    pub fn wants_snapshot(&self) -> bool {
        self.unfinished.is_none() && self.retained_bytes > 2 * self.snapshot_bytes + SLACK_BYTES
    }

    /// The group with which a partly saved snapshot goes on.
    pub fn next_in_snapshot(&self) -> Option<&str> {
        self.unfinished.as_ref().map(|(_, group)| group.as_str())
    }

    /// Saves a piece of a snapshot. Only after the last does it trim what came before the first.
    pub async fn save_piece(&mut self, piece: Piece) -> Result<(), GroupLogError> {
        if self.unfinished.is_none() {
            (self.retained_bytes, self.snapshot_bytes) = (0, 0);
        }
        let before = self.retained_bytes;
        let position = self.save(&piece.changes).await?;
        self.snapshot_bytes += self.retained_bytes - before;
        let start = self.unfinished.take().map_or(position, |(start, _)| start);
        if let Some(next) = piece.next {
            self.unfinished = Some((start, next));
            return Ok(());
        }
        Ok(self.client.trim(self.tag, start.stamp.previous()).await?)
    }
}

/// Reads all that the coordinators of `shard` have saved so far, without disturbing the present one.
pub async fn read_committed(client: &Client, shard: ShardId) -> Result<GroupStore, GroupLogError> {
    let tag = Tag::local(shard, SPACE, 0);
    loop {
        let info = client.describe(shard, vec![tag]).await?.pop().ok_or(Failure::Unknown)?;
        let Some(last) = info.last else { return Ok(GroupStore::default()) };
        let from = Start::After(Cursor::after(Position { stamp: info.trimmed, shard }));
        match replay(client, tag, from, last.stamp).await {
            // A snapshot was finished meanwhile, and it ends after `last`.
            Err(GroupLogError::Read(ReadError::Trimmed(_))) => {}
            outcome => return outcome.map(|(store, ..)| store),
        }
    }
}

/// Applies the changes in a range of the log, and counts what they take there.
async fn replay(
    client: &Client,
    tag: Tag,
    from: Start,
    through: Stamp,
) -> Result<(GroupStore, usize, RosterOffsets), GroupLogError> {
    let (mut store, mut retained_bytes) = (GroupStore::default(), 0);
    let mut roster_offsets = RosterOffsets::new();
    let (through, order) = (Some(through), Order::Ahead);
    let mut reader = client.reader(ReadSpec { from, through, order, ..ReadSpec::new([tag]) });
    while let Some(batch) = reader.next().await? {
        for slice in batch.slices {
            retained_bytes += slice.data.len() + RECORD_OVERHEAD_BYTES;
            let mut rest = &slice.data[..];
            while !rest.is_empty() {
                let change;
                (change, rest) = format::take(rest)?;
                if let Change::Roster(group, _) = &change {
                    roster_offsets.insert(group.clone(), slice.mark.offset);
                }
                store.apply(change);
            }
        }
    }
    Ok((store, retained_bytes, roster_offsets))
}
