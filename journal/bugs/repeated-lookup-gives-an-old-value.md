# A repeated lookup gave an old value

**Found by** an independent test of sinks and lookups, by a model that had not written the code. Its case is `repeated-lookup-gives-an-old-value`.

**How it showed.** A consumer had read the count 2, while one node kept answering 1 and another 404. It took no fault, only a table of over 4 MiB in one task.

**Cause.** A `BlockStore` remembers where it found the last key. Every write made it forget that, but replaying a delta did not. A task never reads while it replays. A node's copy of a table does, so it repeated its answer until another key was asked for.

**Fix.** `BlockStore::apply` forgets the last lookup.

**Test.** `a_copy_that_is_asked_for_one_key_again_and_again_shows_each_change`, in `crates/state/src/block_store/tests.rs`.
