# A record that every replica had lost stopped its shard's retention, with no warning and no way out

**How it showed.** In `lost-record-stops-retention-in-silence`, one byte of one old record was changed on every replica. `status` gave no warning, and `tagline node vouch` did nothing. Another stream on the shard was never trimmed again.

**Cause.** A replica asked its peers for damaged slices for ever, and could not tell a peer that lacked them from one that was busy. A vouch dealt only with damage to the Raft log. A round of retention ended at its first failed search.

**Fix.** A peer now answers that it lacks the slices too (`node/src/replica/repair/unrepairable.rs`). They count as lost while that is the last answer of every node that may have a copy, and `status` then names the stream.
A vouch commits an entry that gives up exactly those ranges, which the leader takes only while it knows them to be lost. Reads pass over them, and all other records keep their offsets.
Retention no longer needs the vouch: a partition whose search fails is trimmed by age alone, and the others as usual.

We did not trim the partition through the lost record. That would have kept offsets dense, but deleted the sound records before it.

**Tests.** `server/tests/cluster/lost_records.rs`, `a_search_that_runs_into_damage_keeps_nothing_from_expiring` in `controller/src/retention/round.rs`, and the case, which covers `status` and the command.

**Cost, and what remains.** There is a new message between replicas, a new command, and a list in each shard's state. A stream's offsets can now have a gap. Damage to an index loses all that it pointed to, although some of those bytes may be intact.
A job's state, the catalog and committed offsets are never given up, since going on would give wrong answers. For the same reason a job stops at a gap in its input.
It does so also [at the first record](job-starts-after-lost-records.md) that it reads, but notices the loss of the last only when the next arrives.
While a search fails, a round of retention takes three to six seconds longer on that node, and the damaged partition may exceed its limit on size.
