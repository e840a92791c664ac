# Overload should be plain lag

On a badly overloaded machine, some runs at 2M events/s delivered most charges only after the load had ended. We suspected the workers:
ledgers behind joins, or takeovers in a loop.

To have it at will, `tagline up` with 8 workers was pinned to two cores, and `tagline bench billing --cluster ... --rate 1500000 --seconds 30`
ran beside it. The end offsets of `charges` were sampled meanwhile. Other work kept the machine's load average between 40 and 240, so
compare only runs that were made side by side, as those in each table were. Each was run once, and every answer was right.

## The charges were there, and the door did not hand them over

In one run the log held 354,000 charges at second 20, and they grew steadily. Yet the consumer got half of those for second 14 only after
second 36. The door kept a batch in memory for a second or two. A consumer that was later than that needed history for each of its 117
partitions on a node: three trips to the log each, eight partitions at a time, and no answer until all were done. By our reading of the code,
that outlasted its 5 s timeout, so it started again, further behind. We did not trace single fetches.

Now a batch stays until its readers have had it, within the same bound on bytes.
At first that had no limit in time, and a test of retention showed that a reader that never moved on was served trimmed records for ever. Now it gets ten seconds.
And a fetch starts no more reads of history after 250 ms.

| median latency of the clicks of second | 2 | 8 | 14 | 20 | 26 |
| --- | --- | --- | --- | --- | --- |
| before | 54.5 s | 49.0 | 43.3 | 38.3 | 35.9 |
| after | 14.8 s | 12.8 | 13.5 | 18.4 | 22.0 |

Before, everything arrived at about second 57. That run also had more takeovers, so not all of the difference need be the door's.

## The hottest ledger starved

The top advertiser's ledger has 15% of all charges, and got one turn in each round, like every join beside it. Its lag grew for as long as
the load lasted. Now tasks that cannot keep up with their shuffle get every other turn (`worker/src/run_queue.rs`). With the whole cluster starved
we could see no difference, probably because the producers were themselves 13 s behind. With only the workers starved, two on one core, for 20 s:

| | ledgers' lag at second 19 | p50 | p99 | p99 in second 8 |
| --- | --- | --- | --- | --- |
| equal turns | 26,502 | 8.0 s | 18.0 s | 18.2 s |
| every other turn | 2,135 | 8.1 s | 10.9 s | 7.0 s |

## What remains

On two cores each shard still changes its leader up to seven times a minute, and healthy workers are given up, once six of eight together.
That costs some seconds each time. In none of six runs did it become a loop.

A task unpacks a batch again for each turn that it spends on it. That is rarely more than four, but outputs cut a turn short too:
900,000 bad records in batches of up to 30 MB took 8 s to reject.
