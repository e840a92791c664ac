# The tests and checkers that changed with format 22

A model that wrote none of these changes read each one to an existing fault test, checker or case since `5e605ce1`, and three older ones. It asked whether the test is as strict as before.
It judged by reading, except where a row gives a figure or a run.

## Looser, and tightened

| Test | What had changed | Now |
| --- | --- | --- |
| franz-go's transactions, in `tests/kafka-clients` | It gained `AlwaysRetryEOF` after it had failed, while the manual went on saying that clients are tested at their defaults. | The option is gone, and the client is version 1.22.5, which retries by itself. The whole suite passed once, and the transactions three times more. The fault of 1.22.3 stays a known issue. |
| The marathon's upgrade | It no longer ran `tagline wait` after each restart, because that had failed on a starved machine. The manual tells operators to run it. | It runs it again. Only the short form in CI, which is new, leaves it out. |
| `repairs_leave_no_second_copies_however_often_a_disk_is_damaged` | Nobody had edited it. But it damages every sixteenth page, and parity has since come to mend two in each table, so small tables no longer needed the repairs that it is about. | It damages the parity too. |
| `what_is_held_only_for_its_age_takes_little_memory…` | Its bound of 4 bytes a key is now checked only once a successor has entered its [staged keys](../staged-indexes.md). Until then it holds 10, which nothing bounded unless the worker was over its budget. | That time has a bound of 11. The higher peak is a real cost of the quicker takeover. |
| The JSON outline's `picked > 200` | It was halved when a second set of names was added. It guards only the test's own coverage. | The first set has 200 again. |
| SQL's new `expiring_changes.rs` | It excused any missing row behind a top-N that follows a join or another keeper of rows. That is 12 of its 48 seeds, and in three of those a live row really is missing. | It excuses one only while the sums have a surplus row, which held in 400 seeds. The manual now says that an expired row can take a live one's place. The test with rows that come again in time has no excuse. |
| SQL's new `generated_replacements.rs` | Its top-N had at least two rows, although a top-N of one has an operator of its own. | A second test has one row, and 200 runs found no fault. It needs a table with another key. With the first, the sink takes retractions, and the replacement names the loss of the state, as the manual says. |

## Looser, for a reason that holds

| Test | Verdict |
| --- | --- |
| `has_filled`, in the simulator's `room` | Its limit rose by one manifest, at most 6 KiB on 64, after a seed had failed. `Store::space_after` has kept just that room since `031d0c38`, so the old checker demanded what the store must not do. Kept records must still explain over half of the disk's use. |
| The oracle's and the audit's rule for rejected adjustments | A charge no longer has to count for a refund merely because its row came before an earlier adjustment's. Under the new rule 9 that is false. Every charge that had been read before the refund was sent must still count, and no total may be negative. |
| That rule itself | It still rejects exactly those refunds that would take the total below zero, at their place in the log. Only `refund_order.rs` checks that exactly, so on real processes nothing would notice a refund that overtakes a click whose charge had not been read. |
| Two tests in `billing/tests/adjustments.rs` | One sorts two advertisers' rejects, whose order was never promised. The other expects the same refusal to name another loss first. |
| The marathon's tables | Null and empty columns are now left out, since Protobuf cannot tell them apart. No input has an empty text, but a sink that wrote one for a null would pass. |

## As strict, or stricter

| Test | Verdict |
| --- | --- |
| The store's `index_damage.rs` | Stricter. It also damages parity pages and all pairs. Its expected failure moved from two pages to three because two are now mended. |
| The simulated agents' hangups | Stricter. A later question on the same connection now hides a worker's hangup, as on a real node. |
| The transactions' tests | Only their calls changed, and there are four more. The simulated clients also vary what they read ahead. |
| Two of those again, in `abfeeed0` | As strict for the new rule, under which a transaction that is revoked before it opens is aborted and its producer is not fenced. Both still demand that it never opens, and a new test covers the producer. |
| The oracle's rule for budgets that never fired | Stricter. A refund excuses one only if it came before the next budget fired. |
| The rest of the marathon | Stricter. It has more faults, judges and forgeries, and begins with the real release. Two processes go back to that, where three did, but now always a node and a worker. Its new franz-go client has `AlwaysRetryEOF`. |
| The block store's `commit` | It enters staged keys slowly on purpose, so that writes meet them. No assertion changed. |
| The tests of the catch-up throttle | No rate or bound of theirs has changed since they were written. Two were added when the rule for slowing down was relaxed, and the old bounds on commits' latency stayed. |
| `a-catalog-cannot-be-made-to-outgrow-its-record` | It creates 96,000 topics instead of 112,000, which no longer fit. Each now also gains its settings' names, so by arithmetic the edits would still add over twice the 3 MiB that it takes to outgrow a record. |
| `hung-reads-hold-up-fetches` | It checks its scene before the fault begins. The verdict is the same. |
| `one-slow-clock-sets-a-new-shards-time` | It waits for an event instead of a time. Its author saw it break on the release that has the bug. |
| The false clock in `idle_producers.py` | The same time passes, in the same steps. |
| `moved-changelog-is-not-trimmed-after-a-rescale` | The limit and the load are the same, and `horizon=40s` gives it back a steady state. This form was not run on a build with the bug. |

## Tests that this review changed for a fix

Parity now [mends the records in a table](../bugs/damaged-index-loses-intact-records.md) too. Ten cases, `tests/kafka-clients/test_gaps.py` and a test in `audit/test_small_print.py` lose a record by damaging it wherever it lies.
Each now also damages the parity of any table that it has hit. Their limits, loads and verdicts are unchanged, and all held.

## Three fixes that were weighed again

For each of these, a review had found that the argument against a fix shows only a cost. None has a small fix that is safe, so none was built.

- **[Pushed stamps](../bugs/user-without-rights-pushes-stamps.md).** A cap needs news of every shard's stamps at every node. Honest readers would wait for it, and for ever across a cut link. That trades a push with no known harm for a stall.
- **[Unseen backlogs](../bugs/idempotent-impressions-wait-past-the-grace.md).** Holding the floor behind stale clicks lets one stuck clock keep every impression for the horizon. Under `grace=auto` the backlog must already be a day long while disks have room, and sending both events again charges them.
- **[Upgrades from old versions of billing](../forwarding.md).** The job would have to search its own output, which no task reads today. A charge would then depend on how much retention had deleted, and so could differ in a replay.
