# A LEFT JOIN rejected rows that its condition guarded

**Found by** the tests of clients and connectors.

**How it showed.** With `ON e.kind = 'ad' AND a.id = CAST(e.ref AS INT)`, a join and a lookup each gave 1 of 10 events.

**Cause.** The key was computed for every row of the outer side, whose own conditions were tested only on pairs.

**Fix.** A key that can fail is null unless those conditions hold (`guarded` in `bind/join.rs`).

**What failed.** The first fix also took conditions that can fail for guards. A test of that fix (`guard-of-a-left-join-rejects-rows-that-have-no-partner`) showed that those rejected rows which have no partner. Such a condition, like a cast or a division, now guards no key.

The same tests saw that a batch query in parentheses printed its rows unsorted. Such parentheses are now ignored.

**Test.** `a_joins_key_is_not_computed_for_a_row_that_its_own_conditions_give_no_partner` in `crates/sql/tests/sql/values.rs`, and the case of this name.
