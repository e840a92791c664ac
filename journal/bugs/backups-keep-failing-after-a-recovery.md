# Backups kept failing after a recovery of many shards

The independent test of backups and recovery on 2027-01-08 found it, with the case `backups-keep-failing-after-a-recovery`. After a lossy recovery of twelve shards, every backup to the usual directory failed with "10 cuts were spoiled".

**Cause.** A shard whose records do not go on from those of the last backup spoils a cut. The backup then dropped only that shard's files, so it needed one cut for each such shard, and had ten.

**Fix.** At the second such shard, it drops the files of all shards, and so becomes a full backup.

**Test.** `a_backup_succeeds_however_many_shards_have_left_the_history_of_the_last_one`.
