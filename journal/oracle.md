# Checking every answer at two million events a second

## The problem

A run at the customer's rate has 1.2 billion events in ten minutes, and the job holds 336 million impressions. The checker has to
share the machine with what it measures. And there is no one right answer to compare with: charges interleave, budgets race with
clicks, and a late click may go either way, depending on the watermark *at its offset*.

## The options

1. **Remember what was sent.** As much memory as the job itself, and senders on other machines would have to report in.
2. **Read the inputs back.** Exact offsets for free, but it parses 600,000 records a second, and loads the brokers being measured.
3. **Give each machine its own advertisers.** Independent verdicts, but the skew is no longer one Zipf law, and one machine's delay
   changes the watermarks by which another's clicks are judged.
4. **Make the log's content a function of the seed.** If each partition has one sender, then every offset and watermark follows from
   the script, and the judge simply plays the script again. Senders never talk to it.

Only the fourth was built. It had a bonus that was not planned: a producer knows the offset that each batch is owed, so a lost or
doubled batch is caught by its acknowledgement. Its price is that streams must start empty, and that a partition's batches are those of
one large producer.

Clicks needed care. Drawing a delay for each impression gives too few clicks until the run has outlasted the longest delay, which
flatters short runs. So each click picks its impression, at one of 16 distances, arranged so that no two pick the same.

## Figures

All on a 32-core machine that was busy with other work.

- At 2,000,000 events/s into Kafka with 64 partitions, senders and judge together used 1.5 cores (12 s, with no job running, so no
  outputs to parse). The judge keeps a bit for each impression and 1.4 MB for each window: by arithmetic, 6 MB a minute at that rate.
- The first job that it judged was Kafka Streams', written by others from the same contract: 20,000 events/s with late, repeated and
  orphan clicks and garbage, and no objection. Then again with two senders and a separate judge, while the job was killed and a
  broker was paused for 14 s: 24,037 charges, and no objection.

## What went wrong

Window lag was overstated whenever there were late clicks: 42,729 ms in a run with no faults. A further row for late events is owed
only when the *next* window closes, and the oracle learned that a charge was late on reading the charge. Tagline writes the charge and
the row within moments of each other, on different streams; when the row was read first, it was timed from the original closing. The
wrong assumption was that a consumer of two streams sees causes before effects, which the checks of correctness had all been careful
not to make. A row is now timed once its charges have been read. The same seed then gave 1,394 ms.
