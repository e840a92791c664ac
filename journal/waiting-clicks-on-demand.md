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

