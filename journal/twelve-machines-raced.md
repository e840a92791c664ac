# Twelve machines, raced against 0.6.0

**Result.** The target is missed. In turn with 0.6.0, the p50 was 30.5 to 34.8 ms against 29.3 to 33.5, so nothing was gained there. The p99 was under 150 ms in five minutes of six, against four of six.
One run on the machines' plain disks met both parts, as did 0.6.0's. Round trips set the p50, and single starved machines the tail. On these hosts the runs vary more than the builds do.

## The questions that one machine cannot answer

The target is a p50 under 30 ms, and a p99 under 150 ms in every minute, at 2,000,000 events/s on 400 tasks with default parameters. One machine has one disk, no network and one host, so it cannot say:

1. What sets the p50 and the tail on twelve machines of eight cores, once their clocks agree well enough to time the phases that span two of them?
2. Does [one rule for absences](one-absence.md) cut handovers and moves on real hosts, and does the tail gain or lose by that?
3. What do this release's changes gain together, in turn with 0.6.0 on the same machines?

## How it was measured

Twelve servers of eight cores stand in three racks, with [`bench/machines`](../bench/machines/README.md). Three more machines run six franz-go producers, and a fourth judges every answer. Each run has a fresh cluster, and its first 10 s are not timed.
**These are virtual machines on busy hosts. Their traffic passes tunnels on their own cores, and their processors vary.** An idle round trip takes 1.2 to 2.4 ms at best. Their clocks were up to 22 ms apart, and `clock.py` brought them within 0.3 ms. Under load, single readings were off by up to 1.7.
Unless a row says otherwise, data is on a *loop disk*: a file system of 8 GiB in a file on the machine's *plain disk*. Latencies are p50 / p99 in ms.

## What sets the p50 and the tail

These are single runs on one set of machines, in this order. All but the first are of `c6d7dead`, which has the new rule for absences and no other change for speed. Every answer was right, and the rate was held.

| run | seconds | latency | a commit's p50 | cores withheld, median and most | verdicts | handovers | moves |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.6.0 | 130 | 38.7 / 168 | 5.5 | 11%, 34% | 14 | 136 | 577 |
| Defaults | 130 | 39.4 / 119 | not recorded | 13%, 38% | 3 | 19 | 142 |
| Data in memory | 50 | 32.0 / 129 | 3.6 | 10%, 41% | 0 | 0 | 1 |
| Defaults | 50 | 36.1 / 90 | 5.4 | 11%, 24% | 1 | 6 | 40 |
| The plain disk | 50 | 29.8 / 88 | 4.2 | 8%, 29% | 0 | 0 | 0 |
| `--io-uring=false`, so nothing is read back | 50 | 30.1 / 71 | 4.7 | 5%, 21% | 1 | 4 | 34 |
| `--shards 12` in place of 48 | 50 | 23.9 / 72 | 3.0 | 7%, 19% | 1 | 1 | 47 |
| 48 tasks in place of 400 | 50 | 31.1 / 88 | 4.3 | 9%, 25% | 2 | 12 | 12 |
| Workers with `--threads 2` | 50 | 27.3 / 77 | 3.7 | 5%, 25% | 1 | 4 | 34 |
| Defaults | 50 | 28.3 / 59 | 4.1 | 6%, 20% | 0 | 0 | 0 |
| `--shards 12` | 50 | 25.2 / 73 | 3.0 | 2%, 38% | 1 | 1 | 45 |

- **The p50 is round trips, and follows the hosts.** One build had 28 with 6% withheld, and 36 to 39 with 11 to 13%. With no disk at all it was still 32, so the disk is worth about 5.
- **The tail is the one or two worst machines.** In the run without a disk, one machine lost 41%, was last in every phase of a click, and was never found sick. That led to [one more sign of starvation](one-absence.md#what-was-built).
  In 0.6.0's run, a starved machine blamed its disk, so its tasks stayed for 15 s, and each of those seconds had a p99 of over 200.
- **Only fewer shards gained more than the hosts vary.** Twelve make a quarter of the entries and a fifth fewer packets. The default stays, since [four shards a node](four-shards-a-node.md) share out a lost machine's load.

## The race

This is 0.6.0 in turn with `58fce441`, on a second set of machines, in this order. That build answers ahead of the leader's disk, and has both changes to avoiding machines. Each run lasted 130 s.
In every run all 4,704,231 timed charges were right, no click was late, and the rate was held. The default `grace` outlasts a run, so 98,640 clicks without an impression were still undecided at the end of each.

| build | disk | latency | each minute's p99 | median and worst second's p99 | verdicts | handovers | moves | withheld from servers, median and most | from the load's worst |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.6.0 | plain | 29.8 / 103 | 126, 89 | 78, 549 | 2 | 16 | 136 | 8%, 23% | 26% |
| 0.6.0 | loop | 29.3 / 67 | 71, 62 | 60, 202 | 2 | 12 | 50 | 3%, 20% | 15% |
| new | loop | 30.5 / 87 | 123, 68 | 62, 258 | 4 | 32 | 268 | 5%, 18% | 32% |
| 0.6.0 | loop | 31.4 / 64 | 62, 65 | 60, 127 | 0 | 4 | 34 | 8%, 23% | 21% |
| new | loop | 31.1 / 65 | 71, 60 | 57, 215 | 2 | 18 | 145 | 7%, 25% | 20% |
| 0.6.0 | loop | 33.5 / 229 | **266, 178** | 103, 438 | 6 | 52 | 243 | 6%, 20% | 47% |
| new | loop | 34.8 / 109 | **174**, 74 | 68, 545 | 2 | 12 | 102 | 8%, 20% | 31% |
| new | plain | 27.4 / 60 | 67, 55 | 51, 193 | 2 | 13 | 118 | 4%, 26% | 22% |

0.6.0's worst run had a starved sender, whose `producer` phase had a p99 of 168, so that run is no evidence for the new build.

### Where the time goes

These are the phases of the new build's second run, in ms, beside those of 0.6.0's just before it. The last three columns rank the machines by their own means. The last machine was the same in every row but the proposal and the shuffle, and its host withheld 25%.

| phase | 0.6.0, typical / slowest 1% | typical | slowest 1% | half of the machines | 90% | the last |
| --- | --- | --- | --- | --- | --- | --- |
| In the producer, and on the way | 5.5 / 17.8 | 5.3 | 17.1 | 5.6 | 6.8 | 8.2 |
| A click waits in the broker | 0.15 / 2.8 | 0.16 | 2.8 | 0.31 | 0.65 | 0.79 |
| Waiting for a proposal, three times | 0.94 / 2.8 | 0.94 | 2.6 | 0.96 | 0.98 | 0.98 |
| One write | 0.65 / 5.0 | 0.65 | 4.9 | 0.93 | 1.8 | 2.0 |
| A sync, with its wait for the write before | 1.5 / 9.7 | 1.5 | 9.7 | 1.9 | 3.5 | 4.4 |
| A commit, of which there are three | 4.2 / 12.5 | 4.1 | 11.8 | 4.4 | 5.8 | 7.3 |
| From logging a click to the join's marker | 5.9 / 16.5 | 5.8 | 15.3 | 6.3 | 8.8 | 10.5 |
| From that marker until the ledger takes it | 7.0 / 20.4 | 6.3 | 19.6 | 6.8 | 7.8 | 8.3 |
| From the join's marker to the ledger's | 7.6 / 19.5 | 7.3 | 17.5 | 7.8 | 8.7 | 11.6 |
| From the ledger's marker to a fetch's answer | 6.1 / 18.3 | 6.1 | 19.1 | 6.4 | 9.2 | 12.9 |

The median server computed for 40% of its cores: 0.84 cores in tasks, 0.64 in the log's thread, and 1.35 in the tunnel and the kernel. It had 15,000 packets a second, wrote 48 MB/s and read 35 back, and its disk was busy for 61% of the time.
The log's threads worked for 55% of their time, and waited 33% for messages, 7% for the beat and 5% for the disk. Nothing was full.

### What stands in the way

The limit is [about 18 ms](at-full-size.md#where-the-time-goes), so the p50 is 1.7 to 1.9 times that.

- **The p50.** The means of a click's phases add up to 28, and its last hop and its consumer take the rest. Half of that is three commits of 4.5. A commit waits for a round trip and a follower's sync, which outlast the leader's own sync.
  So answering ahead of the disk cannot shorten it at the median, and did not. What did, in single runs, was the plain disk, with commits of 3.0, and twelve shards. Taking a commit out of the chain would save about 5 here.
- **The minute with a p99 of 174.** Its first two seconds had 545 and 299, and four others had 156 to 229. In the run's first 12 s, one sender's host withheld 56% of its cores, and that sender was still catching up when the timing began.
  One server lost 30% then too, and gave way in the third second. We did not trace which of the two delayed those clicks.
- **The worst seconds** of the first run, with 196 to 258, came in the five seconds before a starved server gave way. Withheld time is a mean over 3 s, and the sign must then last for 2 s. Giving way sooner would mean more moves.
