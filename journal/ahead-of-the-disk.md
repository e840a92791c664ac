# A leader answers ahead of its own disk

## The problem

Three replicas should hide any one slow disk, and they hid only a follower's. With one node's syncs held for 80 ms, an append took 80 ms if that node led and 1 ms if it followed.
The `raft` crate counts the followers alone towards a majority, but hands out no entry that the leader has yet to sync. A click passes three commits, so it met any node's slow sync three times over.

## What was built

| Part | What it does | Without it |
| --- | --- | --- |
| `early_apply.rs` | A leader applies committed entries from its own tail, and passes over them when Raft hands them out. | Every answer and push waits for the leader's disk. |
| `unsynced_entries.rs` | The store keeps each entry in memory until it is synced, and reads take its slices from there. | A reader that is new, or was out of credit, reads an unwritten page and reports damage. |
| `poll_chore` | A manifest is saved only after all writes that were queued before it was made. | A trim can be on disk without the entry that ordered it. |
| `deferred_sends.rs` | A leader counts on its own disk only while that is ahead of the follower that it would keep waiting. | With distant followers, each commit in a stall waits up to a tick of 10 ms. |

A leader waits as before if 16 MiB of its shard are unsynced, its disk is short of room, or its group is joint. So does an entry that begins a term, marks a cold start, or changes the members, the format or a disk's standing, with all behind it.
Followers wait as before too: their readers are standbys, replays and the catalog's crowd, for which no charge waits.

Nothing new is stored or sent. Followers of 0.6.0 were already told of such commits, and a folder that this build leaves after a power cut is one that a follower could have left.

## What it gains

`bench/billing --stall-syncs 80` stalls each node's syncs for 80 ms at random, a twentieth of the time. These runs had 2,000,000 events/s on 400 tasks, on one idle machine with 32 cores. Each measured 30 s,
with an attribution of 10 s and a grace of 2 s. One build without LTO ran all three rows in turn, with a switch that made leaders wait as before. Every answer was right, and no lead moved. Times are in ms.

| | p50 | p99 | p99 of the median second | Cores |
| --- | --- | --- | --- | --- |
| Stalls, and the leader waits | 21.9, 18.6, 17.9 | 133, 121, 116 | 115, 110, 109 | 9.8, 9.4, 9.1 |
| Stalls | 18.2, 17.8, 17.8 | 82, 46, 46 | 32, 30, 31 | 9.2, 9.5, 9.6 |
| No stalls | 17.7, 17.0, 20.1 | 34, 77, 45 | 29, 28, 37 | 9.6, 9.2, 9.8 |

The aim was a p99 within 1.5 times that without stalls. The medians meet it, with 46 against 45. The first pair of runs does not, with 82 against 34, and runs this short vary by more than the margin.
The gain is that of applying early. The rule for distant followers does nothing on one machine. In the simulator, with round trips of 2 ms and a stalled leader, appends took 6 to 8 ms with it and 7 to 17 without. Nothing was timed without stalls against the old way.

**What is left is two stalls at once.** Two of three nodes are stalled together for 0.7% of the time, in about six spells in 30 s, and a commit then has no majority. That is close to the 1% that a p99 ignores.
Among their eight slowest seconds, the runs had 6, 3 and 3 with a commit of over 25 ms. Four of the first run's were in a row, while an outsider's sync took 10 to 28 ms, so the one real disk was slow as well.

To look for anything else that waits, one node's syncs were stalled for 500 ms or more at a time, for a quarter of a run at 250,000 events/s, with the health checks off. The machine was overloaded by other work.
Syncs then had a p99 of 755 ms, commits of 50 and fetches of 66, and no node's producers waited for a stall.

The benchmark does not stall reads. On a disk that stalls those too, a reader that is behind what is still in memory waits as before.

## What depends on a replica's own disk

| Use | Why it stays right |
| --- | --- |
| Raft's majorities, `Copies`, `OnEveryReplica`, handovers, quiescence | They go by `matched`, which for the leader is what it has synced. |
| A move's end | It needs all that is applied to be synced, so a joint group's leader does not run ahead. |
| Checkpoints and the index | A cut is filed and saved only once the log is synced up to it. |
| Trims, and the entry that a ballot names | They go into the manifest, which now waits for the log. |
| A clean stop's record, a recovery's rewrite, a campaign | Each already waited until nothing was unsynced. |
| Snapshots, copies, backups, digests, commit points | They give out what has committed, and claim nothing about this disk. |
| Raft's tail | It is shortened only up to what is synced. One place shortened it up to what was applied, and was changed. |
| An entry that cannot be decoded | It is left for Raft to hand out, since a halted replica's backlog must be synced. |

One exception is older than this change. A disk that refuses writes for lack of room saves its trims first, since that is how it makes room, and the ballot then names the entry behind them.

## Options that were not taken

- **Trims wait for the disk,** as the first design had it. All entries behind a trim would wait too, and a leader would have to decode each entry to know.
- **The store holds trims back until they are synced.** A seek just after an acknowledged trim would find a trimmed slice, so each tag would need two trim points. The ballot would still get ahead.
- **Reads of unsynced entries wait for the sync.** That is three lines, but a reader that had fallen behind for a moment would then sit out the stall.
- **A timer for the leader's own sync,** of two beats, to release what is held for followers. Between machines a healthy sync often takes longer, and the packets would come back. Comparing `matched` needs no constant, and costs at most one tick in each stall.

A save that waits for the log could deadlock with a log that waits for a cut to be saved. So the log's limit is lifted while a save waits.

## How it was tested

The simulator's new fault stalls a node's write-ahead log, its value logs or both, while manifests and tables are still written. In five of eight stalls it cuts the power, of that node or of all.
Half of the disasters in `recovery` strike during such a stall. In 3,000 seeds of `log`, a leader ended ahead of its disk 424 times. A run now also fails if a file is taken for damaged although no bit was flipped, which peers would otherwise mend unnoticed.

With real processes, a leader of this build had two followers of 0.6.0. Its syncs were held 18 times, and it was killed 90 ms later, alone or with the others, and then started again as 0.6.0.
It acknowledged 12 to 18 records in the last 60 ms of each stall, except in four in which the producer got no answers. Three of those were looked into, and it had got none just before the stall either. All 25,599 acknowledged records were read back once and in order.

| Planted bug | Seeds of `log` that fail |
| --- | --- |
| A leader applies one entry more than has committed (`--bug applies-uncommitted`) | Nearly all, mostly by an assertion of Raft's. 4 of 100 lose an acknowledged record. |
| A leader counts its own copy before it is synced | 30 of 400 |
| Reads ignore the entries in memory | 37 of 400, all by the new check |
| A manifest does not wait for the log | None of 400, since a replica copes with a trim that is ahead. A test of the store finds it. |

Only the first stays in the code.
