# Clocks that were a minute ahead at a boot were believed

**Found by** an independent test of the core on 2027-01-09. Its case is `clocks-a-minute-ahead-at-a-boot-are-believed`.

**How it showed.** Nodes and a producer booted 100 s ahead, and were put right after 10 s. A SQL window then rejected about 550 of 760 punctual rows as late.

**Cause.** A restarted node took the time since its shard's last proposal from the wall clocks, so a step of up to two minutes excused itself.

**Fix.** `ProposalAge` counts only what the process has seen go by.

**Test.** `clocks_that_are_only_a_little_ahead_at_a_boot_are_not_believed_at_once`.

**Cost.** If a shard's new leader started over 20 s after the shard's last entry, that now counts as a leap. Watermarks wait up to 30 s, and `status` says that event time is catching up for as long as the gap was.
