# A deleted topic kept its room in the producer table, and could have a producer forgotten early

**How it showed.** Both were found by [reading](../reviews/producers-and-deletion.md), and have no script. Nothing was lost in silence or doubled.

- Once a topic's producers had filled the table with pairs, deleting it did not help. New producers were refused for another 15 minutes, and so were the old ones on the topic that was made again.
  Then the idle producers of live topics were forgotten to make room that was held for nothing. Future timestamps in the deleted topic went on to [shut producers out](future-timestamps-shut-producers-out.md) of the new one.
- A producer that had written only to a deleted topic was dropped as soon as it was summarised, however briefly it had been silent. If a newer producer had ever been forgotten, it was then in doubt too.
  A producer that replayed old records into the new topic had every batch fail until it was restarted.

**Cause.** Retired tags were left out when a summary was made, but never taken out of one that existed. And a producer without windows was taken to be of no interest, although its entry shows that it was never forgotten.

**Fix.** Before a crowded table forgets anybody, it takes retired tags out of its summaries. A producer that has no windows left keeps its entry until it is idle and the room is needed.
It is then the first to go, and raises no bound on what was forgotten, since none of its batches can be stored again.

**Tests.** `crates/log/src/shard/producers/tests/deletions.rs`. The first five failed before the fix.

**Cost.** A shard whose table is three quarters full decodes all its summaries at the first sweep after a deletion, and applies nothing meanwhile. A checkpoint has a new field, which is part of format 18.
The producers of a deleted topic count towards the 250,000 until they have been idle for 15 minutes, as any others do.
