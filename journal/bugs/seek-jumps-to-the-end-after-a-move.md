# A seek to the beginning went to the end after a move

**Found by** a test of the fix for `seek-to-the-beginning-jumps-to-the-end`, on 2027-01-09. Its case is `seek-jumps-to-the-end-after-a-move`.

**How it showed.** After a busy partition had moved to another shard of the same leader, fetches gave 871 as its start when that was 4,098.

**Cause.** The cached tail followed the partition, but went on asking the old shard for its start.

**Fix.** The tail is dropped once that shard says that the partition has left.

**Test.** The case, which CI runs.
