# Older Sarama, and a few other retries, had a batch stored again under a new epoch

**How it showed.** A producer sends a batch, gets no answer, takes a new epoch, and sends the same records as new. From [librdkafka, franz-go](new-epoch-doubles-a-retry.md)
and [Java](java-doubles-behind-an-expired-batch.md) that was recognised. From Sarama or a client that gives no name it was stored twice, as Kafka would store it.

**Which libraries do it.** We ran each real library through a relay that held up one leader's answers, while a topic at another leader was made again to force a new epoch.
The held batch was the partition's first in one run, and a later one in another. For Java, and once more for kafka-python, we let the first held batch expire instead.

| library | what we saw | what its code does |
| --- | --- | --- |
| Java 4.4.0 | Doubles, now fixed. | It renumbers the batches behind one that has expired or failed. |
| kafka-python 3.0.13 | No doubles. A batch whose epoch had passed failed. | `drain_batches_for_one_node` numbers no retry, and `_can_retry` fails a batch whose id or epoch is not the present one. |
| Sarama 1.62.0 | No doubles, and every held record was delivered. | `sequenceFlushingBatch` numbers a batch once, and `retryBatch` sends it again as it is. |
| Sarama 1.45.2 | When the six held records were the partition's first, one was stored twice in one run and all in another, and each of those was reported as delivered. Later ones failed as out of order. | After a lost connection, `handleError` batches the records afresh. They keep their sequence numbers but get the present epoch, so a retry is stored if it begins at zero. |

We did not try the versions of Sarama between those two.

**The first attempt for Sarama 1.45 failed.** We built it with Java's name, so that its batches got Java's checksum. All six records were still stored twice. Unless the application sets a timestamp,
`produceSet.add` reads the clock again for each retry, so the checksum differs. For the same reason an ordinary retry, under the same epoch, failed as out of order where it had been acknowledged.

**The fix for Sarama.** Its retries keep their sequence numbers, so only an epoch's first batch can be stored again. That batch now gets a checksum of its first record's key and value, which neither
new timestamps nor a new grouping change. A batch that begins a later epoch with that checksum is refused with `UNKNOWN_SERVER_ERROR`, while the stored one is among the last five.
A producer that sends the same value each time is [not refused for good](equal-batches-are-refused-after-a-new-epoch.md): it is refused once, and not at all if its connection has acknowledged the whole epoch.
If the refusal is lost, the retry comes through another connection and is refused again. Clients that give no name are treated alike, since Sarama gives none by default.

The checksum also closes a loss. By its code, Sarama 1.45 can give a retry and then a new record the same epoch and sequence 0. The new one was acknowledged and not stored, and is now out of order.

**The fix for a retry from further back.** By its code, Java can send more batches to a new leader while earlier ones wait for the old leader's answer. Once five were stored, the window had lost
the earlier ones' checksums. Java has at most five unanswered batches at each node, so its parts now name their node, and the window keeps the last five checksums for each, and fifteen in all.

**Tests.** `saramas_first_batch_is_not_stored_again_under_a_new_epoch` and `a_new_record_that_sarama_numbers_as_a_stored_one_is_not_acknowledged_unstored` in `crates/tagline/tests/kafka/renumbering.rs`,
and `the_last_five_batches_through_each_of_three_nodes_are_not_stored_again_under_a_new_epoch` in `producers/tests/renumbering.rs`. The last takes the place of an expected failure that sent seven batches through one node,
and then the second again. Java must have had an answer to that before it sent the seventh, so it can do that only if the answer was an error.
By hand, Sarama 1.45.2 stored six held records twice before the fix, and once after it. So it went with a retry in Java's name that had seven batches behind it at a new leader.

**Cost.** Sarama's retried records fail with an unknown outcome although they are stored. After a reconnection, a new batch of any Sarama fails in the same way if it begins an epoch with the same key and value
as the last epoch did, and that had at most five batches. A window takes about 130 bytes more in memory, which is 26 MB for a full shard, and one of Java's 45 to 110 more in a checkpoint.
A part takes one or two more bytes in the log. Format 17 changed. Nothing was timed.

**What remains.** We have seen none of these with a real library.

- A library that gives no name and renumbers its later batches would have those stored twice (`known_issue_an_unnamed_librarys_later_batch_is_stored_again_under_a_new_epoch`). We know of no such library.
  Its batch at a new epoch looks like Sarama's new record with an earlier one's value, and to refuse those would fail ordinary records.
- Java's retry is missed if, within one request timeout, its later batches have gone through three other nodes, or it was summarised and has stored five more
  (`known_issue_a_batch_is_stored_again_if_later_ones_have_gone_through_three_other_nodes`). A window's memory is bounded, so some such limit must remain. Java also takes a new id once it has used up its 32,768 epochs.
- It is also missed if the node answers `REQUEST_TIMED_OUT` to each try of a stored batch, stores five behind it, and then refuses a sixth for good, so that Java renumbers
  (`known_issue_a_batch_is_stored_again_if_five_later_ones_have_gone_through_its_node`).

**What has no fix.** A producer that is restarted has a new id. What it sends again is, byte for byte, what a second producer of equal events would send, and those must be stored.
Billing charges an impression once however often its click comes, but counts such bids and impressions twice.
