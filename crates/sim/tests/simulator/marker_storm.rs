//! Readers of shared tags that are behind catch up together, and each gets its own slices once.

use tagline_log::{Order, ReadSpec, Tag};
use tagline_sim::{ReadId, Shape, World, ms};

use crate::harness::{HOME, NODES, Stage};

const TAGS: u32 = 200;
const MARKERS: u32 = 100;
const SLICES: usize = 20;

fn tag(index: u32) -> Tag {
    Tag::shared(HOME, 100, index % TAGS)
}

/// A log of markers with a few bytes for each of twenty tags, on a disk that takes 100 ms for a read.
fn storm() -> Stage {
    let mut stage = Stage::around(World::full_size(Shape { nodes: 3, shards: 1, replicas: 3 }, 1));
    stage.run_for(ms(5000));
    let writer = stage.writer(HOME);
    for marker in 0..MARKERS {
        let slices = Vec::from_iter((0..SLICES as u32).map(|nth| (tag(marker + 10 * nth), 1, 40)));
        stage.client(writer.user).append(writer.instance, &slices);
        stage.run_for(ms(2));
    }
    stage.run_for(ms(500));
    stage.slow_reads(NODES[0], ms(100));
    stage
}

fn read_all(stage: &mut Stage, specs: impl Iterator<Item = ReadSpec>) -> Vec<ReadId> {
    let user = stage.user();
    specs.map(|spec| stage.client(user).read(ReadSpec { order: Order::Ahead, ..spec })).collect()
}

fn count_seen(stage: &Stage, reads: &[ReadId]) -> usize {
    reads.iter().map(|&read| stage.seen(read).len()).sum()
}

#[test]
fn two_hundred_readers_that_are_behind_catch_up_in_a_few_reads_of_the_store() {
    let mut stage = storm();
    let reads = read_all(&mut stage, (0..TAGS).map(|index| ReadSpec::new([tag(index)])));
    stage.run_for(ms(400));
    assert_eq!(count_seen(&stage, &reads), MARKERS as usize * SLICES);
    stage.finish();
}

#[test]
fn readers_with_small_windows_and_tags_in_common_each_get_all_of_their_own() {
    let mut stage = storm();
    let spec = |index: u32| ReadSpec {
        window_bytes: 100 << (index % 8),
        ..ReadSpec::new([tag(0), tag(1 + index)])
    };
    let reads = read_all(&mut stage, (0..100).map(spec));
    stage.wait_for("all slices", |it| count_seen(it, &reads) == 100 * 20);
    stage.finish();
}
