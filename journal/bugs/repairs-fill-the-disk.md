# Repairs after failed reads filled a node's disk, and producers were then refused

**How it showed.** In audit run 652, one node's reads failed for some seconds and some of its tables were damaged. It then held 513 MiB, beside peers with 121 and 135 and a quota of 256.
Producers were refused and billing stalled for the remaining seven minutes, with no fault left. Nothing was lost. Run 812 and the case `repairs-fill-the-disk` show it with failed reads alone.

**Cause.** When a part of a table's index is lost, all that is known of it is a range of tags and stamps. The repair copied that whole range from a peer, although most of it was intact in other tables.
The second copies stayed until they were trimmed, each further loss added more, and repairs took no notice of the quota.

**Fix.** A repair first asks the index which of the copied slices the store has, and writes only the others (`store/src/repair.rs`). If a slice that the index lists is damaged too,
that is found and repaired as a loss of its own. Repairs also wait while the node has only the room that its own rewrites need.

**Test.** `repairs_leave_no_second_copies_however_often_a_disk_is_damaged`, in `crates/sim/tests/simulator/full_disks.rs`.

**Cost.** One more read of the index for each page of a repair. The whole range still crosses the network. Slices that are just being moved from the write-ahead log to a table can still be stored twice.
