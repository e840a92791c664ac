# `shard skip` without `--force` gave up an entry whose good copy was on a node that was cut off

**How it showed.** In [the twelfth round](../audit.md#the-twelfth-round) of the audit, `status` advised a skip while a restarted leader had a good copy of the entry. There the command came a moment later, and refused.
The case holds that moment open. An entry reaches both followers spoilt, and is acknowledged. The leader crashes before it has mended them, and returns on its own disk, cut off from its peers.
The operator reaches all three nodes. `status` said that the entry's appends were never acknowledged, the skip succeeded without `--force`, and the record was gone.

**Cause.** The command and the advice took a replica that answers with `applied` below the entry for one that had never applied it. But a restart goes back to a checkpoint,
and a replica applies later entries again only once a peer tells it that they have committed.

**Fix.** It is that for [a leader on an empty disk](forced-skip-loses-later-records.md), which was found by reading at the same time: every replica must have stopped at the entry. That page has the cost and the test.
In this case the advice speaks only of an empty or old disk, where the cure is to mend the network.

**Case.** `skip-gives-up-an-acknowledged-entry` lost the record in ten runs of ten at `40ae278`. It held in three of three at `7673f23`.
