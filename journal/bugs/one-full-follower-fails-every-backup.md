# One full follower made every backup fail

An independent test of the fixes to recovery found it on 2027-01-09, with the case `one-full-follower-fails-every-backup`. One follower was full of retained records, and no backup succeeded while a job ran.

**Cause.** [An earlier fix](backup-keeps-a-followers-disk-full.md) had a backup give way to any replica that is short of room, and a running job always has a trim to hold back.

**Fix.** A follower that no commit needs counts only if it had room when the backup began. A leader that is elected during the backup does not know that, and ends it.

**Test.** `a_backup_goes_on_beside_a_follower_that_was_short_of_room_before_it`.
