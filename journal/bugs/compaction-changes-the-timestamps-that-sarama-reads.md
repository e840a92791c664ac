# Compaction changed the timestamps that Sarama reads

**Found by** the independent test of Kafka clients on 2027-01-08. Its case is `compaction-changes-the-timestamps-that-sarama-reads`.

**How it showed.** Beside one record with a time in microseconds, Sarama read all 100 other timestamps wrongly after a pass.

**Cause.** The odd record became the base of a shared batch, and Go's durations overflow at 292 years.

**Fix.** Records that are over a century apart share no batch.

**Test.** `survivors_whose_timestamps_are_centuries_apart_share_no_batch`.
