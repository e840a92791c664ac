//! A barrier tag in a read that runs ahead, which is how a task learns that no forwarded event is missing.

use tagline_log::{Order, ReadSpec, ShardId, Tag};
use tagline_sim::{Shape, ms};

use crate::harness::{HOME, NODES, Stage};

/// Node 2 leads it.
const SECOND: ShardId = ShardId(1);
const EVENTS: Tag = Tag::shared(SECOND, 101, 0);
const BARRIERS: Tag = Tag::shared(SECOND, 101, 1);

#[test]
fn a_slice_of_the_barrier_tag_waits_for_every_shard_and_no_other_slice_does() {
    let mut stage = Stage::new(Shape { nodes: 3, shards: 3, replicas: 3 }, None);
    let (far, near, reader) = (stage.writer(HOME), stage.writer(SECOND), stage.user());
    let (order, barrier_tag) = (Order::Ahead, Some(BARRIERS));
    let spec = ReadSpec { order, barrier_tag, ..ReadSpec::new([EVENTS, BARRIERS]) };
    let read = stage.client(reader).read(spec);

    stage.cut(NODES[0], reader);
    let delayed = stage.save(far, EVENTS);
    stage.run_for(ms(1000));
    let prompt = stage.save(near, EVENTS);
    stage.wait_for("the event that overtakes", |it| it.seen(read) == [prompt]);
    let barrier = stage.save(near, BARRIERS);
    assert!(delayed < barrier);
    stage.run_for(ms(1000));
    assert_eq!(stage.seen(read), [prompt]);

    stage.heal();
    stage.wait_for("the barrier", |it| it.seen(read) == [prompt, delayed, barrier]);
    stage.cut(NODES[0], reader);
    let later = stage.save(near, EVENTS);
    stage.wait_for("the read to run ahead again", |it| it.seen(read).last() == Some(&later));
}
