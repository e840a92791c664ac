# One slow clock sets a new shard's time

**Found by** the independent test of suspected faults on 2027-01-08. Its case is `one-slow-clock-sets-a-new-shards-time`.

**How it showed.** With one clock three hours slow and another founder frozen, all 50 records got a `PROCTIME()` that was too early.

**Cause.** `trusted_time_ns` takes the slower of two clocks if the node has logged no time on any shard.

**Fix.** A node that has logged no time asks the control shard's nodes for their clocks, once a minute. While a founder of its first shard is unheard, it takes the median of all the clocks that it knows.
The question is a probe that every release answers, so this needs no new format, as a time in the shard's placement would have.

**Test.** `one_wrong_clock_does_not_set_the_time_of_a_shard_whose_founders_hold_no_other`.
