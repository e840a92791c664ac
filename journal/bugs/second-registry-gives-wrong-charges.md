# Following a second registry gave charges of 7 for 1,000

Fixed. It was found by the review of older known issues (KI-99), and the case is [`second-registry-gives-wrong-charges`](../../tests/cases/second-registry-gives-wrong-charges).

**How it showed.** Both registries had an id 1, with two fields in opposite orders. All 10 charges were wrong, with no reject.

**The cause.** A copied id keeps its meaning, and the setting checked nothing.

**The fix.** Before the setting changes, a node compares the compiled layout of each of its ids with the new registry's (`registry/src/upstream/comparison.rs`). It also refuses a registry that lacks such an id and has yet to pass it. A node does this, so `--skip-registry-check` does not skip it. Forgetting the copies instead would have misread the old records.

**The test** is `test_a_registry_is_followed_only_if_the_clusters_ids_keep_their_meaning` in `tests/schemas/test_readers.py`.

**The cost, and what is left.** A registry that is replaced behind the same URL is not noticed. Nor is an id of the first registry that no reader had met before the change.
