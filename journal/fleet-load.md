# Measure with the clients and settings that a user has

**Decision.** The figures for the main job come from [`bench/billing`](../bench/fleet/README.md): real client libraries, producers that each write to
every partition, a 5 ms linger, the product's default settings, and bytes counted at the device. The built-in benchmarks default to the same settings.

## The problem

Our headline came from our own client, which lingered 50 ms, gave each partition one producer, and had input trimmed after 10 s. Each choice made batches
larger or the disk's work smaller. Someone who tried `1cbf7d5` with franz-go and none of the three got right answers, and a p99 of 1.4 to 3.1 s where we
had reported 23 to 34 ms. The README has those runs.

## Options

- **Only make our own client harder.** We did this too, as `tagline bench billing --producers N`. It cannot show how a real library batches, and
  librdkafka differs most from ours: it sends a request for each partition.
- **Have the existing oracle judge real clients.** It knows the offset of every record in advance, which is how it checks lateness and rejects exactly.
  With many producers for a partition nobody knows that order. So the fleet's load has only answers that do not depend on it: a duplicate click goes through
  the producer of the first, and an advertiser has one budget at a time.
- **Remember what was sent.** Twelve minutes are 400 million impressions. Instead an id is a reversible scramble of the event's number, and the judge
  works the right answer out again from the row. This also lets senders in C and Java, or on other machines, share nothing with it but a seed.
- **Find the event that closed a window from the acknowledgements.** That would be needed in every language, and at low rates a sticky partitioner leaves
  some partitions of `bids` idle for many seconds. One heartbeat a minute, at the earliest moment, gives a known time that never favours the job.
- **Slow the disk with a preloaded library or with a control group.** The control group needs root, but it works below every way of writing and for Kafka too,
  so the library was not built. In a trial at 100,000 events/s, a limit of 58.7 MiB/s gave 58.9.

## The marker storm past its limit

`bench markers --writers 1200 --seconds 60` ended with "the cluster did not answer within 60s". Its writers queued all that was due, without limit, and then had a
fixed minute for that backlog. They now keep at most a second's records unsaved, while latency still counts from when each was due, and they give up only when nothing
has been answered for a minute. The rate reported is that of records both saved and read, since readers that fall behind do not slow the writers.

## A load that is encoded beforehand

franz-go took 14 cores to send 4,000,000 events/s. With `--encode-ahead`, the load took 8.6 for 8,000,000, with its consumers and its judge. Encoding a whole run first would need about 3 GB of memory for every ten seconds
at that rate, so the batches are made only a few seconds ahead. A sender with no limit on open requests would have been simpler, but a shard recognises only the last five batches of such a producer by their checksums.
So it keeps to five, and encodes waiting batches again as one. It was right through a killed node and a paused one, in one run at 50,000 events/s.
