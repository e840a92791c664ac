# Behind a damaged write, a last write whose values were torn was taken as synced

**How it showed.** Seed 900226 of the store's model test recovered a newer ballot and log end than had been synced. The store was wrong, and not the model:
an earlier opening had rightly left that batch out, so the node could have relied on the log as it stood before it.

**Cause.** Replay checked the last batch's values only if it could apply the batch. One that lay behind damage was only read for its ballots and log ends,
and counted as whole if its own pages were.

**Fix.** Such a batch now counts as whole only if a later batch proves that it was synced, or its values can be read (`store/replay.rs`).

**Test.** `a_last_write_whose_value_is_torn_counts_for_nothing_even_behind_a_damaged_write` in `crates/store/tests/store/replay.rs`.

**Cost.** None.
