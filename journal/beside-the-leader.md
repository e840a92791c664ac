# Tasks beside their shards, and what a packet costs

## The problem

On one machine a click takes 5 to 12 ms. On separate machines its path is six round trips: three to replicate, and six one-way hops
between producer, leaders, tasks and consumer. At 2 to 2.5 ms each, that is 12 to 15 ms before any work or queueing, against a target of 20.

The first run on separate machines (3 log nodes, 6 workers, 100,000 events/s) gave a p50 of 21.6 ms. On a log node, the virtual network's
own processes took about twice the CPU that Tagline did. So on these machines the cost is the number of *packets*, not of bytes or events.

## What was tried

All at 2,000,000 events/s and 400 tasks, on 100 machines of 2 cores, each with a log node and a worker, and 100 shards. One run each.

| | p50 | p99 |
| --- | --- | --- |
| each task on the machine that leads its home shard (the default) | 24.6 ms | 75 ms |
| tasks placed by load alone (`tagline settings --colocate false`) | 31.5 ms | 93 ms |
| beside the leader, but 2 proposals in flight instead of 8 | 29.1 ms | 83 ms |

**Beside the leader wins by 7 ms.** It takes three of the one-way hops off the network. We had expected 3.5 ms; the rest is presumably the
packets saved. Its price is that losing a machine takes a leader and its tasks at once.

**Fewer, larger proposals lose.** We guessed that fewer packets would pay for the longer wait for a turn. They do not, at this load.

Before these runs, peers were changed from two one-way connections to one two-way connection, so that TCP's acknowledgements ride on Raft's.
That was not measured by itself.

## Why 20 ms is still missed

At the same load on each machine, p50 was 17.2 ms on 12 machines, 18.7 on 25, and 24.6 on 100. The path is no longer; the machines are
busier (73% at the median), and their round trips were slower then, 4 to 5 ms at the median between drivers under load. The likely reason is
that with more shards less shares a packet: each charge travels alone to its ledger, and each ledger's worker keeps a connection to every shard.

Not yet tried: pushing from followers, which can know of a commit half a round trip before a reader of the leader does; fewer shards than
machines; and relaying the shuffle so that a ledger hears from a few nodes and not from all.

## A wrong figure

The first run on 100 machines said 25.3 ms, with the senders' clocks between 13 ms behind the judge's and 10 ms ahead. Later runs set them
first. They still drift by up to 2 ms a minute, and every figure here is that uncertain. The run on 12 machines did not have its clocks set.

What would break first at ten times this size is in [a-thousand-machines.md](a-thousand-machines.md).
