# A handover never ended once a table was no longer `seldom_read`

**Found by** the review of jobs in Rust.

**How it showed.** A job was rescaled, and then replaced by a version without the mark. Its new tasks started again 1,912 times in 15 s, with no error.

**Cause.** A store was taken over whole only if both versions marked it. Otherwise it was copied from the parent's own changelog, which lacked the blocks that the parent had inherited.

**Fix.** The parent's version alone decides. A task whose version no longer leaves a store behind writes that store's inherited blocks again, a few in each turn, after which it can be copied (`dataflow/src/task/handover/ancestors.rs`).

**Options that were not taken.** The first try noticed inherited blocks after following the parent once, and then began again. By then the new task had logged a partial copy, and a store can be taken over whole only if it has never logged anything. The test caught that at its next crash.

**Tests.** `stream/tests/jobs/left_behind.rs`, and the case of this name.

**Cost.** A rescale right after such an upgrade starts again until the blocks are written.
