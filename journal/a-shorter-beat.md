# A shorter beat under load

**Decision.** The beat stays at 2 ms, since [a longer race](#the-race-that-turned-it-off) showed no gain. With `Tuning::max_beat_halvings`, a leader halves [its beat](one-beat.md) to 1 ms while its rounds would still carry 12 KiB and its commits take at most 4 ms.
That took 2.3 ms off the main job's p50 in the one usable race. **The goal of a p50 of 12 ms is missed.**

## The problem

At 2,000,000 events/s on 400 tasks, [a charge takes 17 to 19 ms](time-before-the-tail-work.md), and waits 1.1 ms for a beat before each of its three commits.
A stage needs a little over one beat for its commit, push and turn, and so takes two.

## The races

One build changed its setting with each second ([the patch](a-shorter-beat.patch)), on 32 cores with one disk. A figure is the median of five or six seconds, and times are in ms. Every answer was right.
**The host was badly contended,** so only rows of one run can be compared. In three more runs it kept the cores waiting for over 700 s each, and charges took 80 ms to 7 s: [see there](reading-back.md#the-races).

This is the main job's shape with `--attribution 10s --grace 2s`. The host kept the cores waiting for 91 s, and a third of the seconds were slow ones.

| beat, and other changes | p50 / p99 | cores: nodes + workers | syncs a second | wait for the beat | commit | first stage |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 25.7 / 59 | 4.3 + 5.3 | 2,316 | 1.0 | 2.8 | 6.6 |
| 1.25 | 23.8 / 38 | 4.4 + 5.4 | 2,596 | 0.60 | 3.0 | 6.1 |
| **1** | **23.4 / 38** | 4.4 + 5.3 | 2,804 | 0.47 | 2.8 | 5.9 |
| 0.5 | 20.5 / 34 | 4.7 + 5.6 | 3,209 | 0.28 | 2.4 | 5.1 |
| none | 21.0 / 43 | 4.8 + 5.4 | 3,132 | 0.24 | 2.5 | 5.3 |
| none, and one entry in flight | 26.8 / 66 | 4.0 + 4.9 | 2,882 | 1.2 | 2.7 | 6.9 |
| 1, and a third entry never waits for company | 22.2 / 51 | 4.5 + 5.3 | 2,800 | 0.45 | 2.6 | 5.4 |
| 1, and no wait before a sync | 34.1 / 78 | 4.4 + 5.1 | 2,422 | 0.62 | 3.8 | 8.4 |
| 1, and up to 0.7 before a sync | 29.1 / 50 | 4.2 + 5.3 | 2,315 | 0.65 | 3.8 | 7.8 |
| 1, and a worker's round of 0.1 | 22.5 / 42 | 4.5 + 5.9 | 2,920 | 0.50 | 2.5 | 5.7 |
| 1, and a worker's round of 1 | 25.4 / 71 | 4.6 + 5.2 | 2,526 | 0.53 | 3.1 | 6.7 |
| 0.5, no waiting for company, no value logs and no reading back | 19.6 / 33 | 4.6 + 5.5 | 2,667 | 0.18 | 2.3 | 4.8 |

The two rows on the wait before a sync had more than their share of slow seconds. The third entry's gain is noise, since its wait did not change. A shorter round in workers cost 0.6 cores.

This is 200,000 events/s in the job's own shape on three workers, and the host was quiet.

| beat | p50 / p99 | cores | syncs a second |
| --- | --- | --- | --- |
| **2** | 10.6 / 16 | 1.8 + 0.8 | 1,691 |
| 1.5 | 10.2 / 15 | 1.9 + 0.8 | 2,157 |
| 1 | 9.4 / 14 | 2.4 + 0.9 | 3,472 |
| 0.5 | 8.3 / 13 | 3.1 + 1.1 | 6,662 |

## The rule

- A shorter beat for everybody would add a quarter to a small cluster's CPU. So the beat follows the bytes that a leader commits, and halves at about 12 MB/s, which for billing on three shards we estimate at 800,000 events/s.
- Where commits took 4 ms or more, a beat of 1 gained nothing: see the next table. So slow commits keep the long beat. That covers far followers, slow spells and the highest rates, none of which was timed with the rule.
- The beat is only halved, so that leaders under different loads still share syncs.
- **A second halving is off** (`Tuning::max_beat_halvings`). It gained 2.9 ms more above, for 0.6 cores. But a contended host makes fewer rounds than the beat allows, and on the quiet one it cost 0.9 more.
  With the first halving's 0.7, we expect that to take the main job from 8.8 cores to over its budget of 10.

## The race that turned it off

One build without link-time optimization ran `bench/billing --seconds 130 --job='--param horizon=70s'` with and without one halving, in turn, on an idle machine of 32 cores.
Each run took 2,000,000 events/s. Its output was cut before the judge's verdict, so that was not seen.

| | p50 / p99 of each run | worst second's p99 | CPU seconds of the whole machine |
| --- | --- | --- | --- |
| **A beat of 2 ms** | 20.0 / 72, 18.2 / 61, 17.0 / 65 | 153, 190, 140 | 2,496, 2,436, not apart |
| One halving | 19.8 / 67, 17.1 / 69, 19.1 / 113 | 111, 313, 198 | 2,611, 2,691, not apart |

The medians are within each other's range, the tail is no better, and it takes 5 to 10% more CPU. Neither had one of the very slow spells of which the halving was suspected.

## Taking a commit out of the chain

To measure the most that this could gain, a leader applied and pushed each entry as it proposed it. That is unsafe, and removes all three commits. The host kept the cores waiting for 83 s.

| | p50 / p99 | commit | first stage | later stage | to a fetch |
| --- | --- | --- | --- | --- | --- |
| a beat of 2 | 29.7 / 46 | 3.8 | 7.8 | 7.7 | 5.2 |
| the same without commits | 17.4 / 31 | 0 | 3.8 | 3.8 | 1.2 |
| a beat of 1 | 31.6 / 47 | 4.3 | 8.5 | 8.3 | 5.9 |
| the same without commits | 13.8 / 27 | 0 | 2.6 | 2.5 | 1.0 |

So it does not gain nothing. Each commit that goes saves 1.1 to 1.4 times its own length, which on a quiet host is 1.5 to 2 ms. Only the first can go, because only there do the input and the marker share a Raft log.
**It is not built.** A leader would need a second state that it can roll back, each marker would have to name its input's term, and each lost leader would restore its tasks ([see also](verdicts-at-apply-time.md)).

## What stands in the way of 12 ms

| part, on a quiet host | ms | why it stays |
| --- | --- | --- |
| The producer's linger and send, and the broker's checks | 4.5 | The linger alone is 3.0. |
| Three commits | 4.5 | A write is 0.73. In a trace of the block layer, each was three requests in a row: the data, the file's inode and a flush, with a kernel thread woken between them. All three nodes share one queue. |
| Two ways from a commit to the next proposal | about 3 | In the first race, a click reached its worker 1.0 after the commit, and its task 0.8 later. The workers' profile is flat. |
| From the last commit to the consumer | about 2 | It was not traced further. |
| Three waits for the beat | 1.5 | A second halving would save half. |

A shuffle does not wait for watermarks: its reader runs ahead, and the later stage took as long as the first in every row.
