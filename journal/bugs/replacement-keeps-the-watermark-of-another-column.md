# A replacement kept the watermark of another column

**Found by** the review of SQL and of replacing jobs.

**How it showed.** `WATERMARK` moved to a column that is an hour earlier, and 59 of 100 orders that came in order were rejected as late.

**Cause.** A watermark was kept unless it changed between the log's time and event time.

**Fix.** It is kept only if kept state goes by it, or if its column, delay and idle timeout are the same. Closures cannot be compared, so in Rust that takes the same version. A partition that has ended stays ended. State that follows time is dropped if an input's column changes.

**Tests.** Every test in `sql/tests/sql/mutated_replacements.rs` changes the column, and allows no reject.

**Cost.** After a Rust job is replaced with no timed state left, its first records are never late.
