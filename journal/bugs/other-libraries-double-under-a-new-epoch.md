# A library other than librdkafka and franz-go can have a batch stored again under a new epoch

**How it shows.** A producer sends a batch, gets no answer, takes a new epoch, and sends the same records as new. From librdkafka and franz-go that is
[recognised](new-epoch-doubles-a-retry.md). From Java, Sarama, kafka-python or a client that gives no name it is stored twice, as Kafka would store it.
The test speaks the protocol by hand. We have not seen one of those libraries do it.

**A fix is left to try.** Their batches could be given the checksums that librdkafka's have. That would also refuse a producer of equal records after each new epoch, and
a retry that is grouped otherwise must not fail the check, so it needs runs with each real library.

**What has no fix.** A producer that is restarted has a new id. What it sends again is, byte for byte, what a second producer of equal events would send, and those must be stored.
Billing charges an impression once however often its click comes, but counts such bids and impressions twice.

**Test.** `known_issue_other_libraries_batches_are_stored_again_under_a_new_epoch` in `crates/tagline/tests/kafka/renumbering.rs`.
