# The first rule for a backlog inside a producer was wrong in five ways

**Found by** a test of [the fix for waiting impressions](merged-impressions-wait-past-the-grace.md), on 2027-01-09.

| Case | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `backlog-is-unseen-after-a-quiet-spell` | 379 of 900 clicks went unbilled. | The most requests that a producer ever had open were taken for its limit, but librdkafka opens fewer large ones than small ones. | No limit is learnt. The sign is that it waits for slow answers. |
| `busy-partition-waits-past-the-grace` | 274 of 500 went unbilled. | A stream's least lag counted. | Each partition has its own. |
| `backlog-ages-on-a-new-connection` | Up to 393 of 1,100 went unbilled. | A connection's first lag counted as usual. | Up to a minute of it counts as a backlog, until answers are quick or the producer is idle. |
| `producers-clock-step-stops-age` | Age stopped for as long as the producer ran. | A step of its clock looked like a backlog, even under quick commits. | Quick answers end the doubt, and a steady lag is forgiven in time. |
| `piped-impressions-wait-past-the-grace` | 273 of 500 went unbilled. | `tagline stream write` stamps a line when it reads it, so nothing shows how long it was in the pipe. | [It reports its own backlog](piped-impressions-wait-past-the-grace.md). |

**Cost.** Where every commit takes over 20 ms, a busy producer whose timestamps are a minute old stops age for twenty minutes on each new connection.

**What remains.** The rule is still a guess. A steady backlog cannot be told from a clock's error, so clicks age again after twenty times its length, unless the batches look full.

**Test.** `a_backlog_is_seen_in_one_partition_alone_and_from_an_earlier_connection` and `a_step_of_the_producers_clock_stops_age_only_under_slow_commits_and_only_for_a_while`.

On 2027-01-09, `idempotent-impressions-wait-past-the-grace` left 52 of 500 clicks unbilled in CI, after it had held twice with this rule. That has [its own page](idempotent-impressions-wait-past-the-grace.md).

**Later.** Since 0.5.0 a click also [waits while older impressions arrive](../waiting-on-evidence.md), which covers the backlogs of impressions that this rule misses.
