# After an undone disk has come back, replicas can stay "catching up" for good (open)

**How it showed.** `simulate restore --seed 176052644156344` fails its check of progress. It was one of 9,000 fresh seeds, and CI runs 100, so it can fail about one run of CI in a hundred.
After the undone disk is wiped, two replicas stay catching up, although they have applied all that their leader has.

**Cause.** Not found. The index that they wait for, `Replica::needed`, is beyond the end of the log. The seed passed before [the ballot named trims](an-undone-disk-leaked-slices-and-trims.md),
but that changed the course of every seed with a trim, so it may not be the cause.

**Test.** `known_issue_replicas_can_stay_catching_up_after_an_undone_disk_has_come_back`, in `crates/sim/tests/simulator/sample.rs`.
