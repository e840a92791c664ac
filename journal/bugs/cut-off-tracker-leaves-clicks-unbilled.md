# Late clicks go unbilled under an explicit grace

**Found by** a review of the Kafka door and a rerun of the known issues, at release 0.6.0. Its cases are `slow-log-loses-a-transactional-producers-clicks` and `cut-off-tracker-leaves-clicks-unbilled`.

**How it showed.** With syncs 200 ms slower and a grace of 5 s, 700 of a transactional producer's 20,000 clicks were charged. After a tracker had been cut off for 45 s, none of its 100 were.

**Cause.** An explicit `grace` dropped an impression after `attribution + grace`. Late clicks were protected only while a node guessed that their producer had a backlog, from its timestamps and the sizes of its batches, and stopped the job's age.
[Three](merged-impressions-wait-past-the-grace.md) [rounds](idempotent-impressions-wait-past-the-grace.md) had added such guesses. They missed transactions, and no node can see a producer that is cut off.

**Fix.** Impressions are archived beyond an explicit `grace` too, for a day or for `horizon` if that is shorter. They are the first thing to go when disks are short of room. None is archived before the watermark has passed it, so a repeat is still ignored for all of the promised hold.

The guesses are deleted. Age stops only for what a node does itself: a request that it leaves unanswered, refuses or does not read. One sign of a growing lag is left, and it only ends the pacing of a producer's answers.

A notice of a shortage now drops at least ten seconds of unpromised state. A sixteenth was less than came in meanwhile, on a disk that holds only a minute.

**What failed.** With a segment every four minutes, a job with a hold of 15 s kept its changelog twenty times as long, which `restarts-keep-history-for-ever` noticed.

**What was not done.** Counting a transaction's waits would have been one more guess. Holding impressions behind the oldest recent click does nothing for a producer that is silent.

**Test.** `beyond_an_explicit_grace_an_impression_is_kept_for_a_day_or_the_horizon`, the model tests of billing, and both cases.

**Cost.** A job with an explicit `grace` now writes each impression once more, in about 25 bytes, and fills free disk space with up to a day of them. That is 1.2 TB for each replica at 2 million events a second.
It makes a segment once in each hold, but no more often than every 30 s and no less than every four minutes. So with 60 s of attribution and 10 s of grace, its index has up to twice as many impressions, and `job explain` has 1,200 segments to read after a day.
These figures are counted, and not timed.
Each new instance also moves the kept impressions out of its memory, so a task that crashes every few milliseconds never comes to rest.
A node whose disk was smaller than the others' filled up with them, which took [another fix](optional-impressions-keep-the-smallest-disk-full.md). A `horizon` of `attribution + grace` avoids all of these costs.

**Limit.** A click is still lost if it is over a day late, or later than `attribution + grace` while disks are nearly full. Billing's version 2 has no archive, so it must be upgraded.
