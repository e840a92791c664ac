# Tables, and idle partitions

**An event is joined to the versions that come before it in the log's total order, and waits until the table has been read that far.** A table has no watermark.
What settled it was not a speed. With this rule a join equals a model of six lines in every schedule of `crates/stream/tests/jobs/tables.rs`, with crashes, backlogs and rescales.

## The problem

A fraud job joined clicks to a stream of publishers with `table_join`. The publishers were quiet, so their watermark froze every window behind the join. One tombstone
stopped the job. And 8 clicks got the wrong version, because "latest" meant whichever the task had read last.

## When may an event stop waiting?

Only the last option was built. The others were rejected on paper.

| option | why not |
| --- | --- |
| When the table's watermark passes its time, as in Flink | A quiet table freezes the job, and an idleness timeout by the wall clock makes results depend on outages. |
| When the log's time passes its event time | It needs no position, but old events that are loaded after their table would not wait at all. |
| Never wait: every first-stage task reads the whole table, in order | It has the least latency and no shuffle. But each partition keeps a copy of the table, and reads grow as tasks times partitions. |
| The receiver leaves slices unread until the table has caught up | It needs no state. But a rescale must drain those slices while the table's old senders have closed, and one task that runs all stages would block itself. |
| **When the table's frontier passes its position** | Chosen. |

A first-stage task reads in the total order, so any slice or tick at stamp *s* shows that its table partitions have nothing more below *s*. That *frontier* is a `Watermark` whose
unit is a stamp. So it crosses shuffles, and survives takeovers and rescales, by the code that does so for event time. Waiting is half of the rule. The other half is to hide the versions that
have arrived but are later in the log, without which a backlog of events would see more than a live job did.

Events wait in one queue for each task, each with the watermark that it came with. Releasing them by position would let some out sooner, but `split_late` and timers behind the join would then
see a watermark that depends on timing. In a rescale the parents' queues are merged by those watermarks.

A key's versions are a queue that is sorted by time and searched by bisection, so a new version is logged once however many there are. One that comes out of order moves all that are later.
So loading a key's long history newest first takes quadratic time.

## Idleness

Flink leaves an idle partition out of the minimum. What is late then depends on how far the other partitions had been read, and the watermark cannot move when all are idle.
Letting a watermark run on from its last value gives nothing for a partition that never had a record. So an idle partition follows the log's steady time, as it was one timeout of
[age](age.md) ago. Age stands still in an outage, so producers get the whole timeout afterwards. A timeout of zero closes the windows of a source that is timed by the log. That is not the default,
because it would move the timers of released jobs, and makes an idle task commit at every tick.

The first version dated a partition's last record by the task's own bound on age. The test with rescales failed on its first seed, because a new task inherits the *greatest* bound of its parents.
Each partition now keeps its own.

## In the simulator

`simulate tables` joins payments to a table that is often on another shard, and counts them in windows that only the idle timeout closes. It judges each row by the positions and times in the log, under all of a job's faults, growth and rescales.
No join was wrong. But in 6 of the first 300 seeds, windows stayed open or got late rows. In those, most clocks of some shard could be hours off. Its records then have times that the other shards reach
hours later, or have passed. The guide had promised too much, and now says so. In such runs the checker asks only that no window counts too many. With that, 300 fresh seeds passed.
