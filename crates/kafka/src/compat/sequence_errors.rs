//! Chooses the error for a batch that does not follow on from what its partition has stored.
//!
//! When a batch fails for now, here or at a former leader, those behind it may reach the log, which
//! refuses them as out of order. librdkafka answers that error by starting a new epoch and sending
//! *all* of its unanswered batches as new, so any that a dying leader had stored would be stored
//! twice. Those behind are therefore given an error after which they are simply sent again.
//!
//! The gap may also be for good, because the topic was made again, the cluster was restored or the
//! producer was forgotten. Java and franz-go then take a new epoch at `OUT_OF_ORDER_SEQUENCE_NUMBER`.
//! For librdkafka's oldest batch that error is fatal. So is `UNKNOWN_PRODUCER_ID`, unless it is the
//! first error that the batch has met, which no node can know. So that batch gets neither. After some
//! tries a batch behind it is called out of order, and both come again under a new epoch. If there is
//! none behind it, it fails alone, and the next ones come under a new epoch.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use foldhash::HashMap;
use kafka_protocol::ResponseError::{self, *};
use tagline_log::ShardId;

use super::{BatchAnswer, BatchSequence, Library};

/// An idempotent producer has at most this many batches of a partition in flight. One that is still
/// out of order after these has really lost count, and must hear so.
const IN_FLIGHT: u8 = 5;
/// librdkafka is also sent to [stand-ins](crate::api::metadata), so any of its batches may be behind one
/// that failed at another node. It begins each try with its oldest batch, and waits between tries. A
/// batch that has come this often with none before it is therefore the oldest.
const TRIES: u8 = 10;
const MAX_PARTITIONS: usize = 20_000;

/// What bears on one response, besides the connection's earlier ones.
#[derive(Clone, Copy)]
pub struct ErrorContext<'a> {
    /// The term of each shard that this node leads.
    pub leading: &'a BTreeMap<ShardId, u64>,
    /// How many moves the cluster has made. One gives its partitions another leader too.
    pub moves: u64,
    pub library: Library,
    pub is_transactional: bool,
}

/// What one connection's producer may have been through.
#[derive(Default)]
pub struct SequenceErrors {
    leading: BTreeMap<ShardId, u64>,
    moves: u64,
    /// By a hash of topic and index. One that has had no answer since `leading` or `moves` changed
    /// may have failed at a former leader.
    partitions: HashMap<u64, Partition>,
}

/// Every batch looks one up, so what is seldom needed is in boxes.
#[derive(Default)]
struct Partition {
    /// How many more batches may be out of order, from a client other than librdkafka.
    excuses: u8,
    /// Set if librdkafka's last batches were all out of order: the lowest, and how often it came.
    gap: Option<Box<(BatchSequence, u8)>>,
    /// The last batch at sequence 0 that was acknowledged on this connection, and its offset.
    opened: Option<Box<(BatchSequence, i64)>>,
}

impl SequenceErrors {
    /// Must see each of the connection's responses, in order, as the answers for each topic.
    pub fn amend<'a>(
        &mut self,
        topics: impl Iterator<Item = (&'a [u8], &'a mut [BatchAnswer])>,
        ErrorContext { leading, moves, library, is_transactional }: ErrorContext,
    ) {
        let has_changed = moves > 0 || leading.values().any(|&term| term > 1);
        // Each makes librdkafka fail the batch and take a new epoch. The other would be fatal to it.
        let last_error = if is_transactional { UnknownProducerId } else { InvalidProducerEpoch };
        let excuses = if has_changed { IN_FLIGHT } else { 0 };
        if self.leading != *leading || self.moves != moves {
            (self.leading, self.moves) = (leading.clone(), moves);
            for partition in self.partitions.values_mut() {
                partition.excuses = partition.excuses.max(excuses);
            }
        }
        for (name, answers) in topics {
            // The name is as long as the client likes, so it is not hashed for each partition.
            let name = self.partitions.hasher().hash_one(name);
            for answer in answers {
                let key = self.partitions.hasher().hash_one((name, answer.index));
                if self.partitions.len() == MAX_PARTITIONS && !self.partitions.contains_key(&key) {
                    self.make_room();
                }
                let fresh = Partition { excuses, ..Partition::default() };
                let (partition, batch) =
                    (self.partitions.entry(key).or_insert(fresh), answer.numbers.map(|it| it.0));
                if answer.error_code == CorruptMessage.code() && library.fails_damaged_batches() {
                    // It encodes the batch afresh for each try, which helps if the network did the damage.
                    answer.error_code = NetworkException.code();
                }
                match library {
                    Library::Librdkafka => {
                        partition.amend_for_librdkafka(answer, batch, last_error)
                    }
                    _ => partition.amend(answer),
                }
                if let Some(batch) = batch.filter(|_| library.may_restart_numbering()) {
                    partition.refuse_if_restarted(answer, batch);
                }
            }
        }
    }

    /// Keeps some of the gaps that are being counted, so that even a very wide producer's come to an end.
    fn make_room(&mut self) {
        let mut room = MAX_PARTITIONS / 2;
        self.partitions.retain(|_, partition| {
            let is_kept = partition.gap.is_some() && room > 0;
            room -= usize::from(is_kept);
            is_kept
        });
    }
}

impl Partition {
    fn amend(&mut self, answer: &mut BatchAnswer) {
        self.excuses = match ResponseError::try_from_code(answer.error_code) {
            Some(OutOfOrderSequenceNumber | UnknownProducerId) if self.excuses > 0 => {
                excuse(answer);
                self.excuses - 1
            }
            Some(UnknownProducerId) => {
                // Without this, the Java client sends the batch again unchanged until it expires.
                answer.details().log_start_offset = 0;
                0
            }
            Some(error) if error.is_retriable() => IN_FLIGHT,
            _ => 0,
        };
    }

    /// To the log, a new count that begins with the same batch as the old one looks like a retry. But
    /// no client retries on the very connection on which it was told that the batch is stored.
    fn refuse_if_restarted(&mut self, answer: &mut BatchAnswer, batch: BatchSequence) {
        let opened = (batch, answer.base_offset);
        if batch.first == 0
            && answer.error_code == 0
            && self.opened.replace(opened.into()).is_some_and(|it| *it == opened)
        {
            replace(answer, OutOfOrderSequenceNumber, "these sequence numbers were used before");
        }
    }

    fn amend_for_librdkafka(
        &mut self,
        answer: &mut BatchAnswer,
        batch: Option<BatchSequence>,
        last_error: ResponseError,
    ) {
        let error = ResponseError::try_from_code(answer.error_code);
        let is_gap = matches!(error, Some(OutOfOrderSequenceNumber | UnknownProducerId));
        self.gap = batch
            .filter(|_| is_gap)
            .and_then(|batch| self.count_gap(answer, batch, last_error))
            .map(Box::new);
    }

    fn count_gap(
        &self,
        answer: &mut BatchAnswer,
        batch: BatchSequence,
        last_error: ResponseError,
    ) -> Option<(BatchSequence, u8)> {
        let (lowest, tries) = match self.gap.as_deref() {
            Some(&(lowest, tries)) if lowest.run == batch.run && lowest.first <= batch.first => {
                (lowest, tries + u8::from(lowest.first == batch.first))
            }
            _ => (batch, 1),
        };
        if tries < TRIES {
            match tries == TRIES - 1 && batch != lowest {
                true => replace(answer, OutOfOrderSequenceNumber, "a new epoch is needed"),
                false => excuse(answer),
            }
            return Some((lowest, tries));
        }
        let message =
            "the partition lacks this producer's earlier records, so these were not stored";
        replace(answer, last_error, message);
        None
    }
}

fn excuse(answer: &mut BatchAnswer) {
    replace(answer, NotEnoughReplicas, "an earlier batch must be sent again");
}

fn replace(answer: &mut BatchAnswer, error: ResponseError, message: &'static str) {
    answer.fail(error, Some(message.into()));
}

#[cfg(test)]
mod tests {
    use kafka_protocol::messages::produce_response::PartitionProduceResponse;
    use tagline_log::{ProducerSequence, Tag};

    use super::*;

    const GAP: i16 = 45;
    const AGAIN: i16 = 19;
    const ELSEWHERE: i16 = 6;
    const FAILS_ALONE: i16 = 47;
    const UNKNOWN: i16 = 59;

    struct Connection {
        errors: SequenceErrors,
        library: Library,
        term: u64,
        partition: i32,
        /// Another one stands for a topic that was made again.
        space: u32,
    }

    impl Default for Connection {
        fn default() -> Self {
            let errors = SequenceErrors::default();
            Self { errors, library: Library::Java, term: 0, partition: 0, space: 0 }
        }
    }

    impl Connection {
        fn of_librdkafka() -> Self {
            Self { library: Library::Librdkafka, ..Self::default() }
        }

        fn answer(&mut self, first: u32, code: i16) -> PartitionProduceResponse {
            let serial = ProducerSequence { source: 1, epoch: 0, first, owner: 0 };
            let numbers = BatchSequence::new(Tag::local(ShardId(1), self.space, 0), serial);
            let leading = &BTreeMap::from([(ShardId::CONTROL, self.term)]);
            let now =
                ErrorContext { leading, moves: 0, library: self.library, is_transactional: false };
            let mut answers = [BatchAnswer::new(self.partition)];
            (answers[0].error_code, answers[0].numbers) = (code, Some((numbers, 1)));
            self.errors.amend([(&b"topic"[..], &mut answers[..])].into_iter(), now);
            let [answer] = answers;
            answer.into()
        }

        fn told(&mut self, first: u32, code: i16) -> i16 {
            self.answer(first, code).error_code
        }
    }

    #[test]
    fn a_gap_is_excused_after_a_change_of_leader_until_a_batch_is_stored() {
        let mut connection = Connection::default();
        let answers = [(1, GAP), (1, 0), (3, GAP), (3, GAP), (3, 0), (3, GAP)];
        let answers = answers.map(|(term, code)| {
            connection.term = term;
            connection.told(1, code)
        });
        assert_eq!(answers, [GAP, 0, AGAIN, AGAIN, 0, GAP]);
    }

    #[test]
    fn a_gap_of_librdkafka_is_excused_although_nothing_has_changed_but_not_for_ever() {
        let mut connection = Connection::of_librdkafka();
        assert_eq!([(1, GAP), (0, 0)].map(|it| connection.told(it.0, it.1)), [AGAIN, 0]);
        let mut try_five = || [7, 8, 9, 10, 11].map(|first| connection.told(first, GAP));
        (2..TRIES).for_each(|_| assert_eq!(try_five(), [AGAIN; 5]));
        assert_eq!(try_five(), [AGAIN, GAP, GAP, GAP, GAP], "it takes a new epoch, and none fails");
        assert_eq!(try_five(), [FAILS_ALONE, AGAIN, AGAIN, AGAIN, AGAIN]);
    }

    #[test]
    fn batches_of_librdkafka_behind_one_that_keeps_failing_for_now_never_fail() {
        let mut connection = Connection::of_librdkafka();
        for code in [GAP, UNKNOWN].repeat(100) {
            assert_eq!([connection.told(0, AGAIN), connection.told(1, code)], [AGAIN; 2]);
        }
    }

    /// Whatever this connection has seen, the batch may have failed on another one first.
    #[test]
    fn librdkafka_that_was_forgotten_or_whose_topic_was_made_again_gets_no_fatal_error() {
        for (has_stored, spaces_on, code) in
            [(false, 0, UNKNOWN), (true, 0, UNKNOWN), (true, 1, GAP), (true, 1, UNKNOWN)]
        {
            let mut connection = Connection::of_librdkafka();
            if has_stored {
                connection.told(0, 0);
            }
            connection.space = spaces_on;
            (1..TRIES).for_each(|_| assert_eq!(connection.told(1, code), AGAIN));
            assert_eq!(connection.told(1, code), FAILS_ALONE);
        }
    }

    #[test]
    fn a_gap_of_librdkafka_ends_although_it_writes_more_partitions_than_are_remembered() {
        let mut connection = Connection::of_librdkafka();
        let mut round = || {
            for partition in 1..=MAX_PARTITIONS as i32 {
                connection.partition = partition;
                connection.told(0, 0);
            }
            connection.partition = 0;
            connection.told(1, GAP)
        };
        assert_eq!((0..TRIES).map(|_| round()).last(), Some(FAILS_ALONE));
    }

    #[test]
    fn librdkafka_gets_no_fatal_error_from_a_node_that_has_lost_and_regained_its_lead() {
        for (spaces_on, code) in [(1, GAP), (1, ELSEWHERE), (0, UNKNOWN)] {
            let mut connection = Connection::of_librdkafka();
            connection.told(0, 0);
            // Meanwhile the next batch may have failed at the other leader.
            (connection.term, connection.space) = (2, spaces_on);
            assert_ne!(connection.told(1, code), UNKNOWN);
        }
    }

    #[test]
    fn java_is_told_that_it_was_forgotten_with_the_offset_that_it_waits_for() {
        let answer = Connection::default().answer(5, UNKNOWN);
        assert_eq!((answer.error_code, answer.log_start_offset), (UNKNOWN, 0));
    }
}
