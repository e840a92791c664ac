# Cold copies were refused after a crash in `shard add`

The independent test of operations on 2027-01-09 found it, with the case `cold-copies-are-refused-after-a-crash-in-shard-add`. If all nodes were killed just as a shard was added, `restore` said that most replicas of that shard were missing.

**Cause.** The catalog listed the shard before most of its nodes had stored a replica, and a majority was demanded of every listed shard.

**Fix.** Such a shard is restored empty. All its nodes' directories must be given, and none may have an entry of it. The catalog must have no commit point for it, and no partition, task or move.

**Test.** The case.
