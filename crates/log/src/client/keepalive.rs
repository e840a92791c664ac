//! Telling a node that has nothing to say from one that is gone, with as few pings as will do.
//!
//! A node that owes an answer is pinged soon. One that only feeds reads is pinged when it has been
//! silent for much longer than is usual for it, so a busy link is watched closely and a quiet one
//! hardly at all. That is enough because a new leader announces itself, and a reader keeps a
//! connection to every node that could become one.
//!
//! A connection that was made only for questions is closed once it falls out of use. Otherwise each
//! outage, in which processes ask around, would leave them connected to more nodes.
//!
//! Silence is counted in ticks rather than by a clock, so a client that was itself paused does not
//! wake up blaming every node. A wrong judgement costs time only.

use rustc_hash::FxHashMap;

use crate::ShardId;
use crate::protocol::{Request, RequestId};

/// A node that owes us something is pinged after this many silent ticks.
const PING_TICKS: u32 = 12;
/// After a pong it may be silent this long, unless it is sent something new.
const RESPITE_TICKS: u32 = 30;
/// The same for a node whose owner keeps a question. The ping shows whether its machine has
/// forgotten the connection.
const HELD_PING_TICKS: u32 = 70;
/// The same if it is [crowded](crate::Topology::is_crowded), and so keeps questions for seconds.
const CROWDED_HELD_PING_TICKS: u32 = 450;
/// A node that only feeds reads may be silent for so many times its usual silence.
const SILENCE_FACTOR: u32 = 4;
/// With each message, the usual silence shrinks by one part in this many, unless that one was late.
const SILENCE_DECAY: u32 = 8;
/// The longest silence that goes without a ping.
const KEEPALIVE_TICKS: u32 = 1000;
/// The same for a session that watches its feeds closely. It then gets round a cut link within two
/// seconds, however quiet that was.
const CLOSE_KEEPALIVE_TICKS: u32 = 100;
/// But such a session pings its quiet feeds no more often than once in so many ticks, all together.
const TICKS_PER_PING: u32 = 3;
/// A node is suspected if a ping stays unanswered for this long, or for a few of its round trips if
/// that is longer. Each time, the wait doubles, so that a very slow network still works.
const PATIENCE_TICKS: u32 = 20;
const MAX_PATIENCE_TICKS: u32 = 320;
/// The least for a node that is [crowded](crate::Topology::is_crowded).
const CROWDED_PATIENCE_TICKS: u32 = 200;
const ROUND_TRIPS: u32 = 4;
/// A closely watched node that goes on pushing may leave a ping unanswered so many times as long.
const DEAF_FACTOR: u32 = 3;
/// The wait for a node that has only [lingering](super::Session::linger) questions, or none.
const LINGER_TICKS: u32 = 1000;
/// A ping's wait is counted in at least so many steps, so a client that is held up waits longer.
const STEPS: u32 = 8;
/// The pause before a node whose connection broke is tried again.
const REDIAL_TICKS: u32 = 5;
/// While nothing waits for that node, each failure adds half to the pause, up to this. Otherwise a
/// dead rack would have every process of a large cluster dial hundreds of times a second.
const MAX_BACKOFF_TICKS: u32 = 200;
/// A connection that has carried only questions is closed after so many ticks without one.
const UNUSED_TICKS: u32 = 500;

/// What an open request lets us expect of its node.
#[derive(Clone, Copy)]
pub(super) enum Expectation {
    /// Word of some kind, soon.
    Answer,
    /// Slices, whenever there are any. It names the shard if they come only while the node leads it.
    Feed(Option<ShardId>),
    /// A reply in the node's own time. The asker sees to it if none comes.
    Held,
}

/// What a tick calls for.
pub(super) enum Step {
    Ping,
    HangUp,
    /// The connection is of no more use, and nothing is wrong with it.
    Close,
}

/// The watch that is kept on one node.
#[derive(Default)]
pub(super) struct NodeKeepalive {
    answers: usize,
    feeds: FxHashMap<RequestId, Option<ShardId>>,
    held: Vec<RequestId>,
    /// Whether it has a replica of a shard whose leader we read from, and so may have news for us.
    is_candidate: bool,
    /// If its feeds are watched closely, the longest time between pings. A push does not put those
    /// off, since the first few still cross a link that is cut the other way.
    close_keepalive_ticks: Option<u32>,
    ticks_since_pong: u32,
    /// Whether the present connection has been pinged. A node announces itself only on those.
    has_pinged: bool,
    /// Whether the present connection has been used for more than pings.
    has_requests: bool,
    /// Whether it has carried calls or reads. It is then kept, because only its breaking would show
    /// that the node was restored from a backup.
    has_used_log: bool,
    silent_ticks: u32,
    /// The longest of its recent silences.
    usual_silence_ticks: u32,
    /// Whether the last that passed either way was a pong.
    has_respite: bool,
    /// The age of the ping that is on its way.
    ping_ticks: Option<u32>,
    /// How long an answer is thought to take at worst.
    slowness_ticks: u32,
    /// What is added to the pause before it is dialled again.
    backoff_ticks: u32,
    pub is_crowded: bool,
    /// It gets nothing but pings until it answers one.
    pub is_suspect: bool,
    /// For how long it has been suspect without a break.
    pub suspect_ticks: u32,
}

impl NodeKeepalive {
    pub fn is_idle(&self) -> bool {
        self.answers == 0 && self.feeds.is_empty() && self.held.is_empty()
    }

    /// The shard of each subscription that it serves as the leader.
    pub fn feeds(&self) -> impl Iterator<Item = ShardId> {
        self.feeds.values().copied().flatten()
    }

    /// Says whether to ping, so that the node will tell us if it takes the lead of a shard.
    pub fn set_candidate(&mut self, is_candidate: bool) -> bool {
        self.is_candidate = is_candidate;
        let is_due = is_candidate && !self.has_pinged && !self.is_suspect && self.feeds.is_empty();
        if is_due {
            (self.has_pinged, self.ping_ticks, self.silent_ticks) = (true, Some(0), PING_TICKS);
        }
        is_due
    }

    /// Says whether to send a ping that is not due yet. The node gets no less time for it than for others.
    pub fn begin_ping(&mut self) -> bool {
        let is_due = self.ping_ticks.is_none();
        if is_due {
            (self.has_pinged, self.ping_ticks) = (true, Some(0));
            self.silent_ticks = self.silent_ticks.min(PING_TICKS);
        }
        is_due
    }

    pub fn round_trip_ticks(&self) -> u32 {
        self.slowness_ticks / ROUND_TRIPS
    }

    /// Has its feeds watched as closely as can be afforded, if so many nodes feed the session.
    pub fn watch_closely(&mut self, feeding_nodes: usize) {
        let affordable = TICKS_PER_PING * feeding_nodes as u32;
        self.close_keepalive_ticks = Some(affordable.clamp(CLOSE_KEEPALIVE_TICKS, KEEPALIVE_TICKS));
    }

    /// Has the node watched closely again, because something should soon come from it.
    pub fn expect_news(&mut self) {
        let most = RESPITE_TICKS / SILENCE_FACTOR;
        if self.usual_silence_ticks > most && self.ping_ticks.is_none() && self.answers == 0 {
            self.silent_ticks = 0;
        }
        self.usual_silence_ticks = self.usual_silence_ticks.min(most);
    }

    /// Has a node that is suspect dialled again soon, because work may be waiting for it.
    pub fn hasten_redial(&mut self) {
        self.backoff_ticks = 0;
    }

    pub fn open(&mut self, id: RequestId, debt: Expectation) {
        if self.ping_ticks.is_none() && self.allowance() != Some(PING_TICKS) {
            self.silent_ticks = 0;
        }
        (self.has_respite, self.has_requests) = (false, true);
        match debt {
            Expectation::Answer => self.answers += 1,
            Expectation::Feed(shard) => {
                self.feeds.insert(id, shard);
                self.expect_news();
            }
            Expectation::Held => self.held.push(id),
        }
    }

    /// Notes that something is sent on the connection.
    pub fn note_sent(&mut self, request: &Request) {
        self.has_used_log |= !matches!(request, Request::Ping | Request::Inquire(..));
        if self.is_unused() {
            self.silent_ticks = 0;
        }
    }

    fn is_unused(&self) -> bool {
        !self.has_used_log && self.allowance().is_none() && self.ping_ticks.is_none()
    }

    /// Says whether the request was a feed.
    pub fn close(&mut self, id: RequestId) -> bool {
        let was_feed = self.feeds.remove(&id).is_some();
        match self.held.iter().position(|&it| it == id) {
            Some(at) => drop(self.held.swap_remove(at)),
            None => self.answers -= usize::from(!was_feed),
        }
        was_feed
    }

    /// Notes a message, and says whether to ping.
    pub fn heard(&mut self, is_pong: bool) -> bool {
        let usual = self.usual_silence_ticks;
        self.ticks_since_pong *= u32::from(!is_pong);
        self.usual_silence_ticks = self.silent_ticks.max(usual - usual.div_ceil(SILENCE_DECAY));
        (self.silent_ticks, self.suspect_ticks, self.has_respite) = (0, 0, is_pong);
        if let Some(round_trip_ticks) = self.ping_ticks.take_if(|_| is_pong) {
            self.slowness_ticks = ROUND_TRIPS * round_trip_ticks;
        }
        // That round trip may have been the end of an outage, so another is timed.
        let is_due = std::mem::take(&mut self.is_suspect) && self.ping_ticks.is_none();
        if is_due {
            self.ping_ticks = Some(0);
        }
        is_due
    }

    /// Notes a broken connection, and says whether the node may have forgotten something of ours.
    pub fn lost(&mut self) -> bool {
        let was_in_use = std::mem::take(&mut self.has_requests) && !self.is_suspect;
        let longer = self.backoff_ticks + self.backoff_ticks / 2 + 1;
        self.backoff_ticks = if self.is_suspect { longer.min(MAX_BACKOFF_TICKS) } else { 0 };
        (self.has_pinged, self.has_used_log, self.usual_silence_ticks) = (false, false, 0);
        (self.is_suspect, self.has_respite, self.ping_ticks) = (true, false, None);
        self.silent_ticks = PING_TICKS - REDIAL_TICKS;
        was_in_use
    }

    pub fn tick(&mut self) -> Option<Step> {
        self.silent_ticks = self.silent_ticks.saturating_add(1);
        self.ticks_since_pong = self.ticks_since_pong.saturating_add(1);
        self.suspect_ticks = self.suspect_ticks.saturating_add(self.is_suspect.into());
        if self.silent_ticks >= UNUSED_TICKS && self.is_unused() {
            return Some(Step::Close);
        }
        let patience = self.patience();
        if let Some(age) = &mut self.ping_ticks {
            *age = (DEAF_FACTOR * MAX_PATIENCE_TICKS).min(*age + 1);
            let is_deaf = self.close_keepalive_ticks.is_some() && *age >= DEAF_FACTOR * patience;
            return (is_deaf || self.silent_ticks >= PING_TICKS + patience).then(|| {
                self.slowness_ticks = 2 * self.slowness_ticks.clamp(PATIENCE_TICKS, patience);
                Step::HangUp
            });
        }
        (self.silent_ticks >= self.allowance()? || self.ticks_to_close_ping() == 0).then(|| {
            self.usual_silence_ticks = self.usual_silence_ticks.max(self.silent_ticks);
            (self.has_pinged, self.ping_ticks, self.silent_ticks) = (true, Some(0), PING_TICKS);
            Step::Ping
        })
    }

    /// How many ticks may come at once. None of them but the last calls for anything.
    pub fn stride(&self) -> Option<u32> {
        let (end, most) = match self.ping_ticks {
            Some(_) => (PING_TICKS + self.patience(), self.patience() / STEPS),
            None if self.is_unused() => (UNUSED_TICKS, UNUSED_TICKS),
            None => (self.allowance()?, self.ticks_to_close_ping().max(1)),
        };
        Some(end.saturating_sub(self.silent_ticks).clamp(1, most))
    }

    fn ticks_to_close_ping(&self) -> u32 {
        let period = self.close_keepalive_ticks.filter(|_| !self.feeds.is_empty());
        period.map_or(u32::MAX, |period| period.saturating_sub(self.ticks_since_pong))
    }

    /// For how long it may be silent before it is pinged.
    fn allowance(&self) -> Option<u32> {
        let short = if self.has_respite { RESPITE_TICKS } else { PING_TICKS };
        let held = if self.is_crowded { CROWDED_HELD_PING_TICKS } else { HELD_PING_TICKS };
        if self.is_suspect && self.is_idle() {
            Some(short + self.backoff_ticks)
        } else if self.is_suspect || self.answers > 0 {
            Some(short)
        } else if !self.feeds.is_empty() {
            let usual = SILENCE_FACTOR.saturating_mul(self.usual_silence_ticks);
            let most = if self.held.is_empty() { KEEPALIVE_TICKS } else { held };
            Some(usual.clamp(short, most))
        } else if !self.held.is_empty() {
            Some(held)
        } else {
            self.is_candidate.then_some(KEEPALIVE_TICKS)
        }
    }

    fn patience(&self) -> u32 {
        let is_waiting = !self.held.is_empty() || self.is_candidate && !self.is_suspect;
        match self.answers == 0 && self.feeds.is_empty() && is_waiting {
            true => LINGER_TICKS,
            false if self.is_crowded => {
                self.slowness_ticks.clamp(CROWDED_PATIENCE_TICKS, MAX_PATIENCE_TICKS)
            }
            false => self.slowness_ticks.clamp(PATIENCE_TICKS, MAX_PATIENCE_TICKS),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ticks at which a node that never answers is pinged, and is hung up on.
    fn steps(vigil: &mut NodeKeepalive) -> [u32; 2] {
        let mut steps = (1..).filter(|_| vigil.tick().is_some());
        [(); 2].map(|()| steps.next().expect("ticks never end"))
    }

    const FEED: Expectation = Expectation::Feed(Some(ShardId(1)));

    fn owing(debt: Expectation) -> NodeKeepalive {
        let mut vigil = NodeKeepalive::default();
        vigil.open(RequestId(1), debt);
        vigil.note_sent(&Request::Unsubscribe(RequestId(1)));
        vigil
    }

    /// How long it takes until a node is pinged, which then answers.
    fn ping(vigil: &mut NodeKeepalive) -> u32 {
        let ticks = (1..).find(|_| vigil.tick().is_some()).expect("ticks never end");
        vigil.heard(true);
        ticks
    }

    fn quiet_feed() -> NodeKeepalive {
        let mut vigil = owing(FEED);
        assert_eq!([(); 6].map(|()| ping(&mut vigil)), [12, 48, 168, 588, 1000, 1000]);
        vigil
    }

    #[test]
    fn a_node_is_watched_as_closely_as_what_it_owes_needs() {
        assert_eq!(steps(&mut owing(Expectation::Answer)), [12, 32]);
        assert_eq!(steps(&mut owing(FEED)), [12, 32]);
        assert_eq!(steps(&mut quiet_feed()), [1000, 1020]);
        assert_eq!(steps(&mut owing(Expectation::Held)), [70, 1070]);
    }

    #[test]
    fn quiet_feeds_are_watched_less_closely_the_more_of_them_there_are() {
        let ticks = [3, 40, 100, 1000].map(|feeding_nodes| {
            let mut keepalive = quiet_feed();
            keepalive.watch_closely(feeding_nodes);
            ping(&mut keepalive)
        });
        assert_eq!(ticks, [100, 120, 300, 1000]);
    }

    #[test]
    fn a_dead_node_is_dialled_ever_less_often_until_work_waits_for_it() {
        let mut keepalive = NodeKeepalive::default();
        let next_dial = |it: &mut NodeKeepalive| (1..).find(|_| it.tick().is_some()).unwrap();
        let pauses = [(); 20].map(|()| (keepalive.lost(), next_dial(&mut keepalive)).1);
        assert_eq!((pauses[0], pauses[19]), (REDIAL_TICKS, REDIAL_TICKS + MAX_BACKOFF_TICKS));
        keepalive.lost();
        keepalive.hasten_redial();
        assert_eq!(next_dial(&mut keepalive), REDIAL_TICKS);
    }

    #[test]
    fn a_feed_that_gets_busy_is_watched_closely_again() {
        let mut vigil = quiet_feed();
        (0..50).for_each(|_| _ = (vigil.tick(), vigil.heard(false)));
        assert_eq!(steps(&mut vigil), [12, 32]);
    }

    #[test]
    fn pushes_do_not_hide_that_a_node_hears_nothing() {
        let mut keepalive = quiet_feed();
        keepalive.watch_closely(1);
        let hung_up_at = (1..1000).find(|_| {
            keepalive.heard(false);
            matches!(keepalive.tick(), Some(Step::HangUp))
        });
        assert_eq!(hung_up_at, Some(160));
    }

    #[test]
    fn nor_do_they_on_a_link_with_long_round_trips() {
        let mut keepalive = quiet_feed();
        keepalive.watch_closely(1);
        let next_step = |keepalive: &mut NodeKeepalive, ticks| {
            (0..ticks).find_map(|_| (keepalive.heard(false), keepalive.tick()).1)
        };
        assert!(matches!(next_step(&mut keepalive, 100), Some(Step::Ping)));
        assert!(next_step(&mut keepalive, 30).is_none());
        keepalive.heard(true);
        assert!(matches!(next_step(&mut keepalive, 100), Some(Step::Ping)));
        assert!(next_step(&mut keepalive, 359).is_none(), "twelve round trips are allowed");
        assert!(matches!(next_step(&mut keepalive, 1), Some(Step::HangUp)));
    }

    #[test]
    fn a_feed_that_trickles_is_not_pinged() {
        let mut vigil = quiet_feed();
        for _ in 0..100 {
            assert!((0..150).all(|_| vigil.tick().is_none()));
            vigil.heard(false);
        }
    }

    #[test]
    fn a_silence_that_was_allowed_does_not_count_against_the_next_call() {
        let mut vigil = quiet_feed();
        assert!((0..150).all(|_| vigil.tick().is_none()));
        vigil.open(RequestId(2), Expectation::Answer);
        assert_eq!(steps(&mut vigil), [12, 32]);
    }

    #[test]
    fn a_client_that_waits_for_a_slow_node_need_not_wake_at_every_tick() {
        let mut vigil = owing(Expectation::Answer);
        assert_eq!(vigil.stride(), Some(12));
        vigil.close(RequestId(1));
        assert_eq!(vigil.stride(), None);
    }
}
