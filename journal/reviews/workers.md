# An independent review of the fixes for lost workers, removed nodes and undone plans

## What was attacked

| attack | result |
| --- | --- |
| A frozen worker with an undone plan, whose task is moved to a shard that was added after the restore | It [committed by that plan](../bugs/worker-keeps-lost-plan.md). Fixed. |
| A fence that is retried across a restore, a lost answer to a fence, a move, a standby that doubts its claim | None found by reading. |
| One node of an undone history that is left running | It [drew clients away during an outage, and kept them](../bugs/a-new-task-thread-finds-the-cluster.md). Fixed. |
| Every worker cut off from a leader | The job [stalls](../bugs/worker-cut-off-from-one-node.md). Fixed since. |
| Tasks that bounce between workers | None found by reading. A worker goes on naming a missed node after it has lost its tasks. |
| A slow worker that is displaced from a full catalog | None found by reading. Only one without duties is dropped, and its next beat admits it again. |
| A user who sends a node a false topology | By reading, a secured node refuses the request. |

These are from reading only, and were not changed:

- A copy of the cluster that runs at addresses which a worker once used cannot be told from a restore. The worker goes to it during an outage of its own control shard.
- A node that was removed while it was off, and whose peers have all been replaced, is never told. It holds nothing, and runs on alone.
- A fence is named by its position. After two restores from one backup, with clocks behind the backup's both times, two fences of a task could have the same one.

## Tests that were changed

| test | verdict |
| --- | --- |
| `every_process_is_restarted_in_turn…` and the two `…under_load` tests in `tagline/tests/billing.rs` | They ran again with a longer load if theirs had ended too soon. Each is now one run, whose load goes on until its operations have ended, and is at least as long as before. The mix, the audit and all checks are as they were. |
| `a_frozen_worker_adds_nothing_when_the_restored_log…` | As strict. It still demands that the heir has the frozen worker's instance and record number, which takes one more takeover now. |
| `replaced_peers.rs` and the router's expected failure | Both became plain tests. The first waits as long as its neighbours do, and checks more. The second's scene is in `rediscovery.rs`, on real sockets. |
| The judge in `bench/fleet` | Stricter. It excuses a lost charge only by the two cases of rule 6, click by click. |
| The router's test of strangers | Replaced by this review, since one stranger is no longer enough. Strangers must still be ignored while the control shard can be reached. |

The new tests in `rediscovery.rs`, `worker_session.rs`, `cuts.rs`, `crowd.rs` and `size.rs` were each seen to fail with the core of their fix undone.
The one that checks that nothing moves needlessly passes either way, as it should.
