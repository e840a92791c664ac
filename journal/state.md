# State, and why there is no snapshot

The layout of an `Expiring`, and what a takeover reads, have since changed: see [state-on-demand.md](state-on-demand.md).

## The problem

Recovery must replay a small multiple of live state whatever the history, nothing may pause a task, a held impression may take 80 bytes,
and every byte of changelog is written three times to a disk that is the bottleneck. `billing` has two very different kinds of state:
336 million impressions that are written once and expire, and window counters that are overwritten by every event.

## The options

1. **A changelog, and snapshots under a tag of their own.** The usual way. It needs a consistent copy while the task runs, a second
   restore path, and staggering between tasks; and it would write every impression again although its changelog entry is still there.
2. **One log-structured store for everything**, in which each write appends key and value. One idea, but counting a bid would log
   about 35 bytes (an estimate), more than half of what the bid itself takes on disk.
3. **The changelog is the snapshot, with two stores.** Each entry remembers where it was last logged whole. When too much has been
   logged since, it rides again in a marker, and the changelog is trimmed behind the oldest. A `Table` logs a key once and then only its
   slot number. An `Expiring` keeps entries in 64 KiB chunks, much as they were logged, and logs nothing when they go.

We built only the third. Renewal is paid for by the markers that cause it, so there is no moment at which a snapshot runs. Both stores
share an index of 32-bit handles that splits one small table at a time, so growing moves at most 2,560 handles.

## What it gives

All of these were taken while the machine was busy with other work (load average 60 to 135 on 32 cores), one run each, and before entries were
[packed](copies-or-references.md).

| | |
| --- | --- |
| memory for each further held impression (ids of 16 bytes; growth of the workers from 90 s to 180 s at 200,000 events/s) | 63 bytes |
| the workers' memory that does not depend on that: 400 tasks on 4 workers, attribution 10 s, level from 90 s to 180 s | 690 to 705 MB |
| changelog of a partition that holds 1.0 million impressions, in memory, level from minute 10 to minute 30 | 70 MB |
| `kill -9` until that task runs again, with 1.05 million impressions, as `status` sees it | 1,018 and 890 ms |
| the same with a standby | 188 ms |
| `tally` with 80 MB live, `kill -9` until it runs again, after 0.1, 0.3 and 1 GB of changelog | 379, 587 and 463 ms |

## Wrong guesses

- We expected a million impressions to restore in about a quarter of a second. It takes 0.8 to 1 s of CPU on the busy machine, and the
  profile is cache misses: the index keeps no hash, so a split reads every key from its chunk. Hashing in a loop of its own, so that the
  misses overlap, with a quicker read of the key's length, gained only 6 and 12% in two comparisons (863 to 810 ms, 488 to 430 ms).
  Keeping the hash would end those misses and cost about 8 more bytes for each impression, which we do not have to spare.
- The fixed part of memory is larger than we thought, nearly 2 MB a task; by our estimate a third of it is a counter for each of
  several thousand advertisers in every partition. With an attribution of a minute it would add about 20 bytes for each impression
  at the full rate, and with the default ten minutes about 2.

## Things that would go wrong

- An impression stamped an hour ahead would keep its chunk, and so an hour of changelog. A chunk is therefore reviewed soon after *most*
  of it has expired, and the survivors are written again.
- A counter that is never touched again would keep ten minutes of changelog waiting for the rule that is meant for large state. Small
  stores are renewed early, at a cost of an eighth more at most.
- A replay cuts chunks at other entries than the task did, and could leave survivors that nobody wrote again: 4.5 MB of changelog for
  1 MB of state, in a test that had passed by luck. A takeover now reviews those chunks at once.
- A standby cannot rewrite survivors, because it writes nothing. It keeps their chunk until it sees the task do so.
- A standby a few milliseconds behind would be trimmed past whenever state is tiny. Trims are sent a second after they became safe, except [the first after a takeover](bugs/short-lives-never-trim-the-changelog.md).
