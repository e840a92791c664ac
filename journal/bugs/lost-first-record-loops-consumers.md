# Consumers could not pass a partition's first or last record after it was given up

**How it showed.** In `lost-first-record-loops-consumers`, an operator gave up the first record of one stream and the last of another. A fetch of the first at offset 0 was told `OFFSET_OUT_OF_RANGE`.
A consumer that resets to the latest would skip every sound record, and one that resets to the earliest would loop for as long as the earliest offset stayed 0. A consumer of the second got empty answers, and did not reach the end until another record came.

**Cause.** A fetch took an offset for trimmed whenever nothing older was kept. And an answer with no batch does not move a consumer.
Worse, retention took a first slice that was not the shard's first for a sign that it should trim up to it. On the later home of a moved partition, that trim ends all the sound records of the earlier homes.

**Fix.** An offset is out of range only below the earliest offset that the node reports. A lost tail is answered with a batch that has no records, as Kafka does after compaction. Retention does not trim a partition merely because its first slices were given up.

**Tests.** The case, which CI runs, and `nothing_is_trimmed_because_a_partitions_first_slice_on_a_shard_was_given_up` in `controller/src/retention/round.rs`.

**Cost, and what remains.** A fetch that is out of range asks the log one more question. Lost records that directly follow trimmed ones [needed more](job-starts-after-lost-records.md).
