# A bad sector in one copy of the manifest kept the node from ever starting

**How it showed.** In `bad-sector-in-one-manifest`, reading one copy fails with EIO until it is written again. The node exited at every start.

**Cause.** Only a wrong checksum made a copy count as damaged. An error from the read ended the opening.

**Fix.** A copy that gives EIO is damaged too, and the opening writes over it first. If the other copy is not valid either, the opening still fails with that
error and changes nothing, since the device may be failing only for a while. A copy is now read only as far as its body goes, because a bad sector beyond that
might never be written again.

**Test.** `a_bad_sector_in_one_manifest_is_written_over_and_with_one_in_each_the_opening_fails` in `crates/store/tests/store/replay.rs`.

**Cost.** None.
