# A rescale brought back removed entries whose fingerprints collided

**Who found it.** A review of how a rescale merges state found it on 2027-01-09.

**How it showed.** Two stores were copied into a third, which then had entries that their parent had removed or let expire. The tests' fingerprints have 5 bits and real ones have 32, so this is rare on a cluster.

**Cause.** A parent does not log every removal, so the new task looks for such entries in its own blocks. A write to a colliding key takes an entry along to the last block, and a block that is left with no live key is dropped.
The search passed over dropped blocks and did not reach the later ones, so it never saw that entry. Its own removals could move entries in this way too.

**Fix.** The search goes by where each entry is now. If a block to which a suspect was written has been dropped, all later blocks are searched.

**Tests.** `a_merge_brings_back_no_colliding_entry_of_a_parent_that_was_emptied` and `a_merge_brings_back_no_colliding_entry_that_only_the_faster_parent_had_let_go` both failed before.

**Cost.** If the parents' cutoffs differ, a takeover more often reads much of a copied store. That was not measured.
