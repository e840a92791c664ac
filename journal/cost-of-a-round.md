# Bulk waits in its feed, and a worker's round is somewhat cheaper

**Decision.** Bids and impressions stay in their task's one ordered feed until a click comes behind them, or for 50 ms. With the smaller changes below, this took the workers
from 2.0 to 1.5 cores at 200,000 events/s, and from 5.3 to 4.7 at 2,000,000. **Latency did not improve, and the goal of 1.5 cores at 2,000,000 is far off.**

## The problem

A task's turn had a median of three events. Each slice woke its task, each marker visited all of its stores about a dozen times, and each round of each node woke every worker.

## What we built

| change | what it does |
| --- | --- |
| Waiting (`dataflow/src/task/urgency.rs`) | Slices that nobody needs yet cause no turn. A click that gives no output makes its task take impressions at once for 40 ms. |
| Changed stores (`state/src/changelog.rs`) | A commit touches the stores that changed. Renewal is reviewed after 32 commits or 16 KiB, and at every commit while it is behind. |
| Deferred answers (`node/src/deferred_answers.rs`) | Word of a saved marker goes with the next packet, or at the next tick. A task may therefore have four small markers in flight, and not two. |
| Grouping (`controller/src/task_placement.rs`) | Tasks that may go anywhere are dealt so that those of one leader share workers. |
| Urgent first (`worker/src/run_queue.rs`) | Tasks with new urgent input have a round of their own, after which their markers are sent. |

Nothing overtakes a waiting slice, so the wrong answers of [the second feed](bulk-in-tasks.md) cannot return. No mechanism was deleted.

## What each gains

The figures are from `bench/billing --producers 6 --seconds 16 --attribution 10s --grace 1s` on 32 cores, with eight workers of one thread. One build had a switch for each change.
The runs are short, state was small, and every answer was right. Most runs at 200,000 events/s shared the machine and its disk with the others of their race.

This race was after the engine's batches and direct writes. It leaves the changed stores on throughout.

| events/s | | workers' cores | turns/s, thousands | p50 / p99, ms |
| --- | --- | --- | --- | --- |
| 2,000,000 | all off | 5.50, 5.12, 5.26 | 107, 100, 99 | 16.4 / 45, 16.1 / 40, 17.3 / 43 |
| | **all on** | 4.74, 4.85, 4.72 | 77, 82, 86 | 18.0 / 98, 18.9 / 68, 16.1 / 41 |
| | without urgent first | 4.77, 4.73, 5.07 | 82, 83, 91 | 16.9 / 44, 15.9 / 38, 17.7 / 51 |
| | without deferred answers, and two in flight | 4.87 | 85 | 17.9 / 57 |
| | all on, and a time slice of 100 µs | 4.62 | 85 | 15.7 / 35 |
| 200,000 | all off | 1.96, 1.99 | 45, 46 | 9.9 / 33, 9.5 / 28 |
| | **all on** | 1.47, 1.50, 1.55 | 25, 25, 27 | 9.3 / 35, 9.3 / 26, 8.8 / 18 |

**Urgent first gave no gain, and lost two runs of three.** It has since been [removed, and the short time slice added](latency-tail.md).

An earlier race, before those two changes, had one run for each switch. The figures are the workers' cores, beside those with all on in the same series.

| switched off | 2,000,000 events/s | 200,000 events/s |
| --- | --- | --- |
| waiting | 5.36 for 5.37 | 2.21 for 1.94 |
| changed stores | 5.45 for 5.37 | |
| deferred answers | 5.29 for 5.37 | 1.81 for 1.80, and 5,600 wake-ups a second for 5,100 |
| grouping | 5.34 for 5.37, and 4,000 wake-ups a second for 3,000 | 2.00 for 1.82 |
| all four, in three runs | 6.14, 5.69, 5.82 for 5.37, 5.26, 5.37 | 2.29 for 1.80, in one run |

At the higher rate no single change stands out from the noise. A task gets a click every 5 ms there, so bulk seldom waits for long.

## Wrong guesses

- **We expected wake-ups to be most of the cost.** All workers together wake 6,000 to 8,000 times a second, and spend half a core in the kernel. They are busy for most of a millisecond each time.
  The rest is user time, with a flat profile. One thread that does nothing else takes [800 ns an event](cost-of-an-event.md), and a cluster's workers take 2,100 in user time.
  We suspect cold caches, with 50 tasks on a thread, but had no hardware counters to show it.
- **We expected fewer workers to cost less.** Four took 4.7 to 5.3 cores, and eight took 4.6 to 5.6.
- Reviewing renewals only now and then let a changelog grow from under 7 MB to 18 MB. A block that is only in the log ends a review, so renewal went at half its speed or less.
- We planned one command for a thread's markers. They already leave in one write, and the node puts all that arrive together into one entry.

## Feeding a task on its leader's machine

[A small model](cost-of-a-round/transports.c) sends 8 KiB to a sleeping process. These are three runs on the quiet machine.

| | CPU of both ends, µs | delay, µs |
| --- | --- | --- |
| TCP | 34 to 36 | 44 to 48 |
| a Unix socket | 20 to 29 | 23 to 34 |
| shared memory and an eventfd | 20 to 21 | 27 to 30 |

Either would save about 15 µs a message. We estimate that at 0.2 cores, and under 0.1 ms of a click's 16. Neither is built.

## What is left

- At 200,000 events/s the nodes take 3.6 cores, so the whole takes 5.1 against a goal of 2.5. Only 8,000 of the tasks' 25,000 turns a second end in a marker. We have not counted what the others are for.
- `tagline bench markers --ahead` held 120,000 markers/s for 10 s at 7.5 / 25 ms. Offered 400,000, it saved 184,000 with no wrong slice.
  Each node [applies every slice on one thread](cheap-slices.md), which nothing here changes.
- An idle job of 400 tasks took 0.107 cores in the last release, 0.117 with age and forwarding, and 0.155 with these changes on or off, in 30 s on a busy machine. We have not found what added the rest.
