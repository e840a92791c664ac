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

## A second review, of the changes that the first one led to

**The end of `simulate room` (`4db5650`). The old test was wrong, and its replacement was not as strict. It has been tightened.**
In seed 125 the lagging follower kept 198,030 bytes of untrimmed records in files of 244,096 bytes, and had 63,104 free, which is below the 64 KiB at which a follower is left behind.
The guide promises only that it "catches up when trims have freed its disk", and no trim came. So the system was not at fault.
But the replacement trimmed everything whenever any replica lagged. That would have rescued a follower that had room and was stuck on one record, or one whose disk held only waste, and the old test failed both.
The run now [excuses only a disk that kept records have filled](../bugs/room-run-ends-before-its-last-trim.md), after the same 30 s without trims. Seed 125 passes that way on the code on which it failed.

| Attack | Result |
| --- | --- |
| Counting a turn's entries against the room (`4240a9e`): a leak | None, by reading. The driver and the simulator end every turn with a flush, which hands all entries to the store and then clears the count. |
| The same: a follower that refuses for ever | None was found. The first message of a turn is judged as before. Another shard's message can only come first for as long as it uses room or makes progress. |
| The same, with 8 to 32 shards, a restart on the full disk, or another node down | The disk could stay full for good. Two bugs, both fixed: [unsynced writes](../bugs/unsynced-writes-not-counted-against-room.md) and [copied pages](../bugs/pages-of-many-copies-fill-a-follower.md). With real sizes, 24 or 32 shards and 1,100 MiB free, over 650 MiB stayed free even before. |
| Probing each stored type once (`8e9a34b`) | Nothing was found by reading. The key is the `TypeId`, which differs for namesakes, generic arguments and versions of a crate. The probe takes no configuration. What depends on a job's other types is worked out afterwards, from a copy. The cache dies with its process, so the two sides of an upgrade never share it. A `Deserialize` whose layout follows a global that changes while the process runs is seen only as it was first. |
| 8,000 seeds of `simulate room` from 0, with both fixes | Three failed. In one, [a disk stayed full](../bugs/full-disk-keeps-what-follows-its-last-cut.md), which is open. In two, peers named another process of a node after the faults had ended. It polled again, and in the one that was traced it [waited for both peers](../bugs/one-replica-gone-and-another-crashed.md), one of which was down. Why they named it so late was not examined. |
