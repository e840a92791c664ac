# A busy shard left more than a pause out of its records' ages

**How it showed.** It was found in [a review](../reviews/clock-gaps.md), and has no case. After a jump of its monotonic clock alone, a leader reports the next ten seconds as paused.
With ten proposals in each millisecond, that delayed expiry by a hundred seconds. Nothing was deleted early.

**Cause.** Each proposal's share of the pause was rounded up to a millisecond, and added to every sample of the shard's ages.

**Fix.** The shard's clock leaves each pause out of the uptime, to the nanosecond. Samples are no longer rewritten.

**Test.** `a_pause_that_many_proposals_share_delays_expiry_by_its_own_length`.

**Cost.** None.
