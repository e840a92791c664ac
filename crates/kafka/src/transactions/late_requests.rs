//! Which connections may speak for a producer's present transaction. It has no I/O and no clock.
//!
//! A request names a producer and no transaction, so one that the network has delayed would act on a later one
//! (KAFKA-17754). But its client has given up that connection by then, and has gone on through a newer one. So a request
//! is taken on the connection that the producer last used, or on one that was accepted since. Any other is refused. A
//! living client then sends it again, on the same connection or a new one, and either is taken.
//!
//! Forgetting any of this is safe, and costs a producer one such refusal.

use std::collections::HashMap;
use std::hash::{BuildHasher, Hash, RandomState};
use std::time::Instant;

use smallvec::SmallVec;
use tagline_log::transaction::Producer;
use tagline_log::{ShardId, Tag};

/// Each table forgets its older half at this size.
const MAX_ENTRIES: usize = 50_000;
/// franz-go has a connection for each kind of request.
const MAX_CLEARED: usize = 4;
/// A client may repeat several requests in turn. Java alternates between two, however many it has queued.
const MAX_REFUSED: usize = 16;

/// The connection on which a request came.
#[derive(Clone, Copy)]
pub struct Connection {
    pub number: u64,
    pub accepted: Instant,
}

/// A term in which this node leads a shard. What it saw in earlier ones says nothing, since a producer may have gone
/// on through another node in between.
#[derive(Clone, Copy)]
pub struct Lead {
    pub term: u64,
    pub began: Instant,
}

/// The requests that follow one another on one connection.
#[derive(Clone, Copy, Hash)]
pub enum Series<'a> {
    /// `InitProducerId`, for a transactional id.
    Registrations(&'a str),
    /// A producer's other requests to its coordinator.
    Steps(Producer),
    /// Its `TxnOffsetCommit` requests for the groups of a shard.
    Offsets(Producer, ShardId),
    /// Its `Produce` requests.
    Batches(Producer, Destination),
}

/// Partitions that have been led by the same nodes as one another.
#[derive(Clone, Copy, Hash, PartialEq, Eq)]
pub enum Destination {
    /// Those that have always been on this shard.
    Shard(ShardId),
    /// One that has been moved so many times. It may have been elsewhere during this lead.
    Moved(Tag, usize),
}

#[derive(Clone, Copy)]
pub struct Arrival {
    pub via: Connection,
    /// A hash of what the request asks, by which its retry is known.
    pub digest: u64,
    /// Set if its client never repeats it, and so takes a new epoch after any that it has given up.
    pub is_never_repeated: bool,
}

#[derive(Default)]
pub struct LateRequests {
    hasher: RandomState,
    /// By the hash of a [`Series`].
    turns: HashMap<u64, Turn>,
    /// No turn that was forgotten is later than this.
    forgotten_until: Option<Instant>,
    aborts: HashMap<Producer, Abort>,
}

struct Turn {
    term: u64,
    /// The connection of the last request that was taken.
    last: Option<u64>,
    /// Those that were accepted from then on are newer. If it is not set, all are.
    since: Option<Instant>,
    /// The connection and the digest of the latest requests that were refused since one was taken, oldest first.
    refused: Vec<(u64, u64)>,
    used: Instant,
}

/// A producer's last abort, after which it may have left any request unanswered and never repeat it.
struct Abort {
    number: u64,
    /// When this node heard of it.
    known: Instant,
    /// Older connections that have been seen in use since.
    cleared: SmallVec<[u64; MAX_CLEARED]>,
}

impl Abort {
    fn is_behind(&self, via: Connection) -> bool {
        via.accepted > self.known || self.cleared.contains(&via.number)
    }
}

impl LateRequests {
    /// Says whether a request is certainly of the present, and notes it. `aborted` is the producer's last abort, if the
    /// request must be shown to come after that.
    pub fn admit(
        &mut self,
        series: Series<'_>,
        (lead, aborted): (Lead, Option<(Producer, u64)>),
        Arrival { via, digest, is_never_repeated }: Arrival,
        now: Instant,
    ) -> bool {
        let is_clear = aborted.is_none_or(|(producer, number)| {
            self.note_abort(producer, number, now);
            self.not_before(producer, via) > number
        });
        let since = Some(lead.began).max(self.forgotten_until).filter(|_| !is_never_repeated);
        let turn = self.turn(series, lead.term, since, now);
        let is_newest = turn.last == Some(via.number) || Some(via.accepted) > turn.since;
        let is_retry = turn.refused.contains(&(via.number, digest));
        if !(is_newest && is_clear || is_retry) {
            if turn.refused.len() == MAX_REFUSED {
                turn.refused.remove(0);
            }
            turn.refused.push((via.number, digest));
            return false;
        }
        // A rival that connected a moment ago is no late copy of the last registration.
        let since = if let Series::Registrations(_) = series { via.accepted } else { now };
        (turn.last, turn.since, turn.refused) = (Some(via.number), Some(since), Vec::new());
        if let Some((producer, number)) = aborted {
            self.clear(producer, number, via);
        }
        true
    }

    /// Notes a new epoch, of which no request can be under way yet.
    pub fn note_new(&mut self, producer: Producer, lead: Lead, now: Instant) {
        self.turn(Series::Steps(producer), lead.term, None, now);
    }

    /// Says whether a connection is known to be the newest through which a producer has sent batches there, and notes
    /// it if so. One from before this lead or a move may have been given up for another node, until [it is used](Self::note_batches).
    pub fn is_newest_for_batches(
        &mut self,
        (producer, to): (Producer, Destination),
        lead: Lead,
        via: Connection,
        now: Instant,
    ) -> bool {
        let arrived = if let Destination::Shard(_) = to { lead.began } else { now };
        let since = Some(arrived).max(self.forgotten_until);
        let turn = self.turn(Series::Batches(producer, to), lead.term, since, now);
        if turn.last.is_some() || Some(via.accepted) > turn.since {
            turn.last = turn.last.max(Some(via.number));
        }
        turn.last == Some(via.number)
    }

    /// The log has taken batches from this connection.
    pub fn note_batches(
        &mut self,
        (producer, to): (Producer, Destination),
        lead: Lead,
        via: Connection,
        now: Instant,
    ) {
        let key = self.hasher.hash_one(Series::Batches(producer, to));
        if let Some(turn) = self.turns.get_mut(&key).filter(|it| it.term == lead.term) {
            (turn.last, turn.used) = (turn.last.max(Some(via.number)), now);
        }
    }

    fn turn(
        &mut self,
        series: Series<'_>,
        term: u64,
        since: Option<Instant>,
        now: Instant,
    ) -> &mut Turn {
        let key = self.hasher.hash_one(series);
        if !self.turns.contains_key(&key) {
            self.forgotten_until =
                make_room(&mut self.turns, |it| it.used).max(self.forgotten_until);
        }
        let fresh = || Turn { term, last: None, since, refused: Vec::new(), used: now };
        let turn = self.turns.entry(key).or_insert_with(fresh);
        if turn.term != term {
            *turn = fresh();
        }
        turn.used = now;
        turn
    }

    pub fn note_abort(&mut self, producer: Producer, number: u64, now: Instant) {
        if self.aborts.get(&producer).is_none_or(|it| it.number < number) {
            make_room(&mut self.aborts, |it| it.known);
            self.aborts.insert(producer, Abort { number, known: now, cleared: SmallVec::new() });
        }
    }

    /// The producer has used this connection after that abort.
    pub fn clear(&mut self, producer: Producer, number: u64, via: Connection) {
        let abort = self.aborts.get_mut(&producer);
        if let Some(abort) = abort.filter(|it| it.number == number && !it.is_behind(via)) {
            abort.cleared.truncate(MAX_CLEARED - 1);
            abort.cleared.insert(0, via.number);
        }
    }

    /// What comes on this connection was sent for no transaction that has a lower number and was aborted.
    pub fn not_before(&self, producer: Producer, via: Connection) -> u64 {
        self.aborts.get(&producer).filter(|it| it.is_behind(via)).map_or(0, |it| it.number + 1)
    }
}

/// Gives the time of the latest entry that it has removed.
fn make_room<K, V>(table: &mut HashMap<K, V>, time: impl Fn(&V) -> Instant) -> Option<Instant> {
    if table.len() < MAX_ENTRIES {
        return None;
    }
    let mut times = Vec::from_iter(table.values().map(&time));
    let median = *times.select_nth_unstable(MAX_ENTRIES / 2).1;
    table.retain(|_, it| time(it) > median);
    Some(median)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const PRODUCER: Producer = Producer { source: 1, epoch: 0 };
    const STEPS: Series = Series::Steps(PRODUCER);
    const OFFSETS: Series = Series::Offsets(PRODUCER, ShardId(1));

    /// Connection `n` is accepted at second `n`.
    struct Node {
        requests: LateRequests,
        start: Instant,
        lead: Lead,
        aborted: Option<u64>,
    }

    impl Node {
        fn new() -> Self {
            let start = Instant::now();
            let lead = Lead { term: 1, began: start };
            Self { requests: LateRequests::default(), start, lead, aborted: None }
        }

        fn at(&self, second: u64) -> Instant {
            self.start + Duration::from_secs(second)
        }

        fn arrival(&self, number: u64, digest: u64) -> Arrival {
            let via = Connection { number, accepted: self.at(number) };
            Arrival { via, digest, is_never_repeated: false }
        }

        fn takes(&mut self, series: Series, connection: u64, digest: u64, second: u64) -> bool {
            let (arrival, now) = (self.arrival(connection, digest), self.at(second));
            let aborted = self.aborted.map(|it| (PRODUCER, it));
            self.requests.admit(series, (self.lead, aborted), arrival, now)
        }
    }

    #[test]
    fn a_request_is_taken_on_the_last_connection_or_on_one_that_was_accepted_since() {
        let taken = [3, 5, 7, 9].map(|connection| {
            let mut node = Node::new();
            assert!(node.takes(STEPS, 5, 0, 8));
            node.takes(STEPS, connection, 1, 10)
        });
        assert_eq!(taken, [false, true, false, true]);
    }

    #[test]
    fn on_an_older_one_only_the_retry_of_a_refused_request_is_taken() {
        let mut node = Node::new();
        assert!(node.takes(OFFSETS, 5, 0, 8));
        assert_eq!(
            [1, 2, 2, 3].map(|it| node.takes(OFFSETS, 3, it, 9)),
            [false, false, true, true]
        );
        assert!(!node.takes(OFFSETS, 5, 0, 10));
    }

    #[test]
    fn a_retry_is_taken_although_another_request_was_refused_in_between() {
        let mut node = Node::new();
        node.lead = Lead { term: 2, began: node.at(10) };
        let taken = [1, 2, 1, 2].map(|it| node.takes(STEPS, 5, it, 11));
        assert_eq!(taken, [false, false, true, true]);
    }

    #[test]
    fn a_refusal_vouches_for_no_other_connection_and_ends_when_a_request_is_taken() {
        let mut node = Node::new();
        node.lead = Lead { term: 2, began: node.at(10) };
        let taken = [3, 4, 11, 3].map(|it| node.takes(STEPS, it, 1, 12));
        assert_eq!(taken, [false, false, true, false]);
    }

    #[test]
    fn a_new_term_trusts_only_connections_of_its_own_and_clients_that_never_repeat() {
        let mut node = Node::new();
        assert!(node.takes(STEPS, 5, 0, 8));
        node.lead = Lead { term: 2, began: node.at(10) };
        assert_eq!([5, 11].map(|it| node.takes(STEPS, it, 0, 12)), [false, true]);

        node.lead = Lead { term: 3, began: node.at(20) };
        let (arrival, now) =
            (Arrival { is_never_repeated: true, ..node.arrival(5, 0) }, node.at(21));
        assert!(node.requests.admit(STEPS, (node.lead, None), arrival, now));
    }

    #[test]
    fn after_an_abort_even_the_last_connection_must_show_that_it_is_in_use() {
        let mut node = Node::new();
        assert!(node.takes(OFFSETS, 5, 0, 8));
        node.aborted = Some(4);
        assert_eq!([1, 1, 2].map(|it| node.takes(OFFSETS, 5, it, 9)), [false, true, true]);
        let not_before = |it| node.requests.not_before(PRODUCER, node.arrival(it, 0).via);
        assert_eq!([5, 6, 10].map(not_before), [5, 0, 5]);
    }

    #[test]
    fn batches_are_not_believed_on_a_connection_from_before_the_lead_until_it_is_used() {
        let (mut node, sender) = (Node::new(), (PRODUCER, Destination::Shard(ShardId(1))));
        let ([old, new], now) = ([5, 11].map(|it| node.arrival(it, 0).via), node.at(12));
        let (first, second) = (node.lead, Lead { term: 3, began: node.at(10) });
        let requests = &mut node.requests;
        assert!(requests.is_newest_for_batches(sender, first, old, now));
        assert!(!requests.is_newest_for_batches(sender, second, old, now));
        requests.note_batches(sender, first, old, now);
        assert!(!requests.is_newest_for_batches(sender, second, old, now));
        requests.note_batches(sender, second, old, now);
        let believed =
            [old, new, old].map(|it| requests.is_newest_for_batches(sender, second, it, now));
        assert_eq!(believed, [true, true, false]);
        let moved = (PRODUCER, Destination::Moved(Tag::local(ShardId(2), 1, 0), 1));
        assert!(!requests.is_newest_for_batches(moved, first, old, now));
    }

    #[test]
    fn a_registration_is_refused_only_on_a_connection_older_than_the_last_ones() {
        let (mut node, name) = (Node::new(), Series::Registrations("a"));
        assert!(node.takes(name, 5, 0, 8));
        assert_eq!([3, 6].map(|it| node.takes(name, it, 0, 9)), [false, true]);
    }

    #[test]
    fn a_producer_that_was_forgotten_is_not_believed_on_an_old_connection() {
        let mut node = Node::new();
        assert!(node.takes(STEPS, 5, 0, 8));
        for source in 2..=MAX_ENTRIES as u64 + 1 {
            node.requests.note_new(Producer { source, epoch: 0 }, node.lead, node.at(10 + source));
        }
        assert!(node.requests.turns.len() < MAX_ENTRIES && !node.takes(STEPS, 3, 0, 100_000));
    }
}
