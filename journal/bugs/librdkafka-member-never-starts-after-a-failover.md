# A member of librdkafka never started after its coordinator had moved

**Found by** a test that recorded clients under faults.

**How it showed.** The member kept its two partitions, and read 0 of 10 records in 90 s.

**Cause.** librdkafka 2.16 does not ask again after `NOT_COORDINATOR` for its first `OffsetFetch`. Here that request waits for a majority, so it easily meets a change of leader.

**Fix.** A node closes librdkafka's connection in place of that answer. The library then finds the coordinator, and asks again.

**Tests.** The case.
