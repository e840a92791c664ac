# The promises, after batches, columns, push-back and rescaling

The question was the customer's: was every valid click that was acknowledged charged once, with every `seq` and `total` going on? Twice it was not. The runs were on a release build of `b6fa9e62`, which wrote through io_uring, on a very busy machine.

## Push-back left a third of the clicks unbilled

With a grace of 10 s, and syncs that took 100 ms longer for 30 s, impressions waited up to 22 s while their clicks passed. Only 797 of 1,200 clicks were charged (`tests/cases/held-impressions-lose-clicks`).
The limit of 30 s, and the exemption for a short grace, applied only to a slow job. A delay that is not a stream's own doing does not fall when it is paced, so its rate sank to the least.
A first try, with followers that stuttered, held impressions for only 1.6 s.

A normal stream is now held back only while a job reports on it, which one with a short grace never does, and the limit covers every cause. The case then charged all 1,200, and no impression waited over 0.7 s.
The price is that, with a short grace, a log that impressions alone overload is no longer relieved by pacing them. That was not timed. Producers that cannot catch up between spells could still fall behind by a long grace, which was not tried.

## A change of partitioner never ended

In run 1602, billing took no input for five minutes, until the run gave up. Its workers spun, and the cluster's folder grew to 12 GB. `status` blamed the one first-stage task that was not writing.
The cause was found by reading. `on_moved` wrote an impression again whenever its id also had a waiting click, such as one outside its window. The walk over keys comes to blocks that are written meanwhile,
so it has no end once those copies fill a block. That needs no fault, and the upgrade from the last release runs the same code. The impression is now written only when it is charged.
The test is in `billing/tests/placement.rs`. Run 1602 then ended 16 changes of partitioner. Its judge had to learn that an id's `unbilled` rows go on in another partition, as the documents say, and found nothing else. Any other `Movable` process that writes to its map at every visit could still loop in this way, until [the walk was given an end](../rescaling.md#a-walk-over-keys-always-ends).

## What held

- Run 1601 made 14 rescales, with a cancellation tried in four and a stop in three, beside kills, pauses, standbys, upgrades and moves. It had 111,153 acknowledged records.
- `audit/rescale-rounds` made ten rescales on two seeds, with more partitions, other partitioners, backlogs older than the grace, and six restores of backups taken just after the command. One began on folders of `be6f487`.
- `audit/columns-or-not` gave the same 31,346 rows from both forms, on one seed.

Run 702's slow healing was not traced. Rolling upgrades, lookups, sinks, compaction and SQL were not checked.
