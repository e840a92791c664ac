# Events that waited for a quiet partition killed each worker in turn

**Found by** reading, and shown by the independent test of size and load on 2027-01-08, as `quiet-partition-kills-each-worker`.

**How it showed.** One producer was down while another sent 8,000,000 events to a process with timers. Three workers were killed at twice their budget.

**Cause.** The sorter kept a rank of over 100 bytes in memory for each waiting event, and a successor collected them all before it read any input.

**Fix.** Beyond 16,384 ranks, a sender's further events have only their place in the store in memory, in about two bytes each (`dataflow/src/task/ranks.rs`). A rank is made again when its event is next.
A successor sorts 65,536 at a time. With the store's own index an event takes about ten bytes, much as any entry of state does. Nothing that is stored changes.

**Test.** `events_that_wait_for_a_quiet_partition_take_a_few_bytes_of_memory_each`, in `stream/tests/jobs/hot_keys.rs`.
