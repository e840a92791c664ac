# `clock accept` took clocks that had gone back since the operator saw them

**How it showed.** In the simulator, on a later build than 76aff74 with the same code for this, a shard took a time eleven minutes before the confirmed one.

**Cause.** The command carries the time that the operator saw, and the shard took any clocks within 30 minutes of it, on either side.

**Fix.** Time passes while the command is on its way, but does not go back. The shard now allows five seconds backwards, for a change from one node's clock to another's.

**Test.** `clocks_that_have_gone_back_since_the_operator_saw_them_are_not_accepted` in `crates/log/src/shard/clock.rs`.

**Cost.** None.
