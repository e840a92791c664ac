# Cold copies that were made seconds apart were accepted

The independent test of suspected bugs on 2027-01-08 found it, with the case `cold-copies-made-seconds-apart-are-accepted`. One shard's nodes were copied a second before the others. `restore` accepted the copies, and the job then stopped for good at 2,219 of 2,502 sales.

**Cause.** The copies were compared only with the catalog, which does not change while records flow.

**Fix.** `restore` also replays each task's changelog for its input positions, and refuses the copies if a shard ends before a record that a task has read. That reads the changelogs once more.
It compares with the end of the shard, and not with that of the input. Otherwise a cluster could never be restored once a lossy recovery had stopped one of its jobs.

**Test.** The case itself. `simulate backup` restores copies of one moment under load, and none of those may be refused.
