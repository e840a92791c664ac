# An upgrade could not add or drop a `top_n`

**Found by** an independent test of jobs in Rust, by a model that had not written the code. The case is `top-n-cannot-be-added`.

**How it showed.** The upgrade was refused with a message about a partitioner that the job did not have.

**Cause.** The sizes of windows and joins may come and go with their operators, but the size of a `top_n` was not on that list.

**Fix.** It is on the list. `drop_state` also knows the names of the further stores of `top_n` and `join_as_of`.

**Test.** `an_upgrade_can_add_a_top_n_and_drop_it_but_not_change_its_size` in `crates/stream/tests/jobs/top_n.rs`.
