# Entries expire by age as well as by the watermark

**Decision.** Each entry of an `Expiring` stores its birth on the job's [age clock](../crates/metadata/src/ticker.rs), which takes one or two bytes beside about 22.
It is gone once its expiry and its birth are both below a cutoff that never goes back. `interval_join` keeps its events in the same way.
With the watermark alone, [548 of 2,429 clicks](age.md) went unbilled after an outage.

## The problem

One producer could move a watermark, and so take away the state that another's events needed. With a watermark a minute ahead and no grace, `simulate grace` fails at its first seed.

## What was chosen

Only the chosen options were built, so the others have reasons and no numbers.

**A birth for each entry, not for each block.** One for each block would cost nothing. But where a block ends depends on the sizes of commits, so a takeover would change what a late event finds.

**The grace counts from when the watermark passed, too.** A least age alone does nothing for an entry that lives longer than the grace: with a life of a day and a grace of an hour, it
would still go the moment the watermark passed it. Adding each entry's life to its age would hold a whole backfill for that day. Instead the cutoff follows the watermark as it was one grace ago.
It is sampled eight times in a grace, so entries stay up to an eighth longer. The samples are logged when they change, and wherever a replay can start.

**The floor leads, and removal follows.** Billing must refuse an impression that it has let go. The obvious way is to raise a floor whenever a block is dropped. That has two faults.
It depends on where blocks end. And an impression may lift the floor only to the time at which it was logged, so one from a clock that is a millisecond fast would be both gone and above the floor.
So entries *offer* the floor a value, a small table keeps the best two offers for each 64th of the least age, and an entry goes only when the floor has reached it. One from a fast clock stays until later traffic covers it.
A period has two offers because with one, a single fast clock would hold the floor back for all.

**The join keeps its stores.** A running job's shape must not change, so its queues stay, but events now go straight into their overflow blocks with an expiry. That removes one timer in memory for
each key and stretch of time, and lets a takeover fetch events on demand. Timers from format 18 still fire, and give their events an expiry. The price is that reading a partner now searches a block, where the
newest 4 MiB were decoded values. We did not measure a join's speed.

## Format 18

A new block has a zero byte where an old one has the length of its first entry, and a new delta has a flag. Old entries count as born at age 0, and the old watermark becomes the floor.
`dataflow/src/test_driver/format_18.rs` goes on from a log that the last release wrote.

## Wrong guess

We reserved ten more bytes in a block for each entry's birth. The simulator's blocks have 128 bytes, so they held far fewer entries, and a scene that needs an entry to be only in the log no longer had one.
The reserve is as before. A block that is a few bytes too long only takes a second page of the cache.
