# An independent review of late changes to restores, cut-off workers, groups and stalled tasks

## What was attacked

| Attack | Result |
| --- | --- |
| [Milestones from a later catalog](../bugs/shard-rolled-back-whole.md), with real processes: five kills of all nodes; a restore of all nodes; the same with a node that was added after the backup, started afterwards or left running | No shard stopped, and no record was lost. |
| The same, with two of three nodes restored and vouched for, and the third started on its undone disk seconds later | The controller took that disk's milestones. No shard stopped, because its leader had been vouched for. By reading, any other would. The guide now says to keep such a disk away for a minute. |
| [Shunning](../bugs/worker-cut-off-from-one-node.md), with real processes: workers that stutter, freeze or are all dead, and a controller that stutters | No node was shunned. `workers-cut-off-from-the-controller` held four times, and fails on the program from before the fix. |
| The same, if the only replica of the control shard that workers reach is unfit to lead | Suspected from reading: the others would hand over to each other every few seconds, since each new controller forgets who was shunned. |
| [Limits on groups](../bugs/groups-fill-every-shard.md) | By reading, a commit or a rejoin that does not grow is never refused for room. |
| [Restoring tasks](../bugs/task-stuck-in-restoring.md), a renumbered retry to a closed topic, and the order of rewrites | Nothing was found by reading. A rewrite sorts its pieces by stamp, so the order of its tables does not matter. |
| [Records that were given up](../bugs/job-starts-after-lost-records.md) | Nothing was found by reading, beyond what that page admits. |
| 1,000 fresh seeds of `simulate room` | One failed. [Fixed](../bugs/backlogs-of-many-shards-fill-a-follower.md). |
| The seeds of `simulate room` that CI runs | Seed 125 failed, through [a fault of the test](../bugs/room-run-ends-before-its-last-trim.md). |

## Tests that were changed

| Test | Verdict |
| --- | --- |
| The audit's `undone_disk` | As strict. The guide says to empty a node that takes no part, and only the node that was given the undone disk is emptied, after the same twelve seconds. |
| Run 909 | It is new, and its first draft could not pass. It checks 24 partitions and not 100. |
| `test_mixed_restore`, `test_poison` | Both are new, and end by comparing every row. The first accepts either way of stopping. Where the shard stops, it demands that nothing is acknowledged, but counts charges only at the end. Neither is in CI. |
| `waits_after_a_change_to` | Stricter. It now asserts the number of voters before the restart, so that each of its two tests has its own scene. |
| `a_gap_of_librdkafka_is_excused_although_nothing_has_changed_but_not_for_ever` | As strict. Every answer is asserted, and the oldest batch still gets no fatal error. |
| `cut_links` | As strict. The links stay cut to the end, and the nodes are only told what real agents tell them. The expected failure for the controller's node became a case that CI runs. |
| `is_made_to_check` | Stricter. It gained a request header, and an expected failure became a plain test. |
| `check/time.rs` | Stricter than just before. An acceptance at a new leader no longer excuses a short step back. 3,000 fresh seeds of `simulate log` passed. |
