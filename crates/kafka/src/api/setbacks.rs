//! Keeps a passing failure from looking like a producer that has lost count.
//!
//! When a batch fails for now, here or at a former leader, those behind it may reach the log, which
//! refuses them as out of order. librdkafka answers that error by starting a new epoch and sending
//! *all* of its unanswered batches as new, so any that a dying leader had stored would be stored
//! twice. Those behind are therefore given an error after which they are simply sent again.
//!
//! librdkafka is also sent to [stand-ins](super::metadata), so any of its batches may be behind one
//! that failed at another node, although nothing has happened here. It always gets that error
//! first.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use foldhash::HashMap;
use kafka_protocol::ResponseError::{self, NotEnoughReplicas, OutOfOrderSequenceNumber};
use kafka_protocol::messages::ProduceResponse;
use tagline_log::ShardId;

/// An idempotent producer has at most this many batches of a partition in flight. One that is still
/// out of order after these has really lost count, and must hear so.
const IN_FLIGHT: u8 = 5;
/// librdkafka may be misled several times in a row. It waits between tries, so these take a while.
const MISLED: u8 = 20 * IN_FLIGHT;
const MAX_PARTITIONS: usize = 20_000;

/// What one connection's producer may have been through.
#[derive(Default)]
pub struct Setbacks {
    /// The term of each shard that this node leads.
    leading: BTreeMap<ShardId, u64>,
    /// How many moves the cluster has made. One gives its partitions another leader too.
    moves: u64,
    /// How many more of a partition's batches may be out of order, by a hash of topic and index.
    /// One that has had no answer since `leading` changed may have failed at a former leader.
    excuses: HashMap<u64, u8>,
}

impl Setbacks {
    /// Must see each of the connection's responses, in order.
    pub fn amend(
        &mut self,
        response: &mut ProduceResponse,
        leading: &BTreeMap<ShardId, u64>,
        moves: u64,
        is_librdkafka: bool,
    ) {
        if self.leading != *leading || self.moves != moves {
            *self = Self { leading: leading.clone(), moves, ..Self::default() };
        }
        let has_changed = moves > 0 || leading.values().any(|&term| term > 1);
        let usual = if is_librdkafka { MISLED } else { 0 };
        let after_failure = usual.max(IN_FLIGHT);
        let at_first = if has_changed { after_failure } else { usual };
        for topic in &mut response.responses {
            for answer in &mut topic.partition_responses {
                let key = self.excuses.hasher().hash_one((&topic.name, answer.index));
                if self.excuses.len() == MAX_PARTITIONS && !self.excuses.contains_key(&key) {
                    self.excuses.clear();
                }
                let excuses = self.excuses.entry(key).or_insert(at_first);
                *excuses = match ResponseError::try_from_code(answer.error_code) {
                    Some(OutOfOrderSequenceNumber) if *excuses > 0 => {
                        answer.error_code = NotEnoughReplicas.code();
                        answer.error_message = Some("an earlier batch must be sent again".into());
                        *excuses - 1
                    }
                    Some(error) if error.is_retriable() => after_failure,
                    _ => usual,
                };
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use kafka_protocol::messages::produce_response::*;

    use super::*;

    const GAP: i16 = 45;
    const AGAIN: i16 = 19;

    fn told(setbacks: &mut Setbacks, term: u64, code: i16, is_librdkafka: bool) -> i16 {
        let answer = PartitionProduceResponse::default().with_error_code(code);
        let topic = TopicProduceResponse::default().with_partition_responses(vec![answer]);
        let mut response = ProduceResponse::default().with_responses(vec![topic]);
        setbacks.amend(
            &mut response,
            &BTreeMap::from([(ShardId::CONTROL, term)]),
            0,
            is_librdkafka,
        );
        response.responses[0].partition_responses[0].error_code
    }

    #[test]
    fn a_gap_is_excused_after_a_change_of_leader_until_a_batch_is_stored() {
        let mut setbacks = Setbacks::default();
        let answers = [(1, GAP), (1, 0), (3, GAP), (3, GAP), (3, 0), (3, GAP)];
        let answers = answers.map(|(term, code)| told(&mut setbacks, term, code, false));
        assert_eq!(answers, [GAP, 0, AGAIN, AGAIN, 0, GAP]);
    }

    #[test]
    fn a_gap_of_librdkafka_is_excused_although_nothing_has_changed_but_not_for_ever() {
        let mut setbacks = Setbacks::default();
        assert_eq!([GAP, 0].map(|code| told(&mut setbacks, 1, code, true)), [AGAIN, 0]);
        let answers = std::iter::repeat_with(|| told(&mut setbacks, 1, GAP, true));
        assert_eq!(answers.take_while(|&it| it == AGAIN).count(), usize::from(MISLED));
    }
}
