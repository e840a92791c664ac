# Nodes answer lookups from their own copy of a table

Since format 22 this holds only while no task runs: see [lookups-from-tasks](lookups-from-tasks.md).

**Decision.** A node that is asked about a table follows that stage's changelogs, and decodes them by the shapes in the catalog. It answers a lookup once its copy has reached the end
that the log gave after the lookup came. `job state` for one account took 21 ms that way, against 428 ms by replaying the stage.
Beside 1,000,000 events/s, 50,000 lookups a second have a p99 of 10 ms at best, so **the target of 5 ms is missed**.

## The problem

Bidders want to know what an advertiser has spent. The answer must be committed, and never less than a consumer has already read. `job state` rebuilt a whole stage for each question,
and needed the job's code, which a node does not have.

## The options

Only the chosen ones were built.

| who answers | |
| --- | --- |
| The key's task | Its memory is ahead of its commits, so each answer would wait for a marker. Every lookup would wake a thread that bills, and workers have no port. A stopped job could not answer. |
| A standby | It has only committed state, but also needs a port, and most jobs have none. |
| **A copy on the node** | It costs workers nothing. It needs no routing of keys, so it will not care how tasks are rescaled. The price is one more reader of the stage's markers for each node that is asked, and no conversions by the job's functions. |

| how the copy is known to be current | |
| --- | --- |
| It is not: answer at once | A consumer is served by the leader, and can be ahead of any other node. |
| A lease | Clocks may affect only speed here. |
| Ask the leader where the changelog ends, by a query | This came first. A query rides with a proposal, so it costs a commit's delay. It remains as the fallback, for elections and moves. |
| **Ask by a read index** | The leader gives the end, and a majority confirms its term, with nothing written. All lookups of 1 ms share a round, with one message to each node for all its shards. |

The copy reuses the task's own stores, through a codec that gives values as bytes. So there is no second reader of the changelog's format.
The one thing that is worked out twice is the number of a table's store, which `tests/jobs/lookups.rs` checks for each layout.

All the copies on a node share one limit on memory, as a limit for each table let many tables exhaust it.

On a secured cluster, hashing the password for each request would have cost far more than the lookup. A node now remembers a digest of each header that was right, until that account changes.

## Figures

[Benchmarks](earlier-benchmarks.md#upgrades-and-lookups) has the read index at full load, at `537f4cf9`. The query was never timed there, so the gain is not known.

The figures below are for the query. They are from a development build on a 32-core machine with a load average of about 90, so they bound the cost from above and say little of latency. Billing ran at 50,000 events/s
on 100 tasks, three nodes and four shards. `wrk` kept 60 connections to each node busy with 1,112 keys, for 5 s at a time. Every answer had the status 200, and every bill was right.

| run | lookups a second | p50, and p99 by node | cores of all nodes: HTTP, copies, log threads |
| --- | --- | --- | --- |
| No lookups | | | 0, 0, 1.16 |
| First, with the copies still to be made | 21,300 | 7.5 ms; 51 to 76 ms | 0.88, 0.66, 1.22 |
| Second | 21,600 | 7.3 ms; 24 to 25 ms | 0.92, 0.69, 1.31 |
| Again on a new cluster, when billing's own p50 had risen from 16 to 38 ms | 10,800, and 7,900 under `perf` | 15 and 21 ms; 58 to 182 ms | |

The rate was set by the 180 connections, as no thread was a third busy. The profile is flat but for the kernel's scheduler.

## What is left

The p99 is twice its target, and billing's own p99 rose by about a quarter in the better run, where a tenth is allowed. There is no profile at that load yet. The client shared the machine, so some of the cost may be its own.
