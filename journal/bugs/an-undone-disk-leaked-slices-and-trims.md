# A disk of a history that a restore had undone could hand on its slices, and keep its trims

**How it showed.** `simulate restore` failed Durability on the seeds 250719681119338 and 250719681120433. In each, a disk of the undone history came back.

**Causes.** In the first, the disk held slices beyond its log. It served no reader, as it had not reached the entry that its ballot names, but it did serve a peer
that was copying the shard. In the second, the disk had acted on an undone trim, and its ballot named only an earlier entry, which both histories share. So it was
taken for a laggard, and lacked records. A trim reaches a disk in four ways, and the ballot named none: by an entry, with a snapshot, from the leader when the disk is full,
and as what a peer leaves out of a copy. The store also saves trims in its manifest, which can be written while the ballot's frame cannot.

**Fix.**

- A replica serves copies only if its log has the entry that its ballot names (`Replica::has_past`).
- The ballot names the entry behind a trim in all four ways. The manifest holds the ballot beside the trims, so neither is durable without the other.
- A replica that has yet to confirm the entry that an earlier life named takes slices and trims only from a peer whose log has it. So a later name never hides an undone one.
- A replica starts in no lower term than that of the entry. If the entry is undone, the shard then passes that term, which rules the entry out, and the replica is copied anew.

**Tests.** In `crates/sim/tests/simulator/histories.rs`: `slices_of_the_undone_history_are_not_handed_to_a_peer_that_is_catching_up`,
`a_full_disk_does_not_keep_an_undone_trim_that_it_took_from_its_leader` and `a_copy_does_not_keep_the_holes_that_an_undone_trim_of_its_source_left`.

**Cost.** One more small write for each entry that trims, and for each page of a copy while the shard is written to. The ballot, the manifest and the messages that ask for and carry copies and trims have new formats.
