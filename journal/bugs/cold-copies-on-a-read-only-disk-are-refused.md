# Cold copies on a read-only disk were refused

The independent test of backups and recovery on 2027-01-08 found it, with the case `cold-copies-on-a-read-only-disk-are-refused`. `restore` failed with "Read-only file system".

**Cause.** The store opened every file for writing, even where all writes were then dropped.

**Fix.** `restore` opens the copies' files only for reading. `migrate` already did.

**Test.** `a_read_only_disk_opens_no_file_for_writing`, and the case itself.
