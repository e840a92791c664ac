# A review of the question after a leap, and of names that are used again

Someone who wrote neither change reviewed `0fb87a8` and `166ac06`, by reading and with tests that need no real time. Nothing was run on real processes.
Neither has a new wrong answer that we could find.

## The question after a leap (`0fb87a8`)

Its [known remainder](../bugs/clock-step-during-failover.md), a task on another shard than its quiet input, is now fixed. One query for the shard's clocks has replaced the marker and the three questions.
The reviewer wrote that, and nobody else has reviewed it. The tests below ran on the new code.

| Attack | Result |
| --- | --- |
| No leader, or a lost answer | The session repeats a query until a leader commits it. `a_question_about_the_clocks_outlasts_the_loss_of_every_leader` stops two or three nodes just before the wait runs out. The task goes on afterwards, and decides by the clocks at their return. |
| A partition that has moved | By reading, the question goes to the shard that logged the waiting slice, and shards are never removed. The task waits for as long as that shard has no leader. It needs that shard anyway, to read the slice again. |
| A real outage | Right clocks are never 20 s behind an earlier mark, so the leap is believed, as before. `a_leap_that_lasts_or_is_accepted_counts_in_full_even_if_no_record_follows` shows that. |
| A takeover | The successor asks again and decides alike, on the input's shard or another. It can differ only if the clocks change between the two answers, as the bug's page says. |
| Billing | By reading, it never waits. Three of its sources are `steady()`, and no result waits for the watermark of `budgets`. |

By reading, a task remembers one disproved range for each shard. If two of its feeds wait on one shard, the second answer can replace the first's range with one that starts later.
The first feed then waits for another 30 s and asks again. That was left as it is.

## A deleted stream's name (`166ac06`)

| Attack | Result |
| --- | --- |
| A creation right after a deletion | A deletion is confirmed by the same condition that frees the name, so it never waits (`a_name_is_free_as_soon_as_its_deletion_is_confirmed`). |
| A creation that races with a deletion | By reading, the command line, `CreateTopics`, automatic creation and `job start` all go through `Admin::submit`. It asks again every 25 ms for the same ten seconds as before. |
| A name that is never freed | The list of unaware shards is in the catalog, and a new controller sends them the policy again (`a_job_that_waits_for_the_name_of_a_deleted_stream_starts_under_a_later_controller`). Only a shard that never has a leader again keeps the name for good. |
| Tests that remake a topic | Those that we read, in `kafka/leaders.rs` and the audit's `changes.py` and `tenants.py`, wait for the deletion's answer first. So they do not meet the new wait. |

It has one more cost, by reading. While such a shard is down, every metadata request that would create the topic takes ten seconds. Before, only the first did.

**The changed test is as strict as it was.** `nothing_is_said_of_a_name_while_a_shard_still_takes_writes_for_its_deleted_stream` keeps every assertion, and its fault and timing. It now repeats the unanswered creation with the same token, as the protocol demands, and requires success.
The old test assumed that an unanswered creation had taken effect. That was the bug, and `AdminError::Unconfirmed` only ever said that it may have. The changed test would also pass on the old code, but the one that was added beside it would not.
