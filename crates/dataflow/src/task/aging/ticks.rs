//! The ticks that a task of the first stage has read.
//!
//! Each feed of partitions also has the ticks of the shards on which those live. Whatever is read next
//! was logged no later than the furthest tick allows, and all that the slowest feed's tick counts has
//! been read.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tagline_log::{ShardId, Slice, Stamp, Tag};
use tagline_metadata::ticker::Reading;
use tagline_metadata::{RoomNotice, TickNote};
use tagline_state::encoding::{DecodeError, take};
use tagline_state::{Age, Time};

use crate::graph::InputGroup;
use crate::task::inputs::Inputs;

/// How far a tick says that the clock has come, and its stamp.
type Passed = (Time, Stamp);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Ticks {
    /// The greatest [`Reading::bound_ms`].
    pub bound: Time,
    /// Each feed's last tick from each shard. In an ordered feed a tick follows all records before it, and in
    /// any other only those of its own shard.
    last: BTreeMap<InputGroup, BTreeMap<ShardId, Passed>>,
}

/// What a tick says.
pub(in crate::task) fn read_tick(tick: &Slice) -> Result<(Reading, TickNote), DecodeError> {
    Reading::decode(&tick.data).ok_or(DecodeError)
}

impl Ticks {
    /// Gives the tick's notice of a shortage, and whether the feed has yet to have that from another shard.
    pub fn take(
        &mut self,
        feed: InputGroup,
        tick: &Slice,
    ) -> Result<Option<(RoomNotice, bool)>, DecodeError> {
        let (Reading { passed_ms, bound_ms }, TickNote { shortage: notice, .. }) = read_tick(tick)?;
        let mut earlier = self.last.get(&feed).into_iter().flat_map(BTreeMap::values);
        let is_new = notice.as_ref().is_some_and(|it| earlier.all(|&(_, stamp)| stamp <= it.after));
        let time = |ms| Time::try_from(ms).map_err(|_| DecodeError);
        let last = self.last.entry(feed).or_default().entry(tick.shard).or_default();
        *last = (last.0.max(time(passed_ms)?), last.1.max(tick.mark.stamp));
        // On a full disk the clock stands still. What comes next must yet be younger than what may now be dropped.
        self.bound = self.bound.saturating_add(is_new.into()).max(time(bound_ms)?);
        Ok(notice.map(|it| (it, is_new)))
    }

    pub fn raise_bound(&mut self, tick: &Slice) -> Result<(), DecodeError> {
        let Reading { bound_ms, .. } = take(&mut &tick.data[..])?;
        self.bound = self.bound.max(Time::try_from(bound_ms).map_err(|_| DecodeError)?);
        Ok(())
    }

    /// A task that has no partition holds nobody back.
    pub fn age(&self, inputs: &Inputs) -> Age {
        Age { logged: self.bound, settled: self.slowest(inputs).map_or(Time::MAX, |it| it.0) }
    }

    /// The stamp of the last tick that any feed has had.
    pub fn last_stamp(&self) -> Stamp {
        self.last.values().flat_map(BTreeMap::values).map(|it| it.1).max().unwrap_or_default()
    }

    /// The stamp above which ticks are still needed, for each shard that may have some for the task.
    pub fn holds(&self, inputs: &Inputs) -> Vec<(ShardId, Stamp)> {
        let mut shards = BTreeSet::from_iter(inputs.partitions().map(|(tag, _)| tag.anchor()));
        shards.extend(self.last.values().flat_map(BTreeMap::keys));
        let (_, stamp) = self.slowest(inputs).unwrap_or_default();
        shards.into_iter().map(|shard| (shard, stamp)).collect()
    }

    /// The last tick that every partition has been read up to.
    fn slowest(&self, inputs: &Inputs) -> Option<Passed> {
        inputs.partitions().map(|(tag, feed)| self.passed(inputs, tag, feed)).min()
    }

    /// The last tick that one partition has been read up to.
    fn passed(&self, inputs: &Inputs, partition: Tag, feed: InputGroup) -> Passed {
        let last = self.last.get(&feed).and_then(|last| match feed.is_ordered() {
            true => last.values().max(),
            false => last.get(&home(inputs, partition)),
        });
        last.copied().unwrap_or_default()
    }

    /// The ticks of a task that has taken its partitions from tasks with these ticks and inputs.
    pub fn inherit(inputs: &Inputs, parents: &[(Self, &Inputs)]) -> Self {
        let bound = parents.iter().map(|(ticks, _)| ticks.bound).max().unwrap_or_default();
        let passed = inputs.partitions().flat_map(|(tag, feed)| {
            let readers = parents.iter().filter(move |(_, inputs)| inputs.roles.contains_key(&tag));
            readers.map(move |(ticks, inputs)| ticks.passed(inputs, tag, feed))
        });
        let (slowest, mut ticks) =
            (passed.min().unwrap_or_default(), Self { bound, ..Self::default() });
        for (tag, feed) in inputs.partitions() {
            ticks.last.entry(feed).or_default().insert(home(inputs, tag), slowest);
        }
        ticks
    }
}

/// The shard on which a partition was last read.
fn home(inputs: &Inputs, partition: Tag) -> ShardId {
    inputs.furthest(partition).map_or(partition.anchor(), |(_, home)| home)
}
