# An independent review of the fixes for Kafka's producers and consumers

## What was attacked

| Attack | Result |
| --- | --- |
| A new record is acknowledged and dropped as a repeat | None found beyond the known issue, by reading. A checksum or a time can only refuse a batch. Only its sequence numbers can have it acknowledged. |
| The rest of a stored batch is cut in two at a new epoch | **Broken, and [fixed](../bugs/new-epoch-cuts-a-stored-batch.md).** 911 of 1,001 records were stored twice. |
| A client with an unknown name pipelines its first batches | **Broken by the fix for franz-go's purge, and [fixed](../bugs/renamed-librdkafka-dies-at-a-retry.md) for librdkafka**, which got a fatal error. Another library that does so still has that retry fail, as is documented. |
| A busy librdkafka loses its numbering | A batch failed where none had before. That is [now spared](../bugs/producer-dies-when-topic-is-made-again.md) if any partition's oldest batch has under five records. |
| One absurd timestamp, and then a new epoch, from a summarised producer | **It was refused until it was restarted.** That is [fixed](../bugs/future-timestamps-shut-producers-out.md) for times in the wrong unit, and a known issue for others. |
| Three librdkafka producers, with 110,000 records through nine kills and pauses | With the default `message.timeout.ms`, no record failed, before or after the fixes. With 6 s, under the length of a pause, 3 to 6% timed out. In two runs of ten with the fingerprints, about 1,130 stored records and 16 new ones also failed with an unknown outcome. None was doubled or lost in silence. |
| Four librdkafka consumers, two of them renamed, through fifteen restarts, kills and pauses | No false truncation, and nothing read twice. This was not aimed at the 250 ms that a handover is given. |
| A renamed librdkafka consumes through a restore | By reading and a unit test, it is not made to check. That is now a known issue. |

The arguments that no fix exists hold for an equal first batch after a purge, for consumers without epochs, and for clocks that stood still. Each names two runs in which the nodes receive the same bytes.
The one for timestamps in the future holds only for times that a clock could show.

## Tests that were changed

| Test | Verdict |
| --- | --- |
| `a_consumer_is_sent_back_only_if_the_log_has_no_batch_of_its_epoch` | Rightly replaced. It demanded the answer that missed a restore. Its successors check the exact end, and that librdkafka is put off first. They fail on the earlier program. |
| The tests in `compat/sequence_errors.rs` that demanded `UNKNOWN_PRODUCER_ID` | Their successor is stricter about fatal errors, but accepts a failed batch where they did not. `busy-producer-outlives-its-numbering` now demands that none fails in the common case. |
| `a_gap_of_librdkafka_is_excused_although_nothing_has_changed_but_not_for_ever` | Changed by this review. At the ninth try, the batches behind the oldest are now out of order. Every answer is still asserted. |
| The producer that counts again from the same first batch | Stricter. The case that remains has an expected failure of its own, over real connections. |
| The expected failure for Fetch 11 | As strict. Clients that know epochs are now asserted to check, and the failure remains for librdkafka 2.0. |
| The audit's excuse for copies after a timeout | Stricter. It is gone, and a forgery shows that such a copy is caught. |
