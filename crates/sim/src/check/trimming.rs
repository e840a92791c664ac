//! A read that a trim overtakes fails rather than skips, and no other read fails.
//! A retired tag takes no more records and is forgotten. From then on, any read of it may fail.

use tagline_log::ReadError;

use super::evidence::Skip;
use super::{Evidence, Verdict, require};
use crate::{Fate, RecordId};

pub(super) fn check(evidence: &Evidence) -> Verdict {
    for Skip { read, lane, stamp } in evidence.skips() {
        require!(stamp > evidence.trimmable(lane), "{read:?} skipped trimmed {stamp} of {lane:?}");
    }
    for (id, read) in evidence.reads() {
        let Some(ReadError::Trimmed(tag)) = read.failure else { continue };
        let homes = evidence.history.records.iter().map(|sent| sent.home);
        let trimmable = |lane| evidence.trimmable(lane).min(evidence.trimmable_by(lane, read.told));
        let is_overtaken = |shard| trimmable((tag, shard)) > read.cursor.on(shard);
        let is_retired = evidence.retirements(tag).any(|call| call.asked <= read.told);
        require!(
            homes.into_iter().any(is_overtaken) || is_retired,
            "{id:?} failed, but no trim of {tag} had passed it"
        );
    }
    for (id, sent) in (0..).map(RecordId).zip(&evidence.history.records) {
        let is_stored =
            evidence.positions.contains_key(&id) || matches!(sent.fate, Fate::Published(_));
        for &(tag, ..) in sent.slices.iter().filter(|_| is_stored) {
            let at_home = evidence.retirements(tag).filter(|call| call.shard == sent.home);
            let mut answers = at_home.filter_map(|call| call.answer.as_ref());
            let was_retired = answers.any(|(at, result)| result.is_ok() && *at < sent.sent);
            require!(!was_retired, "{id:?} was stored in {tag}, which had been retired");
        }
    }
    for (&(tag, shard), info) in evidence.history.audit.iter().flat_map(|audit| &audit.tags) {
        let is_known = info.last.is_some() || !info.holds.is_empty() || !info.guests.is_empty();
        let is_retired = evidence.history.has_retired(tag, shard);
        require!(
            !(is_retired && is_known),
            "shard {shard} has retired {tag}, and still has {info:?}"
        );
    }
    Ok(())
}
