# Records are found by scanning, and by their timestamps

**Decision.** `stream read` and the console find a key by reading every partition, and a time by the index that Kafka's `ListOffsets` uses. Nothing is stored for it. It was not timed on a large stream.

## The problem

A new user who asked why a click was not billed could find its records only by partition and offset.

| for a key | |
| --- | --- |
| An index of keys | Every record would pay for what a person does a few times a day. |
| Only the partition that the key hashes to | Clients have three default partitioners, streams gain partitions, and a producer can name any. "Nothing found" would then be wrong in just the cases that people look into. |
| **All partitions** | Chosen. The console begins with those three, and searches for three seconds at a time on a thread of its own. |

| for a time | |
| --- | --- |
| When the record was logged | Both ends could be sought. But a mirrored or resent record would have a time that its owner has never seen. |
| **Its timestamp** | Chosen, as in Kafka. Only the start can be sought, because the log keeps the greatest timestamp so far and not the least to come. |

## What the tests found

- A browser rewrites a path that ends in `..`, however that is escaped. So an explanation also takes its key as a parameter, which the console uses.
- Records of JSON Schema were shown with the five bytes of their schema's id. Jobs had always looked behind those, so no test of results had noticed.
