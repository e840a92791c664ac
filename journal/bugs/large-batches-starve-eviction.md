# On a backlog of large batches, tables stayed in memory whatever the worker's budget

**How it showed.** In the case `one-hot-impression-id-kills-every-worker`, a worker with `--memory 256MiB` outgrew its container of 512 MiB while 2,000,000 clicks waited, and so did each successor.
Runs with a slow producer stayed under 200 MiB. With kcat as the producer it failed in four runs of four, also with the default grace, and with 1,000 ids in place of one.

**Cause.** A large table moves its oldest decoded entries into blocks, which can go to disk. That eviction got only the fuel that a turn had left, and none if the turn had filled its commit marker.
A turn takes at least a quarter of a batch, and 2,500 clicks fill the marker. So each turn added thousands of entries and evicted one. A table's slots never shrink, and a replay makes them all again.

We first suspected the aged timers, since the case sets a grace of 1 s. A profile of a successor's page faults pointed at the tables instead.

**Fix.** A table that is over its limit gives up as many entries as it has gained, whatever is left of the turn (`Evict::Growth`, in `crates/state/src/spill.rs`).
Side by side, with the default grace and kcat's batches of 10,000 records, the worker was killed five times without this and peaked at 184 MiB with it.

**Test.** `a_backlog_of_large_batches_takes_little_more_memory_than_one_of_small_batches`, in `crates/billing/tests/hot_ids.rs`. Small batches take 84 MB. Large ones took 147 MB, and now take 86 MB.

**Cost.** Such a turn is longer and its marker larger, by the entries that it evicts. That was not timed.

**The sorter,** in which events wait for the watermark, evicted from leftover fuel in the same way. It now evicts as many events as a turn has added too (`Sorter::evict_growth`).
The test is `so_do_those_of_a_backlog_of_large_batches`, in `crates/stream/tests/jobs/hot_keys.rs`.
