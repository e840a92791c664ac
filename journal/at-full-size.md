# Billing at full size on separate machines

**Result.** The standard load held 2,000,000 and 10,000,000 events/s through a dark rack, with every answer right. **No run on machines of eight cores met a p99 of 150 ms**, and neither 20,000,000 events/s
nor the fleet's target was held. The median is set by rounds of messages, the tail by the hosts, and a failure's cost by how fast a takeover reads its indexes.

Every figure here is from one run on virtual machines, with [`bench/machines`](../bench/machines/README.md). **Their traffic goes through tunnels on their own cores, and their processors vary.** A round trip takes 3 ms or more.
Their hosts were busy, and withheld a median of 7 to 23% of the cores, and over half from the worst. So these runs find limits and causes, and are no race. Latencies are p50 / p99 in ms.
Clients have the advised timeouts. Jobs have an `attribution` of 60 s and a `grace` of 10 s, unless more is said. A *dark* rack drops all packets.

## The questions that one machine cannot answer

One machine of 32 cores carries about 8,000,000 events/s with one disk, no network and minutes of state. So it cannot say:

1. Where does the time go at 2,000,000 events/s in three zones, and which machines are last?
2. What is full first on the way to 20,000,000 events/s, and does the p99 hold through a dark rack and its rebuilding?
3. Does 2,000,000 events/s hold with 70 minutes of impressions, which take 440 GB, and how long does a takeover then take?
4. Do 250 machines of one core start within a minute, and outlast the loss of the controller's rack? If so, do 1,000? [crowds.md](crowds.md) answers that.
5. Does the fleet's load hold at 2,000,000 events/s from 500 producers, through its routine faults and a dark zone? Its producers alone need over 100 cores.

## Where the time goes

Twelve machines of eight cores in three zones took 2,000,000 events/s from six franz-go producers, at `3acd0e61`. They were the twelve of 48 that had lost least to their hosts. The minute before any fault had **28 / 248**, and every answer was right.

**The limit is about 18 ms.** A click waits half a linger of 5 ms, makes three single hops of 1.5 ms, and is in three commits, each of a round trip and a sync of 0.6 ms. So the median is 1.6 times the limit, and the p99 fourteen times.

The phases are those of [`bench/phases.py`](../bench/phases.py), in ms. The last columns rank the machines by their own mean, and so say when half of them, 90% and the last had finished.

| phase | typical | slowest 1% | half | 90% | last | why the last was last |
| --- | --- | --- | --- | --- | --- | --- |
| In the producer, and on the way | 15.5 | 67 | 19.5 | 26.8 | 27.7 | not traced; this phase compares two machines' clocks |
| A click waits in the broker | 0.2 | 2.9 | 0.3 | 0.6 | 0.6 | its host withheld 25% |
| Waiting for a proposal | 0.9 | 2.7 | 0.9 | 0.9 | 1.0 | no tail |
| A sync | 1.1 | 12.2 | 1.3 | 4.8 | 4.8 | a slower machine, which lost 40% |
| A commit, of which there are three | 4.3 | 16.5 | 4.8 | 6.0 | 6.5 | its host withheld 25% |
| From logging a click until the join takes it | 3.9 | 43 | 3.9 | 13.0 | 13.8 | the machine that lost 40% |
| From logging a click to the join's marker | 5.4 | 30 | 7.2 | 16.3 | 20.3 | a machine that lost 43%, whose leads had moved before its tasks |
| From that marker until the ledger takes it | 2.9 | 45 | 9.1 | 13.7 | 14.1 | not traced |
| From the ledger's marker to a fetch's answer | 0.02 | 14.5 | 3.3 | 4.5 | 5.5 | its host withheld 25% |

Phases that span two machines are only as exact as their clocks. In the larger runs one clock was ahead, which put the log's stamps ahead, and those phases all read zero.

This is what the machines did meanwhile. Each cell has the median machine, the 90th percentile and the most.

| | 12 machines, 2,000,000 events/s | 24, 10,000,000 | 48, 20,000,000 |
| --- | --- | --- | --- |
| Latency before any fault | 28 / 248 | 51 / 219 | 115 / 11,796 |
| Computing, % of eight cores | 37, 38, 41 | 44, 51, 51 | 45, 52, 55 |
| Waiting for the host, % of eight cores | 12, 40, 43 | 23, 30, 32 | 19, 46, 56 |
| Tasks, cores | 0.6, 0.7, 0.7 | 0.9, 1.0, 1.1 | 0.9, 1.1, 1.2 |
| The log's thread, cores | 0.65, 0.69, 0.70 | 0.57, 0.68, 0.73 | 0.57, 0.67, 0.69 |
| Sending: the tunnel and the kernel, cores | 1.2, 1.2, 1.2 | 1.3, 1.5, 1.5 | 1.3, 1.5, 1.6 |
| Thousands of packets a second | 19, 20, 21 | 22, 26, 27 | 24, 29, 32 |
| MB/s received | 24, 24, 24 | 53, 56, 57 | 54, 62, 69 |
| On disk, % of the time | 32, 38, 47 | 35, 40, 41 | 34, 41, 48 |
| A produce request, mean ms | 14, 18, 18 | 24, 33, 33 | 37, 65, 122 |

At 2,000,000 events/s the log's thread worked for 54% of the time, and waited 27% for messages, 12% for the disk and 8% for its beat. No thread, disk or link was full in any of these runs.
**So the median is coordination, and the tail is the hosts.** The log's thread, the tunnel and the packets follow rounds and not events: they are nearly the same at 170,000 and at 420,000 events/s for each machine.
Each packet wakes a virtual core, and a busy host is slow to run it. The four machines that took longest to acknowledge at 20,000,000 events/s had lost 33 to 54%. Twelve machines taken as they came had 60 / 173 at 2,000,000.

## Faults, and 20,000,000 events/s

| run | before the fault | the fault | afterwards | verdict |
| --- | --- | --- | --- | --- |
| 2,000,000 on 12, and a zone of 4 goes dark | 28 / 248 | Tasks ran again within about 1 s. The longest wait was 3.1 s. | 26 / 283 in that minute | right, and the rate held |
| The same on machines as they came | 58 / 173 | The longest wait was 2.7 s. | 79 / 602 | right, and the rate held |
| 10,000,000 on 24, and a rack of 6 | 51 / 219 | Tasks ran again within 2 s. The longest wait was 5.2 s. | 86 / 598 while replicas were rebuilt | right, and all was taken, but windows came 6.4 s late |
| 20,000,000 on 48, and a rack of 8 | 115 / 11,796 | Tasks ran again after up to 6.3 s. | 11,141 / 42,992, and **18,500,000 taken** | see below |

**20,000,000 events/s is missed.** Before the fault, twelve of 13 senders held their rate, and each second's median was 95 to 190 ms. The other sender had lost half of its cores, and fell seconds behind, which is probably that p99.
After the fault, three things stood in the way.

1. **A takeover reads indexes too slowly.** All 24 joins took 1.0 to 5.1 s for theirs, with only a minute of state. At 10,000,000 events/s it was 0.5 to 1.1 s. The controller had given the workers up within a second.
2. **Forty machines did not carry it.** They took 17,000,000 events/s at first, and then 18,000,000. A quarter of the machines had given up their leads for slow syncs, so the busiest led eleven shards and not four. The slowest leader sets every producer's rate.
3. **Rebuilding starved.** Of 96 replicas of 860 MB, 65 were done after 170 s, and 20 were still left when the cluster had been idle for 100 s. The throttle took single slow syncs for its own doing. That has since been fixed.

That run's judge ended with 67,528 clicks unanswered, all of which had no impression. Age had stood still while producers were behind, so their `grace` was not over. Eighty seconds later, the outputs had exactly one row for each of the
76,000,000 clicks. Those last rows were only counted, and not judged.

The longest waits of 2.7 to 3.1 s include the clients' 2 s of timeouts.

## Seventy minutes of state

Twenty-eight machines of four cores in seven racks took 2,000,000 events/s from franz-go for 75 minutes, with the default `attribution` and a `grace` of an hour, at `119dde6b`. **The state never became full, since the disks filled first.**

| minutes | what happened |
| --- | --- |
| 1 to 62 | The rate was held. The first ten minutes had medians of 59 to 70 ms. Each minute's p99 was 129 to 426, but for three of 745 to 1,270. Nodes gave up their leads 637 times in the whole run, and tasks moved 2,798 times. |
| 63 to 71 | The p99 rose from 0.7 to 24 s. From minute 69, the fullest disks refused producers. Each had 22 GB to give, and the others had up to 6 GB left. |
| 72 | A rack of four went dark, with 65 minutes of state. Its workers were given up at once. **The joins ran again after 4.5 to 24 s**, of which indexes took 3.6 to 21.7. The target is 1 s. |
| 73 to 75 | With full disks and replicas to rebuild, producers fell 340 s behind. They finished once the outputs' retention had been shortened. After eight minutes, 47 of 112 shards still had two copies in sync. |

All 176,353,095 charges were right. The judge counted 130,828 clicks as unanswered, and the ten that it names had no impression. That is 5.5 minutes' worth of such clicks, and the job's age was 6.6 minutes behind the clock before the fault,
because it stands still whenever a shard is slow. So their `grace` was not over. Nobody saw those rows come.

The median rose steadily to 150 ms, by 25 µs a second, while the spread and the time of a produce request stayed the same. That is probably drift between the judge's clock and the senders', and was not checked.
A next run needs over 30 GB on each of 28 machines, or a short retention of the outputs.

## The fleet's load

**It is missed, and requests are what stands in the way.** A producer sends each leader a request for each linger, and librdkafka one for each partition. With 48 leaders, nearly every keyed event has a request of its own.

| servers | partitions | offered | result |
| --- | --- | --- | --- |
| 48 | 144 | 2,000,000 from 500 | About 1,500,000 were taken. The median server had 44,000 packets a second for 52 MB/s, and the 16 machines of the load were full. The judge started late, so there is no verdict. |
| 48 | 144 | 1,000,000 from 250, with the routine faults and a dark zone | The load's machines were full again, at 5.7 cores for 62,000 events/s, and some fell 150 s behind. Java and librdkafka had their default timeouts, and had not finished when the run was ended. There is no verdict. |
| 12 | 24 | The same, at `8e06e756`, with paced answers, zstd and the advised timeouts in all libraries | **All was taken, and every answer was right.** The minutes had 253 / 18,481, 244 / 9,044, 186 / 3,998 and 175 / 7,897. After the zone went dark, the longest wait was 14 s. |

In that last run, the load's machines were 87% busy, and began 20 s behind while Java warmed up. A typical click had waited 47 ms before it reached a server, and a tenth over 3.9 s. So its p99 says little about the servers.
But those had little room either: the median one received 121 MB/s in 45,000 packets, and took 62 ms for a produce request. The best seconds had about 135 / 370. Twice the rate would need twice the links, and so twice the requests.
Each node also restarted in turn, and one had its packets delayed by 40 ms, for which it [gave up its leads](slow-links.md).
What would help is fewer requests for each event, which only a door on the client's machine can bring about. It is not built.

## Wrong guesses

- We expected the log's thread or a link to fill on the way to 20,000,000 events/s. The thread was less busy than at 2,000,000.
- We took 48 servers for the fleet's load so that their links could carry its bytes. That multiplied its requests, which cost far more.
- The hosts' share cannot be chosen away. Two of the twelve best machines lost 40% five minutes later.
