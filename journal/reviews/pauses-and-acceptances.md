# Review of pauses in a shard's clock, and of two changes to tests

## Leaving pauses out of the uptime and the steady time (`9501414`)

**No wrong or missing charge was found, and no test in CI that a short stall can newly fail.** The attacks were made by reading, unless a test is named. See [the bug's page](../bugs/a-pause-carries-watermarks-ahead.md).

| Attack | Result |
| --- | --- |
| Charges after a real suspension | Records get the marks that they get after an outage, which `crates/billing/tests/clocks.rs` covers. Windows close late, and `status` says so. |
| A stall of a few seconds | The steady time jumps over it, however many there are (`any_number_of_short_pauses_leaves_the_steady_time_with_the_clocks`). Records' ages already left it out. |
| An idle shard | Its leader still counts at every tick, and proposes a reading each minute. Pauses within one reading add up, so two that together exceed a minute count as one leap. |
| A slow disk | The driver does not wait for the disk, so no pause is counted. |
| A leader that keeps pausing after a leap | It catches up only if it runs for more than half of the time. Otherwise windows fall further behind, with a warning, until it recovers or the clocks are accepted (`a_leader_that_keeps_pausing_catches_up_if_it_mostly_runs_or_the_clocks_are_accepted`). |
| A leader whose every turn takes over three seconds | Nothing expires while that lasts, as was already true of records. On an idle shard each reading is then a pause of over a minute, so the row above applies. |
| Offsets that lapse early | The coordinator dates a group's last use by its own clock and the uptime. A pause can only make that date later. |
| A pause while the clocks are in doubt, or are behind the logged time | The steady time stays behind the logged time, which can only delay a watermark. |

## The cases that let time pass (`9501414`)

**The old way was wrong, and the five new scripts are as strict. Two more needed the change, and now have it.**

The old scripts moved both clocks at once, which no node can tell from the fault that must expire nothing. The new ones keep their loads, lengths of time and verdicts.
They were run against a node that forgets every idle producer and then takes what it sends as new, and against a coordinator that starts each group's week afresh at a takeover.

| Case | On the sound node | On the faulty one |
| --- | --- | --- |
| `forgotten-producer-doubles` | It holds. | The record is stored twice. The old script passes, so it now shows nothing. |
| `forgotten-producer-loses-batch` | It holds. | An acknowledged batch is lost. |
| `old-groups-never-lapse`, cut to 15 days for this review | It holds. | The new group is refused. |
| `stream-write-outlives-its-numbering` | It holds. | It was not run. It gives no verdict unless a producer was forgotten. |
| `three-clients-outlive-their-numbering` | It was not run. It has the same guard. | |

`first-batch-acknowledged-and-lost` and `forgetting-one-producer-unorders-others` have shims of their own, and still jumped by 60 and 30 seconds. They passed without any time having passed: the faulty node forgot no producer in either.
They now let the nodes run through the 16 minutes, and it forgets 25 and 100. They pass on it even so, since their own producers are not among the forgotten. None of these seven cases is run by CI.

## The checker of time (`bc27488`)

**The old checker was wrong. The new one was looser than it had to be in one way, and has been tightened.** See [its page](../bugs/checker-misses-a-jump-before-an-acceptance.md).

A leader's status shows only what it has applied, so no fixed allowance after a jump can be right. Some allowance is needed: without any, seed 9475476 of `simulate restore` fails with the system right.
Both checkers judged the same runs of a mutated shard clock. The table counts the runs that each rejected.

| Mutation | Runs | Old | New |
| --- | --- | --- | --- |
| None | 600 of `log`, 700 of `restore` | 0 | 0 |
| The logged time follows the wall clocks back | 600 of `log`, 300 of `restore` | 97 | 97 |
| The same, only after an election | 600 of `log` | 33 | 33 |
| Clocks that are far behind are believed after an election | 600 of `log` | 7 | 7 |
| An election sets the logged time to the steady time | 600 of `log` | 4 | 4 |
| An acceptance sets the time a minute too far back | 600 of `log`, 500 of `restore` | 5 | 4 |

The run that was missed is seed 9475260 of `restore`. A record stayed in flight over several acceptances. The first showed the record's time, and the last showed a minute less than the first had accepted.
The record excused them all, and so hid the step between them. It now excuses none once its time has been shown (`a_record_in_flight_does_not_excuse_a_step_back_between_two_acceptances`).

Neither checker caught five other mutations in 600 runs of `log`:

- An acceptance holds whatever the clocks now show, or always sets the time that was confirmed. The clock's own tests catch both.
- An acceptance sets the time back although the clocks are not in doubt. The clock's tests missed that too, and `accepting_clocks_that_are_not_in_doubt_does_not_set_the_logged_time_back` now catches it.
- The logged time follows the wall clocks back as a doubt ends, or is not raised for a tag that arrives from another shard. `the_logged_time_does_not_follow_the_clocks_back_as_a_doubt_ends` and
  `a_partitions_logged_time_does_not_go_back_when_it_moves_to_a_shard_with_slower_clocks` now cover these.
