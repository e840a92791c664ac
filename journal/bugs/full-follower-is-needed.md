# A shard stops if it loses a node while another of its replicas is too full to catch up (open)

**How it shows.** `simulate room` found it, in a form that filled the disks before it stopped a node. One follower of three has a small disk and has been [left behind](follower-ignores-its-quota.md) by more than it has room for.
Then the other follower stops. Nothing commits, not even the trim that would free the small disk. Nothing is lost, and work goes on when the node is back or the small disk is given more room.
`known_issue_a_trim_waits_for_a_stopped_node_if_the_other_follower_has_no_room_to_catch_up` shows it.

**Cause.** A replica accepts a snapshot only once it has every slice that the snapshot retains, and a trim counts only once it is committed.

**What remains.** No fix has been tried. The follower could accept the snapshot and note the slices that it lacks as damaged, to be repaired when there is room.
That note must be durable before the snapshot is, or a restart would leave a replica that serves reads with records missing.
