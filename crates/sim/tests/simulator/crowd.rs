//! What keeps a large cluster's messages in step with its size. `simulate --crowd` runs larger ones.

use tagline_log::{ShardId, Tag};
use tagline_sim::{Crowd, Program, Shape, ms};

use crate::stage::{HOME, NODES, Stage};

#[test]
fn no_process_needs_to_grow_faster_than_the_cluster() {
    // Three log nodes and twelve shards, and twice that.
    let [small, large] = [187, 374].map(|workers| Crowd { workers, seed: 1 }.run().unwrap());

    assert!(large.start < ms(10_000) && large.recovery < ms(10_000), "{large}");
    for (kind, less) in &small.most {
        let more = large.most[kind];
        let is_in_step = more.connections <= 2 * less.connections
            && more.messages <= 2 * less.messages
            && more.bytes <= 2 * less.bytes;
        assert!(is_in_step, "{kind} grew too fast\n{small}{large}");
    }
}

#[test]
fn a_new_writer_needs_nothing_from_the_anchor_of_a_tag_that_its_shard_has_joined() {
    let mut stage = Stage::new(Shape { nodes: 2, shards: 2, replicas: 1 }, None);
    let (shared, guest) = (Tag::shared(HOME, 101, 0), ShardId(1));
    let [first, second] = [(); 2].map(|()| stage.writer(guest));
    stage.save(first, shared);

    stage.cut(second.user, NODES[0]);
    stage.client(second.user).session().join(guest, [shared]);
    stage.save(second, shared);
    stage.heal();
    stage.finish();
}
