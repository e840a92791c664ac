# An interval join committed 256 pairs together, however wide

**Found by** reading, after the same had killed the workers of a SQL join.

**Cause.** An event was paired in steps only if it had over 256 candidates, and a step had 16. With events of megabytes, one commit could outgrow a worker and each of its successors.

**Fix.** The join counts the bytes of its pairs, and leaves the remaining candidates to later steps once they reach 256 KiB. That needs format 21, as all such steps do.

**Cost.** Each pair's encoded size is computed. That was not timed.

**Test.** `a_few_wide_pairs_of_an_interval_join_come_in_small_commits`.
