# A backup kept one follower's disk full

The independent test of backups and recovery on 2027-01-08 found it, with the case `backup-keeps-a-followers-disk-full`. A slow backup held back trims until the node with the least room was full. That node stayed unready while the backup ran on.

**Cause.** The leader refused to renew a backup only if the majority that it counts on was short of room.

**Fix.** It refuses if any replica that it hears from is short of room, while the backup is holding back a trim.

**Test.** `a_backup_gives_way_even_if_only_one_follower_is_short_of_room`.
