# Following a second registry gave charges of 7 for 1,000

Fixed. It was found by the review of older known issues (KI-99), and the case is [`second-registry-gives-wrong-charges`](../../tests/cases/second-registry-gives-wrong-charges).

**How it showed.** Both registries had an id 1, with two fields in opposite orders. All 10 charges were wrong, with no reject.

**The cause.** A copied id keeps its meaning, and the setting checked nothing.

**The fix.** Before the setting changes, a node compares the compiled layout of each of its ids with the new registry's (`registry/src/upstream/comparison.rs`). It also refuses a registry that lacks such an id and has yet to pass it. A node does this, so `--skip-registry-check` does not skip it. Forgetting the copies instead would have misread the old records.

**The test** is `test_a_registry_is_followed_only_if_the_clusters_ids_keep_their_meaning` in `tests/schemas/test_readers.py`.

An id of the first registry that no reader had met was still read by the second's schema (KI-117). So a node now also goes through the first registry's list, and compares the schemas that the cluster lacks.
It does not copy them, or a registry that was named by mistake could never be left. The test is the one after that above.

**The cost.** A change needs `--skip-registry-check` if the first registry is down or has no list, or differs in a schema that no record has.

**What cannot be fixed.** A registry that is replaced behind the same URL is not noticed. A record has only an id, and a producer remembers its ids. So of two records with the id 1 that are logged after the swap, one may be by each registry's schema, with the same bytes.
No reader can tell them apart, and asking the registry for every record would not help. Comparing the copies now and then could raise an alarm, but only after records were misread. Nothing is compared either when the setting goes through `none`.

**A hole in the comparison.** A test of that fix found that a new registry was accepted although it lacked an id that no reader had met, if it had a higher one. Ten unread clicks were then rejected. Only a schema that the cluster has copied may now be missing. The case is `new-registry-that-lacks-an-unread-id-loses-clicks`.
