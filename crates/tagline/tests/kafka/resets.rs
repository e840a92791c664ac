//! An operator moves a group's position from outside the group.

use kafka_protocol::messages::ApiVersionsRequest;

use crate::harness::Cluster;
use crate::leaders::{call_in, handed_on, restart_all, with_two_epochs};
use crate::wire::*;

/// With that epoch the new offset would pass for a position that a restore has undone.
#[test]
fn an_offset_that_kafka_python_resets_does_not_keep_the_epoch_of_the_old_one() {
    let cluster = Cluster::start(&[]);
    let (epoch, end) = with_two_epochs(&cluster);
    assert_eq!(handed_on(&cluster, 1, epoch), (1, epoch));
    let saved = |wire: &mut Wire| {
        let answer = call_in(wire, 5, &offset_fetch())?;
        let position = &outcome(answer.error_code, &answer)?.topics[0].partitions[0];
        Ok((position.committed_offset, position.committed_leader_epoch))
    };
    let hello = ApiVersionsRequest::default().with_client_software_name("kafka-python".into());
    cluster.with_leader(|wire| {
        call_in(wire, 3, &hello)?;
        let mut commit = offset_commit(end, String::new());
        commit.topics[0].partitions[0].committed_leader_epoch = saved(wire)?.1;
        outcome(call_in(wire, 6, &commit)?.topics[0].partitions[0].error_code, ())
    });
    assert_eq!(cluster.with_leader(saved), (end, -1), "its successor would go back");
}

/// It sends the same commit as a consumer whose position a restore has undone.
#[test]
#[should_panic(expected = "its successor reads records again")]
fn known_issue_an_application_that_commits_a_later_offset_with_an_old_epoch_is_moved_back() {
    let cluster = Cluster::start(&[]);
    let (epoch, end) = with_two_epochs(&cluster);
    restart_all(&cluster);
    assert_eq!(handed_on(&cluster, end, epoch).0, end, "its successor reads records again");
}
