//! An expiry that meets a hold of which retention did not know.

use tagline_log::*;

use crate::three_nodes::{NODES, TAG, Trio};

/// Nine records, and their stamps.
fn filled() -> (Trio, Vec<Stamp>) {
    let mut trio = Trio::new();
    (0..9).for_each(|_| trio.publish("record"));
    let slices = trio.read_slices(NODES[0]).unwrap();
    (trio, slices.iter().map(|it| it.mark.stamp).collect())
}

fn first_offset(trio: &mut Trio) -> u64 {
    trio.run(300);
    trio.read_slices(NODES[0]).unwrap()[0].mark.offset
}

fn expiry_below(stamps: &[Stamp], offset: usize) -> Command {
    Command::Expire { version: 0, trims: vec![(TAG, stamps[offset - 1], offset as u64)] }
}

fn hold_from(stamps: &[Stamp], offset: usize) -> Command {
    Command::Hold(vec![(HolderId(1), TAG, stamps[offset - 1])])
}

/// The offsets that it removed would not count as expired, and could later pass for lost ones.
#[test]
fn an_expiry_that_a_hold_would_cut_short_removes_nothing() {
    let (mut trio, stamps) = filled();
    trio.call(hold_from(&stamps, 5));
    trio.call(expiry_below(&stamps, 7));
    assert_eq!(first_offset(&mut trio), 0, "it was cut short");
    trio.call(expiry_below(&stamps, 5));
    assert_eq!(first_offset(&mut trio), 5);
}

/// With more entries ahead of them, the two wait in the leader's queue and share an entry.
#[test]
fn a_hold_that_has_yet_to_commit_counts_too() {
    for (entries_ahead, (held, first)) in (0..4).flat_map(|it| [(it, (5, 0)), (it, (7, 7))]) {
        let (mut trio, stamps) = filled();
        trio.network = Box::new(|_, _| false);
        let ahead = (0..entries_ahead).map(|_| Command::Advance(Stamp::ZERO));
        for command in ahead.chain([hold_from(&stamps, held), expiry_below(&stamps, 7)]) {
            assert!(!trio.try_to_call(command));
        }
        trio.network = Box::new(|_, _| true);
        assert_eq!(first_offset(&mut trio), first, "after {entries_ahead} entries");
    }
}
