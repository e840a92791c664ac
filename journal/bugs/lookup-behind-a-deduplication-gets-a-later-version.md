# A lookup behind a deduplication got a later version

**Found by** the review of SQL, on real processes.

**How it showed.** A price rose from 100 to 999 after each click. 2 to 6 of 10 clicks cost 999, behind a deduplication and behind an `OVER`.

**Cause.** Those operators give their rows from timers, which have no record. The lookup then went by how far the task had read.

**Fix.** From format 23 on, a row that waits keeps its record's position if a lookup follows (`run/positions.rs`), also in jobs that run already. A lookup by `PROCTIME()` behind rows that wait for event time is refused, since their version may be gone by then.

**Cost.** About 10 bytes for each waiting row.

**Test.** `a_row_gets_the_price_of_its_record_and_the_last_record_of_a_key_counts` in `crates/sql/tests/sql/stacked.rs`, which stacks up to three generated operators, and the case of this name.
