//! Writers that offer more than a shard can take are slowed down, and the shard goes on.

use tagline_log::{WriterId, WriterSpec};
use tagline_sim::{Endpoint, Fate, ms};

use crate::harness::{HOME, NODES, ORDERS, Stage};

#[test]
fn writers_that_overload_a_shard_send_little_twice_and_each_gets_its_turn() {
    const RECORD_BYTES: usize = 2000;
    let mut stage = Stage::group(3);
    let user = stage.user();
    let spec = |id| WriterSpec { id: WriterId(id), home: HOME, claim: 0, reserved: false };
    let writers = Vec::from_iter((1..=40).map(|id| stage.client(user).open(spec(id))));
    stage.wait_for("the fences", |it| it.client(user).is_settled());
    NODES[..3].iter().for_each(|&node| stage.slow_disk(node, ms(10)));
    let term = stage.replica(NODES[0], HOME).unwrap().term;

    let mut records = Vec::new();
    for _ in 0..12 {
        for &writer in &writers {
            records.push(stage.client(user).append(writer, &[(ORDERS, 1, RECORD_BYTES)]));
        }
        stage.run_for(ms(2));
    }
    stage.wait_for("every record", |it| it.client(user).is_settled());

    assert!(records.iter().all(|&record| matches!(stage.fate(record), Fate::Saved(_))));
    assert_eq!(stage.replica(NODES[0], HOME).unwrap().term, term);
    let (sent, needed) =
        (stage.census()[&Endpoint::from(user)].bytes, records.len() * RECORD_BYTES);
    assert!(sent < 4 * needed as u64, "{sent} bytes were sent for {needed}");
    stage.finish();
}
