# Giving up an index that is damaged on every replica loses intact records (partly fixed)

**Found by** a review of the log's repairs.

**How it shows.** One bad page of a table's index made the store drop the whole block or section that the page was part of, although the slices themselves were intact.
Peers normally supply them again. If every replica has lost the index of the same slices, an operator can only give those up.

**Cause.** A slice's stamp, offset and place are written once, in the index. Each entry is packed as its difference from the one before, and a rewrite took a block or a section either whole or not at all.

**Fix, in part.** A rewrite now keeps what a block or a section lists before its first bad page (`store/src/table_compaction.rs`). It reports the same range as before, and the search that precedes any giving up narrows that to what is really missing.

**What remains.** What the bad page lists is still lost, and so is the rest of its block or section, since nothing marks where the next entry begins. The slices cannot be found without the index: those that were moved into a table have no headers, and those in segments have no offsets.
A second copy of the index would cure that. It was not built, since it would double what every checkpoint writes of the index, to guard against a fault that must strike every replica in the same range.

**Tried: a parity page.** [The patch](damaged-index-parity.patch) ends each table with the exclusive or of its other pages, and a rewrite works out any one bad page of the index from it.
That cures more than an absolute base for each page would, since it also saves what the bad page itself lists: its test damaged each page in turn, with 1, 7 and 60 tags, and lost none of 60 slices.
It was not kept. Every cluster would write one more page for each table, and a checkpoint's tables are small: in `entries_in_value_logs_are_never_rewritten_however_their_lives_differ`, table writes rose to 6.5% of
all writes, against that test's bound of 5%. It also changes the store's files for the first time since format 19. That buys nothing while a majority of the disks is whole, which the guarantees assume,
and when all replicas are damaged in the same range, the slices' own bytes are far likelier to be hit than their index. It would be worth its cost for clusters with one replica.

**Tests.** `crates/store/tests/store/index_damage.rs` damages each page of an index in turn. Its two tests of what is kept fail without the fix. Its third is expected to fail, for what remains.

**Cost.** A damaged block or section is read twice.
