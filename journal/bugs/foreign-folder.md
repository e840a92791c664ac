# Another cluster's folder was adopted if its manifests were damaged, and was written to if it started first

**How it showed.** By reading. Only the manifests named a folder's owner. With both damaged, any node set the files aside, and deleted them once its own peers had everything.
And a sound foreign folder whose node heard no peer was opened, which wrote a checkpoint of what it held.

**Fix.** A folder also has an empty file whose name is a checksum of its cluster and node. A damaged folder with another's mark is refused unchanged.

A node that hears no peer cannot tell a foreign folder from being the first of its own cluster to start, and it must run, because `status` needs only one node. So without `--cluster-id` it opens its store
read-only. It can promise nothing until it has polled a peer anyway. It begins to write when a peer of the folder's cluster sends it a message, when it learns of a newer topology, or when an operator vouches for it.

**Tests.** In `crates/tagline/tests/control/identity.rs`: `a_folder_of_another_cluster_is_refused_and_unchanged_although_its_manifests_are_damaged`,
`a_foreign_folder_that_starts_before_the_other_nodes_is_not_written_to` and `a_node_that_starts_before_its_peers_shows_its_status_and_takes_part_once_they_come`.

**Cost.** One more file in each folder, and one more sync at a start. The first node of a cluster to start writes its first checkpoint when its peers come, and answers nobody meanwhile.

**Limits.** A folder that has the only replica of some shard needs no peer, so its node writes at once. Two nodes on folders of one foreign cluster confirm each other. In both cases that cluster is simply running, and
only `--cluster-id` can say that it should not be (`known_issue_two_nodes_on_foreign_folders_write_to_them`). A folder in which the opening finds damage gets an empty file that says so.

A node now also [insists on its last cluster](founders-on-empty-folders.md) if its folder is on another file system than before.

**Why the rest has no fix.** In one run, nodes 2 and 3 of a cluster start on their own folders while node 1 is on a foreign one, and they must run. In another, node 1 has the right folder and they have the foreign ones.
If both clusters have the same name and founders, every command line, folder and message is the same in both runs.
