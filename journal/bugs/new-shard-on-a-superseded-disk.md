# A new shard could be founded on a superseded disk

**Found by** one seed of `simulate state`, whose new shard was stranded for good once two nodes had their own disks back.

**Cause.** The catalog lists the disk that all of a node's replicas call enrolled, and a new shard is founded on the listed disks. A replica that has just started knows only its own log, and a superseded disk's log names that disk.
So until its peers answered, the node reported the wrong disk, and `tagline shard add` took it. With a second node on an empty directory, most of the new shard was on disks that were about to go away. Nothing was lost, since the shard stopped.

**Fix.** A node reports its disk only once each replica has heard its peers. Until then the catalog keeps the disk that it had.

**Test.** `a_node_that_starts_on_a_superseded_disk_never_reports_it_as_enrolled`, in `crates/sim/tests/simulator/unmounted.rs`.
