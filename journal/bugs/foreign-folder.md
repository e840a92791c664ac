# Another cluster's folder was adopted if its manifests were damaged, and is written to if it starts first

**How it showed.** By reading. Only the manifests named a folder's owner. With both damaged, any node set the files aside, and deleted them once its own peers had everything.

**Fix.** A folder also has an empty file whose name is a checksum of its cluster and node. A damaged folder with another's mark is refused unchanged.

**Test.** `a_folder_of_another_cluster_is_refused_and_unchanged_although_its_manifests_are_damaged`.

**Cost.** One more file in each folder, and one more sync at a start.

**What remains.** A sound foreign folder whose node hears no peer is opened, which writes a checkpoint of what it holds. It loses no record, and exchanges no message with the other cluster. With `--cluster-id` it is refused unchanged.
To the node, this looks just like being the first of its own cluster to start, and then it must run, because `status` needs only one node and a shard with one replica needs no peer. A fix would have to run the node
without writing until a peer has answered. That has not been tried. The test is `known_issue_a_foreign_folder_that_starts_before_the_other_nodes_is_written_to`.
