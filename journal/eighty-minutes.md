# Eighty minutes at the default parameters

## The questions that one machine cannot answer

At 2,000,000 events/s, billing holds 70 minutes of impressions, which take over 350 GB in all, before it begins to archive. No run has got that far, and one machine has neither the disk nor the racks.

1. Does the rate hold, with every answer right, once the state is full and archiving has begun?
2. What do a lost rack, an emptied disk and a rescale cost then?

## The run

**Both hold. All 230,885,113 timed charges were right, and no click was late.** What gives way is the time to rebuild replicas.

It is one run of `d77941c7`, with [`bench/machines`](../bench/machines/README.md), on 42 virtual machines of three cores in six racks. Each had 24 GB for its node, and the hosts withheld a median of 1 to 2% of the cores.
Traffic passed tunnels on the machines' own cores, and their processors vary. Three more machines ran six franz-go producers for 5,900 s, and a fourth judged. The job picked 168 tasks on 126 partitions, and every join got a standby.
Its parameters were the defaults. To save disk, inputs were kept for 10 s once they were read, and `charges`, `spend` and `cutoffs` for 15 minutes.

Over the whole run, the latency was **31 / 97** ms, and the worst minute's p99 was 307. The 2,454,436 clicks without an impression were rightly still held at the end.

| minute | what happened |
| --- | --- |
| 70 | The state was full, and archiving began. The median node held 12.8 GiB, and the fullest 16.1. |
| 80 | The controller's rack of seven went dark. Another node was the controller within a second, and gave up those workers at once. The 35 takeovers took 61 ms at the median, and 260 at most. The run's worst second was then, with a p99 of 3.5 s. Its **longest wait was 5.3 s**, and one producer waited 3.9 s for an acknowledgement. |
| 80.5 | Rebuilding began for 85 shards. **Five minutes later, four were done.** The nodes that we looked at copied 2 to 5 MB/s, and had about 3 GB to go. |
| 85 | Doubling the input's partitions was refused, since it needed 24 GiB on a node that had 8. A rescale to 210 tasks, which doubles the ledgers, took 34 s. |
| 86 | The rack came back, and its replicas were in sync again within a minute. The rebuilding went on. |
| 87 | One node's disk of 16 GB was emptied. It had copied 5 GiB after 2.5 minutes. When the load ended 11 minutes later, six shards still lacked a copy, and 16 were still moving. |

We brought the rack back because a second loss during so slow a rebuilding would have left shards with one copy.

## What stands in the way

- **Copies are slow beside a busy load.** The throttle gives way whenever commits slow down, and on these machines they often do. At that pace a lost rack leaves shards with two copies for about 20 minutes. [The least rate](bugs/copy-starves-on-a-busy-host.md) has since risen to 4.9 MB/s, which is hardly more.
- **The longest wait is mostly the clients'.** These producers had the former advice of 2 s timeouts. We did not trace the rest of it, and the judge's figures for each second were not kept.
