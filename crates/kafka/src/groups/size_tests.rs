//! What the groups of one shard may take, and snapshots that are written in pieces.

use std::time::Duration;

use kafka_protocol::ResponseError::{self, InvalidCommitOffsetSize};

use super::coordinator::MAX_OFFSET_BYTES;
use super::*;

const NOW: Duration = Duration::ZERO;
const SPACE: u32 = 64;

/// Commits about 4 KiB for each partition.
fn commit(
    to: &mut Coordinator,
    group: &str,
    partitions: i32,
    offset: i64,
) -> Result<(), ResponseError> {
    let committed = Committed { space: SPACE, offset, metadata: "x".repeat(4000) };
    let offsets = (0..partitions).map(|index| (("clicks".into(), index), committed.clone()));
    to.commit(
        NOW,
        group,
        Identity { member: "", instance: None, generation: -1 },
        offsets.collect(),
    )
}

#[test]
fn a_full_shard_refuses_further_offsets_and_still_moves_those_that_it_has() {
    let mut coordinator = Coordinator::resume(NOW, 1, Ledger::default());
    let refusal = (0..100).find_map(|group| {
        coordinator.take_changes();
        commit(&mut coordinator, &group.to_string(), 1000, 1).err()
    });
    assert_eq!(refusal, Some(InvalidCommitOffsetSize));
    assert!(coordinator.ledger().offset_bytes() <= MAX_OFFSET_BYTES);
    assert_eq!(commit(&mut coordinator, "0", 1000, 2), Ok(()));
    for group in 0..1000 {
        assert_eq!(commit(&mut coordinator, &format!("small-{group}"), 3, 1), Ok(()));
    }
    for group in 0..5 {
        coordinator.delete(NOW, &group.to_string()).unwrap();
    }
    assert_eq!(commit(&mut coordinator, "new", 1000, 1), Ok(()));
    coordinator.forget_spaces(|space| space == SPACE);
    assert_eq!(coordinator.ledger().offset_bytes(), 0);
}

#[test]
fn the_log_from_a_snapshots_first_piece_on_rebuilds_groups_that_changed_between_the_pieces() {
    let mut coordinator = Coordinator::resume(NOW, 1, Ledger::default());
    for group in ["b", "c", "d", "e", "f", "g"] {
        commit(&mut coordinator, group, 600, 1).unwrap();
    }
    coordinator.take_changes();
    let first = coordinator.ledger().piece("");
    assert_eq!(first.next.as_deref(), Some("d"));
    for group in ["a", "b", "e", "h"] {
        commit(&mut coordinator, group, 2, 2).unwrap();
    }
    for group in ["c", "d"] {
        coordinator.delete(NOW, group).unwrap();
    }
    let (mut log, mut next) = ([first.changes, coordinator.take_changes()].concat(), first.next);
    while let Some(piece) = next.map(|group| coordinator.ledger().piece(&group)) {
        log.extend(piece.changes);
        next = piece.next;
    }
    let mut rebuilt = Ledger::default();
    log.into_iter().for_each(|change| rebuilt.apply(change));
    assert!(&rebuilt == coordinator.ledger());
}

#[test]
#[should_panic(expected = "members took 3 GiB")]
fn known_issue_the_members_of_all_groups_have_no_limit_together() {
    let mut coordinator = Coordinator::resume(NOW, 1, Ledger::default());
    let profile = Profile {
        session_timeout: Duration::from_secs(1800),
        protocols: vec![("range".into(), vec![0; 2 << 20].into())],
        ..Profile::default()
    };
    let is_refused = (0..1536).any(|group: u32| {
        let (member, protocol_type) = (String::new(), "other".into());
        let join =
            Join { member, takes_invitation: false, protocol_type, profile: profile.clone() };
        matches!(coordinator.join(NOW, &group.to_string(), join).try_recv(), Ok(Err(_)))
    });
    assert!(is_refused, "members took 3 GiB");
}
