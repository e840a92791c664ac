# Small events on wide groups took a gigabyte

**Found by** the test of the fixes to scouting.

**How it showed.** A `GROUP BY` had 5,000 groups of 100 kB, and got a row of 30 bytes for each at once. With `--memory 256MiB`, the worker's peak was 780 to 1,228 MiB.

**Cause.** There were three. A turn counted events, so it brought hundreds of wide values into memory for one commit. A table took a value from the cache to be as small as its type, so neither a commit nor an eviction seemed due. And each new block pushed four old ones to the cache, although it was as large as 25 of those.

**Fix.** A wide value counts towards the next marker as soon as a store gives it, or as soon as its block is announced for an event that must wait (`state/src/wide_values.rs`). So a few of them end the turn.
A table counts such a value's real length, and tables are also visited once the changelog has grown. A block now pushes out old ones in proportion to its size. And a turn that has filled its marker evicts as many bytes as the table has gained, and not only as many entries.

**What failed.** The first change alone left the peak at 455 to 507 MiB. With real lengths and without the last change it was 940 MiB, since each wide value then pushed out one narrow one.

**Tests.** `small_events_bring_only_a_few_wide_values_into_memory_at_a_time`, and the case of this name.

**What remains.** A value's size is known only once it has been logged. So a turn whose small events each make a new wide value is still bounded only by their number.
