# Oracles that no watermark can satisfy

All three oracles now demand a charge for every valid click whose records came within `grace`, and the loads of chaos and the audit come from producers that differ.
What settled it: a join that went by watermarks and trusted placement had passed every check. Under the new load it charged 1,572 of 6,000 clicks on twelve partitions, and 79 of 6,000 on one.
A right job charges about five in six of that load's clicks; the others are stamped before their impressions by more than `skew`.

## The problem

The oracles asked whether a result was allowed by the watermarks, and any one producer can move those. So they excused exactly the clicks that ordinary producers lose.
The loads hid the rest. The testbed had one producer for each partition, and the audit put both sides of a pair in the same partition by hand.

## How an oracle learns a record's age

Kafka's protocol does not tell a client when a record was logged. These options were weighed by reasoning, and not measured against each other.

| option | verdict |
| --- | --- |
| Ask the product for its own age clock | Rejected. A clock that ran through an outage would excuse its own mistake. |
| Bound it by the times of sending and acknowledgement | Used by the audit and `bench/fleet`, whose real clients retry when they like. The bounds are widest during faults, so the audit narrows them by each record's neighbours, and takes off the outages that it made. |
| Take the time at which the load planned to send it | Used by the testbed, whose producers retry within 10 ms. No fault is then an excuse. The load keeps each pair either within 0.7 of `grace` or beyond twice that, so that timing does not decide. |
| A `grace` of an hour, so that nothing can be excused | One run of the audit does this. It cannot check expiry, so it is not the default. |

## Several producers in chaos

The testbed's oracle knew each partition's order from the seed. Its existing fleet mode gave that up, and with it late events, garbage and the second reading, so it could not serve chaos.
Now each acknowledgement tells the oracle a record's offset. A row can be read before the acknowledgement that explains it, so the checks that need an offset wait until every earlier record has its place.
Benchmarks still take offsets from the seed, and pay for none of this.

Clicks of one id in different partitions have no order. The testbed compares only those of one producer and partition. The audit knows every offset, and searches for one assignment of rows to clicks that the rules allow.

## What went wrong

- The audit's first check of `"late": true` assumed that the log's time is near ours. After all nodes' clocks had been 600 s ahead for five seconds, it objected for 2,500 ids. The log's time never goes back,
  so those clicks were late by the clock that the contract names. The judge now knows the leaps that the audit made. The marks, and the warning in `status`, still mislead a person for as long as the leap exceeds `grace`.
- A run that stops at its first wrong answer reported 783 clicks that were rightly still held as missing, which buried the one real finding.
- Waiting for the last unmatched clicks would double a benchmark with a `grace` of ten minutes. Such runs now end without them, and report how many there are. A click that matches must still have its row.
