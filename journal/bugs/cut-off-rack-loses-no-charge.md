# Clicks went unbilled when a rack was cut off

**Found by** a run on 220 machines, which was never traced. The case `cut-off-rack-loses-no-charge` repeats its fault with 18 nodes on one machine.

**How it shows.** librdkafka's producers stall for about 62 s, which fits their default timeout for a silent node. With an attribution of 20 s and a grace of 10 s, 3,552 of 60,700 clicks were unbilled.
For each, the impression came over `grace` after the click, or one of them was held up for over `attribution + grace`. With a grace of 70 s, all 62,800 clicks were charged.

**Verdict.** This is probably no bug. `grace` must cover the time for which producers wait for a silent node, as the default does.
The case at first demanded every charge at a grace of 10 s, and then allowed only for late impressions. Both versions failed, and asked more than rule 6 promises.

**A review of the checker** found it weaker than rule 6. It excuses every pair that was held up for over `attribution + grace`, even if both were logged together. So the verdict is not yet shown.
The case should run with `partitioner=crc32`, and go by the gap between the two log times.

The same review then ran it on three nodes, once each. With `crc32`, as the producers use, none of 41,900 clicks went unbilled. With the default partitioner, 4,228 of 41,850 did.
So placement changes the result, and **this is an open bug.**

## The cause, and why it stayed at first

**Cause.** It is rule 6's exception. If producers use the job's partitioner, a stalled partition is also its ids' own partition. That gets no newer impression, so its floor stays below the stalled ones.
With another partitioner, those ids belong to partitions that go on getting impressions from elsewhere. After `attribution + grace`, their floors pass the stalled impressions, which then count as old.
So placement decides which events stall. Given the same stalled events, it changes no charge, as `the_same_stalled_events_get_the_same_charges_wherever_they_are_sent` shows.

**What was tried.** An impression was exempted from the floor if it was later than all others from the partition that it had been sent to. Every stalled click was then charged.
But 199 impressions that were sent again to the stalled partition were charged twice, so the change was dropped. `old_input_that_is_sent_again_to_a_stalled_partition_is_not_charged_again` now guards against it.

**Why no fix is possible.** A stalled impression and a resent one can have the same partition, `ts` and log time. Only a record of every id that was ever dropped tells them apart, and that has no bound.
One floor for all partitions would make the partitioners alike, but only by losing these charges with all of them. Set `partitioner` to the producers' own, or let `grace` cover the stall.

## Fixed in billing's version 3

"No fix is possible" was wrong. Only the ids that were *charged* need a record, and only for a horizon: see [remembering-charges](../remembering-charges.md).

**Test.** `a_stalled_partition_costs_no_charge_whatever_the_producers_partitioner`, in `crates/billing/tests/placement.rs`.
