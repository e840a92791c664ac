# Records that were deleted during a backup stayed for good

**Found by** the independent test of backups on 2027-01-08. Its case is `records-deleted-during-a-backup-stay-for-good`.

**How it showed.** 9,000 deleted records were hidden, but stayed on disk and in every later backup.

**Cause.** A shard drops an expiry of what a backup needs, and counts on the sender to ask again. DeleteRecords did not.

**Fix.** DeleteRecords also sends a trim, which the shard puts off until the backup has copied the slices.

**Test.** `records_that_are_deleted_during_a_backup_are_freed_when_it_ends`. It was not seen to fail without the fix; the case was.
