# An idle billing job kept the disks busy

**Found by** the audit, whose `test_idle` never saw an idle cluster.

**How it showed.** With no input, the nodes wrote about three times a second. With 0.5.0 they wrote every three seconds.

**Cause.** Each tick was passed on, for the sake of any job that might read `charges`. That took commits of the join's tasks, of their forwarding and of the ledger, and then their holds and trims.

**Fix.** While the ticks say that the job is idle, and no job reads its outputs, a task passes its age on only about once a minute (`dataflow/src/task/aging/doze.rs`). Before it takes a record again, it commits how old that can be.

**An option that was not taken.** Announcing seldom in every idle job would delay the windows and timers of the jobs behind it.

**Tests.** The case of this name, and `audit/test_idle.py`. That waited for over 3 s without a write, although a tick is stored every 3 s and the longest rest is 2.95 s.
It now waits for 2 s, when the shards have been quiescent for half a second and stay so for another. All six of its tests then passed, in eight minutes.

**Cost.** The first record after a rest follows one more marker. A job whose outputs another job reads still keeps its shards awake.
