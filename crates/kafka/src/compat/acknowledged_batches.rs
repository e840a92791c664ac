//! What one connection's answers show about the batches that its producer will never send again.
//!
//! The log refuses a batch that begins an epoch and equals a stored one, since it may be a retry. A
//! producer whose batches are all equal would thus be refused for good. But most libraries give up on
//! an answer only by closing its connection. So while that is open, a batch that was acknowledged or
//! refused for good on it is done with, and the log can be told so: see [`tagline_log::RetryEvidence::settled`].
//!
//! Java goes on while an earlier batch is in flight, through this connection or another. But it has at
//! most five requests open on each, and they are answered in order. So a batch is done with once five
//! later ones have followed it here, unless its answer left it in doubt: see [`ProducerConnection`].

use std::hash::{BuildHasher, RandomState};

use foldhash::HashMap;
use kafka_protocol::ResponseError::{RequestTimedOut, UnknownServerError};
use tagline_log::{ProducerConnection, Tag};

use super::{BatchAnswer, BatchSequence, Library};

const MAX_PAIRS: usize = 20_000;
const MAX_SEQUENCE: u32 = i32::MAX as u32;

#[derive(Default)]
pub struct AcknowledgedBatches {
    /// By producer and partition. To forget one costs only refusals.
    pairs: HashMap<(u64, Tag), Progress>,
    pipeline: Option<ProducerConnection>,
}

#[derive(Default)]
struct Progress {
    /// The producer is done with all that it has numbered before this epoch and sequence number.
    before: Option<(u16, u32)>,
    /// Of the batches at sequence 0 that were refused since: the first one's epoch, and how many.
    refused: Option<(u16, usize)>,
    /// Whether the epoch of `before` began with the batch that was numbered 0 in it. Sarama may
    /// instead send one that it numbered earlier, and then has that epoch's own still to send.
    began_with_own: bool,
}

impl AcknowledgedBatches {
    /// That of the connection's next request. It is random, so that no other connection has it.
    pub fn pipeline(&mut self) -> ProducerConnection {
        *self
            .pipeline
            .get_or_insert_with(|| ProducerConnection(RandomState::new().hash_one(()) as u32))
    }

    /// What the log may be told with this batch, if it begins an epoch: how far its producer is done,
    /// and [`tagline_log::RetryEvidence::exact_before`]. Sarama has at most one retry that begins an epoch, so
    /// after one refusal only a client that sends the same batches again can have any left.
    pub fn hints(
        &self,
        batch: BatchSequence,
        library: Library,
    ) -> (Option<(u16, u32)>, Option<u16>) {
        let progress = (batch.first == 0).then(|| self.pairs.get(&(batch.run.0, batch.tag)));
        let Some(Progress { before, refused, .. }) = progress.flatten() else {
            return (None, None);
        };
        (*before, refused.filter(|_| library.may_be_unnamed()).map(|(epoch, _)| epoch))
    }

    /// Whether this batch begins an epoch, and its producer can have no other that is numbered 0.
    /// That is so if the same held for each earlier epoch's first batch, and all were acknowledged here.
    pub fn is_only_start(&self, batch: BatchSequence) -> bool {
        let (source, epoch) = batch.run;
        let leads_up_to_it = |it: &Progress| {
            it.began_with_own
                && it.before.is_some_and(|(last, _)| last.checked_add(1) == Some(epoch))
        };
        batch.first == 0 && self.pairs.get(&(source, batch.tag)).is_some_and(leads_up_to_it)
    }

    /// Must see the connection's answers in order.
    pub fn note(&mut self, answers: &[BatchAnswer], most_renumbered: Option<usize>) {
        let Some(most_renumbered) = most_renumbered else { return };
        for answer in answers {
            let Some((batch, count)) = answer.numbers else { continue };
            if answer.error_code == 0 {
                self.note_stored(batch, count);
            } else if answer.error_code == UnknownServerError.code() && batch.first == 0 {
                self.note_refused(batch, most_renumbered);
            } else if answer.error_code == RequestTimedOut.code() {
                // The batch may be stored, and will come again.
                self.pipeline = None;
            }
        }
    }

    /// A batch behind one that has no answer here does not count. franz-go sends it again.
    fn note_stored(&mut self, batch: BatchSequence, count: u32) {
        let ((source, epoch), first) = (batch.run, batch.first);
        let before = Some((epoch, first.wrapping_add(count) & MAX_SEQUENCE));
        if first == 0 {
            let began_with_own = epoch == 0 || self.is_only_start(batch);
            *self.entry(batch) = Progress { before, refused: None, began_with_own };
        } else if let Some(progress) = self.pairs.get_mut(&(source, batch.tag))
            && progress.before == Some((epoch, first))
        {
            progress.before = before;
        }
    }

    /// A producer sends its oldest batch first, so each refusal rids it of one from an earlier epoch,
    /// until it has none left.
    fn note_refused(&mut self, batch: BatchSequence, most_renumbered: usize) {
        let progress = self.entry(batch);
        let (epoch, count) = progress.refused.get_or_insert((batch.run.1, 0));
        *count += 1;
        if *count >= most_renumbered {
            *progress = Progress { before: Some((*epoch, 0)), ..Progress::default() };
        }
    }

    fn entry(&mut self, batch: BatchSequence) -> &mut Progress {
        let key = (batch.run.0, batch.tag);
        if self.pairs.len() == MAX_PAIRS && !self.pairs.contains_key(&key) {
            // Half stay, so that even a very wide producer's refusals come to an end.
            let mut room = MAX_PAIRS / 2;
            self.pairs.retain(|_, _| room.checked_sub(1).map(|left| room = left).is_some());
        }
        self.pairs.entry(key).or_default()
    }
}

#[cfg(test)]
mod tests {
    use tagline_log::ShardId;

    use super::*;

    const STORED: i16 = 0;
    const REFUSED: i16 = -1;

    fn numbers(epoch: u16, first: u32) -> BatchSequence {
        BatchSequence { tag: Tag::local(ShardId(1), 70, 0), run: (1, epoch), first }
    }

    /// Notes the answer to a batch of two records.
    fn note(settled: &mut AcknowledgedBatches, (epoch, first, code): (u16, u32, i16)) {
        let mut answer = BatchAnswer::new(0);
        (answer.error_code, answer.numbers) = (code, Some((numbers(epoch, first), 2)));
        settled.note(&[answer], Some(3));
    }

    /// What the log is told with a new epoch, after these answers.
    fn settled_after(answers: &[(u16, u32, i16)]) -> Option<(u16, u32)> {
        let mut settled = AcknowledgedBatches::default();
        answers.iter().for_each(|&answer| note(&mut settled, answer));
        let stranger = BatchSequence { run: (2, 99), ..numbers(99, 0) };
        assert_eq!(settled.hints(stranger, Library::Java), (None, None));
        let (before, exact_before) = settled.hints(numbers(99, 0), Library::Java);
        assert_eq!(exact_before, None);
        before
    }

    #[test]
    fn a_pipeline_ends_with_its_connection_and_with_an_answer_that_leaves_a_batch_in_doubt() {
        let mut settled = AcknowledgedBatches::default();
        let first = settled.pipeline();
        note(&mut settled, (0, 0, STORED));
        assert_eq!(settled.pipeline(), first);
        note(&mut settled, (0, 2, RequestTimedOut.code()));
        assert_ne!(settled.pipeline(), first);
        assert_ne!(AcknowledgedBatches::default().pipeline(), first);
    }

    #[test]
    fn one_refusal_rids_sarama_of_its_retries_but_not_a_client_that_sends_the_same_batches() {
        let mut settled = AcknowledgedBatches::default();
        assert_eq!(settled.hints(numbers(4, 0), Library::Other), (None, None));
        note(&mut settled, (4, 0, REFUSED));
        assert_eq!(settled.hints(numbers(5, 0), Library::Other), (None, Some(4)));
    }

    #[test]
    fn a_batch_is_the_only_start_of_its_epoch_if_every_earlier_epoch_was_begun_here() {
        let is_only_start = |epochs: &[u16], next| {
            let mut settled = AcknowledgedBatches::default();
            epochs.iter().for_each(|&epoch| note(&mut settled, (epoch, 0, STORED)));
            settled.is_only_start(numbers(next, 0))
        };
        assert!(is_only_start(&[0], 1) && is_only_start(&[0, 1, 2], 3));
        assert!(!is_only_start(&[], 1) && !is_only_start(&[0], 2) && !is_only_start(&[0, 1], 1));
        assert!(!is_only_start(&[1], 2) && !is_only_start(&[0, 2], 3));
    }

    #[test]
    fn an_epoch_is_settled_as_far_as_this_connection_has_acknowledged_it_from_its_start() {
        let in_doubt = RequestTimedOut.code();
        assert_eq!(settled_after(&[(1, 0, STORED), (1, 2, STORED)]), Some((1, 4)));
        assert_eq!(settled_after(&[(1, 2, STORED), (1, 4, STORED)]), None);
        assert_eq!(
            settled_after(&[(1, 0, STORED), (1, 2, in_doubt), (1, 4, STORED)]),
            Some((1, 2))
        );
    }

    #[test]
    fn earlier_epochs_are_settled_once_as_many_batches_are_refused_as_can_have_been_unanswered() {
        let refusals = [4, 5, 6, 7, 8, 9].map(|epoch| (epoch, 0, REFUSED));
        let settled = [2, 3, 5, 6].map(|count| settled_after(&refusals[..count]));
        assert_eq!(settled, [None, Some((4, 0)), Some((4, 0)), Some((7, 0))]);
        assert_eq!(settled_after(&[(4, 0, REFUSED), (4, 2, REFUSED), (4, 4, REFUSED)]), None);
        assert_eq!(settled_after(&[(4, 0, RequestTimedOut.code()); 9]), None);
    }
}
