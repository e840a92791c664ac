# Adjustments and carried fields

**Decision.** An adjustment is shuffled to its advertiser's ledger like a billable click, and becomes a row of `charges`. The ledger sends a bad one back to the job's first task, which writes `rejects`.
A job that was never given `carry` keeps the plain types. A running job gains all of this by `job upgrade`.

## Rejecting after a shuffle

Only the ledger knows that an id was used with another amount, or that a refund exceeds the total. But a task can write a stream only on its own shard, and `rejects` lies on the shards of the first stage.
These were weighed by argument, and only the last was built.

1. **A second stream for refused adjustments.** It needs no engine work, but a user would have two places to look for bad input.
2. **More partitions of `rejects`, one for each ledger task.** A running job's stream would change its layout, and again at each rescale.
3. **A shared tag that the first task reads** (`Job::reject`). It is a shuffle backwards, so a reject is written exactly once, one commit later. All generations use one tag, so a rescale has nothing to drain.
   The tag carries no watermarks and no ages, which would otherwise go round in a circle.

The simulator's subject `rejects` checks it under faults, rescales and restores.

## Upgrading a running job

Billing's first design added a field for the carried values to the impression that tasks forward to each other. The model test of a rolling upgrade from version 2 failed, since an old task could not read
what a new one sent. Now that type changes only when `carry` is first given, and the ledger's input only gains variants, which leaves the bytes of the old ones as they were.

A held impression's flag `charged` became an enum of one byte, which also says whether values follow. So an impression without them is no larger than before.
Each value is stored with four bytes of a hash of its name. A position in the list would be smaller, but would put values under the wrong names once an upgrade changed the list.

Turning `carry` on can be rolled back, and adding `adjustments` cannot. An upgrade used to be refused while an earlier one was on trial. Now one that is final anyway finalizes the earlier one.

## Costs

Billing without these options was to cost no more than before, and **misses that by 1.1%**. `event_cost billing 100 4 10` under callgrind went from 4,187 to 4,234 instructions for each event, and from 22.5 to
22.7 bytes of markers, with the same output. Each charge now remembers its click, and a held impression's flag is an enum. With `carry=advertiser,cpc` an event took 90% more, in builds without link-time
optimisation. That is the slow case, since a field that billing also reads for itself rules out reading by columns. Other fields were not measured.

An explanation of an archived charge took 3 ms at the median and 32 ms at most, in 1,000 requests to one node with about 40,000 remembered charges.

With 72 MB of archives, a change of partitioner was refused for lack of room. After `job upgrade --param horizon=1m`, as the refusal advises, the archives were gone within seconds and the rescale ran.

The new types first made billing's definition take 21 s in a debug build on a busy machine. The probe of stored types tries 256 values at each byte that may be a kind, and went through every variant of the enclosing enums for each.
It now takes only the variants, options and lists that have that byte.

## What is left

- `status` counts an adjustment that the ledger rejects twice among the records that were read.
- An adjustment's id is remembered for good, in memory. That suits thousands a day, and not a stream of millions.
- Whether a refund is too large depends on timing. A check from outside sent 200 clicks and, 5 s later, a refund of each, while the only worker was down. Between 67 and 76 refunds overtook their clicks and were
  rejected, and none was while the worker ran. A replay rejected 80 that the live job had applied. The cure is to hold a refund that is too large until every join task has passed its position in the log,
  with the advertiser's later adjustments behind it. That is not built. `bugs/scripts/adjustments` has the scripts of that check.
