# Records that were given up passed for expired ones, so a job started after them in silence

**How it showed.** In `job-starts-after-lost-records`, an operator gave up the oldest retained record of `clicks`, once at offset 0 and once just after a trim. A billing job that had read nothing of the partition started after it, and reported nothing.
After the trim, a consumer at the lost offset was also told `OFFSET_OUT_OF_RANGE`. One that resets to the latest would skip every sound record.

**Cause.** A task accepted any first offset, since a stream may be trimmed before a job starts. A trim point is a stamp and not an offset, so offsets do not tell expiry from a loss that follows it, and the log told nobody of its losses.
Retention then trimmed up to the first record that its search found, which removed the evidence.

**Fix.** The description of a tag names the first stamp that was given up and is not trimmed. A task whose first record of a partition is not at offset 0 keeps that record back, asks each home of the partition, and stops if a loss lies before it (`stream/src/worker/late_start.rs`).
A fetch passes over a loss that follows a trim. Retention trims a loss only as it expires, or when the partition is too large.

**Tests.** The case, which CI runs, and `records_that_were_given_up_just_after_a_trim_are_trimmed_only_as_they_expire` in `control/src/retention/round.rs`.

**The last slice.** `Query::Last` finds nothing if a tag's last slice was given up. By reading, no caller can meet that, since only the partitions of streams are given up.
The measurement of lag asks it of changelogs, and takes nothing for a failure. `tagline log` asks it of named tags. Tasks, controllers and coordinators do not ask it.

**Cost, and what remains.** The description of a tag has one more field. A task that starts on a trimmed partition waits for one more answer from each of its homes.
No new job gets past a loss until it has been trimmed, even if the damaged range turns out to have had no record of that partition.
While a loss directly follows a trim, a consumer at an offset that has really expired is moved to the oldest sound record without an error, and the earliest offset is that record's.
A loss that is accepted while retention is searching for the first record that has not expired can be trimmed early, if it directly follows the expired ones. Only a job that is started afterwards can miss it.
That is still open, and `known_issue_a_loss_that_is_accepted_during_a_search_by_age_is_trimmed_early` shows it. A round that has searched by age could trim no further than the expired stamp. This has not been tried, and would add a second trim to most such rounds.
