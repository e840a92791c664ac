# Planned moves

## The problem

Draining, restarting and upgrading should delay no charge by more than 150 ms. A crash does worse: a rack's tasks took 0.2 to 0.5 s to
commit again, because they must be noticed, placed and restored. And SIGTERM was a crash.

## What was chosen

**A task** already moved by way of a standby: its next worker restores while the old one runs, and only then fences. So the pause is one
fence and the last few markers. What was missing was every other reason to move. Stopping and upgrading now use the same path, in
`controller/src/task_moves.rs`. They do not wait for the two calm seconds that balancing waits for.

At most eight tasks warm up on one worker, since they take turns with its running ones. Eight was a guess, and was not raced.

**That a worker is leaving** is said in its beats, and not kept in the catalog. The other way was to have it drain itself. But that mark
would outlive the process, and the next one could not tell it from an operator's. The controller, not the worker, says when it may go,
because only the controller knows that nobody else could take the tasks. Otherwise a whole cluster's shutdown would wait for timeouts.

**A log node** uses the handover that a leader with a slow disk already had. It then stays for 200 ms to tell clients where to go.

**`tagline wait`** exists because `/readyz` was not enough. A returning replica is "in sync" once it has what its peers had *when it
asked*. If the next node stops then, commits wait for the rest of that catching up. So `wait` looks twice, 200 ms apart, and wants every
replica to have reached what the best had the first time.

## What the benchmark showed

[The figures](earlier-benchmarks.md#planned-changes). Moves of tasks met the target at the first try, with 28 to 79 ms. One later run had 158.

Log nodes at 2,000,000 events/s missed it badly: 389 to 2,949 ms. Three guesses, on the quiet machine at `291caf4`:

| guess | test | result |
| --- | --- | --- |
| Handovers fail, and end in elections | The nodes' logs | Wrong. In that run one took 120 ms, during the worst stall, and the rest about 10 or less. |
| Copying a shard at 600 MB/s crowds out the load | A limit of 150 MB/s | No use as it stands. A leader still lost its place, and the run ended before the drain did, so it gave no latencies. |
| The nodes share one disk, and the load nearly fills it | The same changes with the data in memory | 109, 45 and 139 ms. |

So we blamed the disk. A new replica writes its copy and then the live load too. While one node is down, every commit needs
*both* of the others' syncs, so no stall is hidden. That was one cause of three: see [below](#tracing-the-stalls).

We hoped that a store that writes less would help. At `5fb21d3` it still missed: 169 ms to restart the nodes, 1,524 to add one and 467 to drain one.
Adding a shard and moving partitions onto it, straight after those, took one charge 2,736 ms. It had cost 38 at most at a tenth of the rate, by itself.
The disk is the suspect there too, but that was not tested. The changes took until second 131, and a run with the default `--seconds` had ended
too soon to give figures. The load now goes on until the changes are over (`b04bd24`).

## Tracing the stalls

A scratch build wrote to one file every slow disk call, every long turn of a node's loop, every slow fetch and every slow charge. There were three causes.

**The consumer, after a change of leader.** On a busy machine, restarts took charges to 3.6 s while no sync took over 55 ms, and cutoffs, which go the
same way, were hardly delayed. A new leader starts its tails at the end, so the consumer of `charges` was a few records short in each of about 120 partitions.
Each gap was read as history: eight at a time, and two commits each. On the quiet machine one such fetch took 110 to 240 ms. Now a fetch that lacks little in all
reads up to 256 partitions at once, with one commit (`010db17`). Starting the tails further back would save that commit too. It was not built: a trim
can refuse such a start, so it would need this as well.

**The leader, when a new replica had its snapshot.** Raft then sent it all that the leader had kept, up to 64 MB, in one turn of the loop. That took
87 ms in one case. In another it took 309, and the leader lost its place. A follower that is far behind now has a window of four messages (`fa7d775`, `4090bb4`). With eight
there were still turns of up to 70 ms; four was not traced.

With those two cured and the data in memory, no change cost over 73 ms. Adding a shard had no cause of its own. It comes last, and met what the drain left.

**New blocks.** The rest came in spells of many seconds, in which every node's syncs took 30 to 200 ms while the disk wrote *less* than it had in calm.
A charge waits for three commits, and was about ten syncs late. So we wrote to the disk alone, 2 MiB and a sync at a time:

| MB/s | the quiet machine | a busy one |
| --- | --- | --- |
| over blocks that were written before | 1,900 to 2,500 | 870 to 1,760 |
| new blocks, the first 13 GB | 1,360 to 1,730 | |
| new blocks after that | about 330 | about 200 |

At this load a node has about 4 GB of files, so a fourth takes the cluster past 13. From then on the disk has room for the load only if nearly all of it goes over old blocks. The store wasted new ones:

- Every table was a new file, and nodes rewrite about 140 MB/s between them. Tables now go over dead tables and spare segments (`6fb4a40`).
- After a restart every table counted as new, and was left to settle for 15 s. No segment was freed meanwhile, so each node grew by nearly 2 GB.
  A table's age now comes from its stamps (`89030e8`).
- A node that had just started knew of no demand, and deleted its 11 to 18 spare segments at once. It now gives up one in a round (`9b219c5`).

The zeros ahead of small batches also went, on a fast stream (`8d55e8b`). In calm, the disk's load fell from about 530 MB/s to 455.

### The race

The longest charge in ms, on the quiet machine, with `--rate 2000000 --changes restart-log,add-log-node,drain-log-node,add-shard`. Each row is one run of a scratch build with the tracing in it.

| | restart | add a node | drain one | add a shard |
| --- | --- | --- | --- | --- |
| nothing cured | 247 | 700 | 365 | 178 |
| the consumer, the window, the spares, and files freed in steps | 54 | 619 | 115 | 606 |
| and rewriting and copying yield to slow syncs (`a84f3c9`) | 94 | 97 | 573 | 93 |
| again | 101 | 1,196 | 3,916 | 1,802 |
| again, with the data in memory | 64 | 68 | 61 | 73 |
| and a copy never takes more than a page a tick | 55 | 455 | 365 | 217 |
| **what was kept**, with a window of eight | 97 | 189 | 157 | 227 |
| again | 75 | 856 | 291 | 101 |
| again | 60 | 52 | 332 | 90 |
| with copies limited to 100 MB/s | 71 | 57 | 2,130 | 109 |
| again | 79 | 49 | 307 | 97 |
| with no such limit, and rewriting half as fast again | 81 | 41 | 99 | 78 |

**Yielding was the wrong guess**, and was removed (`14e1a26`). It is rewriting that frees segments, so less of it means more new blocks. And a slower copy
must copy more, since the shard goes on meanwhile: a drain took 25 to 46 s, and not 13. Freeing a file 4 MiB at a time, with rests, was to spare syncs its
discard. But each step queued behind the slow syncs, and one removal held up all upkeep for 2.9 s. That was never kept.

The last row met the target, but it is one run, it rewrote no more than the others, and the rows above show what one run is worth. It was not taken.

### What is still missed

[The final runs](earlier-benchmarks.md#planned-changes) meet the target for restarts, and miss it whenever a copy meets the slow disk: 261 to 533 ms for a drain, and up to 1,458
for a new node. A new replica needs about 800 MB of new blocks for each shard, and then more for the live load, and no reuse can supply them. On this
disk they are written in front of every other node's syncs. We expected a disk for each node to cure it. On four such machines at 1,000,000 events/s,
a drain still took the longest charge to 210, 255 and 261 ms, from 115 to 164 before it. All three runs were slow in the drain's first seconds, when the copies begin. We did not trace that.
Copies already come from a follower, but with four machines every follower leads another shard. They now [start slowly](copy-pacing.md).

## What was wrong at first

- `wait` returned 0.3 s after a node was added, before the controller had heard it. The benchmark then charged that node's copying to
  the next change. The controller now says whether it has anything left to place.
- A worker that listened on one address for its metrics was no longer known to be on its node's machine, so its tasks lost their place
  beside their leaders. Writing the deployment script showed it.
