//! When a job's [ticks](crate::ticker) say that the log is short of room, how short, and to which tasks.
//!
//! Tasks give up a part of their state for each *notice*. So a notice is logged only if disks are still short
//! after a task has committed behind the last one, and has had its changelog trimmed. A job that is stopped, or has
//! nothing to give up, thus gets no pile of notices, and stores nothing more on a full disk.
//!
//! A task that reads a notice cannot tell whether the shortage is over, since every instance must decide alike. So a
//! shortage starts with a *roll call*, and a notice names only the tasks that have committed behind that, and behind
//! the last notice that named them. A task that is away finds none for itself, or one if it left in mid-shortage.

use std::collections::{BTreeMap, BTreeSet};

use tagline_log::{HolderId, Stamp, Ticked};

use crate::{Need, RoomNotice};

/// Disks must be short in so many rounds in a row. A replica that restarts seems full for a moment.
const CONFIRMING_ROUNDS: u32 = 2;
/// After so many rounds with room a shortage is over. Until then the stores may only have been freeing some.
const CALM_ROUNDS: u32 = 10;
/// From this format on, notices name their tasks.
const NAMING_FORMAT: u32 = 23;

/// Decides which of a job's rounds have a notice.
#[derive(Default)]
pub(crate) struct Shortages {
    /// The last notice, until a task has committed behind it.
    unread: Option<RoomNotice>,
    /// For how many rounds disks have been short since then, and how short at the least.
    spell: Option<(u32, Need)>,
    roll: Option<Roll>,
}

/// Which tasks are there during the present shortage.
struct Roll {
    /// That of the last notice. A task that had nothing to give up for it did not commit, so a greater need calls the roll again.
    need: Need,
    /// The last roll call was stamped above this.
    called_after: Stamp,
    /// The same for the last notice since then that named each task.
    told_after: BTreeMap<HolderId, Stamp>,
    /// The tasks that have committed behind those.
    ready: BTreeSet<HolderId>,
    calm_rounds: u32,
}

impl Shortages {
    /// The notice for a round whose ticks will be stamped above `after`, if one is due.
    pub fn start_round(&mut self, after: Stamp, format: u32) -> Option<RoomNotice> {
        let (_, need) = self.spell.take_if(|&mut (rounds, _)| rounds >= CONFIRMING_ROUNDS)?;
        self.unread = match need {
            _ if format >= NAMING_FORMAT => Some(self.name_tasks(need, after)),
            Need::Majority(fullness) => Some(RoomNotice::for_all(fullness, after)),
            Need::OneVoter => None,
        };
        self.unread.clone()
    }

    fn name_tasks(&mut self, need: Need, after: Stamp) -> RoomNotice {
        let last = self.roll.take();
        let tasks = Vec::from_iter(last.iter().flat_map(|it| &it.ready).copied());
        let same = last.filter(|it| it.need >= need);
        let is_roll_call = same.is_none();
        let (called_after, mut told_after) =
            same.map_or((after, BTreeMap::new()), |it| (it.called_after, it.told_after));
        told_after.extend(tasks.iter().map(|&task| (task, after)));
        let ready = BTreeSet::new();
        self.roll = Some(Roll { need, called_after, told_after, ready, calm_rounds: 0 });
        RoomNotice { need, after, tasks: Some(tasks), is_roll_call }
    }

    /// Takes a round's answers. Says whether a task has acted on the last notice while disks are still short.
    pub fn end_round<'a>(&mut self, answers: impl Iterator<Item = &'a Ticked> + Clone) -> bool {
        let need = answers.clone().filter_map(need_of).max();
        let is_answered = match &mut self.roll {
            Some(roll) => roll.hear(need, answers),
            None => {
                answers.map(|it| it.read_through).max() > self.unread.as_ref().map(|it| it.after)
            }
        };
        if self.roll.take_if(|it| it.calm_rounds >= CALM_ROUNDS).is_some() {
            self.unread = None;
        }
        if let Some(notice) = self.unread.take_if(|_| is_answered) {
            // Nothing is being freed after a notice that named nobody, so the next need not wait.
            let was_for_nobody = notice.tasks.is_some_and(|it| it.is_empty());
            let confirmed = need.map(|it| (CONFIRMING_ROUNDS, it.min(notice.need)));
            self.spell = confirmed.filter(|_| was_for_nobody);
            return need.is_some();
        }
        let news = need.filter(|&it| self.unread.as_ref().is_none_or(|notice| notice.need < it));
        self.spell = news.map(|now| self.spell.map_or((1, now), |it| (it.0 + 1, it.1.min(now))));
        false
    }

    /// Notes that the notice of the round that has just ended may not have been stored.
    pub fn note_lost(&mut self) {
        (self.unread, self.roll) = (None, None);
    }
}

impl Roll {
    /// Takes a round's answers, and says whether any task is ready for a notice.
    fn hear<'a>(&mut self, need: Option<Need>, answers: impl Iterator<Item = &'a Ticked>) -> bool {
        self.calm_rounds = if need.is_some() { 0 } else { self.calm_rounds + 1 };
        for &(task, read) in answers.flat_map(|it| &it.readers) {
            if read > *self.told_after.get(&task).unwrap_or(&self.called_after) {
                self.ready.insert(task);
            }
        }
        !self.ready.is_empty()
    }
}

fn need_of(answer: &Ticked) -> Option<Need> {
    answer.fullness.map(Need::Majority).or(answer.has_outgrown_a_voter.then_some(Need::OneVoter))
}

#[cfg(test)]
mod tests {
    use tagline_log::Fullness::{self, Full, NearlyFull};

    use super::*;

    /// Plays a round for each answer, whose ticks are stamped with its number. Gives the rounds with notices.
    fn notices(answers: &[(Option<Fullness>, u64)]) -> Vec<(u64, Fullness)> {
        let (mut shortages, mut notices) = (Shortages::default(), Vec::new());
        for (&(fullness, read), round) in answers.iter().zip(1..) {
            let answer = Ticked { fullness, read_through: Stamp(read), ..Ticked::default() };
            shortages.end_round([answer].iter());
            notices.extend(shortages.start_round(Stamp(round), 22).map(|it| match it.need {
                Need::Majority(fullness) => (round + 1, fullness),
                Need::OneVoter => unreachable!("format 22 has no such notice"),
            }));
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

    /// Two tasks, of which each commits behind a notice some rounds later, if it is there.
    #[derive(Default)]
    struct Job {
        shortages: Shortages,
        round: u64,
        read: [u64; 2],
        /// The round of each notice that a task is to commit behind.
        owed: [Vec<u64>; 2],
        has_nothing_to_give_up: bool,
    }

    impl Job {
        /// Gives how many notices there were, and the needs for which each task was to give up state.
        fn run(
            &mut self,
            rounds: u64,
            need: Option<Need>,
            delays: [u64; 2],
        ) -> (u64, [Vec<Need>; 2]) {
            let (mut count, mut told) = (0, [Vec::new(), Vec::new()]);
            for _ in 0..rounds {
                let notice = self.shortages.start_round(Stamp(self.round), NAMING_FORMAT);
                self.round += 1;
                count += u64::from(notice.is_some());
                for task in 0..2 {
                    if let Some(notice) = &notice {
                        let is_told = notice.is_for(HolderId(task as u64));
                        told[task].extend(is_told.then_some(notice.need));
                        let commits =
                            notice.is_roll_call || is_told && !self.has_nothing_to_give_up;
                        self.owed[task].extend(commits.then_some(self.round));
                    }
                    let is_due = |it: &mut u64| self.round - *it >= delays[task];
                    let read = self.owed[task].extract_if(.., is_due).max();
                    self.read[task] = read.unwrap_or(self.read[task]);
                }
                let readers = (0..).map(HolderId).zip(self.read.map(Stamp)).collect();
                let fullness = if let Some(Need::Majority(it)) = need { Some(it) } else { None };
                let has_outgrown_a_voter = need == Some(Need::OneVoter);
                let answer =
                    Ticked { fullness, readers, has_outgrown_a_voter, ..Ticked::default() };
                self.shortages.end_round([answer].iter());
            }
            (count, told)
        }
    }

    const AWAY: u64 = u64::MAX;
    const FULL: Option<Need> = Some(Need::Majority(Full));

    #[test]
    fn a_task_that_is_away_for_a_whole_shortage_is_told_to_give_up_nothing() {
        assert_eq!(Job::default().run(100, FULL, [AWAY; 2]), (1, [vec![], vec![]]));
        let mut job = Job::default();
        let (_, [present, away]) = job.run(100, FULL, [1, AWAY]);
        assert!(present.len() > 20 && away.is_empty());
        assert_eq!(job.run(100, None, [1, 1]).1[1], []);
    }

    #[test]
    fn a_task_that_goes_away_has_one_notice_at_most_and_gets_more_if_it_returns_in_time() {
        let mut job = Job::default();
        job.run(20, FULL, [1, 1]);
        assert!(job.run(100, FULL, [1, AWAY]).1[1].len() <= 1);
        assert!(job.run(100, FULL, [1, 9]).1[1].len() > 5);
    }

    #[test]
    fn a_task_that_answered_in_one_shortage_is_not_taken_to_be_there_in_the_next() {
        let mut job = Job::default();
        job.run(4, FULL, [1, 1]);
        job.run(20, None, [1, 1]);
        assert_eq!(job.run(100, FULL, [1, AWAY]).1[1], []);
    }

    #[test]
    fn tasks_with_nothing_to_give_up_are_told_once_of_each_greater_need() {
        let mut job = Job { has_nothing_to_give_up: true, ..Job::default() };
        for need in [Need::OneVoter, Need::Majority(NearlyFull), Need::Majority(Full)] {
            assert_eq!(job.run(100, Some(need), [1, 7]), (3, [vec![need], vec![need]]));
        }
    }
}
