# One odd half second made a node forget a producer's backlog

**Found by** CI, in the case `idempotent-impressions-wait-past-the-grace`, on 2027-01-09.

**How it showed.** With slow syncs and a grace of 5 s, 52 of 500 clicks went unbilled in one run, and 99 in another. Other runs lost none.

**Cause.** The node compares a partition's lag behind its timestamps with the usual lag. A single period of half a second made the whole backlog count as usual, in either of two ways.
The producer stalled for a moment, or two periods ended in one burst of records, whose timestamps are equal. A model of the producer shows both. Which of them struck in those runs was not recorded.
The rule also missed a backlog whose timestamps stand still or jump ahead, and forgave one that was steady or grew slowly.

**Fix.** The rule in `kafka/src/producer_backlog` now errs towards stopping age.

- A producer counts as held for three seconds after a slow period.
- Timestamps that have moved are believed although they stand still for up to a minute.
- No lag is forgiven while batches of several records look full.
- A new sign needs no timestamps. The producer's batches have stopped growing, and bring fewer records a second than they did while answers were quick.

Slow answers alone were not made the sign. On a cluster whose commits always take over 20 ms, any busy producer would then stop age for good.

**Test.** Four tests in `crates/kafka/src/producer_backlog/tests.rs` failed with the old rule: the two named `a_backlog_is_not_forgotten_when_…`, `a_backlog_is_seen_although_timestamps_stand_still_or_jump`,
and `a_backlog_that_is_steady_or_grows_slowly_is_not_forgiven_while_batches_are_full`.

**Cost.** While answers take over 20 ms, a busy producer can stop age although it keeps up. That takes batches of even size, and a clock that is over a second off. State grows meanwhile.

**What remains.** The node sees the same requests from these producers as from ones that keep up, so no rule in the node can serve both. Each has a `known_issue_` test in that file.

- Timestamps never move, and the producer's rate on this connection has not fallen since answers were quick.
- A backlog is steady or grows by less than 3 s a minute, and its batches have single records or uneven sizes.

**Later.** Since 0.5.0 a click also [waits while older impressions arrive](../waiting-on-evidence.md), which covers the backlogs of impressions that this rule misses.

**The argument was checked** by a separate review. It holds for the node, whose requests are the same in both cases. It does not show that billing must miss those clicks, since holding every impression for the horizon would charge them. That has [a measured attempt and a price](../waiting-on-evidence.md#why-the-guesses-stay), so the issue is open and not impossible.

**Later.** These guesses, and their tests, were deleted once [impressions were kept beyond the grace](cut-off-tracker-leaves-clicks-unbilled.md).
