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

## Judging a refund in the log's order

**The problem.** The ledger reads ahead, so whether a refund was too large depended on timing. A check from outside sent 200 clicks and, 5 s later, a refund of each, while the only worker was down. Between 67 and 76 refunds overtook
their clicks and were rejected. A replay rejected 80 that the live job had applied. The reverse was possible too: a later click could overtake a refund that the live job had rejected, and pay for it.
`bugs/scripts/adjustments` has the scripts of that check.

**Decision.** Every adjustment waits until the whole join has passed its position in the log. Each charge says in which second the later of its two records was logged, and an adjustment's total leaves out later ones.
Charges wait for nothing. These were weighed by argument, and only the last was built.

1. **Read the ledger's shuffle in order.** That is the order of the join's markers and not of its input, so it cures nothing, and it doubles a charge's latency.
2. **Hold only a refund that is too large, until age has passed it.** Age already crosses shuffles. But all of a replay's input has the age of zero, so each refund would be judged by the month's last total.
3. **The same by positions.** That stops refunds from overtaking clicks, but not the reverse, and two refunds in different partitions would still race.
4. **Hold all adjustments, and date the charges.** There is one path, and the verdict is a function of the log. It costs each adjustment a second or more.

**The signal** (`task/positions.rs`) is not saved, since each tick makes every task say it again. That spares it all code for takeovers, rescales and replacements, but for one rule: a new task ignores it until it has drained the old generation.
A first version sent it in slices of its own. A marker has one slice for each tag, so it was lost whenever a report went in the same marker. It is now a prefix of that slice.

**Seconds of slack.** Positions follow cause and effect only within the log. A new leader stamps up to 2 s ahead, so a refund that was sent after its charge was read can have the lower position.
An adjustment therefore counts its own second and the next two. If the total covers it sooner, it does not wait for those. The slack pays for itself: a charge that is less than 2 s ahead of the slowest task counts for every adjustment
that can still come, so a job that keeps up stores nothing for it. After clocks were ahead and are put right, positions creep by nanoseconds, and waiting for seconds of them could take hours. So an adjustment that is over 30 s ahead of the clocks does not.

**Dating a charge** needs both of its records, since a forwarded click can meet an impression that was logged long after it. A forwarded event now takes its position along, and a held impression has its second in about one more byte.
Without adjustments, only a click that waits is a byte longer. That was not measured again.
The position was first a new variant of the item's kind. Marked with `VariantSince`, that could not be written at all, because items do not go through the log's encoder. It is now a flag in the event's number.

## What is left

- An adjustment's id is remembered for good, in memory. That suits thousands a day, and not a stream of millions.
- Which of an impression's clicks is charged can depend on timing if they are in different partitions (rule 2), and the charge is dated by that click.
