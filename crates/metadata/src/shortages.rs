//! When a job's [ticks](crate::ticker) say that the log is short of room.
//!
//! Tasks give up a part of their state for each *notice*. So a notice is logged only if disks are still short
//! after a task has committed behind the last one, and has had its changelog trimmed. A job that is stopped, or has
//! nothing to give up, thus gets no pile of notices, and stores nothing more on a full disk.

use serde::{Deserialize, Serialize};
use tagline_log::{Fullness, Stamp, Ticked};

/// Disks must be short in so many rounds in a row. A replica that restarts seems full for a moment.
const CONFIRMING_ROUNDS: u32 = 2;

/// Follows the [reading](crate::ticker::Reading) in all ticks of one round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShortageNotice {
    /// That of the fullest shard.
    pub fullness: Fullness,
    /// This round's ticks are stamped above this, and no earlier round's is.
    pub after: Stamp,
}

/// Decides which of a job's rounds have a notice.
#[derive(Default)]
pub(crate) struct Shortages {
    /// The last notice, until a task has committed behind it.
    unread: Option<ShortageNotice>,
    /// For how many rounds disks have been short since then, and how short at the least.
    spell: Option<(u32, Fullness)>,
}

impl Shortages {
    /// The notice for a round whose ticks will be stamped above `after`, if one is due.
    pub fn start_round(&mut self, after: Stamp) -> Option<ShortageNotice> {
        let (_, fullness) = self.spell.take_if(|&mut (rounds, _)| rounds >= CONFIRMING_ROUNDS)?;
        self.unread = Some(ShortageNotice { fullness, after });
        self.unread
    }

    /// Takes a round's answers. Says whether a task has acted on the last notice while disks are still short.
    pub fn end_round<'a>(&mut self, answers: impl Iterator<Item = &'a Ticked> + Clone) -> bool {
        let fullness = answers.clone().filter_map(|it| it.fullness).max();
        let read_through = answers.map(|it| it.read_through).max().unwrap_or_default();
        if self.unread.take_if(|notice| notice.after < read_through).is_some() {
            self.spell = None;
            return fullness.is_some();
        }
        let news = fullness.filter(|&it| self.unread.is_none_or(|notice| notice.fullness < it));
        self.spell = news.map(|now| self.spell.map_or((1, now), |it| (it.0 + 1, it.1.min(now))));
        false
    }

    /// Notes that the notice of the round that has just ended may not have been stored.
    pub fn note_lost(&mut self) {
        self.unread = None;
    }
}

#[cfg(test)]
mod tests {
    use tagline_log::Fullness::{Full, NearlyFull};

    use super::*;

    /// Plays a round for each answer, whose ticks are stamped with its number. Gives the rounds with notices.
    fn notices(answers: &[(Option<Fullness>, u64)]) -> Vec<(u64, Fullness)> {
        let (mut shortages, mut notices) = (Shortages::default(), Vec::new());
        for (&(fullness, read), round) in answers.iter().zip(1..) {
            let answer = Ticked { fullness, read_through: Stamp(read), ..Ticked::default() };
            shortages.end_round([answer].iter());
            notices.extend(shortages.start_round(Stamp(round)).map(|it| (round + 1, it.fullness)));
        }
        notices
    }

    #[test]
    fn disks_that_are_full_for_a_moment_cause_no_notice() {
        assert_eq!(notices(&[(Some(Full), 0), (None, 0), (Some(Full), 0), (None, 0)]), []);
    }

    #[test]
    fn a_job_that_does_not_commit_gets_one_notice_however_long_disks_are_full() {
        assert_eq!(notices(&[(Some(Full), 2); 100]), [(3, Full)]);
    }

    #[test]
    fn the_next_notice_comes_two_rounds_after_a_task_has_committed() {
        let answers = [0, 0, 0, 0, 3, 3, 3, 3, 3].map(|read| (Some(Full), read));
        assert_eq!(notices(&answers), [(3, Full), (8, Full)]);
    }

    #[test]
    fn full_disks_are_announced_although_nobody_acted_on_nearly_full_ones() {
        let answers = [NearlyFull, NearlyFull, NearlyFull, Full, Full].map(|it| (Some(it), 0));
        assert_eq!(notices(&answers), [(3, NearlyFull), (6, Full)]);
    }
}
