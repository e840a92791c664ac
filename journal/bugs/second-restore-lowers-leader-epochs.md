# A second restore soon after a move lowers leader epochs

**This is open (N90).** It has been known since [restores](../restores.md) were designed. Clients ignore a leader whose epoch is below one that they have seen, so they must be restarted. They skip nothing.

**Cause.** A restore starts epochs from the time, at one a second. A move in a restored cluster adds at least 256, and a recovery 2,000, so epochs can run ahead of the time. The next restore may start from the same backup, and so knows nothing of them.

**Options.** These were weighed by reading, and none was built.

| option | why not |
| --- | --- |
| More epochs for each second | There are 30 bits, which last 34 years at the present rate. |
| A smaller step for each move | It only shortens the window, and a move could then lower the epoch without any restore. |
| Never give out an epoch that is ahead of the clock | Two leaders in one second would share an epoch, and a node with a slow clock would give lower ones than its peers. That would strand clients in ordinary failovers. |
| An epoch that is the time of the last election or arrival | This would cure it unless leaders change more than once a second. Each shard would have to store that time, and report it with its leader. |

**Test.** `known_issue_a_restore_one_minute_after_another_lowers_a_moved_partitions_epoch` is expected to fail.
