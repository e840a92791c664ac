# Billing by age, checked against its contract

With a fixed `grace`, every acknowledged click that [the contract](../../docs/billing.md) promises to match was charged once, or was a `duplicate` of one that was.
Lengthening `grace` lost outcomes, and `no_impression` rows came late after a stop. Both are fixed. Rows still come late after an outage of over two minutes.

The reviewer wrote none of the code under review. Nobody else has reviewed the fixes.

## What was found

**1. After `grace` was lengthened, some clicks never got an outcome.** A click that had outlived the old grace, and was waiting only for the watermark, had a plain timer.
When that fired, the click was young again, and nothing set another. With producers silent for 60 s and `grace` raised from 20 s to 80 s, 396 of 5,249 clicks had no row.
Now none lacks one. Whenever a timer or a charge leaves a click at the head of its queue, the join sets its deadline again, from its own birth (`AgedTimers::set_from`).

Keeping the old grace for such clicks would have been less code. But an operator raises `grace` just when a shipper is down, for the sake of those very clicks.

**2. In the same scene, impressions went by the old grace,** so that a click within the new one lost its charge. This was found by reading, and shown in a test.
The floor now stands still until the new grace has caught up. The first fix only judged each offer to the floor by the new grace. That still let a slow shipper's
impression go along with an older one of the same time.

**3. After a stop, `no_impression` rows were late by up to the length of the stop.** One forwarded event from a task that was ahead raised the receiver's age, and so made its whole backlog seem young.
After a stop of 90 s with a grace of 100 s, 3,550 rows missed rule 6's 35 s, and the last took 76 s. Now the last takes 17 s. A click has the birth of its own record,
and aged timers have a queue for each four seconds of births. One sorted set would have kept a backlog's timers in memory. Impressions are still held longer, which the contract allows.

**4. Open: after an outage of over two minutes, rows are late.** After 150 s, a `no_impression` row took 149 s where rule 6 allows 35 s. Windows follow the same watermarks.
The log cannot tell such an outage from [a leap of the clocks](../bugs/heartbeats-after-an-outage.md). The README now has this as a known issue, with a test.

The tests of 1 and 2 are the last four in `crates/billing/tests/producers.rs`, and that of 3 is the last in `placement.rs`. Each failed before its fix.
That of 3 first asked for all 450 rows at once. It got 104 before the fix and 446 after, since a queue spans four seconds, and it now allows five.

## The workload

Three nodes and three workers ran as processes. Eight idempotent librdkafka producers wrote to every partition: two each with murmur2, CRC32, FNV-1a and no key.
Two of them flushed only every 12 s. A tenth of the impressions were a day old, and one in fifty was up to 50 minutes ahead. A tenth were never sent, and a tenth were sent again, with their clicks,
up to 90 s later. Clicks fell on both sides of both edges of rule 1. In about half of the runs, one heartbeat on each partition was 55 minutes fast.

The driver recorded when each record was sent and acknowledged, its offset, and when each row was read. The judge shares no code with the project's oracles.
It excuses a matching click only if those times allow that it came too late, or that its impression fell under rule 6's exception for old input.
Unless the table says otherwise, there were 6 partitions, `attribution` was 10 s and `grace` 20 s.

| run | records | before the fixes | after them |
| --- | --- | --- | --- |
| No faults | 215,000 | right | not run |
| Nodes and workers killed and paused, one at a time | 251,000 | right, twice | right |
| The same, with 16 partitions, 7 tasks, standbys and a grace of 15 s | 1,683,000 | right | not run |
| The same, with one task and a grace of 2 s | 250,000 | right | not run |
| The same, with one partition and a grace of 0 | 196,000 | right | not run |
| The same, while shards are added and tasks moved | 250,000 | right, twice | right |
| All nodes killed for 45 s, and later paused for 40 s | 269,000 | right | right |
| Backup and restore under load, judged on the input that the restored cluster has | 164,000 | right | right |
| The job stopped for 90 s, with a grace of 100 s | 213,000 | finding 3 | right, also with a grace of 5 s |
| `grace` raised while producers are silent | 21,000 | finding 1 | right |

Three idle jobs with a grace of 5 s were also tried, two of them with unequal numbers of partitions. With empty partitions of `clicks` and `bids`, and then with a dead node or worker,
a `no_impression` row took 20 to 28 s of the 35 s allowed. A window's row took under a second, and so did a further row.

## The promises

| rule | promise | verdict |
| --- | --- | --- |
| 1 | A click matches from `skew` before its impression to `attribution` after, in either order. | Held. |
| 2 | Each click has exactly one outcome. | Finding 1. |
| 2 | The first in a partition is charged, at the impression's price. An id's `unbilled` rows keep each partition's order. | Held. |
| 3 | `seq` has no gap, and `total` is the running sum. | Held. |
| 4 | A cutoff fires once, in the order of the budgets, with the ledger's `seq` and `total`. | Held. That it fires at the very charge that crosses, in one commit, was not checked. |
| 5 | Rows add up to the events and charges, are never all zeros, and never come before the watermarks. | Held. |
| 5 | A window's rows come when it closes. | Within 0.5 s, or 6.2 s during a fault or a stop. Finding 4. |
| 6 | A pair that is logged within the grace matches. | Finding 2. |
| 6 | No `no_impression` row comes before the grace and the watermark. | Held. |
| 6 | It comes within 30 s and a twentieth of `grace`. | Findings 3 and 4. Otherwise the worst was 26.6 s of 31 s, during moves and crashes. |
| 6 | `late` is right. No impression is charged twice, and there is no `duplicate` without a charge. | Held. |
| 7 | Bad input gives one `rejects` row, and nothing else. | Held for a `ts` in seconds, two hours ahead or fractional. Other bad input was not sent. |
| 8 | Keys and partitions change no result. | Held. |

Latency, full disks, cut links, wrong node clocks and other Kafka libraries were not tried.
