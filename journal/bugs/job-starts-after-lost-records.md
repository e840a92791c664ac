# Records that were given up passed for expired ones, so a job started after them in silence

**How it showed.** In `job-starts-after-lost-records`, an operator gave up the oldest retained record of `clicks`, once at offset 0 and once just after a trim. A billing job that had read nothing of the partition started after it, and reported nothing.
After the trim, a consumer at the lost offset was also told `OFFSET_OUT_OF_RANGE`. One that resets to the latest would skip every sound record.

**Cause.** A task accepted any first offset, since a stream may be trimmed before a job starts. A trim point is a stamp and not an offset, so offsets do not tell expiry from a loss that follows it, and the log told nobody of its losses.
Retention then trimmed up to the first record that its search found, which removed the evidence.

**Fix.** The description of a tag names the first stamp that was given up and is not trimmed. A task whose first record of a partition is not at offset 0 keeps that record back, asks each home of the partition, and stops if a loss lies before it (`worker/src/start_offset_check.rs`).
A fetch passes over a loss that follows a trim. Retention trims a loss only as it expires, or together with a later record that makes the partition too large.

**Tests.** The case, which CI runs, and `records_that_were_given_up_just_after_a_trim_are_trimmed_only_as_they_expire` in `controller/src/retention/round/tests.rs`.

**Searches that pass over a loss.** The first fix still let retention trim a loss early in three ways, each when the loss directly followed the records that had to go. A job that was started later then missed it in silence.

| how | the fix | the test |
| --- | --- | --- |
| The loss was accepted after the round's listing and before its search by age, so the round did not know of it. | A round that has searched by age trims no further than the expired stamp. The next round's listing has every loss that the search passed over. | `a_loss_that_is_accepted_during_a_search_by_age_is_trimmed_only_as_it_expires` |
| The partition counted as too large, although it was so only by records that had expired. | Size is judged after the search by age. | `a_loss_is_kept_if_the_partition_is_too_large_only_by_what_has_expired` |
| A search by size passed over a loss that fitted within the limit. | The round looks for the offset before the slice that it found. If that is missing, it bisects for the last sound slice, and trims no further. | `a_loss_that_directly_follows_what_is_too_much_is_trimmed_only_with_the_next_record` |

**The last slice.** `Query::Last` finds nothing if a tag's last slice was given up. By reading, no caller can meet that, since only the partitions of streams are given up.
The measurement of lag asks it of changelogs, and takes nothing for a failure. `tagline log` asks it of named tags. Tasks, controllers and coordinators do not ask it.

**Cost, and what remains.** The description of a tag has one more field. A task that starts on a trimmed partition waits for one more answer from each of its homes.
No new job gets past a loss until it has been trimmed, even if the damaged range turns out to have had no record of that partition.
While a loss directly follows a trim, the earliest offset is that of the oldest sound record. A consumer at an offset that had really expired [got no error](expired-offset-before-a-loss-gives-no-error.md) then, which had its own fix.
A trim that follows a search by age is usually followed by a second, which removes no record. On an idle shard that is one more round and one more Raft entry.
A trim by size takes up to one more search for each partition, and a bisection of the offsets when it ends at a loss.
The sizes of lost records are not known, so a loss that is over the limit on size stays until the next sound record is over it too. None of these three costs has been measured.
