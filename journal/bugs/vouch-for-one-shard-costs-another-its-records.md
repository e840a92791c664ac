# A vouch for one shard cost another its records

**How it showed.** It was found by reading, and then shown on five real nodes. Node 5 was paused while records were written. The others were killed, and nodes 1 and 2 came back on empty folders. Node 3 was slow to start.
`status` said that the shard on nodes 5, 1 and 2 had stopped, and advised `tagline node vouch 1`. After that command, the shard on nodes 3, 5 and 1 went on without its 105 acknowledged records.
It had lost only one disk, and node 3 came back with its own a few seconds later. Nothing warned of the loss afterwards.

**Cause.** A vouch acts on all of a node's replicas. For a stranded one it accepts a loss that has happened. For one that waits for a peer it says that the disk is current, which the node knew to be false.

**Fix.** If one of the node's replicas is stranded, the command waits up to five seconds until no leaderless replica there lacks a peer's answer. Otherwise it changes nothing, and names the shard and the peer. `--force` goes ahead.

**Test.** `a_vouch_for_a_stranded_shard_does_not_give_up_what_another_shards_silent_peer_has`, in `crates/tagline/src/commands/silent_peers.rs`, covers the rule alone.
The whole scene rests on timing, so it was run by hand, before and after the fix.

**Cost.** An operator who has lost disks and a whole node needs `--force`.

**What remains.** A wiped node with no stranded replica does not show its loss in its status. To vouch for it is still [a false word](one-replica-gone-and-another-crashed.md), which `status` and the command's help warn against.
