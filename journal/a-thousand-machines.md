# A thousand machines

## The problem

No process may need more connections, messages or memory than in proportion to the cluster. All that had been shown was an *idle* job on
1,000 workers, which started in 1.1 s. We took that to mean that the design scaled. Under load it did not.

Two tools show it. `tagline bench crowd` runs billing on real processes ([testbed.md](../docs/testbed.md)). `simulate --crowd` runs the
simulator's job under the real controller, and counts exactly, however busy the machine is. It has no Kafka door and no retention, work
takes no time in it, and it cannot tell one process's memory from another's. The present figures of both are in
[earlier-benchmarks.md](earlier-benchmarks.md#a-thousand-workers).

## What grew too fast

`simulate --seed 1 --crowd 250,500,1000`, before (`2265c80`) and after (`2a9789b`). The cluster grows four times.

| | before | growth | after | growth |
| --- | --- | --- | --- | --- |
| a shuffle's receiver, kB/s | 20, 50, 158 | **7.8** | 9, 12, 15 | 1.6 |
| a shuffle's receiver, messages/s | 176, 291, 509 | 2.9 | 125, 181, 274 | 2.2 |
| a log node, kB/s | 636, 1,098, 2,753 | **4.3** | 470, 488, 530 | 1.1 |
| a log node, messages/s | 6,344, 7,834, 10,292 | 1.6 | 5,406, 5,739, 6,592 | 1.2 |
| the whole cluster's start, thousands of messages | 58, 174, 558 | 9.5 | 43, 110, 305 | 7.0 |

We had suspected the catalog, and the watermarks. Neither mattered: workers get only their own duties, and a watermark is sent only when it
closes a window. It was the housekeeping.

**Chores.** A ledger has a few slices on every shard. Each second it trimmed them on every shard, and asked every shard where they end: two
Raft entries for each ledger and shard, or up to 15,000 a second to look after 1,000 charges. Now such shards take turns, four or a sixteenth of
them each second. The price is that shuffled events are trimmed up to 16 s later, and that a ledger's lag can read low for as long, until it is
seen to be behind.

**Holds.** All ledgers read one tag of watermarks. Each placed a hold for *every* ledger on every shard, to be safe before it trimmed, and each
answer to its questions listed all those holds. That is cubic in all. Now one ledger on each shard does it, and nobody asks about that tag.
This broke something: a trim that a slower ledger's hold had cut short was never repeated, so an idle job kept its last watermarks. A test of retention
caught it.

**Joining.** Before a shard may write a ledger's tag, that tag's anchor must admit it. Every task asked every anchor, at each start and each
takeover: 128 commands, and a connection to every node, to learn what was already so. Now a task asks its own shard once. At a job's start
one task on each shard goes ahead, and the others ask when they first have something to send. A job that starts on a backlog has that at
once, and there they all still ask every anchor. The start stays quadratic in all, and linear for each process, since every shard must meet every other.

## What was only wasteful

250 workers on 4 nodes at 12,500 events/s, on a machine that was busy with other work (load average 40 to 47). One run each, of 4 s.

| | workers' cores | the same, with 3 nodes frozen | the fourth node's messages/s then |
| --- | --- | --- | --- |
| a tick every 10 ms, and a retry at every tick | 2.5 | 2.7 | 145,000 |
| ticks only when something is to be retried | 1.6 | 3.3 | 242,000 |
| and pauses that grow after half a second (`f1446e3`) | 1.6 | 1.1 | 16,000 |

**Ticks.** A worker with 30 messages a second woke 100 times, at 56 µs each. It now sleeps for 60 ms unless a call is open or a retry is due. An *idle*
worker already did, and still costs 4 ms a second, for its beats, its pings and those wakes.

**Retries.** This was the dangerous one. A node that carried 16,000 messages a second in health got nine times that when its peers were away, just
when it had an election to hold. Now the pause grows to 300 ms, for each shard by itself, so the end of a long outage is noticed a few pauses late.

**Memory.** A worker with one small task has 13 to 22 MB of its own, at every size. We left it.

## What failed

**A starved cluster does not work.** 1,000 workers were tried five times on the shared machine, where they got 8 to 13 cores, at load averages of 75 to 345.

| with | job started | a tenth replaced | needless takeovers | verdict |
| --- | --- | --- | --- | --- |
| none of the above | 35 s | 1.0 s | 2,816 | right |
| the first three fixes | 6.9 s, on the few workers that the controller could hear | | | **failed**: consumers found partitions without a leader for 30 s, and the oracle gave up on their outputs |
| all of them | 1.4 s | **11.3 s** | 3,381 | right |
| all of them | **not in two minutes**: the control shard had no leader for 86 s | | | |
| all, and the longer wait below | 1.2 s | 1.4 s | 7,710 | right, but charges waited up to 78 s |

We guessed that retries fed the overload, and the last two runs show that they were not all of it. With 250 workers and their log on one core, the workers' idle
wakes took 0.9 of it, before the job was started and after. A log thread gets no larger share than any one of those 500 threads. That cannot happen
on separate machines, and we left it. Whether overload also feeds itself, as a node with 5,791 connections suggests, is not known.

The needless takeovers showed one more flaw. Workers hang up on a controller's node that is slow, and each was then given up after 40 ms, however patient false
alarms had made the controller. That wait now grows with its patience (`a07cc8e`). The last run shows that it is no cure.

**On a quiet machine** the same 1,000 workers kept up (`0b1a526`, one run), on 14.8 cores, and no node had more than 1,321 connections. So the collapse
seems to need a starved machine. It was not clean, though: 89 needless takeovers, a p99 of 212 ms, and one charge that took a second. The machine's cores waited
139 s in all for their host during the four minutes of the three sizes. Such waits could silence a worker, but we did not show that they were the cause.

The overload did feed itself. [a-starved-crowd.md](a-starved-crowd.md) has the causes and their cures.

## What would break first at 20 million events a second

Take ten times the cluster that holds 2 million: 1,000 machines with a node, a worker and a shard each; 3,000 joins and 1,000 ledgers, since
every shard gets one; 400,000 clicks a second. A message costs 50 µs at each end, so a thread can handle 20,000 a second. The rest is arithmetic
on the counts above, not measurement.

1. **The top advertiser's ledger.** It has 15% of all clicks, and one `seq` cannot be split: 60,000 charges a second through one thread. Each shard sends
   it 60 a second, too few to share a packet. That is three cores' worth, and the thread is full **before 7 million events a second**. Counting before
   the shuffle cannot help, as it does for windows. Charges would have to be gathered on the way, by a few relays.
2. **The mesh.** Every ledger reads from every shard: a million subscriptions, and 1,000 connections at each end. A quiet link is pinged every 2 s, which is
   1,000 messages a second for each worker and each node. Chores add 250. Relays would cure this too.
3. **Closing a window.** Each of 3,000 joins has a slice and a watermark for each of 1,000 ledgers: 6 million slices, with up to 27 million partial rows,
   wanted within 5 s. Each ledger gets 6,000 slices, so it fits, but charges wait behind them. Ten times larger again, it needs a second level of sums.
4. **Starting the job.** Every shard joins every anchor: 2 million commands, or 2,000 for each shard. Once only, and seconds.
5. **The controller's node.** Beats are held to 5,000 a second up to 2,500 workers. With their answers, that is 10,000 messages a second more than
   other nodes have, and the thread that carries them also serves a data shard. The controller itself is nowhere near a core. That node should hold no data.
