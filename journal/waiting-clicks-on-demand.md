# Waiting clicks stay on disk until they are needed

**Decision.** An id's waiting clicks are one entry of a table that is loaded on demand, and their timers are loaded on demand too. Memory keeps an index of both, and a takeover reads that.

## The problem

With 2.75 million waiting clicks, four workers with budgets of 128 MiB grew to 954 MiB in all. A takeover with three million took 10 s. A bot storm makes that many in a minute, and the default grace now holds them for a day.

Each click was three entries: its queue's span, the click, and its timer. All were replayed at a takeover. Each of those three tables also kept 4 MiB of decoded values in every partition, which take about five times that in memory.

## The options

| Option | Why not |
| --- | --- |
| Put them in an [archive](archives.md), by event time | A takeover would read nothing. But rule 2 has an id's `unbilled` rows come in order, so each duplicate must learn whether any click of its id waits, whatever its time. That would read a page of every segment. |
| Load today's queues on demand | The index would have three entries for each click. An impression would also have to announce every click of its id, which may be millions. |
| Keep only an id's first click on demand | A bot that clicks each id twice would defeat it. |
| **One entry for up to 16 clicks** | An id with more goes to the old queues, which keep to the budget but are replayed. |

## The details that mattered

- **Timers had no way to wait for state.** `Process::prefetch_timer` announces what one will use, and a timer whose state is missing goes back into its queue.
- **The first timer need not be fetched at a takeover.** Its queue's period says that it is not due yet.
- **No commit can come while an event waits.** So when timers have come of age, the task takes no further event before it has fired them. Otherwise a minute of a storm would be one commit.
- **A day has 21,600 periods of four seconds,** and each had a queue in memory. Under a long grace, neighbours now share one.
- **A rescale leaves these blocks in the old changelog,** like impressions. To copy them, it would have to read the whole changelog.
- **A takeover reads the whole marker that has a sealed index,** and in a storm every marker is full. With two million clicks it read 215 MB, for 18 MB of fingerprints. Such an index now gets a marker of its own.
- **How much `when-full=shorten` drops can differ in a replay,** if the first timer is only in the log. To go by its period alone was deterministic, but a notice then often dropped nothing.


## Measured

`hold_cost auto 80 3000 CLICKS` gives one partition the default state at 3,000 impressions a second, and then so many clicks without impressions. Each row is one run of a release build on an idle machine, with the log in memory and three takeovers.
The first has `grace=1h`.

| Waiting clicks in the task | Memory | Changelog | A takeover reads | and takes |
| --- | --- | --- | --- | --- |
| None | 52 MB | 480 MB | 62 MB | 387 to 633 ms |
| 200,000 | 60 MB | 520 MB | 74 MB | 376 to 567 ms |
| 2 million | 88 MB | 886 MB | 123 MB | 532 to 628 ms |
| 20 million | 362 MB | 4,671 MB | 286 MB | 2,803 to 3,096 ms |

A click takes about 16 bytes of memory and 0.13 µs of a takeover, where it took about 350 bytes and 3 µs. The aim was a fifth more memory and time with 20 million.
That is met if they are spread over a hundred such tasks, and **missed by far in one.** The next step is to store timers in chunks, which would halve the index, and to move the rest behind Bloom filters.
