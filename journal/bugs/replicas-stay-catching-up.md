# After an undone disk had come back, replicas could stay "catching up" for good

**How it showed.** `simulate restore --seed 176052644156344` failed its check of progress, as one of 9,000 fresh seeds did. After the undone disk was wiped, two replicas stayed
catching up, although they had applied all that their leader had.

**Cause.** A page of a copy says how far its receiver must apply before it may serve, because the sender leaves out what it has trimmed. The sender gave the index that it was itself waiting for,
which includes the best log that its last poll had reported. An empty replica cannot tell that a reported log is of an undone history. Its next poll corrected that, but the replicas that
had copied from it meanwhile kept the number, and it was of a term that the shard had not reached.

**Fix.** A page names only a committed entry: the later of what the sender has applied and what [its ballot names](an-undone-disk-leaked-slices-and-trims.md) (`Replica::newest_effect`).

**Test.** `the_end_of_an_undone_log_is_not_handed_on_as_one_that_a_copier_must_reach` in `crates/sim/tests/simulator/histories.rs`.

**Cost.** None beyond that of the other fix.
