# Putting off the copy of many tags stalled the node

**Found by** a review of [catching up](../catching-up.md).

**How it showed.** A replica that commits wait for notes each tag that it has yet to copy as damaged, on the node's own thread. In a test of the store, a quarter of a million tags were not through in a minute. It was not run on real processes.

**Cause.** For each tag, the store copied and searched its list of all damaged ranges.

**Fix.** `Store::condemn_all` takes all the ranges at once, and goes through that list once.

**Test.** `half_a_million_tags_are_condemned_in_one_pass_and_each_only_once`, in `crates/store/tests/store/damage.rs`.

**Cost, and what remains.** There is no cost. Each later repair, read or trim still goes through the list, so the whole repair is quadratic, but in many short steps.
