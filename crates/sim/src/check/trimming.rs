//! A read that a trim overtakes fails rather than skips, and no other read fails.

use tagline_log::ReadError;

use super::evidence::Skip;
use super::{Evidence, Verdict, require};

pub(super) fn check(evidence: &Evidence) -> Verdict {
    for Skip { read, lane, stamp } in evidence.skips() {
        require!(stamp > evidence.trimmable(lane), "{read:?} skipped trimmed {stamp} of {lane:?}");
    }
    for (id, read) in evidence.reads() {
        let Some(ReadError::Trimmed(tag)) = read.failure else { continue };
        let homes = evidence.history.records.iter().map(|sent| sent.home);
        let is_overtaken = |shard| evidence.trimmable((tag, shard)) > read.cursor.on(shard);
        require!(
            homes.into_iter().any(is_overtaken),
            "{id:?} failed, but no trim of {tag} passed it"
        );
    }
    Ok(())
}
