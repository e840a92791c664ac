# After a recovery that lost nothing, one damaged record stopped billing

**Found by** a test of the operator's tools, with [`lossless-recovery-lets-a-damaged-record-stop-billing`](../../tests/cases/lossless-recovery-lets-a-damaged-record-stop-billing), which is also its test. No release had it. None of 10 later clicks was charged.

**Cause.** A task waits for a schema id that a lost history may have given out. The registry took any jump of the control shard's offsets for such a loss, and every recovery makes one.

**Fix.** The registry goes by the restore, and by the last recovery that accepted a loss, for which it asks the shard.

**What is left.** Before `upgrade finish` the shard cannot be asked, so any recovery still counts.
