//! A replica that was handed the lead, and did not win its election.
//!
//! A leader knows only that its transfer target keeps up, and not whom else that reaches. So the target finds that out
//! itself, and stays on [probation](crate::health) until most voters answer it.

use crate::context::Context;
use crate::replica::log::ReplicatedLog;

/// How often it asks the voters for an echo, and how often it counts those that it has heard.
const ASK_TICKS: u64 = 25;
const COUNT_TICKS: u64 = 100;

#[derive(Default)]
pub(crate) struct Takeover {
    /// The term in which it was handed the lead, until it is known whether it won that election.
    offered_term: Option<u64>,
    /// When it lost such an election, until it has heard a majority.
    lost_at_tick: Option<u64>,
}

impl Takeover {
    pub fn note_offer(&mut self, term: u64) {
        self.offered_term = Some(term);
    }

    pub fn handle_tick(&mut self, log: &ReplicatedLog, cx: &mut Context) {
        let (term, leader, me) = (log.term(), log.leader(), cx.me);
        let ended = self.offered_term.take_if(|&mut offered| term > offered || leader.is_some());
        if ended.is_some() && leader != Some(me) {
            cx.health.note_lost_lead(cx.ticks);
            self.lost_at_tick = Some(cx.ticks);
        }
        let Some(age_ticks) = self.lost_at_tick.map(|tick| cx.ticks - tick) else { return };
        let members = &log.state.members;
        if age_ticks.is_multiple_of(ASK_TICKS) {
            members.voters.iter().filter(|&&it| it != me).for_each(|&it| cx.ask_for_echo(it));
        }
        if age_ticks > 0 && age_ticks.is_multiple_of(COUNT_TICKS) {
            match members.is_quorum(|voter| cx.silence_ticks(voter) < COUNT_TICKS) {
                true => self.lost_at_tick = None,
                false => cx.health.note_lost_lead(cx.ticks),
            }
        }
    }
}
