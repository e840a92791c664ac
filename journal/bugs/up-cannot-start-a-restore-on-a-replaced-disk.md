# `up` refused a backup that was restored onto a replaced disk

**Found by** a test of the operator's tools, with [`up-cannot-start-a-restore-on-a-replaced-disk`](../../tests/cases/up-cannot-start-a-restore-on-a-replaced-disk), which is also its test. No release had it.

**Cause.** A node whose folder is on another file system than before insists on its former cluster, in case a mount is missing. A restore makes a new cluster on purpose, and left that note.

**Fix.** A restore marks each folder that it fills, and a node takes such a folder once, whatever it remembers. We first had the restore delete the note, but it may run under another account, or on another machine.
