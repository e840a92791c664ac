# The limits that the documents admitted

[audit/PROMISES.md](../audit/PROMISES.md) lists 19 places where the documents promised less than the requirements at `76aff74`. This is what holds now.
Each that is *open* still loses data, gives a wrong answer or stops work until an operator acts. It is in the README's known issues, and its page has the attempt or the argument, and names a test that is expected to fail.

| | the limit | now |
| --- | --- | --- |
| 1 | One replica gone and another restarted | **Open** after a crash, and [no fix exists](bugs/one-replica-gone-and-another-crashed.md). |
| 2 | A wiped or rolled-back majority goes unnoticed | A wiped one [stops and says so](bugs/unmounted-disks-of-one-shard.md), and so does a rolled-back one that the catalog knows better. **Open:** [short rollbacks](bugs/shard-rolled-back-whole.md) and [the loss itself](bugs/majority-of-disks-destroyed.md), which have no fix, and some [old disks that are mounted over folders that have caught up](bugs/unmounted-spare-nodes-found-a-shard.md). |
| 3 | Founders with empty folders make a new cluster | Refused if `/etc/fstab` lists the disk. **[Open](bugs/founders-on-empty-folders.md)** otherwise. |
| 4 | Restores | The exceptions for [workers](bugs/worker-keeps-lost-plan.md), [added shards and nodes](bugs/workers-keep-shards-that-a-restore-undid.md), [producers](bugs/producer-dies-when-topic-is-made-again.md), [mixed files](bugs/files-from-undone-history.md) and [a restore within a second](bugs/restore-within-a-second.md) are fixed. A restore from different moments stops and says so. **Open:** [an undone disk](bugs/old-disk-from-before-a-restore.md), [a machine's memory](bugs/machine-restored-with-its-memory.md), and [consumers without epochs or metadata](bugs/consumer-skips-after-restore.md). |
| 5 | Clocks that look right are right | Valid events are refused for now, and no longer rejected. **Open:** clocks that [stay ahead](bugs/clock-step-during-failover.md), and a producer that [is held up](bugs/clocks-stand-still.md). Neither has a fix. |
| 6 | Producers are refused after over a day off | **Open**, and [no fix exists](bugs/outage-of-over-a-day.md) on the nodes' own evidence. Wrong clocks need only be set. |
| 7 | Operators must be right | [Three ways](reviews/drains-and-vouches.md) in which an operator who followed `status` lost records are fixed. A false word is **open**, and [no fix exists](bugs/one-replica-gone-and-another-crashed.md). |
| 8 | A diverged replica serves | **Open**, with [a fix left to try](bugs/diverged-replica-serves.md). It takes bad memory or another bug. |
| 9 | What cannot be decoded stops work | **[Open](bugs/undecodable-record-stops-work.md).** For a shard no fix exists. For a task, controller or coordinator one is left to try. |
| 10 | Records stored twice, or though refused | Fixed for [librdkafka and franz-go](bugs/new-epoch-doubles-a-retry.md), [Java](bugs/java-doubles-behind-an-expired-batch.md), [forgotten producers](bugs/forgotten-producer-doubles.md) and [refusals](bugs/renumbered-retry-is-called-refused.md). Fixed for [older Sarama](bugs/other-libraries-double-under-a-new-epoch.md) too. **Open** for an unnamed library that changes a batch when it sends it again, which no real one was seen to do. |
| 11 | A silent partition stops billing | Room is kept for it. **Open** once that is spent, with [a fix left to try](bugs/silent-clicks-fill-the-disk.md). Events whose time stands still must all be held, by rule 6, so that memory stays a limit. |
| 12 | A reused `impression_id` | [Fixed](bugs/reused-impression-id-depends-on-pacing.md). |
| 13 | Order per key | [Fixed](bugs/connect-reorders-one-partitions-events.md) for branches. A producer that spreads a key over partitions has given its events no order to keep. |
| 14 | One commit's outputs are not read at once | A limit. They are decided at once, and each is read exactly once. Kafka's fetches are by partition. |
| 15 | A takeover reads much state | A limit of speed. |
| 16 | A move needs both shards | A delay, which the requirements allow during a fault. It ends when the shard has a leader. |
| 17 | librdkafka stays on the wrong node | **Open**, with [a fix left to try](bugs/librdkafka-stays-on-the-wrong-node.md). Nothing acknowledged is lost. |
| 18 | Outputs expire, and side effects are not covered | A limit. Retention is the operator's setting, and a consumer that is too late gets an error. |
| 19 | fsync and members are trusted | A false fsync on a minority is survived, and on a majority is [the loss of one](bugs/majority-of-disks-destroyed.md). TLS keeps strangers out. A member that lies is no fault that Raft survives, and revoking certificates would be a feature. |
