# Billing at its defaults and its real age

**The problem.** Every benchmark had a short `grace`, so none had full archives. Nobody had seen a job with a day of impressions and a week of charges, and `job explain` had turned out to fail in one.

## Making a job old

| Way | Result |
| --- | --- |
| Clocks that run 400 times as fast, as in `old-job-cannot-explain-a-click` | A week takes 25 minutes on an idle machine. On a busy one, age passed at 12 to 184 times the usual speed, whether the clocks ran 250 or 800 times as fast. Each tick counts for at most a second and a half, and every sync then looks slow. |
| Logging the ticks directly (`metadata/examples/advance_age.rs`), with backdated events between them | A week takes five to six minutes on the same busy machine, with true clocks and the unchanged program. |

`bench/aged` takes the second way. Its job has two partitions, 5.0 million charges of 174 hours, and 3.5 million unclicked impressions of the last 30. It has 470 MB of archives, in about 1,800 segments for each partition.
So it has a real job's age and most of its segments, but each partition has a four-hundredth of the charges that one of 24 has at 2,000,000 events/s. A real segment has hundreds of pages, and these have 4 to 25. All its events are late by the log's clock, so `status` warns of that.

## What was tried on it

One node and one worker of one thread ran on a machine whose load was 50 to 200, with their data in memory. So go by the CPU time. Each row is one run.
After each trial the job got 2,000 new pairs, 2,000 first clicks for impressions of the last day, and 2,000 pairs of the whole week again. Every row of `charges` and `unbilled` was right, and so were all 5,011,080 charges of its history.

| Trial | Build | Time | Worker's CPU | Nodes' CPU | Worker's peak |
| --- | --- | --- | --- | --- | --- |
| One explanation | before | 4.5 s, and the next failed | 1.5 s | 0.4 s | 99 MiB |
| One explanation, four times | after | 0.4 to 0.8 s | 0.1 s | 0.2 to 0.5 s | 92 MiB |
| 110 clicks, ten of them late, beside 60 connections that ask for explanations, five times | after | 1.2 to 2.0 s, with a new producer's start | 0.3 s | 0.4 to 1.0 s | 98 MiB |
| A new worker, until its first charges | after | 3.1 s, of which the tasks took over in 0.2 s | 2.1 s | 0.5 s | 88 MiB |
| 25,000 old clicks, shuffled | before | 15 s | 5.6 s | 3.5 s | 113 MiB |
| 100,000 | before | 44 s | 17 s | 12 s | 121 MiB |
| 400,000 | before | 188 s | 78 s | 46 s | 180 MiB |
| 400,000, in order of time | before | 71 s | 34 s | 8 s | 198 MiB |
| 25,000 old pairs again, shuffled | before | 20 s | 7.9 s | 8.5 s | 116 MiB |
| 100,000 | before | 69 s | 26 s | 31 s | 126 MiB |
| 400,000 | before | 310 s | 103 s | 126 s | 168 MiB |
| 400,000, in order of time | before | 93 s | 28 s | 11 s | 168 MiB |
| From three tasks to six, and back | after | 8 s each | 0.7 s | 1.5 s | 106 MiB |
| From two partitions to four | before | 107 s | 50 s | 27 s | 765 MiB, with no budget |
| The same with `--memory 300MiB`, twice | after | 84 and 150 s | 70 and 73 s | 31 and 36 s | 255 MiB |
| A takeover just after that | after | 4.4 s, of which the tasks took over in 1.1 s | 3.3 s | 1.3 s | |
| A backup, and a second one | after | 19 s, and 1.7 s | | 7.0 s, and 0.2 s | |
| Its restore, until the job runs | after | 11 s | 2.9 s | 0.9 s | 88 MiB |
| Rebuilding one of three nodes, which had 2.4 GB | after | 60 s | 0.8 s | 32 s | 90 MiB |

"Before" is a release build, and "after" is an optimized debug build with [the fix of explanations](bugs/explanations-stop-the-charges.md) and a budget of 300 MiB. Under 60 connections, 35 explanations were answered and 279 got 503.

**Age costs nothing by itself.** On each of the second to the fifth day, the worker used 19 to 20 s of CPU and logged 717 to 725 MiB, for the same input. Charges go to their archive within minutes, so they are no longer [written again with the impressions](remembering-charges.md#what-it-costs).

## What stands in the way

Only explanations grew faster than their work. Two things grow in step with it, and are slow.

- **An old click costs the worker 70 to 260 µs,** where a punctual event costs about one. It reads a head and a page of each segment within `attribution` of its time, in both archives. In a profile of shuffled pairs, about a quarter was the kernel's finding and copying of pages. Going through the list of segments was a few percent.
  One thread thus catches up with 4,000 to 14,000 old clicks a second, and takes no other input of that task meanwhile. Each task has only its own share, so more partitions help.
- **A repartitioning stops the charges while every archived entry moves,** at about 6 µs each. That is under a minute of one thread here. By calculation, the 70 billion entries of the standard load at 2,000,000 events/s would take 24 threads five hours.
  Afterwards the entries are in the tasks' indexes, at about eight bytes of memory each. The state outside the archives fell from 537 to 303 MiB in about six minutes, and was still over 100 MiB after twelve. Most likely the old impressions wait behind younger ones, until those are 70 minutes old.
  The cure is to leave the old segments where they are, and have each new partition search those of its keys' former partitions. That was not built. Until then, shorten `horizon` first.
