# An independent review of the limit on timers behind an event that waits for its state

[The fix](../bugs/deferred-timers-make-a-huge-commit.md) changed no result in any attack. Its limit on the size of a commit had two gaps, of which one is closed.

## What was found

| Finding | State |
| --- | --- |
| The limits of 256 timers and of one second multiplied. A hundred timers that repeat every 20 ms put all of their 4 MB of rows into one commit. | Fixed: the second is now summed over the timers. `so_do_a_few_timers_that_each_repeat_many_times_within_a_second` failed before. |
| The same happens if the deferred events themselves start those timers. | Open, with an expected failure. The commit is bounded, and billing's timers do not repeat. The bug's page says why the obvious cure is worse. |
| If a partition's watermark reaches exactly `Time::MAX` and events still follow, their results after a sorted shuffle depend on timing. | Not from this fix: the same seeds differ with the rule turned off. No watermark can be above that one, so such events cannot wait for each other. Billing rejects such a time. It is [a known issue](../bugs/events-after-the-end-of-time.md). |

## What was attacked

The drivers in this table were not kept. They ran in memory, on the real tasks, and compared a job that is taken over again and again with an undisturbed one.

| Attack | Result |
| --- | --- |
| Billing with state on demand, floods of clicks without an impression, leaps of 1.5 s, a silent side, pacing, and 1, 2 or 4 tasks | The same bills in 120 seeds, before and after the change above. Six of those seeds ended a turn by the new rule 1,000 times. |
| Eight jobs that chain timers, hopping windows, sessions, branches and shuffles in front of state on demand | The same rows in 208 seeds, before and after. |
| The same from `Time::MIN`, and with a leap from there to just below `Time::MAX` | The same rows in 24 seeds each, with overflow checks on. |
| A lane that never wakes, or spins | Nothing was found, by these runs or by reading. The rule applies only behind an event that has asked for its state, the answer wakes every lane, and a task that waits asks for no turn. |

## How slow a takeover becomes

Billing with two partitions in one task catches up with a backlog in which nine of ten clicks are for an impression from before the takeover. A step is one turn and at most one round trip to the shard.

| Backlog | Steps without the rule | With it |
| --- | --- | --- |
| 1,000 events over 500 s | 8 | 647 |
| 20,000 events over 500 s | 157 | 809 |
| 20,000 events over 2 s | 157 | 157 |

So sparse input costs up to one round trip for each partition and second of event time. By arithmetic, a task catches up as long as its partitions times the round trip stay well below a second.

## With real processes

Three runs of `tagline bench recovery --kill rack --attribution 10m`, at 100,000 and 5,000 events/s, gave the right answer everywhere.
Two of them counted the lane's decisions. Events waited for their state in both, but that load never reached the rule.

## The tests

| Test | Verdict |
| --- | --- |
| `timers_behind_an_event_that_waits_for_its_state_fire_in_small_commits` | As strict. It is the former expected failure, with the same input and the same limit. |
| `deferred_timers.rs` | It fails if a lane takes the event in spite of the rule, and so does a test in `outages`. |
| Billing's `large_state.rs` | It was not changed, and reaches the rule about 1,200 times. It still passes if the lane takes the event, so it is weak evidence for the order of timers. |
| `Action::FireOverdue`, and the request for a turn in `defer_due` | The tests in `deferred_timers.rs`, `large_commits.rs` and `outages` pass without either. They keep the rule identical to running out of fuel, so they stay. |
