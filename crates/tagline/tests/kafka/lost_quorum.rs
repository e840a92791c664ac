//! What a node that has lost its majority does with a new connection.

use std::io;

use kafka_protocol::messages::{ApiVersionsRequest, MetadataRequest};

use crate::harness::{Cluster, freeze, until};
use crate::wire::Wire;

/// Says whether the node closed the connection instead of answering.
fn hangs_up_on_metadata(wire: &mut Wire) -> bool {
    let outcome = wire.call(&MetadataRequest::default().with_topics(None));
    outcome.inspect_err(|it| assert_eq!(it.kind(), io::ErrorKind::UnexpectedEof)).is_err()
}

/// franz-go takes such an end for a sign of missing SASL, and fails its records. The answer about
/// versions is part of its handshake, and does not count.
#[test]
fn a_node_without_a_majority_answers_the_first_request_of_franz_go() {
    let cluster = Cluster::start(&[]);
    let (processes, mut veteran) = (cluster.processes(), cluster.connect(0));
    _ = veteran.fetch(0);
    // Killed nodes would be restarted at once.
    processes[1..].iter().copied().for_each(freeze);
    until(|| Ok(hangs_up_on_metadata(&mut veteran)));

    let hello = ApiVersionsRequest::default().with_client_software_name("kgo".into());
    let hello = hello.with_client_software_version("1.22.3".into());
    for _ in 0..10 {
        let mut wire = cluster.connect(0);
        wire.call(&hello).unwrap();
        assert!(
            !hangs_up_on_metadata(&mut wire),
            "a new connection is closed before its first answer"
        );
        assert!(hangs_up_on_metadata(&mut wire), "it is not sent to another node");
    }
}
