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

Raced again on 55 machines at `d9199d5`, in runs of 14 s, p50 was 16.1 and 17.7 ms beside the leader, and 22.4, 23.3 and 30.2 apart.

## Why 20 ms was missed on 100 machines

At the same load on each machine, p50 was 17.2 ms on 12 machines, 18.7 on 25, and 24.6 on 100. We blamed the shuffle: with more shards,
less shares a packet. We also suspected watermarks, until we saw that they are sent once a minute.

Then we timed the parts, on 56 machines at the full 2,000,000 events/s. These are medians over the machines, in a calm stretch.

| | ms |
| --- | --- |
| from a click's stamp to the stamp of the join's marker | 2.7 |
| from there to the stamp of the ledger's marker | 3.6 |
| that marker's commit | 1.9 |
| the rest: the producer's linger of 2 ms, two hops, the consumer's next fetch, and that medians do not add | 7 |

The first three are the same on 10 machines as on 56, so the shuffle was not to blame, at least up to that size. The *same code* that had
missed gave 17.0 and 17.5 ms. Three things differed, and none is in the product.

- **The judge's machine.** All charges are read there, at 55,000 TCP segments a second. When its host took 2 of its 8 cores away, a ping
  to it went from 1.7 to 3.5 ms, and p50 from 15 to 19, while the parts above hardly moved. When the host took 4, p50 was 30.
- **The senders.** There had been four, with round trips of 4 to 5 ms. Now there were eight.
- **The disk.** The earlier runs had their data on a loop device, which is what lets us cut a machine's power. That costs about 2 ms:
  19.1 and 20.4.

Since then [thrift](thrift.md) has won a millisecond, and [followers](pushing-from-followers.md) have lost.

So we expected 100 machines to meet the target, and they did not: with 100 shards, p50 was 34.6 ms. The machines were a little *less* busy
than 56 had been, and a ping between two took 1.9 ms. A ping to the judge took 9. It long-polls every leader, so the more leaders there are,
the fewer charges share a packet, and that one machine is where all the packets meet. At `5fb21d3`, in runs of 20 s:

| 100 machines | p50 / p99 ms | ping to the judge, ms |
| --- | --- | --- |
| 100 shards | 34.6 / 185 | 9 |
| the judge pinned to 3 of its 8 cores | 28.8 / 207 | 8 |
| the judge on another machine | 39.4 / 134 | 13 |
| there, with its idle threads waking every 300 ms and not every 20 | 34.0 / 96 | 10 |
| that, pinned to 2 cores | 25.3 / 92 | 6 |
| **56 shards**, pinned to 3 | **18.0 / 47** | 2.5 |

We had guessed wrong twice: it was neither a bad host nor idle threads. Fewer shards also make every machine less busy, 1.0 cores against 1.2,
since a shard's packets grow more slowly than its load. Relaying the shuffle was not tried.

## It was the clients

So we let the senders read the outputs too, and relay them to the judge (`--relay`). On 13 machines that changed nothing: 19.6 and 18.2 ms, against 19.6 and 19.2.
On 52, at 2,340,000 events/s, it won three pairs of three: 24.3, 27.9 and 22.7, against 29.1, 28.8 and 25.9. That was still a miss, and now the seven senders
were the busiest machines in the run, at 74,000 TCP segments a second against a log machine's 43,000.

That led to something that we had not seen. Partition *p* is on shard *p* mod *shards*, and is sent by sender *p* mod *senders*. If the second number divides the first,
each leader hears from one sender only, and its clicks share requests. **56 shards and eight senders was such a pair**, and 100 or 55 shards was not. So some of
what we had put down to fewer shards was luck. On 100 machines at 2,000,000 events/s (`cf3c706`), in runs of 20 s:

| shards | client machines | each leader hears from | segments a second: a client's; a log machine's | p50 / p99 |
| --- | --- | --- | --- | --- |
| 56 | 7 | one | 44,000; 25,000 | 17.9 / 47 |
| 57 | 7 | up to seven | 69,000; 30,000 | 19.1 / 54 |
| 56 | 23 | up to seven | 22,000; 30,000 | 22.3 / 68 |
| 100 | 20 | one | 20,000; 26,000 | 15.3 / 42 |
| 100 | 23 | three | 23,000; 31,000 | 16.8 / 60, 16.9 / 50 |

With enough clients, **100 shards beat 56**, which is the opposite of what we had concluded. The hosts took more time in the third row, so trust the order more than the gap.
An exchange's producers are not lined up with its shards, so the [final runs](earlier-benchmarks.md) use numbers with no common factor.
The product had changed too since the misses above, with [fewer pings](a-starved-crowd.md), but on 13 machines that made no difference. Mostly, we had been measuring the load generator.

## A wrong figure

The first run on 100 machines said 25.3 ms, with the senders' clocks between 13 ms behind the judge's and 10 ms ahead. Later runs set them
first. They still drift by up to 2 ms a minute, and every figure here is that uncertain. The run on 12 machines did not have its clocks set.

What would break first at ten times this size is in [a-thousand-machines.md](a-thousand-machines.md).
