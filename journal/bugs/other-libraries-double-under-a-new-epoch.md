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

**The fix for a retry from any distance.** Java's retry was still missed if later batches had gone through three other nodes, if it was summarised and had stored five more,
or if five were stored while its own tries timed out. We saw none of those with the real library. All had one cause: a checksum was dropped without proof that Java was done with its batch.

There is such a proof. Java has at most five requests open on a connection, and they are answered in order. So it has read a batch's answer before it sends a fifth later batch there, and it is done with a stored batch
unless that answer was `REQUEST_TIMED_OUT`. A part now names its `Pipeline` in place of its node. That is a random number, which the door draws for each connection and again after each such answer.
A checksum is dropped only when five later ones have the same pipeline. One that leaves the list of fifteen for lack of room goes into a Bloom filter of 192 bits, and raises a bound on the timestamps of those in the filter
(`shard/producers/retry_filter.rs`). A window that comes from a summary begins with a full filter, and with the summary's latest time. A batch that begins an epoch is refused if it is in the list, or if it is in the filter and
no later than the bound. A retry has the same checksum and time as its first try, so none is missed. Nothing is acknowledged on that suspicion: the application gets an error.

The tests in `producers/tests/renumbering.rs` take the place of two expected failures. One of those sent seven batches through one node, which the log cannot tell from seven that were acknowledged. Its successor changes
the pipeline as the door does, and `a_pipeline_ends_with_its_connection_and_with_an_answer_that_leaves_a_batch_in_doubt` shows that the door does so.
`a_batch_of_java_is_not_stored_again_under_a_new_epoch_however_many_are_stored_behind_it` goes through a real node.

**Its cost.** A new batch can be refused as a possible retry, and its records then fail with an error although they were never stored. All of this must hold:

- It begins an epoch, and its connection has not acknowledged the whole of the last one.
- None of its timestamps is later than those of the batches in the filter. Those have at least fifteen batches behind them, or came before the producer was summarised. So timestamps from the clock do not meet this.
- The filter matches. After five pipelines it does for under one batch in a hundred, and after a hundred pipelines, or a summary, for nearly all.

**Why no fix is possible.** The last five batches of every closed connection may be unanswered, and Java may keep them for as long as its `delivery.timeout.ms` says, which no node is told.
Under a new epoch, such a batch differs from a new one only by its contents. Telling the two apart without error therefore takes memory in proportion to the number of connections, and that has no bound.
With bounded memory, some new batches look like old ones. Either those are refused, or some retries are stored twice. A longer list would only move the threshold.

The expected failure is `known_issue_a_new_batch_with_old_times_is_taken_for_a_retry_after_many_pipelines`.
The refusals [end](equal-batches-are-refused-after-a-new-epoch.md) after five for each node. A window takes about 150 bytes more in memory, which is 30 MB for a full shard, and one of Java's 55 to 190 more in a checkpoint.
A part takes four more bytes in the log. This is part of format 18. Nothing was timed.

**One time in the future kept the bound up for good.** A [review](../reviews/renumbering-and-the-producer-table.md) found that a producer which stamps records with their events' times could meet this refusal too.
One record from a device whose clock was years ahead, among the last five batches of any connection, put the bound above every later batch of that epoch. Once the filter had filled, nearly every batch that began the next was refused.
A checksum whose time is over an hour ahead of the log's now goes into a second filter with a bound of its own. A batch is compared with both, so no retry is missed, and the second fills only with such batches.
`a_few_times_in_the_future_do_not_have_a_long_lived_producers_new_batches_taken_for_retries` failed before. It costs 32 bytes a window in memory, which is 6 MB for a full shard, and 4 to 40 in a checkpoint.
It does not help if dozens of a partition's connections have ended with such a batch, or if the producer was summarised after it had sent one.

**The fix for a library that gives no name.** A client that is held to old versions of the protocol cannot give its name, and may send the same batches again as franz-go does. Only its first batch was recognised.
Each of its batches now also gets a checksum of all its contents, timestamps included (`Part::second_checksum`). That is compared only across epochs, so Sarama's ordinary retries with new timestamps still pass.
Such a client can have five retries where Sarama has one. So after one refusal the log compares only the full checksums (`Part::exact_before`), and after five it compares none.
`an_unnamed_librarys_later_batches_are_not_stored_again_under_a_new_epoch` takes the place of the expected failure. No real library was run for this.

Each batch of Sarama takes one more CRC and five more bytes in the log, and any other part one more byte. After a reconnection, a Sarama producer whose batches are all equal, timestamps included,
is refused five times at its next epoch, where it was refused once. So is a summarised one whose timestamps do not advance.

**What has no fix.** An unnamed library that renumbered a later batch and also gave it new timestamps would have it stored twice
(`known_issue_an_unnamed_librarys_later_batch_is_stored_again_if_it_gets_new_timestamps`). We know of none. Its requests are, byte for byte, those of a Sarama producer whose next record has the value of an earlier one,
and that record must be stored. One that grouped its records afresh would be missed too. That could be recognised as it is for librdkafka, which we have not tried for a library that we do not know to exist.

A producer that is restarted has a new id, and so has Java once it has used up its 32,768 epochs. What it sends again is, byte for byte, what a second producer of equal events would send, and those must be stored.
Billing charges an impression once however often its click comes, but counts such bids and impressions twice.
