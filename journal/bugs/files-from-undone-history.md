# Files from a history that a restore had undone passed for their namesakes, and hid records

**How it showed.** In `files-from-undone-history`, one node is restored from Monday's backup and catches up. Its tables are then overwritten with those of
Tuesday's backup. A consumer reached the end without some records and with no error, and one run panicked.

**Cause.** A page's checksum depended on the folder's salt, the file's name and the page's number. A restored folder keeps its salt, and gives out the same
names again. So the pages of the other history were valid, and were read with the wrong table's outline.

**Fix.** Each opening of the store draws a salt, and already wrote only to new segments and tables. The manifest lists the salts by the first file of each
opening, for as long as any file needs them (`store/src/salts.rs`). A file of the other history fails its checksums, and is mended from peers like any damage.
Segments had the same fault, and get the same fix. A page's label keeps the folder's salt alone, so manifests that are older than the files still find
proof of later writes. The store then says that it may have lost anything.

**Tests.** `crates/store/tests/store/backups.rs`. The store's model test now opens with another salt each time.

**Cost.** The manifest and the pages' checksums have a new format. The manifest grows by under 100 bytes for each opening that still has files.
A folder whose manifests alone are from before its last start no longer replays the later segments, and is copied from peers.

**What remains.** A virtual machine that is restored together with its memory does not open its store again, so both of its histories have one salt.
See `known_issue_a_machine_that_is_restored_with_its_memory_keeps_its_salt`.
