# `wait` ended before shards had five replicas

**Found by** an independent test of the log, by a model that had not written the code. Its case is `wait-ends-before-five-replicas`.

**How it showed.** `wait` succeeded 0.2 s after the setting was changed. Killing two nodes then stopped three shards.

**Cause.** The controller reported the result of its last round of placement, which could be 500 ms older than the edit.

**Fix.** An edit that can change where shards belong discards that result.

**Test.** `replicas_count_as_being_placed_from_the_moment_that_more_are_asked_for`, in `crates/controller/tests/controller/shards.rs`.
