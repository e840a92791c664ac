# A copy of the control shard filled a disk to the brim if that shard held more than the catalog

**How it showed.** With load on every shard, `simulate room --seed 1001` waited in vain for producers to be served after everything was trimmed. So did about one seed in twenty.

**Cause.** A replica copied the control shard whatever its room, on the assumption that it holds only the catalog. The catalog places no stream, task or group there.
But the log accepts any tag from a client of its own protocol that has no login to restrict it.

**Fix.** The exception holds only while all that is left to copy is in the catalog's space (`copies_only_the_catalog` in `node/src/replica/disk_full/admission.rs`).

**Test.** `simulate room`, which loads the control shard too. CI runs its seeds 0 to 199.

**Cost.** None.
