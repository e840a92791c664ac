# A backup gave way to a disk that had just been given room

A sweep of `simulate backup` found it on 2027-01-09, with seed 221243122582138. About one run in 5,000 ended with a backup that failed for a full disk, although every disk had room again. It was not staged on real processes.

**Cause.** A node measures its disk four times a second, and its peers hear of that later still. The leader ended the backup by a measurement from before the backup began.

**Fix.** A backup does not give way in its first 400 ms, or in its first 400 ms under a new leader. If the shard seemed short of room when the backup began, it gets a second.

**What failed.** We first required every shortage to last for a second. A backup then went on holding back trims from a disk that had filled during it, which two older tests forbid.

**Cost.** A backup can hold back trims from a full disk for that much longer, and then until its next renewal, which comes within three seconds.

**Test.** `a_backup_that_begins_just_after_full_disks_were_given_room_goes_on`. CI also runs the seed.
