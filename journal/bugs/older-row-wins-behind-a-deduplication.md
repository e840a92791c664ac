# An older row won an upsert behind a deduplication

**Found by** the review of SQL, on real processes.

**How it showed.** After a backlog, 5 to 26 of 60 orders settled on an older status behind a deduplication, and 15 to 30 behind `UNNEST`.

**Cause.** Only scans, filters, projections and unions passed a record's place on. Any other plan silently got the sink in which the last row to come wins.

**Fix.** `Node::provenance` says for every operator whether its rows stem from single records. If they do, they bring their places to the sink, which also compares offsets where a shuffle may have reordered a partition. Such a plan has the fourth version.

**Cost.** Three more columns pass those operators, and the sink keeps each key's place. A job that runs already must be replaced, and a new one needs format 23.

**Test.** `a_row_gets_the_price_of_its_record_and_the_last_record_of_a_key_counts` in `crates/sql/tests/sql/stacked.rs`, and the case of this name.
