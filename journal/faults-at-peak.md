# Large tasks are taken over by many workers, and nothing that can wait runs at full speed

When a worker dies, its large tasks **go to the least loaded workers**, and only later to their leader's machine (`fb82149`). They read their state **from all replicas** (`bc05034`), and
replay less of it (`0953d3e`). Standbys and planned moves, for which nobody waits, **read one index every 12 ms on each thread** (`f05846b`).

With ten minutes of state, that took the longest wait after the loss of a rack's workers from 3.3 s to 1.2 s. The target is 1 s. [benchmarks.md](../docs/benchmarks.md#faults-at-peak-with-full-state) has all figures.

## The problem, and how we knew

[State on demand](state-on-demand.md), [sick nodes](sick-nodes.md) and [paced copies](copy-pacing.md) had been tried on one machine, with seconds of state. So we wrote [`bench/drill`](../bench/drill/README.md),
and ran them on 24 machines at 2,000,000 events/s. Every answer was right, and sick nodes and copies did about as planned. But every takeover without a standby took 3.2 to 4.4 s,
which was no better than before there was state on demand.

The status showed all 34 tasks of a lost machine on one worker, the one beside the next leader. That machine was 87% busy for three seconds, and most other followers were under a third.
A join task has 1.7 million keys. Its indexes are 6.7 MB, and entering them took 125 ms in a loop by itself. Seventeen of them shared three threads with the log node and the network.

The same work hurt when nobody was waiting for it. Building all standbys raised a second's p99 to 272 ms. Replacing those of a silent rack, partly on a machine that was full already, kept it over 150 for eight seconds.

## Options

| | verdict |
| --- | --- |
| Run before the indexes have come, newest first | A click on an old impression could go ahead. But each new impression must be known to be no repeat, and most clicks are on impressions of the last second. The longest wait would not change. Not built. |
| Smaller indexes | Sorting each block's fingerprints would save about a fifth of the bytes, and none of the entering. Not built. |
| **Spread the tasks** | Chosen, for tasks of 16 MiB or more. Each then has a thread to itself. They move a second time, without a pause. Small tasks still go straight to the next leader's machine. |
| Fewer standbys at a time, by the controller | It would limit a number, where the harm is in the rate, and it does not know how many threads a worker has. Not built. |
| **A pace for each thread** | Chosen. A task's 128 indexes take 1.5 s, and all 400 standbys were ready in 12 s. A stopping worker's large tasks are spread too, and it was gone within 3.2 s. |

Standbys also used to go to whichever worker had the fewest standbys, which was often one that ran a full share of tasks. Running tasks now count too.

## Where the rest of the time goes

A worker now logs the steps of each takeover. For 16 join tasks of a killed machine, in ms:

| noticing, electing and fencing | replaying recent markers | indexes | first commit |
| --- | --- | --- | --- |
| about 100 | 374 to 460 | 252 to 354 | 38 to 87 |

We had taken the replay for negligible. But the counts for the minute's window were renewed only after 24 times their size, so a takeover replayed up to 4.6 MB, all from one follower.
They are now renewed after 8 times, and the replay goes to any replica. On one machine, at the end of a minute, a join task replayed 1.7 MB where it had replayed 4.6.
By arithmetic that makes a changelog up to 8% longer. **These two changes came after the last run on separate machines, so their gain there is not measured.**

A machine that is cut off costs about 300 ms more, until its silence is believed. We do not expect that to get under 1 s without standbys.

## What went wrong

- **Clocks.** In the first run the p50 rose steadily from 36 to 73 ms, and processor time did not. The machines have no NTP, and a sender that is behind makes its charges look late.
  In the second run the senders followed the judge's clock. They had been 1 to 9 ms behind after a minute or two, and the p50 now stayed between 19 and 30.
- **The machines differ between the runs.** With three cores the leaders' machines were three quarters busy, which is more than [we advise](../docs/operations.md#sizing), so the second run had four.
  Some of the gain is theirs. It also had other changes, which make metadata quicker.
- A profile of the first run's takeover was lost, and one on a crowded machine showed nothing. The log line would have been the cheaper first step.

## What is left

- The first run's busy nodes called their own disks slow 15 times with no fault of ours, and each such verdict costs a handover. The second run's never did.
- With 24 nodes, three of the 12 shards have their followers on machines that lead other shards, while the machines that only follow are mostly idle. A lead should count for more than a replica when shards are placed.
- The second in which a window closes has a higher p99, and was one of the two slow seconds while everything was restarted.
- The simulator has no Kafka door, so a node that its Kafka clients cannot reach is left to `chaos --sick`, the drill and a unit test.
