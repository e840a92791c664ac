# A batch SELECT chased a compacted table

**Found by** the independent test of compaction on 2027-01-08. Its case is `batch-select-chases-a-compacted-table`.

**How it showed.** It ended only when the producer stopped, with 35,810 of 40,000 records and 219,863 later ones.

**Cause.** A reader that a pass had overtaken went on to the end of the new survivors.

**Fix.** The read fails with `Error::Overtaken` if a pass has replaced records by ones beyond its end, or dropped tombstones that it has yet to see. Stopping at the old end would lose keys in silence.

**Test.** `a_read_up_to_the_present_fails_if_a_pass_replaces_its_records_by_later_ones`.
