# On a full disk, a session could report a batch as refused although it was stored

**How it showed.** A review found it. A publish had batches for two partitions, of which one was [awaited by a job](silent-clicks-fill-the-disk.md) and was stored. The answer was lost, and the session sent the publish again.
By then only the other partition was awaited, so the stored batch was answered with `DiskFull`.

**Cause.** After a lost answer, a session turned the refusal of a whole call into "unknown", and trusted that of a single batch, since the shard looks for a repeat first. A batch that is left out for room never reaches the shard.

**Fix.** The outcome of such a call is unknown (`after_doubt` in `log/src/client/calls.rs`). The batches are numbered, so the caller can send them again.

**Test.** `a_stored_batch_is_not_called_refused_when_its_retry_is_left_out`, in `crates/sim/tests/simulator/awaited_input.rs`.

**Cost.** None.
