# Founders whose disks are all unmounted create a new cluster, whose records are then stranded

**Fixed for good** when [clusters and disks came to be declared](../disk-identity.md). Founders now wait for `tagline init`. The test is `founders_whose_disks_are_all_unmounted_take_no_writes`.

**A node now insists on its cluster by default.** `init` on unmounted disks still made a second cluster, unless the nodes had `--cluster-id`. A node now notes its cluster, and the file system of its folder, in its account's state directory (`tagline/src/commands/node/last_cluster.rs`).
If the folder is on another file system at a later start, the node acts as if it had been given that id. That also keeps a majority from running on [another cluster's volumes](foreign-folder.md).
On the same file system only an operator can have emptied or replaced the folder, so scripts that start afresh go on working. To require the option would have broken every documented restart.
The test is `nodes_whose_folders_are_on_another_file_system_insist_on_their_cluster_unasked`. The cost is that a new cluster on new volumes at the old paths needs that note deleted, as the node's log says.
A container that keeps nothing but its volume still needs `--cluster-id`, and so does a folder that is exchanged within one file system.

The rest of this page describes the time before `init`.

**Fix, for disks in `/etc/fstab`.** A node does not start on an empty folder if `/etc/fstab` lists a file system above that folder which is not mounted. It writes nothing, and names the mount point. A tmpfs does not count, and a disk with `noauto` does.
The unit tests of `crates/tagline/src/commands/mounts.rs` show it. The cost is that a disk which is gone for good must be taken out of that file before its node runs without it.

**This is open** for founders without `--cluster-id` whose disks are mounted in another way, such as a container's volumes.
`known_issue_founders_whose_disks_are_all_unmounted_take_writes_that_are_then_stranded` shows it.

**Why the rest cannot be fixed while `--create` stays on the command line.** At a first start, each founder has an empty folder, a command line with `--create`, and peers that say that their folders are empty. With every disk unmounted it has
just the same, so it must do the same. Some input has to differ, and there are three more candidates.

- **The command line.** That is `--cluster-id`, with which a node never creates a cluster. `deploy/cluster` adds it after the first start. A separate step that formats the folders, as Kafka has, would force this on everyone, and break every script that starts a cluster.
- **A file outside the folder.** A service or a container may have no other place to write. And the file would refuse an operator who empties the folders in order to start again, which looks the same.
- **Workers of the old cluster that keep calling.** They may be down too, and they also call when a new cluster is wanted.

None of the three was built. A separate step that formats the folders would end the bug, at the price of the documented way to start a cluster.

**What is at stake.** Neither cluster harms the other's disks. The stranded records can be read by starting the nodes on those folders again. If only some of the founders' disks are missing, no cluster is created, and a shard that [misses most of its disks](unmounted-disks-of-one-shard.md) stops.
