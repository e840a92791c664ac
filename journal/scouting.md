# A successor asks for its state before its events need it

**Decision.** A task that has had to fetch state decodes its queued input an extra time, only to announce the keys (`dataflow/src/task/scout.rs`). It takes a slice once that slice's blocks have come.
Large tasks also get [a standby](standbys-by-default.md#the-third-race) by default. A successor now mostly computes, where it used to wait. On a machine of its own it [meets the goal](#in-turn-with-060) of catching up in 3 s. On a shared one it does not, because [its core is full](#what-stands-in-the-way).

## The problem

A turn took 512 events, bids included. If one of them lacked its block, the task waited for a round trip. With 28 million keys, one new id in 150 has the fingerprint of an old one, and most clicks are for impressions
from before the takeover, so every turn waited. [Six kills left one join 42 s behind](staged-indexes.md#what-is-left).

| counted at 750,000 events/s in one join | |
| --- | --- |
| Reads of blocks | 1,100 to 2,000 a second, or one for every 250 to 600 events |
| The size of a read, which has whole markers | 30 to 50 KB, or 50 to 180 bytes for each event |
| Round trips for 44,000 events, in a rehearsal | 89 |

The node's cost for each read was not measured. At these rates neither the link nor the node is the limit. The limit is the task's own core: a join that has all its state uses 0.7 to 0.8 of one on the machines that we had.
So a perfect successor would take about 1,000,000 events/s, and would need 3 s to make up for each second that it had lost.

## The options

| option | verdict |
| --- | --- |
| Defer up to 8,192 events in a turn, as we had planned | Kept, but only for keys that cannot be foreseen. A deferred event is boxed, and its operators are polled twice, so this alone reached 430,000 events/s. It also cannot see past a step that reads a clock, so it leaves an archived interval join at 260 round trips. |
| **Scout the queue** | Chosen. Bids are not touched, nothing is boxed, and commits go on while blocks are on their way. |
| Decode thousands of events once, and hold them | Not built. It would save the second decoding, which we put at 3% of the time, and works only for sources. |
| Fetch all blocks in the background | Not built. That is 860 MB for each task, and the task's full core would have to take them in. |

A timer's key cannot be foreseen, nor can that of a process behind another. Each cost one round trip. A task that must wait again and again now asks for up to 256 nearby blocks as well (`dataflow/src/task/waves.rs`).

## Round trips

These rehearsals answer fetches only when no task can do anything else. Each has a backlog of 10,000 to 44,000 events. They are the tests in `round_trips.rs`, counted before the scout's lookups were batched.

| job | none of the three | all three | without scouting | without longer turns | without nearby blocks |
| --- | --- | --- | --- | --- | --- |
| Billing | 89 | **9** | 11 | 9 | 9 |
| A process on a source | 23 | **10** | 10 | 10 | 10 |
| A process after a shuffle | 24 | **8** | 16 | 8 | 8 |
| A process behind another | 124 | **25** | 24 | 36 | 116 |
| Timers | 85 | **47** | 47 | 47 | 85 |
| An interval join | 211 | **29** | 19 | 29 | 29 |
| The same, archived | 268 | **17** | 260 | 17 | 17 |
| SQL: an aggregation | 79 | **16** | 21 | 18 | 69 |
| SQL: a top-N | 10 | **3** | 5 | 3 | 3 |
| SQL: an interval join | 103 | **20** | 19 | 20 | 20 |

## At full size

`bench/takeover --rate 750000 --partitions 1 --kills 1 --apart 11 --standbys on off`, built without LTO, with one run of each variant. **Four clusters shared the machine's 32 cores**, so all are slower than one alone would be.
The first of each four had its data on disk, and the others in memory. Rates are those of the successor's first 4 s, in thousands of events a second. The second kill met a task that was still behind, so its wait includes that.

| variant | with a standby: rate | longest wait, ms | without: rate | longest wait, ms |
| --- | --- | --- | --- | --- |
| Scouting | 620 | 1,830 | 434 | 8,362 |
| · without scouting, but with longer turns | 428 | 7,217 | 318 | 21,790 |
| · with 3 ms added to each fetch | 551 | 3,292 | 408 | 12,162 |
| · with staged indexes entered first, and no filters | 631 | 1,762 | 204 | 7,434 |
| Scouting, in the second four | 638 | 1,266 | 499 | 5,522 |
| · without scouting, and with 3 ms added | 354 | stopped after 215 s | 294 | stopped |
| · **without warming scouted keys again (kept)** | 698 | 907 | 483 | 3,780 |
| · scouting 8,000 events ahead instead of 32,000 | 709 | 593 | 444 | 4,478 |

**No variant had caught up after 10 s.** Every answer was right, except that the stopped run has no verdict. Without a standby, the replay took 75 to 177 ms, the indexes 619 to 733, and the first commit 26 to 54.

The filters of staged indexes (`state/src/block_store/staged.rs`) let a successor work at once, and enter its index when it has time. That doubled its rate in the first 4 s, but did not shorten the longest wait, since it never had time.
The shorter distance ran beside the second warming, and was not tried with a long round trip, so it was not kept. It is the first thing to race next.

## In turn with 0.6.0

`bench/takeover --rate 750000 --partitions 1 --kills 2 --apart 10`, alone on the machine, with `de594fdf` and its default standby. Every answer was right.

| build | wait after each kill, ms | caught up | p50 before, ms | cores | the host's wait, s |
| --- | --- | --- | --- | --- | --- |
| `de594fdf` | 138 and 180, 173 and 200, 123 and 157 | within 1 s, and once 2 s | 14.1, 11.1, 11.2 | 0.91, 0.96, 0.93 | 104, 0.3, 0.3 |
| 0.6.0 | the longest: 14,501, 12,875, 14,253 | not after 9 s | 13.4 to 13.6 | 0.69 to 0.73 | not kept |

Before tasks fetched ahead, `148d7b65` ran `bench/billing --seconds 118 --attribution 120s` without standbys, with a worker killed at seconds 90, 100 and 110.
The waits were 698, 486 and 411 ms with 400 tasks, and 1,156, 1,340 and 1,415 with four joins, which then needed 7 s or more to catch up.

## What stands in the way

With a standby, the successor computes for 90% of the time, spends 7% in its thread's network work, and waits for blocks for 3%. With 3 ms added it waits for 11%, for the keys that depend on other state.
An event takes it about 1.3 to 1.4 times the CPU that it takes a task with all its state. It hashes each id and misses the processor's cache once more to scout it, and again to check it in its turn.
That lasts until the old blocks have expired or been fetched. **So a join that normally uses over about 0.7 of a core does not keep up after a takeover**, and the remedy is more partitions, or `--standbys 1`.

A SQL join without an interval keeps no state on demand. It fetches nothing, but replays all of its state first, and gets no standby by default.

## Wrong guesses

- The first scout looked each key up at once, and spent a quarter of its time on misses of the processor's cache. A warming pass before it, and another before each batch, meant four announcements for each impression, and 1.75 times the usual CPU. Now the store batches the scout's lookups itself.
- We let a task with many lookups do nothing but enter its staged index. That only moves the wait, so filters replaced it.
- We stopped scouting while events were deferred, so that they would not wait for further fetches. But an interval join's deferred events cannot announce their keys, and lived on what the scout fetched meanwhile. Its test went from 17 round trips to 252.
- Scouting whenever any event was deferred then let a changelog reach 7.4 MB in a test that allows 7, where it had reached 6.3. Now a task scouts meanwhile only if many events wait, or a timer does. That test is sensitive: three other seeds gave 5.6 to 6.8 MB before this change.
- Every announcement also looked for the key's list in the archive's inbox, which doubled the chance of a needless fetch. Now only a key that has an entry does. That gain was not measured apart.
- Nearby blocks were at first fetched after any second wait. The audit found that 40 clicks then made a successor read all of its 9 MB. Now that begins only once about fifty events wait, or a timer does.
- A review found that scouting showed the watchdog no progress, so a slow `map` could have passed for a hang. It now does so for every 64 records.
