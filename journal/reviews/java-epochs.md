# An independent review of the checksums for Java's batches

[The fix](../bugs/java-doubles-behind-an-expired-batch.md) stays. It turns records that were stored twice in silence into failures that the application sees. All runs used the Java client 4.4.0.

## What was attacked

| Question | How | Found |
| --- | --- | --- |
| Can a record be acknowledged and not stored, or reordered? | Read. Four runs of 45 s and about 24,000 records, on three nodes with held requests and answers, kills, a move, splits and expiring batches. One had equal values. | No. The checksum can only turn an acknowledgement into a refusal. Every acknowledged record was at its offset. These runs took new epochs, but none met the new refusal. |
| Can a batch still be stored twice? | `max.message.bytes` was lowered while stored batches were unanswered, with `retries=1`. | **Yes:** five of eight records. Java called them delivered. This is [now fixed](../bugs/renumbered-retry-is-called-refused.md). With the default `retries`, Java sent each retry at sequence 0, and nothing was doubled. |
| Do the batches behind a refused one get through? | The fix's case, and the runs with a lowered limit | Yes, and no producer died. If a refusal uses up the last of its `retries`, Java takes no new epoch, and the next batch fails as out of order even if it is new. |
| Can a producer be refused for good where it worked before? | Equal values, and then one record that is too large, for another partition | **Yes, if the timestamps are equal too.** Twelve of twelve were stored before the fix, and none after it. With timestamps from the clock all were stored. This is [open](../bugs/equal-batches-are-refused-after-a-new-epoch.md). The journal gave it as a cost, but it had no test and was not among the known issues. |
| Does an ordinary retry or a split keep its checksum? | The Java producer in `tests/kafka-clients`, and the runs above | Yes. A batch is split only if it was not stored. |

A summarised Java producer now shares the [refusal of old timestamps](../bugs/future-timestamps-shut-producers-out.md) at a new epoch. That was read, and not run.

## The expected failure that was replaced

The old test sent the same batch twice as Sarama. The new one gives the retry a later timestamp, as Sarama 1.45 does. That is the better test of Sarama, since a checksum that misses
its real retries can no longer pass. But it left no test of an unchanged batch from a library that gets no checksum, which the README still lists.
`known_issue_an_unnamed_librarys_batch_is_stored_again_under_a_new_epoch` now shows that. Together they are as strict as the old one.
