# Twelve machines, raced against 0.6.0

## The questions that one machine cannot answer

The target is a p50 under 30 ms, and a p99 under 150 ms in every minute, at 2,000,000 events/s on 400 tasks with default parameters. One machine has one disk, no network and one host, so it cannot say:

1. What sets the p50 and the tail on twelve machines of eight cores, once their clocks agree well enough to time the phases that span two of them?
2. Does [one rule for absences](one-absence.md) cut handovers and moves on real hosts, and does the tail gain or lose by that?
3. What do this release's changes gain together, in turn with 0.6.0 on the same machines?

## How it was measured

Twelve servers of eight cores stand in three racks, with [`bench/machines`](../bench/machines/README.md). Three more machines run six franz-go producers, and a fourth judges every answer. Each run has a fresh cluster, and its first 10 s are not timed.
**These are virtual machines on busy hosts. Their traffic passes tunnels on their own cores, and their processors vary.** An idle round trip takes 1.2 to 2.4 ms at best. Their clocks were up to 22 ms apart, and `clock.py` brought them within 0.3 ms.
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
