# Transactions in four rounds, and SQL's expiry, amid operations

A model that wrote none of this code read where the newest changes meet older features. It then tried them on real processes, through the command line, librdkafka and the Java client. The builds were those of `2c866353` and `06890400`.
It found no lost record and no wrong result.

## What it found

**An outage of a transactional id's home could fence its producer.** Slots open in the same round as the home. So a slot can open on a healthy shard while the home has no majority, and it then times out by its own shard's uptime.
If the home's step is lost, the slot's sweep can reach the home before the producer's retry does, and it made the holder lapse. The Java client takes that for a fatal error, although the manual says that such an outage does not count towards the timeout.

To see it, five nodes ran five shards, and 20 Java producers had a timeout of 10 s. Two nodes of one shard were killed, and the producers at once began transactions on another shard. The home's leader was then killed too, and all came back after 20 s.

| How the home's leader came back | Runs in which a producer was fenced |
| --- | --- |
| With a copy of its disk from just before, as if its last entry had not been synced | 3 of 3, with 7 of 60 producers |
| The same, but the producers began only 5 s after the first kills | 0 of 1 |
| With its own disk, or it was never killed | 1 of 16. The step usually survives, because that log is the longest. That one run was not traced. |

librdkafka did not show it, because its records time out with the transaction, and it then takes a new epoch by itself.

**The fix.** The home now records such a transaction as its name's last, and as aborted. It still can never open, and the coordinator opens the next id when the producer asks again. While the last transaction is unfinished, the slot waits for a later sweep.
None of 60 producers was then fenced in the first row's three runs, and the first row of the table below held again. A test in the simulator, which failed before, loses the home's step on purpose.
Two tests of the old rule now expect the refusal `NotOpen` where they had `Replaced`.

The price is that the home forgets the outcome before, as it does whenever a transaction opens. That matters only if a stray `AddPartitionsToTxn` arrives after its commit, and the producer repeats its `EndTxn` a whole timeout later.

## What held

Each row was run once, on a machine whose load was several times its number of cores.

| Feature | Paired with | What was checked |
| --- | --- | --- |
| Seven transactional producers, two of which shared an id | 39 moves of their partitions, killed and paused nodes, and 12 backups, each of which was restored | All 5,180 commits were there whole and once, and no aborted transaction was. Each restored cluster had only whole transactions, and all that had committed before its backup began. |
| Six transactional producers | Disks that filled their quotas, and a node that was killed while they were full | The same, for 976 commits |
| The same | The loss of two disks of three, and `recover`, once with a survivor that had been paused | Nothing was torn, doubled or published after an abort, and the producers went on. With the paused survivor one commit was lost whole, as such a recovery may. |
| Five generated queries with expiry, over joins, `IN`, `NOT IN`, top-N and groups, whose rows all came again in time | A rescale, a replacement, a new `state-ttl`, moves, a killed node, a worker that was paused for longer than the expiry, and a backlog that long. Also a rescale, a replacement and moves during such a backlog. | After each step, the sums equalled those of plain loops. No row that was ever written had a count that disagreed with its sum. |
| Two parity pages | A rolling upgrade from 0.5.0, back, forward again, and `upgrade finish` | All records were read at each step. On the node whose files were inspected, no table had parity before the finish, and new ones had it afterwards. |

## What was only read

Nothing was found in the bound on a later jump of offsets, in the full follower's reserve, or in the arithmetic of the parity pages. Nor was anything found in the rights to open slots, which go by the owner that the home or the coordinator has recorded.
Expiry was not tried with a restore or a recovery.
