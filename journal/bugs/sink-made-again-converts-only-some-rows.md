# A sink that was made again converted only some rows

**Found by** the independent test of operations at release 0.6.0. Its case is `sink-made-again-converts-only-some-rows`.

**How it showed.** A keyed sink of 0.5.0 was removed, compaction passed, and the sink was created again. Its table then had 6 rows for 4, with no error.

**Cause.** A conversion learns which rows to move from the records below the table's cursors. With no sink to hold them, compaction had replaced some of those by later ones.

**Fix.** The conversion stops if compaction has passed a cursor, as it does after retention, and offers the same two ways on.

Taking moves from the later survivors was rejected. Their tombstones may be gone already, and a later record's old key may be another row's.

**Test.** `test_it_stops_if_compaction_has_replaced_records_while_there_was_no_sink`, and the case, which begins with the real 0.5.0.
