# A model's review of the log, after columns, helper threads and upgrades

The question was whether an acknowledged record can be lost, or an uncommitted one shown, within [the assumptions](../../docs/guarantees.md#what-is-assumed).
The review covers the log's changes since `d63041ff`. **It found no such way in a running cluster, and two in the commands that read a stopped one.**
Each left 4,000 of 4,100 acknowledged records behind without a word. Both are mended, by the reviewer, so nobody else has reviewed the mends.

## A majority of folders was trusted

`tagline migrate` and `tagline restore` took each shard from the best log among any majority of the nodes' folders, as an election would. But a running replica never trusts its own disk:
in a group of three it waits for both peers, or for `tagline recover`, which names the risk. These commands did neither.

1. Kill node 3, and have 4,000 more records acknowledged by nodes 1 and 2.
2. Give node 1 an empty disk, or an old copy of its own. Only one disk is lost, which the assumptions allow.
3. Start nodes 1 and 3, and kill all three as the copying begins.
4. Give the command the folders of nodes 1 and 3. The guide to upgrading said that a majority is enough.

| Command | Written by | Node 1's disk | Records kept, of 4,100 | With all three folders |
| --- | --- | --- | --- | --- |
| `migrate` | format 15 | empty | **100** | 4,100 |
| `restore` | this release | old | **100** | 4,100 |
| `migrate` | format 14 | empty | refused | 4,100 |
| `restore` | format 18 | empty | refused | 4,100 |

Each row is one run, and a refusal there may be luck in timing, since those formats have no disk ids. Not counting empty logs would not cure it, because an old disk looks just like a replica that lags.
So both commands now need the folder of every node that holds a shard. Otherwise they say what may be lost, and go on only with `--lost ID`, and still only with a majority.
`tests/format/migration.rs` and `audit/test_restore.py` check that, and both scenes above are now refused.

## Smaller findings

- **The guide offered a rolling upgrade from format 19.** The build of `d63041ff` names that format, but this one can neither open its folders nor talk to it, since the format changed before its release.
  The node then advised starting on an empty folder. The guide no longer offers it, and the message names the other build first. The old build still opened the folders, with all their records.
- **`DEAF_FACTOR` cannot fire once a client's patience is 107 ticks,** which takes a round trip of 270 ms, because a ping's age stops at 320. A unit test confirmed that. It costs only time, and is left as it is.
  By reading, a node that hears nothing soon stops pushing, and its silence then ends the connection within 332 ticks. A higher cap would act after 321 to 960 ticks, and would also hang up on a slow link that works.
- **`visible_ring.c` syncs before the write that it holds back,** so it cannot notice a write through io_uring that lacks `RWF_DSYNC`. The power cuts in `tests/durability` go by that flag, and would.

## What was run

All of it ran on real processes, and the first two rows on ext4, where direct writes are used.

| Run | Result |
| --- | --- |
| `tests/cases/odd-records-come-back-exactly`, seven seeds. It sends JSON of many shapes in five codecs, and kills nodes, with and without io_uring, across the switch to format 20. CI does not run it. | Every key, value, header and timestamp came back exactly: at the tail, from history, and after a move, a restore, DeleteRecords and compaction. |
| `tagline chaos`, three times: with `--upgrade`; with `--grow` and io_uring at 60,000 events/s; and built with `HIGH_LOAD` at zero, so that sockets keep moving between threads. | Every promise was kept. The threads that apply entries, and in the last run those that serve sockets, were seen to exist. |
| The releases of formats 14, 15 and 18, twice each. Nodes were killed and a partition moved under four idempotent producers. Then all were killed, and migrated or reopened while the clients ran on. | Each run's 63,000 to 69,000 records were stored once, at their acknowledged offsets. A consumer that ran throughout saw nothing that was later undone. |

## What was only read

| Change | Why it holds |
| --- | --- |
| Applying on helper threads | Only committed entries are queued, and any use of the state or the index finishes the queue first. A snapshot replaces the state in place, so the two are never lent to different queues. A helper's panic poisons the lock, which stops the node. |
| Paced rounds | They delay only proposals. A follower's acknowledgement still waits for its sync. |
| Writes through io_uring | Each has `RWF_DSYNC`. One that is short or refused is done again in full, and any other error stops the node. |
| Rebuilding a tail's columns on another thread | The feed waits for that thread, so order is kept, and a fetch's offsets come from the log and not from the rebuilt batch. |
| Not polling the old half of a group | The controller ends a move only after the joint group was left, so a majority of the new one has every commit. A report from a peer with a newer topology is ignored. A silent old voter still makes the replica sit out a term. |
| The time of a recovery | It is still above each recovered shard's own time and every earlier recovery, which is what its offsets need. |
| The thread that prefaults memory | `MADV_POPULATE_WRITE` changes no byte, and the store maps no file. It can make a neighbouring mapping resident, which costs memory. |
| Packed entries, shared frames, the read index, and produce requests that are read in place | Nothing was found. An entry's checksum is made after packing, so it would not catch a bug in that. |
| Passing holds to a rescale's new tasks, staggering their reads, more markers in flight, and handing over from a starved node | Nothing was found. The last three change only when things happen, and were read before they were merged. |

## Not checked

The conversion of jobs' state, groups and users by `migrate`; the throttle's rates; the changes to clocks and to table compaction, beyond a look at their diffs; TLS; XFS; a real loss of power;
and the way back between two real builds, since no earlier release can be rolled from. No simulator seeds were run for this review.
