# Spared records of a once compacted topic kept their room

**Found by** `partition_model`, the model test of a partition, in one run of four on a busy machine. It was never released.

**How it showed.** The test set `retention.ms=1`, asked for the first offset until that had risen, and lifted the limit. Then it waited in vain for a minute.

**Cause.** While a consumer has [just been told the first offset](seek-that-races-a-trim-jumps-to-the-end.md), retention only raises that offset, and leaves the trim to a later round.
Later rounds trim what is below the first offset. But in a topic that was ever compacted they went by age alone, so with the limit lifted or raised, the hidden records stayed on disk. Nobody could read them, and nothing was lost.
The test's own questions took the leases. Its output does not say which wait failed, so that this was its cause is inferred from the test below, which fails in the same way.

**Fix.** If such a partition has no trim due by age and no compacted copy, retention looks up the slice just below its first offset, and trims through that.

**Test.** `expired_records_that_were_kept_for_a_consumer_free_their_room_although_the_limit_is_lifted`.

**Cost.** One search in each round for such a partition, once its first offset has risen.
