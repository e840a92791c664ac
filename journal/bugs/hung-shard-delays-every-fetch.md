# A shard that cannot commit delays a fetch's other partitions (open)

**Found by** a test of [the lease on a cached start](stalled-leader-serves-deleted-records.md), which had caused it.

**How it shows.** A fetch that is behind on a shard that cannot commit gets a sound shard's records 3 s late, in three runs of three. Before the lease, it got them at once.

**Cause.** By reading, `until_ready` waits for the lease's confirmation before it serves other partitions.

No fix was tried. The case is `hung-shard-delays-the-rest-of-a-fetch`. The lease stays, since the bug that it cures gave a wrong answer.
