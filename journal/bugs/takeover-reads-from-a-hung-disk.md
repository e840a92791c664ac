# A takeover waited for ever on a follower whose disk hung

**How it showed.** In `takeover-reads-from-a-hung-disk`, one node's syncs stopped and billing went on over the other two. When a worker was then killed, its tasks stayed in `restoring`.

**Cause.** A takeover reads its changelog from a follower. One whose disk hangs still answers pings and heartbeats, so neither it nor its reader saw a reason to end the subscription.
Nothing at all noticed a disk that hangs on reads and not on syncs, on a follower or on a leader.

**Fix.** A follower ends its subscriptions, and refuses new ones, while one of its writes has waited two seconds, or one of its node's reads has been the oldest for two and a half. The reader goes on to the next replica.
A hung read also makes a node [sick](../sick-nodes.md), unless most of its peers have one too. It hands over what it leads, and is handed nothing.

**Tests.** `a_read_leaves_a_follower_whose_syncs_hang`, `a_read_leaves_a_follower_whose_reads_hang` and `a_leader_whose_reads_hang_hands_over_and_its_readers_follow` in `sim/tests/simulator/lasting_faults.rs`.

**Cost.** If all followers' syncs take over two seconds, the leader serves their readers. A single read of over two and a half seconds costs a change of leader. Each message between nodes is one byte longer.
