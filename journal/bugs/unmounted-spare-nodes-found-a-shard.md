# Two spare nodes whose disks are not mounted found a new shard, and its records go with their folders

**This is open.** `known_issue_two_spare_nodes_whose_disks_are_not_mounted_lose_no_record`, in `crates/sim/tests/simulator/doubtful_founders.rs`, shows it.

**How it shows.** Two nodes that hold no replica start on empty folders, and a shard is added on them and a third. The two acknowledge a record that the third lacks.
Both are then restarted on their real disks before the third has caught up, and the record is gone.

**Cause.** An empty node [notes its loss](unmounted-disks-of-one-shard.md) only if the topology gives it a replica (`control/src/startup.rs`). A spare has none, so it passes for a new node.
To mount both disks is then to roll back a majority of the shard.

**What is left to try.** An empty node that the topology already names could leave the note too. But a note goes only once a replica has caught up, so two spares whose disks were really replaced
would then [stop every shard that is added on both](two-wiped-founders-stop-a-new-shard.md). This was not tried. A disk that is listed in `/etc/fstab` is [already protected](founders-on-empty-folders.md).
