//! A trim point is never above what was asked for, and does not rise past a hold.
//!
//! Clients use each holder for one hold, so a hold is in force from its answer until its release.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_log::{Answer, Command, Operation};

use super::{Evidence, Verdict, require};

pub(super) fn check(evidence: &Evidence) -> Verdict {
    let (mut holds, mut releases, mut reports) = (Vec::new(), BTreeMap::new(), Vec::new());
    for call in &evidence.history.calls {
        match (&call.operation, &call.answer) {
            (Operation::Command(Command::Hold(wishes)), Some((since, Ok(_)))) => {
                holds.extend(wishes.iter().map(|it| (it.0, (it.1, call.shard), it.2, *since)));
            }
            (Operation::Command(Command::Release(wishes)), _) => {
                releases.extend(wishes.iter().map(|&(holder, _)| (holder, call.asked)));
            }
            (_, Some((at, Ok(Answer::Tags(tags))))) => {
                reports.extend(tags.iter().map(|it| ((it.tag, call.shard), it.trimmed, *at)));
            }
            _ => {}
        }
    }
    reports.retain(|&(lane, _, at)| !evidence.may_be_retired_by(lane, at));
    for (lane, trimmed, at) in reports {
        let asked = evidence.trimmable_by(lane, at);
        require!(trimmed <= asked, "{lane:?} is trimmed to {trimmed}, not just to {asked}");
        for &(holder, _, stamp, since) in holds.iter().filter(|hold| hold.1 == lane) {
            let until = releases.get(&holder).copied().unwrap_or(Duration::MAX);
            require!(
                at >= until || trimmed <= stamp.max(evidence.trimmable_by(lane, since)),
                "{lane:?} is trimmed to {trimmed}, though {holder:?} holds it from {stamp}"
            );
        }
    }
    Ok(())
}
