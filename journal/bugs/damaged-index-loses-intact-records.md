# Giving up an index that is damaged on every replica loses intact records (partly fixed)

**Found by** a review of the log's repairs.

**How it shows.** One bad page of a table's index made the store drop the whole block or section that the page was part of, although the slices themselves were intact.
Peers normally supply them again. If every replica has lost the index of the same slices, an operator can only give those up.

**Cause.** A slice's stamp, offset and place are written once, in the index. Each entry is packed as its difference from the one before, and a rewrite took a block or a section either whole or not at all.

**Fix, in part.** A rewrite now keeps what a block or a section lists before its first bad page (`store/src/table_compaction.rs`). It reports the same range as before, and the search that precedes any giving up narrows that to what is really missing.

**What remains.** What the bad page lists is still lost, and so is the rest of its block or section, since nothing marks where the next entry begins. The slices cannot be found without the index: those that were moved into a table have no headers, and those in segments have no offsets.
A second copy of the index would cure that. It was not built, since it would double what every checkpoint writes of the index, to guard against a fault that must strike every replica in the same range.

**Tests.** `crates/store/tests/store/index_damage.rs` damages each page of an index in turn. Its two tests of what is kept fail without the fix. Its third is expected to fail, for what remains.

**Cost.** A damaged block or section is read twice.
