//! What one connection's answers show about the batches that its producer will never send again.
//!
//! The log refuses a batch that begins an epoch and equals a stored one, since it may be a retry. A
//! producer whose batches are all equal would thus be refused for good. But most libraries give up on
//! an answer only by closing its connection. So while that is open, a batch that was acknowledged or
//! refused for good on it is done with, and the log can be told so: see [`tagline_log::Part::settled`].

use foldhash::HashMap;
use kafka_protocol::ResponseError::UnknownServerError;
use kafka_protocol::messages::ProduceResponse;
use tagline_log::Tag;

use super::setbacks::Numbers;

const MAX_PAIRS: usize = 20_000;
const MAX_SEQUENCE: u32 = i32::MAX as u32;

/// By producer and partition. To forget one costs only refusals.
#[derive(Default)]
pub struct Settled(HashMap<(u64, Tag), Progress>);

#[derive(Default)]
struct Progress {
    /// The producer is done with all that it has numbered before this epoch and sequence number.
    before: Option<(u16, u32)>,
    /// Of the batches at sequence 0 that were refused since: the first one's epoch, and how many.
    refused: Option<(u16, usize)>,
}

impl Settled {
    /// What the log may be told with this batch, if it begins an epoch.
    pub fn before(&self, batch: Numbers) -> Option<(u16, u32)> {
        (batch.first == 0).then(|| self.0.get(&(batch.run.0, batch.tag))?.before)?
    }

    /// Must see the connection's responses in order, each with the numbers and counts of its batches.
    pub fn note(
        &mut self,
        response: &ProduceResponse,
        batches: &[Option<(Numbers, u32)>],
        most_renumbered: Option<usize>,
    ) {
        let Some(most_renumbered) = most_renumbered else { return };
        let answers = response.responses.iter().flat_map(|topic| &topic.partition_responses);
        for (answer, batch) in answers.zip(batches) {
            let Some((batch, count)) = *batch else { continue };
            if answer.error_code == 0 {
                self.note_stored(batch, count);
            } else if answer.error_code == UnknownServerError.code() && batch.first == 0 {
                self.note_refused(batch, most_renumbered);
            }
        }
    }

    /// A batch behind one that has no answer here does not count. franz-go sends it again.
    fn note_stored(&mut self, batch: Numbers, count: u32) {
        let ((source, epoch), first) = (batch.run, batch.first);
        let before = Some((epoch, first.wrapping_add(count) & MAX_SEQUENCE));
        if first == 0 {
            *self.entry(batch) = Progress { before, refused: None };
        } else if let Some(progress) = self.0.get_mut(&(source, batch.tag))
            && progress.before == Some((epoch, first))
        {
            progress.before = before;
        }
    }

    /// A producer sends its oldest batch first, so each refusal rids it of one from an earlier epoch,
    /// until it has none left.
    fn note_refused(&mut self, batch: Numbers, most_renumbered: usize) {
        let progress = self.entry(batch);
        let (epoch, count) = progress.refused.get_or_insert((batch.run.1, 0));
        *count += 1;
        if *count >= most_renumbered {
            *progress = Progress { before: Some((*epoch, 0)), refused: None };
        }
    }

    fn entry(&mut self, batch: Numbers) -> &mut Progress {
        let key = (batch.run.0, batch.tag);
        if self.0.len() == MAX_PAIRS && !self.0.contains_key(&key) {
            // Half stay, so that even a very wide producer's refusals come to an end.
            let mut room = MAX_PAIRS / 2;
            self.0.retain(|_, _| room.checked_sub(1).map(|left| room = left).is_some());
        }
        self.0.entry(key).or_default()
    }
}

#[cfg(test)]
mod tests {
    use kafka_protocol::ResponseError::RequestTimedOut;
    use kafka_protocol::messages::produce_response::*;
    use tagline_log::ShardId;

    use super::*;

    const STORED: i16 = 0;
    const REFUSED: i16 = -1;

    fn numbers(epoch: u16, first: u32) -> Numbers {
        Numbers { tag: Tag::local(ShardId(1), 70, 0), run: (1, epoch), first }
    }

    /// What the log is told with a new epoch, after these answers to batches of two records.
    fn settled_after(answers: &[(u16, u32, i16)]) -> Option<(u16, u32)> {
        let mut settled = Settled::default();
        for &(epoch, first, code) in answers {
            let answers = vec![PartitionProduceResponse::default().with_error_code(code)];
            let topic = TopicProduceResponse::default().with_partition_responses(answers);
            let response = ProduceResponse::default().with_responses(vec![topic]);
            settled.note(&response, &[Some((numbers(epoch, first), 2))], Some(3));
        }
        assert_eq!(settled.before(Numbers { run: (2, 99), ..numbers(99, 0) }), None);
        settled.before(numbers(99, 0))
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
