# Restores

**Decision.** `tagline restore` makes a new cluster, and every partition goes on at an offset that follows from the time of the restore. With folders copied back, kcat missed 100 of
150 new records. It now gets all 150, and the broker needs to know nothing of its library.

## The problem

A consumer outlives a restore, and holds offset 200 of a partition that now ends at 100. Once 100 more records are written, nothing tells its fetch from a sound one. We had made the libraries
that know leader epochs check their positions, each by its own rule. That did nothing for kcat, or for an offset that was committed without an epoch. A new cluster id does not help, because clients ignore it.

## How far to skip

These were weighed by argument, and only the last was built.

| option | verdict |
| --- | --- |
| The backup's end plus a constant | A second restore of the same backup gives out the first one's offsets again. |
| A counter in the backup's folder | Backups are copied, and may be read-only. |
| Whole multiples of 2^32, so that a gap needs no record | There are only 2^21 of them below 2^53. At one a second, they last 24 days. |
| **4,096 offsets for each millisecond since 2026** | Lasts until 2093. It is safe unless one partition averages four million records a second from one restore to the next. |

The shard keeps one floor for all its local tags, including those written later. A topic that was created after the backup is made again by its producer's next request, and its consumers need the gap too.
Each tag records the ranges that it has skipped, and takes them along when it moves. A read tells of a gap before the slice that follows it, so a task crosses it without asking, and still stops at a real loss.
We did not put the gap in each slice's mark, which is on the hot path and in every index. Nor did we translate offsets only in the Kafka broker, since jobs write offsets into their rejects.

## What else clients remember

- **Topic ids** were made from the cluster's id, and at first we let them change, hoping that clients would then forget their epochs. librdkafka and Java went on, but franz-go read nothing more
  (`consumers-skip-after-a-snapshot`). They now follow the first cluster's id.
- **Leader epochs** have only 30 bits, so they gain one a second. Terms and moves count from zero again, or an older backup would give lower epochs than a newer one. A move adds 2^20, which is twelve days of that gain.
  In a restored cluster it adds only the difference between the two shards' terms, and 256. So a second restore still gives lower epochs if it comes within minutes of a move. Epochs that are
  themselves times would cure that, but each shard would have to carry one through elections and handovers.
- **Producer ids** are made from stamps. Stamps go on from three seconds ahead of the clock, or keep their lead if they had a greater one.
- **Sequence numbers** are kept. Forgetting them would store twice every batch that was in the backup and still unanswered.

## Cold copies

We could have run real nodes on scratch copies and taken a backup of those. Applying each log offline needs no second copy and no ports. The newest log of a majority is what an election would choose,
and its uncommitted tail is what that leader would commit. We first gave the store a disk that refused writes, but even a read-only opening saves its manifests. The simulator hid that at first, since it allowed
any copy to be refused under faults: all 193 were. It now demands that a copy be accepted after the faults, and 5 of 403 are refused.

## Addresses

Loading a running cluster through its log would give every record a new position, and markers name positions. So the folders are made offline, and the shards keep their ids.
`tagline up` learns its port only when it runs, so the step that writes the addresses is saved in a file and can be repeated. The simulator cuts the power during that step on every restored node.

## Size

With 1.2 GiB in 200 partitions, a backup took 33 MB of memory, a restore from it 79 MB, and one from a cold copy 48 MB. Both gave back the same records. A second backup copied 1.5 KiB.

## Two ways in which offsets still repeated

**A shard that was added after a restore had no floor.** A topic that the restore undid, made again there, began at 0. The floor is now part of each shard's placement, and a new shard takes it from the others.
The controller could have sent a new shard `SkipOffsets` instead, but a producer could then have been quicker.

**`restore --node` derived the cluster's id and its offsets from `--time`,** so that all machines agreed. The same command line made the same cluster twice, and the first one's disks could join the second.

| option | verdict |
| --- | --- |
| Refuse a `--time` that is over a few minutes old | It only shortens the window. |
| The first machine draws a ticket, which the operator gives to the others | Their command lines can still be repeated, and they are a majority. |
| Each shard's first leader skips offsets by its own clock | Offsets rise, but the id and the leader epochs repeat. |
| Remove `--node` | One machine would need room for every replica. |
| **The commands meet at the lowest node's address, which draws the id and reads its clock** | Nothing that is typed or stored decides either. It also reports machines that were given different backups, which used to show only as nodes that refused each other. |

`--time` is deleted, with its two limits. For a backup from clocks that were ahead there is `--add-to-clock`, which gives a later time whenever it is repeated.

## What is left

- Cold copies that were made seconds apart can pass for one moment. A task that has read what they lack then stops and says so.
