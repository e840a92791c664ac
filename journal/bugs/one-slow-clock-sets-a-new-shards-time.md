# One slow clock sets a new shard's time

**Found by** the independent test of suspected faults on 2027-01-08. Its case is `one-slow-clock-sets-a-new-shards-time`.

**How it showed.** With one clock three hours slow and another founder frozen, all 50 records got a `PROCTIME()` that was too early.

**Cause.** `trusted_time_ns` takes the slower of two clocks if the node has logged no time on any shard.

**Fix.** None has been tried. The new shard's placement could carry the controller's logged time.

**Test.** The case is expected to fail.
