# A large task can have a standby that keeps only its indexes

**Decision.** With `tagline settings --auto-standbys`, which a new cluster has [by default](#the-third-race), a task with over 128 MiB of state that is fetched on demand gets a standby although its job has none, if workers run on several machines (`controller/src/auto_standbys.rs`).
That standby keeps the indexes and the newest sixteenth of the blocks (`state/src/block_store/fetch.rs`). A task that is taking over gets every other turn of its thread (`worker/src/run_queue.rs`).

## The problem

A takeover loads an index of every key, at about 60 ns each. With 70 minutes of state at 2,000,000 events/s that is seconds, and the goal is one.
On 48 busy machines it was far worse than that sum. The 24 join tasks of a dark rack had 2.3 million keys each, which should take 0.15 s, and loading their indexes took 1 to 5 s.
For each task it took about ten times as long as its short replay had. So both were limited by the same thing, which we took to be the task's share of its thread: 128 KiB a turn, in line with tasks that had backlogs.

## Turns

`tagline bench recovery --rate 2500000 --after 20s --tasks 40 --partitions 32 --workers 4 --racks 4`, with one thread for each worker, on an idle machine of 32 cores. The two took turns, and every answer was right.
The cores waited for their host for under a second in each run, except for 34 s and 9 s in the second pair, which also ran the benchmark below.

| ms | in line | every other turn |
| --- | --- | --- |
| until all ten tasks commit again | 676, 633, 503 | 496, 413, 288 |
| longest wait of a charge | 532, 651, 416 | 395, 375, 293 |
| p99 of the other charges meanwhile | 128, 170, 89 | 201, 144, 116 |

It was not run again on 48 machines, and no test shows it, since a simulated turn takes no time.

## Which standby

| | verdict |
| --- | --- |
| A full standby for every task | Each changelog is applied twice, even where a takeover takes 20 ms. |
| A full standby for large tasks | It doubles the workers' memory and caches, which may share a disk with the log. No upgrade should do that by itself. |
| **Only indexes, for large tasks** | Chosen. For 300,000 impressions it holds 2.5 MB where a full one holds 9.1. It is in the state that a takeover without a standby ends in, so nothing after the takeover is new. |
| `--standbys auto` for each job | A plan's zero cannot be told from a zero that was asked for, so it would have needed a new form of plan. A setting of the cluster does not. |

Most clicks are for recent impressions, so the newest blocks are kept. State that is not fetched on demand would have to be kept whole, so a task with over a quarter of that gets no such standby.

## What it gives

`tagline bench recovery --rate 2500000 --after 50s --tasks 7 --partitions 4 --workers 3 --racks 3` has four join tasks of about eight million keys. A trial build gave each worker its own host name.

| | no standby | standby, first try |
| --- | --- | --- |
| until the lost tasks commit again | 1,210 and 1,183 ms | 216 and 211 ms |
| longest wait of a charge | 1,303 and 1,556 ms | **3,047 and 3,162 ms** |

The first try took over at once, and then fell ever further behind. A worker spread its running tasks over its threads, and its standbys too, but each without regard to the other. So the first standby sat beside the first running task,
and when it took over, two joins would share a thread while others were idle. That was found by reading, and fits the figures. A task that is moved is a standby first, so moved tasks piled up on the first thread in the same way. A standby now keeps away from the tasks that run (`worker/src/supervisor.rs`).

## The third race

It stayed off at first, because charges waited no less. Once successors [scouted their input](scouting.md#at-full-size), it won in all eight variants. It is now on in new clusters. An upgraded one keeps its setting.

| a join with 28 million keys, at 750,000 events/s | with | without |
| --- | --- | --- |
| Until the first commit | 20 to 26 ms | 730 to 950 ms |
| Events a second in the next 4 s, in the variant that was kept | 698,000 | 483,000 |

It costs about 0.2 cores at that rate, which is a quarter of what the join takes, and about 9 bytes for each key. A cluster on one machine gets no such standby, so the main job's cores there are unchanged, and so are small jobs.
An index cannot leave memory. So a worker whose running tasks pin over 40% of its budget asks for no standbys for them (`worker/src/process/memory_budget.rs`). That assumes that workers are alike, and only a unit test covers it.
The default was not run on many machines.

## What is left

- A standby still applies the whole changelog, so it saves memory and not CPU.
- A standby is built only once the workers have stopped coming and going, so a second failure soon after the first finds none.
- [A later run](staged-indexes.md#what-is-left) with 28 million keys in a task left it off, and suggests another cause for that longer wait.
