# A new job let a busy key expire among old records

**Found by** the review of SQL, on real processes.

**How it showed.** A key got a click every 0.25 s, with a time to live of 8 s. A job that kept up counted 98, and one that started afterwards counted 48.

**Cause.** A row is sorted by its partition's watermark before it. Old records have no ticks between them, so that was the time of the partition's last row. The row was taken far too early, and then let state go by its own time.

**Fix.** Only the watermark lets state go (`reached` in `run/expiry.rs`). A source whose state expires raises its watermark to just before each record, and those of the lane's other sources too (`task/logging_order.rs`).

**What failed.** The watermark alone would keep a key through any pause in old records. Raising only the record's own partition did the same in a join, whose watermark is the least of both sides.

**Cost.** Two sources of one lane on different shards count as up to 10 s apart, so among old records their state may go that much later.

**Test.** `a_pause_of_one_partition_among_old_records_wipes_no_key_that_another_keeps_busy` in `crates/sql/tests/sql/expiry.rs`, and the case of this name.
