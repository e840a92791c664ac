//! A shard's part in a backup.

use super::*;
use crate::{BackupId, BackupStep};

const ID: BackupId = BackupId(1);
const CUT: Stamp = Stamp(1 << 40);
const TRIM_ALL: fn() -> Command<&'static [u8]> = || Command::Trim(vec![(LOCAL, Stamp::MAX)]);

impl Shard {
    fn step(&mut self, step: BackupStep) -> Result<Answer, Refusal> {
        self.run(Command::Backup((ID, step)))
    }

    fn prepare(&mut self) -> Stamp {
        match self.step(BackupStep::Prepare { timeout_ms: 500 }) {
            Ok(Answer::Reached(prepared)) => prepared,
            other => panic!("{other:?}"),
        }
    }

    fn set_cut(&mut self) {
        let prepared = self.prepare();
        self.step(BackupStep::SetCut { prepared, cut: CUT }).unwrap();
    }

    fn renew(&mut self, copied: &[(Tag, Stamp)]) -> Result<Answer, Refusal> {
        self.step(BackupStep::Renew { lease_ms: 30_000, copied: copied.to_vec() })
    }

    /// With one slice that a backup has yet to copy.
    fn being_copied() -> Self {
        let mut shard = Self::new();
        shard.run(Command::Advance(Stamp(100))).unwrap();
        shard.publish(0, 0, 1).unwrap();
        shard.set_cut();
        shard.run(Command::Advance(CUT)).unwrap();
        shard.renew(&[]).unwrap();
        shard
    }

    fn snapshot(&self) -> ShardSnapshot {
        let (bytes, _) = self.state.backups.get(ID).unwrap().snapshot.as_ref().unwrap();
        ShardSnapshot::decode(bytes, HERE).unwrap()
    }
}

#[test]
fn around_a_cut_only_the_data_path_goes_on() {
    let mut shard = Shard::new();
    shard.fence(1, 1).unwrap();
    shard.set_cut();
    for _ in 0..2 {
        assert_eq!(shard.fence(2, 2), Err(Refusal::Busy));
        assert_eq!(shard.run(TRIM_ALL()), Err(Refusal::Busy));
        shard.run(Command::Advance(CUT)).unwrap();
    }
    shard.append(1, 1, &[LOCAL]).unwrap();
    shard.publish(0, 0, 1).unwrap();
    shard.renew(&[]).unwrap();
    shard.fence(2, 2).unwrap();
}

#[test]
fn a_run_that_would_straddle_the_cut_lies_wholly_after_it() {
    let mut shard = Shard::new();
    shard.fence(1, 1).unwrap();
    shard.set_cut();
    let (mut one, mut three) = (Vec::new(), Vec::new());
    Record::new().with(LOCAL, "x").pack_into(&mut one);
    (0..3).for_each(|_| Record::new().with(LOCAL, "x").pack_into(&mut three));
    let append = |first, after, run| {
        let (writer, reserved) = (WRITER, false);
        Command::Append(Append {
            is_bound: false,
            writer,
            instance: 1,
            token: 1,
            first,
            after,
            reserved,
            run,
        })
    };
    let commands = vec![append(1, Stamp::ZERO, &one[..]), append(2, Stamp(CUT.0 - 2), &three[..])];
    assert_eq!(shard.propose(Proposal { commands, ..empty() })[1], Ok(Answer::Saved(CUT.plus(1))));
    assert_eq!(shard.snapshot().end_offset(LOCAL), 1);
}

#[test]
fn a_leaders_clock_takes_the_shard_past_the_cut_too() {
    let mut shard = Shard::new();
    shard.publish(0, 0, 2).unwrap();
    shard.set_cut();
    shard.propose(Proposal { floor: CUT.plus(9), ..empty() });
    shard.publish(0, 2, 5).unwrap();
    assert_eq!(shard.snapshot().end_offset(LOCAL), 2);
}

#[test]
fn a_cut_that_the_shard_has_reached_is_refused() {
    let mut shard = Shard::new();
    let prepared = shard.prepare();
    shard.run(Command::Advance(CUT.previous())).unwrap();
    assert_eq!(shard.step(BackupStep::SetCut { prepared, cut: CUT }), Err(Refusal::BackupLapsed));
    assert_eq!(shard.renew(&[]), Err(Refusal::BackupLapsed));
}

#[test]
fn a_wait_that_was_interrupted_cannot_be_taken_up_again_by_a_late_repeat() {
    let mut shard = Shard::new();
    let prepared = shard.prepare();
    shard.propose(at(1, 500));
    shard.fence(1, 1).unwrap();
    shard.prepare();
    assert_eq!(shard.step(BackupStep::SetCut { prepared, cut: CUT }), Err(Refusal::BackupLapsed));
}

#[test]
fn a_trim_waits_until_its_tag_is_copied_and_then_goes_no_further_than_it_would_have() {
    let mut shard = Shard::being_copied();
    let first = shard.stored[0].1.stamp;
    shard.run(TRIM_ALL()).unwrap();
    shard.publish(0, 1, 1).unwrap();
    assert_eq!(shard.state.tags.trimmed(LOCAL), Stamp::ZERO);
    shard.renew(&[(LOCAL, CUT)]).unwrap();
    assert_eq!(shard.state.tags.trimmed(LOCAL), first);
}

#[test]
fn trims_follow_the_copy() {
    let mut shard = Shard::being_copied();
    let behind = shard.stored[0].1.stamp.previous();
    shard.run(TRIM_ALL()).unwrap();
    shard.renew(&[(LOCAL, behind)]).unwrap();
    assert_eq!(shard.state.tags.trimmed(LOCAL), behind);
    let renewal =
        Command::Backup((BackupId(1), BackupStep::Renew { lease_ms: 1, copied: Vec::new() }));
    assert!(shard.state.backups.prolongs_deferral(&renewal.into()));
}

#[test]
fn a_backup_that_falls_silent_holds_nothing_after_its_lease() {
    let mut shard = Shard::being_copied();
    shard.run(TRIM_ALL()).unwrap();
    shard.propose(at(1, 29_999));
    assert_eq!(shard.state.tags.trimmed(LOCAL), Stamp::ZERO);
    shard.propose(at(2, 1));
    assert_eq!(shard.state.tags.trimmed(LOCAL), shard.stored[0].1.stamp);
    assert_eq!(shard.renew(&[]), Err(Refusal::BackupLapsed));
}

#[test]
fn a_replica_that_has_restarted_since_the_cut_agrees_with_one_that_has_not() {
    let mut shard = Shard::being_copied();
    let checkpoint = crate::format::encode(&shard.state);
    let mut restarted = ShardState::decode(&checkpoint, HERE).unwrap();
    assert_eq!(restarted.next_digest(), shard.state.next_digest());
}

#[test]
fn a_publish_that_would_lie_below_a_cut_spoils_it_from_format_21_on() {
    for (format, is_spoiled) in [(20, false), (21, true)] {
        let mut shard = Shard::new();
        shard.state.format = format;
        shard.set_cut();
        shard.publish(0, 0, 1).unwrap();
        shard.run(Command::Advance(CUT)).unwrap();
        assert_eq!(shard.renew(&[]) == Err(Refusal::BackupLapsed), is_spoiled);
    }
}
