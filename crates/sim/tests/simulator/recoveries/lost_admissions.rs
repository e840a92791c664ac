//! A recovered anchor leads readers to every shard that writes its shared tags.

use tagline_log::{ReadSpec, ShardId, Tag};
use tagline_sim::{Shape, Stop, ms};

use crate::harness::{HOME, Stage};

const SHUFFLE: Tag = Tag::shared(HOME, 101, 0);

#[test]
fn readers_find_a_guest_whose_admission_the_anchor_has_lost() {
    let mut stage = Stage::new(Shape { nodes: 6, shards: 4, replicas: 3 }, None);
    let (shards, guest) = (stage.topology().shards.clone(), ShardId(3));
    let [first, second, laggard] = shards[&HOME].replicas[..] else { panic!("{shards:?}") };
    assert!(shards[&guest].holders().all(|node| node != first && node != second));
    stage.run_for(ms(500));
    stage.stop(laggard, Stop::PowerCut);
    let writer = stage.writer(guest);
    let before = stage.save(writer, SHUFFLE);

    [first, second].into_iter().for_each(|node| stage.stop(node, Stop::PowerCut));
    stage.start(laggard).unwrap();
    stage.recover();
    let (after, read) = (stage.save(writer, SHUFFLE), stage.read(ReadSpec::new([SHUFFLE])));
    stage.run_for(ms(3000));
    assert_eq!(stage.seen(read), [before, after]);
}
