# A job that restarted more often than its `history` never trimmed its changelog

**How it showed.** In the case `restarts-keep-history-for-ever`, a job with 15 s of history is restarted every 10 s. Its first markers were still there after 90 s.

**Cause.** The trims that wait out `history` were only in a task's memory, so each instance began the wait again.

**Fix.** About 64 of them are now part of the task's state, with the time for which all its instances have run (`dataflow/src/task/delayed_trims.rs`). A successor goes on
with their wait. They are written only with a commit that is made anyway, and no two workers' clocks are compared.

**Test.** `restarts_neither_cut_the_history_short_nor_keep_it_for_ever`, in `crates/stream/tests/jobs/history.rs`.

**Cost.** A task has one more store, which is empty unless the job has a `history`. Then it changes once a second at most.

**What remains.** Time in which a task does not run, or after the last commit of an instance, does not count. So markers may be kept for longer than `history`.
