# The commit path, relays, and the fault tests that changed with them

This is a model's review of `c26822c9..aa224b63`. It wrote none of the code that it judges. It found no way to lose an acknowledged record with a minority of the disks, or to show an uncommitted one.

## Found

| finding | outcome |
| --- | --- |
| A shard of format 18 does not know which nodes have left it, so its empty replicas wait for a leader from its next move on. Going to five replicas can ask such a node back, and did not count as a move. A loss would also take the present replicas to be on the wrong disks. | Fixed. `a_shard_of_format_18_that_gains_replicas_may_have_asked_a_node_back` failed before. The loss itself was not staged. |
| A relay healed the cut in `raised-retention-is-ignored`, `writes-go-to-the-deleted-topic` and `old-offset-in-a-topic-made-again`. | Only node 1's calls as a client now get through node 3, as the controller's requests did before relays. All three hold, with their edits confirmed. A case shows nothing if node 2 gets round its cut. |
| `simulate links` had been given a kinder model of one-way cuts after a seed failed. | The harder model is back. The three seeds that had failed pass, as do 0 to 99 and 900 fresh ones. |
| In seed 226340694720610 of `simulate room`, restarts use up the reserve of a lone node. It fails at `c26822c9`, and passes at `520c3c90` although nothing was done about that. | Open, under [a known issue](../bugs/full-disk-keeps-what-follows-its-last-cut.md). Ten restarts of a real node with room to spare took 1.5 MiB. |

The first try at those cases stopped all relaying through node 3. Two then passed only because their edits were refused, the third committed no offset, and `age-goes-on-across-a-cut-link` failed.
That is more than one cut link, and it shows that a shard without input does not age while the controller has no way at all to its leader. That case keeps its single cut.

## The other changed tests

| test | judgement |
| --- | --- |
| The three tests of shunning a node | They went with their mechanism. The tests in their place bound the wait, which those did not. |
| `a_job_goes_on_if_every_worker_is_cut_off_from_a_leader_that_its_peers_reach` | It has the same cuts, and demands more. It rests on the model of relays. |
| The watermark that is held back | Its old demand contradicted rule 6. The tests in its place keep the crash, and both bounds on the watermark. |
| The two tests of short lives | They have the same limits, and measure what is retained directly. |
| `slow_copies.rs`, the Kafka fuzzer, the accumulator's codecs, `recovery-loses-a-move` | Stricter. |
| The restore on each machine, the refused parameter and variant, `degraded_nodes.rs` | As strict. |
| The older tests in `billing/tests/clocks.rs` | They are unchanged, but the default grace now lets them pass without the cap on expiry. A new test with a short grace had one of their three kinds of leap. It now has all three, and passes. |
| The power cuts | The older tests keep their workloads. The one for io_uring has its shim make each write first, so it checks the write's flags, but not that the node waits for it to complete. |
| Two lines of `format/18.txt` | They name other types for the same bytes. |
| The reader in `simulate compaction` (`4f19571f`) | As strict. A resent release could lift its next hold, so each reading has its own holder. The planted bug `IgnoresHolds` is still found. |
| `simulate releases` | It has one more check. It accepts a refusal during a move for any kind of upgrade, though only the new kind needs that. |

`worker-cut-off-from-one-node` and the audit's `cut_link` are unchanged, but a relay can now heal their cuts. Only the simulator still has such cuts without one.

## Tried

- Five nodes ran on ext4 under a producer. One was wiped, another killed during its copy, the shards went to five replicas, two disks were lost, the shards went back to three, and all nodes were killed.
  All 75,120 acknowledged records were read. With `--io-uring`, all 106,400 were. No copy was deferred in either run, so that rests on the simulator's tests.
- With `restore --node`, a machine with other options was refused. Another was killed while it waited, and its node caught up from an empty folder. All 1,000 records were read.
- `replaced-node-comes-back`, `replaced-node-wakes-up`, `two-new-nodes-cannot-share-an-id` and `recovery-loses-a-move` hold.

## Only read

- Sending before applying takes no input between its parts, and acknowledgements still wait for their sync. A deferred answer exists only once its entry is applied, and nothing overtakes it.
- The cache of recent writes forgets a file that is overwritten, renamed or removed.
- A relay connects only to the address that its own topology lists for the target. On a secured cluster it needs a member's certificate, and TLS runs from end to end. The process's id comes from the target's own greeting.
  Nodes that resolve one name to different machines were not tried with relays.
- With three racks, the shards wait for a lost rack on two copies. That costs no record while a majority of each shard's disks survives, and `docs/operations.md` says so.
