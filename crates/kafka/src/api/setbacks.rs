//! Chooses the error for a batch that does not follow on from what its partition has stored.
//!
//! When a batch fails for now, here or at a former leader, those behind it may reach the log, which
//! refuses them as out of order. librdkafka answers that error by starting a new epoch and sending
//! *all* of its unanswered batches as new, so any that a dying leader had stored would be stored
//! twice. Those behind are therefore given an error after which they are simply sent again.
//!
//! The gap may also be for good, because the topic was made again, the cluster was restored or the
//! producer was forgotten. Java and franz-go then take a new epoch at `OUT_OF_ORDER_SEQUENCE_NUMBER`.
//! For librdkafka that error is fatal. So is `UNKNOWN_PRODUCER_ID`, unless it is the first error that
//! the batch has met, and then it takes a new epoch too. It gets that error where this can be known.
//! Otherwise its batch fails alone after some tries, and the next ones come under a new epoch.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::HashMap;
use kafka_protocol::ResponseError::{self, *};
use kafka_protocol::messages::ProduceResponse;
use kafka_protocol::messages::produce_response::PartitionProduceResponse;
use tagline_log::{Serial, ShardId, Tag};

/// An idempotent producer has at most this many batches of a partition in flight. One that is still
/// out of order after these has really lost count, and must hear so.
const IN_FLIGHT: u8 = 5;
/// librdkafka is also sent to [stand-ins](super::metadata), so any of its batches may be behind one
/// that failed at another node. It begins each try with its oldest batch, and waits between tries. A
/// batch that has come this often with none before it is therefore the oldest.
const TRIES: u8 = 10;
/// By default librdkafka asks for metadata every five minutes, so after this it knows the leader.
const SETTLED: Duration = Duration::from_secs(360);
const MAX_PARTITIONS: usize = 20_000;

/// A batch's place in its producer's numbering.
#[derive(Clone, Copy)]
pub struct Numbers {
    tag: Tag,
    /// The producer and its epoch.
    run: (u64, u16),
    first: u32,
    next: u32,
}

impl Numbers {
    pub fn new(tag: Tag, Serial { source, epoch, first, .. }: Serial, count: u32) -> Self {
        Self { tag, run: (source, epoch), first, next: first.wrapping_add(count) & i32::MAX as u32 }
    }
}

/// What bears on one response, besides the connection's earlier ones.
#[derive(Clone, Copy)]
pub struct Circumstances<'a> {
    /// The term of each shard that this node leads.
    pub leading: &'a BTreeMap<ShardId, u64>,
    /// How many moves the cluster has made. One gives its partitions another leader too.
    pub moves: u64,
    /// For how long `leading` has been as it is.
    pub leads_age: Duration,
    pub is_librdkafka: bool,
}

/// What one connection's producer may have been through.
#[derive(Default)]
pub struct Setbacks {
    leading: BTreeMap<ShardId, u64>,
    moves: u64,
    /// By a hash of topic and index. One that has had no answer since `leading` or `moves` changed
    /// may have failed at a former leader.
    partitions: HashMap<u64, Partition>,
}

#[derive(Default)]
struct Partition {
    /// How many more batches may be out of order, from a client other than librdkafka.
    excuses: u8,
    last: Last,
}

/// What came of a partition's last batch.
#[derive(Clone, Copy, Default)]
enum Last {
    #[default]
    Nothing,
    Stored(Numbers),
    Failed,
    /// The last batches were all out of order. This is the lowest of them, and how often it came.
    Gap(Numbers, u8),
}

impl Setbacks {
    /// Must see each of the connection's responses, in order, with the numbers of its batches.
    pub fn amend(
        &mut self,
        response: &mut ProduceResponse,
        numbers: &[Option<Numbers>],
        Circumstances { leading, moves, leads_age, is_librdkafka }: Circumstances,
    ) {
        let has_changed = moves > 0 || leading.values().any(|&term| term > 1);
        let excuses = if has_changed { IN_FLIGHT } else { 0 };
        if self.leading != *leading || self.moves != moves {
            (self.leading, self.moves) = (leading.clone(), moves);
            for partition in self.partitions.values_mut() {
                partition.excuses = partition.excuses.max(excuses);
                // The batch after a stored one may have failed at another leader in between.
                if matches!(partition.last, Last::Stored(_)) {
                    partition.last = Last::Failed;
                }
            }
        }
        let mut numbers = numbers.iter().copied();
        for topic in &mut response.responses {
            // The name is as long as the client likes, so it is not hashed for each partition.
            let name = self.partitions.hasher().hash_one(&topic.name);
            for answer in &mut topic.partition_responses {
                let key = self.partitions.hasher().hash_one((name, answer.index));
                if self.partitions.len() == MAX_PARTITIONS && !self.partitions.contains_key(&key) {
                    self.partitions.clear();
                }
                let fresh = Partition { excuses, last: Last::Nothing };
                let (partition, batch) =
                    (self.partitions.entry(key).or_insert(fresh), numbers.next().flatten());
                match is_librdkafka {
                    true => partition.amend_for_librdkafka(answer, batch, leads_age >= SETTLED),
                    false => partition.amend(answer),
                }
            }
        }
    }
}

impl Partition {
    fn amend(&mut self, answer: &mut PartitionProduceResponse) {
        self.excuses = match ResponseError::try_from_code(answer.error_code) {
            Some(OutOfOrderSequenceNumber | UnknownProducerId) if self.excuses > 0 => {
                excuse(answer);
                self.excuses - 1
            }
            Some(UnknownProducerId) => {
                // Without this, the Java client sends the batch again unchanged until it expires.
                answer.log_start_offset = 0;
                0
            }
            Some(error) if error.is_retriable() => IN_FLIGHT,
            _ => 0,
        };
    }

    fn amend_for_librdkafka(
        &mut self,
        answer: &mut PartitionProduceResponse,
        batch: Option<Numbers>,
        is_leader_settled: bool,
    ) {
        let error = ResponseError::try_from_code(answer.error_code);
        let is_gap = matches!(error, Some(OutOfOrderSequenceNumber | UnknownProducerId));
        let Some(batch) = batch else { return self.last = Last::Failed };
        let stored_before = match self.last {
            Last::Stored(last) if (last.run, last.next) == (batch.run, batch.first) => Some(last),
            _ => None,
        };
        // No node would take it, so it must not go to the new leader with an error behind it.
        let is_made_again = stored_before.is_some_and(|last| last.tag != batch.tag)
            && batch.first != 0
            && (is_gap || error == Some(NotLeaderOrFollower));
        let is_first_try =
            stored_before.is_some() || is_leader_settled && matches!(self.last, Last::Nothing);
        self.last = if is_made_again {
            replace(answer, UnknownProducerId, "the topic was deleted and made again");
            Last::Failed
        } else if error == Some(UnknownProducerId) && is_first_try {
            Last::Failed
        } else if is_gap {
            self.count_gap(answer, batch)
        } else if matches!(error, None | Some(DuplicateSequenceNumber)) {
            Last::Stored(batch)
        } else {
            Last::Failed
        };
    }

    fn count_gap(&self, answer: &mut PartitionProduceResponse, batch: Numbers) -> Last {
        let (lowest, tries) = match self.last {
            Last::Gap(lowest, tries) if lowest.run == batch.run && lowest.first <= batch.first => {
                (lowest, tries + u8::from(lowest.first == batch.first))
            }
            _ => (batch, 1),
        };
        if tries < TRIES {
            excuse(answer);
            return Last::Gap(lowest, tries);
        }
        let message =
            "the partition lacks this producer's earlier records, so these were not stored";
        replace(answer, InvalidProducerEpoch, message);
        Last::Failed
    }
}

fn excuse(answer: &mut PartitionProduceResponse) {
    replace(answer, NotEnoughReplicas, "an earlier batch must be sent again");
}

fn replace(answer: &mut PartitionProduceResponse, error: ResponseError, message: &'static str) {
    (answer.error_code, answer.error_message) = (error.code(), Some(message.into()));
}

#[cfg(test)]
mod tests {
    use kafka_protocol::messages::produce_response::*;

    use super::*;

    const GAP: i16 = 45;
    const AGAIN: i16 = 19;
    const ELSEWHERE: i16 = 6;
    const FAILS_ALONE: i16 = 47;
    const UNKNOWN: i16 = 59;

    #[derive(Default)]
    struct Connection {
        setbacks: Setbacks,
        is_librdkafka: bool,
        term: u64,
        leads_age: Duration,
        /// Another one stands for a topic that was made again.
        space: u32,
    }

    impl Connection {
        fn of_librdkafka() -> Self {
            Self { is_librdkafka: true, ..Self::default() }
        }

        fn answer(&mut self, first: u32, code: i16) -> PartitionProduceResponse {
            let answer = PartitionProduceResponse::default().with_error_code(code);
            let topic = TopicProduceResponse::default().with_partition_responses(vec![answer]);
            let mut response = ProduceResponse::default().with_responses(vec![topic]);
            let serial = Serial { source: 1, epoch: 0, first, owner: 0 };
            let numbers = Numbers::new(Tag::local(ShardId(1), self.space, 0), serial, 1);
            let Self { is_librdkafka, leads_age, .. } = *self;
            let leading = &BTreeMap::from([(ShardId::CONTROL, self.term)]);
            let now = Circumstances { leading, moves: 0, leads_age, is_librdkafka };
            self.setbacks.amend(&mut response, &[Some(numbers)], now);
            response.responses.remove(0).partition_responses.remove(0)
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
        (1..TRIES).for_each(|_| assert_eq!(try_five(), [AGAIN; 5]));
        assert_eq!(try_five(), [FAILS_ALONE, AGAIN, AGAIN, AGAIN, AGAIN]);
    }

    #[test]
    fn batches_of_librdkafka_behind_one_that_keeps_failing_for_now_never_fail() {
        let mut connection = Connection { leads_age: SETTLED, ..Connection::of_librdkafka() };
        for code in [GAP, UNKNOWN].repeat(100) {
            assert_eq!([connection.told(0, AGAIN), connection.told(1, code)], [AGAIN; 2]);
        }
    }

    #[test]
    fn librdkafka_is_told_at_its_first_try_that_a_topic_was_made_again_and_never_later() {
        for code in [GAP, ELSEWHERE] {
            let mut connection = Connection::of_librdkafka();
            connection.told(0, 0);
            connection.space += 1;
            assert_eq!(connection.told(1, code), UNKNOWN);
        }
        let mut connection = Connection::of_librdkafka();
        assert_eq!([connection.told(0, 0), connection.told(1, ELSEWHERE)], [0, ELSEWHERE]);
        connection.space += 1;
        assert_eq!(connection.told(1, GAP), AGAIN);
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
    fn librdkafka_is_told_that_it_was_forgotten_unless_it_may_have_tried_a_former_leader() {
        let mut connection = Connection { leads_age: SETTLED, ..Connection::of_librdkafka() };
        assert_eq!(connection.told(5, UNKNOWN), UNKNOWN);
        assert_eq!(Connection::of_librdkafka().told(5, UNKNOWN), AGAIN);
    }

    #[test]
    #[should_panic(expected = "this error ends librdkafka")]
    fn known_issue_a_forgotten_librdkafka_dies_if_its_batch_has_failed_on_another_connection() {
        let connect = || Connection { leads_age: SETTLED, ..Connection::of_librdkafka() };
        connect().told(5, AGAIN);
        assert!(connect().told(5, UNKNOWN) != UNKNOWN, "this error ends librdkafka");
    }

    #[test]
    fn java_is_told_that_it_was_forgotten_with_the_offset_that_it_waits_for() {
        let answer = Connection::default().answer(5, UNKNOWN);
        assert_eq!((answer.error_code, answer.log_start_offset), (UNKNOWN, 0));
    }
}
