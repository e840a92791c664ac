# Forwarding misplaced events

**Decision.** A job names a partitioner, each task checks each event, and only a misplaced one goes through the log to another task of the same stage.
Task 0 gathers how far all tasks have come. With 200 tasks that takes 400 slices a round, where telling each other would take 40,000.

## The problem

Billing joined partition *n* of `impressions` with partition *n* of `clicks`, and trusted producers to have placed each id alike. librdkafka hashes keys by CRC32,
Java by murmur2 and Sarama by FNV-1a, and log shippers send no key. With two libraries and four partitions, three quarters of all valid clicks went unbilled, and nothing said so.

## Where events go

| option | cost | |
| --- | --- | --- |
| Shuffle every impression and click | One more commit for every click. The join's timers follow one side, which holds every stage before a shuffle to one task. | Not built |
| Reject misplaced events | None, but ordinary producers would still lose money. | Not built |
| Check each event, and forward it only if it is misplaced | A hash for each event. | Chosen |

Forwarded events have a read of their own, which runs ahead. In the task's ordered read they would have made every event wait for every shard's frontier.
Their tags are shared tags in the space of the job's changelogs, which are local. So the plan of a running job did not have to change.

## Knowing that nothing is on its way

A timer or an expiry must wait until no task can still send an earlier event.

| option | slices delivered in a round, with 200 tasks; with 2,000 | |
| --- | --- | --- |
| Each task writes to a tag that all read, as for a shuffle's watermarks | 40,000; 4,000,000 | Not built. Such broadcasts were already a large part of the workers' time. |
| Each reports to task 0, which sends each the least | 400; 4,000 | Chosen. A test counts the 400. |

The second takes two commits, and stops while task 0 is down. The first would stop while any task is down, so that is no loss.

A summary comes from one shard, and the events that it covers from any. The log's order puts it after them, since they caused it. So the read keeps that order
from each summary until all shards have reached it, with the code that already served moves between shards. Without that, 2 of 150 seeds of `simulate forwarding` closed a window
too early. That is rare enough that `tests/simulator/barriers.rs` plays the scene out.

The first design bounded only how far age may count. That is half of it. A receiver that is an hour behind its sender would date a forwarded impression an hour too early,
and let it go before its click. So each item carries its sender's age. The price is that such a receiver holds the impressions of its own backlog longer too, though [not its clicks](reviews/billing-by-age.md). Taking out either half fails
the test of age in `tests/jobs/forwarding.rs`.

Events do not wait for summaries, so the order of a timer and of the events after its time now depends on timing. A shuffle's sorter would fix that order, at the price of 0.4 s for every event.
For billing, an event that comes after its partner's least hold may now match or not, depending on how far behind the slowest task is. A test that compared such bills under two schedules failed,
and now compares them on one partition, and on two whose tasks catch up after each step.

At first a new instance repeated its last report, as it does its watermarks. A job that crashed every four turns then never came to rest, so the last report is now saved.

## Moving state at the upgrade

The first plan was to move entries as bytes, store by store, with no code from the job. That is wrong in the very case that this cures. One id can have state in several partitions:
a charged and an uncharged copy of an impression, two queues of clicks that are both numbered from zero, or a click here and its impression there. Only the job can merge those,
so the join implements `Movable`, and an upgrade that would leave any other keyed state behind is refused.

Entries are only merged as they arrive, and clicks are matched in a second pass. Otherwise an uncharged copy that came first would be charged again. Tasks then wait for each other once more,
because a forwarded event from one shard could overtake an entry from another.

Each partition also has a floor, at or below which an impression may have been charged and let go. Ids change partitions, so:

| option | fault |
| --- | --- |
| Leave each floor where it is | Old input is charged again in a partition with a lower floor, and a backlog is lost in one with a higher floor. |
| Give every partition the greatest | The backlog of a partition that was over `attribution` behind is lost. |
| Keep every old floor. Judge an impression by the floor of the partition that it was logged in, or by the greatest if it was logged after its expiry | A backfill that was still unread is lost: 1,596 of 6,000 clicks in `tests/cases/billing-is-upgraded-from-the-last-release`. |
| The same, but by the greatest only if it was also logged after that floor was sent | A task sends its partitions' floors one after another, between their entries. Old input that was sent to another partition meanwhile was charged again, as `billing/src/moving/tests.rs` shows. |
| The same, but after the first floor was sent, and every partition sends one | Chosen. That is the new version's first commit. It costs a lookup in a small table. |

One case cannot be decided: an old impression that was logged in partition B before the new version ever ran, and is still unread, while partition A has a floor above it.
It may be a backfill, or a repeat of one that A has charged and let go. Version 1 keeps nothing of an id that it has let go, so both histories leave the same state and the same unread input.
Only `charges` differs, which may have been trimmed, and has 24 billion rows a week at the target rate. Version 1's contract allows the backfill, and requires one partitioner for all input,
which rules out the repeat. So the impression is held, as version 1 would have held it.

A separate review checked this. No fix exists once `charges` has been trimmed. Until then, a search of it could decide, so there the argument is one of cost. The same goes for an impression from before version 3, which version 2 may have charged and forgotten.

## Figures

These are from a 32-core machine that was busy with other work, so they show that it works and not what it costs.

| run | result |
| --- | --- |
| 2,000,000 events/s for 25 s, 200 join tasks, 99.5% misplaced, with the join that had no age yet | Every answer right. p50 55 ms and p99 332 ms, on 7.3 cores of workers and 4.5 of nodes. |
| The same for 75 s with the present join, twice, and once with nothing misplaced. The load average was over 100, and each run got under 5 cores. | All three were abandoned when their producers were 90 s behind. |
| An upgrade with 2,000,000 held impressions in four partitions, on two threads | Charges went on 12 s after the command. |
| The same on a debug build, with a worker killed six times meanwhile | 20,000 charges for 20,000 ids, and 10,000 duplicates for 10,000 repeats. |
| `simulate forwarding --seed 0 --count 1000` | No seed failed. |

## Mechanisms that were deleted

None. `already_partitioned()` stays, for released programs and for keys that a job has itself brought together.
