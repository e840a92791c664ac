# Older Sarama, and a few other retries, can have a batch stored again under a new epoch

**How it shows.** A producer sends a batch, gets no answer, takes a new epoch, and sends the same records as new. From [librdkafka, franz-go](new-epoch-doubles-a-retry.md)
and [Java](java-doubles-behind-an-expired-batch.md) that is recognised. From Sarama or a client that gives no name it is stored twice, as Kafka would store it.

**Which libraries do it.** We ran each real library through a relay that held up one leader's answers, while a topic at another leader was made again to force a new epoch.
The held batch was the partition's first in one run, and a later one in another. For Java, and once more for kafka-python, we let the first held batch expire instead.

| library | what we saw | what its code does |
| --- | --- | --- |
| Java 4.4.0 | Doubles, now fixed. | It renumbers the batches behind one that has expired or failed. |
| kafka-python 3.0.13 | No doubles. A batch whose epoch had passed failed. | `drain_batches_for_one_node` numbers no retry, and `_can_retry` fails a batch whose id or epoch is not the present one. |
| Sarama 1.62.0 | No doubles, and every held record was delivered. | `sequenceFlushingBatch` numbers a batch once, and `retryBatch` sends it again as it is. |
| Sarama 1.45.2 | When the six held records were the partition's first, one was stored twice in one run and all in another, and each of those was reported as delivered. Later ones failed as out of order. | After a lost connection, `handleError` batches the records afresh. They keep their sequence numbers but get the present epoch, so a retry is stored if it begins at zero. |

We did not try the versions of Sarama between those two.

**The attempt for Sarama 1.45 failed.** We built it with Java's name, so that its batches got Java's checksum. All six records were still stored twice. Unless the application sets a timestamp,
`produceSet.add` reads the clock again for each retry, so the checksum differs. For the same reason an ordinary retry, under the same epoch, failed as out of order where it had been acknowledged.

A checksum without timestamps would match, but it would also match a producer that sends the same value each time. Sarama takes a new epoch after each failure, so that producer would be refused for good.
Sarama reports the application's version as its own, so this would also hit the versions that need no check.

**A fix is left to try.** The shard could compare only the first record of each epoch, without its timestamp, and refuse a match only once. It would have to remember that it has refused.
That would fail a distinct record that equals the first, and still store the retry twice if the refusal were lost.

**A retry from further back.** A window keeps five checksums. By its code, Java can send more batches to a new leader while earlier ones wait for the old leader's answer.
If five are stored before the first of the earlier ones expires, the second is stored again. Java also takes a new id once it has used up its 32,768 epochs. We have seen neither with the real library.

**What has no fix.** A producer that is restarted has a new id. What it sends again is, byte for byte, what a second producer of equal events would send, and those must be stored.
Billing charges an impression once however often its click comes, but counts such bids and impressions twice.

**Tests.** `known_issue_saramas_first_batch_is_stored_again_under_a_new_epoch`, `known_issue_an_unnamed_librarys_batch_is_stored_again_under_a_new_epoch` and `known_issue_a_batch_with_five_stored_behind_it_is_stored_again_under_a_new_epoch`,
in `crates/tagline/tests/kafka/renumbering.rs`. They speak the protocol by hand.
