# After a restore, input was still late behind another job or on a new shard

**Found by** a test of the operator's tools, as two gaps in [an earlier fix](input-that-is-sent-again-after-a-restore-is-late.md). The cases are [`resent-input-is-late-behind-another-job`](../../tests/cases/resent-input-is-late-behind-another-job) and
[`resent-input-is-late-after-a-move-to-a-new-shard`](../../tests/cases/resent-input-is-late-after-a-move-to-a-new-shard).

**How it showed.** In each, all 50 sales that were sent again were rejected as late, although they were the first input after the restore.

**Cause.** A job's idle timeout starts with the first record of its inputs. In a chain, the job before it writes what it had yet to finish at the backup, and that counted. A shard that was added after the restore did not know of that, and so said that nothing was awaited.

**Fix.** The ticker asks only about the inputs that clients write. For any other it goes by the job that writes it (`metadata/src/ticker.rs`). A move takes the list of restored jobs along to the next shard.
To keep that list in the catalog would also serve a backup of format 22, but a cluster of that format cannot store it.

**Tests.** `after_a_restore_a_job_behind_another_awaits_input_until_a_client_writes_to_the_first` in `controller/tests/controller/ticks.rs`, and both cases.

**Cost.** No job of a restored chain closes a window by its idle timeout until a client writes to the chain.
