//! Skipped offsets.

use super::*;
use crate::{MAX_OFFSET_FLOOR, OffsetGaps};

fn gaps(ranges: &[(u64, u64)]) -> OffsetGaps {
    let mut gaps = OffsetGaps::default();
    ranges.iter().for_each(|&(start, end)| gaps.add(start..end));
    gaps
}

#[test]
fn every_local_tag_goes_on_at_the_floor_and_a_repeated_or_lower_floor_changes_nothing() {
    let (mut shard, unwritten, shared) =
        (Shard::new(), Tag::local(HERE, 101, 0), Tag::shared(HERE, 102, 0));
    assert_eq!(shard.publish(0, 0, 5), Ok(0));
    shard.run(Command::SkipOffsets(1000)).unwrap();
    let info = shard.state.tags.describe(LOCAL, HERE);
    assert_eq!((info.end_offset(), info.total_count()), (1000, 5));
    assert_eq!(shard.publish(0, 0, 5), Ok(0), "a retry keeps its offset");
    assert_eq!(shard.publish(0, 5, 2), Ok(1000));
    for floor in [1000, 3] {
        shard.run(Command::SkipOffsets(floor)).unwrap();
    }
    shard.fence(0, 1).unwrap();
    shard.append(1, 1, &[LOCAL, unwritten, shared]).unwrap();
    let offsets = Vec::from_iter(shard.stored[2..].iter().map(|(tag, mark)| (*tag, mark.offset)));
    assert_eq!(offsets, [(LOCAL, 1002), (unwritten, 1000), (shared, 0)]);
    assert_eq!(shard.state.tags.gaps(LOCAL, HERE), gaps(&[(5, 1000)]));
    assert!(shard.state.is_sound(HERE));
    assert!(shard.run(Command::SkipOffsets(MAX_OFFSET_FLOOR + 1)).is_err());
}

#[test]
fn a_tag_takes_its_gap_along_to_a_shard_that_has_skipped_nothing() {
    let there = ShardId(2);
    let (mut old, mut new) = (Shard::new(), Shard::new());
    new.state = ShardState::new(there, &[NodeId(1)]);
    old.publish(0, 0, 5).unwrap();
    old.run(Command::SkipOffsets(1000)).unwrap();
    let what = Move { number: 1, from: HERE, to: there, writers: vec![], tags: vec![LOCAL] };
    new.run(Command::Expect(what.clone())).unwrap();
    let Ok(Answer::Sealed(handover)) = old.run(Command::Seal(what)) else { panic!("not sealed") };
    new.run(Command::Adopt(handover)).unwrap();
    assert_eq!(new.publish(0, 5, 1), Ok(1000));
    old.run(Command::SkipOffsets(2000)).unwrap();
    assert_eq!(old.state.tags.gaps(LOCAL, HERE), gaps(&[(5, 1000)]), "it has left");
    assert_eq!(new.state.tags.gaps(LOCAL, there), gaps(&[(5, 1000)]));
}
