# The retry that tells a late request from a live one broke three clients

**Found by** a test of the fixes to transactions. No release had these. The [rule against late requests](delayed-produce-makes-an-aborted-record-visible.md) assumed that every client repeats a request after any retriable error.

| Case | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `sarama-fails-the-transaction-after-an-abort` | After one abort, 8 of 8 transactions failed. | Sarama's retry is overtaken by the records behind it. | Its batches are believed on its newest connection. |
| `librdkafka-hangs-in-a-second-abort` | An abort took 61 s, with no fault. | It queues a refused batch again during an abort, and never sends it. | The same. |
| `kafkajs-cannot-send-offsets-after-an-abort` | After one abort, all 10 transactions failed. | It knows `COORDINATOR_LOAD_IN_PROGRESS` by another name than the one that it repeats. | It gets `UNKNOWN_TOPIC_OR_PARTITION`. |
| `sarama-cannot-start-a-producer-after-a-failover` | `InitProducerId` failed in 2 of 2 runs. | It takes `CONCURRENT_TRANSACTIONS` for fatal there. | Every client gets `COORDINATOR_LOAD_IN_PROGRESS`. |

**Tests.** The cases, `sarama_and_kafkajs_are_not_asked_to_repeat_a_batch_after_an_abort`, `after_an_abort_librdkafka_is_believed_on_its_newest_connection_and_on_no_other` and `a_request_that_may_be_late_gets_an_error_after_which_its_client_repeats_it`.

**Cost.** For those two libraries, a late batch that arrives before any on a newer connection is judged only by its numbers and its checksum.
