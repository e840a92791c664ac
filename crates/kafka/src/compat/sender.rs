//! The only place that makes a [`RetryEvidence`], from what is known of a client and its connection.

use parking_lot::Mutex;
use tagline_batch::Batch;
use tagline_log::{ProducerConnection, RetryEvidence};

use super::acknowledged_batches::AcknowledgedBatches;
use super::batch_fingerprint::Fingerprint;
use super::{BatchSequence, Library};

/// Who has sent a produce request, as far as that bears on its retries.
#[derive(Clone, Copy, Default)]
pub struct Sender {
    pub library: Library,
    is_like_kafkajs: bool,
    via: Option<ProducerConnection>,
    is_transactional: bool,
    /// Whether the shards can compare the checksums of transactional batches.
    is_checked: bool,
}

impl Sender {
    pub fn new(
        library: Library,
        is_like_kafkajs: bool,
        pipeline: impl FnOnce() -> ProducerConnection,
    ) -> Self {
        Self {
            library,
            is_like_kafkajs,
            via: library.overtakes_unanswered_batches().then(pipeline),
            ..Self::default()
        }
    }

    /// Its batches are compared only with those of the same transaction. A new epoch aborts that, so nothing that it
    /// sends again under other numbers is stored twice.
    pub fn transactional(library: Library, format: u32) -> Self {
        Self { library, is_transactional: true, is_checked: format >= 23, ..Self::default() }
    }

    /// See [`Fingerprint::new`].
    pub fn fingerprint(&self, batch: Batch, has_objection: bool) -> Fingerprint {
        if self.is_transactional {
            return if self.is_checked {
                Fingerprint::of_payloads()
            } else {
                Fingerprint::default()
            };
        }
        let mut fingerprint = Fingerprint::new(batch, self.library, has_objection);
        if self.is_like_kafkajs {
            fingerprint.allow_for_kafkajs(batch);
        }
        fingerprint
    }

    /// The evidence that a batch's own records give.
    pub fn evidence(&self, fingerprint: &Fingerprint) -> RetryEvidence {
        if self.is_transactional {
            let may_reuse_numbers = self.is_checked && !self.library.never_reuses_numbers();
            let checksum = fingerprint.checksum;
            return RetryEvidence { checksum, may_reuse_numbers, ..RetryEvidence::NONE };
        }
        RetryEvidence {
            checksum: fingerprint.checksum,
            second_checksum: fingerprint.second_checksum,
            may_restart: self.library.may_restart_numbering(),
            may_reuse_numbers: !self.library.never_reuses_numbers(),
            via: self.via,
            ..RetryEvidence::NONE
        }
    }

    /// Adds what the connection's earlier batches show.
    pub fn add_history(
        &self,
        evidence: &mut RetryEvidence,
        (batch, numbers): (&[u8], BatchSequence),
        acknowledged: &Mutex<AcknowledgedBatches>,
        may_begin_midway: impl FnOnce() -> bool,
    ) {
        if numbers.first == 0 && !self.is_transactional {
            (evidence.settled, evidence.exact_before) =
                acknowledged.lock().hints(numbers, self.library);
        }
        if self.is_like_kafkajs && self.library.may_be_unnamed() {
            evidence.may_begin_midway = may_begin_midway();
            // Sarama's retry has new timestamps. They are needed only to tell it from another batch numbered 0.
            if numbers.first == 0
                && acknowledged.lock().is_only_start(numbers)
                && Batch::parse(batch).is_ok_and(|it| it.leader_epoch() == 0)
            {
                evidence.second_checksum = None;
            }
        }
    }
}
