# After a broken connection, a task proves its state with one marker

Workers that keep running while all nodes are restored from a backup now drop what is ahead of the log, and restore it by themselves.
The proof is the fencing check that every marker already passes, made exact by naming the fence's random token in each append.

## The problem

After such a restore nothing was charged until the workers were restarted. A task's next record number was ahead of the shard's, and the
client retried that refusal for ever. Reading the code showed seven more ways to go wrong, and all but the last two have a test in
`crates/sim/tests/simulator/restores.rs`:

| what was ahead | what would happen | the rule now |
| --- | --- | --- |
| A record number | Refused and retried for ever | The oldest unsaved run cannot be out of order otherwise, so the writer ends and the task restores. |
| An instance, which the restored shard gives out again | A frozen worker's marker passes for its heir's | An append carries its fence's token. That is about ten bytes for each run. |
| An idle task's markers | Its lost outputs are never produced again | After a broken connection every task saves a marker, empty if need be. |
| Trims that were on their way | They delete the restored changelog | Holds and trims end with any connection, and wait for that marker. |
| A standby | It applies new markers to the wrong state | Each slice of a changelog must start where the last one ended. |
| The input of the first marker since the backup | The log has all earlier markers, so it accepts this one | A shard whose replicas have all restarted [takes no more markers](bugs/marker-outlives-restore.md) from the instances that it had. |
| The version of its duties, and its claims | The worker ignores the controller, and shards refuse its claims | The controller skips past any version or claim that it hears of, and trusts only versions that it has sent itself (`controller/tests/controller/restores.rs`). |
| The shared tags that a shard had joined | Every marker is refused | The client joins again when it is refused. This has no test. |

## Options

None was measured. They were judged by what they miss, and by what they cost at an ordinary failover.

- **Reload every task when a connection breaks.** Exact and simple, but every failover would then cost as much as losing the workers.
- **A random id for each cold start of a shard, pinned by sessions.** Exact, and one mechanism for the whole table. But a leader cannot
  tell a cold start from a quick restart without a change to the rejoin protocol, and every power cut would reload all state. A simpler form
  of it [was added later](bugs/marker-outlives-restore.md), at that price.
- **Versions that jump to the time of day at each new controller.** Shorter than skipping, but a clock that had been ahead would leave
  workers deaf for as long.
- **Prove the state with a marker.** Chosen. A busy task pays nothing, and an idle one a marker for each failover.

A wrong guess: the token seemed to be all that was needed. The trims were found only by asking what else a client retries.

## Two exceptions that were fixed later

- A worker whose clock stood still through the restore could [run its undone plan](bugs/worker-keeps-lost-plan.md).
- A worker found the restored cluster only through [a node that its last topology listed](bugs/workers-keep-shards-that-a-restore-undid.md).
