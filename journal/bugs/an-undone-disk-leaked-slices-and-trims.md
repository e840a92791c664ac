# A disk of a history that a restore had undone could hand on its slices, and keep its trims

**How it showed.** `simulate restore` failed Durability on the seeds 250719681119338 and 250719681120433. In each, a disk of the undone history came back.

**Causes.** In the first, the disk held slices beyond its log. It served no reader, as it had not reached the entry that its ballot names, but it did serve a peer
that was copying the shard. In the second, the disk had applied an undone trim, and its ballot named only an earlier entry, which both histories share. So it was
taken for a laggard, and lacked records. The ballot was brought up to date only for a cut or an import. We infer that the store had saved the trim apart from those.

**Fix.** A replica serves copies only if its log has the entry that its ballot names (`Replica::has_past`). A replica names in its ballot each entry that trims.

**Tests.** `slices_of_the_undone_history_are_not_handed_to_a_peer_that_is_catching_up` in `crates/sim/tests/simulator/histories.rs` shows the first. The second has no
test: two scripts did not reproduce it, and its seed passes with the fix, but takes another course.

**Cost.** One more small write for each entry that trims.

**What remains.** The store may save a trim just before the ballot is durable, and the trims that a full disk takes from its leader are not named in the ballot.
