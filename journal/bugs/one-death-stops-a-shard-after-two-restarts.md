# A node took its own earlier process for a rival, and stopped its shards

**Found by** a test of the log and its membership on real processes. The cases are `one-death-stops-a-shard-after-two-restarts` and `drained-node-stops-every-shard-after-clean-restarts`.

**How it showed.** One node of three was dead. A spare or a drained node then made contact with a node that had been restarted long before. That one logged "peers name another process of this node; polling again", and 0 of 100 records were acknowledged.

**Cause.** A node that hears of another process with its id leaves Raft and polls, since that process may be its successor. It knew only the ids that peers had named since its start, and a stranger may remember one that they have forgotten. A poll among three needs both peers.

**Fix.** A data directory lists the last 512 processes that ran on it, in `processes.list` (`store/src/process_list.rs`), and a node takes those for known. Each began before it, so none is a successor.
A copy of the directory that is started elsewhere draws an id that the original lacks, so the original still notices it. Release 0.6.0 passes over the file.

**Options.** Peers could say how long ago they saw a process. But a suspended machine underrates its own age, and would take its successor for a predecessor.

**What remains.** A process that ran on another disk, or under release 0.6.0, is not listed. A stranger that still remembers it causes one needless poll.

**Test.** `a_node_does_not_take_its_own_earlier_process_for_a_rival` in `crates/sim/tests/simulator/duplicate_nodes.rs`.

**Cost.** One more file, and one more sync at each start.
