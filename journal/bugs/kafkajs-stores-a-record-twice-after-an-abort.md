# After an abort, KafkaJS stored records twice, and renamed clients failed

**Found by** a test of the clients. No release had these. All came from asking a client for a retry, to tell [a late request](delayed-produce-makes-an-aborted-record-visible.md) from a live one.

| Case | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| [`kafkajs-stores-a-record-twice-after-an-abort`](../../tests/cases/kafkajs-stores-a-record-twice-after-an-abort) | With one slow node, 1 to 3 of 21 records were stored twice. | A closed connection makes KafkaJS send its other open requests again, under new numbers. | It is believed on its newest connection. |
| [`sarama-with-its-own-timeout-fails-after-an-abort`](../../tests/cases/sarama-with-its-own-timeout-fails-after-an-abort) | 8 of 8 later transactions failed. | Sarama was told from KafkaJS by its default client id or timeout. | Both are believed, so that guess is gone. |
| [`kafkajs-named-producer-fails-every-transaction-after-an-abort`](../../tests/cases/kafkajs-named-producer-fails-every-transaction-after-an-abort) | 10 of 10 failed. | The id `producer-1` passed for old Java's. | Every client of that version gets the error after which all three repeat. |

**Why KafkaJS can be believed.** It adds a partition to a transaction only while it holds that node's lock, which an open request keeps. So a late batch finds an open slot only if KafkaJS has given it up, and then it has taken that batch's numbers back.
The live batch follows on the same connection with the same numbers, and is refused for its checksum. The transaction fails, and no aborted record is committed. A program that commits after a failed `send` is not covered.

**Tests.** The cases, and `sarama_and_kafkajs_are_not_asked_to_repeat_a_batch_after_an_abort`, which had demanded the retry of KafkaJS.
