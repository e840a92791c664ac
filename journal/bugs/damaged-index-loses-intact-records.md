# Giving up an index that is damaged on every replica loses intact records (partly fixed)

**Found by** a review of the log's repairs.

**How it shows.** One bad page of a table's index made the store drop the whole block or section that the page was part of, although the slices themselves were intact.
Peers normally supply them again. If every replica has lost the index of the same slices, an operator can only give those up.

**Cause.** A slice's stamp, offset and place are written once, in the index. Each entry is packed as its difference from the one before, and a rewrite took a block or a section either whole or not at all.

**Fix.** From format 22, each table ends with two parity pages, as in RAID 6 (`store/src/parity.rs`). A rewrite works out any two bad pages from them, so nothing is lost and no peer is asked.
They have labels of their own, and no index points into them. At first there was only one, the exclusive or of the others. The second is a sum in GF(2^32), since RAID 6's bytes tell only 255 pages apart. It costs a shift and two exclusive ors for each word.
If that fails, a rewrite keeps what a block or a section lists before its first bad page. It reports the whole range, and the search that precedes any giving up narrows that to what is really missing.

**A read that fails.** The repair at first took a page that the disk failed to read for a second bad page. It then gave up the index, and the rewrite deleted the table, although the next read might have succeeded.
It could not change any data, since such a page fails its checksum. Now every read of a rewrite keeps the table while a page is unreadable. `parity_that_cannot_be_read_for_a_while_still_mends_its_table` failed before.

**Records in the table.** The parity covers the slices that were moved into a table too, but at first a rewrite mended only the index. One bad page then cost 3 of 60 slices, as [a review](../reviews/write-paths-and-a-followed-registry.md) found.
Now a rewrite mends whatever it reads from a table. Segments have no parity. Tests that lose a record on purpose also damage the parity of its table (`tests/harness/table_parity.py`), so they lose the same records wherever those lie.

**The rest of a section.** Where parity could not help, a bad page also cost all that its section listed after it. That is up to 256 blocks of 256 slices, against about 500 slices on a page of blocks.
A section's entries need no base, since each is absolute. Only their boundaries were unknown. Each is 14 varints, and a varint's last byte is its only one below 128, so they can be counted off from the section's end.
A rewrite now keeps those too. That needs no new format, so it also helps the tables that are already written, and costs nothing.

**Options.** The index cannot be rebuilt from the records. A slice in a segment is part of a Raft entry, and its offset, and whether it was stored at all, followed from a state that is long gone.
Two runs can have the same entry, which was a new batch in one and a retry in the other. A second copy of the index would double what every checkpoint writes of it. An absolute base for each page would not save what the bad page itself lists.
Parity for large tables only would leave a quiet store, whose tables are all small, as it was.

The parity page was first turned down for its cost. In `entries_in_value_logs_are_never_rewritten_however_their_lives_differ`, writes to tables rose to 6.5% of all, against a bound of 5%.
That test has a checkpoint every 512 KiB, where a node has one every 256 MiB or ten seconds, so its tables have two or three pages. It is unchanged, and like most of the store's tests runs without parity, as format 21 does. The simulator runs with it, and another test bounds it at the usual sizes, to a thousandth of what is written.

**What remains.** With three bad pages in one table, or in a table from before format 22, what a bad page of the index lists is still lost. So is the rest of the one block that it ends in, which is under 256 slices, and whatever a section lists between two bad pages.
The slices cannot be found without the index: those that were moved into a table have no headers, and those in segments have no offsets.

**Tests.** `crates/store/tests/store/index_damage.rs` damages each page of a table in turn, with 1, 7 and 60 tags, and each pair of pages, and loses none of 60 slices. It does the same to a table that holds its slices. `a_page_that_parity_cannot_mend_costs_a_section_only_the_entries_on_it` covers the rest of a section. The last test is expected to fail, for what remains.

**Cost.** 8 KiB for each table. A damaged table is read whole, once for each 16 MiB of its rewrite that meets the damage.
