# Consumers could not pass a partition's first or last record after it was given up

**How it showed.** In `lost-first-record-loops-consumers`, an operator gave up the first record of one stream and the last of another. A fetch of the first at offset 0 was told `OFFSET_OUT_OF_RANGE`, while the earliest offset was still 0.
A consumer that resets to the earliest would loop, and one that resets to the latest would skip every sound record. A consumer of the second got empty answers, and did not reach the end until another record came.

**Cause.** A fetch took an offset for trimmed whenever nothing older was kept. And an answer with no batch does not move a consumer.

**Fix.** An offset is out of range only below the earliest offset that the node reports. A lost tail is answered with a batch that has no records, as Kafka does after compaction.

**Test.** The case, which CI runs.

**Cost, and what remains.** A fetch that is out of range asks the log one more question. If the lost records directly follow trimmed ones, the earliest offset moves past them, as if they had expired.
