//! Records that a task of format 18 has passed in its feed without processing them.
//!
//! That format could leave a partition that was far ahead of its partner in the log. A task that inherits
//! such a backlog reads its feed again from there, and passes over what it has had of the other tags.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tagline_log::{Stamp, Tag};
use tagline_state::Time;

use super::inputs::Inputs;
use crate::graph::InputGroup;

#[derive(Serialize, Deserialize)]
pub(super) struct Backlog {
    offsets: Range<u64>,
    /// What was known of their event times.
    _times: (Time, Vec<(Time, u64)>),
}

impl Inputs {
    /// The stamp of the last slice before the feed's backlogs, if it has any left.
    pub fn backlog_start(&self, feed: InputGroup) -> Option<Stamp> {
        let mut starts = Vec::new();
        self.backlogs.for_each(|tag: Tag, backlog| {
            let reached = self.furthest(tag).filter(|(it, _)| it.offset < backlog.offsets.end);
            starts.extend(reached.filter(|_| self.is_in(tag, feed)).map(|(it, _)| it.stamp));
        });
        starts.into_iter().min()
    }
}

#[cfg(test)]
mod tests {
    use tagline_log::ShardId;

    use super::super::inputs::{Input, InputPosition};
    use super::*;

    #[test]
    fn a_feed_is_read_and_held_from_its_backlog_until_that_has_been_processed() {
        let (shard, mut inputs) = (ShardId(1), Inputs::new());
        let [waiting, other] = [1, 2].map(|space| Tag::local(shard, space, 0));
        let reach = |inputs: &mut Inputs, tag, offset, stamp| {
            inputs.add(tag, InputGroup::Ordered, Input::Source { lane: 0, inlet: 0 });
            let reached =
                InputPosition { offset, stamp: Stamp(stamp), watermark: None, uncapped: None };
            inputs.reached.insert(&(tag, shard), reached);
            inputs.cursor(InputGroup::Ordered).on(shard)
        };
        inputs.backlogs.insert(&waiting, Backlog { offsets: 5..9, _times: Default::default() });
        assert_eq!(reach(&mut inputs, waiting, 5, 100), Stamp(99));
        assert_eq!(reach(&mut inputs, other, 70, 900), Stamp(99));
        assert_eq!(reach(&mut inputs, waiting, 8, 300), Stamp(299));
        assert_eq!(reach(&mut inputs, waiting, 9, 400), Stamp(899));
    }
}
