# After a shuffle, `Out::watermark` stayed at the minimum unless a timer or a window asked for it.

**How it showed.** In `watermark-never-comes-after-a-shuffle.patch`, a `scan` saw `i64::MIN`.

**Cause.** A shuffle sends only the watermarks that something downstream reads, and a process without timers did not count as a reader.

**Fix.** Every process asks for watermarks. One that has no timers is still not said to be held back by a quiet partition.

**Tests.** The two tests named `a_process_without_timers_sees_…` in `crates/stream/tests/jobs/order.rs`.

**Cost.** Every shuffle before a process now carries watermarks, up to ten a second from each sender. Billing's ledger gets one only when a
sender's least watermark moves, which takes a record on `budgets`. Jobs' shapes and stores changed, and with them the format.
That estimate was wrong: ledgers got 328,000 such slices a second. They are now [sent at a fixed rate](../cost-of-an-event.md#watermarks-that-nothing-waits-for).
