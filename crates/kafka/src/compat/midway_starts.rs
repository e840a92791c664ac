//! Decides when a producer that never takes a new epoch may begin a partition above sequence 0.
//!
//! KafkaJS and aiokafka keep their counts when a topic is made again, or a restore takes all their records.
//! Either has only one batch of a partition open at a node. But KafkaJS may have another at a former leader,
//! and lowers its count when that fails. So it must be unlikely that there is one. If there is, the log
//! still loses nothing: see [`tagline_log::RetryEvidence::may_begin_midway`].

use std::time::{Duration, Instant};

use kafka_protocol::ResponseError::OutOfOrderSequenceNumber;

use super::{BatchAnswer, BatchSequence};

/// Twice the time after which KafkaJS gives up on a request.
const LONG_REFUSED: Duration = Duration::from_secs(60);

/// The producer that one connection last told that it had lost count, and when it first did.
#[derive(Default)]
pub struct MidwayStarts(Option<((u64, u16), Instant)>);

impl MidwayStarts {
    /// Must see the answers as the client will.
    pub fn note(&mut self, answers: &[BatchAnswer], now: Instant) {
        let refused = answers.iter().filter(|it| it.error_code == OutOfOrderSequenceNumber.code());
        for (batch, _) in refused.filter_map(|it| it.numbers) {
            self.0 = self.0.filter(|it| it.0 == batch.run).or(Some((batch.run, now)));
        }
    }

    /// A client that is not known to be KafkaJS must first show that a refusal does not make it take a new epoch.
    /// `is_remade` says that the topic may have replaced another, and that only this node has led the partition.
    pub fn allows(
        &self,
        batch: BatchSequence,
        is_kafkajs: bool,
        is_remade: impl FnOnce() -> bool,
        now: Instant,
    ) -> bool {
        match self.0.filter(|it| it.0 == batch.run) {
            _ if batch.first == 0 || batch.run.1 > 0 => false,
            Some((_, since)) => now >= since + LONG_REFUSED || is_remade(),
            None => is_kafkajs && is_remade(),
        }
    }
}

#[cfg(test)]
mod tests {
    use tagline_log::Tag;

    use super::*;

    #[test]
    fn where_another_node_may_have_led_a_producer_begins_midway_only_after_a_minute_of_refusals() {
        let batch = |run| BatchSequence { tag: Tag::from_bits(0), run, first: 5 };
        let (mut starts, mut answer, start) =
            (MidwayStarts::default(), BatchAnswer::new(0), Instant::now());
        let later = start + LONG_REFUSED;
        assert!(!starts.allows(batch((1, 0)), true, || false, later));
        answer.numbers = Some((batch((1, 0)), 1));
        answer.fail(OutOfOrderSequenceNumber, None);
        let answers = [answer];
        for now in [start, start + LONG_REFUSED / 2] {
            starts.note(&answers, now);
            assert!(!starts.allows(batch((1, 0)), true, || false, now));
        }
        let allows = |run| starts.allows(batch(run), false, || false, later);
        assert_eq!([(1, 0), (1, 1), (2, 0)].map(allows), [true, false, false]);
    }
}
